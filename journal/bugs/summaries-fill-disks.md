# Summaries filled the disks of the metadata group

**Found by** an independent model tester of load. **Reproduction:** `stress/summaries-fill-disks`.

**Symptom.** Without any input, expiring messages changed a summary of 2.6 MB in every epoch until all disks were full. Neither a read nor a prune worked, even after a restart.

**Cause.** Each changed summary was stored whole, and the metadata leader ignored disk space.

| Fix | Test in `end_to_end/full_disks.rs`, which failed without it |
|---|---|
| A summary of 64 KiB to 8 MiB is stored as a delta from the last whole one | `small_changes_of_a_large_summary_take_little_space` |
| Summaries wait unless a quorum keeps space for a prune. `blocked_on` names the disk. | `summaries_leave_space_for_the_prune_that_deletes_them` |

**Cost.** The metadata state has format 3, and a node's report has its free space. The leader computes and checks each delta. Epochs stop with about 16 summaries
and 1 MiB of space left. For restores, see [the later fix](restore-expands-summaries.md).

**What remains.** If other files take the last byte on most metadata replicas, they must be deleted first.
