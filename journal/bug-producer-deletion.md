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

**Cost:** one quorum read for each retry of a saved batch, each deletion and each batch 0 of a permanent producer. `gyre producers delete` fails with `conflict` if an attempt's outcome is unknown
and the producer still exists.

## Open: a late copy of a batch whose connection still looks open

If a proxy or the network holds an attempt of batch 0 until after the deletion, and does not pass on that the client has left, the node receives the same bytes as
from a new sender. A deleted name must restart at sequence 0 with any events, so no rule on the node can reject one and save the other; a tombstone would drop the new sender's batch.
Only a new required parameter would tell them apart, which breaks every HTTP client. The same holds for a deletion without `fence`.
`late_copy_of_a_first_batch_is_not_saved_after_the_deletion` shows it, and is expected to fail.
