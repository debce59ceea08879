# A rebuild showed no progress, failed late, and waited for snapshots

**Found by** an independent model tester at scale (`scale/rebuild-progress-does-not-change`); the wait by a review of the design.

| Cause | Fix | Test |
|---|---|---|
| The reply had only bytes and epochs, and the compacted input is one epoch | It has `step_count` | `progress_changes_while_the_workers_compute_one_epoch` |
| Memory was only measured | A [lower bound](../holding-epochs.md#507-before-any-work) is checked first | `rebuild_whose_summary_exceeds_the_budget_is_refused_before_it_reads_input` |
| One rebuild ran at a time, and a snapshot takes minutes | An epoch is rebuilt beside a merge | `epochs_are_rebuilt_one_at_a_time_beside_the_merge_of_a_snapshot` |

**Cost.** The commit of that snapshot can restart the rebuild, once: no further snapshot starts meanwhile. With `max_rebuild_bytes`, or a job whose snapshot needs a dataflow, the rebuild still waits.

**Not a bug.** The same review suspected a wrong answer, because a rebuild does not compare the sum of its parts with `part_count`. Each partition's parts are compared with its leader's count, and each epoch with its stored summary before
it answers. `rebuild_from_a_snapshot_without_its_parts_answers_no_query` passes without a change.
