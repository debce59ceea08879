# A replay of a long history took cubic time

**Found by** an independent model tester of recovery. **Reproduction:** `recovery/recomputation-time-is-cubic`, also with `--restore` and `--upgrade`.

## How it showed

A history with 4,000 checkpoint seals, which is 3.3 hours by default, was not replayed within 150 s. The same epochs with few checkpoints took 3 s.
Every restore, upgrade from 0.1.0 and recomputation replays such a history.

## Cause

A replay saves every checkpoint of the log, and only the local disk limited that. The second holder paused 40 ms after each read, however short,
so it copied at most 25 runs a second. Uncommitted runs cannot be merged, so they accumulated, and `find_garbage` walked a whole path for each of them in every poll.

## Fix

- Beyond 64 uncommitted checkpoints, each one adds 5 ms between two saves, up to 1 s. The replay settles at the rate of the commits, with a bounded number of runs.
- A read's pause is proportional to its length.
- `find_garbage` visits each checkpoint once. Opening a directory and removing garbage compute the paths once, instead of once per run.
- A reader's lease protects only the runs from the one in transfer on. It used to stop all deletion, and a replay renews it almost without a gap.

Two designs were rejected without being built. A hard limit on uncommitted checkpoints would stop new epochs whenever commits are delayed. Skipping the
checkpoints of old epochs would make batches depend on timing, because they carry the checkpoint flag.

## Tests

`long_replays::holder_copies_short_runs_without_a_pause_for_each` and `replay_keeps_a_bounded_number_of_runs_beside_a_slow_holder`, in `gyre-execution`.
Without the fix, the first had committed epoch 208 of 2,400, and the second had 601 runs.

The archive's fault tests had been given a lighter load because of this backlog. They have their former load again, and pass on two cores.

## Measurements

These used a development build on 32 cores at a load average of 40 to 100. At the highest load, the reproduction's replay took 77 to 82 s, mostly in the store.

A backup of 0.2.0 with 840,000 idle epochs, sealed with a `checkpoint_interval` of 3 ms, was restored on three nodes. The run was stopped before its end for lack of time.
No node's peak memory rose after the first sample; the highest was 130 MiB.

| Seconds | 28 | 528 | 1,028 | 1,528 | 2,028 |
|---|---|---|---|---|---|
| Committed epoch | 4,697 | 113,407 | 207,855 | 280,418 | 378,895 |
| Runs on one node | 137 | 158 | 159 | 159 | 152 |

Ten idle days have 8.64 million epochs and 288,000 checkpoints. Writing such a history takes about two hours, and was not done.

## Cost

A worker that restores while over 64 checkpoints cannot be committed replays as little as one checkpoint interval per second.
