# What a checkpoint costs a worker

## Problem

At the full load, checkpoint copies were 40% of the bytes sent, came in bursts every 3 s, and added 400 to
500 ms to the p99. An epoch takes 35 rounds and each waits for the slowest worker, so a stall anywhere counts
everywhere.

I timed every `checkpoint()` and `restore()` call with a temporary patch, on one worker with 16 million edges,
the standard load, a full window and 30 epochs per checkpoint (`benchmark --edges 16000000 --epochs 3300
--restore`). The machine was shared, with a load average of 30 to 100, so times vary by about a third. Bytes are
exact.

| Table | kB before | kB after | Worker ms before | Worker ms after |
|---|---|---|---|---|
| Masses, 31 stages | 4,229 | 1,988 | 40.5 | 1.8 |
| Rank history | 1,716 | 1,716 | Included above | Included above |
| Neighbor lists and their history | 1,142 | 685 | 4.2 | 2.0 |
| Mentions | 605 | 709 | 0.2 | Under 0.1 |
| Topic counts | 497 | 497 | 13.7 | Under 0.1 |
| Communities and topic lists | 300 | 300 | 3.6 | 3.1 |
| **All** | **8,498** | **5,905** | **62** | **7** |

The longest single call fell from 19 ms to 2.5 ms. 30 ms per checkpoint moved to the store's thread. The topic
counts shrink with more workers (243 kB with four).

## Changes

**Deferred encoding.** I expected the encoder to be the cost of the masses, but only 3% of the 25 million cells
change per checkpoint, and finding them meant scanning 75 MB. A stage now appends `(index, difference)` to a
list. `TableDelta::defer` takes a closure that owns the list, and the store's thread sums and encodes it while
the worker waits for the network. The topic counts use the same mechanism.

**Differences instead of values.** Most masses change by one, so a difference takes about 3 bits and a value 8
or more. A difference must be applied exactly once, so each log's key now records the position of the
round-robin rewrite. That also lets a log be deleted after one cycle instead of two, which paid for halving the
rewrites of the neighbor lists.

**Pacing.** A copy was a 512 KiB window, or 6 ms ahead of every hop on an 87 MB/s link. It is now one read of
48 KiB at a time, spread over 1.5 s. The price is a commit that comes up to 1.5 s later, and a longer replay.
Merges take a tenth of a core and start at 50% instead of 30% of the base, now that the holder takes a worker
over and no spare has to fetch it. On four pinned one-core nodes with 16 million edges each, the store used about
3% of a core and freshness p99 was 148 ms; that has no tunnel, so it says nothing about the pacing's own gain.

## Options that I rejected on estimates

| Option | Why not |
|---|---|
| One log for masses and rank history, labelled by iteration | The label costs the 5 bits that the shared index saves |
| Omit the rank history | Reads of recent epochs would fail after a failover. It is now the largest avoidable part. |
| Let each holder fold logs into blocks with the job's code | Saves the rewrites on the wire, about 1 MB, but puts job code in the store |
| Checkpoint the received batches | They are larger than the deltas, and a restore would recompute from them |
| General compression | The large tables are already bit-packed; only the mentions' topics would shrink |
| A longer interval | Few changes repeat within 3 s, so the bytes per second barely fall, and the replay grows |

## Restore

| Part, ms, mean of three | Before | After |
|---|---|---|
| Neighbor lists | 581 | 341 |
| Masses | 300 | 231 |
| Window and its authors | 781 | 551 |
| Cores | 178 | 198 |
| Topic counts | 285 | 428 |
| Fastest whole restore | 2,196 | 1,358 |

The counts' restore did not change, so their row shows the noise: the first of the three restores after the
change touched new pages. Bit-packed lists that decode straight into their slots, and a prefetched author table,
gave about 1.6 times, not the several times that I had hoped for. The remaining profile is flat. Then a trace on
the real machines showed that a first touch costs 10 ms per MB there, or 7 s for one worker, which no decoder
can fix.

**Warm standby.** With dedicated roles the second holder is idle, so it now restores every committed checkpoint.
A delta cannot be applied to live state without a second code path in every operator, so each is a whole restore
into the pages that the previous one freed. No checkpoint commits once the primary is dead, so the last restore
has at least the failure detection as a head start. If a restore takes longer than the interval, a takeover could
wait for an outdated one first and be slower than with no standby, so the store interrupts it through a flag.
Hot standby would also remove the replay, but it doubles the packets of every round.

With two workers of 16 million edges and a frozen node, the gap was 1.4, 1.5, 1.6 and 3.8 s with it, and 2.7, 2.9
and 4.0 s without. Detection took 1.0 s, the standby's "restore" 25 microseconds, and the replay about 0.5 s. The
3.8 s run had the same instant restore; I kept no timeline of it, and the machine was heavily loaded. One more pair of
runs did not finish within its timeout at a load average near 200.

A standby must not return its pages between two restores, so the allocator's policy exempted it. This design
cost too much on 400 machines; [its replacement](warm-standby.md) restores only on suspicion.

## Growing arrays

A reallocation of the neighbor array stalled a real worker for 250 to 320 ms, and the arrays by account would all
have moved within a few epochs of each other. An array type on `mmap` would have escaped the memory guard and
the standby's reuse of pages. A low `remap_threshold` for all of mimalloc would have sent every growing
temporary buffer to fresh pages. `reserve_array` therefore lowers that threshold only around the reallocations
that operators mark. A test shows that the address stays the same; the stall itself was not measured again.

## The seconds after a load

Freshness was up to 9 s for 10 to 15 s after a load of 2 billion edges. With four pinned nodes on loopback the
p99 of the first second was 163 ms, so it is not computation. The first checkpoint is 110 MB per worker, and
eight workers per machine need 10 s of an 87 MB/s link for it, which matches. First touches after the
allocator's purge are a second cause on those machines ([memory](memory.md)). The transfer now starts with a
48 KiB window.

The load's spill fell from about 180 to 29 bytes per edge on one hop, through the shorter graph and rank
messages, and its peak memory to 70. Discarding a load's batches would save the rest, but every worker would
then restart after a failure, so I left it.

## Merges on a rank worker

A profile of a one-core machine with a full-size rank worker (484 million edges, 8 groups of 2, one copy, during a rescale's preparation) gave
the store 14% of the core and the kernel's writeback 6%, against 15% for the worker. **Wrong guess:** that sorting and encoding the masses was
the cost. It was 4%. Most of the rest was the page cache, which touched a new page for every page that a merge read or wrote.

| Processor seconds for 210 MB on such a machine, two runs | Cached | Evicted every 2 MiB | `O_DIRECT` |
|---|---|---|---|
| Write and sync | 0.66, 0.34 | 0.14, 0.12 | 0.15, 0.13 |
| Read from the disk | 1.01, 0.74 | 0.10, 0.08 | 0.10, 0.10 |

Eviction is as cheap as `O_DIRECT` and needs no alignment, so runs and log segments now evict what they have passed. The price is that a restore
after a process crash reads the disk.

A merge also rewrote the 1 GB of edges after each 500 MB of deltas, although most of those were mass logs that a later delta had deleted. The deltas are
now merged alone first.
