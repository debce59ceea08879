# The baseline

The tag `baseline` is commit `3663db2`: the first build in which the `gyre` binary ran the main job from
start to finish. Later versions are measured against it.

## Figures

32 one-core virtual machines (30 workers on a 6×5 grid, 2 spares), TLS, default settings. 150 million
edges and 112,500 events/s from one 8-core load machine. The machines' traffic crosses a user-space
tunnel that runs on the same core.

| Run | Freshness p50 | p99 | Acknowledgement p99 | Point query p99 | Refused |
|---|---|---|---|---|---|
| 55 s, window 2% to 20% full | 627 ms | 1,409 ms | 19 ms | 46 ms | 0 |
| 20 s, the same cluster | 737 ms | 1,409 ms | 20 ms | 42 ms | 0 |

The last epoch of the first run equalled the reference: 150,677,220 edges in 12,201 communities. The
nodes were 23% to 73% idle, and the tunnel took about as much CPU as the worker.

In one process, without HTTP or a log, the job alone did 36,000 events/s per core at 40 million edges,
8 workers and 3,000-event epochs, with 35 bytes per edge. That was one run on a busy machine, a few
commits before the tag.

## Against `f66bf79`

`benchmarks/compare.py 40M:3000:2000 --only gyre`, three alternating runs on 8 cores of an idle 32-core AMD EPYC VM.
Each commit uses its own `gyre bench`. The baseline needs `--load-from-files`, so the load times are not comparable.
All six runs gave the same digests.

| Commit | Events/s | p50 ms | p99 ms | Load s | Bytes per edge | Checkpoints |
|---|---|---|---|---|---|---|
| `3663db2` | 255,122; 231,720; 248,670 | 153, 173, 156 | 252, 260, 236 | 21.8, 16.6, 15.8 | 51, 52, 51 | 7, 8, 7 |
| `f66bf79` | 379,818; 413,790; 462,600 | 123, 114, 101 | 183, 161, 147 | 11.3, 10.1, 9.8 | 59, 57, 58 | 5, 4, 4 |

The ratio of the medians is 1.66. [The peer comparison](peer-comparison.md) has the runs against an earlier commit.

## Against the candidate for 0.2.0

The candidate is `015e066`. Each comparison alternated on its own fresh 32-core AMD EPYC VM, each commit with its own `gyre bench`.
The size and the seed had not been used before. Each loop had a new cluster on cores 0 to 7, and the load generator had cores 8 to 15.

```sh
gyre generate --edges 27000000 --seed 90417 --epochs 0 --output-dir load
gyre up --job job.toml --nodes 2 --workers-per-node 4 --edges load/edges.txt --seeds load/seeds.txt &
# Closed loop: job.toml sets epochs.interval_ms = 0 and trending.window_epochs = 700.
gyre bench --edges 27000000 --seed 90417 --producers 8 --events-per-epoch 4500 --epochs 1400 --epochs-in-flight 16
# Open loop: job.toml is empty.
gyre bench --edges 27000000 --seed 90417 --producers 8 --rate 110000 --duration 25s --warmup 5s
```

The rows are in the order of the runs. The last column is the total time that the VM's cores waited for the host's, which has other tenants.

