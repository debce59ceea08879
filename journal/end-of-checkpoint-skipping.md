# The end of checkpoint skipping

## Problem

Release 0.4.0 [skipped](checkpoint-skipping.md) the ranks in the checkpoints of a busy cluster with two copies, and released the batches that both copies had passed. The running copies were then the
only recovery state, while every planner still assumed that dropping one is safe. Independent model testers showed the results:

- [All workers rolled back](bugs/all-workers-roll-back.md) after one cut link, one crash beside a slow machine, or one crash beside a corrupt run.
- A restart of all nodes on 15 machines stopped results for 127 s.
- A new copy needed a later checkpoint, and [never started](bugs/checkpoints-stop.md) if none came.

## Options

In both designs, senders release batches only at a commit.

| | Skip, and retain the batches (6d8db7d7) | **No skipping (aa0eb933)** |
|---|---|---|
| A worker loses both copies | It alone replays up to 130 s, and no epoch completes meanwhile | It alone replays 3 to 6 s |
| All nodes restart | All workers replay up to 130 s | All replay 3 to 6 s |
| A copy restarts | It replays up to 130 s, or ends the skipping | It replays 3 to 6 s |
| Retained batches per machine at the standard load, counted | 2 to 3.3 GB, written to disk by the workers' own threads | About 100 MB |
| Checkpoint writes | Small for two minutes, then all ranks within three checkpoints | Even |
| Code | A scheduler, a field of the view, two settings, a third checkpoint mode | None of them |

Retaining does not meet the requirement that a restart replays only seconds. It also gives back most of what skipping saved, because the batches are about as large as the skipped
deltas, and its burst every two minutes works against the slowest epochs. A shorter `max_checkpoint_interval` would rewrite all ranks more often, which costs more than their logs from about a minute down.
So skipping is deleted. The choice rests on these counts; the next section has the measurements.

## Cost

Not measured yet. The estimate is 130 more disk bytes per event than in 0.4.0, which misses the target of 250.

| Per event, with two copies | 0.4.0 | Skip and retain | No skipping |
|---|---|---|---|
| Disk bytes | | | |
| Processor time | | | |
| Freshness p50 and p99 | | | |

## Upgrades

A node accepts `max_checkpoint_interval` and `min_skipped_delta_bytes` with any value, and logs that it ignores them. Stored views keep their field `checkpoint_schedule`, which is read and dropped.
An upgrade restarts all nodes, so every worker restores the committed checkpoint, and batches that 0.4.0 had released are produced again.
