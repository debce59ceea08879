# A move between healthy disks read as `degraded`

**Found** in the [long run](../long-run.md). A lost machine was repaired after 152 s, but `redundancy` stayed `degraded` for the rest of the run, because some replica was always leaving a filling disk.

**Cause.** Any difference between a partition's members and the view counted as an issue.

**Fix.** It does not if all voters are healthy, up and spread, and there are at least three. `are_logs_replicated` still waits for the move. Each placement now logs its reason, which that run lacked.

**Test.** `move_between_healthy_disks_leaves_the_redundancy_full`.
