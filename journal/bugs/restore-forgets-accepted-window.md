# After a restore, pruning ignores the running build's snapshots

**Finder:** an independent model tester of the operator's tools.

**Symptom:** a job was deployed, and then got snapshots or a longer window through `--accept-build`. After a backup and a restore, `gyre prune` freed nothing or failed.

**Cause:** the pruner read the window from the executable only if its binary listed several builds. A restored cluster accepts any build, and lists only that one.

**Fix:** it reads the window from the executable for every version of a user's active binary.

**Test:** `snapshot_rules::pruning_uses_the_window_of_the_build_that_has_restored_a_backup`.

**Cost:** none in formats or the protocol.
