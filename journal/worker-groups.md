# Worker groups

## The problem

Release 0.1.0 ran every operator on all 252 workers. An epoch crossed about 100 hops, each of which waited for the slowest of
252 machines, to do about 8 cores of computation. Freshness at the full load had a median of 754 ms and a p99 of 1,262 ms, and
[tuning](coordination.md) was used up.

A prototype that replayed rank's message counts gave the starting point, in ms for 30 iterations (p50 / p99):

| Groups × width × copies | Roofline kernel | 55 ns per message |
|---|---|---|
| 2 × 8 × 1 | 132-159 / 204-234 | 216 / 353 |
| 4 × 8 × 1 | 128-192 / 191-280 | 240-312 / 334-560 |
| 4 × 8 × 2 | 119-122 / 146-158 | 176 / 288 |
| 4 × 12 × 2 | 190 / 282 | 266 / 379 |

## The design

Rank runs on a ring of narrow groups, one hop per iteration (`b12a58c`, `478d6f7`). The base group keeps the graph, the
communities, trending, the rank sums and the queries. The competing designs are in [rank sums](rank-sums.md) and
[the community forest](community-forest.md), the kernel in [its own entry](rank-groups-kernel.md), and the second copy in
[two copies](two-copies.md).

## Finding the layout

All runs are single, on one-core virtual machines with TLS. Those in this section and the next had a window that was at most half
full, and were not compared with the reference. They served to choose, and [the manual](../docs/performance.md) has the figures that count.

| Machines | Load | Rank groups | p50 / p99, ms |
|---|---|---|---|
| 34 | 250 million edges | | 217 / 332 |
| 256 | Full | 4 × 8 × 2 | 1,630-1,690 / 2,240-2,330: saturated |
| 256 | A third of the rate | 4 × 8 × 2 | 350 at p50 |
| 400 | Full | 8 × 8 × 2 | 383 / 557 |

**Wrong guess:** that the prototype's 4 × 8 × 2 would carry the real job. A rank worker of the 8 × 8 layout computes for only 15% of
the time, and a base worker for 10%. The rest of the core goes to packets, which the prototype sent without TLS, reports and checkpoints.
A base node saturates near 1,800 socket writes a second. So the number of groups follows the packets, and `list_layouts` offers 8 first.

## Each change, on 400 machines

One cluster ran all variants in segments of 20 s, switched at run time. The columns are the median and the median second's p99, in ms.

| Variant | p50 | p99 | Outcome |
|---|---|---|---|
| Start | 385 | 494 | |
| Writes ordered by node id, not by copy and XOR | 377 | 485 | No difference alone; with the pause below, 392 / 482 against 370 / 445 |
| A pause of 100 µs per write after a hop | 370-377 | 454-475 | |
| 200 µs | 362-370 | 433-445 | **Kept.** A real-time worker otherwise computes ahead while its packets wait for the only core. |
| 400 µs | 398 | 482 | |
| No real-time priority | 493 | 602 | |
| Links only between copies with the same number | 450 | 563 | Half the packets, but each hop waits for its slowest machine again |
| The same for rounds above 8 kB | 432 | 537 | |
| Large link batches from both copies too | 382 | 488 | No gain for the stream, and a load would send every byte twice |
| Each epoch's batches written at once, without the shared flush | 552 | 618 | |
| The store's thread at `SCHED_IDLE`; the network thread real-time or at nice -10 | | | No gain |
| The store's thread limited to 1.5 ms in 8 by a control group, with the pause | 369 | 494 over all events of 142 s | Not kept: new copies took over 60 s |

The last row showed what is left of the tail. All workers finish a checkpoint in the same epoch, so both copies of every worker
encoded it at the same time, for about 300 ms, which added 40 to 60 ms. Each node now delays its encoding by a fraction of 2 s that
follows from its id (`select_save_delay`).

## The budget of an epoch

Traced on worker 0 in the first row's configuration, in ms after the sealed input arrived.

| Event | p50 | p99 |
|---|---|---|
| First base round done | 25 | 54 |
| Graph delta sent to the rank groups | 48 | 86 |
| Communities and trending done | 197 | 268 |
| Last report of rank | 276 | 389 |
| Summary emitted | 290 | 403 |

Before that an event waits about 60 ms for its batch and the end of its epoch, and sealing, the commit and the announcement take
about 25 ms together. A hop of the ring takes 7.3 ms: 5 ms of computation in a group's first pass, 2.5 and 1.3 in the later ones,
and 3 to 4 ms between the first and the last arrival.

## Not built

- Consecutive iterations on one group. That saves no hop, since the workers of a group must still exchange.
- Processing each batch as it arrives, which would overlap the 3 to 4 ms of arrival with the computation.
- Sending the delta one round earlier, which would save about 12 ms.

## A fault that only the real load showed

On 12 machines with 24 GB of free disk each, the load of 2 billion edges never ended. The disks filled with retained batches, which
the workers then discard up to their current round. But a link numbers its own batches, so new link batches counted as discarded, their
senders restarted to regenerate them, and the disks filled again. The bound is now kept per receiver (`3fa7cac`).
