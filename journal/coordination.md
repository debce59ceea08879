# The cost of a round on real machines

An epoch takes 34 or 35 rounds, so freshness is about 100 ms plus 35 times the length of a round. All
runs are on virtual machines whose traffic crosses a user-space tunnel on their own cores, with TLS and
the standard load scaled to size. Processor speed differed up to threefold between machines, and some lost
7% to 16% of their time to other tenants. **Each row is one run, and the runs did not alternate unless
stated,** so differences under about 30% prove nothing.

## One write per peer for all epochs in flight

Younger epochs' batches wait for the oldest epoch's write to the same peer. 32 one-core machines, 150
million edges, 20 s each:

| Shared tick | p50 | p99 |
|---|---|---|
| On | 477 ms | 819 ms |
| Off | 684 ms | 1,090 ms |

It stays on.

## Grid shape

102 one-core machines (100 workers), 500 million edges, 375,000 events/s:

| Grid | Writes per round | p50 | p99 | Cold load |
|---|---|---|---|---|
| 10×10 | 18 | 1,122 ms | 1,843 ms | 93 s |
| 5×5×4 | 11 | 1,212 ms | 2,032 ms | 97 s |

I expected fewer writes to win, because the tunnel cost about as much CPU as the worker on 32 machines.
They did not: the third hop carries every record again and waits for the slowest machine once more. The
second run also overlapped the start of 40 more machines.

A round takes about 11 ms on 30 workers and 28 ms on 100, although the writes only double. A program that
only exchanged bytes needed 380 ms per epoch on 100 such machines. The likely difference is that a round
waits for the slowest of all machines, and on one core the log, the store and HTTP all preempt the worker.
That is a guess: no per-hop trace was taken. With 100 machines already over the target, I did not spend a
400-machine run on it.

## Several workers per machine, at the full load

2 billion edges and 1.5 million events/s. The first hop stays within a machine.

| Machines × cores | Change | Length | p50 | p99 |
|---|---|---|---|---|
| 20 × 8, one emptied as slow | | 30 s | 1,589 ms | 2,785 ms |
| 16 × 8 | Workers share socket writes | 315 s | 967 ms | 3,867 ms |
| 16 × 8, restarted | The same, and a shared checkpoint window | 85 s, 40 s | 2,359, 2,081 ms | 3,310, 3,113 ms |
| 16 × 8, restarted | Without the shared window again | 50 s, 40 s | 2,867, 2,785 ms | 4,063, 3,342 ms |
| 40 × 4 | Both changes | 315 s | 1,270 ms | 2,540 ms |

**Shared socket writes.** In the first run the workers were 20% to 30% busy while a round took 40 ms. Each
machine sent 152 packets per round through one tunnel process. A worker now queues its batches, and the
last worker to become idle writes, after at most 3 ms. Packets fell from about 6,300 to 4,000 a second
per machine while the round fell to 17 ms, on fewer machines.

**Checkpoint transfers.** In the long run the per-second p99 had a 3-second period: about 600 to 700 ms
between checkpoints and 1,000 to 1,300 ms during one. Checkpoints were 18 of the 44 MB/s that a machine
sent, in bursts, and eight transfers queued 4 MiB ahead of each hop. They now share one window. The
comparison is muddied: both builds were two to three times slower after the restart, while 102 more
machines were running on the same hosts. Under those conditions the shared window was about 20% faster in
both pairs.

**On 16 machines the limit looks like bytes.** In the slow runs a round moved 1 MB per machine and took 55 ms, with
workers 10% to 23% busy. A tunnel carries about 87 MB/s, a sealed round uses it for only part of the time,
and slower rounds make larger epochs.

**Smaller machines did not help.** If bytes were the only limit, 40 machines of 4 cores, with 40% of the
bytes each, should have been well under a second. They had a steadier p99 but a worse median. They send 39
writes per round instead of 15 and wait for the slowest of 40 hosts, so packets or stragglers took over.

## What to try next

- Trace one epoch hop by hop on 100 machines, to see who is waited for and why.
- Send fewer checkpoint bytes: they are 40% of the traffic. Pace them over the interval, not only by window.
- Give the worker thread priority over the log and HTTP threads on one core.
- Epochs right after a load or a restart are slow for 10 to 15 s. The cause is not known; page faults are
  the first suspect.
- Not built: UDP. Progress headers were 0.5% to 1.3% of the
  data bytes with the cold load included.
