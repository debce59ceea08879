# Runs at the full load

These follow the tuning in [worker groups](worker-groups.md). All used TLS and one-core virtual machines unless stated, and each ran once.

## 128 machines

| Commit | Base | Rank | Load: upload, compute | p50 / p99, ms | Reference |
|---|---|---|---|---|---|
| `775b187` with the pause after a hop | 64 | 3 × 8 | About 130 s, 286 s | 2,089 / 3,605 over 118 s | Not compared |
| The same | 48 | 5 × 8 | About 170 s, 331 s | 598 / 958 over 330 s; 614 / 954 with a full window | Epochs 5,100 and 5,700 equal |

The planner gave the base group its memory first and rank the rest. Rank nodes were then 65% to 80% busy, and base nodes 40%. Trading 16 base
workers for two rank groups is the whole gain, and `d2e6041` made it the default. The dense pass of `eb8a5d2` cut the iterations of a load from
about 250 s to about 100 s. Decoding the log, at about 115 s, is now its largest part.

## 12 machines of 8 cores: no result

| Attempt | Outcome |
|---|---|
| Full load, base 8×8, one rank group | The load restarted without end: a [fault in discarding](worker-groups.md#a-fault-that-only-the-real-load-showed) |
| Full load, base 8×10, one rank group | Epoch 0 took 418 s. The rank machine ran out of its 32 GB, and spilled batches left no disk space for the checkpoint. A node that was saving it was marked slow, and its workers moved onto full nodes. |
| Half the load, two copies | The load restarted without end, for another reason. A stalled subscriber asked the other copy for a batch that it had skipped and then discarded. |

`020a0ec` and `1bd2070` fix those faults, and the layout was not run again. By arithmetic the full load needs 265 to 285 GB for the log and the checkpoints
with two rank groups, and the machines have 288 GB with the log on only some of them. Rank also writes about 280 MB/s of checkpoint deltas, judging by one worker, which a single
copy must send to other machines, through tunnels of about 90 to 130 MB/s. Smaller mass checkpoints are the next step.

## 400 machines, first run (`d2e6041`)

Without faults, p99 was 481 ms over 45 s with an empty window. Then 64 bulk readers asked for exports. Each was estimated to outlast its epoch, and
went to a rebuild of the whole graph, which delivered nothing and ran for most of the remaining run, partly on workers' nodes.

| Seconds | Condition | p50 / p99, ms |
|---|---|---|
| 40 | 64 bulk readers | 406 / 590 |
| 35 | 3 subscribers to the changes, which fell 18 s behind | 385 / 614 |
| 290 | The rebuild, and a slow rank machine | 434 / 1,335 |
| 285 | The rebuild for 180 s of them, and five faults | 487 / 1,294 |
| 84 | No rebuild or fault, full window | 379 / 492 |

Epoch 8,500 equals the reference. A loss of 20% of a base node's packets gave a gap of 189 ms and a peak of 676 ms. The run led to these changes:

| Finding | Change | In the second run |
|---|---|---|
| Exports and the change feed | [Readers at scale](readers-at-scale.md) | 490 ms with the readers, and 1.9 GB exported in 30 s; subscribers keep up |
| While a rank copy was replaced, the p99 of single seconds rose to 1,130 ms. The twin's batches queued behind 4 MiB of reads. | 96 KiB outstanding (`020a0ec`) | At most 573 ms |
| A log node that resumed from a pause caused a gap of 1.5 s, and of 2.1 s on 168 machines. There was no election. It is an inner node of the announcement tree, and was catching up. | Its children return after 15 s (`1bd2070`) | 217 ms |

The rebuild was absent from the second run too, so the last two gains are not each change's alone. **Wrong guess:** restarting one of
the rebuild's hosts would end it. It started again, and 13 or more healthy nodes were marked slow.

A third checkpoint holder on the idle storage nodes would spare the twin the transfer, and make `redundancy` full in about 25 s. It
would cost one copy of each rank worker 4 MB/s at all times, with p99 only 20 ms under its target, and was [built later](checkpoint-mirrors.md).

## 168 machines, a rescale (`020a0ec`)

[The entry on rescales](background-rescale.md) has the result. The upload ended at 97%, for the reason below, so the run could not be compared with the
reference. Its log nodes had five replicas each. When one froze, copying those at 20 MiB/s each saturated the others, and p99 rose to 2.5 s, with the shadow's load included. That rate is
per replica and should be per node.

## 400 machines, second run (`1bd2070`)

[The manual](../docs/performance.md) has its figures. The default layout refused the last 3% of its own initial load: admission had begun to charge
the base group alone with 100 bytes per edge. The three metadata nodes were restarted with the fix of `f8bb7ad`, and the upload resumed. The load's
time in the manual is therefore that of the first run; here epoch 0 took 286 s.

The stream consisted of consecutive runs: 25 s without extras, the change feed, three scenarios, 350 s with the faults, and the readers. The pauses between
them left 5% of the window empty. Four nodes were marked slow without an injected fault, and their copies were replaced.

## 400 machines, third run (`c8560ed`)

[The manual](../docs/performance.md) has its figures. Epochs 6,100, 10,400 and 13,500 equal the reference. One run of 1,030 s held the steady state and the faults.
It followed a rehearsal on 48 machines, where a rank copy took 90 s to replace: 1 s to start on its mirror, 31 s to restore, and the rest to catch up.

| Against the second run | Second | Third | Cause |
|---|---|---|---|
| Epoch 0 | 286 s | 200 s, and 181 s in the fourth run | [The cold load](cold-load.md) |
| `bot-tree` | 1,737 ms | 569 ms | [The forest](worst-day-scenarios.md) |
| Freshness p99 | 477 ms over 84 s | 496 ms over 300 s | The machines differ |
| Point query p99 | 34 ms | 42 ms | The adaptive hedge showed no gain. The fourth run had 36 to 38 ms without mirrors, and 30 ms without checkpoints too. |
| Acknowledgement p99 | 13 ms | 28 ms | Not isolated. The fourth run had 25 to 41 ms without mirrors, and 15 ms without checkpoints too. |
| A new rank copy | Up to 142 s | At most 96 s | Mirrors. The next fault hid the exact time. |

So mirrors do not reach 60 s. They stay, because they shorten the time with one copy, and their cost did not show beyond the noise between clusters.
The 2.1 to 2.4 GB of a rank worker's runs take 29 to 34 s to restore, which only a smaller checkpoint or a restored standby can cut. A base copy that
only its twin supplied took 20 s to fetch early in the run, and 98 s beside a log repair.

Four nodes were marked slow without an injected fault. `redundancy` also read `degraded` for up to 2 s about twice a minute. Rank nodes were above
the memory at which input is refused until a few seconds after the load's first checkpoint.

Two faults were found. Their fixes ran only on 40 machines:

- A log leader with a slow disk kept its leadership, and the p99 of that minute was 897 ms. See [slow disks](slow-disks.md).
- All nodes were then killed within 2 s and restarted. The metadata leader outlived 67 of them, and moved their workers to log nodes. The moves continued after
  the nodes had returned, and freshness was 639 ms at p50 and 938 ms at p99 for the 80 s measured. That spoiled the intended comparison without mirrors.
  With `8261065` and 60 million edges, 14 of 24 compute nodes were killed for 5 s, among them both copies of some workers. Completion paused for 6.9 s, freshness was normal
  10 s after the kill, `redundancy` was full after 19 s, and the last epoch equals the reference. One copy still ended on a log node, and two partitions moved.

## 400 machines, fourth run (`c8560ed`, without mirrors)

The same machines loaded the graph of `merge-split`, with 1.955 billion edges in all, for that scenario and [a rescale](background-rescale.md).
Its second core adds hops to every epoch. Epochs 600 and 4,300 equal the reference.

| Seconds | Condition | p50 / p99, ms |
|---|---|---|
| 10 | Just after the load, with rank nodes at their memory limit | 1,138 / 4,882 |
| 40 | Merging and splitting | 417 / 622 |
| 130 | Early admissions, and three nodes marked slow | 479 / 690 |
| 120 | Admissions | 1,728 / 4,882 |
| 140 | Late admissions; 81 million events were refused | 7,962 / 17,563 |
| 55 | After the rescale | 475 / 614 |
| 30 | No checkpoints, after a pause of the stream | 426 / 516 |
