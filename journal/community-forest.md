# Communities: a forest on one worker, and no group of their own

All figures were **counted on one machine**, with a thread per worker and no network, unless they name real machines. It had 32 cores and a
load average of 70 to 260. Rounds and bytes are deterministic; CPU times vary by up to a half. The forest was built first, in `9e8658f`.
Its reasons below are reconstructed from that commit and its code, and the measurements came later.

## The problem

Release 0.1.0 (`dd07f3a`) passed the accounts outside the cores to a [distributed contraction](communities.md). That took 22 to 29 rounds on the
standard stream and 47 on a chain, and stored each edge four times per level. Rank's 34 rounds hid this until rank moved to its own groups.
On 400 one-core machines a base round costs 12 to 20 ms and rank finishes 276 ms after its input (p50), so those rounds would be the critical path.

Over 99% of a social graph is in a core. The remainder took about half of the rounds for its diameter, not its size. On one worker
a diameter costs no round.

## The options

| Option | Where |
|---|---|
| Contraction: cores and contraction in the base group | `dd07f3a` |
| **Forest:** cores in the base group, the remainder on one worker | The product |
| Own group: cores and forest on 8 workers, with a second graph store. The base group only stores the result. | `experiments/communities/own-group.patch` |

`experiments/communities` ran each without rank and trending, on 40 million edges and a 4×4 base grid, at `775b187` or, for the contraction,
at `dd07f3a`, which also lacks some later tuning. All three gave the same digest after every load and at the end of every run.
The runtime counts bytes and batches, not records.

The standard stream at ten times its rate, 6,000 edge changes per epoch, for 200 epochs. CPU times are of three alternating runs:

| Per epoch | Graph store alone | Contraction | Forest | Own group |
|---|---|---|---|---|
| Base rounds | 3 | 22 to 29 | 15 | 4 |
| Other hops in sequence | 0 | 0 | 2 links | 2 links, 12 rounds of one hop |
| Batches | 287 | 2,527 | 1,442 | 1,200 |
| kB sent | 201 | 593 | 413 | 529 |
| Checkpoint kB | 484 | 637 | 579 | 1,057 |
| CPU ms, all workers | 16, 19, 16 | 58, 72, 76 | 43, 44, 52 | 51, 53, 48 |
| CPU ms, busiest worker | 1.3, 1.4, 1.2 | 4.1, 5.9, 5.5 | 3.0, 3.3, 3.8 | 4.7, 5.2, 4.8 |
| Heap MB, all workers | 590 | 745 | 731 | 1,311 |
| Heap MB, busiest worker | 38 | 48 | 47 | 90 |
| Its peak during the load | 99 | 170 | 173 | 309 |

The scenarios, at the standard rate for 480 epochs, one run each. Each cell is contraction / forest / own group, and gives the worst epoch:

| Scenario | Rounds; base + group for the last | MB sent | CPU ms, busiest worker | Peak heap MB, busiest worker |
|---|---|---|---|---|
| `chain` | 47 / 15 / 4 + 12 | 68 / 14 / 9 | 82 / 169 / 165 | 56 / 52 / 108 |
| `tree` | 43 / 15 / 4 + 12 | 56 / 14 / 10 | 70 / 155 / 126 | 53 / 51 / 108 |
| `mesh` | 37 / 15 / 4 + 12 | 79 / 20 / 16 | 102 / 245 / 151 | 57 / 57 / 110 |
| `merge-split` | 33 / 23 / 4 + 20 | 0.2 / 0.1 / 0.1 | 39 / 29 / 13 | 65 / 66 / 121 |
| `celebrity` | 25 / 15 / 4 + 12 | 1.3 / 1.3 / 1.2 | 21 / 38 / 138 | 65 / 64 / 106 |
| `mass-deletion` | 26 / 16 / 5 + 12 | 86 / 86 / 127 | 146 / 166 / 345 | 90 / 90 / 173 |
| `rival-hub` | 33 / 23 / 4 + 20 | 11 / 36 / 17 | **48 / 513** / 593 | 71 / 98 / 203 |
| `bot-tree` | 31 / 15 / 4 + 12 | 29 / 24 / 10 | **64 / 724** / 479 | 74 / 106 / 205 |

