# The fixed cost of a batch

## Problem

HTTP and the log took 3.9 µs per event at 93,750 events/s in 300 batches a second, and the aim was 0.8. About half is in the kernel, and the largest items are wakeups. A batch caused 15
context switches of log threads and 8 of HTTP threads.

## Measurements

Thread CPU time in ns per event, over 10 s: three nodes of two workers, six producers, 62 queries/s, six subscribers. The rows ran side by side, once, on a machine with a load
average of 23. `gyre bench` still has a producer per worker, so the load is the same.

| Build | Log | HTTP, with queries | Acknowledgement p50 / p99 |
|---|---|---|---|
| Before: six partitions | 3,477 | 3,082 | 10.6 / 38 ms |
| **Three partitions, group commit, large appends written once** | 2,578 | 2,442 | 10.9 / 39 ms |
| The same with one HTTP thread | 2,596 | 1,967 | 10.9 / 40 ms |
| The same with one partition | 1,785 | 1,694 | 15.7 / 39 ms |

The changes of the second row were not measured apart, and it also has a new exchange between workers. The aim is missed: it would be 250 µs per batch, and three syncs alone take that. At 562,500 events/s on six nodes, the sum went from 1.54 to
1.48 µs, and acknowledgements from 4.4 / 20 to 8.0 / 30 ms.

## Decisions

- **Group commit.** A fixed delay would limit a client that waits for each receipt to 125 batches a second. So a batch waits only if the node has other active producers, and at most half
  of its producer's own interval. Two producers per node can halve the commits at best; many small ones should gain more.
- **A partition per node.** Fewer are cheaper, but one node would then receive, store and decode several nodes' input. A single node keeps one per worker, since it sends no messages.
  The view had inferred the base workers from the partitions, which sent queries to the wrong workers until it got a field of its own.
- **Local reads.** A worker without a partition read a whole one for its seals, and a second copy read from the leader what its own node stored. The leader now sends seals and the last
  entry's term. Broadcasting the commit index would need as many messages, and a timeout for a lagging follower.
- **One HTTP thread** was rejected. With 1,000 queries/s and 100 subscribers it saved 22%, but query p99 rose from 45 to 54 ms, and a node at the full load also decrypts 30 MB/s.

Queries and subscribers are unchanged. 940 more queries/s and 94 more subscribers cost 0.46 cores of HTTP and 0.15 of control, which is 0.4 µs per event at the full load.
