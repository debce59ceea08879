# Rescales in the pruned part of a window of ranks gave wrong results

An independent model tester of the operator's tools found this, with a deployment and with a restore.

- **Symptom:** `units_per_seed` changed and returned within the pruned part of an extension's window. A layout-only deployment or a restore succeeded, and
  the results were wrong when those epochs left the window. If the value did not return, rebuilds, snapshots and restores failed instead.
- **Cause:** a prune kept the input of the window but not the summary before it. The job applied the first stored summary's value to all earlier
  epochs, and the compared epochs did not depend on the wrong ones.

## Fix

1. **The summary is kept.** With a user's job, a prune leaves the summaries in the metadata log and in backups, and the view records `first_summary_epoch`.
   The pruner, which can ask the job for its window, then deletes all but one window of an extension with snapshots. Clients still get 410.
2. **A job that lacks the summary checks the value.** Two powers of two fit any graph. In each epoch of the declared window before the first summary,
   `rank.units` tests whether another value in the epoch before could have led to the adopted one, and fails if so. That covers what earlier releases
   or other jobs have pruned, in rebuilds, deployments and restores alike. It replaces the refusal of every job change during a partly pruned window.

## Tests

In `rank_units`: `layout_change_is_exact_after_pruned_rescales_that_restore_the_units`, `pruned_window_of_ranks_is_rebuilt_across_a_rescale`,
`window_with_rescales_before_the_first_summary_is_refused`, `pruned_window_without_ranks_is_deployed_by_default` and
`pruned_summaries_are_kept_only_for_the_window_of_a_job_with_snapshots`.

## Cost

One window of summaries, and one more metadata command per prune. The view has a new enum variant, which release 0.2.0 never reads, because it refuses the
write-ahead log. The check cannot tell whether a window holds ranks, so it also stops a job whose window has none.
