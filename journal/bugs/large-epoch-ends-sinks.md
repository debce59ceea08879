# An epoch whose changes did not fit in memory ended the sinks

**Found by** an independent model tester of the connectors. Release 0.4.0 passed, because it did not bound that memory.

**How it showed.** Three empty nodes of 400 MB accepted 300,000 follows between new accounts. That epoch's changes got 507 on every node, so `gyre webhook-sink` exited at every start.

**Cause.** The renames come first and depend on all accounts that have moved, so a node holds those at once. That memory is now [charged](../request-memory.md), and the sinks took the refusal as permanent.

**Fix.** Both sinks then request the epoch `from_empty`, which streams in bounded memory, and deliver a `reset` and all rows.

**Test:** `sinks_deliver_all_rows_of_an_epoch_whose_changes_do_not_fit_in_memory`, in `gyre`'s end-to-end tests.

**Cost.** The first 507 decides, although another node or a later attempt might have the memory. A receiver then gets the whole results instead of the changes.

**What remains.** `gyre watch` and the clients' subscriptions still end with the 507. The server does not substitute a reset, because the answer for one epoch would then depend on the node.
`changes_that_do_not_fit_in_memory_are_listed` is expected to fail.
