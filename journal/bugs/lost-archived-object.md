# A lost archived object blocks snapshots and uploads (open)

An audit of the integrations by a model found it.

**Snapshots.** A snapshot is folded from all earlier input. One that skipped the object would lack its events, and would let the log delete the evidence. A checkpoint cannot replace them,
because a job's state does not determine its input. So the snapshot still fails. Its error names the object, and now also the time within which it is repeated.
`pruning_frees_the_input_after_a_lost_object` is an expected failure.

**Uploads.** Continuing past a missing newest object was rejected. The store is then an incomplete copy or deletes objects, and each upload would give it the only copy of more input.
The error named no remedy for a permanent loss. It now names the placeholder, which `placeholder_for_a_deleted_head_lets_uploads_continue` checks.
