# Old epochs, pins and pruning

The first half describes the rebuild on one node, whose last commit is `4a9175d`.
[The distributed rebuild](#the-distributed-rebuild) replaced it, and now [runs as a deployment](rebuilds-as-deployments.md).

## Problem

Workers keep about 364 epochs, which is 36 seconds. Any older query got 503 forever, which breaks the promise
that a complete result never disappears. `retention.max_age` was parsed and ignored. The log could already
delete segments below `oldest_epoch`, but doing so would have removed the only copy of the graph from which a
retained epoch could be rebuilt.

## Rebuilding

Only the chosen option was built. The others were rejected by reasoning, without measurements.

| Option | Verdict |
|---|---|
| Replay every epoch on a private worker | Fully generic, but a day is 864,000 epochs of up to 30 rank iterations each |
| Feed the raw log in a few large epochs | Memory follows the churn, because operators keep the previous values of recent epochs |
| Answer from `gyre-reference` | Needs a second implementation of every query, and the reference would stop being independent |
| Keep old checkpoints and replay from one on all workers | Scales with the cluster, but needs a second dataflow on every node and copies of large state |
| **Compact the input, then run one epoch on one local worker** | Cost follows the data. The job's operators and query handlers are reused unchanged. |

The job supplies only the compaction (`InputFolding`). Two things depend on earlier epochs. `units_per_seed`
has hysteresis, so it is pinned to the stored summary's value. The trending window is applied while compacting.

One trap: the cursor of a neighbor listing is a vertex handle, and a replica assigns other handles than the
workers. A listing that crossed the switch would have skipped or repeated rows silently. Replica cursors now
carry a tag, and a worker cursor that has expired gets 409.

The price is that the graph must fit on one node. At the standard 20 edges per account the estimate is about
145 bytes per edge, so 2 billion edges would need about 290 GB. A distributed rebuild is the missing piece.

## Snapshots

A snapshot must be as durable as the log that it replaces. Files beside the log would need their own
replication, repair and moves. Appending the snapshot **to the log**, as batches without events, gets all
three from existing code; the worker feed and `GET /v1/events` each skip such batches in one line. The costs are
that one partition holds the whole snapshot, and that with manual sealing it waits for the next seal.

The log's deletion point is the committed snapshot, no longer `oldest_epoch`. The snapshot is committed only after
it has been read back and has reproduced a stored summary. So a graph that no node can rebuild is never
deleted from the log either. That keeps the data, but such a cluster cannot free log space.

## Measurements

Three nodes with one worker each, and a spare that received the query, so that its memory shows only the rebuild.
These are single runs of a **development build** (`opt-level = 1`) on a 32-core machine at a load average of 50 to
108. The rebuild thread was set back to niceness 0. Wall times mostly show the other load, so compare the
thread's CPU time. Run A has a B-tree in the compactor and the first estimate; run B has a hash set and the
final estimate, and also includes unrelated commits.

| Input | CPU s, A | CPU s, B | Wall s, A / B | Peak MiB, A / B | Estimate MiB, A / B |
|---|---|---|---|---|---|
| 10,100 edges, 1,000 events | 0.05 | 0.01 | 0.07 / 0.11 | 16 / 13 | 17 / 17 |
| 1M edges | 2.4 | 1.7 | 2.5 / 10 | 98 / 93 | 141 / 153 |
| 10M edges, 225,000 events | 35 | 22 | 36 / 112 | 682 / 575 | 1,326 / 1,462 |
| 1M edges, 2M messages in the window | 5.3 | 4.2 | 8.7 / 6.4 | 484 / 478 | 692 / 941 |
| 100,000 edges, 1M events of `unique-topics` | 7.9 | 4.1 | 8.1 / 30 | 903 / 667 | **715** / 1,003 |
| A binary tree of 2M accounts | 33 | 28 | 33 / 120 | 2,642 / 2,591 | **1,427** / 2,899 |

A point query of a rebuilt epoch took 2 to 11 ms from Python, with a new connection each time.

- My first estimate was too low in two of six cases (bold). I had guessed 640 bytes per account, and the tree
  needs 1,385. The final constants were fitted to these same six inputs, so another shape may exceed them.
- With the B-tree, reading took 20 of the 36 seconds at 10M edges. The hash set's gain cannot be separated from
  the noise: `unique-topics` hardly uses it and still halved.
- At niceness 10 on this overloaded machine, `unique-topics` took 62 s, and the two largest inputs did not finish
  within the experiment's limits of 100 and 200 s. That is the intended priority, but a saturated node rebuilds slowly.
- The first memory limit was a fixed 1 GiB. It refused 10M edges on a 125 GiB machine and ignored how full a small
  node was. It now follows the node's memory limit.

Not measured: a release build, the effect of a rebuild or a snapshot on freshness, and a snapshot of more than
300,000 edges.

# The distributed rebuild

## Problem

By the estimate above, 2 billion edges needed 290 GB on one node, and the machines have 4 GiB. Every old query got
507, and the log could never be freed, because a snapshot was verified by the same rebuild.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Keep old checkpoints, and replay from one on a second set of workers | Generic and quick to start. But each kept checkpoint is the whole state twice over on small disks, and between two of them the replay runs no faster than the live job. |
| Feed the raw log to the job in a few large epochs | Merging epochs breaks the order (epoch, partition), and memory follows the churn |
| Every host reads the whole log and keeps its own keys | No shuffle, but 265 hosts read the log 265 times |
| Shuffle events tagged with their position, and let the greatest win | Needs no order, but needs a tombstone for every edge ever deleted |
| A second set of `Worker` services with subscriptions, checkpoints and recovery | A rebuild would survive a failure, at the price of a second placement in the view. Restarting is enough. |
| **Shuffle in steps with a watermark, then run one epoch on a grid of its own** | Memory follows the final graph, divided by the hosts |

The shards talk through plain calls between gateways, with no retransmission: any loss fails the rebuild. The
coordinator keeps nothing durable. That kept the whole feature out of the view, the controller and the simulator; the
cost is that the simulator does not exercise it, so it was checked with real processes instead (below).

Users' jobs cannot be folded, so the same shards can also replay every epoch on the cluster's own grid. That is the
slow option rejected at the top, and the only one that needs nothing from the job. Old checkpoints are the way to
bound its time and to let such a job free its log; that is not built.

## Memory: measured instead of estimated

The six fitted constants had been wrong twice, and a user's job has none. A shard now compares the node's resident
memory with its value at the start. Two mistakes in that, both found by reading:

- The budget ended at the point where input is refused, while finished replicas are dropped at 95% of that point. A
  rebuild could succeed, be dropped and start again forever. Both now use the lower point.
- The allocator's periodic purge was removed at the same time, for the live job's sake. A stopped shard would then
  have stayed resident and shrunk the next budget. A shard now purges when it finishes and when it ends.

30 million edges with 5.4 million messages, which is the standard load's full window, peaked at 610 to 660 MB above
idle on each of 4 spares: 85 bytes per edge, against the old estimate of 145 before messages. Extrapolated, 2 billion
edges are 170 GB, or 640 MB on each of 265 nodes without workers. That size has not been run.

## Exports outlived their epoch

Going through the requests at the full size showed a second gap. Workers drop an epoch after 35 s, and an export ran
at 1.1 µs per account, so any export of more than about 30 million accounts aborted midway, every time. Switching to
a replica in mid-stream would need the set of rows already sent, because a replica partitions differently. Instead the
server predicts the duration and uses a replica from the start. `latest` must then redirect to a number, or each retry
would queue another rebuild.

## Measurements

`benchmarks/time_history.py` at 40 million edges, with eight nodes and the clients on 8 cores. One run each, while
other cores of the machine were compiling. Freshness without a request was p50 93 and 99 ms.

| Request | First version | Change | After | Freshness p50, before / after |
|---|---|---|---|---|
| Export of results | 2.3 s | Four workers at a time instead of one | 0.8 s | 137 / 150 ms |
| One account's events | 2.7 s | Filter at the leaders, and skip batches without allocating | 1.5 s | 104 / 104 ms |
| Rebuild | 24 s | None of its own; the cold load got cheaper | 17 s | 126 / 120 ms |
| Export of edges, with its rebuild | 31 s | Four workers at a time | 42 s | 118 / 147 ms |
| Snapshot | 37 s | None of its own | 45 s | 118 / 122 ms |

The last two rows got slower, and I did not find out why. The snapshot's code did not change, so the noise between
these runs is at least 20%. The filter's real gain is not visible on one machine: the log no longer passes through the
serving node, which at 2 billion edges would be 34 GB over an 87 MB/s link.

- 60 spares as processes on one overloaded machine rebuilt 10 million edges in 13 s, wrote and verified a snapshot in
  12 s, and gave the same export from the workers, from the log and from the snapshot.
- Six nodes ran for 270 s under load with `max_age` and a pin, through 9 kills and 7 pauses, biased toward the
  coordinator. 140 exports of old epochs equaled those taken while the epochs were recent. 16 rebuilds were interrupted
  and 60 replicas lost; the longest wait for an answer was 30 s.

## Left as it is

- A page of members scans every worker's accounts: 10 ms at 250,000 accounts per worker. A cursor by vertex handle
  would cost only the page, but would expire with the workers after 35 s, which the cursor by id does not.
- A subscription with `accounts` that falls 300 epochs behind needs a rebuild per epoch and never catches up.
