# Communities: one contraction in packed tables

Figures are from the job benchmark with `--operators`, on a shared 32-core machine at a load average of 20 to 25, one run each. Bytes are live heap bytes, and repeat.

## The problem

A sparse graph took about 1,600 bytes per account. [The contraction](community-contraction.md) kept each edge in two B-trees per level and each child in two,
and the result store a hash entry and a B-tree entry per account. Starting a level gave [the forest](community-forest.md) new nodes, which relabeled every large community.
On the standard graph the cores took 6 bytes per account at each of 9 stages.

## The options

Only the last was built. The objections are counts or reasoning.

| Option | Objection |
|---|---|
| A distributed spanning forest with a search for replacement edges | Its state is that of the whole previous epoch, so epochs cannot overlap. At 12 to 20 ms per round, 100 ms allow five rounds. |
| Contraction instead of the cores | [Counted earlier](communities.md): 1.5 records per account, and one node with 4.7 times a worker's share |
| Level 0 always on the base workers | One more round in every standard epoch |
| Parents that stay while they are valid | Fewer relabels, but no bound on the levels, and moving a level between workers would change groups |
| **The same contraction with less state, on one worker too** | |

## What was removed

- **Level 0** stores one bit. An account's parent follows from its lists, and one with over 128 edges is its own parent.
- **The neighbors' parents.** A node whose parent changes tells its neighbors, and an unchanged neighbor reports both directions of the edge.
- **The state of the way down.** A changed node gets its old and its new group from above, and reads its children by undoing the later epochs in flight.
- **The digest sums** of the nodes. Each worker sums its own accounts per cluster.
- **The forest.** The small levels run the same code on one worker, so groups do not depend on where a level runs.
- **A round.** The first election estimates the graph's size locally, and only changed nominations travel.

The cores keep a slot per stage, because stages of different epochs run at the same time. A page of slots takes 2 bits per account unless a twelfth of them have support, and then 16.

## Results

| | Cores | Contraction | Result store | Sum |
|---|---|---|---|---|
| Sparse, 20 million accounts, 8 workers: bytes per account after the load | 8.7 | 37.7 | 20.2 | 67 |
| After 400 epochs; after 800 | 8.7; 8.7 | 38.0; 38.1 | 23.8; 23.8 | 70.5; 70.6 |
| µs per edge event, without exchanges | 9 | 65 | 55 | 130 |
| Standard, 5 million accounts, 4 workers: bytes per account | 9.6 | 0.2 | 0.8 | 10.6 |
| ns per event, at 37,500 per epoch | 153 | 77 | 43 | 273 |

An earlier profile of the whole system gave 57 bytes and 459 ns for the last two rows. A label and a tree edge per account would take 12 bytes, so the sparse graph is six times above that floor.

The slowest epoch of each scenario, in ms of wall time, for the whole job on 40 million edges and 4 workers. All runs equal the reference.

| | `chain` | `merge-split` | `bot-tree` | `celebrity` |
|---|---|---|---|---|
| Forest | 265 | 38 | 262 | 96 |
| Contraction | 385 | 64 | 407 | 275 |
| CPU ms per worker and epoch, forest / contraction | 7.8 / 8.4 | 6.8 / 8.4 | 18.4 / 17.3 | 11.4 / 14.5 |

## What failed

The random streams found two bugs. When the number of cores changed, the old last stage removed the labels of accounts that the new one kept.
And a worker whose level was empty reported its edges as unchanged, so a neighbor on another worker counted them twice.

## Not done

- A change in a mesh moves nodes on many levels, and with them up to a cluster of accounts. Most of the result store's time is probably those relabels.
- Isolated stars start all four cores on the sparse graph, which costs about 24 of its 63 rounds.
- Every worker holds a row per cluster.
