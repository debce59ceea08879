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
So skipping is deleted. The choice rested on these counts, and the measurements came later.

## Cost

Six nodes with two copies ran 125 million edges at 562,500 events/s for 60 s, on 32 otherwise idle cores. Cells are the median and range of three verified runs. The columns of each pair alternated on one machine.

| | Skip and retain (6d8db7d7) | No skipping (aa0eb933) | 0.4.0 | No skipping, with the other fixes (612ea8fc) |
|---|---|---|---|---|
| Disk bytes per event | 211 (203–218) | 274 (273–280) | 120 (119–120) | 274 (271–278) |
| Processor time per event, µs | 11.0 (10.1–11.9) | 11.7 (11.4–12.9) | 10.5 (10.1–10.5) | 11.9 (11.3–11.9) |
| Resident bytes per edge | 59.2 (59.1–59.3) | 62.7 (62.7–63.3) | 56.4 (56.3–56.6) | 62.6 (62.5–62.8) |
| Freshness p99, ms | 199 (196–206) | 202 (199–222) | 196 (195–197) | 207 (198–207) |

The 60 s need not include the commit that skipping makes every 130 s, so they flatter both designs with it: over 135 s, 0.4.0 [wrote 146 bytes and took 10.8 µs](cost-of-0.4.0.md).
Retaining saves 63 disk bytes at most, and no time outside its own range. Against 0.4.0, the processor time rose by 13%, which **misses the limit of 10%**, and the disk writes miss the target of 250.
The second and the last column come from different machines, so they do not show what the other fixes cost.

## Upgrades

A node accepts `max_checkpoint_interval` and `min_skipped_delta_bytes` with any value, and logs that it ignores them. Stored views keep their field `checkpoint_schedule`, which is read and dropped.
An upgrade restarts all nodes, so every worker restores the committed checkpoint, and batches that 0.4.0 had released are produced again.
