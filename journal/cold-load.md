# The cold load

## The problem

Epoch 0 of 2 billion edges [took 283 s](full-load-runs.md) after the upload, against a target of 180 s in all. About 115 s built the graph, about 70 s passed the edges to
the rank groups, and about 100 s ran the iterations. With all changes below [it took 200 and 181 s](full-load-runs.md).

## Roofline

This is arithmetic for one-core machines that are half as fast as the profiled one, and spend 11 ns per byte at each end of a connection. A base worker has 31 million
edges, and a record crosses 2.25 connections on the 4×4×4 grid. A rank worker has 250 million edges.

| Phase | Per edge, before | Seconds before | Seconds after |
|---|---|---|---|
| Reading the log | 16 bytes | 5 | 5 |
| Events and handles, sent and received | 23 bytes per hop | 35 | 28 |
| Decoding, handles, sorting, lists | 500 ns | 31 | 16 |
| Edges to eight rank groups | 4 bytes per group | 11 | 11 |
| The edge index, without its 15 passes | 45 ns | 22 | 8 |
| 30 iterations, without the network | 85 ns | 43 | 26, the longer half |
| Sum | | 147 | 94 |

The sum is half of the measured time. It omits TLS, spilling, the wait for each hop's slowest worker, the first touch of pages (3 ns per byte on the
profiled machine, and 28% of all samples), and the duplicates below.

## Large batches came from both copies

A receiver asked a sender's second copy for large batches whenever its oldest epoch had not moved for 200 ms. In a load that is always: a round
takes about a second, and a rank group waits for seven others. The wait must now also exceed the time for which the epoch has run, up to 30 s. Ordinary
epochs keep the 200 ms. The price is that a slow copy delays a load until the controller replaces it.

Forty local processes loaded 40 million edges with `base=2x2x2`, `rank=3x2` and two copies, once per version, at a load average of 80 to 130:

| Per worker | Before | After | Cause |
|---|---|---|---|
| Base: bytes sent per byte produced | 1.18 | 1.07 | This change |
| Rank: the same | 1.56 | 1.04 | This change |
| Base: MB produced | 263 | 231 | Columns |
| Rank: MB produced | 10.6 | 9.0 | One bit less per share; it is three at a width of 8 |
| Peak MB of the 16 largest processes; of the next 12 | 599–661; 438–549 | 572–668; 355–426 | |
| Seconds | 41 | 25 | All changes, and the machine's load |

Slower machines exceed 200 ms more often, so they should gain more.

## Processor time

The job benchmark loaded 200 million edges with `--grid 2,2,2 --rank-groups 1,4`. The figures are nanoseconds per edge in the affected functions, from one
profile each at a load average of 100 to 190. Unchanged functions moved by about 10%. A worker's mean processor time fell from 16.8 to 10.7 s. The last two
rows were profiled later, at a load average of 300, when it was 12.5 s with the kernel compacting memory.

| Change | Before | After | Remark |
|---|---|---|---|
| Handles from a table with prefetched slots, and ids confirmed in a second pass | 214 | 68 | A lookup had three dependent misses. It costs 5 more bytes per account. |
| The order of ids sorted once, if over an eighth of the accounts are new | 63 | 2 | |
| Events sorted by radix | 51 | 22 | |
| The edge index partitioned on arrival, and each block written once | 45 | 16 | 4 bytes per buffered edge replace two buffers of 128 MB. Before, every 16 million edges rewrote all blocks. |
| No search in an empty list | 23 | 10 | |
| A prefetch when an event is appended to its bucket | 38 | 33 | Near the noise |
| Packets as columns of fixed bit width | 41 | 59 | **Slower**, for the bytes below |
| Sums prefetched 192 messages ahead instead of 96 | 23 | 22 | The array is 5 MB here; see below |

On a 4×4×4 grid with one rank group of 8, all bytes of a load of 20 million edges fell from 53.5 to 41.5 per edge, by the columns and the shorter shares together.

Ordinary epochs (20 million edges, 15,000 events, `--grid 2,2 --rank-groups 2,2`, alternating at a load average near 300) took 7.75, 7.26 and 8.42 ms of
processor time per worker before, and 7.30, 7.48 and 7.45 ms after. They sent 146 and 144 kB.

## Consecutive groups work at the same time

A dense iteration first adds its input to an array of sums, and then scans that array and writes its output. Only one of the eight groups worked at any
time. Now the scan sends its output in parts of 1 MiB, and the next group adds each part as it arrives. An iteration then costs the longer half, which is the
first with about 60% of the samples, and the transfer overlaps with both.

Whether an iteration is dense depends on the number of accounts, which later epochs change. Whether it is split must not, because the parts are batches. It
therefore depends only on the bytes received. An epoch with a shadow is not split.

A timeline of the samples shows the overlap. Its gain in seconds is unknown: the machine was too busy, and gave 11.4 s before and 10.6 s after for the
dense iterations of 100 million edges, at load averages of 150 and 200.

## Wrong guesses

- I expected bins of 65,536 targets to speed up the random additions to 25 MB of sums. In a loop that does nothing else, three runs took 2.8 to 3.3 ns per
  message as before, 2.4 to 2.5 ns with twice the prefetch distance, and 3.1 to 8.0 ns with bins of three sizes.
- The shorter packets made a simulated failover of the metadata leader exceed its limit. They had only changed the schedule, which exposed
  [a fault in the tree](leader-failover.md).

## Not built

- **Direct rounds.** Sending a large round straight to its receivers would cut its bytes by 56%, or about 16 s. A base node would need 126 subscriptions
  instead of 18 in every epoch, and the digests assume a batch from each neighbor in each round.
- **One iteration on all groups.** Every group has all edges, so each could add up an eighth of the shares. The loop would need links between all groups.
- **Events grouped by pair of workers** would save the remaining header byte of each endpoint, but lose the repeated ids of an edge list that is sorted by source.
