# Preparing a rescale in the background

## The problem

Ordinary growth changes `units_per_seed` once per doubling of the graph, at an epoch that the specification fixes. Every mass then changes.
That took 24 s at 400 million edges, and narrow groups run it one group at a time. The target is a gap of 2 s at any size.

## Design

A *shadow* set of masses is built for the next value and maintained beside the live one ([manual](../docs/internals/graph-and-rank.md#rescales)).
It travels in the live set's batches, so it adds no packet. Without a shadow, an epoch carries a plan of a few bytes.

The first two rows below are the first schedule, which [a forecast](#bounding-the-shadows-lifetime) has replaced. All measurements used it.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| How early? | The edge count is the clock: 1/32 of it pays for the whole shadow. No rate is estimated, and an epoch's work stays proportional to its changes. The standard load takes 7 minutes for that at every size. | A fixed amount per epoch needs a forecast, and fails if growth accelerates. A longer distance maintains the shadow for longer. |
| A seed moves the threshold by 1% | The shadow is complete one seed early. If a seed advances the schedule, it catches up by 1/4096 per epoch. | Following the schedule exactly would do a third of the work in that epoch. |
| Order of accounts | 512 slices of interleaved runs of 16 | Ascending indexes: the first accounts have the highest degrees, and the end of the array moves. |
| Ranks | The base group sums the admitted masses, and scans its ranks once at the swap. | Reporting all differences at the swap needs no state there, but sends about 19 MB per rank worker at full size. |
| Messages into an iteration that has admitted nothing | Plain additions, neither logged nor reported. A mass is reported once, when it is admitted. | The ordinary path would sort and report ten changes per edge. |
| Recovery | The same checkpoint tables as the live masses, one per slot | Recomputing the shadow would take minutes, before which no batch could be repeated. |

A shrinking graph needs **two** shadows. The rule divides the units by four and so ends exactly at the upper threshold, where the next
added edge doubles them again.

## Measurements

All ran on a shared 32-core machine at a load average of 80 to 300, so processor times are more credible than latencies. The first two tables use
`benchmark --grid 4 --rank-groups 8,1 --in-flight 1 --only-rank`. A rank worker then holds 42% of the edges of a full-size one, and
a base worker 84% of the accounts.

| 104.7 million edges, three runs each, mostly alternating | Before | After |
|---|---|---|
| Slowest of the epochs around the rescale | 17.0, 27.4, 16.0 s | 0.27, 0.20, 0.12 s |
| Slowest of all 400 epochs | The same | 1.35, 0.37, 0.38 s; none is the rescale |
| Processor time per worker of the load, which now builds the shadow too | 11.8, 10.3, 11.7 s | 16.9, 14.2, 14.2 s |

One run from 100.3 million edges covered a whole preparation, and its last summary equals the reference. Its slowest epoch took 0.54 s.

| Phase | Epochs | Processor ms per worker and epoch | kB sent |
|---|---|---|---|
| No shadow | 1 to 500 | 4.4 | 55 |
| Admission, at its peak | 3,751 to 4,750 | 8.4 | 110 |
| Complete shadow | 5,251 to 6,000 | 7.6 | 104 |
| After the rescale | 6,251 to 6,500 | 6.1 | 72 |

A cluster of 4 nodes with `--group base=4 --group rank=2x2` ran `gyre bench --edges 52200K` for 90 s, with a rescale at 58 s. Its
longest gap was 301 ms, 30 s before the rescale, and freshness p99 was 330 ms. The last epoch equals the reference.

With S seeds, the threshold T is the least `S × 2^k` that is not below the edge count E. The standard load reaches it after
`(T / E - 1) / 0.000075` seconds.

## At full size, the shadow overloads the rank groups

One run at `020a0ec`, not compared with the reference: 168 one-core machines, base 4x4x4, rank 8x8, one copy, 1.94 billion edges, 120 seeds,
1.5 million events/s.

| Phase | Freshness p50 | Longest gap |
|---|---|---|
| From about 3 minutes into the preparation until the rescale, 6 minutes later; 138 million events were refused | 4 to 15 s | 10.1 s |
| The part of that with a complete shadow and no admission | 6 s | |
| The 10 s around the rescale | | 2.1 s |
| Right after it | 0.57 s | |

Without a shadow, the 30 dense iterations take about 90 s there. So the swap works, but **the target of 2 s is missed**: the guess that the rank groups
have the capacity for a second set was wrong. Slower admission cannot help, because maintaining the complete shadow already saturates them.

## Bounding the shadow's lifetime

The first schedule held a shadow whenever the edge count was within 4 to 7% of a threshold. A graph that hovers or grows slowly would have stayed
overloaded for weeks. The planner now keeps a moving average of the net edge change per epoch (`rank/trend.rs`).

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Start | The threshold is forecast within 4,000 epochs and is within 1/32 of the edge count. | The margin of one seed is 1% of the edges, which slow growth takes weeks to cover. |
| Average | Over 1,024 epochs, counting those without a plan. An epoch that changes over 1/32 of the edges is a load and resets it. | With 256 epochs, an oscillation would start a shadow at 16 times its amplitude from the threshold, instead of 4 times. |
| Pace | The remaining work is spread over the remaining edges, and ends with 1/32 of the initial distance left. | Spreading it over the forecast epochs is late whenever the average lags, as after a load. |
| Discard | 512 epochs after the forecast was last within 8,000 epochs | Without the delay, a shrinking graph loses its second shadow at the rescale, when it is most likely to need it. |

In the planner's unit tests, steady growth of 1 to 15,000 edges per epoch has a shadow for at most 4,000 epochs, and it is complete before the
rescale. Four graphs that hover or grow slowly 0.5% below the threshold have none in 100,000 epochs. The new schedule was not run on a cluster.

What it costs and leaves:

- A rescale that one seed causes is no longer prepared.
- The standard load covers 3% in 4,000 epochs. Its preparation is about a quarter shorter, by arithmetic, and will still overload that cluster.
- Slow growth admits the whole shadow in 4,000 epochs too: about 23 ms per epoch at full size, from the 90 s.
- An oscillation within a few amplitudes of the threshold can keep a shadow indefinitely.
- An expired shadow's memory is freed only by the next epoch that changes the graph.

**The next design** prepares the shadow on spare machines, as rank groups of its own that take over at the rescale. The live groups then do no
additional work. It needs a second copy of the rank workers' edges, and was not built.

## The overload was one group's admissions

**The diagnosis above was wrong:** the rank groups do have the capacity for a second set. Each row is one run, with 120 seeds.

| Cluster | Build | Time to admit | Median freshness before, and at worst | Longest gap | Reference |
|---|---|---|---|---|---|
| 484 million edges, 48 machines, rank 8×2, one copy | `e0d0d78` | About 400 s | 230 and 723 ms | 2.3 s | Not compared |
| The same | With [cheaper merges](checkpoint-cost.md#merges-on-a-rank-worker) | About 400 s | 230 and 778 ms | 1.6 s | Not compared |
| 246 million, 48 machines, rank 6×1, two copies | `23fd2e6` | About 200 s | 185 and 390 ms | 339 ms | Equal before and after |
| 1.96 billion, 400 machines, two copies, no mirrors | `c8560ed` | About 270 s | 479 ms and 8 s | 10.3 s | Equal before and after |

In the first two, rank nodes were half idle. The controller took the admitting group's workers for stragglers, and moved two of them in each run. Each
move stopped commits for over a minute, and left a worker sending its whole checkpoint at 47 MB/s. A worker is now compared with its own group. Cheaper merges
showed no gain in freshness under those moves.

On 400 machines the median node used 41% of its core while a third of the epochs completed, and two nodes of one group used 86% and 96%. Admission goes by iteration, so one
group receives all of its messages: about 1.7 million per worker and epoch, against 100,000 for the live set. The late iterations were worst, because
the estimate of their cost ignored that nearly every account still has a mass to report and checkpoint. And once sealing was held back, epochs grew, and each admitted more.

The preparation now starts 16,000 epochs or an eighth of the edges ahead, its average spans 4,096 epochs, and late iterations get twice their former share.
By arithmetic, admission is then 4.5 times lighter than in that run in the early iterations, and 13 times in the last. **This is not measured:** one
such rescale takes 200 core-hours. A shadow now lives for 27 minutes of the standard load, and a graph that is loaded within a few percent of a threshold gains little. The
next step would be to limit each epoch's admission, and let the rescale do what is left.

No test shows the missed freshness. Its cause is saturated cores, and the simulator's graphs are below the 2^20 edges from which growth rescales. In one run of the job alone, with 1.2 million edges,
eight rank groups and a start 3% below the threshold, the busiest group sent up to 3.1 times its usual bytes. The manual plans for about that, so it is no evidence of an overload.

## One added seed

Without preparation it misses 2 s: on the idle full-size cluster above, one `add_seed` took 5.7 s, twice. Earlier, with `--scenario seed-churn`, an epoch that adds or removes one of 100 seeds took:

| Edges | Units per edge | Load average | Latency | Processor time of all workers |
|---|---|---|---|---|
| 100 million | 4.2 | About 80 | 0.39 to 0.64 s | 0.6 to 0.8 s |
| 125 million | 6.7, as at full size | About 250 | 1.7 to 6.1 s | 1.1 to 2.3 s |

At 2 billion edges that is at least 18 s of processor time. About half lies on the chain of iterations, which only 8 workers share, so I
estimated 1.5 to 3 s with the transfers, which was too low. A shadow that is present receives the seed too, and adds its own share. In a profile, finding targets had 14% of the
samples, adding messages 12%, and sorting, encoding and decoding about 25%: no single loop offers a factor of two.

### Hints

The work is about proportional to the mass that moves, so a shadow can take a seed in steps. Batches depend only on the log, so the log must announce it:
the receiving node appends hints before the batch ([manual](../docs/internals/graph-and-rank.md#seeds)).

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| What is the clock? | One hint per epoch, with the number of remaining steps. It renews the shadow's expiry, and the log's limit on epochs in flight slows it down. | With one hint, the planner must run in idle epochs, and the node must poll it. Waiting for each step's completion keeps the shadow three times as long, and uses one group at a time. |
| Encoding | An empty batch with a trailer. Every reader of the log already skips it, and validation keeps clients from sending one. | A new kind of record changes the log, the archive and the backups. |
| A seed that is already present | The workers ignore the hints, and the request still waits. | The node could read the seeds of the latest epoch, but would miss the removal of a seed that was just added. |
| Concurrent batches | One shadow; a node serializes its own requests. | A second shadow would take the first seed in one epoch. |
| A seed that causes a rescale | Not prepared | Admission takes 90 s at full size, which no request can wait for. |

A cluster of 3 nodes with `--group base=4 --group rank=4x1` held 125 million edges and 50 seeds, under the standard load. A seed then has 2^24 units
per rank worker and gets 32 steps, as at full size. Prepared and unprepared changes alternated, three additions and three removals each. The machine was shared.

| Version | Load average | Longest gap, unprepared | Longest gap, prepared | Wait for the receipt |
|---|---|---|---|---|
| The first step allocates and copies | 220 to 380, and memory was short | 4.0, 2.7, 6.1, 2.5, 4.7, 2.7 s | 0.9, 3.7, 5.1, 3.6, 4.5, 4.9 s | 3.1 to 5.9 s |
| The first 35% of the steps allocate | 75 to 100 | 2.0, 1.9, 3.1, 3.7, 1.9, 1.8 s | 0.58, 0.35, 0.60, 0.27, 0.31, 0.35 s | 3.1 s |

Three epochs of each run equal the reference. The wrong guess was that copying 150 MB per worker is cheap. On the idle cluster, the first step took 1.4 to 3.3 s,
and the later ones at most 0.3 s. Each rank worker spent up to 1.8 s of it in the kernel, with over 100,000 page faults, although all groups already allocated at the same time.
The two rows ran under different loads, so they overstate the gain of spreading the allocation. The slowest step is now mostly the copy.

In `benchmark --edges 125000000 --grid 4 --rank-groups 4,1 --in-flight 1 --only-rank --seed-steps 16`, with the first version, a seed took 2.4 and 4.4 s of
processor time, against 1.4 s unprepared. That includes the maintenance of the shadow.

**It has not run at full size.** There the shadow saturates the rank groups for a few seconds, so freshness will rise even if the gap is short. A seed is
prepared only partly if another is being prepared, or if the cluster seals too few epochs in 6 s.

## Not done

- The shadow runs before an iteration sends its batch, so it lengthens the loop's latency by its processor time. Sending the live
  shares first needs a second link, which would cost packets in every epoch.
- The shadow's memory was not measured at full size. Its masses take 150 MB per rank worker there, by arithmetic.
