# `verify` reported more than it had checked

**Found by** an independent model tester of the clients (`clients/verify-receipts-misses-repeated-batch`), and by a reading of the code.

**Symptom.** `verify --receipts` passed although an early batch was saved twice. In an extended job, `verify` printed that an epoch matches without
having compared the extension's results.

**Cause.** Follows are idempotent and messages expire, so a later summary does not show a repeated batch. The reference computes only the built-in results.

**Fix.** `bench` saves the `event_count` of every epoch, and `verify` compares each with the acknowledged events, up to the last checked epoch.
Making `--all` the default was rejected, because it misses a batch without messages.

For an extended job, a first fix only listed the named results as not checked. No second implementation of a user's job exists, but its binary can run it again: `verify` now feeds the same input to
one worker (`gyre-job/src/replay.rs`), and compares the row counts and digests. That finds errors of distribution, recovery and determinism, but not of the job's logic. A binary with other results is
refused, unless `--built-in-only` is passed.

**Tests.** `verify_compares_the_event_count_of_an_epoch_without_a_saved_summary`, and `gyre-job-tests/tests/cluster/verification.rs`.

**Cost.** An optional field with one number per epoch in the receipts file. Files without it give the counts of their saved summaries only. Verifying an extension needs its
binary and the memory of its whole state.
