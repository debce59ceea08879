# Tuning rank with edges at the target's worker

## The problem

The target is 10 times the [peer](peer-comparison.md) on 8 cores, with no loss against release 0.1.0. In the first, untuned version
of this design (`e925140`), rank had about 40% of a cluster's samples, and finding the targets of changed shares alone 17%.
**The target is missed**, and memory is 5% to 11% above that of 0.1.0 from 40 million edges; see [the figures](../docs/performance.md).

## Roofline

Most samples of the look-ups were on the prefetch instructions. A prefetch that misses the TLB seems to retire only after its page
walk, so walks overlap only if their instructions are close together. Random increments in a 256 MB array, in ns each, on a busy AMD
EPYC virtual machine:

| Loop | 4 KiB pages | Huge pages |
|---|---|---|
| No other work | 27 | 10 |
| 100 other instructions and one prefetch per element, two runs | 129, 137 | 40, 20 |
| The same, with 16 prefetches in a row | 76, 46 | 32, 18 |

Only 36% of a node's memory was in huge pages. With 40 million edges and 30,000 events, each of 8 workers handles about 100,000
messages (one line each), 50,000 look-ups (two), 22,000 visits of edited accounts and 50,000 other lines per epoch. The counts are
estimates. At 10 ns a line that is 2.7 ms. The loops of `step.rs` took 10.7 ms and now take 7.6 ms, both on the busy machine.

## Each change

Samples of 1 ms in the affected functions of a 2-node cluster, for 100 such epochs, at a load average of 60 to 110. Each figure is one
run, and unchanged functions moved by about 10%. The workers' CPU time per epoch went from 265 ms to 228 ms at `675a772` and 218 ms at `f4d9608`.

| Change | Before | After | Outcome |
|---|---|---|---|
| Prefetches in bursts: look-ups | 4,560 | 3,104 | The largest gain |
| The same: other touched accounts; neighbor lists | 593; 365 | 300; 280 | |
| A share goes only to the workers of its targets: look-ups | 5,041 | 4,560 | 12% fewer bytes at a width of 8, none at 2 |
| Touched accounts sorted, edited ones prefetched again | 1,702 | 1,314 | Without the sort itself |
| Mass blocks encoded from a table | 854 | 561 | |
| Authors prefetched in the window's second pass | 680 | 451 | |
| Both lines of a cell that spans two prefetched | 1,391 | 1,279 | Within the noise. Bursts then gave 1,443; a longer distance followed, not timed alone |
| A radix sort instead of buckets for sums | 963 | 1,164 | **No gain**, though it now sorts touched accounts too. Kept as the one sort for sums, accounts and toggles |

With 10 million edges and 1,500 events, the workers' time per epoch fell from 45.1 to 39.2 ms (0.1.0: 40.9). That also includes four
changes that were not timed alone: one channel for shares and corrections, 34 rounds instead of 35, one frontier check per pointstamp
and round, and sorted maps that search from their end.

| Change | Measure | Before | After |
|---|---|---|---|
| One group derives the edge index from the graph | Checkpoint of 5 million edges; median restore | 46.9 MB; 176 ms | 36.6 MB; 194 ms |
| That, and a purge after a load's first checkpoint | Bytes per edge above 0.1.0, at 40 million edges and 3,000 events | 18, 17, 16 | 9, 4, 5 |
| All changes, `--only-rank --rank-groups 4,2` | CPU ms per worker and epoch, alternating while the machine's load fell | 12.0, 7.2, 5.9 | 8.5, 5.8, 5.7 |

The falling load favors the new code in the last row, so only its last pair, 4%, is credible. A full-size rank worker was not measured.

## Wrong guesses

- I expected two thirds of the look-ups of a broadcast share to find no target. Judging by the bytes saved it is far fewer, so the
  accounts whose shares change must follow more accounts than I had assumed.
- Always allowing huge pages and purging only whole ones ran 352,000, 405,000 and 375,000 events/s against 331,000, 398,000 and 367,000,
  side by side on an idle machine (40 million edges, 3,000 events). 2% is not worth the [stalls](memory.md), and it was not kept.
- Throughput at 40 million edges only equals that of 0.1.0. [Earlier](peer-comparison.md#second-pass), workers were idle for half of the
  time, and nothing here addresses that. At 200 million edges the median is 18% higher, and p99 a third.

## Not done

- The edge index is a third copy of each edge: about 6 bytes per edge with the sources, by arithmetic. After a purge, 20 million edges
  took 55 bytes each, against 48 in 0.1.0. Removing it in one group needs the cores and the queries to read the same lists.
- Each stage of the core loop still copies its updates (about 2% of the samples). JSON and the log were not tuned.

## Release 0.1.0 in the comparison with the peer

Release 0.1.0 alternated with [the runs of `8656256`](peer-comparison.md#the-runs-of-8656256) and gave equal digests. It takes less memory, because it stores each edge twice and not
three times.

| Edges | Events per epoch | 0.1.0, events/s | p99 | Load | Bytes per edge |
|---|---|---|---|---|---|
| 200 million | 15,000 | 672,000–810,000 | 1.1–1.3 s | 61–70 s | 41 |
| 40 million | 30,000 | 989,000–1,046,000 | 0.58–0.62 s | 12 s | 72–83 |
| 40 million | 3,000 | 297,000–341,000 | 0.19–0.22 s | 12–14 s | 53–56 |
| 5 million | 375 | 91,000–108,000 | 80–98 ms | 1.4–1.5 s | 188–205 |
