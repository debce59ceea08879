# A worker's time per round

## The problem

On 400 machines the mean worker spent 5 ms per round in operators and codecs, and the critical path 19 ms
([coordination](coordination.md)). I expected bursts in the job to explain the difference: a hub's fan-out, window expiry,
the first rounds of a new epoch.

## Measuring it on one machine

`benchmark --lockstep` advances all workers hop by hop, and records each one's processor time until its batches are ready.
Both shapes have 600 events per worker and epoch, and 14 epochs in flight.

| Shape | Options | Has the full load's |
|---|---|---|
| Wide | `--grid 7,6,6 --edges 31250000 --events-per-epoch 150000 --epochs 60 --window-epochs 20` | Grid, batch sizes and cold caches |
| Deep | `--grid 2,2 --edges 31250000 --events-per-epoch 2400 --epochs 6400` | State per worker and full window |

All runs were on a 32-core AMD EPYC virtual machine at a load average of 60 to 400, without purging. The same build varied by 20%.

**The bursts were not in the job.** In the wide shape the slowest worker of a hop had 2% more rank messages than the mean. Its
excess was spread over all parts of the work, except for steps of 10 ms, most of them in the codec. That is the time of a
huge-page fault there, and the codec allocated five buffers per call. The parts of the mean worker's 2.3 ms, in an
early run with twice the edges:

| Part | Share |
|---|---|
| Inbox, payload headers, progress tracking and task selection | 33% |
| Encoding and decoding rank messages, on three hops | 27% |
| Rank | 12% |
| Trending, with its codecs | 11% |
| Communities | 10% |
| Graph edits | 7% |

A profile of a real compute node had the same functions at the top.

## Each change

Times are µs per worker and round, from temporary timers around the part that changed. Each cell is one pair of simultaneous runs,
so differences under about 15% prove little. The wide runs here had a quarter of the edges.

| Commits | Change | Part | Before | After |
|---|---|---|---|---|
| ac0185c | A hop parses each payload once, and visits only channels with records | Bookkeeping, wide | 777 | 772 alone, in a run whose untouched parts were 17% slower; 561 with the next two rows |
| 7e0b552, ff6aa6b | The codec reuses its buffers, and sums in the sort words | Codec, wide | 434 | 298 |
| 0dba750 | Rank prefetches, tests the slack and logs in separate passes | Rank, wide | 238 | 214 |
| 5a49e0f | A progress header that equals the worker's own is skipped; equal path summaries are shared | Bookkeeping, wide | 561 | 538 |
| 59155c1 | Graph packets of up to 40 bytes are inline | `graph.decode`, `graph.resolve` and decoding their packets, wide | 75 | 41 |
| ade9266 | Fewer instructions in the codec's loops | Codec, wide | 298 | 263 |
| c762c2a | Rank lists positions instead of compacting messages in place | Rank, deep | 531 | 507 |
| 8b63b10 | A group takes 16 bytes; core stages prefetch short lists | Authors and core stages, deep | 143 | 134, and 0.6 bytes less per edge |

Everything together, b487a52 against 3ebaf56 in alternating runs, in ms per round:

| Wide shape | Before | After |
|---|---|---|
| Mean worker | 2.36, 2.14, 2.14 | 1.87, 1.86, 1.90 |
| Slowest worker of each hop | 3.80, 3.45, 3.62 | 3.06, 3.16, 3.20 |

In the deep shape, up to ade9266, the mean went from 2.51, 3.02 and 3.07 ms to 2.18, 2.58 and 2.61. The bytes did not change.

## Rare stalls

A stall of any one worker delays every epoch in flight, and workers reach the same threshold in different epochs. Three runs each,
on one worker with 7.9 million edges:

| Stall | Change | Before | After |
|---|---|---|---|
| The account table doubles at 459,000 and 918,000 accounts | 32 shards | 13 to 32 ms, and 79 to 104 ms | Per shard 1.4 ms, once 29 ms, and 3.0 to 3.4 ms |
| Compaction of the neighbor lists, six times in `mass-deletion` | In place | 33 to 179 ms | 25 to 107 ms |

