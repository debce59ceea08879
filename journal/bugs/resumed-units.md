# Recomputations used a wrong `units_per_seed`

Independent model testers of deployments and of the job API found these. The automatic value depends on all earlier epochs, so a job that skips
epochs takes it from a stored summary.

| Reproduction | How it showed | Cause | Fix |
|---|---|---|---|
| `deploy/second-pass-keeps-stale-units` | Doubled ranks from a takeover on | Only an epoch that changed the graph had a plan, and the second pass had no net change. The comparison ignored the value. | The resumed epoch always has a plan (`run_in_epoch`). A changed job compares the value that it has adopted. |
| `deploy/upgrade-resumes-pinned-units` | An unpinned job ran with a former pin | The check looked at the active version, not at the one that computed the summary | It covers every version from the resumed epoch on, and names the epoch to wait for |
| `jobs/rank-window-rebuild-fails` | 500 for an old epoch of a job with a window of ranks | The last epoch's value applied to the whole window | A job that runs its window epoch by epoch resumes before the window, and the rule gives the rest |
| `deploy/upgrade-halves-pinned-units` | A cluster of 0.1.0 never completed an epoch again | The limit of a pinned value was applied to epochs that 0.1.0 had completed without it | Worker 0 passes each stored summary to the job (`StoredOutputs`). An epoch that stored the whole value keeps it. |

`run_every_epoch` in the resumed job was rejected: its pointstamps would make the later batches differ from those of a restored instance, which runs the
ordinary job. An extra input batch with the stored value was rejected for the same reason.

The second script ends with ERROR, because it requires the upgrade that is now refused. Replaying from epoch 0 instead would not be safe: a later
deployment or a lost checkpoint could still resume from the pinned epoch. A test replaces the script, and also checks the result of the permitted upgrade.

## Still open

`gyre verify` applies the limit to all epochs, so it reports a difference for those in which 0.1.0 exceeded it.

## Tests

`gyre-social/tests/job/stored_units.rs` and `gyre-job-tests/tests/cluster/rank_units.rs`.

## Cost

With a pin that can reach the limit (above about 2^26 with 30 iterations), the plan waits for one more exchange, also in idle epochs, and one operator
checkpoints a small record. Checkpoints without it remain valid.
