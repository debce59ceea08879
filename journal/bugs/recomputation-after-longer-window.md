# A recomputation after the deployment of a longer window exhausted the memory

An independent model tester of the operator's tools found this.

- **Symptom:** after `deploy --job` with a longer `window_epochs`, a restore or the loss of all checkpoints stopped at the memory limit under which the cluster was healthy.
- **Cause:** without a snapshot, the workers ran the active version over all input from epoch 0. Its window then held an old burst of messages, which the candidate had skipped.
- **Fix:** the workers of a deployed or restored built-in job drop the messages before the window of the deployment's first exact epoch. That epoch is constant
  in a generation, so all instances send the same batches, and neither a stored summary nor a postponed prune is needed.
- **Test:** `longer_windows::built_in_job_is_recomputed_without_the_messages_before_its_window`.
- **Cost:** none in formats or protocols.

## Extensions

A user's job still ran over all input. The same filter would trust a snapshot declaration that no verified snapshot has confirmed, and that
accepted builds of one generation may not share. A wrong declaration would then make a good backup unusable.

But an extension sees messages only through `Social::messages` or `JobBuilder::dataflow`. If its build function calls neither, the filter rests on no declaration, and it now applies.
Tests: `extension_is_recomputed_without_the_messages_before_its_window` and `replay_keeps_the_messages_of_an_extension_that_can_read_them`.

## Still open

A job that reads events runs over all input (`reader_of_messages_is_recomputed_without_those_before_its_window`, expected to fail). `gyre prune` past the deployment commits a snapshot, which avoids the replay.

The test of an extension missed the bug in 8 of 78 runs. It waited for `gyre_worker_retired_epochs_total`, which rises at once, and then read `gyre_worker_data_bytes_total`, which rises only with a report every 250 ms.
So the test of the built-in job could also pass without evidence. Both now wait for the reports. Neither a stop right at the takeover nor an old `view` file hid the bug.
