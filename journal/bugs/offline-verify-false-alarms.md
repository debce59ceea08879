# An offline `verify` reported differences in correct epochs

An independent model tester of deployments found `deploy/offline-verify-ignores-job-versions`: all epochs were checked with the first file's settings. `bench`
now records the job versions at the end of its run, and `verify` makes one pass for each. Test: `offline_verification_uses_the_job_version_of_each_epoch`.

A model's reading of the code found the second cause: the streams of an epoch were replayed one after another, but an extension such as "the last author of
each topic" sees the order of the log. Receipts now record partitions and offsets. Test: `offline_verification_replays_an_extension_in_the_order_of_the_log`.

Cost: three numbers per batch where producers share a partition, and otherwise per stream. Earlier files are still read, but lack both records.
