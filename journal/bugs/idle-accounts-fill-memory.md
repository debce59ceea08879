# Repeated unfollows of absent edges stalled an empty graph

**Finder:** an independent model tester of restores under a memory limit.

**Symptom:** the same 10,000 unfollows in each epoch stopped the job at a limit of 300 MiB, after 210 or 420 epochs.

**Cause:** the queue of idle accounts got an entry per account and epoch, and kept it until the account could be released.

**Fix:** superseded entries are dropped once the queue has twice as many entries as there are idle accounts. They released nothing, and a restore
already omits them, so batches do not change.

**Test:** `memory::repeated_unfollows_of_absent_edges_do_not_fill_the_memory`.

**Cost:** amortized, up to two lookups per entry.

A tester of the fix sent new ids in each epoch, and found [another cause](doubling-tables-stop-job.md).
