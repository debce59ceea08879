# No checkpoint was committed, and a lost copy never returned

**Found by** an independent model tester. **Covers** `recovery/seed-changes-prevent-checkpoints` and `recovery/lost-copy-is-never-replaced-after-timer-stops`.

**How it showed.** With a seed change every 4 s on 3 million accounts, `checkpoint_epoch` stood still. With two copies, `redundancy` then stayed `degraded` after one restart. It also did if the seal timer was turned off
while checkpoints were skipped.

**Causes.** Each seed change creates columns whose first write is spread over three checkpoints. That limit was per column, so some column was always unfinished. And a new copy could start only from a
checkpoint after the released batches, which never came.

**Fix.** `TableDelta::may_spread` counts from the committed checkpoint instead of from the start of the write. From the limit on, every checkpoint of every worker is complete until one is committed.
A count per worker would not do: workers would be complete at different epochs. A deadline in the view would need a new view in time, and a length of the interval in epochs.
A copy always starts from the committed checkpoint, since [skipping is gone](../end-of-checkpoint-skipping.md).

**Test.** `checkpoints_become_complete_although_spread_writes_keep_starting`.

**Cost.** A write that starts late in the count is spread over fewer checkpoints, or over none while a commit waits for a holder.
