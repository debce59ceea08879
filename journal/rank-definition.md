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

## The error has no general bound

The README promised 1.5%, which had been measured only on the standard graph. The price of one dither per account is
that the roundings of its edges do not cancel: a seed with a million targets gives each 3.57 units, rounds them all the
same way, and is off by 8.5%.

The manual also advised comparing `rank` across a rescale. My first attempt to refute that used the standard graph,
where only 1% to 2% of the accounts move by over 10%. The deciding quantity is units per account, and the rule scales with
edges: on random graphs of 2^20 edges and one seed, 4%, 23% and 42% move at 10, 5 and 3 edges per account. The definition
stays, and the manual now gives these limits.

## Overflow with pinned units

`units_per_seed = 2^44` with 1,048,577 seeds wrapped `total_rank_units`. The limit on their product was only documented.

| Option | Verdict |
|---|---|
| Refuse `add_seed` | Partitions acknowledge independently and seeds are a set, so the count is unknown until the epoch runs |
| Ignore surplus seeds, or stop the job | Drops accepted input, or stops the cluster for good |
| Lower the setting's range until 2^32 seeds fit | At most 2^26 with 30 iterations, less than the automatic value at the target size |
| Halve the pinned value while the product is too large (chosen) | A function of the seed count, so it needs no state; it reuses the rescale, and the summary shows it |
