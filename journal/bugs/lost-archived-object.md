# A lost archived object blocks snapshots and uploads (open)

An audit of the integrations by a model found it.

**Snapshots.** A snapshot is folded from all earlier input. One that skipped the object would lack its events, and would let the log delete the evidence. A checkpoint cannot replace them,
because a job's state does not determine its input. So the snapshot still fails. Its error names the object, and now also the time within which it is repeated.
`pruning_frees_the_input_after_a_lost_object` is an expected failure.

**Uploads.** Continuing past a missing newest object was rejected. The store is then an incomplete copy or deletes objects, and each upload would give it the only copy of more input.
The error named no remedy for a permanent loss. It now names the placeholder, which `placeholder_for_a_deleted_head_lets_uploads_continue` checks.

## An attempt to use the state instead

For the built-in job, the state does determine the snapshot. Three nodes with 240,001 edges lost their oldest object of one partition, and restarted. `gyre prune` and `gyre backup` then failed, naming the object.
`gyre export --table edges` still worked, and a new cluster that loaded the file had the same edge count and digest of the communities. Seeds, views, producers and the window were not carried over.

So a fix is possible for that job, but it was not built:

- Workers export only the latest 300 epochs, and a snapshot must end a window, by default 3,000 epochs, before the first stored one. It would be written first, and committed by a later prune. The pruner has no such state.
- The deletions in the lost object are unknown, so an erasure would have to assume one in each of its epochs.

Skipping the object and relying on the check of the snapshot was rejected. It succeeds only if no event in the object still matters, which would pass a test with messages and help no real graph.
