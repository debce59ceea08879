# A restore needed more memory than the running worker

**Found** by independent model testers.

**How it showed.** A cluster at 60% to 73% of its memory limit never recovered from one crash, although `redundancy` was `full`.

**Cause.** Restored lists held their own copy of each long topic, and the graph decoded all its change logs before it applied any.

**Fix.** The lists share equal topics, and the graph applies its logs in steps. Any other excess [overflows to the disk](../memory-overflow.md#restores-and-expiry).

**Tests:** `restored_lists_share_their_long_topics` and `restore_of_long_change_logs_buffers_little`, in `gyre-social`.

**Cost.** A neighbor list can be encoded once per step, instead of once. That was not timed.
