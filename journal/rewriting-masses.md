# What checkpoints cost without skipping

## Problem

The [end of skipping](end-of-checkpoint-skipping.md) came with 13% more processor time, and the allocator's overflow guard arrived in the same release.

Four nodes with one worker each and two copies ran 42 million edges at 189,000 events/s, with a window of 500 epochs, at a load average of 35 to 60. Shares are of the samples of the workers' and the Store's threads, 9.7 µs per event.

| Part | Share |
|---|---|
| The Store | 8.9% |
| Of that: encoding blocks of masses; merges | 2.0%; 2.0% |
| Collecting stages on the workers' threads | 2.5% |
| Of that: copying blocks of masses | 1.6% |
| The allocator's entry points, into which the guard is inlined, with its measurements | 0.45% |

So checkpoints cost about 1.1 µs per event, and the guard under 0.5% against its limit of 3%. That bound is from the profile; no build without the guard was timed.
A delta has 76 bytes per event: masses 50%, rank history 21%, mentions 10% and the graph 9%.

## Changes

Each row is one pair of runs on a busy machine.

| Change | Part | Before | After |
|---|---|---|---|
| Large masses are searched in vectors (6a99ec62) | Collecting masses | 1.15% | 0.78% |
| Half as many blocks per byte of log (df07ac9a) | The Store, µs per event; masses per delta | 0.72; 11.0 MB | 0.63; 10.0 MB |

The second pair also differs in rank's own changes. At six times the standard rate it gains less than half of the blocks, probably because many iterations abandon their logs.
A quarter as many blocks would, by a count, add 1 GB of logs to a machine of the full load, which a [repair](repair-transfers.md) has to copy.

Two changes were not measured. A node's large saves start at separate times, because all four cores encoded at once (2a69acde). A worker keeps 64 instead of 32 MiB of batches in memory,
because by a count it retains 36 MB before each commit (a5bf456f).

## What did not help

- **A lower priority for the Store.** A thread that sleeps for 2 ms wakes 0.08 ms late beside a spinning thread of niceness 10, and no sooner beside one with `SCHED_IDLE` or a longer slice.
- **Prefetching each table's blocks in a restore** (2cf11cf3, reverted). About 300 MB from an evicted cache took 2.7, 4.6 and 2.3 s with it, and 2.7, 3.0 and 1.7 s without, alternately. The system's readahead reads no more than the runs' size.
  On 15 machines a worker restores 1.3 GB in 10 s without it. In a local restore, page faults take a fifth of the processor time, and the authors of the window a quarter.
- **Encoding a load's neighbor lists in idle time** between its eight checkpoints (ac103042, reverted). With 70 million edges on one worker, the second and third checkpoints after the load fell from 38 to 48 ms and 26 ms to about 21 and 14.
  But the first took 170 to 530 ms with and without it. **Wrong guess:** that the eight are 3 s apart. Checkpoints are also requested during epoch 0, and six followed it within 13 epochs.
  The first eighth of the blocks also holds the accounts with the most edges. A fix has to request none before epoch 0 is complete, and pace by bytes; it would keep the load's batches for about 20 s longer.
