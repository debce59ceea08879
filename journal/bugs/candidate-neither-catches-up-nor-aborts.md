# A candidate as fast as its input stayed pending

**Found by** the simulator: `--deploy` seeds 330035 and 5200017 waited 90 s for the end of a deployment. In the second, the candidate trailed by about
190 epochs throughout. `layouts_replace_each_other_under_load_and_failures` hid the same on a busy machine by lengthening its own epochs.

## Cause

An epoch has a fixed cost in rounds. The seal timer slows down for the active workers, but did not for a candidate. `ProgressMonitor` aborted only
after two successive periods that did not reduce the lag, so a fluctuating lag outlasted `catch_up_timeout`.

## Fix

`EpochThrottle` doubles the epoch interval, up to 16 times and 800 ms, while the candidate gains too little. The metadata leader sends the factor to partition 0
as a lease, so no stored format changes. The lag that a takeover allows shrinks by the same factor. A third failed period before the lag has
returned below its value at the first one aborts the deployment.

The simulator again requires that its last deployment takes over, and the real-process test no longer changes the interval.

## Tests

`layout_that_is_slower_than_the_epoch_rate_takes_over` and `candidate_whose_lag_only_oscillates_is_aborted` fail without the fix.

## Cost

Results are less fresh during such a deployment, and a layout that is slower than the epoch rate can take over. The wire protocol has a new message.

A second reader added the bound of 800 ms. With only the factor of 16, default epochs lasted 1.6 s, which misses the freshness goal, and epochs of a
minute lasted 16. `lengthened_epochs_stay_below_one_second_at_any_interval` checks it.

## Open

`--deploy` seeds 61000114 and 61000367 exceeded the simulator's 90 s with a candidate that was gaining steadily. One had only requested seals, which are never delayed.
The other left its passes 2,100 epochs behind. Longer epochs during the passes were rejected, because every large load would then cost freshness.

## A candidate that gains slowly

Any gain counted as progress, so one epoch per period kept a deployment pending without a bound. A period now also fails if it gains less than one epoch
per ten completed ones, unless that rate removes the lag within `catch_up_timeout`.
`candidate_that_gains_under_a_tenth_of_the_epoch_rate_is_aborted` tests it. The cost is that such a candidate needs a higher setting.

The first version counted intervals instead of completions. An independent model tester saw it abort a candidate with lengthened epochs 32 s before its takeover
(`steady_gain_over_lengthened_epochs_suffices`). That tester also saw a pause of a one-node cluster count as a stall; it now counts as at most a quarter of the timeout
(`pause_of_the_leader_is_not_a_stall_of_the_candidate`).

A limit on the whole catch-up was rejected, because a job without snapshots may replay its log for hours at many times the input's rate.

In one schedule of seed 5200017, the candidate trailed by 550 epochs, gained 5 per second, and would have needed about 135 s instead of the simulator's 90.
That is progress, and is not aborted. The seed has another schedule now, so `candidate_that_gains_slowly_takes_over_after_several_timeouts` and `candidate_that_barely_gains_is_aborted` script both outcomes.
The simulator can still draw a layout that is too slow for its 90 s.
