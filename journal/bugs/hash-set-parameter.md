# A job with a `HashSet` parameter could not start

**Found by** an independent tester of users' jobs. **Reproduction:** `jobs/hash-set-parameter`.

**Cause.** The job's identity holds each parameter as its parsed value serializes, so hash order entered it, and every node refused the cluster's identity.

**Fix.** Serde does not tell a set from a list, so the value is copied through JSON 48 times when the job is configured. If the copies differ, the identity holds the value as the job file gives it, or the default with
sorted arrays. All other identities are unchanged.

**Rejected.** Always sorting would hide a changed list. Always using the given value would change the identities of existing clusters.

**Cost.** Reordering such a parameter in the job file counts as a change. A cluster of an earlier release, which started only by chance, needs the order that the error message shows.

**Test:** `identity_of_a_parameter_does_not_depend_on_hash_order`.
