# A stalled candidate was never aborted

**Found by** a review of `ProgressMonitor`. A candidate that finished no epoch, or got no checkpoint, stayed pending beyond `catch_up_timeout`.

**Cause.** The monitor's periods end only when an epoch is retired, and only while the candidate is behind.

**Fix.** `StallMonitor` aborts a candidate that awaits the same step for `catch_up_timeout`: a complete epoch after its passes, or a checkpoint that it needs
to continue or to take over. The time starts again while a worker has no running instance, or waits for its input.

**Tests,** which failed without the fix: `candidate_that_finishes_no_epoch_is_aborted_after_the_timeout`,
`candidate_that_gets_no_checkpoint_is_aborted_after_the_timeout` and `candidate_that_cannot_save_its_checkpoints_is_aborted`. They use the controller's model, not real processes.

**Cost.** A candidate that needs longer than `catch_up_timeout` for one ordinary epoch is aborted, and needs a higher setting.

## A hang in a load

**Cause.** Epoch 0, a pass, an incomplete epoch, a restore and a snapshot can take any time, so they had no timeout. The reports did not distinguish a hung worker from a loading one.

**Fix.** Workers and rebuilds report a `step_count`: units of work, plus received fragments. `StallMonitor` aborts a candidate whose total stays the same for `catch_up_timeout`,
or that lacks a running worker for that time plus its checkpoint's transfer time. A wait for a node that is down or does not report is exempt.
A stalled snapshot is given up like a failed one, so the candidate replays the log.

**Tests:** `candidate_that_hangs_in_its_load_is_aborted`, its neighbors for a restore and an incomplete epoch, `candidate_replays_the_log_once_its_snapshot_makes_no_progress`,
and on real processes `candidate_that_hangs_is_aborted`.

**Cost.** A load in which no worker finishes a single step within `catch_up_timeout` needs a higher setting. The reports have a new field.

**Open.** The abort cannot end a thread that is inside the job's code. It keeps its memory until its node restarts.
