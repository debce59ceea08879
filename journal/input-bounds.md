# Bounding what accepted input can cost

The log is replayed, so one epoch that does not fit stops the job for good. All cluster figures are single runs of a
debug build, with three nodes of two workers each, on a machine with a load average of 50 to 220.

## Trending moves

One follow moves all mentions of an author, and an expiry needs no input, so admission cannot bound either.

| Case | Before | After |
|---|---|---|
| 20 million mentions of 64 topics, one follow; 2 GiB limit | Stalled, reported as `slow_machine` | 9 s; no node rose above its 470 MiB from the load |
| 992,000 topics of 256 bytes, 16 moves | Stalled at a limit of 3,000 MiB | 92 s; peak 909 MiB |

Three changes did it.

1. **Parts.** A worker sends 4 MiB of changes per round, and counts apply them as they arrive. My first version then weighed a
   renamed cluster's checksum after the changes instead of before. The stored clusters and the generator both caught the wrong digest.
2. **A count that comes and goes leaves no checkpoint entry.** Each move used to add two per topic, which is how a delta passed 4 GiB.
   With these two changes the second case completed, at 1,892 MiB.
3. **Small communities are spread by topic too.** Their counts lay on the owner of their name, so a merge collected them on one
   worker. The price is that `lists` keeps each worker's partial list.

A move still takes time in proportion to the author's mentions. A group of its own for a prolific author would make it constant, but a
thousand authors just below that threshold would still need the parts. I did not build it.

On a load of messages only (15,000 per epoch, two workers, release build), the new log of changed counts first cost about 13%:
an update loaded its 56-byte entry, where the old code had only stored to it. With the counts in an array of their own, five runs
took 6.4 to 9.1 ms of processor time per epoch (median 7.6), against 6.2 to 8.5 (8.0) before all changes.

## Admission

Edges with 3-byte ids need the same memory as others in a third of the bytes, so an event now counts as at least 15 bytes. Every
partition could also take a batch as large as the whole budget at the same moment. Limiting a batch to its partition's share would
refuse ordinary batches on small nodes, so larger ones reserve their bytes with one arbiter. Of eight concurrent chains of 1.15 million
edges under 1.5 GiB, one was accepted, and peaked at 825 MiB.

The bound is not tight. Small and large batches have a budget each, the initial load is charged at a typical cost, and an epoch that is
sealed on request may hold the whole budget in every partition.

## Summaries

A summary has up to `top_k`² topics: 260 MB at 1,000. Messages and caches were bounded by count, so eight summaries of 14 MB stopped a node.

| Option | Verdict |
|---|---|
| Raise the record limit | Heartbeats queue behind the summary, and every epoch writes it to three disks |
| Cut the lists at a byte budget | Keeps the setting, but the result is no longer the specified one |
| Limit `top_k` to 100 in new clusters, and bound lists of summaries by bytes | Chosen |

An older cluster keeps its value. It completed a stream with 14 MB summaries; at 72 MB its worker 0 stops with an explanation.

## Running out anyway

A worker that waited for one large allocation left its node far below the limit. The node was marked slow, and its workers moved onto
equally full ones. Nodes now report the awaited bytes, and a worker moves only where the limit per worker is larger. A waiting thread cannot
be stopped, because an allocator must not unwind, so its node replaces its process. A load of 800,000 pairs that stalls under 256 MiB completes
after one node joins. One node peaked at 104% of its limit in one such run; I did not find which allocation passed the guard.

## The first checkpoint

The limit of two unsaved checkpoints ignored their sizes. After a load of 1.5 million pairs, with a checkpoint every 500 ms, the longest pause
fell from 12.0 s to 1.9 s once small deltas could queue behind the large one.

## The generator

Under 256 MiB, two of four runs of 25 episodes stalled, both in moves of many distinct topics. A counting allocator showed about 150 MiB
live of 240 resident. Retained batches could take 64 MiB per node, and only a worker's own thread can release the pages that the store's thread has
freed. With both changed, the peak of a merge of 625 authors fell from 254 to 209 MiB; I did not separate the two. One author with 448,000 topics
still stalled, and completed at 165 MiB once small communities were spread. The same 100 episodes and 40 new ones then passed.

It uses the default `top_k`. The history of lists grows with that setting, and admission does not charge for it.
