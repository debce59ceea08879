# A reference for 20 billion edges

## Problem

`gyre verify --receipts` must check 20 billion edges, 1 billion accounts and a window of 1.5 billion mentions in 100 GB and half an hour
on 32 cores, which is 2.9 µs of processor time per edge. At 11.5 bytes per edge, the reference would have needed 231 GB.

## Budget

All figures in this section are computed. A list of 20 among a billion accounts cannot take much under 3 bytes per edge, which leaves about
30 bytes per account and nothing for mentions.

| Bytes | Before | Now | How |
|---|---|---|---|
| Edge | 4 | 3.3 | Gaps in an adaptive Golomb-like code, in pages of 256 edges |
| Edge, unmerged during the load | Up to 2.5 | Up to 0.6 | Merge at a sixteenth of a block, not a quarter |
| Account: id and list offset | 12 | 8 | Pages need no offset per list |
| Account: index | 26 | 6 to 8 | Slots hold only the vertex. The table is freed while rank runs. |
| Account: rank | 32 | 10 | One array of running totals. A mass is the growth of its total, and the previous totals, shares and degrees are compressed (2.1 bytes, measured). |
| Account: communities and degrees | 12 | 4 | Sizes are kept per community. Degrees are counted on the first lookup. |
| Mention | 18 | 0 | The window keeps the generator and a range of indexes |

Options that a count ruled out, none of them built:

- **Regenerate the edges in each of 30 iterations.** Generating and numbering an edge costs about 0.2 µs, so this takes an hour.
- **Spill the lists to disk.** That needs 66 GB of disk, and reads 2 TB.
- **Intern mentions.** At 8 bytes each they still take 12 GB.

## Measurements

A release build with mimalloc made the calls of `verify --receipts`: the standard graph, 3,000 epochs at the large load's 250 events/s per million edges,
and one summary. It ran on 8 threads at a load average of 40 to 100, so wall times say little. Three alternating runs each, and one more after
the fix described below. All digests were equal.

| Edges | Version | Peak memory | Resident at the end | Processor time |
|---|---|---|---|---|
| 100 million | Before | 1.66 to 1.67 GB | 0.97 to 1.09 GB | 49 to 58 s |
| | After | 1.43 to 1.44 GB | 0.58 to 0.61 GB | 119 to 127 s |
| 200 million | Before | 2.36 GB | 1.93 to 1.99 GB | 98 to 105 s |
| | After | 1.85 to 1.87 GB | 0.94 to 1.00 GB | 251 to 256 s |

At these sizes the peak is mostly 1.2 GB of buffers for 2^24 events, so the extrapolation uses the parts. With batches scaled down in proportion, so that
accounts are numbered as in the large load, lists took 17.8 bits per edge at 50 million edges and 19.8 at 200 million. That trend gives 26.2 bits at 20 billion.
Uniform targets among a billion accounts measure 28.3.

**Extrapolation, not a run:** 66.5 GB of lists, 23 to 27 GB for accounts and 1.3 GB of buffers make 92 to 95 GB. The end of the load would reach 98 GB if all blocks
were about to merge at once. At the measured 1.27 µs per edge, one epoch takes 13 minutes on 32 cores, and still fits if cache and TLB misses double that.

## Costs and wrong guesses

- Processor time rose 2.5-fold: a load codes each edge about 17 times, and rank decodes it 30 times. An epoch of a test's 20,000 edges takes 12 ms
  instead of 4 at optimization level 1.
- Starting each list's code from its length was expected to save 0.5 bits per edge. It saved 0.15.
- The standard graph has too few accounts to check their budget. The sparse one, with 154 million accounts, peaked at 7.2 GB. The summary named its top communities through
  a lookup, which built all degrees, and the index was rebuilt while rank's array was live. Without both it peaks at 5.4 GB, or about 27 bytes per account besides
  the lists. With them, the large load would not have fitted.
