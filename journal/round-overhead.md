# Allocations and bookkeeping in a round

## Problem

The [comparison](peer-comparison.md) misses its target most with small epochs. With 375 events and 8 workers, a worker spends about 70 µs per round on a shared machine.
The dataflow runtime had 26% of all samples, the allocator 7% and rank 11%. The hottest instruction, at 4.2%, was mimalloc's read of a free block's link: it reuses a block only
after all other free blocks of its page, so even a short-lived buffer is out of the cache.

## Each change

The builds ran side by side on 8 cores each, without link-time optimization, at a load average of 40 to 90. Digests were equal. Cells are the workers' processor time in µs per event,
before and after, for each pair. Wall time followed the other processes, and shows nothing.

| Change | 5M edges, 375 events per epoch | 40M edges, 3,000 | Outcome |
|---|---|---|---|
| A stack of freed blocks of up to 1 KiB, per thread and size | 55.2 to 50.5; 54.3 to 51.3 | 14.3 to 13.5; 14.1 to 13.5; 13.0 to 12.9 | Kept. Resident memory stayed within 4%. |
| Then: a hint in `SortedMap`, sparse digests, a cached check of serial operators, and no check of the epochs before a stage's last run | 55.1 to 51.9; 48.1 to 48.9 | 13.5 to 13.5; 13.5 to 13.8; 12.9 to 12.6 | Reverted; the commit "Cut the bookkeeping of a round" has it |

**Wrong guess:** those four functions had 12% of the samples, and I expected most of that as a gain. Their time was probably the first miss on lines that the round reads anyway.

Huge pages held only a quarter of the resident memory in the stream. Allowing them throughout, and purging only whole ones, doubled that share. At 30,000 events per epoch it saved 6% and 5% of the workers' time,
for 10% and 6% more memory. It was rejected, because it brings back [the stalls](memory.md#page-faults-on-real-machines) on real machines.

`lto = "fat"` with one codegen unit has no A/B. On the busy machine, its build had not finished after 700 s, and that of the default took 410 s.

## What remains

- A round should take [1.5 µs](peer-comparison.md#roofline). Its cost grows with the batches per round, so small graphs want few workers: single runs at 5M edges gave 58,000, 42,000 and 30,000 events/s with 2, 4 and 8.
  One run with 2 workers had given 818 on an overloaded machine. It did not recur, and no thread polls when all nodes share a machine.
- At 125M edges and 562,500 events/s, workers have 82% of the samples, and rank's functions alone 35%. The largest are the counting sort of messages (6.9%), edited accounts (4.8%), the slack (3.9%),
  and the decoding of lists (3.3%). A chunk's encoding and decoding have 2.9% each. Half of the sort is its scattered stores of 12 bytes; scattering only positions has not been tried.
