# An error of the archive ended a worker's input for good

**Found by** an independent model tester of backups and archives. **Reproduction:** `backup/archive-error-ends-recomputation`.

## How it showed

Workers recomputed their state from the archive while a snapshot was committed ahead of them. After 6 s of 503 from the store, the job never
continued. `blocked_on` said `replaying`, and the log claimed that an epoch had been pruned.

## Cause

The archive's reader reported any failed read before `first_log_epoch` as `Pruned`, although objects stay as long as a worker needs them. The Log service then
dropped the subscription without telling the worker, assuming that it would restore a later checkpoint.

## Fix

- Only an object that the store reports as missing can mean `Pruned`. That also covers backups and downloads of events.
- The Log service never ends a subscription for `Pruned`. It repeats the read every second until the worker unsubscribes.
- Workers get the errors of their reads, so `blocked_on` has the cause in its `explanation`.

## Test

`archive::unreachable_archive_does_not_make_an_epoch_count_as_pruned` in `gyre-input`. The fix has no cost.
