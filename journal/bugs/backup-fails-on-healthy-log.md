# A backup failed although the log was readable

Found by an independent model tester of backups.

**`backup/backup-always-overtaken-with-many-partitions`.** With 32 partitions under `max_age`, pruning overtook all 8 attempts. A request kept one of 16 permits while
it waited for the rate limit, so the later partitions asked for their oldest page too late. The permit is now released before that wait. The cost is an initial burst
above `--max-rate`, and as much memory, of one page of about 1 MiB per partition. Test: `rate_limit_delays_no_first_request`.

**`backup/backup-fails-while-epoch-0-is-stalled`.** The description of the history and the manifest required a complete epoch. It is optional in both, and a
restore without summaries computes epoch 0. Test: `cluster_that_is_stalled_in_epoch_0_is_restored`.
