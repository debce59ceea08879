# Input was refused for seconds at a snapshot's commit

**Found** in the second [long run](../long-run.md), on a machine that had just received two replicas of a lost one.

| Cause | Fix | Test |
|---|---|---|
| The reserve for the next snapshot returned 3 s after the commit, but the deletion took up to 15 s | It returned after 30 s, which was [wrong](#the-30-s-let-input-take-the-reserve). It now returns with the deletion. | See below |
| Once every disk was filling, a lost replica went to a machine with workers, although spares had more room. Three of four then moved again. | Among filling disks, the one that lasts longest comes first | `lost_replicas_go_to_the_filling_disk_that_lasts_longest` |

The first cause is inferred from the times of one run. Neither fix has run at full size.

## The 30 s let input take the reserve

**Found by** an independent model tester, before any release had that timer. Producers that sent their backlog right after a prune refilled the freed space, and then the reserve. No later snapshot fitted, so input was refused for good.

**Cause.** The deleted bytes counted twice: as free space, and as a discount on the reserve.

**Fix.** No timer outlasts a commit. The discount is the size of the replaced segments that the node still has, so it shrinks as the free space grows.

**Test:** `snapshot_reserve_returns_with_the_deletion_of_the_replaced_input`, which failed without the fix. It replaces `reserve_stays_lowered_during_the_deletion_after_a_commit`, which asserted the timer.
