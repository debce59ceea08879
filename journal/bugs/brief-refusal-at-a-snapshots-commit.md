# Input was refused for seconds at a snapshot's commit

**Found** in the second [long run](../long-run.md), on a machine that had just received two replicas of a lost one.

| Cause | Fix | Test |
|---|---|---|
| The reserve for the next snapshot returned 3 s after the commit, but the deletion took up to 15 s | It returns after 30 s. The lowered reserve already covers what the commit does not free. | `reserve_stays_lowered_during_the_deletion_after_a_commit` |
| Once every disk was filling, a lost replica went to a machine with workers, although spares had more room. Three of four then moved again. | Among filling disks, the one that lasts longest comes first | `lost_replicas_go_to_the_filling_disk_that_lasts_longest` |

The first cause is inferred from the times of one run. Neither fix has run at full size.
