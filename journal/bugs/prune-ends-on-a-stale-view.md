# `gyre prune` reports the outcome of an earlier prune

**Finder:** CI, in one run of `history::prune_without_a_checkpoint_frees_input_on_a_nearly_full_disk_or_fails_with_the_cause`.

**Symptom:** just after a restart, the command printed "The log keeps the input from epoch 0 on." and exited with 0. It should have waited for
the snapshot, and then failed with the full disk as the cause.

**Cause, from reading the code:** `POST /v1/prune` replies with the leader's view, which the answering node may not have applied yet. `GET /v1/prune` took
the first stored epoch from the node's own view. That was still 0, for which the pruner had nothing to do. The CI failure itself did not repeat.

**Fix:** `GET /v1/prune` makes a linearizable read first, as reads of the settings do. `GET /v1/pins` is documented to give the node's own view, and is unchanged.

**Test:** `history::prune_progress_is_not_reported_from_an_unconfirmed_view` got 200 without the fix.

**Cost:** one round trip per poll, and 503 without a metadata quorum.
