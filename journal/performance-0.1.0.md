# Performance of release 0.1.0

This is the record of that release. [The manual](../docs/performance.md) has the present figures.

**Freshness** runs from an event's scheduled send time until a subscriber on another node receives its
epoch's `complete` announcement. The load is the standard workload, at 3,750 events/s per
5 million edges, with default settings unless stated. Benchmarking explains the commands.

The machines are AMD EPYC virtual machines with 4 GiB per core. Traffic between them crosses a user-space
tunnel that runs on their own cores and carries about 87 MB/s, and their speed differs up to threefold. A
figure is one run unless stated. The figures for collections, queries and history, archiving, TLS, coordination, checkpoints
and most difficult traffic come from earlier builds.

## Against the targets

| Target | Required | Goal | Measured | Requirement met |
|---|---|---|---|---|
| Freshness p99 at the full load, 400 one-core machines | 1 s | 0.5 s | 1.26 s; 1.46 s over the 55 s with a full window | No |
| Cores that carry the full load at p99 ≤ 1 s | 400 | 100 | No layout does. On 400 cores, 84% of the seconds have a p99 within 1 s. | No |
| 1,000 machines, 2.5 times the graph and rate | Correct, p99 2 s | 1 s | Equal to the reference; p99 2.2 s | Correct, but late |
| Throughput against differential dataflow | 5× | 10× | 5.2× to 8.1× at 40 million edges, 6.5× to 7.1× at 200 million; at most 4.5× at 5 million | From 40 million edges |
| Resident bytes per edge, all nodes | 64 | 32 | 64.3 on 400 machines, 64.6 on 996; 59 on one machine with 40 million edges | Not at the full load |
| Cold load of 2 billion edges, 400 machines | 3 min | 1 min | 118 s on machines that had run before; 159 s on fresh ones, with an earlier build | Yes |
| Longest gap in completions when a machine dies | 5 s | 2 s | 3.4 and 3.1 s on 400 machines; 3.3 s on 996 | Yes |
| Back under 1 s freshness after that | 15 s | 5 s | 10.2 and 9.5 s; single seconds exceed 1 s later, as they did before | Yes, with that limit |
| State restored on healthy machines | 0 bytes | | 0 bytes, apart from the node that takes over a failed or [moved](#on-400-machines) worker | Yes |
| Back under 1 s with one machine five times slower | 20 s | Never above | 9.6 s | Yes |
| Freshness p99 during a checkpoint | +20% | +5% | On 400 machines, the median p99 of the three seconds between two commits differs by 2%. Checkpoint work is spread over the interval, so no second is free of it. | Not compared with no checkpoints |
| Progress bytes as a share of data bytes, 400 machines | 10% | 3% | 2.9% | Yes |
| Acknowledgement p99 at the full load | 100 ms | 30 ms | 37 ms | Yes |
| Point query p99 at the full load | 50 ms | 10 ms | 49 ms | Yes, without a margin |
| CPU of an idle node | 2% of a core | | 0.5% to 1.8%; up to 3.2% on the three metadata replicas | Except on those |

## Freshness

```sh
gyre load --initial --generate 2B --shard INDEX/140    # on 140 storage nodes
gyre load --finish
gyre bench --edges 2B --duration 505s --warmup 15s --batch-interval 40ms --failover-timeout 1s \
    --receipts run.receipts --report run.json
gyre verify --receipts run.receipts --epoch 3300,4800
```

| Machines × cores | Workers | Edges | Events/s | Seconds of the run | Window | p50 | p99 | Greatest |
|---|---|---|---|---|---|---|---|---|
| 1 × 8, with the load generator | 8 nodes of 1 | 40 million | 30,000 | 0 to 330 | Full from 300 | 97 ms | 156 ms | 387 ms |
| 400 × 1 | 7×6×6 | 2 billion | 1,500,000 | 15 to 355, before the faults | Full from 300 | 754 ms | 1,262 ms | 1,679 ms |
| | | | | 300 to 355 | Full | 770 ms | 1,458 ms | 1,679 ms |
| | | | | 15 to 505, with [three faults](#on-400-machines) | Full from 300 | 778 ms | 3,310 ms | 4,620 ms |
| 996 × 1 | 9×9×8 | 5 billion | 3,750,000 | 15 to 100, before the fault | Up to a third | 1,221 ms | 2,212 ms | 2,851 ms |
| | | | | 15 to 150, with [one fault](#on-1000-machines) | Up to 48% | 1,245 ms | 4,751 ms | 5,308 ms |

- No event was refused, no query failed, and the sampled epochs of each run equal the reference.
- The runs on several machines use TLS and the default layout and settings. Their nodes ran as root, so the workers had
  real-time priority. Without it, the p99 of a typical second is about a third higher.
- Their load came from further machines with 8 cores, one and four of them. It included 1,000 point queries/s and
  100 subscribers per 2 billion edges.

**The limit is the slowest machine of each hop, not computation.** An epoch takes 34 rounds of three hops, so a second allows
about 24 ms for a round. The mean worker computes for 3 ms of it. In a trace, 72% of the critical path lay between a write and
its arrival, most of all on virtual machines whose hosts were busy. The seconds above 1 s come in bursts of 5 to 20 s; most
of the longer ones end with a worker moving off such a machine. [The journal](coordination.md) compares grids, roles and priorities.

## Against differential dataflow

```sh
benchmarks/compare.py 200M:15000:1400 40M:30000:700 40M:3000:2000 5M:375:2500 --repeats 3
benchmarks/compare.py 5M:375:2500 --cores 1 --workers 2 --repeats 3
```

Both systems run on the same cores, with the same graph, epochs and digests, in a closed loop with 16 epochs in
flight. Gyre runs as 2 nodes, and its figures include HTTP, JSON parsing, the replicated log and checkpoints. The peer
is one process that gets parsed, deduplicated changes. Ranges cover three alternating runs of commit `f66bf79`. Up to four
benchmarks ran at once on disjoint cores of a 32-core machine. Only the pair with the ratio 5.2 ran alone.

| Edges | Events per epoch | Cores | Gyre, events/s | Peer, events/s | Ratio | p99, Gyre / peer | Load, Gyre / peer | Bytes per edge, Gyre / peer | Checkpoints |
|---|---|---|---|---|---|---|---|---|---|
| 200 million | 15,000 | 8 | 680,000–718,000 | 100,000–109,000 | 6.5–7.1 | 1.3–1.5 / 2.9–3.2 s | 54–57 / 93–106 s | 42 / 188–218 | 2–5 |
| 40 million | 30,000 | 8 | 1,113,000–1,272,000 | 138,000–171,000 | 7.4–8.1 | 0.51–0.57 / 3.6–4.5 s | 10–11 / 14–21 s | 81–83 / 219–231 | 4–5 |
| 40 million | 3,000 | 8 | 380,000–397,000 | 57,000–73,000 | 5.2–6.8 | 0.18–0.19 / 0.93–1.1 s | 10–11 / 15–16 s | 58–60 / 183–208 | 4–5 |
| 5 million | 375 | 8 | 75,000–94,000 | 20,000–23,000 | 3.7–4.2, but see below | 88–114 / 325–405 ms | 1.4–2.2 / 2.5–2.9 s | 161–193 / 283 | 2–3 |
| 5 million | 375 | 1 | 51,000–61,000 | 12,000–15,000 | 3.5–4.5 | 0.15–0.18 / 0.62–0.75 s | 4.1–4.9 / 12–17 s | 84–87 / 193–208 | 4–6 |

- The trending window is half of each run, 350 to 1,250 epochs, and is full during the second half.
- An earlier program on the same library ran 118,400, 45,600 and 8,100 events/s in the second, third and last rows. The peer
  is faster in every run. That program loaded 40 million edges in 16 s, which the peer reaches in three of six runs.
- In the 8-core rows, the peer [ran 15 workers by mistake](peer-comparison.md#one-peer-worker-per-core).
- The fourth row overstates Gyre's advantage. [Previous versions of the peer](peer-comparison.md) ran 42,000 to
  56,000 events/s there, and against them the ratio is 1.3 to 2.2.
- Small epochs are limited by their 34 rounds: with 375 events, each of 8 workers gets 47.
- At 5 million edges, fixed buffers dominate the memory.

Gyre's throughput is 1.66 times that of [the baseline](baseline.md) at the median, with about 14% more memory.
These runs of the third row's case alternated on an idle machine, each commit with its own `gyre bench`, and gave equal digests.
The gain includes sending each epoch as one request.

| Commit | Events/s | p99, ms | Bytes per edge | Checkpoints |
|---|---|---|---|---|
| `3663db2`, the baseline | 255,122; 231,720; 248,670 | 252, 260, 236 | 51, 52, 51 | 7, 8, 7 |
| `f66bf79` | 379,818; 413,790; 462,600 | 183, 161, 147 | 59, 57, 58 | 5, 4, 4 |

## Collections

```sh
cargo build --release --manifest-path benchmarks/collections/Cargo.toml
benchmarks/compare_collections.py
```

Two examples run beside the same programs on differential dataflow, or its library's versions where
those are faster. Both engines run as spinning threads of one process, without a log or checkpoints, and must give equal
digests in every epoch. Gyre encodes the records that it exchanges; the peer does not. Each cell is Gyre / peer.

| Program | Edges | Changes per epoch | Workers | Load, ms | ms per epoch, 1 in flight | ms per epoch, 16 in flight | Peak MiB |
|---|---|---|---|---|---|---|---|
| Shortest paths | 20,000 uniform | 10 | 1 | 8.1 / 21 (2.6x) | 0.11 / 0.92 (8.8x) | 0.12 / 0.49 (4.2x) | 22 / 23 |
| Shortest paths | 20,000 uniform | 10 | 8 | 5.9 / 9.0 (1.5x) | 0.27 / 1.1 (4.1x) | 0.25 / 0.43 (1.7x) | 70 / 53 |
| Shortest paths | 1 million uniform | 1,000 | 1 | 374 / 862 (2.3x) | 4.4 / 86 (20x) | 4.2 / 50 (12x) | 204 / 211 |
| Shortest paths | 2 million uniform | 1,000 | 8 | 156 / 416 (2.7x) | 2.1 / 24 (11x) | 1.5 / 18 (12x) | 432 / 419 |
| Shortest paths | 2 million social | 1,000 | 8 | 160 / 172 (1.1x) | 0.46 / 2.5 (5.4x) | 0.30 / 1.3 (4.3x) | 272 / 234 |
| Shortest paths | 20 million social | 10,000 | 8 | 945 / 1,704 (1.8x) | 2.2 / 16 (7.5x) | 2.1 / 7.9 (3.9x) | 1,780 / 1,535 |
| Strong components | 20,000 uniform | 10 | 1 | 70 / 182 (2.6x) | 0.95 / 8.3 (8.7x) | 0.96 / 6.9 (7.2x) | 44 / 43 |
| Strong components | 20,000 uniform | 10 | 8 | 71 / 880 (noisy) | 2.3 / 36 (noisy) | 9.2 / 14 (1.5x, noisy) | 90 / 89 |
| Strong components | 1 million uniform | 1,000 | 8 | 873 / 2,824 (3.2x) | 41 / 390 (9.4x) | 35 / 380 (11x) | 1,401 / 1,778 |
| Strong components | 2 million social | 1,000 | 8 | 1,581 / 4,444 (2.8x) | 15 / 304 (20x) | 20 / 143 (7.1x) | 1,999 / 2,261 |

The figures are medians of three alternating runs, or two for strong components on 1 million edges, on 8 cores of a 32-core AMD EPYC machine whose
other cores were busy. Single runs varied by a factor of two or more, most in the row marked noisy. Memory includes the input.
Encoding a checkpoint every 30 epochs added 1% to 13% to an epoch. Collections have not been timed across machines.

## Failures

### On 400 machines

![The p50 and p99 of freshness in each second, through three faults](freshness-0.1.0.svg)

These faults hit compute nodes of the run under [Freshness](#freshness), with a full window, each once `redundancy` was `full`.
The reference agrees with epoch 3,300, before them, and with epoch 4,800, after them. That check took 6 minutes on 32 cores.

| Fault | Gap in completions | Greatest freshness | Restored, on one node | `redundancy` is `full` after |
|---|---|---|---|---|
| Power loss | 3.4 s | 4.6 s | 175 MB | About 15 s |
| Destroyed machine | 3.1 s | 4.3 s | 139 MB | About 14 s |
| A real-time process takes 80% of the core | 0.6 s | 3.7 s | 180 MB; the worker had moved after 9 s | Not within the run: five log replicas took 45 s to copy to one machine that had been slow earlier |

Ten more workers moved without an injected fault, each restoring 90 to 192 MB: seven in second 38 for
steal time, and three as stragglers, in seconds 149, 334 and 498.

| Resource | Measured |
|---|---|
| CPU under load, measured outside the machines | 60% of a core on the median machine; 94% on the busiest, and 91% on the metadata leader |
| Resident memory at the end | 133 GB in all; 463 MB on the median compute node and 105 MB on the median storage node. The greatest peak of a node was 1.1 GB. |
| Sent by all workers during the stream | 268 GB of records and 7.7 GB of progress |

### On 1,000 machines

996 machines formed the cluster, and four generated the load. The upload of 5 billion edges took 87 s, and epoch 0 another 200 s.

- A destroyed compute node caused a gap of 3.3 s, and one node restored 122 MB. The last epoch, after that fault, equals the reference.
- The worst seconds before the fault followed the move of 15 workers for steal time. The others had a p99 of 1.0 to 2.2 s.
- Acknowledgement p99 was 24 ms, and point query p99 81 ms.
- The median machine used 59% of its core, measured from outside. The metadata leader used 100%, so it needs a larger machine.
- The node that received `gyre load --finish`, and so contacted all 345 log nodes at once, was marked `down` for 100 s. The load continued.

### On 13 machines

The history checker recorded three TLS clusters that shared 13 one-core virtual machines, whose traffic passes
through tunnels on the same core. The largest had 2 million edges and got 3,000 events/s from `gyre bench`; the others had 300,000
edges and 500 events/s. In one run of 14 faults, it found no violation of a promise in 54,051 acknowledged batches.

The table gives the longest gap in completions. A cell is empty if the fault hit no node of that cluster.

| Fault | Count | 4 compute and 9 storage nodes | 5 mixed nodes | 3 nodes |
|---|---|---|---|---|
| Power loss of one machine | 3 | 1.1 s | 1.0 s | 0.9 s |
| Two-way partition of one machine | 1 | 1.7 s | 1.5 s | |
| One-way partition of one machine | 2 | 1.4 s | 2.1 s | 2.6 s |
| One link cut in one direction | 1 | 0.2 s | 2.5 s | |
| 20% packet loss | 1 | 0.2 s | 3.6 s | |
| Full disk | 2 | 0.2 s | 0.2 s | 4.9 s |
| Disk limited to 30 operations/s | 1 | 0.2 s | 0.9 s | |
| Split into halves for 8 s | 1 | 8.1 s | 8.5 s | 1.5 s |
| Power loss of all machines for 4 s | 2 | 6.6 s | 6.2 s | 7.0 s |

### On one machine

| Case | Result |
|---|---|
| A worker with 7.5 GB of state fails (the `large_state` example of `gyre-cluster`) | Restore 6 to 7 s, gap 8.4 s; a checkpoint is 6 MB |
| Gap after a kill, 7 nodes and 30 million edges, three runs | 0.55–0.72 s; 0.16–0.28 s with hot standby |
| Gap after a freeze, the same cluster | 1.8–2.4 s; 1.0–1.5 s with hot standby |
| Gap after a freeze with warm standby, 4 workers of 7.9 million edges, on a busy machine | 2.5 s; 1.7 s with `standby_reserve_percent=100` |
| Cost of warm standby on a storage node of that cluster | No measurable CPU time; the reserve takes 0.3% of a core and 380 MiB |
| Cost of hot standby, which is off by default | 30% to 55% more CPU, and 55% to 60% more memory |

## Queries and history

```sh
benchmarks/time_history.py target/release/gyre --edges 40M
```

Eight nodes of one worker, the load generator and one Python client share 8 cores, under the standard load with a
window of 300 epochs. The client repeats each request without a pause, for 6 s or once. Freshness is the median
second's p50 and the worst second's p99 during that time. Each size is one run.

| Request | 1 million edges | Freshness, ms | 40 million edges | Freshness, ms |
|---|---|---|---|---|
| None | | 78 / 152 | | 99 / 195 |
| 10,000 accounts | 10 ms | 93 / 163 | 13 ms | 115 / 191 |
| 1,000 followers | 2.4 ms | 84 / 158 | 2.3 ms | 96 / 167 |
| 1,000 members of the largest community | 3.6 ms | 90 / 148 | 9.7 ms | 133 / 212 |
| 1,000 communities by size | 1.6 ms | 84 / 158 | 3.3 ms | 108 / 186 |
| A series of all summaries so far, several hundred | 9 ms | 88 / 145 | 15 ms | 108 / 176 |
| One account's events in the whole log | 32 ms | 92 / 153 | 1.5 s | 104 / 173 |
| Export of results | 19 ms | 93 / 161 | 0.8 s | 150 / 245 |
| Export of edges | 172 ms | 91 / 208 | 42 s, with a rebuild | 147 / 403 |
| Rebuild of an old epoch | 0.6 s | 98 / 189 | 17 s | 120 / 379 |
| Snapshot, with the rebuild that verifies it | 1.4 s | 82 / 166 | 45 s | 122 / 379 |

Here the rebuilds share the workers' cores. On the 64 four-core machines, with 2 billion edges and no live load,
the rebuild of epoch 10 took 223 s.
Each page of members makes every worker scan its accounts, so use the export to list a very large community.

| Other figures | Measured |
|---|---|
| Point query at 1,000 per second, 64 million edges on 4 nodes, two runs | p50 2.5 and 2.9 ms, p99 10.8 and 11.6 ms; none failed |
| Memory of a rebuild of 30 million edges and a full window's 5.4 million messages, on 4 spares | 85 bytes per edge at the peak, and 45 afterwards |
| Dashboard in Chromium on a busy machine, 1 / 40 million edges | Opens in 0.8 / 0.9 s; an account takes 0.3 / 0.4 s, and another recent epoch 0.3 / 0.7 s |

## Kafka, archiving and TLS

Each of these ran on one busy machine, with the cluster, the server and the client together. Archiving and TLS had 8 cores.

**Kafka.** With debug builds of `gyre kafka` and Tansu, 1.2 million records took 4.8 to 5.2 s in three runs, and 2.5 to 2.7 s of its CPU time.

**Archiving.** Three nodes with 20 million edges, and SeaweedFS. The benchmark ran at 60,000 events/s for the 15 s after
the load, while the load was being archived. It is one run each, with three downloads.

| | Without an archive | With one |
|---|---|---|
| Segments on all nodes afterwards | 1,012 MB | 161 MB, and 288 MB in the store |
| Freshness p50 / p99 | 93 / 150 ms | 99 / 201 ms |
| Acknowledgement p99 | 6.6 ms | 23 ms |
| Downloading all 359 MB with `GET /v1/events?format=batches` | 0.66–0.70 s | 1.7–1.8 s |
| Downloading one old, empty epoch | 12–16 ms | 10–15 ms |

**TLS.** Six nodes of one worker with 10 million edges, under `gyre bench --rate 60000 --duration 15s --warmup 3s`, in three
alternating runs. The difference is within the variation between runs. It has not been measured on separate machines.

| | `gyre init` | `gyre init --insecure` |
|---|---|---|
| CPU time of all nodes | 29.5–29.8 s | 28.4–29.9 s |
| Freshness p50 | 90–94 ms | 91–98 ms |
| Freshness p99 | 145–155 ms | 148–171 ms |
| Cold load | 2.8–3.9 s | 3.1–3.8 s |

**Idle disk use.** At ten empty epochs a second, the segments of a node with six log replicas and a metadata replica grew by
278 kB in 16 minutes, which is 25 MB a day. Its checkpoints did not grow.

## Coordination at scale

Progress traffic per worker and epoch, against a broadcast of pointstamp changes to every worker, with 375 events per worker
and epoch on 5 million edges (`cargo run --release` in `experiments/progress`):

| Workers | Gyre, extra packets | Gyre, bytes | Broadcast, packets | Broadcast, bytes |
|---|---|---|---|---|
| 8 | 0 | 2,356 | 238 | 4,270 |
| 132 | 0 | 7,552 | 4,454 | 82,033 |
| 400 | 0 | 7,047 | 13,566 | 238,822 |
| 1,000 | 0 | 9,433 | 33,966 | 568,622 |

Messages per second, sent and received, on the busiest node of a simulated cluster
that completes ten epochs a second:

| Nodes | Workers | Control plane | Input log |
|---|---|---|---|
| 100 | 30 | 326 | 194 |
| 400 | 132 | 311 | 237 |
| 1,000 | 324 | 286 | 281 |

On one busy machine with TLS, from the threads' scheduler statistics over 10 s:

| Idle cluster | Percent of a core per node |
|---|---|
| 5 nodes with mixed roles | 1.8; 2.3 on a metadata follower and 3.1 on the leader |
| 17 nodes with dedicated roles | 0.5 to 1.5; 2.4 on the metadata leader |

Memory did not grow over 130,000 empty epochs. On 8 cores and 5 million edges, freshness p99 was 139 ms with 8 workers, 420 ms
with 64 and 5.1 s with 256; no input was refused.

## Checkpoints

One worker with 16 million edges, the standard load and a full window, per checkpoint of 30 epochs, on a busy
machine. The first three rows come from timers added around each `checkpoint` call;
[the journal](checkpoint-cost.md) has each table's share.

```sh
cargo run --release -p gyre-social --example benchmark -- --edges 16000000 --epochs 3300 --restore
```

| Quantity | Measured |
|---|---|
| Delta | 5.9 MB |
| Time on the worker's thread | 7 ms in all; at most 2.5 ms at once |
| Encoding on the store's thread | 30 ms |
| Whole checkpoint | 232 MB |
| Restore from memory, six runs | 1.4 to 2.8 s |

## Difficult traffic

```sh
benchmarks/run_scenarios.py                                       # 8 nodes of 1 worker
benchmarks/run_scenarios.py --edges 400M --workers-per-node 4     # 8 nodes of 4, ten times the rate
```

The 40 million edges ran on 8 cores of a busy machine, and the 400 million on an idle one with 32 cores; both
include the load generator. Runs lasted 20 to 45 s, and several shared a cluster. An epoch in the middle of every
run equals the reference, and no event was refused. Balance is the busiest of the 32 workers over the mean.

| Scenario | p99 at 40 million | p99 at 400 million | Rounds there | Balance there: busy time, bytes sent, memory |
|---|---|---|---|---|
| None | 360 ms | 219 ms ‡ | 35 | 1.03, 1.01, 1.02 |
| `celebrity` | 354 ms | 557 ms | 34 | 1.18, 1.27, 1.02 |
| `bulk-follower` | 279 ms; 1,688 ms \* | 807 ms | 36 | 1.04, 1.07, 1.01 |
| `chain` | 598 ms | 319 ms | 49 | 1.04, 1.02, 1.03 |
| `ring` | 676 ms | 299 ms | 51 | 1.04, 1.03, 1.02 |
| `tree` | 934 ms | 283 ms | 44 | 1.04, 1.03, 1.02 |
| `mesh` | 598 ms | 360 ms | 39 | 1.05, 1.02, 1.02 |
| `smallest-id` | 154 ms | 200 ms | 35 | 1.03, 1.04, 1.02 |
| `merge-split` | 153 ms | 844 ms † | 38 | 1.03, 1.01, 1.02 |
| `bot-tree` | 293 ms; 3,047 ms \* | 348 ms | 36 | 1.03, 1.14, 1.01 |
| `rival-hub` | 465 ms | 569 ms | 40 | 1.34, 1.71, 1.08 |
| `mass-deletion` | 6.8 and 8.6 s; cold loads 13.5 and 16.9 s | 36 s; cold load 98 s | 35 | 1.02, 1.01, 1.01 |
| `topic-spike` | 177 ms | 8.8 s; under 1 s again 7 s after its end | 37 | 1.04, 1.01, 1.03 |
| `dominant-author` | 162 ms | 664 ms | 36 | 1.58, 1.86, 1.13 |
| `unique-topics` | 162 ms | 254 ms | 35 | 1.02, 1.02, 1.10 |
| `seed-churn` | 245 ms | 2.0 s | 47 | 1.05, 1.04, 1.08 |
| `many-seeds`, a rescale | 4.9 s; cold load 18 s | 24 s; cold load 98 s | 34 | 1.02, 1.01, 1.02 |
| `consecutive-ids` | 165 ms | 338 ms † | 35 | 1.03, 1.03, 1.01 |
| `shared-low-bits` | 247 ms | 700 ms ‡ | 35 | 1.04, 1.03, 1.04 |
| `multiple-ids` | 230 ms | 229 ms ‡ | 35 | 1.04, 1.01, 1.09 |

\* A second run, while the machine's load average was over 100.

† One run of 25 s, starting 3 s after the load, on a busy machine with the data directories in a tmpfs.

‡ One run of 25 s on a fresh cluster, starting 10 s after the load. An earlier run without a scenario had a p99 of 1,516 ms,
all in the first 7 s after the load. Under the conditions of †, `shared-low-bits` had 3.4 s and `multiple-ids` 2.6 s.

- **Slowest epoch of a structure.** The greatest freshness in `chain`, `ring`, `tree` and `mesh` was 942 ms.
- **Rounds** grow with the logarithm of a chain's length: 36, 42, 56 and 60 for 1,000, 10,000, 100,000 and a million
  accounts, beside 5 million edges. Building the longest at once takes 8.5 s and 2 kB per edge on 4 workers.
- **Balance** passes 2 when workers are small. In the job benchmark with 40 million
  edges on 128 workers, during the surge, the hub's worker has 1.5 times the mean CPU time, 2.9 times the bytes sent
  and 1.95 times the heap in `celebrity`, and 1.2, 2.2 and 1.4 times in `bulk-follower`. With 32 workers all are
  under 1.8. `dominant-author` can be expected to pass 2 with more than 32 workers.
- **Memory after a mass deletion** peaks at 88 resident bytes per edge. In the job benchmark the heap is 3% below
  that of a run without the deletion once the history has expired, 37 s later.
- **Overload.** With three nodes on one core and a spike of 3 million events/s, 14.7 million events got 429. Freshness
  peaked at 10.4 s and was under 1 s again 6 s after the spike.
- **Failures.** With `--kill-at`, one of 4 nodes was killed at the start of each of the 19 scenarios, at 40 million
  edges. All checked epochs equal the reference.

### On separate machines

32 one-core machines with TLS, two of them spares, 187 million edges and 112,500 events/s; `run_scenarios.py --edges 150M
--duration 50 --url URL`. The scenarios ran in this order on one cluster. The checked epochs of each equal the reference,
and no event was refused.

| Scenario | p50 | p99 | Rounds | Balance: busy time, bytes sent, memory |
|---|---|---|---|---|
| `merge-split` | 487 ms | 676 ms | 37 | 1.56, 1.03, 1.15 |
| None | 461 ms | 639 ms | 36 | 1.47, 1.03, 1.17 |
| `smallest-id` | 440 ms | 627 ms | 36 | 1.45, 1.03, 1.04 |
| `chain` | 647 ms | 1,188 ms | 56 | 1.42, 1.02, 1.03 |
| `ring` | 614 ms | 954 ms | 57 | 1.41, 1.02, 1.02 |
| `tree` | 647 ms | 1,909 ms | 55 | 1.48, 1.06, 1.09 |
| `mesh` | 582 ms | 975 ms | 47 | 1.48, 1.02, 1.04 |
| `celebrity` | 664 ms | 2,474 ms, which misses the target of 2 s | 39 | 1.54, 1.04, 1.07 |

The surge of `celebrity` does not scale with the graph, so here it adds 100,000 follows a second to the standard 17,000.

### One hour

`standard --mix 10/10/80 --duration 3600`, with 40 million edges on 4 nodes and 4 cores, and
`retention.max_age = "10m"`. Freshness had a p50 of 116 ms, a p99 of 218 ms and a maximum of 1.2 s. The middle and
the last epoch equal the reference. The figures are medians over one minute, summed over the nodes.

| Minute | Resident, MB | Checkpoints on disk, MB | p99 of each second, ms |
|---|---|---|---|
| 1, with an empty window | 1,582 | 749 | 162 |
| 11 | 2,085 | 1,477 | 181 |
| 21 | 2,138 | 1,475 | 175 |
| 31 | 2,143 | 1,466 | 166 |
| 43 | 2,184 | 1,523 | 191 |
| 51 | 2,143 | 1,570 | 167 |
| 60 | 2,187 | 1,536 | 164 |

Every six minutes a snapshot raised the resident memory to at most 4,700 MB, for under two minutes.
