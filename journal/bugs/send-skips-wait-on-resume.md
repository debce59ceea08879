# A repeated `send --wait` did not wait

**Found by** an independent model tester of the clients. Reproduction: `clients/send-wait-skipped-on-resume`.

**Symptom.** If an earlier run had saved every batch, the command exited with 0 while the results lacked the events. `send --json` and `load --json`
printed a null `last_epoch`.

**Cause.** Only the batches that this run sent gave an epoch.

**Fix.** An upload repeats each producer's last saved batch, which returns the original receipt and saves nothing. A pruned epoch counts as complete.

**Test.** `repeated_upload_reports_and_waits_for_the_epoch_of_the_saved_batches`.

**Cost.** One more batch per producer is sent on a resume.
