# The comparison with differential dataflow

## The problem

The target is 5 times (goal: 10 times) the throughput of an expert's differential dataflow program on
the same 8 cores, with HTTP, JSON parsing and the replicated log on Gyre's side only. A slow peer would
make that easy, so the peer had to reach an earlier program's figures first: 45,600 events/s at 40
million edges with 3,000-event epochs, and 118,000 with 30,000-event epochs.

Unless stated otherwise, figures are from `benchmarks/compare.py` on an otherwise idle 32-core AMD EPYC
VM: 8 cores, 2 nodes of 4 workers, 16 epochs in flight, 100 seeds, a window of half the run. Equal runs
differ by up to 25%, so a single run shows only large effects.

## First results

Every pair had equal digests in its last epoch. Each cell lists alternating runs. The last two pairs ran
at a load average near 20, which slows both sides: Gyre alone ran 1,147,000 events/s on the idle VM, and the
peer was not run there, so it is not shown to exceed 118,000.

| Edges, events per epoch, epochs | System | 1,000 events/s | p99 ms | Load s | Bytes per edge | Ratio |
|---|---|---|---|---|---|---|
| 5M, 375, 600 | Peer | 51, 54, 56 | 147, 149, 138 | 4.1, 3.7, 3.5 | 285, 295, 285 | |
| | Gyre `180c2ec` | 51, 58, 55 | 56, 53, 54 | 1.8, 1.5, 1.5 | 118, 116, 116 | **0.99, 1.07, 0.97** |
| 40M, 3,000, 700 | Peer | 54, 60, 67 | 1186, 1116, 1000 | 33, 25, 25 | 186, 192, 194 | |
| | Gyre `6da7531` | 332, 316, 352 | 204, 208, 175 | 15, 15, 12 | 49, 49, 45 | **6.1, 5.3, 5.2** |
| 40M, 30,000, 120; **busy machine** | Peer | 118, 82 | 5470, 8406 | 33, 39 | 230, 214 | |
| | Gyre, about `2204b58` | 771, 670 | 774, 987 | 13, 19 | 56, 47 | **6.6, 8.2** |

The required 5 times is met at 40 million edges and missed at 5 million. The goal is missed. 200 million
edges were not measured. Gyre's runs last 4 to 7 s, so they span at most two checkpoints. No run had the
default window of 3,000 epochs.

The tag `baseline` against `180c2ec`, each with its own `gyre bench`, at 40M edges, 3,000 events per
epoch, 1,200 epochs and a 600-epoch window (2 to 5 checkpoints, equal digests):

| | 1,000 events/s | p50 ms | p99 ms | Load s |
|---|---|---|---|---|
| `baseline` | 213, 215, 268 | 184, 184, 142 | 367, 283, 227 | 22.8, 17.2, 14.9 |
| `180c2ec` | 278, 328, 368 | 99, 77, 74 | 240, 206, 197 | 15.0, 13.3, 11.1 |

The median gain is 1.53 times. It includes all changes between them, also that `gyre bench` now
generates batches on other threads instead of between a seal and the next send.

## Making the peer fast

The first draft ran 31,000 events/s at 40M edges (150 epochs, one run). Three changes together doubled
it to 61,000 (400 epochs, one run); they were not timed separately.

- **Top-k from one ordered set per worker.** The draft used the library's idiom, a hierarchy of `reduce`
  operators. `reduce` took over a quarter of a profile, since each rank change replayed five groups.
- **Rank sums arranged masses.** The draft exchanged and sorted each edge's message twice: for the next
  stage and for the sum of all stages.
- **Communities share rank's edge arrangement,** with one join per direction, instead of `propagate_at`
  over a third copy of the edges.

The peer still loads more slowly (25 to 33 s against 16) and takes more memory (190 bytes per edge against
145) than the earlier program, which had 1,000 seeds and was not available for a comparison.

## What limited Gyre then

At 3,000 events per epoch, the cluster uses 5.3 of its 8 cores: workers 4.2, log 0.4, HTTP and JSON 0.4,
network 0.3. At 30,000 the workers use 5.6. The profile is flat. On a busy machine, at `6319a07`, rank had
16% of the samples, the workers' kernel time 16%, the dataflow runtime 11%, B-trees 7%, the log 7%, the
network 5%, allocation 5%, communities 4%, HTTP and JSON 3%, and trending 2%.

