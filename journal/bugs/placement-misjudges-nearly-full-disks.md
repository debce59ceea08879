# Placement misjudged nearly full disks

**Found by** an independent model tester. Both were regressions of the [disk budget](../disk-budget.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| After a join, a replica moved back and forth six times a second, and no space was freed | A former holder's undeleted replica counted twice: as space to be freed, and as already copied | Every projection also subtracts the target's local bytes: for balance, for a filling disk, and for the warning before a loss |
| After input had filled three disks, an equal, empty replacement got one of three replicas | A copy had to leave more than input does, unless its *target* refused input | A copy is urgent, and needs no margin for growth, once another replica of its partition refuses input. The replica that leaves does not count, because the learner's view lacks it. |

The controller's test model deleted a replica at once, which hid the first bug. It now has a `replica_deletion_delay`.

**Tests:** `replica_does_not_return_to_a_disk_that_has_yet_to_delete_it` and `equal_disk_takes_all_replicas_of_one_that_input_has_filled`.

**Cost.** An urgent copy can make its target refuse input, also for its other partitions. It still leaves the space for checkpoints and the snapshot.

## Disks that still accept input

Disks that were within a copy's margins, but still accepted input, did not fit on an equal replacement. Dropping the margins for every repair would let a copy stop input that had far to go.

**Fix.** A copy is urgent once another replica's disk lacks the margin of a copy itself, which its node tells its peers. The margin for growth is at most half of what that disk has left until then.

**Tests:** `equal_disk_takes_all_replicas_of_one_that_is_almost_full`, which was expected to fail, and `copy_takes_its_margin_only_if_another_replica_lacks_that_too`. Both failed without the fix.

**Cost.** An urgent copy can stop input up to a quarter of `min_free_disk_bytes` earlier than the other disks would. The peers' message has a further variant.
