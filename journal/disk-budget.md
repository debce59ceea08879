# One disk budget per node

## Problem

Seven writers each stopped at a multiple of `min_free_disk_bytes` of their own, and learners at none. Only input knew of the snapshot, nobody of the checkpoints' peak, and the controller knew no replica's size.
[One crash or restart](bugs/cluster-fills-its-own-disks.md) therefore filled disks to the last byte.

## The order

`WriteClass` lists the writers by priority, and `DiskBudget` gives each the free bytes that it must leave. M is `min_free_disk_bytes`, G the distance of the checkpoints from their peak of the last
5 to 10 minutes, S the node's share of the next snapshot, and W the peak of one worker's checkpoints, which bounds a merge.

| Class | Leaves |
|---|---|
| Seals, summaries, acknowledged input | Nothing |
| Checkpoints, and their merges | M/4, and M/2 |
| Snapshot parts | M/2 + G |
| Memory overflow, and batches of a paused worker | M + G |
| A copy whose partition has another disk below the reserve of other copies | 3M/4 + G + S |
| A snapshot's temporary files | M + G + S |
| Input | M + G + S + W |
| Other copies | 5M/4 + G + S + W |
| Other spilled batches | 2M + G + S + W |

- **The overflow may take the snapshot's space.** No snapshot is committed while a worker is paused, so keeping the space would help nobody.
- **Reserving a second set of checkpoints** would be safe against any growth, but costs 7 GB of the 24 in the full-size run. W costs a quarter of that there.
- **The leader marks an append as a learner's.** My first version let the receiver judge by its own membership. A learner that had been promoted at the reserve would then have dropped the entry that tells it so, and stayed behind as a voter.
  A returning voter is never limited, because a quorum may need it.
- **A former log is deleted segment by segment,** as the new replica passes it. Deleting it when the disk gets short would race with the copy, and deleting it at once would remove what may be the last intact copy.

- **An erasure's full checkpoints** need a second set, so the controller postpones them until every disk has that much, and M.

## Placement

Each node reports its free bytes, reserves and replica sizes in one message, so a copy's progress and the space that it has taken agree. `DiskSpace` subtracts what the view has ordered and has not arrived, checkpoints included.

- A disk is *filling* once its replicas take more than is left. One replica at a time then moves to a node that would last 25% longer with it. Optional moves never make a disk filling, so nothing moves back.
- Balancing always would spread the log better, but moves data on clusters whose disks are nearly empty, and leaves no spare idle.
- Pressure must last five failure timeouts, since spilled batches come and go.
- **While epoch 0 is open,** replicas go from any node to one with two fewer, within the zone rule, and never from a host or checkpoint holder of their reader. On 15 machines the initial view gives
  the spare none and its zone's other nodes 7 each. Four replicas of 700 MB moved there 20 s after a load of 2 billion edges, during the first checkpoints, and freshness was seconds for a minute.
  The rule is that of `nominal_replica_count` with a count of 0, since `build_initial_view` is a disk format. It does not wait for stable nodes, because the load itself activates the cluster.
  Dedicated roles are exempt: they keep nodes empty on purpose.

## Planning

`gyre init` adds the log's peak from [sorted-snapshots.md](sorted-snapshots.md), the temporary files, the checkpoints, M and W, for the host with the most replicas after a loss in its zone.
The checkpoints' 13 bytes per edge and 50 per event of the window are fitted to one observation, 7 GB on each of 15 machines, so the estimate is rough. It assumes that a snapshot keeps up with the input.

## What remains

- Nodes that share a disk do not add up their reserves, and the initial load has none for its snapshot.
- A cluster without `--await-load` seals epoch 0 at once, so it may get few or none of the initial moves. A spare has no checkpoints, so it still gets further replicas once its zone's disks are filling.
- None of this has run at full size.
