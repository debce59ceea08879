# The upgrade steps from 0.4.0 had gaps

An independent model tester followed the changelog on clusters that 0.4.0 had damaged.

| Symptom | Cause | Change to the steps |
|---|---|---|
| After a stale replica, `gyre verify` could not run, and the advised new backup never restored | That fault needs a prune, and the stored summaries differ from the repaired log. The row had never been run. | A restore detects it, and the remedy is a new cluster. That remedy has not been run. |
| `--erase` past the epoch of the upgrade succeeded while a snapshot of 0.4.0 held the account | 0.4.0 had cleared the pending erasure, and the log keeps one window more | Prune a window further, which passed |
| One kind of backup of 0.4.0 still never restores | [A prune during a switch of the scale](prune-during-scale-switch.md) | Make a new one |
| An upgrade beside a down member had no quorum | [A restart beside a down member](restart-beside-down-member.md) | Wait for `full` |
| An upgrade during a snapshot left full disks for good | The parts have a new layout, so the snapshot starts over | Wait for the prune |

These concern data that 0.4.0 has already damaged, so they have no test in the project.
