# Readers on 400 machines

## Problem

The full load ran on 400 one-core machines: 2 billion edges, 64 base workers, and a query to one worker at 17 ms p50 and 40 ms p99.
Two things that worked on one machine failed there.

- Three subscribers to the change feed got 6 epochs a second, and fell 18 s behind in 40 s.
- 64 bulk readers exported no byte in 45 s. They started a rebuild on all storage nodes, each sending 15 to 44 MB/s. Freshness p99 rose
  from 481 to 590 ms, acknowledgement p99 from 12 to 107 ms and more, and point query p99 from 42 to 140 ms.

## The change feed

An epoch took six sequential fan-outs, each as slow as its slowest worker: the changes, the communities' previous sizes, and the search
for the accounts of splits, 16 workers at a time. The next epoch started only afterwards, and each subscribing node asked separately.

| Change | Effect |
|---|---|
| Search 64 workers at a time | Four waves become one |
| The first reply has the previous sizes of the communities that changed | The second fan-out is needed only for a community whose totals stayed equal |
| Read up to seven epochs ahead of a sequential reader | The rate no longer depends on the latency, also for `gyre kafka-sink` |
| One storage node asks the workers for the cluster | At most two requests per worker and epoch instead of three per subscribing node, for one more hop |

Several epochs per request would save more packets, but only by delaying a subscriber that keeps up. The search stays a second
round trip, because a worker cannot know which communities lost members elsewhere.

Development builds from before and after ran at the same time on one machine, at a load average near 100 or above. Its loopback has no
latency, so neither fell behind. With 64 workers the delay was p50 6 and 8 ms and p99 80 and 69 ms, one run each. With 32 workers, a reader
that was behind got 100 epochs in 2.6, 1.5 and 2.0 s before, and in 0.87, 0.82 and 0.77 s after. The changes were not timed separately.

## Exports

The guess was a request that had outlived its epoch. The cause was the design: an export that was estimated at over 35 s went to a rebuild
at once, and at this size every export is. Only the last option was built.

| Option | Verdict |
|---|---|
| Keep the undo logs until the export ends | 30 minutes of rank changes, and a read costs in proportion to its age |
| Start on the workers, and continue from a rebuild | Still a rebuild, and minutes without a byte |
| Spool to the serving node's disk | One core cannot receive 2 billion edges in 35 s |
| The serving node has each page copied | 30,000 or more requests from one core within seconds |
| **Each worker copies its encoded pages for one request** | The handler answers `Unfinished` after each page, and the worker requeues the query within the exports' share |

The copy costs memory, so there are at most three, and one stops at 72% of the node's limit. It is lost with its worker.

Three workers had 30 million edges each, as at the full load, in a development build on a busy machine. Before, the export got 202. After, under
20,000 events/s, its first byte came in 0.12 s and all 3.6 GB in 49 s. The copy took 12 s of the 35, and 130 to 200 MB per worker.
Prefetching and borrowing the lists gave 11.7 s, and was dropped: a profile then showed 60% of the time in serializing byte by byte.

## Rebuilds

Niceness covers only a rebuild's worker. Its reads run on the Log service's thread, and its batches on the network thread, in bursts of
up to 4 MiB per neighbor. Both are now spaced to 12 MiB/s per core. That is one message every 21 ms, at an estimated 2 ms each.
A rebuild of this size will take up to three or four times as long. The rate was not tuned on real machines.

## Point queries

| Step | Hops and timers |
|---|---|
| Confirm `latest` | Up the tree of two or three levels, to the relaying follower and the leader, and back: 6 to 8 hops, and up to 5 ms |
| Meanwhile, ask the worker for the last announced epoch | 4 hops through a relay, the worker's current task, and a hedge after 20 ms |
| The size of a small community | The same again |
| If an epoch completed meanwhile, as for 10 to 15% of the queries | The worker again, after the confirmation |

The last row makes up the tail. That second query now starts at the announcement, which saves between nothing and the rest of the
confirmation. The gain was not measured. Asking for the next epoch in advance would save it all, but the waiting queries would use up the hedges.
