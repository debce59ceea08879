# Two nodes of five split the archive

Found by an independent model tester of the operator's tools.

**Symptom.** Two metadata replicas were restarted with the endpoint of a copy of the bucket. They committed objects that only the copy had, so `gyre backup` failed, and deleting the copy would have lost that input.

**Cause.** The [witnesses of an upload](copy-of-bucket-splits-archive.md) were two of the three metadata replicas in a cluster of any size, but the archive's id needs most members.

**Fix.** An upload needs the same majority as the id. Down members count, so that an outage cannot turn a minority into a majority.

**Rejected.** A larger fixed set of witnesses: the first steps of a rolling restart would still be a majority of it in a large cluster.

**Test.** `minority_with_most_metadata_replicas_commits_no_object_to_a_copy_of_the_bucket`, which failed before.

**Cost.** Each object takes one GET of one byte from every live node, and each partition leader connects to all of them. That was not measured on a large cluster. Uploads wait while half of the members
are down or lack credentials. No format or protocol changes.
