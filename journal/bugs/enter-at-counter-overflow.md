# A loop whose records enter near `u32::MAX` never finishes

**Found by** an independent tester of users' jobs. **Reproduction:** `jobs/enter-at-counter-overflow`. **Open.**

**Cause.** Loop counters have 32 bits. A record that enters at `u32::MAX - 1` and needs three more iterations has no timestamp. `PathSummary::apply` wrapped, so the pointstamp at `u32::MAX` seemed to reach iteration 0,
and the loop waited for itself until `max_rounds_per_epoch` stopped it.

**Partial fix.** Path summaries saturate, and a record or a notification at `u32::MAX` stops the job at once, with the remedy. That covers hand-written operators too.
Test: `loop_that_exhausts_its_counter_stops_with_the_remedy`.

**Considered.** Clamping or scaling the counter changes the results of `iterate_times`, and of a loop with several fixed points. It would also retract the records of existing checkpoints at other iterations than they entered at. The fix is a 64-bit counter,
which changes `Iteration` in the public API, doubles every pointstamp, and enlarges every index entry inside a loop. It has not been tried.
A mapping of only the highest iterations cannot work either: the reproduction's records can enter at any of 2^32 iterations, so making room merges some whose order a job may depend on.

**Test, expected to fail:** `loop_converges_after_records_enter_at_the_last_iterations`.
