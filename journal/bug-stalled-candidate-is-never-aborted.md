# A stalled candidate was never aborted

**Found by** a review of `ProgressMonitor`. A candidate that finished no epoch, or got no checkpoint, stayed pending beyond `catch_up_timeout`.

**Cause.** The monitor's periods end only when an epoch is retired, and only while the candidate is behind.

**Fix.** `StallMonitor` aborts a candidate that awaits the same step for `catch_up_timeout`: a complete epoch after its passes, or a checkpoint that it needs
to continue or to take over. The time starts again while a worker has no running instance, or waits for its input.

**Tests,** which failed without the fix: `candidate_that_finishes_no_epoch_is_aborted_after_the_timeout`,
`candidate_that_gets_no_checkpoint_is_aborted_after_the_timeout` and `candidate_that_cannot_save_its_checkpoints_is_aborted`. They use the controller's model, not real processes.

**Cost.** A candidate that needs longer than `catch_up_timeout` for one ordinary epoch is aborted, and needs a higher setting.

**Open.** A hang in epoch 0, in a pass or in an incomplete epoch is not aborted. Those can take any time, and the reports do not distinguish a spinning worker from a loading one.
The expected failure is `candidate_that_hangs_in_its_load_is_aborted`.
