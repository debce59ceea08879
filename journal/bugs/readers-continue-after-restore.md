# Readers continued into a restored cluster

**Found by** independent model testers. Reproductions: `reports/subscriber-mixes-restored-history`, `leads/cursor-accepted-after-restore`.

**Symptom.** After a restore at the same address, a change subscriber held rows of both clusters, without an error. A listing of followers that
spanned the restore lost 31 of 3,000 rows and repeated 30.

**Cause.** Epochs and generations are numbered within one history, and no reply named that history.

**Fix.** Every reply has `Gyre-History-Id`. The cluster id would not do, because clusters founded from one bundle share it. A node that has no
history id yet delays a subscription's headers until it has one. Both clients compare the header in the function that sends all requests, if the
reader is pinned: subscriptions with their downloads of large changes, reads of the log, Python's snapshots and named results, `query`, `export` and
`verify`. Producers are not pinned, so they resume on a restored cluster. The tag of a neighbor cursor includes the history id, which protects plain
HTTP clients too, except with a probability of 2^-31. `Gyre-Time-Ms` was added in the same place, for the dashboard.

**Tests.** `subscription_and_page_cursor_fail_after_a_restore_but_not_after_a_restart`, and `test_history.py`.

**Cost.** Two headers per reply, a variant of `ClientError`, and a Python exception. A subscriber fails even if the backup holds every epoch that it
has read. Neighbor cursors from before the upgrade get 409.

**Not covered.** A program that stores an epoch number and subscribes again in a new process, or that uses `EventSource`, must compare the header itself.
