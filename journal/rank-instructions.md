# Rank's instructions and cache misses per message

## The problem

Rank took about half of a worker's time, and the full-size machines are 65% busy at the standard load. Its profile was flat: no function had more than 11%.

## Method

`benchmark --only-rank --edges 140000000 --grid 2 --events-per-epoch 10700 --epochs 400` gives each worker the state and the events of one of 28 at 2 billion edges.
It ran with thin LTO on a virtual AMD EPYC (Zen 5) at a load average of 25 to 130, old and new side by side, one run per pair. The machine has no counters of instructions or cycles,
so the figures are samples of processor time, at 2 kHz. Unchanged functions moved by up to 7%. **One ns per message is 440 samples.**
Single loops were also timed on recorded messages, from this run and from 280 million edges on 28 workers, as the best of five alternating runs.

**A build without LTO misleads:** it calls `array::map` and iterator adapters across codegen units, and took 29.6 ms per epoch instead of 18.2.

## Roofline

A worker's epoch has 5,350 events, 276,000 messages, 10,000 expanded lists, 31,000 visits of edited accounts and 172,000 changed ranks. The line counts are estimates.

| Part | Cache lines per epoch | Best bare loop | ms per epoch |
|---|---|---|---|
| A message to its mass | 260,000 | 3.2 ns each; 25 without prefetches | 0.8 |
| Sums of the epoch, and of the checkpoint's log: add and drain | 2 × 2 × 75,000 | 3.2 ns each | 1.0 |
| A changed rank and its id | 250,000 | 7.3 ns per rank | 1.3 |
| Edited accounts, accounts beyond their slack, and lists | 120,000 | About 10 ns each, with the page walk | 1.2 |
| **Sum** | | **16 ns per message** | **4.3** |

So the floor of an edited edge is 0.3 µs for its 31 visits, and 4 µs with its 260 messages. A miss took about 300 ns on the busy machine, so a prefetch must lead by at least 100 messages.

## Each change

| Commit | Change | Part | Samples before | After |
|---|---|---|---|---|
| e8931e6b | A byte flags a group of sums, instead of a bit per sum; prefetches in bursts | Adding to the sums | 3,254 | 2,355 |
| | The drain compresses vectors | Draining | 1,996 | 1,210 |
| | Buckets in a vectorized pass; AVX-512 for prefix sums, for summing repeats and for the codec | Sort, sums of repeats, codec | 6,418 | About 4,000 |
| 7a6e8548 | Shares in batches, by floating-point division | Edited accounts and those beyond their slack | 3,245 | 3,006 |
| 0ac79006 | The decoder leads by a slice, so the prefetches never stop | Adding to the masses; to the sums | 2,496; 2,391 | 1,701; 1,867 |
| | A list's prefetch has no branch, and covers the bytes read beyond it | Lists | 2,247 | 1,979 |
| 7f48919c | Narrower buckets for popular accounts | Messages sent per message created, on 2 and 28 workers | 0.95; 0.96 | 0.89; 0.91 |
| | | kB sent per worker and epoch | 212.7 | 203.8 |
| baabfafe | Ranks are prefetched one at a time, 96 ahead | Applying ranks | 2,724 | 2,146 |
| | Sparse masses in a hash table | Edited accounts and those beyond their slack | 2,566, and about 370 in the tree | 2,161 |

Together, with the sums in idle slices of c350b04b, a worker's time for the graph, rank and their checkpoints fell from **20.8 to 15.5 ms per epoch**. The load stayed at 30 s.
Reusing the buffers of a step then made no measurable difference, and was kept for its fewer allocations.

| ns per message, in a bare loop | Before | AVX-512 | AVX2 only |
|---|---|---|---|
| Sort, sum and encode, 28 workers | 6.1 | 4.2 | 5.4 |
| Decode, which happens three times | 1.1 | 0.8 | 1.2 |
| Add to the sums, twice | 3.4 | 2.1 | 2.1 |
| Drain them, twice | 2.2 | 1.2 | 2.3 |
| Encode them, twice | 2.2 | 1.5 | 2.1 |

Every variant writes the same bytes, which property tests compare, so two copies may run on different processors. The stored format is unchanged.

## What failed

| Attempt | Result |
|---|---|
| Letting the compiler vectorize the old code for AVX-512 | Decoding took twice as long, and nothing gained |
| Scattering only positions in the sort | 5.5 ns against 6.4, but the gather then takes what the scatter saved. Whole messages with precomputed buckets were as fast. |
| Messages of 8 bytes, and counters of 16 bits | Within the noise: instructions limit the sort, and not its cache footprint |
| Partitioning the changes by their high bits, and summing each part within the cache | 5.3 ns against 5.0 for the dense array |
| Sums of one byte | 0.5 to 1 ns less, but a load would need a second level |
| Prefetching lists level by level (the commit "Prefetch the lists of changed shares level by level") | 1,731 samples before, and 1,757 after |
| Twice and four times as many uniform buckets | 0.94 and 0.93 messages are sent. The logarithmic term reaches 0.91 with 1.5 times as many, and a full sort 0.89. |

Only the commit named there is in the history; the others were variants of a bare loop.

## Wrong guesses

- I expected the vectorized shares to halve the visits of edited accounts. They gained 7%: page walks, hash look-ups and a tree for the nearly empty iterations took the time.
- I expected long lists to cause the slowest rounds. Lists of over 4,096 edges carried 0.4% of the messages. One iteration still had 141,000 messages against a mean of 10,000, and so did its neighbors, probably after an edit near a seed.
- Splitting a chunk at the popular indexes seemed to save bytes. The skew is worth 0.7 of 17 bits, of which one split gets 0.24, and a header costs 0.19.

## What remains

Rank takes about 45 ns per message, 2.8 times the floor, and nearly half of that is the misses above. By count, keeping `mix(id)` beside each rank would save 100,000 lines per epoch for 8 bytes per account.
The full-size machines have AVX-512, and a profile of one at the standard load has about the same proportions.
On 15 machines with 500 million edges, `rank.propagate` of all epochs was 31 ms of a critical path of about 650 ms, so moving edited accounts (40 µs per iteration) to idle time was not built.
A share change of an account that follows 500,000 others is still sorted in one run.
