# `seal_epoch` replied before the seal, and a stale timer sealed

**Found by** independent model testers of the log and of recorded histories.

**Reproductions:** `record/seal-epoch-reply-precedes-seal`, `log/seal-epoch-reply-precedes-seal`, `record/timer-seals-after-interval-is-zero`,
`record/seal-epoch-not-refused-during-initial-load`, `log/seal-epoch-timeout-during-initial-load`.

The tests are in `gyre-input/tests/input_log/whole_epochs.rs` and `seal_timer.rs`. Each failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A batch sent after the 200 got epoch N, and applied before the "last" one | Only the batch's partition had sealed N at the reply | The receipt waits for all partitions, like a requested seal | `receipt_follows_the_seal_on_every_partition` |
| Two `seal_epoch=N` both got 200 | Nothing arbitrated between partitions | The leader claims N on all other partitions first (`leader/early_batches.rs`) | `one_of_several_concurrent_batches_seals_an_epoch` |
| A batch that had timed out during the initial load was saved later | Deadlines were checked only once an epoch was sealed, and after appending | They are checked in every poll, and before a batch is appended | `batch_that_expires_during_the_initial_load_is_never_saved` |
| An epoch was sealed with `interval_ms = 0` | A deposed leader announced its overdue seal before the commit | Seals are announced after their commit | `overdue_timer_of_a_deposed_leader_seals_nothing` |
| The same, without a pause | The leader of partition 0 had not got the new settings | Log messages carry the version of the last change, and the timer waits for it. The change's reply follows a request to that leader. | `leader_with_outdated_settings_seals_nothing` |

## Rejected designs

- **Sealing the other partitions first.** Two requests would seal each other's partitions and both fail, and a crash could leave N sealed without the batch.
- **A stored claim in partition 0.** A batch can fail after its claim, so claims would need revocation, and three stored formats would change.
- **Restarting the timer after a pause.** It only narrows the race.

## Cost

- A `seal_epoch` batch takes two more round trips to every partition, and is refused while any partition has no leader. If the last step fails, the reply is
  `outcome_unknown`, and a retry returns the receipt.
- Pipelined epochs are claimed one at a time. An independent tester measured 4.2 to 5.1 s for 600 epochs of one event with a debug build, against 0.65 to 1.1 s with the release build of
  0.2.0, on an overloaded machine. Claiming a range of epochs could recover that.
- Every timed epoch completes later by one commit of partition 0.
- The wire protocol has one more request and one more field.

## A failover between the batch and its seal

A model found this by reading the fix, and an independent model tester of recorded histories showed it on real processes (`seal-epoch-batch-separated-from-seal`,
which passes with the fix).

A batch and its seal are two Raft entries, and a batch above 512 KiB is replicated one round trip before its seal. If the leader failed
in between, its claim ended with it. Later batches entered N, another `seal_epoch=N` succeeded, and the first one's retry still got its receipt.

The batch now has a record kind of its own, `FinalBatch`, which sets a flag in the replicated state until the seal. A leader proposes the seal of a flagged epoch before it handles any
request, and without one at its next poll. One record for both was rejected: pruning, archiving and backups all keep a seal as the boundary of an epoch, and would have kept the batch with it.

**Test:** `failover_between_a_batch_and_its_seal_admits_no_later_batch` stops the leader at each millisecond. Before the fix, both requests got a receipt at 13 ms.

**Cost:** archived objects have version 4. The other formats with partition records had been raised already.
