# The graph store: handles instead of ids

## The problem

The budget is 32 to 64 resident bytes per edge for everything, and communities, rank and the follower
queries all need the edges, in both directions, as of several epochs at once. Ids are sparse 64-bit values.

## Options

These were compared by arithmetic before any code existed; only the last was built.

| Neighbor lists hold | Bytes per edge | A rank message | Cost |
|---|---|---|---|
| Ids | 16 plus slack | 9 bytes and a hash look-up, so two or three dependent cache misses | None |
| Ids, and handles for rank | 20 plus slack | 4 to 5 bytes, one miss | One more round |
| **Handles** | 8 plus slack | 4 to 5 bytes, one miss | One more round; follower pages need a second request and are not sorted by id across pages |

The starting design forbade sending local indexes, because a restore renumbers them. Making the assignment
a deterministic function of the input and checkpointing it removes that objection.

## What determinism required

- **One operator assigns indexes.** The first sketch routed an event source → target → source and assigned
  indexes in the first two steps. Step 1 of epoch e+1 can run before or after step 2 of epoch e, so the
  numbering would have depended on timing. Now the event goes to both accounts at once, and each sends its
  handle to the other. That is 60 bytes per event instead of 48, and it finishes a round earlier.
- **An index is released by epoch number,** 728 epochs after the account's last event, not when an epoch
  retires. The smallest free index is reused first, so the free list needs no checkpoint.
- **Events carry their partition.** A load is decoded over many rounds, which interleaves the partitions.
  "Last event wins" is restored by a stable sort on (account, neighbor, partition). For the same reason an
  unfollow of an unknown account cannot be dropped early: a follow from a lower partition may still come.

## Pairing by order

On real machines a byte costs CPU on both sides, and the two rounds above were 62 of the 108 bytes per edge and hop
of a cold load, with four hash look-ups per edge.

| Protocol | Bytes per edge and hop | Rounds |
|---|---|---|
| Both ids to both workers, then an id and a handle back | 62 | 2 |
| Look up handles from the decoding worker, then send handles (arithmetic) | 56 | 3 |
| Source, target, source (arithmetic; two operators would assign indexes) | 42 | 3 |
| **Each worker gets only its own id and the peer's number; handles return in event order** | 23 | 2 |

The last row relies on the runtime's ordering: two workers see their common events in the same order, so the reply
needs no key. Together with 8-byte events in buckets of 4,096 accounts, a load of 40 million edges on a 4×2 grid went
from 675 to 430 MB and from 8.5 to 6.3 s of CPU per worker (one run each). A real cluster's peak fell from about 90
to 60–76 bytes per edge.

## Handle layout

The worker was first in the high bits, to group a sorted list by destination. Nothing used the grouping.
With the worker in the low bits the high bits are zero, which left room for the difference in a 4-byte rank
message and made the gaps in checkpointed lists smaller: the first checkpoint of graph and rank went from
40.7 to 35.3 MB per 5 million edges.

## Checkpoints as blocks and a log

One record per changed mass would be about 500,000 records per worker every 3 seconds, each sorted, merged
and replicated: as much work as computing them. A periodic full snapshot would be a 35 MB spike.
`RollingSnapshot` writes one log record per array and rewrites blocks in rotation. Changes are assignments,
so replaying a log over a block that already has it is harmless, and blocks need no version.

The rewrite ratio is 1 for masses, whose log replays as fast as a block, and 8 for edges, whose replay
needs a sort. Encoding those blocks is 0.8% of the job's CPU at the standard load and 2.3% at ten times that.

Restoring 5 million edges after 3,000 epochs, from memory, on a busy machine, three times: graph and rank
50 MB in 0.24 to 0.45 s; the whole job 80 MB in 0.68 to 1.03 s.

## Hubs

A list was first one sorted slice whatever its length, edited in one pass per epoch. The `celebrity` scenario
did not expose the cost, because its new followers have the highest handles and go to the end. The top account
at 2 billion edges does: 5 million followers, with about 560 follows and 190 unfollows per epoch at random
positions. Time per epoch for that one list, three runs of 600 epochs on a busy machine:

