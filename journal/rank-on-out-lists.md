# Where rank's edges live

## The problem

In release 0.3.0, rank took 12.7 bytes per edge and 3.6 µs per event. Each rank worker indexed the edges into its accounts by source. That was a third copy of
the graph, and its array over all handles would take 2.9 GB per worker at 20 billion edges.

## The count

An event changes 1.8 shares, which reach 45 to 50 edges. These figures are arithmetic, per copy. With `W` workers, the messages of one iteration from one worker to another are
about `440 W` indexes apart, so each takes about two bytes. A share record takes about as much, and there are 19 per event at a width of 16, about 25 at 28, and over 30 at 56.

| Design | Further bytes per edge | One node, 16 workers | 7 machines, bytes per event between them | 70 machines, 20 billion edges |
|---|---|---|---|---|
| (a) The base workers' own out-lists, a message per edge | 0 | No network | About 80 | 60 hops among all machines |
| (b) A narrow group with a sparse, compressed index by source | About 4.5 | No network | 25 of shares, 50 of mass reports, 5 of edits | 14 machines; about 75 of shares |
| (c) That index on the base group | About 3.5 | No network | About 55 | As (a) |
| (d) A narrow group with a replica of the out-lists | About 4 | No network | About 120 | 14 machines; about 115 of messages |

Mass reports cost (b) all that its shares save, so it loses to (a) on 7 machines. At a width of 56 it would send a third fewer loop bytes than (d), for 17 times the list look-ups and a second kernel.
(c) saves 25 bytes per event, and costs a fifth of the goal of 17 bytes per edge. **The product has (a), and (d) for more than 12 machines per copy and for stored layouts.** They share one kernel.
Release 0.3.0 has (b) and (c) without compression; their compressed forms were not built.

## Measurements

`benchmark --only-rank`, which includes the graph store and the runtime. Each figure is one run on a virtual machine with 32 cores and a load average of 15 to 40.
Processor times are comparable only within a pair that ran at the same time.

With 40 million edges, 8 workers, 3,000 events per epoch and no checkpoints, each cell has release 0.3.0 and then (a), whose results equaled the reference.
Its columns were in small pages. **(a) saves memory, but takes more processor time and sends more bytes at this width.**

| Other options | CPU ms per worker and epoch | kB sent per worker and epoch | Heap bytes per edge | Load, CPU s per worker |
|---|---|---|---|---|
| None | 4.4; 4.8 | 17.6; 34.6 | 27.0; 19.8 | 4.0; 3.7 |
| `--events-per-epoch 30000 --epochs 200` | 13.6; 13.9 | 108.3; 181.3 | 41.6; 34.0 | 4.1; 3.8 |
| `--shape clustered` | 3.9; 4.0 | 19.5; 33.4 | 26.9; 19.5 | 3.9; 3.7 |
| `--shape hot-lists` | 4.9; 5.2 | 25.1; 53.0 | 27.2; 20.2 | 4.0; 3.7 |
| `--grid 16` | 3.6; 3.9 | 17.2; 24.7 | 29.5; 22.9 | 2.3; 2.0 |
| `--rank-groups 1,4` | 1.8; 2.3 | 20.4; 31.3 | 26.2; 25.6 | 2.1; 2.3 |

### Each change

On 31 million edges and 4 workers.

| Change | Effect |
|---|---|
| First version of (a) | 5.9 ms per worker and epoch against 4.1 to 4.6 of release 0.3.0; 18.6 bytes per edge against 26.2 |
| Prefetches into the second-level cache, without bursts | Adding messages −21%, applying rank changes −24%, but edited accounts +24%. The bursts came back. |
| Cells of 10 bits of mass and 3 + 3 of slack, instead of 8 and 4 + 4 | Edited accounts −16%, from fewer hash look-ups; 0.3 bytes per edge less |
| Bursts, columns allocated at their full length, and arrays below 5 MiB in the allocator's huge pages; not timed apart | Equal to release 0.3.0, at 3.6 to 3.9 ms. Adding messages takes a third of its former time. |

Updates of random two-byte cells in 372 MB, in ns each, over three runs:

| Prefetch | Small pages | Huge pages |
|---|---|---|
| Into the first level, 72 ahead | 20 | 17 to 18 |
| Into the second level, 24 ahead | 12 to 13 | 9.5 |
| Into the second level, 96 ahead | 7.5 to 10 | 4.5 to 5 |

## Wrong guesses

- I expected (a) to halve the processor time. Sorting, routing, encoding and decoding a message cost about 18 ns on this machine, twice my estimate, and use up what the
  prefetches and the removed sort of mass changes save. The gain is memory.
- Rounding each small column up to a huge page cost 5.5 bytes per edge and gained about 5%. The columns had grown gradually, so most of their pages were probably small already.

## Distance from the roofline

The floor is 0.5 µs per event, and the aim was 1.5. The functions of rank take about 3.5 µs on the loaded machine; an idle one was not measured. The profile is flat: no function has
more than a seventh. Untried: vector instructions for the codec and the sort, and one cache line per account, which would save the 6 misses per event of edited accounts but needs a page walk per message.
