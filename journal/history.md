# Old epochs, pins and pruning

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
