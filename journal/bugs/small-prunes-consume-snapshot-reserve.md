# Small prunes consumed the snapshot reserve

**Found by** an independent model tester of the disk fixes.

**Symptom.** On disks that refused input, each prune of the oldest 14 MiB reduced the free space. The fifth failed, and so did a prune of all history.

**Cause.** A snapshot was due for half its size in pruned input. Its predecessor lay in retained epochs and stayed, so the log grew into the reserve, which covers one snapshot.

**Fix.** A snapshot that does not fit beside the reserve of every live node starts only if the log does not grow: it deletes its predecessor, or replaces
at least its own estimated size in input. Otherwise `gyre prune` and `GET /v1/prune` name the disk, and the epoch before which to prune.

**Test.** `small_prune_does_not_consume_the_snapshot_reserve`, which failed without the fix.

**Cost.** On a nearly full disk, up to 17 bytes per edge of pruned input stay in the log. No format changes.

## Two more ways into the reserve

A model developer found both, on one node with 6 million edges, a reserve of 105 MiB and a snapshot of 52 MiB.

| Cause | Fix | Without it | With it | Test, which failed without it |
|---|---|---|---|---|
| The check precedes the snapshot, and input took the space meanwhile | Events leave space for two snapshots while one that keeps its predecessor is pending | Free space fell to 39 MiB; the next prune still fitted | It fell to 96 MiB | `events_leave_space_for_a_pending_snapshot_and_for_its_successor` |
| A deployment's snapshot, which frees nothing, could use the reserve | Its parts are refused like events, so the candidate replays the log | After two deployments, the prune failed | It succeeded | `snapshot_of_a_deployment_does_not_take_the_reserve_of_the_pruner` |

**Cost.** Input can be refused one snapshot's size earlier during such a write, which `gyre_disk_usable_bytes` does not show. A deployment on a disk that refuses input takes longer.

**What remains.** The check uses disk reports that are up to 10 s old. Checkpoints can use the reserve, and a deployment has its own beside its predecessor's, which were deleted within a minute.

An independent model tester of the doubled reserve saw ten queued rebuilds prolong the refusal of input to 180 s. The pruner's snapshot now precedes them
(`snapshot_of_the_pruner_precedes_queued_rebuilds`).
