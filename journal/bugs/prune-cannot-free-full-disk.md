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

## An attempt for disks that other files have filled

A patch let the parts use the reserve while twice the estimated snapshot fitted in the free space. Three nodes had 1 million edges, 180 MB of messages and the default `min_free_disk_bytes` of 256 MiB. A file then filled each disk. Each case ran once.

| Free space | Without the patch | With it |
|---|---|---|
| 104 MiB, where checkpoints continue | The prune fails | It succeeds, and leaves 258 MiB |
| 52 MiB, where they stop | Not run | The parts are written, but no epoch completes, so nothing is committed. 48 MiB are left. |

It was not kept. It helps only between a quarter and a half of `min_free_disk_bytes`, and only a snapshot of some tens of megabytes. A larger or underestimated one takes the checkpoints' quarter, and stops epochs that would have continued.

On a disk without free space, any fix must delete something first. The pruned input is the only source of the snapshot, and no epoch completes without checkpoints. What remains is to hold the reserve in an allocated file,
which would also add up the reserves of nodes that share a disk. That is not built.