The ranges of the second row overlap. It stays because it no longer needs a second array of 35 MB, whose first touch took 250 to
320 ms on real machines ([memory](memory.md)).

**Compaction then became incremental.** It collects the lists in buckets of 16,384 slots by offset, and then moves a few buckets
per step. A list that changes its capacity meanwhile takes a free slot in the compacted part, or one at the end of the array. The
latter adds twice the cost of its move to the budget; otherwise lists that cross a capacity in every epoch would outrun the
compaction. In `mass-deletion` at a load average of 130, 45 steps that each followed about 18,000 edits took a median of 3.1 ms of wall
time and at most 8.6 ms. A step in an epoch of the standard load has a seventeenth of that budget. The deletion's own epochs still take seconds.

**The standard load never compacts** in 3,500 epochs of the deep shape, so this change does not affect its freshness. To find the
stalls that it does have, I timed every operator call, checkpoint write and retirement in two such runs, and took each step's
shorter wall time, because the load average was over 100.

| Step | Over 5 ms in both runs, on 4 workers | Longest |
|---|---|---|
| Checkpoint of the neighbor lists | 15 of 464 | 7.9 ms |
| `graph.edit` | 6 of 14,000 | 9.7 ms |
| A rank iteration | 5 | 5.9 ms |
| All others | 3 | 9.7 ms |

Some of these may have been preempted in both runs. None was profiled or changed.

**A pause of 23 s after loading a sparse graph** (`gyre load --initial --generate 5B --shard 0/1000`) was not computation. The workers
were idle at their limit of two unsaved checkpoints, while the store's thread wrote the contraction's state. In one reproduction that
thread had written 1.1 GB in 12 s on a core, and had waited 81 s for one. [communities.md](../docs/internals/communities.md#limits) states the limit.

## The load

Epoch 0 of 7.8 million edges per worker has 80 rounds of decoding, one edit of 1.2 s, one round in which the core loop sends 50 MB
per hop, and 420 rounds of rank with 83 million messages per worker. On 400 machines the median node was 70% idle meanwhile.

**A regression.** The first version of rank's passes recorded a rank change for every message, which saves a pass. In a load that is
83 million changes instead of one per account and iteration: 250 MB more per worker, in buffers that double. The stream
benchmarks did not show it. c2a3529 restored the earlier rule.

**Larger rounds.** One run each on a 2×2 grid:

| Limit per round | Rounds | Bytes sent per worker | CPU per worker | Peak resident, all workers |
|---|---|---|---|---|
| 65,536 events, 262,144 messages | 509 | 300 MB | 11.3 s | 2.55 GB |
| Four times that | 149 | 274 MB | 12.2 s | 2.53 GB |

On one machine a round is cheap and the larger sorts lose, so only clusters of more than 64 workers raise the limits. The change was
not timed alone on separate machines. A load of 48 million edges on 150 workers, which exceeds the raised limit on events, equals the
reference. A test exceeds both limits on one of 150 workers.

## What did not help

- **Fat LTO with one codegen unit:** 2.09, 2.58 and 2.62 ms per round against 2.18, 2.58 and 2.61 in the deep shape, and 1.67
  against 1.73 in one wide pair. That does not pay for a serial build.
- **AVX2 and AVX-512 for the codec:** 16.0 and 15.6 ns per message against 17.3, in a loop over lists of 500. The shorter scalar loops
  reached 14.6.

## Not built

- **Unsorted rank messages.** A fixed width takes about 3.5 bytes on the first hop instead of 2.8, and would spare most of the codec. It
  gives up the exact sums, without which the top account's worker receives three times the mean on 252 workers.
- **33 rounds.** Iteration 0 has no work unless a seed or its edges change, but the frontier cannot know that. Skipping it needs
  either an operator that overrules the frontier or every seed's edges on every worker, for 3% of the latency. It was [built later](first-iteration.md).
- **Decoding each batch on arrival** instead of after a hop's last one. It would move at most a tenth of a worker's time off the
  critical path, and needs a buffer per epoch in flight.
