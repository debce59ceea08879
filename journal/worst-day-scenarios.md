# Scenarios at the full size: a faster forest, and frequent authors

## The problem

On 400 one-core machines, freshness p99 was 1,737 ms in `bot-tree` and 721 ms in `chain`, against 477 ms without a scenario. `dominant-author` and `merge-split` had not run there.

**Wrong guess:** that each toggle of the tree's edge costs the tree's size. Most seconds of the toggling were as fresh as the standard load, and a toggle takes the forest under
1 ms. It costs rank nothing, because no mass flows into the tree. The run's peaks had two other causes:

- About one attachment in 50 promotes the top of the tree into the core. The tree had grown into one cluster, so that relabeled all 400,000 accounts.
- The deletion starts at the top, and makes 10,000 communities of those accounts within three epochs. No labeling avoids that.

## Measurements

The benchmark's `--peaks` ran the real layout (base 4×4×4, rank 8×8, a worker for the forest) on 40 million edges, with `max_forest_volume` raised to the 2 million that
2 billion edges allow. Each figure sums the busiest worker of each hop, in the worst epoch. The machine had 32 cores and a load average of 100 to 380, so times are inflated; bytes and hops are exact.
Each old figure is from one run, and the new ones are from two, before and after small changes of the encoding.

| Epoch | Forest ms | Base ms | MB sent by the forest, and in the base |
|---|---|---|---|
| `bot-tree`, growth | 167 → 48, 62 | 12 → 17, 16 | 0.05 → 0.7; 0.3 → 0.9 |
| `bot-tree`, promotion | 620 → 51, 77 | 123 → 13, 14 | 8.5 → 0.5; 10.4 → 2.4 |
| `bot-tree`, deletion | 294 → 66, 75 | 129 → 39, 32 | 5.3 → 3.0; 5.4 → 3.1 |
| `chain`, creation | 102 → 87, 101 | 23 → 64, 45 | 1.1; 6.6 → 6.4 |
| `chain`, deletion | 161 → 80, 100 | 28 → 28, 38 | 1.1; 6.5 → 6.4 |
| `dominant-author`, median epoch, 450,000 events | | 67 → 9 | Base: 4.6 → 0.5 |

The base group does the same work for the creation of the chain as before, so that cell shows the noise. The standard load keeps its 55 hops. In three alternating runs on
10 million edges, a worker took 8.1, 6.3 and 7.9 ms per epoch before, and 7.3, 6.9 and 7.5 ms after.

## The forest

Three changes were made together, and were not timed separately:

- **An array instead of a hash map.** Relabeling an account took about 25 lookups and two changes of an ordered set. Edges now cache an index that is checked on use, so no invariant
  depends on it. The array grows in chunks, because rehashing stalled the growth of the tree.
- **Bounded clusters.** A tree is divided from its leaves upward, and again after each quarter of growth. Dividing after each doubling would, by arithmetic, relabel 170,000 accounts at once.
  This accounts for the promotion's bytes. Its price is the growth's bytes, and 44 kB per toggle for the facts about the additional clusters.
- **Only the new group is reported,** because the store knows the old one. The relay no longer sorts those records. The first version failed when an update changed one account twice.

**Not changed:** the probability of a promotion, whose cascade of about 30,000 accounts is now affordable. A checkpoint after the deletion still encodes 400,000 accounts,
in 148 to 216 ms, against 187 ms before.

## Frequent authors

One worker received, stored and counted all mentions of the dominant author: 375,000 per epoch at the full load. Its 67 ms here are about twice that on the real cores, for an epoch of
100 ms, so it could not have kept up. It also took four more rounds.

The mentions now stay where they were read, and the author's worker publishes the group. That costs one more round, only in epochs with such mentions. Making the author a group of its own
would avoid that round, but the table of clusters, the digest and the lists would all have to know about it.

## `merge-split`

No cost depends on the size of the communities: the worst epochs send 26 kB along the path. The second community needs a second core, which takes 79 hops instead of 55 with or without
the toggling. At 6 ms per hop that is about 145 ms more for the base group. This is a prediction, and none of these changes has run on real machines.
