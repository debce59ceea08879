# The cost of 0.4.0 on one machine

Each comparison alternated on a fresh VM with 32 AMD EPYC cores and 128 GB. Rows are in the order of the runs. "Wait" is the total time that its cores waited for the host's.

## Six nodes and two copies

`job.toml` sets `trending.window_epochs = 500`. Usage is sampled from outside, for the 60 s after the warmup. Every run equals the reference and refused nothing.

```sh
gyre up --nodes 6 --workers-per-node 2 --copies 2 --job job.toml --await-load &
gyre load --initial --generate 125M --seed 77351 --finish
gyre bench --edges 125M --seed 77351 --rate 562500 --warmup 50s --duration 112s --receipts run.receipts
gyre verify --receipts run.receipts
```

| Commit | µs per event | Resident bytes per edge | Disk; network bytes per event | p99, ms | Load, s | Committed checkpoints | Wait, s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 16.58 | 125.0 | 595; 337 | 455 | 37 | 20 | 197 |
| `9c3d5207` | 12.06 | 55.3 | 120; 223 | 204 | 30 | 0 | 111 |
| 0.3.0 | 16.63 | 124.6 | 610; 337 | 428 | 34 | 20 | 63 |
| `9c3d5207` | 11.63 | 56.7 | 121; 223 | 212 | 26 | 0 | 2 |
| 0.3.0 | 14.99 | 121.1 | 630; 337 | 299 | 31 | 20 | 1 |
| `9c3d5207` | 10.39 | 56.5 | 121; 244 | 195 | 22 | 0 | 1 |

The ratio of CPU is 0.70 for the medians and 0.69 for the undisturbed last pair; the target was 0.5. It is 6.5 times the floor for two copies. The window of 0.3.0 was 90% to 100% full.
Two healthy copies allow incomplete checkpoints, which is the probable reason that none was committed.

The second comparison also set `rank.units_per_seed = 8388608`, the default of 0.3.0, and used seed 28657. It sampled `bca21887` for 135 s, which is one period of its commits, and 0.3.0 for 40 s.

| Commit | µs per event | Resident bytes per edge | Disk; network bytes per event | p99, ms | Load, s | Committed checkpoints | Wait, s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 14.91 | 119.7 | 641; 338 | 241 | 40 | 14 | 1 |
| `bca21887` | 10.57 | 63.4 | 146; 222 | 217 | 22 | 1 | 11 |
| 0.3.0 | 17.30 | 121.4 | 620; 345 | 330 | 32 | 14 | 5 |
| `bca21887` | 10.77 | 63.9 | 146; 243 | 201 | 24 | 1 | 2 |
| 0.3.0 | 17.02 | 121.4 | 611; 337 | 360 | 33 | 14 | 3 |
| `bca21887` | 11.55 | 64.0 | 145; 243 | 202 | 26 | 1 | 2 |

The ratio is 0.63 for the medians, and 0.62 to 0.71 for the pairs, so the difference from the first comparison is within the noise. Disk bytes rose by a fifth with the commit.
Memory rose by 13%; the graph had 5 million more edges at the end, and I did not examine the rest. The default scale was not run over a commit.

## One node

```sh
gyre up --nodes 1 --workers-per-node 16 --await-load &
gyre load --initial --generate 2B --seed 61493 --finish
gyre bench --edges 2B --seed 61493 --rate 1500000 --warmup 10s --duration 60s --receipts run.receipts
gyre verify --receipts run.receipts
```

| Commit | Load, s | p50; p99, s | Refused | Wait, s |
|---|---|---|---|---|
| `cde4a82b` | 314 | 23.7; 38.0 | 0 | 30 |
| `d4a79aee` | 200 | 26.2; 36.2 | 0 | 9 |
| `cde4a82b` | 221 | 27.3; 40.4 | 0 | 10 |
| `d4a79aee` | 218 | 31.7; 47.7 | 0 | 166 |
| `cde4a82b` | 223 | 33.8; 44.6 | 2.2 million | 240 |
| `d4a79aee` | 229 | 29.5; 39.3 | 0 | 18 |

The node used about 7 cores. Memory peaked at 52 GB in the load and 59 GB afterwards, and ended at 35 GB; the load left 56 GB on disk. The steady state was not measured.

A profile with 600 million edges at the same rate showed the single `store` thread up to 93% busy in `ChangeSums`, `ChangeEncoder` and `MassBlock::encode`, before the first commit.
The workers were 20% to 40% busy, and idle for gaps of up to 8 s. They [did wait for it](concurrent-saves.md).

The sparse run used `--shape sparse`, 260 million edges, seed 52807 and 50,000 events/s for 95 s, on a build from before the version was raised. It refused nothing and ended at 147 bytes per account.

## The peer

Thousands of events/s, as Gyre / peer, in three runs each. Each commit used its own peer program. The first run of 0.3.0 waited 61 s, and the others about 1 s.

| Case | 0.3.0 | `d790c8ce` |
|---|---|---|
| `200M:15000:500` | 536 / 109; 863 / 118; 807 / 113 | 778 / 94; 735 / 94; 784 / 93 |
| `40M:30000:400` | 1,289 / 181; 1,485 / 199; 1,424 / 191 | 1,513 / 172; 1,573 / 172; 1,482 / 181 |
| `40M:3000:1500` | 311 / 74; 372 / 93; 375 / 93 | 391 / 85; 406 / 85; 411 / 83 |
| `5M:375:3000` | 84 / 75; 90 / 78; 97 / 74 | 85 / 66; 95 / 74; 100 / 65 |

The redesign changed Gyre's median throughput by -4% to +9%, and cut its memory in the larger cases. The peer became 8% to 17% slower, probably through the new scale of rank, which accounts for much of the higher ratio.
