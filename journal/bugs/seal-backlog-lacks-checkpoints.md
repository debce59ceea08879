# A backlog of requested seals got few checkpoints

**Found** before these fixes, and listed as a known issue with an expected failure (aaf8c224).

**Cause.** A seal asks for a checkpoint once per `checkpoint_interval` of the time at which it is written. A backfill can write thousands of seals in one interval, so minutes of
computation had no checkpoint, and a crash repeated all of it. The workers cannot add checkpoints by their own clocks, because their batches carry the flag and must be deterministic.

**Fix.** Without a timer, or with 32 epochs incomplete, each epoch counts as at least 25 ms. With the default interval, at most 120 such epochs lie between two checkpoints.
`max_pending_bytes` already bounds their input.

**Test:** `backlog_of_requested_seals_has_checkpoints`, in `gyre-input`, which was the expected failure.

**Cost.** A client that seals over 40 epochs a second causes more checkpoints than before. The time between them is still not bounded for a job whose single epochs are slow.
