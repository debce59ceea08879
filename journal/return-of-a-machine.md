# Freshness after a machine returns

## Questions that one machine cannot answer

1. Once a slow or absent machine is back, do the 15 machines return to whole machines with a free spare, and the median freshness to within 10%? Processes on one machine share their cores, so a bad layout costs them nothing.
2. Does the release's code carry the full load exactly, through a crash of all nodes? Its last fixes have not run at that size.
3. Does an old epoch with a full window answer on 21 machines, now that [the graph comes first](bugs/rebuild-runs-window-before-graph.md)?

Both runs had 2 billion edges, 1.5 million events/s, three zones, TLS, 24 GB disks and no pruning. They took 59 core-hours. Each is one run, and other tenants took up to 36% of single machines. Cells are freshness p50 / p99 in seconds.

## Fifteen machines, `790d0a07`

| Seconds | Fault | Freshness |
|---|---|---|
| 5 to 110 | None | 0.49 / 0.82 |
| 110 to 170 | One primary's process is stopped for 30 of every 50 ms | 0.87 / 1.21 |
| 180 to 360 | None. The window is full from 300, and the last 30 s had a median of 1.2 to 1.7. | 0.61 / 2.02 |
| 360 to 450 | Another machine is absent | 1.84 / 8.2 |
| 450 to 620 | It is back | 1.61 / 7.5 |

**Missed.** The median after the slowdown was 24% higher, although that machine was never marked `slow` and nothing had left it. After the absence, 0.27% of all events were refused, and the repair had not ended after 260 s.
The twin was the source of four log copies and of four workers' checkpoints. Its disk was 70% to 89% busy, so it became `slow`, and the new copies got 35 MB/s. The other disks had 3 to 5 GB left, so replicas moved to the returned machine, and two moved back.

The figures cover three of the four clients, and **the run is not verified:** I ended the cluster before I saw that one client's files had not been copied.

### Where the time goes

A trace of 35 epochs at second 85, with the [limits](time-table-0.5.0.md#the-two-tables) that were counted on other machines of this kind:

| Milliseconds per epoch | Mean | Slowest tenth | The limit |
|---|---|---|---|
| From the seal to the input | 61 | 93 | 10 |
| From a socket write to the arrival | 258 | 338 | 170 |
| The epoch's own operators and codecs | 24 | 27 | 35 |
| Operators of other epochs | 16 | 15 | 0 |
| The rest of the polls | 10 | 16 | 0 |
| Waking the worker | 19 | 41 | 0 |
| From a batch's creation to its write, and other writes | 15 | 19 | 0 |
| Committing and announcing the summary | 12 | 12 | 5 |
| **From the seal to the announcement,** with parts below 0.5 ms | **423** | **569** | **220** |

| Ms from the seal | Half of the machines | 90% | The last |
|---|---|---|---|
| Round 0, the input | 31 | 47 | 63 |
| Round 6 | 130 | 132 | 135 |
| Round 20 | 282 | 283 | 286 |
| Round 33, the summary | 411 | 412 | 415 |

The median machine's cores went 39% to workers, 4% to the network thread, 2% to HTTP, 6% to the log and checkpoints, and 11% to the tunnel and the kernel; 5% were stolen and 30% idle.
So packets remain 61% of the path. One machine held 29% of it, and its workers were the busiest of the primaries.

## Twenty-one machines, `2effe111`

| Seconds | Fault | Freshness |
|---|---|---|
| 5 to 80 | None | 0.41 / 0.80 |
| 80 to 140 | A machine with workers is absent | 0.65 / 1.02 |
| 140 to 297 | It is back, and the repair runs | 0.82 / 1.73 |
| 297 to 420 | Its workers start to return. From 327, another machine's copies lag, and it becomes `slow`. | 0.70 / 1.36 |
| 420 to 485 | All nodes are killed, and restart after 3 s | No epoch for 53 s |
| 510 to 540 | None | 0.66 / 0.94 |

- **The repair took 217 s,** and refused nothing. Its copies went to one spare.
- **The median was 69% higher afterwards,** though 0.38 s from 330 to 360. Only one of the four workers had returned when the next machine fell behind, and at the end both machines' workers were split. The hosts' variation and the filling window are not separated from that.
- **The first epoch after the crash took 53 s,** and the former freshness 65 s. The last committed checkpoint was 317 epochs old; that distance had grown since the copies began to lag. 51 million events were refused.
- **The last epoch, 4,827, equals the reference.**
- **The query of epoch 3,500 had no answer after 9.5 minutes** on the idle cluster, when the run had to end. [Its first attempt ran out of memory](bugs/rebuild-runs-window-before-graph.md) on the spares.
