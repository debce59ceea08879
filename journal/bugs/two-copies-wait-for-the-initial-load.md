# A deployment of two copies waited for epoch 0

**Found by** a review of the takeover's conditions. `gyre deploy --copies 2` during `--await-load` printed "loading its state" until the load was finished.

**Cause.** A copy counted as redundant only once it had finished an epoch, which none can while epoch 0 is open.

**Fix.** While no epoch is complete, a running copy suffices. The active workers have no more state than it has.

**Test:** `two_copies_take_over_during_the_initial_load`, which timed out without the fix. **Cost:** none.
