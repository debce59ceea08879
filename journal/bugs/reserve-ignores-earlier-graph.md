# After a purge, a snapshot filled the disk for good

**Found by** an independent model tester, with 11 million edges on three disks of 450 MB.

**How it showed.** Accounts with most edges were deleted, and input then filled the disks. A prune selected an epoch before the deletions. Its snapshot stalled on the full disk, and no later prune or restart replaced it.

**Cause.** Input left space for a snapshot of the newest graph, but a snapshot holds that of the pruned epoch.

**Fix.** The reserve is that for the largest graph since the committed snapshot. A node records the size every second, and reads 64 evenly spaced summaries after a start.

**Test:** `reserve_covers_a_larger_graph_of_earlier_epochs_until_a_snapshot_replaces_them`.

**Cost.** A purge frees its part of the reserve only with the next snapshot. A restarted node misses a peak that lasted under a 64th of the log.
Abandoning a stalled snapshot was rejected: its parts stay until their epochs are pruned, so no successor would fit either.
