# Two accepted builds run a deployment with different defaults

**Found by** an independent model tester of the fixes of snapshots.

A cluster sets a parameter whose defaults differ between two builds, and one node restarts with `--accept-build`. A later `gyre deploy --job` that omits the parameter succeeds,
and each worker uses its own build's default. The results then match neither build (5 of 5 runs).

One node describes the new version. The others configure it from the job file, and `reconfigure` never compares the outcome with the stored identity. `configure_own_job` has the
same gap for reads.

`reconfigure` now fails if a parameter that the job file omits has another value in the stored identity, so the candidate is aborted, and a later start of the other build stops its workers.
The whole identity is not compared, because those that earlier releases stored can differ in other keys. Reads are unchanged: a node that converts keys and rows uses its own defaults.

The test is `build_with_another_default_rejects_a_deployed_version`.
