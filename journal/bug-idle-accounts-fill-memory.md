# Repeated unfollows of absent edges stalled an empty graph

**Finder:** an independent model tester of restores under a memory limit.

**Symptom:** the same 10,000 unfollows in each epoch stopped the job at a limit of 300 MiB, after 210 or 420 epochs.

**Cause:** the queue of idle accounts got an entry per account and epoch, and kept it until the account could be released.

**Fix:** superseded entries are dropped once the queue has twice as many entries as there are idle accounts. They released nothing, and a restore
already omits them, so batches do not change.

**Test:** `memory::repeated_unfollows_of_absent_edges_do_not_fill_the_memory`.

**Cost:** amortized, up to two lookups per entry.

**Open:** a tester of the fix sent new ids in each epoch, and the job waited for memory in 4 of 9 runs, as did 0.2.0 in 3 of 7. Probably the tables of accounts double
before input is refused. No fix was tried. The expected failure is `accepted_stream_of_new_accounts_fits_in_memory`.
