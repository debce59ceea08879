# Rank's codec, its pipeline and its scale

## The problem

Rank took about half of a cluster's processor time, and 60 ns per message on a busy machine. Sorting, encoding and decoding were 40% of that.
On 15 machines, its load was limited by the network, and each of its 30 iterations waited for the slowest of 7 machines.

All times are from `benchmark --only-rank` on a virtual machine with 32 cores and a load average of 50 to 140. Each pair ran once, at the same time.

## The messages

An event causes 47 messages, from 1.55 changed shares and 2.7 corrections (140 million edges, 4 workers). 96% are 1 or −1, and 2% are 2 or −2. Summing those to the same account removes 12%.
At the full load, a list has about 300 of 3.6 million indexes, whose entropy is 16 bits each with the sign. No code can be much shorter than the present 17 bits.

## Each change

Milliseconds in the affected functions, for 4.2 million events on 100 million edges and 4 workers.

| Change | Before | After |
|---|---|---|
| One pass of a counting sort, since a chunk orders only the high bits; summing in registers | 1,630 | 1,500, with the summing for the history |
| Byte planes and a table for the bitmap, with the Golomb codes below: encoding and decoding | 2,070 | 1,230 |
| Lists appended by vectors instead of visited | 1,200 | 1,060 |
| A table for the slack, and prefetches in groups of 32 | 1,820 | 1,370 |
| Edited accounts: masses read first, and no branch on the share | 1,790 | 1,450 |
| Columns of 2.5 MB in huge pages, by itself | 22.5 per worker and epoch | 20.5 |
| **All functions of rank, with the huge pages** | **10,600** | **8,300** |

With 20 million edges, 4 workers and 6,000 events per epoch, all runs equaled the reference:

| Shape | CPU ms per worker and epoch | kB sent | kB of checkpoints |
|---|---|---|---|
| `standard` | 6.4 to 5.3 | 82 to 81 | 124 to 116 |
| `clustered` | 6.5 to 4.9 | 89 to 82 | 142 to 130 |
| `hot-lists` | 9.6 to 6.4 | 138 to 135 | 165 to 153 |

In a load on 28 workers, rank sent 9.6 bytes per edge. A byte for the position of each magnitude above 1 made that 12. Golomb codes for positions and magnitudes, no signs in a
chunk without negative differences, and sums by handle from one message per 16 handles instead of 4 together make it **5.8**.

On the sparse load, columns without cells lower the heap from 111 to 67 bytes per edge, which is 58 per account. An epoch of that small test took 0.8 ms instead of 0.5.

## What failed

- **The aim was half of the time, and the gain is a quarter.** Two thirds of what remains is cache and TLB misses. The first pass over a column pays one page walk per page, which is why
  edited accounts seem expensive.
- The first version of the codec gained nothing. Iterator adapters in the packing of tags were not inlined, and SSE2 has no cheap operations on 64-bit lanes. It is now compiled a second time for AVX2.
- Separate passes for the digest and the ranks were 20% slower than one loop. The processor seems to drop prefetches in a burst of 2,000.
- I suspected that loads could not bypass stores in this virtual machine. A counting sort within the cache took 2.7 ns per element, so they can; its buffers are simply cold.

## A pipeline of machines

With iteration `i` on group `i mod G`, every iteration crossed the network. On real machines, the epochs in flight also queued at one group, so that the others were idle.
Groups now run consecutive iterations. Iteration `i` has about `i * 0.85^i` messages, plus a constant cost, so the first of three groups gets about half as many iterations as the last.
A group of one machine then sends only its last iteration and its reports, which are about 52 bytes per event by count. The price is a replica of the out-edges per group, which I counted as 4.2 bytes per edge.

**At 2 billion edges it does not fit machines of 16 GiB.** With `base=16` and `rank=3x4`, a rank machine held 10.1 GB before it had masses, and the last group reached 15.1 GB.
Epoch 0 was unfinished after 440 s, whereas one group of 28 takes 170 s. The planner now allows 1.5 billion edges. The pipeline's freshness has not been measured.
Rings of one-core machines changed with it, and have not been measured again.

## Growth with the width

Each base worker has one million edges and 1,500 events per epoch. The figures include the graph store, and are means over all workers.

| Base workers | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Bytes sent per event | 22 | 35 | 45 | 54 | 63 |
| The same, divided by the remote fraction | 44 | 47 | 51 | 58 | 65 |
| Bytes sent per edge of the load | 9 | 15 | 19 | 22 | 24 |
| Rounds per epoch | 34 | 34 | 34 | 34 | 34 |

Each doubling adds a bit per message, and halves the messages per header. A worker sends one batch per peer and round, so its batches grow with the width. The planner therefore keeps
rank on few machines. No array of a worker grows with the whole graph, except the sums of a load, which stop at 1 GiB.

## Predicted: 20 billion edges and 5 million events/s

None of this has run. The planner takes 54 base machines and 18 rank machines per copy, 145 machines in all.

| Per machine | Base | Rank |
|---|---|---|
| Resident memory | 4.1 GB, and 6.5 in the load | 9.1 GB, and about 11 in the load |
| Cores for rank | 0.2 | 0.8 |
| Sent | 12 MB/s | 46 MB/s: 2.5 bytes per message in lists of 145, and 60 per event of reports |
| Retained batches of the load | 8 GB | **21 GB** |

A grid with a second hop between machines adds about half to the last two rows, so the last cell exceeds a disk of 24 GB, and the planner's budget. With over 2^29 handles, a load sorts its messages a million at a time, at about 19 bytes per edge.
Summing them by ranges of handles, in several passes over the lists, would take about 7.
Freshness would be no better than that of one group on 7 machines, whose p99 was 1.47 s, because all 30 iterations cross the network.
