# A loop whose records enter near `u32::MAX` never finishes

**Found by** an independent tester of users' jobs. **Reproduction:** `jobs/enter-at-counter-overflow`. **Open.**

**Cause.** Loop counters have 32 bits. A record that enters at `u32::MAX - 1` and needs three more iterations has no timestamp. `PathSummary::apply` wraps, so the pointstamp at `u32::MAX` seems to reach iteration 0,
and the loop waits for itself until `max_rounds_per_epoch` stops it.

**Considered.** Clamping or scaling the counter changes the results of `iterate_times`, and of a loop with several fixed points. Checked addition would only turn the stall into an error. The fix is a 64-bit counter,
which changes `Iteration` in the public API, doubles every pointstamp, and enlarges every index entry inside a loop. It has not been tried.

**Test, expected to fail:** `loop_converges_after_records_enter_at_the_last_iterations`.
