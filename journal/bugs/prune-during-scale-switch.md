# A prune during a switch of `rank.scale` left no epoch to resume from

**Found by** an independent model tester: `operator/backup-after-scale-switch-never-restores`.

**Symptom.** A verified backup restored to a cluster that never completed an epoch. The original stalled too if it lost its checkpoints before the next seal.

**Cause.** The new version cannot resume between its reset epoch and its first epoch, so its workers wait for the summary of the latter. A prune into that range was postponed after the takeover, but not before it.

**Fix.** `ClusterView::check_resumable_start` applies the rule to a pending version too. A backup also starts over if the cluster has completed the version's first epoch after the partitions were captured,
because a postponed prune follows exactly then. That second case was found by reading. `capture_is_repeated_if_it_lacks_the_complete_first_epoch_of_a_reset` shows it with a mock server, and fails without the check.

**Test.** `prune_past_the_start_of_a_pending_reset_is_postponed`. The script now fails in its set-up, because the prune gets 503. A copy that continues after that restores the backup and completes the next epoch.

**Cost.** Pruning waits for such a deployment. A backup that 0.4.0 made in that state still stalls; deploying a pinned `rank.units_per_seed` ends that.
