# The full load on 15 machines

## Before any cluster

One node with 32 cores, 128 GB of memory and 79 GB of free disk refused the load of 2 billion edges twice, before any edge was processed:

| Estimate per edge | Refused after |
|---|---|
| 100 bytes each for the state, the retained batches and the checkpoint | 636 million edges |
| 38 bytes each | 1,549 million |

The controller assumed that all three are equally large. The job now estimates the two on disk by themselves.

## Questions that one machine cannot answer

1. Does the load fit machines with 16 GiB and 24 GB of disk, and how long does it take over links of 100 MB/s?
2. What is the freshness when rank's 30 hops cross a network, on four cores that also serve the log, TLS and the tunnel, and that lose time to other tenants?
3. How long do gaps and repairs last when a machine holds 8 GB of state?

The smallest cluster for these is the target's: 15 machines in three zones, and four that send 110 MB/s of JSON.

## The first cluster

Four clients sent the load. The machines' tunnels carry about 100 MB/s. Three machines lost over half of their processor time, and I replaced them before the figures below.
Builds had no link-time optimization. Each figure is one run.

| Layout, with two copies | Edges | Upload; epoch 0 | Peak memory; disk, GB | p50 / p99 at 300,000 events/s | At 1.5 million |
|---|---|---|---|---|---|
| `base=4x7`, 7 partitions, `f03a9d1b`, before the replacement | 2 billion | 127 s; stopped after 420 s | 8.1; 18.6 | | |
| `base=28`, 7 partitions, `545ac157` | 2 billion | 162 s; 293 s | 7.1; 16.3 | 0.58 / 1.16 s | 6.1 / 14.6 s |
| `base=16 rank=3x4` in turns, 16 partitions, `13b0673f` | 1 billion | 152 s; 278 s | 8.2; 11.4 | 0.50 / 0.89 s | 11 / 16 s |

**Neither layout kept up, although workers were busy for a quarter of the time.** Samples of every worker, drawn on one time axis, showed why:

| Cause | Share of an epoch of `base=28` |
|---|---|
| One worker per node decoded its partition, and the others waited | A fifth |
| Worker 0 alone contracted the communities' remainder | A fifth |
| Waits between rank's iterations | A third |

The rule for bursts then lengthened the epochs to 3 s, and left only three in flight. Rank groups that take turns formed a convoy, in which one machine computed at a time.

### The floor of a round

A Python program exchanged one message between all pairs of seven machines. Cells are the mean time of a round in each of the two halves of the cluster.

| Bytes per pair | Cores may halt | Each core runs an idle loop |
|---|---|---|
| 100 | 11.3; 3.4 ms | 5.6; 4.5 ms |
| 50,000 | 13.7; 3.7 ms | 6.2; 6.1 ms |
| 200,000 | 25.9; 6.5 ms | 18.1; 11.7 ms |

So 34 rounds among seven machines take 0.12 to 0.4 s before any computation. Only fewer rounds between machines can reach a p99 of 0.5 s.

Most of the stolen time is the wait of a halted core for its host. Under load, idle loops cut it on the worst machines from about 200% of a core to 60%. They did not cure the backlog, and
neither did workers without real-time priority.

### The upload

It took as long for half the edges, with 16 producers instead of 28. Each had one batch of 5 MB in flight, and sent about 5 MB/s. An initial load now has three producers per partition.

## The second cluster

Questions: does `base=28` keep up with a partition per worker, a distributed contraction and polling cores? And do rank groups of one machine, each with consecutive iterations, beat it?

| Layout, 2 billion edges | Upload; epoch 0 | Peak memory; disk, GB | p50 / p99 at 1.5 million events/s |
|---|---|---|---|
| `base=28`, 28 partitions, `fdc39c02` | 55 s; 170 s | 6.8; 13.9 | 0.93 / 1.46 s over 36 s |
| `base=16 rank=3x4` in a pipeline, 16 partitions, `1462df34` | 105 s; stopped after 440 s | 15.1; 17.1 | |

**The single group now keeps up.** The partitions, the contraction, the polling cores and the deeper backlog changed together, so their shares are unknown.
Workers were still busy for only 28% of the time, and epochs grew to 240 ms. Point queries took 212 ms at the median: they went to the primary while the other copy was ahead, and waited for the hedge.

