# A deployment used pruned history that did not suffice for it

An independent model tester of deployments found these, with no fault.

| Reproduction | How it showed | Cause | Fix |
|---|---|---|---|
| `parameter-selects-snapshot-rule` | After `deploy --job`, rows were missing for good. In the variant `third-version`, retained epochs got 500. | A snapshot was tied to a binary, but a parameter can select another function for `enable_snapshots` | A node of that binary compares the two functions by address and type. A difference counts as another binary, for deployments and for the pruner. |
| `prune-races-window-check` | An extension lacked rows for one window | The HTTP handler checked the window on a view from before the command | The command carries a `RequiredHistory`, which the metadata leader checks when it starts the rollout. That also replaces the handler's second check of the snapshot. |
| `accepted-snapshot-reorders-events` | After `--accept-snapshot`, half of the users had their earlier page, although no event was dropped | A snapshot keeps neither the epochs nor the order of different keys, and the declaration did not mention that | The error, the help and the manual state the whole condition. The order is still lost. |

The leader cannot compare functions. So a snapshot's id now holds the job version instead of the binary, and none is committed while any new version is
being deployed. A rollout also no longer reuses the finished snapshot of an earlier one with the same `next_epoch`, which another version may have written.

## What remains

Stored snapshots have already lost the order, and nothing can restore it. New ones could keep it only with a position for each event, a new format and a
merge across all partitions on loading; that was not implemented. A job that depends on the order of the former job's keys needs a new cluster, and [its deployment is aborted](snapshot-keys-merged.md).

Positions would also fix only the order. Two histories that differ in the epoch of an overwritten or dropped event have one snapshot in any format that frees space, and a new job can
tell them apart. So the deployment stays refused by default.

A function that reads a parameter through a global variable has one address, so that change is not detected (`parameter_in_a_global_variable_changes_the_classifier`, expected to fail).
Running both versions on sample events cannot help: they share the variable, so both see its last value. Only refusing every change of a parameter over pruned input would, and that
would make `--accept-snapshot` routine for correct jobs.

## Tests

`gyre-job-tests/tests/cluster/snapshot_rules.rs`, whose last test is an expected failure for the order, `gyre-control/src/controller/tests/required_history.rs`
and the unit tests of `gyre-service/src/control/retention.rs`.

## Cost

No stored format changes. The command `Deploy` has another field within the unreleased wire version. A snapshot that is uncommitted at a change of the job is
written again. Two separate closures with equal code may count as different, which asks for `--accept-snapshot` without need.
