# A loop whose records enter near `u32::MAX` never finishes

**Found by** an independent tester of users' jobs. **Reproduction:** `jobs/enter-at-counter-overflow`.

**Cause.** Loop counters have 32 bits. A record that enters at `u32::MAX - 1` and needs three more iterations has no timestamp. `PathSummary::apply` wrapped, so the pointstamp at `u32::MAX` seemed to reach iteration 0,
and the loop waited for itself until `max_rounds_per_epoch` stopped it.

**First, partial fix.** Path summaries saturate, and a record or a notification at `u32::MAX` stops the job at once, with the remedy. That covers hand-written operators too.
Test: `loop_that_exhausts_its_counter_stops_with_the_remedy`.

**Considered.** Clamping or scaling the counter changes the results of `iterate_times`, and of a loop with several fixed points. It would also retract the records of existing checkpoints at other iterations than they entered at.
A mapping of only the highest iterations cannot work either: the reproduction's records can enter at any of 2^32 iterations, so making room merges some whose order a job may depend on.

**Fix.** Counters have 64 bits, while `enter_at` still takes 32, so no loop of collections can reach the end. They were always stored and sent as varints, so no byte changes, and old checkpoints open as before.
Only a hand-written `notify_at(u64::MAX)` still meets the check. Test: `loop_converges_after_records_enter_at_the_last_iterations`.

**Cost.** `Iteration::counter` and its relatives take and return `u64`. A pointstamp has 48 bytes instead of 32. An index entry in one loop keeps its size if its value is aligned to 8 bytes, and otherwise grows by up to 8.

The social job's `benchmark --edges 100000 --grid 2,2 --epochs 100 --lockstep` is small, so progress tracking weighs more than usual. Under callgrind, one run each:

| Counters | Instructions, millions |
|---|---|
| 32 bits | 3,518 |
| 64 bits | 3,616 |
| 64 bits, with shortcuts for iterations of at most one counter | 3,405 |

## 4 GiB to one worker in one round

A section's length had 32 bits, and so had the frame of a spilled batch. The greatest length now announces one of 64 bits, and a spilled payload has one frame per GiB. A wider field would have cost bytes in every section.
A payload of over 1 GiB keeps its buffer instead of being copied. `operator_can_send_4_gib_to_one_worker_in_one_round` now also delivers the record; it touches 4 GiB.
Such a batch has not been sent between processes.
