# Queries by time selected wrong epochs while `sealed_at` was frozen

A known issue; see [the clocks' bugs](clock-jumps.md).

**Symptom.** Most clocks were ahead at a start, or for over 15 minutes, and were then corrected. `?at=` returned the last epoch before the error for every time up to the wrong one, also for the present, and also after the freeze had ended.

**Cause.** `sealed_at` may not decrease, so it stays ahead until the clocks reach it. The search trusted it.

**Fix.** When the confirmed time is over 10 s before the latest `sealed_at`, the metadata leader commits the range between as *ambiguous*, and a search in it gets 400. Backups keep these ranges.
The [earlier objections](pause-forgets-confirmed-time.md) to a refusal do not apply: the cluster's time decides, not one node's clock, and the range outlasts the freeze.

| Option, by reasoning alone | Verdict |
|---|---|
| Let `sealed_at` decrease, or lower the stored ones | Breaks a promise, or changes complete summaries |
| Store the clocks' time beside `sealed_at`, and search by it | Clocks that step back by mistake give the same inputs. That fault would then falsify the answers for earlier times, which are right today. |
| Refuse only while the latest `sealed_at` is in the future | The same times are answered wrongly afterwards |
| Refuse a stored range | Chosen. It is safe whichever time was wrong. |

Once the clocks reach the end of a range, it loses the part that the leader has seen them skip, against its monotonic clock. So a mistaken backward step leaves a range as long as it lasted, plus 10 s.

**Tests.** `time_that_corrected_clocks_repeat_selects_no_epoch` and `times_select_epochs_again_after_the_correction_of_a_backward_step`. The set-up of `history_is_readable_from_any_node_after_power_loss_and_pruning`
sealed its epochs up to 300 s in the future, and now first lets that time pass.

**Cost.** A new optional field of the view. While most clocks are behind, searches for the times that they repeat are refused too.

**Open.** `sealed_at` itself, and so the freshness, stays wrong during the freeze: `sealed_at_recovers_from_a_start_with_all_clocks_ahead` is still expected to fail. Searches are wrong until the clocks are corrected.

**A first version** measured the skipped part by the [running time](../running-time.md), so an outage passed for a step. An independent model tester got wrong epochs that way; `outage_does_not_shorten_the_times_that_select_no_epoch` covers it.

**A second gap,** found by another independent model tester: all clocks went back by an hour for 40 s. The stored range held the times that they showed meanwhile, but not the true ones, which then selected the last epoch of the freeze.
If the clocks pass a range's end by over 10 s at once, the skipped times now form a range too. `true_time_during_a_backward_step_selects_no_epoch` failed without that.
