# `gyre prune` never returned while no epoch completed

It was a known issue without a script.

**Symptom and cause.** A snapshot is verified once the epoch of its last part is complete. The pruner waited for that without a timeout, and reported `running` with no reason.

**Fix.** An attempt waits for a second and is repeated. After 30 s beyond the seal interval without a complete epoch, the state is `waiting` with that reason, so the command returns.
The wait for a first checkpoint has the same limit.

**Test.** `prune_returns_with_the_cause_while_no_epoch_completes`, which timed out before.

**Cost.** During an epoch of over 30 s, the command returns before the space is freed.
