# Small prunes consumed the snapshot reserve

**Found by** an independent model tester of the disk fixes.

**Symptom.** On disks that refused input, each prune of the oldest 14 MiB reduced the free space. The fifth failed, and so did a prune of all history.

**Cause.** A snapshot was due for half its size in pruned input. Its predecessor lay in retained epochs and stayed, so the log grew into the reserve, which covers one snapshot.

**Fix.** A snapshot that does not fit beside the reserve of every live node starts only if the log does not grow: it deletes its predecessor, or replaces
at least its own estimated size in input. Otherwise `gyre prune` and `GET /v1/prune` name the disk, and the epoch before which to prune.

**Test.** `small_prune_does_not_consume_the_snapshot_reserve`, which failed without the fix.

**Cost.** On a nearly full disk, up to 17 bytes per edge of pruned input stay in the log. No format changes.

**What remains.** The check uses disk reports that are up to 10 s old, and precedes the snapshot. Input and checkpoints that are written meanwhile can still
make it take part of the reserve.
