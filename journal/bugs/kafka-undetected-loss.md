# The bridge missed some truncations and compactions

Independent model testers found `clients/kafka-truncation-after-abort-unnoticed` (101 records skipped, exit status 0) and
`outside/kafka-dead-letter-dropped-after-recreation`. J7 was a documented limit.

| Cause | Fix | Test |
|---|---|---|
| Only the last record was compared, not the offsets without records between it and the cursor. In J7, retention had deleted that record. | Every assignment reads those offsets again, and a record there stops the bridge | `truncation_of_an_aborted_transaction_stops_the_bridge` |
| A cursor from `--start latest` had no fingerprint until its first record | It takes that of the last record in the 100 offsets before it | `truncation_before_the_first_record_after_start_latest_stops_the_bridge` |
| J7: `cleanup.policy` was read once, and any failure meant "delete" | It is read every 5 s and at the end of `--until-end`. A denial stops the bridge, and other errors are retried. | `compaction_that_is_enabled_later_or_cannot_be_excluded_stops_the_bridge` |
| J7: without a topic id, a running bridge never compared a record again | Before each save, a second consumer reads a saved record again (`rereader.rs`). A first fix did so only after an idle second, which missed a busy bridge. | `idle_topic_without_an_id_that_is_recreated_between_two_fetches_stops_the_bridge`, and the same with `busy_` |
| That fix let any partition's saved record confirm the topic for all, although an empty partition takes its first record from the new topic. An independent model tester of the fix saw records skipped in 4 of 8 runs. | A comparison counts for another partition only if its own chain of comparisons began before that partition's last one (`continuity.rs`) | `partition_confirms_only_the_time_since_its_first_comparison` |
| A dead letter's identity lacked its key and timestamp | It has both | `records_at_one_offset_are_distinguished_by_key_and_timestamp` |

**Cost.** The bridge needs the `DescribeConfigs` permission. Before Kafka 2.8, each save waits for one more fetch, which the partitions share. That was not measured.
A cursor without a fingerprint has the optional field `start_offset`.

## What remains of J7

[A later change](../kafka-proofs.md) stops the bridge in both cases, and removes the second consumer.

- A truncation after which retention deletes exactly the offsets before the cursor. The broker then has the same records at the same offsets as it
  could have without a truncation, so no reader of records can tell.
- Compaction that is enabled and disabled while the bridge is stopped, and keeps the last read record. librdkafka delivers neither transaction markers nor
  batch headers, so its gap equals that of a transaction. Stopping at every gap would refuse all transactional topics. A fix needs another client library.
