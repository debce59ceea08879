# A prune during a recomputation stopped a restarted worker

An independent model tester of the fixes in `resumed-units.md` found this regression (`review-recompute/prune-moves-resumed-epoch`). No release has it.

- **Symptom:** an extension with snapshots was recomputing its state. After a prune and one node's restart, a worker stopped as `nondeterministic`.
- **Cause:** such a job resumes from the epoch before its window, or from the first stored one. After a deployment, a prune could raise the latter
  without changing `SnapshotStart`, so two instances of a worker resumed with different `units_per_seed`.
- **Fix:** `check_snapshot_start` postpones every command that changes the first stored epoch while workers start from a snapshot. That covers a prune,
  `retention.max_age` and the deletion of a pin. From the first checkpoint on, the checkpoint holds the resumed epoch.
- **Test:** `prune_is_postponed_while_it_would_move_the_resumed_epoch_of_a_recomputation` in gyre-service.
- **Cost:** those commands wait for the recomputation's first checkpoint.

The workers of a rebuild also derive the resumed epoch from their own views. The tester ran rebuilds during prunes and got no failure, so that code is unchanged.
