# `verify` reported more than it had checked

**Found by** an independent model tester of the clients (`clients/verify-receipts-misses-repeated-batch`), and by a reading of the code.

**Symptom.** `verify --receipts` passed although an early batch was saved twice. In an extended job, `verify` printed that an epoch matches without
having compared the extension's results.

**Cause.** Follows are idempotent and messages expire, so a later summary does not show a repeated batch. The reference computes only the built-in results.

**Fix.** `bench` saves the `event_count` of every epoch, and `verify` compares each with the acknowledged events, up to the last checked epoch.
Making `--all` the default was rejected, because it misses a batch without messages. For an extended job, the output says that the built-in results
match and lists the others as not checked (`unchecked_results` in JSON). They are still not compared: no second implementation of a user's job exists.

**Tests.** `verify_compares_the_event_count_of_an_epoch_without_a_saved_summary`, and the test of `mutual-follows` in `gyre-job-tests`.

**Cost.** An optional field with one number per epoch in the receipts file. Files without it give the counts of their saved summaries only.