**Small epochs wait for the closed loop.** An epoch's appends must be acknowledged before its seal is
requested, and the seal before the next appends: two commits and two more round trips, each through
several threads. Epochs complete every 6 to 7 ms with 375 events and every 9 ms with 3,000, and the median
latency implies only 5 and 9 epochs in flight of the 16 allowed. The peer has no such step. The first guess
was the disk, but a synchronous 32 KiB write takes 0.15 ms there. Timed epochs have no such dependency.

Single runs, in 1,000 events/s:

| Change | 3,000 per epoch | 30,000 per epoch | Outcome |
|---|---|---|---|
| *40M edges, defaults* | 316 to 364 | 1,147 | |
| Workers at `SCHED_IDLE` | 373 | | 13 epochs in flight but no gain, so the workers' limit is close behind |
| A 100 µs time slice for the I/O threads | 369 | | No gain |
| 2 producers instead of 8 | 394 | | Fewer batches help; the comparison keeps one producer per worker |
| One node, so no replication or sockets | 498, 476 | | An upper bound, not a valid configuration |
| *20M edges, defaults* | 308, 341 | 1,170 | |
| A: send after 200 µs of running, not 10 ms | 332 | 1,420 | |
| B: yield for 100 µs before sleeping | 359 | | |
| C: `shared_tick=false` | 313 | 1,405 | |
| A and B | 337 | | |
| A and C | 302 | 1,308 | |
| A, B and C | 316 | 1,314 | |

A and B are in `2204b58` and were removed. At 3,000 events no effect exceeds the variation. At 30,000, A
and C may be worth 10 to 20%, but there is one default run to compare with, and neither was tried on
one-core machines, where packets cost the most.

