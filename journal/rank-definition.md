# The definition of rank

These measurements were made for the starting design, before any product code existed. They were not
repeated.

## Problem

One changed edge changes a floating-point PageRank almost everywhere, so an exact incremental result
costs as much as a recomputation: 600 billion edge visits a second at the target size. Integer masses
let a change die out once it is smaller than one unit. How they are rounded decides both the number of
messages and the error.

## Options

A power-law graph of 40 million edges, and one epoch of 600 changes per figure. The error is the L1
distance from float64 iteration. Six definitions were compared; the figures of four were kept.

| Definition | Units per edge | Messages per changed edge | Error |
|---|---|---|---|
| Mass per iteration, one dither per account (chosen) | 2 / 8 / 32 | 53 / 387 / 830 | 1.56% / 0.46% / 0.13% |
| Mass per iteration, one dither per edge | 2 / 8 / 32 | 74 / 242 / 753 | 1.54% / 0.46% / 0.12% |
| Cumulative (Jacobi) rank, one dither per account | 1 / 4 | 464 / 1,956 | 0.76% / 0.19% |
| Mass per iteration, 4 significant bits | 128 | 1,392 | 0.67% |

The cost has a heavy tail, so one epoch does not separate the first two rows. On another graph, 25
epochs at the default precision needed 67 to 932 messages per edge event, 237 on average.

## Decision

With one dither per account, all edges of an account carry the same share. Its adjacency list is then
read only if that share changes, and a single record can describe the whole fan-out. `rank.md` covers
the implementation.
