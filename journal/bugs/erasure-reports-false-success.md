# An erasure reported success while the account remained, or never ended

Found by an independent model tester. The [archive's part](erasure-destroys-archived-input.md) has its own entry.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The checkpoints kept the account after a deployment and a recomputation | The view said which epochs the workers had seen, and a recomputation did not update that | Every member [checks the origin of its files](../erasure-without-deployment.md) | `no_disk_holds_an_account_once_its_erasure_is_recorded` |
| A snapshot in retained epochs kept its edges | One that was written after the committed snapshot counted as later. That is wrong for a longer window, and for a committed snapshot without parts. | Every snapshot counts, unless the view names it with a later `next_epoch` | `erasure_finds_an_earlier_snapshot_if_the_last_one_has_no_parts` |
| `first_unerased_epoch` was absent for a deletion that was pruned by less than the window, or behind a pin | Only input that a snapshot could replace was read | The pruner scans all pruned input, and unscanned input counts as unerased | `pruned_deletion_is_reported_although_the_log_keeps_its_input` |
| After a lasting error of the archive, later accounts stayed in the members' files too | A blocked attempt was repeated for its own epoch forever | After a blocked step, a new attempt starts each `erasure_interval`, also beside an earlier snapshot | `blocked_attempt_is_replaced_by_one_for_the_later_epochs` |
| An erasure that could not read the archived input never started, and was never overdue | The scan only logged its errors, and only recorded deletions could be overdue | Scans that fail for a minute, or a shorter `erasure_interval`, make it overdue. `GET /v1/pins` then no longer waits. | `erasure_is_overdue_while_the_pruned_input_is_unreadable` |

**Cost.** Pruned input is read once more, unless a snapshot replaces it first, and each prune commits one more view. `GET /v1/pins` waits briefly for that scan.
A snapshot that is being written when an erasure ends counts as an earlier one, so the erasure then waits until its epochs are pruned. Checkpoint runs have version 5.
