# The speed of a new copy

## Problem

A lost 4-core machine of the full load must be replaced within 180 s, over links of 100 MB/s of which the job uses about 22. These are counts, not measurements:

| Part | Size |
|---|---|
| The repair delay | 30 s |
| Its checkpoints | 4 to 5 GB, mostly from one twin |
| Full deltas meanwhile, at 157 bytes per event and copy | 31 MB/s, against 11 MB/s while ranks are skipped |
| Its log replicas, ten minutes after the load | About 6 GB |

Each checkpoint transfer had its own 61 MB/s, so four of them filled the twin's link. Log copies had 20 MiB/s per node, which is five minutes. Any failure ended the skipping on all workers.

## Changes

**One budget per node and direction,** of 16 MiB/s per core. It is divided into shares, and is not a token bucket: a log append is twenty times a checkpoint's read, and would win every race for tokens.
The sender states its share in each chunk, as a learner already did in each reply, so nothing queues at the sender. A share that the other end cannot use is lost.
Workers report their backlog to the budget, and the rate falls with its square beyond six epochs. A node without workers has only the log's own signal, a late commit.

The deltas to the backup of a worker with one copy are outside the budget, because no commit happens if they fall behind.

**Skipping continues during a transfer.** At 64 MB/s, a successor then gains 53 instead of 33 MB/s, and the survivors do not encode ranks every three seconds. The cost is that a failure of the
last copy rolls all workers back by up to two minutes, until the repair has ended instead of for its first 15 s.

**A silent copy keeps its batches for 30 s.** A copy that was paused or cut off for that long replays them, instead of fetching a checkpoint and restoring it.

## Measured

Five node processes with two copies on a shared machine, with their data in tmpfs, 30 million edges and a window of 600 epochs. One verified run per rate, with no refused event.
A node holds 1/22 of a full-load machine's share, so the first run has 1/22 of its budget and rate of events. Its repair delay is 5 s instead of 30 s, and its log is one minute old.

| Events/s | Budget | Fault | `full` after | Fetched checkpoints |
|---|---|---|---|---|
| 22,500 | 3 MB/s | A node stays frozen | 53 s | 146 MB |
| 45,000 | Default | A node is frozen for 20 s | 12 s, by its replacement | 164 MB |
| 45,000 | Default | A node is killed and restarts, twice | 7 s; 10 s | |

The checkpoints were 9 bytes per edge and copy, half of the count above, and a worker restored about 130 MB/s. Scaled to the full load, the first row is about 80 s, plus the copy of an older log.
The changes were not timed separately, nor against the former code, and no run had a real network. A state this small is replaced before a paused copy returns, so only the controller's model has tested that copy's batches.

With the data on a saturated disk, at a load average of 260, the same runs took over 170 s and 60 s, and freshness was 4 to 9 s at the median. That probably also explains the
[earlier run](checkpoint-skipping.md#measured) that was not `full` within 60 s.

## On 15 machines

One run at the full load lost a machine with 2.7 GB of checkpoints and five log replicas of 0.8 GB. Its last new copy started after 182 s, and p99 was 2.2 to 5.5 s meanwhile, against 1.5 s before.
The twin led four of those partitions, so it sent about 6 GB, in 125 s, while every epoch waited for it. **Wrong guess:** that the backlog had cut the rate to a quarter.

Another voter now leads such a partition until its new replica has caught up. By a count, the twin then sends for about 50 s, and four other nodes for 15 s each. That was not measured.
