# A copy of the bucket split the archive

**Found** as the remaining case of [a moved archive](moved-archive-splits-on-stale-endpoint.md). It has no script.

**Symptom.** One node was restarted with the endpoint of a copy, without a change of `archive_url`. It committed objects that only the copy had, so all replicas dropped their records.

**Cause.** Every check read something that was already in the store, and a copy has all of that.

**Fix.** The uploader commits an object only after most metadata replicas have found it through their own endpoints (`gyre-input/src/archive/confirmation.rs`). All partitions ask the same
nodes, so two stores cannot both be confirmed while the endpoints stay as they are.

**Rejected.** The partition's own replicas as witnesses: in a larger cluster, two partitions can have their majorities in different stores. One check at each start misses a change of DNS.

**Test.** `node_with_the_endpoint_of_a_copy_of_the_bucket_commits_no_object`, which failed before.

**Cost.** One GET of one byte per metadata replica and object, and two messages within the unreleased wire version. Uploads wait while most metadata replicas cannot reach the store.

The witnesses are now [all members](minority-splits-archive.md).

**Remaining.** If most nodes are pointed at the copy, it becomes the archive. It then lacks the objects that were uploaded after it was made, and reads of those fail with their names until they are copied too.

The check was a HEAD request at first, which uploads had not needed before. The reproductions' stores do not answer one, so no upload committed there.
