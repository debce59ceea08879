# The query of a recent group needed the archive

**Found by** an independent model tester with a recorded history: `record/group-of-recent-epoch-needs-archive`.

**Cause.** The mentions that had expired since the epoch came from the log, one window in the past, which only the archive had.

**Fix.** While a view is defined, the workers [keep them](../holding-epochs.md#expired-mentions).

**Test.** `topics_of_every_readable_epoch_need_no_input_log_while_a_view_is_defined`.

**What remains.** An epoch before a worker's restored checkpoint, or in flight at the definition of the first view, still needs the log.
