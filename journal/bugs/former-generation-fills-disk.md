# A former generation kept the space that a recomputation needed

**Found by** an independent model tester of recovery. **Reproduction:** `recovery/former-generation-blocks-recomputation`.

## How it showed

Both copies of one worker's checkpoint were lost, on disks with space for 1.4 generations. Completion stopped for good, and no worker could save its checkpoints.

## Cause

A full disk deleted former generations only once the new one had a committed checkpoint. That checkpoint is the whole state, so it was the write that did not fit.

## Fix

A store deletes its former generations as soon as a write waits for space. They can only save time, because the log or the snapshot determines the state.

## Test

`long_replays::former_generation_makes_space_for_the_first_new_checkpoint` in `gyre-execution`, which timed out without the fix.

Since input leaves disk space for the next snapshot, the reproduction cannot send its one event after it has filled the disks. With that event sent before, and
nothing else changed, it passed three times, and so did its control once.

## Cost

If a lost holder returns after such a deletion, the recomputation runs to its end instead of returning to the former checkpoint.
