# A deployment never took over while no epoch was sealed

Independent testers of deployments and of users' jobs found these.

| Reproduction | How it showed | Cause |
|---|---|---|
| `deploy/deployment-waits-for-seal`, `jobs/deploy-cannot-replace-failed-job`, `deploy/up-upgrade-waits-for-seal` | The documented remedy for a failed or stopped job stayed in `catching_up` | The parts of the snapshot were in the open epoch. The timer held that open at 16 incomplete epochs, which only the candidate could complete. |
| `deploy/manual-upgrade-waits-for-checkpoint` | With `interval_ms = 0`, a second deployment waited although it had computed every epoch | It needed a checkpoint as recent as the active one. That was of the previous deployment's first exact epoch, whose seal asks for none. |

## Fix

- A running timer seals the epoch with the last part of a rollout's snapshot at once, whatever its limits and its interval.
- The rollout stays in `snapshotting` until that seal. If `interval_ms` becomes 0 before, the candidate replays the log, so no unrequested seal follows.
- Every deployment checkpoints its first exact epoch, which is never before its predecessor's. Accepting an older checkpoint instead would have lengthened a recovery right after the takeover.

## Tests

The tests of the rollout's snapshot in `gyre-input/tests/input_log/seal_timer.rs` and `gyre-control/src/controller/tests/rebuilds.rs`, and
`upgrade_after_a_change_of_the_settings_needs_no_further_seal`.

## Cost

A deployment shortens one epoch, and may write one more checkpoint. No format changes.