| Version | Mean, ms | Slowest, ms |
|---|---|---|
| Edit the slice in every epoch | 7.2 to 12.4 | 10 to 16 |
| Collect changes in a side list, and merge at 1/32 of the length | 4.1 to 4.3 | 345 to 365 |
| The same, with exponential instead of binary search in the merge | 2.1 to 3.2 | 27 to 40 |

The second row would have been worse than the first for p99 freshness: 156,000 changes each took three binary
searches through 20 MB. An ordinary worker's whole epoch is about 4 ms, so the first row tripled one worker's load.
In the `celebrity` scenario at 40 million edges, the hub's worker used 1.4 times the median CPU of the 8. A third
of the excess was page faults: every move of the growing list freed enough to compact all lists. Lists above 65,536
entries now grow in steps of a third or a half.
Chunked lists would remove the remaining spike, at the price of a second representation for every reader.

## Which hubs to split

The plan was to split every hub. Measuring first showed that the direction matters. The figures are the busiest
worker over the mean during the scenario's surge, at 40 million edges in the job benchmark.

| Scenario, workers | CPU | Bytes sent | Heap at the end |
|---|---|---|---|
| Standard, 32 and 128 | 1.03–1.11 | 1.04–1.19 | 1.04, 1.07 |
| `bulk-follower`, 32 | 1.55 → 1.25 | 3.67 → 1.46 | 1.10 → 1.11 |
| `bulk-follower`, 128 | 1.49 → 1.23 | 9.39 → 2.22 | 1.42 → 1.44 |
| `celebrity`, 32 | 1.39 → 1.47 | 2.14 → 1.76 | 1.25 → 1.25 |
| `celebrity`, 128 | 1.43 → 1.53 | 4.46 → 2.91 | 1.98 → 1.95 |

"After" includes mirrors, pairing by order and the packed rank messages, which landed together. CPU includes
thread wake-ups, which flatter the ratio at 128 workers.

An out-neighbor list is read in each of 30 iterations, so its hub got mirrors. They need no checkpoint, because the
follower lists hold the same edges, and no extra round, because their changes travel with the edge count. A follower
list is touched once per change. Splitting it would need every decoder to agree on the set of hubs, and every
reader to gather a degree, for a ratio that passes 2 only in bytes and only when a worker holds 300,000 edges, a
sixteenth of the intended size. It stays whole.

## Mass deletion

Deleting a fifth of the edges in five epochs took 5 s in the job benchmark and 13 s on a cluster. The operators were
not the cause: the events take longer to arrive than they are scheduled to, the timer cuts them into up to 16 epochs, and an epoch that
changes a few percent of the edges changes most shares in every iteration. Holding the epoch open while both it and
the backlog are large gave 6.8 s, against a cold load of 13.5 s. The condition on the open epoch keeps the rule out
of a recovery, where the backlog is large but the new epochs are small and should overlap it.

The heap went from 27.3 to 38.8 bytes per edge and back to 31.8 once the history had expired, against 30.3 without
the deletion: more memory for fewer edges. Rank kept the working buffers of its largest epochs. Now that it frees
those, the heap ends at 26.1 against 27.0. (Other changes lowered both figures in between.)

## Reading as of an older epoch

A list's header first named only the epoch of its newest change, and a read found the change by binary search in
that epoch. With 8 epochs of a mass deletion in flight, those searches were 20% of a real cluster's CPU. A link now
holds the position too, for 0.4 bytes per edge. The scenario's p99 freshness went from 9.3 to 8.8 s, in one run each;
the first page faults of its buffers are now the largest item, at 12%.

## Measured memory

Heap in use at 5 million edges per worker, before links held positions: graph and rank take 20.4 bytes per edge after the load, 22 in
the standard stream and 27 at ten times its rate, where the history grows. The whole job takes 24 after the
load and 35 with a full trending window.

Over 36,000 epochs at 10/10/80 (5 million edges, 2 workers), the heap stayed at 38.9 to 39.3 bytes per edge
and the checkpoints at 43 to 45 kB per worker and epoch.

Resident memory in the in-process benchmark was misleading (64 bytes per edge for graph and rank alone),
because the allocator kept the benchmark's freed input. The benchmark now counts allocations. One real node
with 8 workers and 40 million edges was resident at 47 to 54 bytes per edge, with a peak of 64 during the load.
