# One clock deleted history, froze `sealed_at`, or stopped checkpoints

An independent model tester found the first three with a preloaded library that shifts a process's clocks. The others came from the simulator and from reading the fix's surroundings.

| Symptom | Cause | Fix |
|---|---|---|
| A sole member whose wall clock was 30 days ahead for a minute pruned everything | One clock confirmed itself, and so did the clocks of one machine or time server | An epoch must also reach `max_age` on the [running clock](../running-time.md), and a forward step counts only after a delay |
| A jump of both clocks of the leader moved `sealed_at` by 30 days, for good | The holdover added an old offset to the new monotonic time | A gap of over 5 s between two polls discards the readings and the holdover, so the leader waits for a peer |
| A backward jump of the monotonic clock stopped checkpoints for its length | Every deadline was late, and the node still answered pings | The watchdog restarts the process. An offset in `SystemClock` would have missed Tokio's timers. |
| A jump of only the monotonic clock dated an incomplete epoch 30 days early, as confirmed | The new offset was applied to an instant from before the jump | Such an epoch gets the time of the gap's end |
| Simulator seed 104550168 pruned an epoch 3 s after its seal's commit, with a `max_age` of 15 s | The age counted from before a sync of 13 s. The check was right. | The running time is read when the summary is proposed. The seed passes, but its schedule has changed too. |
| Simulator seed 1 with `--limits` dated an epoch 30 days ahead, 0.7 s after a step of all wall clocks | A step was measured from the highest offset ever accepted. One replica had started 30 days ahead and been corrected, so it saw no step, and its reading confirmed the step for the others. The check was right. | A step is measured from the last accepted offset, or from the highest that the cluster confirmed in the last 15 minutes. The latter keeps the correction of a backward step immediate. |
| A replica that restarted during such a step confirmed it too (found by reading) | Any one peer could confirm a step | The upper median must show it. One peer suffices only while the replica knows no confirmed offset. |

The last two rules [had gaps](pause-forgets-confirmed-time.md).

Tests: `service/tests/clocks.rs`, `node_restarts_after_its_monotonic_clock_has_gone_back`, and the simulator's `clock_faults.rs` with the planted bugs `TrustMonotonicClock` and
`TrustWallClockStep`. The simulator has no backward jump, because that is a restart.

The simulator first jumped a random machine, and none of 200 seeds found the planted bug: the next reading arrives a millisecond later. With the leader as the target, and one peer's replies blocked, seed 16 finds it.
With the first five fixes, 120 new sequential seeds passed, too few for the sixth bug, which 4 of 850 showed. With all, 330 new seeds passed; the evidence for the last two is their unit tests.

Cost: a few bytes per summary, and an outage no longer counts toward `max_age`. If most clocks are behind for over 15 minutes, their correction is delayed like any forward step.

**Open:** if most clocks are ahead at a start or for over 15 minutes, or both clocks of a sole member jump, `sealed_at` follows them and stays there. Nothing is pruned early, and pruning continues
after the correction. `sealed_at_recovers_from_a_start_with_all_clocks_ahead` is an expected failure.
