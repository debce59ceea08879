# The cluster filled its own disks, and then stopped

**Found by** independent model testers, in four forms.

| How it showed | Cause | Fix |
|---|---|---|
| One crash at 80% disk use stopped input and epochs for good | The repair knew no sizes, and a learner wrote to the last byte | A replica is placed only where it fits. A learner stops at its reserve, and its move is cancelled. |
| A node that returned after a prune filled its disk | It kept its former log until it had copied the whole new one | Each former segment is deleted once the new replica has passed its entries |
| After input was refused, checkpoints took the rest, and no prune could run | Input left nothing for their next peak | Input and snapshots leave the recent peak; input also leaves one merge |
| One full disk refused input beside an empty spare | A replica left a full disk only if it lagged, and it received only seals | Replicas leave a disk that refuses input, or that fills much sooner than another |

The design is in [disk-budget.md](../disk-budget.md).

**Tests:** `disk_space.rs` among the tests of the controller and of `gyre-log`'s groups, and `events_leave_space_for_the_peak_of_the_checkpoints`.

**Cost.** Input is refused earlier, by the checkpoints of one worker and by the distance of all from their peak. A loss whose replicas fit nowhere stays unrepaired, and `capacity_issues` says so beforehand.
