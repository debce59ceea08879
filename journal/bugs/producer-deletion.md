# Deleting a producer broke exactly-once

**Found by** independent model testers of the log and of recorded histories.

| How it showed | Reproductions | Cause | Fix |
|---|---|---|---|
| A new batch 0 got the deleted producer's receipt, and was not saved | `log/deposed-leader-acknowledges-unsaved-batch`, `record/deposed-log-leader-returns-deleted-receipt` | A deposed leader answered a duplicate without a quorum | Every answer without a proposal of its own waits for a quorum read. Waiting for an earlier proposal is not enough, because its acknowledgements can precede the request. |
| A deletion took effect after 503 `refused` | `log/refused-producer-deletion-takes-effect`, `record/refused-producer-deletion-takes-effect` | The router's list of writes lacked deletions and registrations | `PartitionRequest::has_effect` is an exhaustive match |
| A deletion ran again after it had returned | `log/delayed-deletion-erases-new-producer`, `record/producer-deletion-repeats-after-failover` | It was unconditional, and both the client and the router repeat it | It carries a fence: the leader's term and its count of deletions. The shipped client reads one fence and repeats it. |
| An abandoned batch 0 was saved after the deletion | `record/abandoned-batch-recreates-deleted-producer` | A resumed node executed a request whose connection was closed | The node reads a fence, then asks the kernel whether the client has closed, and sends the batch with that fence |

The fence lives in the leader's memory, so no stored format changes. The position of the producer's last batch was the alternative; it does not cover
a prefix, or a batch of a producer that does not exist.

**Tests:** `gyre-input/tests/input_log/deletions.rs`, and `late_copy_of_a_deletion_spares_the_recreated_producer` and `abandoned_first_batch_creates_no_producer` in
`gyre/tests/end_to_end/producers.rs`.

**Cost:** one quorum read for each retry of a saved batch, each deletion and the first batch of a permanent producer on each node and after each leader change. `gyre producers delete` fails with `conflict` if an attempt's outcome is unknown
and the producer still exists.

## After an independent test of the fix

- **An abandoned batch 1 entered a recreated producer,** because only batch 0 was fenced. Every batch of a permanent producer is, from a cache on the node, so a quorum read is needed only
  for a new producer or a stale fence. Test: `abandoned_later_batch_does_not_enter_the_recreated_producer`.
- **That fence reordered pending batches at a failover:** while one was sent again, its successors got `sequence_gap`. After a gap, a batch waits for its predecessor on this node and is
  sent once more. Test: `pending_batches_of_a_producer_keep_their_order_across_a_failover`. A batch stays pending while any of its requests does, because the end of an abandoned one
  had released its successors (`batch_is_pending_until_its_last_request_has_ended`).
- **Concurrent deletions of one producer got 503.** A stale deletion of an absent producer succeeds. Test: `concurrent_deletions_of_one_producer_both_succeed`.
- **A node's own retry saved batch 0 twice** when the deletion and a failover both fell within one request. Answering `outcome_unknown` would only move the same retry to the
  client, so this belongs to the open case below.

## Open: a late copy of a batch whose connection still looks open

If a proxy or the network holds an attempt of batch 0 until after the deletion, and does not pass on that the client has left, the node receives the same bytes as
from a new sender. A deleted name must restart at sequence 0 with any events, so no rule on the node can reject one and save the other; a tombstone would drop the new sender's batch.
Only a new required parameter would tell them apart, which breaks every HTTP client. The same holds for a deletion without `fence`.
`late_copy_of_a_first_batch_is_not_saved_after_the_deletion` shows it, and is expected to fail.
