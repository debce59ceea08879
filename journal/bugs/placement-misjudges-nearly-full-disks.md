# Placement misjudged nearly full disks

**Found by** an independent model tester. Both were regressions of the [disk budget](../disk-budget.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| After a join, a replica moved back and forth six times a second, and no space was freed | A former holder's undeleted replica counted twice: as space to be freed, and as already copied | Every projection also subtracts the target's local bytes: for balance, for a filling disk, and for the warning before a loss |
| After input had filled three disks, an equal, empty replacement got one of three replicas | A copy had to leave more than input does, unless its *target* refused input | A copy is urgent, and needs no margin for growth, once another replica of its partition refuses input. The replica that leaves does not count, because the learner's view lacks it. |

The controller's test model deleted a replica at once, which hid the first bug. It now has a `replica_deletion_delay`.

**Tests:** `replica_does_not_return_to_a_disk_that_has_yet_to_delete_it` and `equal_disk_takes_all_replicas_of_one_that_input_has_filled`.

**Cost.** An urgent copy can make its target refuse input, also for its other partitions. It still leaves the space for checkpoints and the snapshot.

**Open.** Disks that are within a copy's margins, but still accept input, do not fit on an equal replacement until one refuses input.
Dropping the margins for every repair would let a copy stop input. `equal_disk_takes_all_replicas_of_one_that_is_almost_full` is expected to fail.
