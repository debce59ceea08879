# Rank: one cache miss per message

## Roofline

With 30,000 events per epoch, 40 million edges and 8 workers, a worker handles about 100,000 messages per
epoch, and visits 750 accounts with changed out-degrees in each of 30 iterations. Its masses (23 MB), list
headers and lists (25 MB) are far larger than the 1 MB second-level cache, so the limit is the number of
random cache lines. The best-prefetched loops on this virtual machine reached 10 to 14 ns per line.

The minimum is one line per message, one per visited account, about three for each changed share (a sixth
of the messages, by estimate) and the ranks. That is about 230,000 lines, or 2.3 to 3.2 ms per epoch. The
first version took 19 ms for graph, rank, exchange and checkpoints together, and the current one 9 to 12 ms.
Of that, the rank functions are about 5 ms.

## Each change

CPU per worker and epoch, graph and rank only, 30,000 events per epoch, a checkpoint every 30 epochs:
`benchmark --only-rank --events-per-epoch 30000 --epochs 300` on 8 cores of an otherwise idle AMD EPYC
virtual machine. Three runs each, alternating in pairs. Rows come from three different instances, and the
same code varied by 15% between runs, so only the first two gains are outside the noise.

| Commit | Change | CPU, ms | Wire, kB | Load, s |
|---|---|---|---|---|
| 643e1e9 | First version: 16-bit masses, serde messages | 18.6, 19.2, 19.9 | 535 | 8.4 to 10.0 |
| 65a51ef | Slack and dirty bit in the cell; rank changes in buckets; denser history | 12.6, 13.5, 13.6 | 535 | 8.2 to 10.0 |
| 3e337bd | 4-byte messages without serde; combining; reused payload buffers | 11.0, 11.4, 11.5 | 411 | 6.5 to 7.1 |
| b3006c9 | A worker encodes its own records too | 10.6, 11.1, 11.4 | 411 | 6.8 to 8.4 |
| 7680a34 | One allocation per hop; lazy parsing of payloads | 9.4, 10.3, 10.4 | 411 | 5.9 to 6.7 |
| a12dff6 | Prefetching the start of short lists; skipping stalled epochs | 9.4, 11.1, 12.4 | 411 | 5.3 to 7.7 |

The last two rows were aimed at small epochs. With 3,000 events, b3006c9 took 3.2, 3.4 and 3.5 ms, and
a12dff6 took 2.5, 3.1 and 3.3 ms.

The whole job, 643e1e9 against 7680a34 (other operators changed in between too), in events per second per
core: 130,000 to 134,000 against 197,000 to 217,000 with 30,000 events per epoch; 45,000 to 49,000 against
63,000 to 68,000 with 3,000.

## Slack

The first profile had 17% of the whole job in the comparison of shares and 7% in a dirty bitmap. Every
touched account needed its id for the dither and its degree, two more misses, only to learn that the share
had not changed. With a damping of 0.85, a unit of mass changes the share with probability 0.85 / degree.

The cell now holds 4 bits each for how far the mass can fall and rise. It grew from 2 to 3 bytes, which is
1.5 bytes per edge. The comparison fell to about 6%.

Slack is a lower bound, so it is not checkpointed. But it decides the order in which accounts are first
touched, which had been the order of the output. The fan-outs are therefore sorted by index; otherwise a
restored worker would send different batches. The property test compares all batches across restores.

Rejected on paper: all 31 masses of an account in one cache line. An epoch touches about as many distinct
lines either way, and checkpoints and loads work by iteration.

## Combining

On 8 workers, combining roughly breaks even: it costs 2.6% of the job and, with the 4-byte format, removes a
quarter of the bytes. It is there for large clusters. The top account is the target of about 0.85% of all
messages, and the mean worker of 400 gets 0.25%. A direct-mapped table in one branch-free pass catches the
popular targets; sorting would catch all repeats at several times the cost.

## Wrong guesses

- I expected 10 to 15 ns per message for the first version, and measured about 140. I had counted the
  prefetched misses and overlooked the others: the ids of the edited accounts, the dirty bitmap, and masses
  that had left the cache between two passes.
- I expected the standard load to cost a tenth of the large epochs. It costs over a quarter. A graph of 20,000
  edges with 80 events per epoch still took 3 ms per epoch on 8 workers of a busy machine: 238 batches, each
  a few cache lines from another core, and a third of the time in waking and parking threads.
- A prefetch distance of 16 did little at the standard load, where a list has 60 to 400 elements, until the
  first elements were prefetched too.

## Provisional ranks

The first estimate summed every prefix of the epochs in flight and read the rank and id of each changed account.
With 8 epochs in flight that is about 250,000 cache misses per query, by arithmetic, and a provisional subscriber
asks continuously. The cost was quadratic in the epochs in flight, so it was highest when the job was already behind.
The in-process benchmark has no subscriber and never showed it. One pass per epoch and query still took about 4% of
all CPU of a real 8-node cluster in the `celebrity` scenario. Now an epoch remembers how far queries have read its
changes, and keeps sums only for the candidates for the top list and for accounts with a large gain.

## 34 rounds, not 33

Iteration 0 needs `units_per_seed`, which needs the global edge count, which is known one round after the
lists are edited. Running iteration 0 early with the previous value and correcting it after a rescale does
not work: the correction is a path from the edge count to iteration 1 through an exchange, so the frontier
waits for it in every epoch. It would work if each worker kept the seeds' edges into its accounts and
computed iteration 1 by itself. That is a second message type and table for 3% of the latency, and was not
built.

## Worst cases

10 million edges on 2 workers, whole job, one epoch in flight, on a busy machine, one run each. The load took
6.2 to 7.3 s, and an ordinary epoch 4 to 6 ms.

| Scenario | Slowest epoch | Notes |
|---|---|---|
| `celebrity` | 166 ms | The million new accounts cost about 100 bytes each |
| `bulk-follower` | 696 ms | During the 500,000 follows; 37 ms afterwards |
| `mass-deletion` | 917 ms | 3.5 s in all. The heap ends at 28.4 bytes per original edge, against 29.8 without deletions |
| `many-seeds` | 1,271 ms | Each of two rescales takes a fifth of the load's time |
| `seed-churn` | 102 ms | |
| `shared-low-bits` | 104 ms | The same median as random ids |

On a real cluster of 8 nodes on one busy machine, with 40 million edges and `gyre bench`, one run each: `celebrity`
had a p99 freshness of 0.37 s, and `mass-deletion` one of 8.8 s, against 11.7 to 12.8 s for the load. The deletion
arrives as 8 epochs, and each is nearly a full recomputation of rank. Sealing fewer, larger epochs would help most,
and was not tried.

One account's fan-out is not split across rounds, so a share change of an account that follows 500,000
others is one 2 MB burst from its worker.
