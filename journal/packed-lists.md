# Packed neighbor lists, and a load in bounded memory

## Problem

The graph store took 14 bytes per edge, and 34 in a load: 16 for buffered events, and 11 for epoch 0's changes, which copied every edge.

## Options

Only the chosen ones were built. The other verdicts are counts.

| Option | Verdict |
|---|---|
| A SIMD bit-packing crate | Needs blocks of 32 or more elements, and the mean list has 20 |
| Rice codes | About one bit less per element, but each gap's position depends on the previous one |
| **Groups of 32 gaps at one width, decoded eight at a time** | Already the checkpoint's format, so a short list is saved by a copy |
| An overlay that is merged later | A second read for each changed list, and merges to schedule |
| **Chunks of up to 128 elements, encoded again by each edit** | The cost does not depend on the list's length |
| An append-only arena | Keeping garbage at 1/16 would copy 16 chunks per edit |
| **Free lists by exact size, and a rare sliding compaction** | Chosen |

A load buffers sorted, compressed runs, which shrink while the lists grow. Its changes hold only indexes and degrees.

The decoding worker sums the edge digest over all events, and only ineffective events travel again to be cancelled. That replaces the
[exchange of every change](planned-formats.md), which took 55 ns per loaded edge. The digest no longer checks the pairing of handles.

## Measurements

`benchmark --only-graph --operators --grid 2 --epochs 400 --events-per-epoch 12500`, with 40 million edges (sparse: 13 million). Each cell is before and after, from
one simultaneous run on a busy machine. Bytes are the operators' allocations per initial edge. Only "after" includes the digest. The changes were not measured separately.

| Shape | Bytes at the end | Peak bytes in the load | Load, ns per edge | Stream, ns per event | Checkpoint kB per worker and epoch |
|---|---|---|---|---|---|
| Standard | 13.9, 8.0 | 34.2, 10.2 | 240, 316 | 237, 209 | 112, 40 |
| Clustered | 15.2, 8.7 | 36.0, 10.5 | 245, 287 | 164, 157 | 112, 40 |
| Hot lists | 13.7, 7.7 | 36.0, 10.2 | 253, 326 | 202, 218 | 79, 40 |
| Sparse | 106, 66 | 113, 50 | 534, 626 | 1,819, 1,776 | 646, 310 |

## Open

- The runs were expected to cost no more than the former buckets, but `graph.edit` takes 168 instead of 95 ns per loaded edge.
- A sparse graph takes 60 bytes per account after its load, against an estimate of 42, and 86 once its accounts turn over.
- An event's floor is 10 ns of cache misses. The new code has not been profiled.
- A `LargeArray` of 256 KiB to 6 MiB has small pages. A threshold of 5 MiB would help small workers, but the runs need the low one to return their pages.
- A worker's capacity is still checked only after its input was acknowledged.