**The pipeline does not fit this graph.** A rank machine held 10.1 GB before any mass, and the last one paused at 15.1 GB in the load. Three groups also load one after the other.

### A machine's loss

One machine of `base=28` lost power and stayed down. The longest gap in the next 35 s was 1.4 s, nothing was refused, and no query failed. But p99 was 5.0 s during the repair, and `redundancy`
was not `full` after 165 s. The twin's machine led four of the five partitions to copy, so it sent logs and checkpoints while every epoch waited for it. The only spare was in the twin's zone,
so the new copies went to machines that already had four workers.

### Ten minutes

[The manual](../docs/performance.md#on-15-machines) has the run of `c33a8111`, whose layout I passed explicitly; the planner now chooses the same. Its load took 85 s and 188 s. Sending queries to the copy
that is ahead cut their median from 212 to 28 ms. The reference took 76 core-minutes.

After a kill of all nodes, the cluster restored and replayed about 580 epochs in under two minutes. With one machine's copies still missing, I then varied the epochs in flight, for 23 s each:

| The backlog counts as full above | p50 / p99 at one client |
|---|---|
| 7 epochs | 2.4 / 4.0 s |
| 1, the default | 1.4 / 2.0 s |
| 4 | 1.3 / 1.9 s |

I had expected shorter epochs to lower the latency, since workers are mostly idle. They did not, although the repair may have hurt the first run most.

### The pipeline at half the size

`base=16 rank=3x4` loaded 1 billion edges in 69 s and 195 s. The last rank machine peaked at 9.2 GB.

| Events per second | Seconds | p50 / p99 | Refused events |
|---|---|---|---|
| 750,000 | 24 | 0.36 / 0.72 s | 0 |
| 1.5 million | 36 | 9.4 / 14.5 s | 8.2 million |

At the lower rate it is faster than the single group was at 300,000, on an earlier build. At the higher one the first group used 1.8 of its cores and the last about one, yet the backlog grew: in a trace, two
groups were idle for over a second while the third worked. Epochs seem to move from group to group together. The planner had chosen this layout for that rate, so I halved its rate budgets.

## The third cluster

Questions that one machine cannot answer:

1. A round takes 25 ms, of which an average worker computes for 2 and an empty exchange takes 6. Where is the rest? A build records every send, write, arrival and operator run, from which I follow each epoch's critical path.
2. What are the failure rows with spares in every zone? Those need six more machines, which I add only for them.

### The critical path

The path follows the last arrival of each round backward from the copy that finishes first. Cells are milliseconds per epoch, from traces of 5 to 8 s at the full load.

| Part | Before, both copies | CUBIC, a real-time network thread and no deferred writes | Also kernel polling, on other machines |
|---|---|---|---|
| Length of an epoch | 278 | 136 | 232 |
| From the socket write to the arrival | 572 | 377 | 411 |
| The epoch's own operators | About 110 | 53 | 83 |
| Operators of other epochs | About 245 | 28 | 43 |
| From the arrival to the worker | 160 | 27 | 29 |
| Waiting for the node's other workers to send | 111 | 7 | 8 |
| Encoding and the rest | 77 | 11 | 12 |
| **Path** | **1,290** | **508** | **598** |

The first column averages both copies, so it overstates the gain: the second is 888 by that method.

**Two thirds of the path is the network.** The last of six packets takes 9 to 11 ms at the median, whether it has 8 bytes or 8,000, although the least is 0.7 ms. The machines' user-space tunnel shares their
cores: a packet took 2.9 ms while no worker computed on either side, and 13 ms while four did on one. **Wrong guess:** that operators of other epochs delay the rounds.

### Scheduling

Each cell is the median freshness of one interval of 9 to 14 s, in seconds, while one run switched between the settings. A bad interval also hurts the next, and the machines' stolen time varied.

| Idle cores | Real-time workers | Workers at normal priority | The same, each pinned to a core |
|---|---|---|---|
| Halt | 1.16 | 1.47 | |
| Run a `SCHED_IDLE` thread that spins | 0.93 to 1.56 | 1.9 to 5.2 | 1.26 |
| Run one that sleeps for 60 µs at a time | 2.5 | 4.1 | 1.9 |
| Poll in the kernel | 0.91 to 1.00 | 1.15 | 1.11 |

**The spinning threads were harmful.** The scheduler pulls a waiting thread only to an idle core, so two workers at normal priority shared one core while another spun; pinning them removed most of that.
Every user without real-time priority had that cell, and so did any worker that the watchdog demoted in a load or a burst. A request to `/dev/cpu_dma_latency` replaces the threads.

| Other change | Median freshness, before and after | Kept |
|---|---|---|
| CUBIC instead of the machines' BBR, with a real-time network thread | 1.03, 0.84; not separated | Yes |
| No deferred writes while each epoch has its own | 0.84, 0.77; 1.02, 0.91; 0.98, 0.97 | Yes, for half as many packets again |
| Twice the span of incomplete epochs | 0.91, 0.94 | No |
| Log leaders on the other copy's machines | Lost in the noise | No |

### Slow machines on both sides

With one machine that lost 55% of its time among the primaries, two among the other copies, and `move_stragglers` off, freshness was 7 to 12 s. Each slow machine's twin was fast, but waited for its own side.
The controller now makes the faster twin the primary, which collects the slow machines on one side. It swapped 7 times in the next run of 210 s, four of them one pair. Its gain was not measured by itself.

### Twenty-one hosts

`gyre init` left seven hosts over, which then counted as storage nodes and got the whole log: 19 GB each. The upload took twice as long, and one disk refused input. A plan now records whether it has such roles.

## The fourth cluster

Questions: what do those changes give over ten minutes on 15 unselected machines, and what are the failure rows on 21? Both clusters run side by side, each with four clients.
Their machines then carry a quarter of the large load, which asks whether rounds among more machines still keep up.

| Machines | Upload; epoch 0 | p50 / p99 | Equals the reference |
|---|---|---|---|
| 15, for ten minutes | 36 s; 136 s | 0.63 / 0.90 s | Yes |
| 21, with nine faults | 45 s; 132 s | 0.70 / 1.88 s | Yes |
| 39, with 5 billion edges and seven faults | 56 s; 418 s | 0.99 / 22 s | Yes |

**These machines were quieter** than those of the second cluster, where three lost 14% to 25% of their time, and this build had link-time optimization. So the fall from 1.94 s is not all due to the changes. In the third cluster, I had
dropped the four machines with the most stolen time; here none was replaced.

The later phases on the 15 machines were too short and too close together: 30 s without any extra load had a p99 of 1.9 s, and the next 45 s, with rank and path queries, 0.77 s. The manual compares them with the ten minutes.

### What the faults showed

| Observation | Cause | Change |
|---|---|---|
| After a zone's return, its copies were evicted while their twins sent them 70 to 90 MB/s of retained batches | A fixed timeout for catching up | A copy stays while its lag falls by a fifth per timeout. Only the controller's model has tested that. |
| After a restart, twin machines each had some primaries, so both sides waited for both | A brief lag swaps single workers | A busy pair gives all primaries to one node. The 39 machines ran with that, and their rank group's p50 fell from 2.1 to 0.8 s within a minute of the start. Warming up may explain part of it. |
| A restarted machine needs 70 to 100 s to catch up | Not examined; it restores a checkpoint and replays beside the live epochs | None |
| Epochs stopped for 20 s on the 39 machines | A partition had lost one replica for good a minute before, and the next fault cut off a second | None. The new replica of 1.4 GB waits for the repair delay, and then for the copy budget. |
| In the load of 5 billion edges, seven workers moved to spares, and repeated their load there | Their machines neared the memory limit | None. The planner's budgets leave that load no margin. |

The large load was not run. A quarter of it misses without any fault, and its load already takes 21 of 24 GB of disk.

### One large node

With 16 workers and 2 billion edges, the Store service's one thread was up to 93% busy encoding ranks, while the workers were idle for seconds. `0281cc96` encodes each worker's deferred changes on its own thread.
Each cell is one run at 1.5 million events/s straight after the load, on a shared 32-core machine.

| Edges | Load average | Build | p50 / p99 | Longest gap |
|---|---|---|---|---|
| 400 million | About 100 | One thread | 1.3 / 2.3 s | 1.0 s |
| 400 million | About 100 | Parallel | 1.3 / 2.4 s | 0.9 s |
| 800 million | Falling from 50 | One thread | 0.14 / 2.9 s | 2.4 s |
| 800 million | Over 50 | Parallel | 11 / 17 s | 6.3 s |
| 800 million | About 20 | Parallel | 0.59 / 1.5 s | 0.7 s |

The last row suggests a gain, but the builds also differed in link-time optimization, and the noise is greater than the effect. I reverted it; an alternating comparison on an idle machine would decide.

## One-core machines

Question: has the redesign hurt machines of one core, where 0.2.0 needed 400 with two copies? Only the target's 100 machines can tell.

`gyre init` planned `base=6x5` with two copies on 60 machines, and 40 for storage. The load took 42 s and 149 s. Over 330 s, p50 was 0.64 s and p99 1.70 s, or 1.5 to 1.8 s in each third.
Nothing was refused, and the last epoch equals the reference. Workers were busy for a quarter of the time, in 1.6 GB each, and the median machine lost 2% of its time, the worst 23%. I did not examine the slow epochs.

The benchmark's report counted no checkpoint, although the status showed commits about every 135 s. I had read another shard's report: only shard 0 polls the status, and it counted six. The others now say so.

## The scenarios

Question: what are the five scenarios' freshness and a new view's first result at the full load on 15 machines? Those scenarios add rounds, and a round between processes of one machine lacks the 10 ms
that dominate here. The smallest cluster is again 15 machines and four clients.

The build was `a759cf8c`, with default settings and the seeds 47713 and 58207. The working machines lost 5% to 15% of their time, and none was replaced. Each run began 15 s after the previous one.
Cells cover all four clients, from second 10 to 50 for a scenario. The window was 10% to 100% full. Nothing was refused, no query failed, and the last epoch of each cluster equals the reference. The loads took 187 and 204 s.

| Run | Freshness p50 / p99 / greatest, ms | Longest gap, ms |
|---|---|---|
| No scenario, for 80 s | 643 / 942 / 1,187 | 450 |
| `chain` | 606 / 860 / 1,007 | 282 |
| `bot-tree` | 630 / 1,044 / 1,671 | 310 |
| `dominant-author`, at 4.5 million events/s for 30 s | 770 / 1,269 / 1,703 | 790 |
| `celebrity` | 647 / 1,531 / 2,195 | 648 |
| One view at a time | 630 / 880 / 991 | 379 |
| `merge-split`, after a load of its own with 2.5 billion edges | 753 / 1,236 / 1,646 | 562 |

The standard load alone takes nearly the whole second, so only `chain` meets it. `celebrity` is slow only in the 10 s in which the top account gains its million followers. `merge-split` was already at 1.4 s before its scenario began, soon after the load.
I profiled none of them. From `gyre view apply` until `gyre query view` answered took 802 to 1,120 ms for five views; three of those overflowed, and two had no group.

## Concurrent saves on four cores

Question: a node now encodes the checkpoints of its four workers at once, and a log leader's handover has changed. Do those threads delay the rounds or the log's syncs where they share four cores with the workers and the tunnel?
A machine with 32 cores has idle ones, so it cannot tell. The ten minutes on 15 machines are repeated with a new seed.

That run was much worse than the earlier ones, so I loaded the same machines again with the same seed and the build from before the change. Both runs began before the first checkpoint.

| Build | Upload; epoch 0 | Seconds | Freshness p50 / p99 / greatest, ms | Acknowledgement p99, ms | Stolen time |
|---|---|---|---|---|---|
| `266bdc32` | 68 s; 197 s | 0 to 300 | 819 / 2,146 / 4,145 | 201 | 6% to 15% over both halves |
| The same run | | 300 to 600 | 811 / 1,384 / 2,293 | 194 | |
| `a759cf8c`, with one store thread | 54 s; 183 s | 0 to 300 | 1,003 / 2,310 / 3,588 | 218 | 6% to 19% |

Both equal the reference. One run of each shows no regression, and is too noisy to show a gain. `a759cf8c` had 643 / 942 ms on the scenarios' machines an hour earlier, so **the choice of machines changes p99 by a factor of two,** and the 0.90 s is a good draw.
The load was 12% slower with the new build, which one pair cannot tell from noise either.

In the longer run, one node briefly could not reach another, and then lost all its log replicas to other nodes, whose disks thus peaked at 16.6 GB. I did not examine whether that move was needed.
