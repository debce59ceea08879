# A prune could not free a disk that input had filled

**Found by** an independent model tester of the known issues. **Reproduction:** `known/j22a-prune-cannot-free-full-disk`.

**Symptom.** Input was refused with the advice to prune. The prune deleted the history, but its snapshot did not fit, so the input stayed.

**Cause.** Input left a constant reserve, whatever the size of the snapshot.

**Fix.** Each node also reserves its replicas' share of 17 bytes per edge, and parts are spread evenly over the partitions. While a disk refuses input, less than half
a snapshot of pruned input suffices for a new one, provided that the old one is deleted too. Without that condition, `max_age` would pile up snapshots.

**Test.** `input_leaves_space_for_the_snapshot_that_replaces_it`, which failed without the fix.

**Cost.** Without an archive, input is refused earlier: by 17 GB per billion edges on each of three nodes. The reserve stays while a snapshot is written.

**What remains.** Nothing counts the lasting events of a job with its own events, so it reserves the size of its last snapshot. The only bound is the whole log, and
reserving that would stop healthy clusters at half of their disks. Nodes that share a disk do not add up their reserves, and the initial load has none.

Letting the parts use the reserve of a disk that other files have filled was considered, and not built. They stop at half of `min_free_disk_bytes` and checkpoints at a quarter, and a snapshot is committed only after a later epoch, which a worker
that cannot save its checkpoints soon stops. So it would help mainly within that quarter. Below it, the input would have to be deleted before its replacement is durable.
