# An upgrade during a snapshot failed it, and blamed the job

**Found by** an independent model tester, with a build that still called itself 0.4.0.

**Cause.** The parts have other sizes and indexes than in 0.4.0, but only the release's number distinguished the snapshots' ids. The log rejected the new parts as differing repetitions.

**Fix.** The id also has a version of the parts' layout.

**Test:** `writer_hash_differs_from_that_of_release_0_4_0`.

**Cost.** The parts of the interrupted attempt stay until their epochs are pruned.
