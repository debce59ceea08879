# Recomputations and rebuilds needed more memory than the running cluster

**Found by** independent model testers of backups, deployments and load.

**Reproductions:** `backup/restore-buffers-window-in-memory`, `deploy/release-upgrade-exhausts-memory`, `deploy/recomputation-after-deployment-exhausts-memory`,
`backup/rebuild-buffers-192-epochs`, `stress/deployment-memory-grows-with-epochs`.

## How it showed

A pruned cluster that used a third of its 300 MiB could not be restored, upgraded or recomputed with that limit: its workers waited for memory for good.
Another could not prune 500 epochs of 700 KiB. A deployment of one edge with a window of 100,000 empty epochs was aborted for memory.

## Causes

1. Input was bounded in epochs: 16,384 in the coalescer, 192 in a rebuild, and 32 in any replay.
2. A resumed job took no checkpoint before its first exact epoch. Until then it kept every batch, its index and its digest, at 2.4 KB per empty epoch.

## Fix

- **Segments.** The coalescer and the rebuilds share `segments.rs`. A segment ends after 1,024 epochs, or once any worker has 2 MiB. The workers agree on
  that end in round 0 of the segment's first epoch, by taking the minimum of their proposals. A rebuild skips the epoch numbers within a step.
- **Credit in bytes.** A partition delivers no further epoch while 4 MiB are in flight, except for the epoch that the worker waits for.
- **Checkpoints before the first exact epoch.** The log's checkpoints move to the ends of their segments. They hold the arguments of the resumed job
  (`resume_point.rs`), so a worker that restores one continues with the same batches.

These options were rejected without being built:

| Option | Objection |
|---|---|
| A byte bound on each worker alone | Ends differ between workers, so an unfollow can precede another partition's earlier follow |
| Segments of 16 epochs | Still 16 times the memory of a large epoch, and little gain for small ones |
| Ends derived from the summaries' event counts | Pruned epochs have no summary |
| Discarding consumed batches instead of checkpointing | A failure restarts healthy workers, and operators still remember all changes |
| The resume point in the view | Changes a stored format, and must follow a return to a former generation |

## Tests

Each failed with its mechanism disabled.

| Test | Disabled |
|---|---|
| `coalescer::tests::lasting_events_keep_the_order_of_the_log_in_epochs_of_bounded_size` | The segment's byte bound |
| `rebuild::input::tests::steps_and_unretired_input_are_bounded_by_bytes` | The same |
| `feed::tests::large_epochs_are_read_only_as_the_worker_requires_them` in `gyre-input` | The credit in bytes |
| `recomputations::recomputation_continues_from_a_checkpoint_before_the_first_exact_epoch` in the simulator | The resume point |

## Measurements

Single runs of a development build on an overloaded machine, with the scripts' memory limits. Memory is the peak resident size of a node.

| Case | Healthy | During the operation |
|---|---|---|
| Lost checkpoints, 21 million events in the window | 96 MiB | 127 MiB |
| Restore of the same | 98 MiB | 212 MiB |
| Restore, 210 million events in a window of 30,000 epochs | 101 MiB | 212 MiB |
| Prune of 210 million events in 5,000 epochs | 99 MiB | 109 MiB |
| Deployment of two workers with 840,000 epochs in the window | 86 MiB | 93 MiB |

The restores' peak was [the import's](import-exceeds-memory-limit.md).
An upgrade from 0.1.0 and a recomputation after a deployment also finished with 200 million events.

## Cost

- A candidate's pass computes rank twice per segment instead of once, and writes checkpoints as the active workers do. Large deployments may be slower; that was not measured.
- An epoch with over 4 MiB in one partition does not overlap with the next.
- If a wrong build stops at the first exact epoch, its earlier checkpoints are committed, and must be deleted before the right build starts.
- Batch headers and `LogMessage::Credit` changed. Checkpoints can have one more table; the run format is the same.
