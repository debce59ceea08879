# A moved key was reordered outside a merge

Independent model testers of the clients and connectors found `clients/kafka-merge-end-reorders-key`, `clients/kafka-merge-finished-before-saved` and
`kafka-stale-metadata-hides-partition`. J8 was a documented limit. Each showed as an unfollow that applied before its follow.

| Cause | Fix | Test |
|---|---|---|
| An unsharded merge ended while its records were queued or in the open epoch | A barrier precedes the end if a keyed record follows the last one | `merge_finishes_only_when_its_records_are_saved_and_sealed` |
| One broker's partition count was taken as proof that the topic had not grown. `--until-end` also exited with 0 without the hidden partitions. | Every check asks all brokers and takes the highest count | `broker_with_stale_metadata_does_not_hide_that_keys_have_moved`, `until_end_copies_a_partition_that_one_broker_does_not_report` |
| J8: a key got no barrier after 8 moves | No limit; a warning names `--ignore-keys` after 100 barriers | `every_move_of_a_key_causes_a_barrier`, which replaces the test that asserted the limit |
| J8: a first run merged only its backlog, although producers could still be switching | It saves a deferred merge, unless the last partition has a record that is 7 minutes old. The first keyed record of any shard begins it. | `first_run_keeps_the_order_if_producers_do_not_use_all_partitions_yet` |

Merging every first run for 7 minutes was rejected: a topic without keys would lose its shards for that time and gain nothing.

**Cost.** None of it was timed. A check sends one request per broker and waits for the slowest; a hung broker delays it once by 3 s. A new keyed
topic is merged, by shard 0 alone, for its first 7 minutes. With `interval_ms = 0`, the end of a merge seals an epoch, or waits for a seal if the
token may not. The merge cursor has the optional field `deferred_until`. [A later fix](kafka-unmoved-keys-wait-for-seal.md) removed that seal.

An independent model tester then timed the removal of the limit (`spread-key-saves-one-record-per-epoch`). Of 3,000 records with 2 keys, spread round-robin
over 3 partitions, a debug build copied 1,088 in 60 s; 0.2.0 copied all in 2 s. Exact order needs one epoch per move, so the cost stays. `--ignore-keys` avoids it.
The manual says so, and the bridge warns at the first move and at every hundredth.

**No fix is possible** for timestamps that are not in the order of production. Producing record A to partition 1 and then B to partition 0 leaves the same
logs as producing B and then A, so no reader can order both histories correctly. `message.timestamp.type=LogAppendTime` avoids it.
`moved_key_with_decreasing_timestamps_keeps_its_order` is the expected failure.

If only a broker that does not answer the bridge knows of new partitions, the bridge cannot learn of them. Waiting for it would stop all
partitions at every broker failure. This needs all other brokers to stay stale for over 3 s, or that broker to be unresponsive already.