An append that names its epoch was [built later](epoch-sealing.md#a-batch-that-seals-its-epoch).

## Roofline

The limits use 10 to 14 ns per prefetched cache line, the best that [rank's loops](rank.md) reached on this VM. The
line counts are estimates. The measured column is from the runs in the next section.

| Unit | Least work | Limit | Measured |
|---|---|---|---|
| Rank message, 27 per event | One line, and a sixth of a changed share's three | 15 to 21 ns | On a busy machine, about 50 ns in the operator and 28 ns per hop for the [wire format](wire-format.md) |
| Event | 61 lines for rank, about 8 for the graph and trending, 0.1 µs of JSON | 0.8 to 1.1 µs: 7 to 10 million events/s on 8 cores | 3.8 µs of worker time and 0.7 µs of other threads, with 30,000-event epochs |
| Round of one of 8 workers | 7 batches of about two lines from another core, at an assumed 100 ns each | 1.5 µs | 52 µs with 375-event epochs, of which 12 µs are operators |
| Packet | One write and one read per pair of nodes and round, shared by the epochs in flight | 34 pairs per 16 epochs | The network threads take 3% of the cores |
| Epoch of 375 events | 34 rounds and 47 events per worker | 0.1 ms | 4.3 ms |

So large epochs run within a factor of five of the memory system's limit, and small ones are all overhead: 34 rounds,
each with its own batches, retention, fingerprints and wake-ups. The peer has the opposite shape. It merges the 16 epochs
in flight into one pass, so its fixed cost falls under load, and it pays about 2 µs for every message.

## Second pass

Single runs in 1,000 events/s on an otherwise idle VM, with pipelined epochs. This build had the system allocator
by mistake, and lasted 2.5 to 5 s, so only the differences count.

| Change | 5M edges, 375 | 20M, 3,000 | 20M, 30,000 | Outcome |
|---|---|---|---|---|
| None | 87 | 409 | 1,152 | Workers 41%, 45% and 56% busy |
| **Send after 200 µs of running** | 87 | 464 | 1,469 | Kept, for loopback clusters only |
| The same with `shared_tick=false` | 88 | 383 | 1,397 | Twice the network time at small epochs |
| Yield for 500 µs before sleeping | 84 | 394 | 1,222 | |
| One core per worker | 96 | 391 | 1,190 | |
| Both of those | 97 | 379 | 1,219 | |
| All four | 102 | 399 | 1,230 | |
| Workers at `SCHED_BATCH` | 96 | 402 | 1,251 | |
| 6 workers on the 8 cores | 99 | 403 | 1,181 | |
| 4 workers on the 8 cores | 127 | 370 | 912 | Half as many batches per worker |

Early sending had shown nothing in the first pass because the closed loop hid it. Between machines the opposite policy
wins ([coordination](coordination.md)), hence the distinction.

I expected the idle half of the workers' time to be epochs that wait for an earlier epoch's stage, and then one slow worker.
A trace refuted both. While a worker idles, 14 of the 16 epochs wait for batches and under one waits for an earlier epoch,
and all 8 workers are runnable for 57% to 69% of the time. The gaps are spread evenly from 0.1 to 1 ms. The likely cause is the barrier: 16
epochs give a worker 16 rounds of slack, about 2 ms, and every preemption by the log, network or store thread beyond that stops all
8. No scheduling knob removed it. What would is fewer barriers per epoch, by running a round of several epochs as
one batch. That was not built: which epochs share a batch would depend on timing, and recovery needs batches that do not.

B-trees had 6.6% of the samples with 3,000-event epochs, for maps of a few entries. The worker, the publisher and the batch log now use
a sorted ring buffer, and path summaries lie in one array. That change was not timed alone.

### The peer's load

Over a third of the peer's load was sorting and merging one update per edge and iteration, and up to a sixth was faulting in pages
that the allocator had just returned. It now sums a burst of updates in a hash table before it sorts them, in rank and in the
label loop, counts iterations in 32 bits, and keeps free pages as Gyre does. At 10 million edges, one run each on an overloaded
machine, load and 30 epochs took 65 s of CPU time instead of 87 s. The hash table in rank alone, flushed at each change of the
frontier, had not shortened the load (8.3 s against 7.8 s).

### Results of the second pass

Commit `8071cd5`, three alternating runs, in 1,000 events/s. To fit the time available, up to four comparisons ran at once
on disjoint cores of one 32-core VM. They shared its caches and memory, so both systems are slower than on an idle machine.

| Edges, events per epoch, epochs, cores | Peer | The earlier program | Gyre | Ratio |
|---|---|---|---|---|
| 5M, 375, 2,500, 1 | 8.06, 8.22, 7.60 | 8.1 | 54, 60, 41 | 6.7, 7.3, 5.4 |
| 5M, 375, 4,000, 8 | 45, 42, 46 | | 98, 92, 95 | 2.2, 2.2, 2.1 |
| 40M, 3,000, 2,200, 8 | 48.2, 48.2, 46.0 | 45.6 | 326, 335, 347 | 6.8, 7.0, 7.5 |
| 40M, 30,000, 550, 8 | 111, 111, 108 | 118 | 1,076, 1,100, 1,059 | 9.7, 9.9, 9.8 |
| 40M, 3,000, 500, 16 | 85, 82, 82 | 77 | Not run | |
| 200M, 15,000, 500, 8 | 66, 65, 65 | | 743, 669, 810 | 11.2, 10.3, 12.5 |

The peer beats the earlier program in two rows, is within 1% of it at the median in one, and is 6% to 9% slower with 30,000-event
epochs. Against that program's figure, the ratio there is 8.9 to 9.3. That program's latencies suggest one epoch in flight,
while the peer has 16. Its load is still too slow: 29 to 35 s on 8 workers against 16 s, which it reaches only with 16 workers. Its
memory rose from about 190 to 220 bytes per edge, with longer runs and the retained pages; only one thread purges before the reading.
The changes above were not compared on an idle machine.

## Third pass: hash tables for running sums

The peer still missed the earlier program's throughput with 30,000-event epochs, and its load time. Each rank stage sorted its
messages into an arrangement that only `threshold_total` read. Also, the hash table of the second pass ran before the exchange,
where 8 workers each see an eighth of an account's messages and find few repeats. That would explain why one worker loaded its
5 million edges in 14 to 17 s and 8 workers their 40 million in twice that.

| Change | 1 worker, 5M edges, 3,750 per epoch | 8 workers, 10M edges, 7,500 per epoch |
|---|---|---|
| None | 48 | 144, 133 |
| Masses, degrees and counts are summed in a hash table after the exchange | 43 | 117, 113 |
| Also labels are summed after the exchange, joins do not sort their output, and updates are buffered per time | Not run | 100 |

The figures are CPU seconds for the load and 100 epochs, with equal digests. The machine was overloaded, and equal runs' wall times
differed almost threefold. The three changes of the last row were not timed separately. The edges, the shares and the labels remain the library's
arrangements, under its joins and its `reduce`.

One run of 100 epochs of 30,000 events on 40 million edges, at a load average of 130, gave 117,000 events/s and a load of 31 s. In a
load of 20 million edges, rank's hash tables take 23% of the samples and page faults 11%.

### Results of the third pass

Commit `f66bf79`, built with `--no-default-features --features global-allocator`. Each cell lists three alternating runs, and
every pair had equal digests. The first pair at 40M and 3,000 ran alone on a 32-core VM. The others ran beside up to three
benchmarks on disjoint cores. A second VM, where the load generators shared 7 cores, ran the 5M rows, the last pair of each
40M row and the last two at 200M.

| Edges, events per epoch, epochs, cores | System | 1,000 events/s | p99 ms | Load s | Bytes per edge | Checkpoints | Ratio |
|---|---|---|---|---|---|---|---|
| 5M, 375, 2,500, 1 | Peer | 12.1, 13.9, 14.6 | 750, 642, 615 | 17.3, 15.5, 12.0 | 202, 193, 208 | | |
| | Gyre | 54.6, 60.7, 51.1 | 167, 151, 183 | 4.9, 4.1, 4.4 | 84, 86, 87 | 5, 4, 6 | **4.5, 4.4, 3.5** |
| 5M, 375, 2,500, 8 | Peer | 20.4, 21.1, 23.5 | 405, 370, 325 | 2.9, 2.9, 2.5 | 283, 283, 283 | | |
| | Gyre | 75.4, 89.3, 93.5 | 114, 94, 88 | 2.2, 1.4, 1.4 | 180, 161, 193 | 3, 3, 2 | **3.7, 4.2, 4.0** |
| 40M, 3,000, 2,000, 8 | Peer | 73.4, 61.1, 56.5 | 930, 969, 1110 | 16.3, 15.7, 14.9 | 208, 183, 203 | | |
| | Gyre | 380, 397, 382 | 183, 185, 176 | 11.3, 10.0, 11.4 | 59, 60, 58 | 5, 4, 5 | **5.2, 6.5, 6.8** |
| 40M, 30,000, 700, 8 | Peer | 149, 171, 138 | 4037, 3607, 4480 | 17.8, 14.3, 21.2 | 219, 222, 231 | | |
| | Gyre | 1161, 1272, 1113 | 569, 508, 553 | 10.5, 9.7, 10.3 | 83, 82, 81 | 4, 4, 5 | **7.8, 7.4, 8.1** |
| 200M, 15,000, 1,400, 8 | Peer | 105, 100, 109 | 2980, 3223, 2943 | 101, 106, 93 | 188, 189, 218 | | |
| | Gyre | 680, 718, 708 | 1343, 1450, 1409 | 54, 57, 55 | 42, 42, 42 | 5, 2, 2 | **6.5, 7.1, 6.5** |

The required 5 times is met from 40 million edges and missed at 5 million. The goal of 10 times is missed everywhere. Concurrent
benchmarks may favor Gyre: the pair that ran alone has the fastest peer and the lowest ratio of its row.

The peer now exceeds the earlier program's throughput in all three cases that both ran, and its median load of 40 million edges
equals that program's 16 s. With 375-event epochs on 8 workers, however, it runs half as fast as in the second pass. The cause was
[found later](#one-peer-worker-per-core). Against the first two passes' 42,000 to 56,000 events/s, that row's ratio is 1.3 to 2.2.

## More workers than cores

24 workers in 3 nodes on 8 cores ran 34,600 events/s with a p99 of 174 ms, against 65,400 and 49 ms for 8
workers in 2 nodes (5M edges, 375 events per epoch, one run each). That is the cost of more batches per
round, not a collapse. An earlier p99 of 1.4 s at 7,500 events/s was taken on an overloaded machine, and
8 workers did as badly there: 82,000 events/s at a load average of 90, against over a million when idle.
Rounds advance with the slowest worker, so other busy processes cost far more than their share of the cores.

## The runs of `8656256`

Three alternating runs, with up to three benchmarks at once on disjoint cores. The peer had 15 workers, as the next section explains.

| Edges | Events per epoch | Gyre, events/s | Peer, events/s | Ratio | p99, Gyre / peer | Load, Gyre / peer | Bytes per edge, Gyre / peer | Checkpoints |
|---|---|---|---|---|---|---|---|---|
| 200 million | 15,000 | 809,000–887,000 | 89,000–93,000 | 8.7–9.6 | 0.40–0.42 / 3.3–3.6 s | 56–69 / 88–122 s | 43 / 189–190 | 0 |
| 40 million | 30,000 | 979,000–1,181,000 | 130,000–138,000 | 7.1–9.1 | 0.61–0.64 / 4.7–5.0 s | 12–15 / 20–23 s | 77–87 / 234–238 | 2–5 |
| 40 million | 3,000 | 300,000–369,000 | 43,000–50,000 | 6.0–8.5 | 0.20–0.22 / 1.2–1.4 s | 12–15 / 12–18 s | 59–62 / 198–205 | 4–5 |
| 5 million | 375 | 82,000–115,000 | 24,000–27,000 | 3.4–4.3 | 82–129 / 318–354 ms | 1.6–1.8 / 1.9–2.1 s | 183–204 / 298–305 | 3–4 |

Against the peer's fastest runs until then, the ratios were 7.4–8.9, 5.7–8.6, 4.1–6.5 and 1.5–2.7.

## One peer worker per core

From `034b821`, `compare.py` took the peer's worker count from the length of the string `0,1,2,3,4,5,6,7`, so **the peer ran 15 workers
on 8 cores**. That affects the 8-core rows of the third pass, of release 0.1.0 and of `8656256`. It explains why the peer's
throughput with 375-event epochs halved after the second pass: with 8 workers it is 39,000 to 48,000 events/s again.

These are the runs of `015e066` with the corrected script. All six runs of each case had equal digests. Each of three rounds ran the peer's
cases two at a time, and then Gyre's one at a time, with `--only`. The peer's 40M cases had cores 8 to 15, and all others cores 0 to 7.
Builds and tests ran on the same machine. The load average is that at the start and the end of each run.

| Case | System | 1,000 events/s | p50 ms | p99 ms | Load s | Bytes per edge | Checkpoints | Load average | Ratio |
|---|---|---|---|---|---|---|---|---|---|
| `200M:15000:800` | Peer | 66.5, 80.2, 86.8 | 3204, 2982, 2740 | 6914, 4135, 4364 | 153.5, 141.3, 137.5 | 205, 203, 204 |  | 27→18, 18→22, 19→26 |  |
|  | Gyre | 500.7, 485.3, 477.4 | 436, 408, 498 | 1966, 2654, 717 | 68.3, 69.6, 74.8 | 45, 46, 45 | 0, 0, 0 | 14→8, 22→16, 21→16 | **7.5, 6.0, 5.5** |
| `40M:30000:700` | Peer | 126.4, 128.6, 143.9 | 3845, 3748, 3318 | 4792, 4596, 4365 | 29.8, 27.7, 24.5 | 232, 233, 233 |  | 27→14, 18→21, 19→48 |  |
|  | Gyre | 891.8, 916.8, 692.6 | 532, 518, 684 | 709, 627, 848 | 12.2, 10.2, 12.8 | 95, 96, 93 | 4, 4, 8 | 8→8, 16→20, 16→30 | **7.1, 7.1, 4.8** |
| `40M:3000:2000` | Peer | 59.7, 63.1, 69.0 | 756, 762, 693 | 1619, 1017, 1005 | 38.2, 26.5, 24.6 | 208, 205, 204 |  | 14→17, 21→23, 48→25 |  |
|  | Gyre | 181.5, 253.4, 185.8 | 264, 188, 256 | 344, 245, 322 | 14.5, 12.5, 13.5 | 58, 63, 58 | 10, 6, 9 | 8→14, 20→20, 30→34 | **3.0, 4.0, 2.7** |
| `5M:375:3500` | Peer | 48.4, 45.3, 39.1 | 123, 130, 150 | 196, 192, 252 | 2.5, 2.4, 2.2 | 284, 288, 259 |  | 18→14, 22→22, 26→21 |  |
|  | Gyre | 57.9, 68.4, 47.0 | 102, 87, 126 | 135, 113, 169 | 2.1, 1.5, 1.6 | 168, 179, 161 | 7, 6, 8 | 14→18, 20→19, 34→35 | **1.2, 1.5, 1.2** |

The required 5 times is met at 200 million edges, in two of three runs with 30,000-event epochs, and in no run with smaller ones.
Against the peer's fastest runs in this file (109, 171, 73 and 56), the ratios are 4.4–4.6, 4.1–5.4, 2.5–3.5 and 0.8–1.2.

Gyre is slower here than in the runs of `8656256`. As a control, the same commit ran `27M:4500:1400` on this machine at a load average of 25 to 35:
293,000, 316,000 (data in memory) and 308,000 events/s, against up to 594,000 [on an idle one](baseline.md#against-the-candidate-for-020) with another seed.
So contention can account for the difference. The two commits were not alternated, so a regression is not excluded, and the corrected
comparison has not run on an idle machine.

## Collections

`benchmarks/compare_collections.py --repeats 1` at `015e066`, on 8 cores at a load average of 31 to 40. The digests were equal. Each cell is Gyre / peer.

| Program | Edges | Changes | Workers | Load, ms | Epoch, ms | 16 in flight | MiB |
|---|---|---|---|---|---|---|---|
| shortest-paths | 20,000 uniform | 10 | 1 | 9.69 / 18.5 (1.9x) | 0.189 / 0.846 (4.5x) | 0.117 / 0.389 (3.3x) | 22 / 22.7 (1.0x) |
| shortest-paths | 20,000 uniform | 10 | 8 | 5.2 / 8.15 (1.6x) | 0.292 / 1.18 (4.1x) | 0.361 / 0.512 (1.4x) | 66.2 / 52.9 (0.8x) |
| shortest-paths | 1,000,000 uniform | 1,000 | 1 | 910 / 1,695 (1.9x) | 8.34 / 122 (14.6x) | 7.98 / 57.4 (7.2x) | 176 / 212 (1.2x) |
| shortest-paths | 2,000,000 uniform | 1,000 | 8 | 174 / 430 (2.5x) | 1.72 / 29.1 (16.9x) | 1.68 / 19.6 (11.7x) | 426 / 430 (1.0x) |
| shortest-paths | 2,000,000 social | 1,000 | 8 | 266 / 270 (1.0x) | 0.481 / 2.74 (5.7x) | 0.41 / 1.53 (3.7x) | 312 / 240 (0.8x) |
| shortest-paths | 20,000,000 social | 10,000 | 8 | 2,050 / 2,469 (1.2x) | 4.16 / 23.4 (5.6x) | 3.34 / 13.3 (4.0x) | 1,830 / 1,534 (0.8x) |
| strong-components | 20,000 uniform | 10 | 1 | 71.6 / 230 (3.2x) | 1.17 / 10.2 (8.7x) | 1.16 / 7.53 (6.5x) | 44 / 42.7 (1.0x) |
| strong-components | 20,000 uniform | 10 | 8 | 24 / 58.3 (2.4x) | 1.84 / 10.8 (5.8x) | 1.77 / 5.5 (3.1x) | 92.2 / 86.9 (0.9x) |
| strong-components | 1,000,000 uniform | 1,000 | 8 | 888 / 3,026 (3.4x) | 45.4 / 460 (10.1x) | 48.4 / 438 (9.0x) | 1,444 / 1,770 (1.2x) |
| strong-components | 2,000,000 social | 1,000 | 8 | 2,480 / 5,724 (2.3x) | 21.5 / 399 (18.6x) | 20 / 155 (7.7x) | 1,989 / 2,262 (1.1x) |