| Commit | Closed loop, events/s | p50 / p99 ms | Checkpoints | Open loop, p50 / p99 ms | Wait, s |
|---|---|---|---|---|---|
| `baseline` | 271,767 | 236 / 399 | 7 | 109 / 171 | 0.1 |
| `015e066` | 580,024 | 123 / 155 | 2 | 95 / 151 | 0.1 |
| `baseline` | 341,606 | 182 / 255 | 5 | 102 / 162 | 0.1 |
| `015e066` | 572,375 | 122 / 171 | 2 | 94 / 150 | 0.1 |
| `baseline` | 297,239 | 200 / 309 | 6 | 138 / 276 | 16 |
| `015e066` | 210,704 | 330 / 557 | 9 | 750 / 1,507 | 116 |
| *The second VM* | | | | | |
| 0.1.0 | 503,326 | 141 / 185 | 4 | 95 / 152 | 0.1 |
| `015e066` | 593,739 | 118 / 176 | 2 | 98 / 155 | 0.2 |
| 0.1.0 | 433,988 | 163 / 209 | 4 | 103 / 159 | 7.7 |
| `015e066` | 443,085 | 159 / 218 | 3 | 96 / 152 | 1.0 |
| 0.1.0 | 413,445 | 172 / 222 | 4 | 101 / 158 | 0.4 |
| `015e066` | 457,470 | 156 / 199 | 3 | 96 / 152 | 6.4 \* |
| 0.1.0 | 302,521 | 231 / 395 | 5 | 144 / 375 | 60 |
| `015e066` | 365,641 | 195 / 264 | 4 | 107 / 182 | 84 \* |

\* Includes a run of `time_history.py` after the two loops.

The ratios of the median throughputs are 1.93 against the baseline and 1.06 against 0.1.0. The candidate beat 0.1.0 in each pair, but its median
lies inside that release's range. In all 14 closed loops, epoch 1,400 had the digests `bafa5722a2ca16f3` for communities, `e079ef9e5aadea8d`
for rank and `ac5b704726fea8b0` for trending.

### Queries and history

`benchmarks/time_history.py` at `015e066`, once per size on 8 cores of the second VM. Freshness is the median second's p50 and the worst second's p99.

| Request | 1 million edges, ms | Freshness, ms | 40 million edges, ms | Freshness, ms |
|---|---|---|---|---|
| None | | 81 / 139 | | 118 / 216 |
| 10,000 accounts | 8.3 | 80 / 137 | 19.8 | 95 / 174 |
| 1,000 followers | 1.6 | 80 / 135 | 2.1 | 88 / 145 |
| 1,000 members | 1.6 | 81 / 144 | 2.0 | 89 / 143 |
| 1,000 communities by size | 1.4 | 81 / 138 | 1.8 | 89 / 154 |
| Series of summaries | 9.6 | 86 / 144 | 21.7 | 107 / 178 |
| One account's events in the whole log | 32 | 90 / 150 | 1,539 | 100 / 160 |
| Export of results | 24 | 86 / 159 | 782 | 103 / 165 |
| Rebuild | 1,728 | 116 / 197 | 14,950 | 125 / 261 |
| Export of edges | 146 | 93 / 230 | 6,709 | 101 / 213 |
| Snapshot, with its verification | 2,568 | 88 / 173 | 34,842 | 162 / 506 |

At 1 million edges, the rebuild and the snapshot are slower than [0.1.0's](performance-0.1.0.md#queries-and-history) 0.6 and 1.4 s. The cause was not investigated.

## What the first runs on separate machines found

Wiping all nodes and starting them from the same bundle, 0.7 s apart, left the metadata group alive
through its last old replica while every log partition started empty. The new logs then acknowledged
events in epochs that were already announced as complete. This is beyond the fault model, but there the
cluster must stop and not give a wrong answer. A partition that lacks a complete epoch now refuses
everything. No simulator seed had wiped all three replicas of one group while sparing another group.

## Against release 0.4.0

The closed loop of the comparison above ran again, with `--seed 38629`, 1,400 epochs and a window of 700, on 8 cores of an idle 32-core machine. Every run committed six or seven checkpoints, and its last epoch equals the reference.

| Version | Events/s, in the order of the runs | p99, ms |
|---|---|---|
| The tag `baseline` | 300,540; 318,282; 298,386 | 301; 274; 287 |
| `f6345c3d` | 597,877; 603,050; 549,641 | 161; 154; 167 |

The ratio is 2.0, against 1.9 for the candidate for 0.2.0. At this size the redesign saved memory, and hardly any time.
