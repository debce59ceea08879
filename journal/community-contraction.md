# Communities: a contraction only while the forest would be too large

All figures were **counted on one machine** of 32 cores, at a load average of 30 to 150, with `experiments/communities` and the forest on
its own worker. Each is from one run unless it lists more. Rounds and heap bytes repeat; CPU times vary by up to a half.

## The problem

[The forest](community-forest.md#a-graph-without-a-giant-component) held every account outside the cores on one worker. 20 million accounts in pairs peaked
at 5.8 GB there and at 3.9 GB on base worker 0, which relays for it. More machines did not help.

Admission assumed that input spreads over the workers. On 16 base workers and a forest, one process each with a limit of 256 MiB, 32 connections
sent pairs. They stalled the cluster after 800,000 edges, on base worker 0 and not on the forest's node as we had expected.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Pack the forest's accounts | About 50 bytes instead of 136, by its layout. The limit remains. |
| Shard the forest by component | One long chain is still on one worker, and so are the merges of a load. The directory of shards needs about six rounds in which epochs cannot overlap. |
| Finish only small components on the base workers | A chain passes through. |
| Go back to the contraction of 0.1.0 | 7 to 14 more rounds in every epoch of the standard load. |
| **Contract, level by level, only until the remainder fits the forest** | |

The forest removes the deep levels that made the old contraction slow, and the standard graph needs no level at all. Its remainder had a sum of degrees
of 16,916 at 40 million edges and 85,666 at 200 million, or 1/4,700 of the total. The limit is 1/32 of a base worker's share, so a large standard graph is
contracted only on more than 146 base workers.

## Memory

20 million accounts. Heap MB, with the checkpoint that the driver keeps.

| Graph | Design | Base workers | Rounds | All workers | Busiest worker | Its peak in the load | Its CPU seconds for the load |
|---|---|---|---|---|---|---|---|
| Pairs | Forest | 16 | 23 | 11,047 | 2,718 | 5,805 | 55 |
| Pairs | Contraction | 16 | 27 | 14,233 | 891 | 1,443 | 16 |
| Pairs | Contraction | 64 | 27 | 14,263 | 224 | 361 | 3.4 |
| Chain | Forest, with parts | 16 | 23 | 11,252 | 3,531 | 6,276 | 62 |
| Chain | Contraction | 16 | 48 | 20,345 | 1,272 | 2,018 | 22 |
| Chain | Contraction | 64 | 48 | 20,372 | 319 | 507 | 5.2 |
| Mesh | Contraction | 16 | 45 | 21,964 | 1,374 | 2,222 | 27 |

The digests of each graph agree. The busiest worker now shrinks in proportion to the cluster, **but the total grew** by 29% for pairs and 81% for a chain.
A sparse random graph of 10 million edges and as many ids went from 39 to 43 rounds, with the same peak.

The standard stream at ten times its rate keeps its 15 rounds. It sends 415 instead of 413 kB, and took 34, 44 and 51 ms of CPU per epoch against 36, 40 and 44
in alternating runs.

## Each change by itself

- **Parts** of 131,072 records, into and out of the forest. With the contraction off, the next highest peak after the forest's was 1,576 MB on the chain. It had been 3,943 MB on the pairs.
- **A limit of 2^18 instead of 2^20.** Starting the contraction moves the whole remainder in one epoch, which no admission foresees. At 2^20 and without parts that stalled worker 0
  under 256 MiB, even with the new admission rule.
- **A quarter of that where the forest shares the base group.** At 2^18, two tests that fill three nodes of 256 MiB with pairs passed once and stalled once each, probably
  at the start of the contraction. At 2^16 they passed 12 of 12 runs.
- **A wrong guess: that a node with an edge to a core should join that core's vertex at once.** One toggled edge then pulled a tree in and out, a step per level:
  `bot-tree` relabeled 151,000 accounts per epoch on average, and the heap grew to 9 GB. Now contacts are only counted, and a node that is large for its degree stays in place.
  Together these two changes gave 6,400.
- **A core for an isolated hub at 65,536 edges instead of 262,144.** With the lower limit, the star of `rival-hub` was contracted first and got its core afterwards: 33 rounds and
  436 ms. It now takes 23 rounds and 122 ms. The price is that a smaller star adds a core's 8 rounds.

## Scenarios

40 million edges, 16 base workers, 480 epochs. At this size the limit is 2^18; at 2 billion edges on 64 workers it is 1.9 million, and `mesh` and `bot-tree` stay in the forest.

| Scenario | Most rounds, before / after | Worst epoch of the busiest worker, CPU ms |
|---|---|---|
| `chain` | 15 / 15 | 183 / 112, and 157 in another run |
| `tree` | 15 / 15 | 153 / 166 |
| `mesh` | 15 / 22 | 159 / 58 |
| `bot-tree` | 15 / 25 | 817 / 363, and 279 in another run |
| `rival-hub` | 23 / 23 | 459 / 146 |
| `celebrity` | 15 / 15 | 82 / 27 |
| `mass-deletion` | 16 / 16 | 166 / 159 |
| `merge-split` | 23 / 23 | 24 / 26 |

Only `mesh`, `bot-tree` and `rival-hub` do different work; the other differences are noise. A profile of the forest on a chain was flat, apart from page faults.

## Admission

While a node that hosts worker 0 or a group of one worker has less headroom than the forest can still take, the budget assumes that input meets on that node.
Applying that always would have cut the budget of a 4 GiB cluster to about 80 MB in all.

With the old 160 bytes per input byte, the flood above then completed in 6 of 8 runs, counting two at 512 MiB. In both stalls the base nodes were at 200 MiB or more, and worker 0 stalled first. Between
the two limits, pairs took 2,700 resident bytes per edge, more than the assumed 2,400, so the assumption is now 3,000. Six further floods at 256 MiB all completed.

## The start on few workers

No admission foresees the start of the contraction, so it must fit between 80% of the memory limit, where input is refused, and 93%, where workers pause.
Three nodes of one worker each held a dense graph of 20 million edges, and got 10,000 isolated pairs per step. Resident MiB, one run each.

| Threshold | Pairs at the start | Before it | Rise in that step |
|---|---|---|---|
| 1/32 of a worker's share, here 1/96 of all degrees | 210,000 | 445, 371, 370 | 162, 108, 117 |
| At most 1/1,024 of all degrees, here the minimum of 65,536 | 40,000 | 333, 312, 310 | 10, 15, 11 |

A rise of 30% does not fit, and it does not shrink with the size of the machines, because the threshold grows with the graph. It is about 800 bytes per degree
against 18 for the dense graph, so 1/1,024 gives 4%. Nothing changes from 32 base workers on. The forest's node took 120 bytes per degree more than the others.
By arithmetic that still exceeds the margin where the forest shares a one-core machine with one of 20 or more base workers, which no planned layout with groups does.

The pause itself was not reproduced. Under a limit of 640 MiB the old threshold took node 0 from 61% to 81% in one step, and input was refused; with the
new one no late step added more than 34 MiB. Under 520 MiB, the dense graph had not loaded after 18 minutes on an overloaded machine.

## Not done

- The contraction's maps are B-trees that sorted insertion leaves half full, and hash tables that all workers double at about the same time.
- Starting or ending a level is one step, of a size in proportion to that level.
- A cluster of the forest still has no maximum size, so `bot-tree` keeps its slow first split wherever it is not contracted.
- Nothing here ran on separate machines.
