# A resumed generation waited for released batches

**Found by** reading the code, as a lead of a model's audit. It was not shown on real processes.

**Cause.** A generation can resume from an older checkpoint than its last, if holders return with old disks. A node that missed the views in between kept its instance,
which had released the batches after that checkpoint. Its restored neighbors waited for them forever.

**Fix.** A worker restores again when a view's committed checkpoint is older than that of its previous view.

**Test:** `generation_resumes_from_a_checkpoint_before_the_released_batches`, in `gyre-execution`, which timed out without the fix. **Cost:** none.