## The choice

**The forest beats the contraction** by 7 to 14 rounds in every epoch, which is 85 to 280 ms on real machines, less two links, and by 32 rounds while a chain
exists. With it the base group finishes 197 ms after its input there (p50), before rank.

**It loses in epochs that move many accounts,** because one worker spends 1 to 3 µs on each, however large the cluster is. A second run took
414 ms in `rival-hub` and 488 ms in `bot-tree`. In `rival-hub` a star of 265,000 accounts leaves the forest for a core of its own. In `bot-tree` one
toggled edge relabeled 398,000 accounts: a cluster has no maximum size, so a tree that grows gradually is one cluster, and its first split pays for all the
insertions. Later toggles relabeled up to 86,000 in the worst epoch of 20.

On real machines p99 freshness was 741 ms in `chain`. The forest's 170 ms for building or deleting the chain is probably part of that. It does not explain the
586 ms in `celebrity`, whose worst epoch here is far cheaper.

**A group of their own loses.** At 7 ms per hop and 12 ms per base round, its path is about 110 ms, against about 195 ms. But an epoch
waits for rank, so freshness would gain only what the base group's 11 fewer rounds cost rank; that was not measured. The second graph store adds 14.5 bytes per edge,
or 29 GB at 2 billion edges. On 4 GiB machines that needs a width of at least 12, and 24 machines with copies. The forest's slow epochs remain, and a
mass deletion falls on fewer workers. It becomes worthwhile if rank gets faster than the base group.

## Fewer stages

With the contraction, fewer core stages saved no rounds. With the forest each saves one, but only on a graph with hubs:

| Base rounds | `core_depth` 3 | 4 | 5 | 6 |
|---|---|---|---|---|
| Standard, 40 million edges | 12 | 13 | 14 | 15 |
| Standard, 400 million edges | 12 | 13 | | 15 |
| Uniform or clustered, 20 million edges, 20 per account | | 19 | | 15 |
| Uniform, 20 million edges, 2 per account | | 25 | | 23 |

Six stays: a smaller value would fit the standard generator at the expense of other graphs, on a path that has 79 ms of slack.

## A graph without a giant component

This section describes the forest alone. [A contraction in front of it](community-contraction.md) has since removed the limit.

No graph shape should cost an order of magnitude more memory than the standard one. **The forest misses that on its worker.** Each row has 20 million
accounts, on 16 base workers. The figures are heap MB, which includes unused capacity; this driver has no flow control.

| Graph and design | All workers | Busiest worker | Its peak during the load | The next highest peak | Its CPU seconds for the load |
|---|---|---|---|---|---|
| Standard, 400 million edges; forest | 6,246 | 394 | 1,866 | 1,843 | 25 |
| Pairs; graph store alone | 1,473 | 94 | 176 | | 4 |
| Pairs; contraction | 8,017 | 503 | 1,110 | | 13 |
| Pairs; forest | 10,354 | **2,718** | **5,805** | **3,930** | 44, 47 |
| Pairs; own group | 11,823 | 3,200 | 6,750 | | 61 |

The total is 1.7 times that of the standard graph. The forest's worker holds 136 bytes per account and peaks at 290, and half as many pairs took half of both. That is 7
times a standard base worker here, and would be 28 times with 64 of them. The next highest peak must be that of base worker 0, which relays the forest's input and output
and then holds at most 480 MB. By arithmetic, a 4 GiB machine can load about 12 million such accounts, and more machines do not help. The contraction had no such limit.

By its code, the [memory limit](memory-limit.md) refuses a gradual stream of pairs, and stalls a larger initial load with an explanation. Its budget for pending input assumes
2,400 bytes per edge spread over as many workers as partitions. The forest takes 580 on one worker, so with more than four partitions a flood can reach the stall
before the refusal. None of this was run on a cluster with a separate forest worker.

## Not done

- A maximum size for a cluster, which would bound the split in `bot-tree`.
- Cores grown on a few sampled edges per account. That shrinks the second graph store, but the accounts outside the cores still need all their edges, and rank would
  still be the critical path.
