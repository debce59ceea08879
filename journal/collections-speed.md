# Collections against differential dataflow

## The comparison

`benchmarks/collections` builds one binary per engine. Gyre's compiles the example files themselves. The peer runs the
same two programs, and also its library's `bfs` and `strongly_connected_at`; the faster counts. It gets what an expert would
give it: shared arrangements, a loop rotated so that the reduction's arrangement is joined directly, labels in order of magnitude,
mimalloc, and spinning workers. The digests of all epochs must be equal, and were in every run.

Every figure here comes from 8 reserved cores of a 32-core machine whose other cores were saturated by compilers. They share
cache and memory bandwidth, and the same binary varied by up to 2.5 times between runs. Small differences mean nothing.

## The layout

The peer keeps sorted immutable batches and merges them, so a lookup is a search in each of several batches, and
each update is sorted once and merged several times. It needs that because many epochs are live at once. With the serial schedule
(`collections.md`) only one is, so an index can be a hash table of short sorted lists, updated in place. A batch is grouped by a
counting sort on slot numbers, and keys are never compared for order.

## First measurement: the driver was the bottleneck

Milliseconds per epoch, 8 workers, one epoch in flight, single runs:

| Case | Peer | Gyre, sleeping workers | Gyre, spinning workers |
|---|---|---|---|
| Paths, 20,000 uniform edges, 10 changes | 0.96 | 2.36 | 0.33 |
| Paths, 2 million uniform, 1,000 changes | 25.4 | 7.1 | 2.0 |
| Paths, 5 million social, 1,000 changes | 2.56 | 1.68 | 0.52 |
| Components, 400,000 uniform, 100 changes | 30.1 | 45.7 | 5.7 |
| Components, 1 million social, 1,000 changes | 252 | 38 | 18 |

Gyre lost the two cases with many rounds and little work. The in-process driver slept on a channel in each round, while the peer
spun. `ThreadedCluster::enable_spinning` makes the two alike, and is the only deliberate change between the last two columns. A real
node sleeps, and its rounds cross sockets, so the last column compares the operators and not a deployment. The peer was not
timed with parked workers.

## Loads

Loads gain much less than epochs do. The profile of a load had three large parts:

| Part | Share of samples | Done |
|---|---|---|
| First touch of fresh pages | 21–33% with 8 workers | Output buffers are reserved once instead of doubling, and join builds no list of all keys |
| Key lookups | About 20% with 1 worker | An own table of (hash, slot) buckets, prefetched in blocks of 32 keys |
| Varint encoding and decoding | 8–15% | Nothing |

Medians of five runs side by side, 1 worker, as load ms / epoch ms / MiB:

| Case | hashbrown | Own table, every probe done twice | And reserved buffers |
|---|---|---|---|
| Paths, 2 million social | 562 / 1.56 / 228 | 561 / 1.27 / 236 | 535 / 1.29 / 198 |
| Paths, 2 million uniform | 1,482 / 9.9 / 329 | 1,271 / 6.8 / 307 | 1,219 / 6.5 / 321 |
| Components, 300,000 social | 1,782 / 60 / 306 | 2,215 / 68 / 306 | 2,196 / 72 / 284 |
| Components, 400,000 uniform | 2,895 / 5.9 / 434 | 2,366 / 6.6 / 439 | 2,730 / 6.2 / 413 |

The first form lost on the third case, whose tables are small. The likely cause was that its prefetch pass ran the whole probe loop, and so
doubled the mispredicted branches. The final form reads only the first bucket there, and keeps the table at most half full:

| Case | hashbrown | Final |
|---|---|---|
| Paths, 2 million social | 633 / 1.44 / 227 | 592 / 1.39 / 190 |
| Paths, 2 million uniform | 1,480 / 9.0 / 329 | 1,509 / 7.1 / 319 |
| Components, 300,000 social | 1,332 / 69 / 328 | 1,411 / 68 / 284 |
| Components, 400,000 uniform | 1,992 / 5.8 / 438 | 1,984 / 4.0 / 430 |

The guess that this would speed up loads was wrong at the median, although the best runs are 11% to 21% faster. It was kept
for the epochs on large tables, 21% and 32% faster, and for 2% to 16% less memory.

## What is left

- Gyre encodes every exchanged record and decodes its input; the peer's threads pass vectors. A 64-bit hashed id is a varint of 9 or 10
  bytes at random. A fixed-width format would be faster on such ids, and larger on the wire for small ones.
- A load materializes each stage whole: input, encoded batches, decoded records, groups, index. The peer streams in small
  buffers. Exchanging a large batch over several rounds would reuse the pages.
- The peer gains from 16 epochs in flight, because it processes them as one batch. Gyre processes them one by one.

A median load was between 1.1 and 3.2 times as fast as the peer's, so three of the ten cases in `docs/performance.md` miss the goal
of 2 there. Two small cases on 8 workers miss it with 16 epochs in flight.

## Checkpoints

The peer has none, so the comparison runs without. Encoding one every 30 epochs raised the median epoch from 1.76 to 2.00 ms on
paths with 2 million uniform edges, and from 18.5 to 18.6 ms on components with 1 million social edges. Both include the
first, full checkpoint.
