# When an idle core polls, and who writes a round

## Problem

In the [first table](time-table-0.5.0.md), the last packet of a round took 14 ms, although the fastest takes 0.7. Leaving a core without a worker had not helped, so the cause was not only the tunnel's wait for a core.

## A bare exchange

Seven four-core machines ran four concurrent sequences of rounds, each with 1 ms of computation on every core and 18 kB per pair, beside 3,000 other packets a second. Cells are three alternating runs.

| Cores that poll while idle | Mean round, ms | Its 90th percentile | Stolen time of the machines |
|---|---|---|---|
| None | 8.4; 6.9; 8.0 | 12; 9; 11 | 0% to 19% |
| Two | 7.3; 7.0; 7.0 | 10; 10; 10 | 0% to 7% |
| Three | 9.2; 8.3; 8.2 | 14; 12; 13 | 1% to 10% |
| All four, as in 0.4.0 | 11.0; 11.5; 10.4 | 22; 22; 21 | **7% to 8% on every machine** |

Equal stolen time on all machines is no other tenant. The job's trace confirmed it: **each machine recorded no event for 8 to 17 ms, once in every 100 ms, at its own fixed phase.** That is how a host enforces a quota. It evidently charges its own work for the machine's packets
and disk, so four polling cores exceed four cores. With seven machines, some machine was stopped for over half of the time, and every round waited for it.

Polling is not simply harmful, though. On three or four of 15 machines, a halted core resumed so late that they lost 17% to 30% of their time, against 9% with polling.

## Options in the job

One run at the full rate on 15 machines switched between the variants every 8 to 13 s. The graph had 500 million edges, which costs the same per event, except in the last table. Cells are the p50 / p99 of freshness in each period, in ms. Other tenants took up to 60% of single machines meanwhile, so only differences that repeat mean anything.
Each table has its own build, so compare only within one.

| Workers' scheduling; polling cores | Periods | The tunnel waits for a core |
|---|---|---|
| Real-time; all (0.4.0) | 971 / 1,171; 897 / 1,073 | 40% of the time |
| Real-time; three | 1,065 / 1,458; 1,122 / 1,450 | 38% |
| Real-time on three cores; all | 1,188 / 1,991; 1,016 / 1,204 | 21% to 28% |
| Normal and pinned; three | 1,122 / 1,753; 1,376 / 1,720 | 17% |
| `SCHED_IDLE` and pinned; three | 1,409 / 1,786; 1,761 / 2,458 | 16% |

**Wrong guess:** that the tunnel should outrank the workers, since it runs for 22% of the time and waits for 40%. Every variant that shortened its wait was slower. The workers then wait for HTTP, the log and each packet.
A fixed number of polling cores lost too, because the one halting core is nearly useless on a busy host.

| Polling | Periods, with each epoch's own writes | With one write for all epochs |
|---|---|---|
| Always | 885 / 1,688; 631 / 799 | 610 / 1,081; 721 / 958 |
| The kernel's `haltpoll`, for up to 2 ms | 831 / 1,958; 532 / 741 | 737 / 2,343; 1,221 / 2,163 |
| **Only on a machine that loses over 10% without** | 762 / 1,671; 457 / 692 | 416 / 971; 664 / 1,384 |

The product compares the stolen time of both modes instead of using that threshold, so a host without a quota gets polling at any real gain. The estimate of the unused mode decays, which tries it again every few seconds.

| With that polling | Periods |
|---|---|
| Each worker writes its own batches (0.4.0): 4,700 writes/s per machine | 432 / 672; 381 / 688; 1,028 / 1,745 |
| **The last worker of a node writes each round: 2,000** | 305 / 688; 311 / 598; 688 / 1,286 |
| The same, with workers and the network thread on three cores | 322 / 463; 356 / 545; 545 / 950 |
| The same, with workers pinned at nice -10 | 668 / 983; 823 / 1,073; 827 / 1,434 |
| The same, and both copies send every batch to both | 461 / 647; 602 / 807; 807 / 2,359 |
| One write for all epochs in flight | 408 / 688; 565 / 934; 618 / 1,270 |

Shared writes had lost [earlier](fifteen-machines.md#scheduling), with longer epochs and stopped machines. Sending everything twice lost, because the machines lack the time for the packets. Sending only the small late rounds twice was not built: those cost as many packets.

| The product, with 2 billion edges | Periods |
|---|---|
| Always polling | 897 / 1,163; 811 / 983; 705 / 1,106 |
| **Polling by the stolen time** | 745 / 971; 557 / 1,163; 518 / 942 |
| The same on three cores | 827 / 1,024; 725 / 967; 705 / 950 |
| The same, real-time until a worker is 90% busy instead of 60% | 610 / 831; 655 / 1,278; 426 / 713 |

Three cores did not repeat their lower p99, and were dropped. The last row is within the noise, and at twice the rate it lowered p50 by an eighth but raised p99, so the limit stays.

## A lagging copy

A copy that lagged and was often idle took its batches from both copies of every sender, again after each report. If its own machine was the slow one, that gained nothing, and added to the packets of the copy that completes the epochs: with one whole copy behind, its machines sent 60 MB/s instead of 21.
That substitution now obeys the backoff of the others. Its gain was not measured by itself.
