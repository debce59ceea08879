# The bridge continues only with proof

## Problem

Release 0.3.0 continued in four situations that have the same bytes as a loss or a reordering, and exited with status 0.
`07a-kafka-offset-gap` and `07d-kafka-event-time` show two of them. [Earlier fixes](bugs/kafka-undetected-loss.md) had each added a rule for a part of one.

| Situation | Harmless cause | Harmful cause | `--assume` |
|---|---|---|---|
| An offset without a record | A transaction | Compaction | `no-compaction` |
| The last saved record has expired | An idle partition | A truncation | `no-truncation` |
| No topic id | An old broker | A recreated topic | `no-recreation` |
| A key moves without `LogAppendTime` | Synchronized clocks | Event times | `ordered-timestamps` |

Each now stops the bridge. That deleted the second consumer for topics without ids, 204 lines. Reusing `--skip-deleted` as the only waiver was
rejected, because every transactional topic would then accept real losses too. librdkafka 2.16 drops markers and aborted batches before the
application's queue, so it cannot prove a gap harmless.

## Timestamps

Only the last option was built.

| Option | Verdict |
|---|---|
| Read `message.timestamp.type` | It says nothing about older records. Each record carries its own type. |
| Stop when the table of keys shows a move | The first plan, and wrong. The table is in memory, so a supervisor's restart would continue silently. So would a barrier, which clears it. |
| Refuse every keyed record without `LogAppendTime` in a merge | Right, but every first run merges, so it refuses Kafka's default topic. |
| Check keys in rounds, and save that a round is open | Chosen. |

A round ends when the merge has caught up: no unread record then precedes a merged one, whatever its timestamp. A key may move between rounds,
but not within one. `round_lock_id` in the merge cursor is set before a round's first keyed record is saved, and cleared by a check once a second.

**Cost.** The bridge also stops where no key has moved, if a round is interrupted by a restart, is shared with a second bridge, or exceeds 1.5 million
keys. That concerns the first backlog, and the 7 minutes after a topic is created or grows. Reading the round again would avoid the first two, and was not built.

## Left

A key could still be reordered by a partition that no responsive broker reports. [A later change](kafka-hidden-partitions.md) addresses that.

## Tests

The brokers of the ten older scripts for the bridge have no topic ids, so its start is now refused. Copies whose brokers answer with Metadata
version 12 pass. Only the one with an aborted transaction needs an option.

| Script, `kafka-` | Test in `end_to_end/kafka` |
|---|---|
| `merge-end-reorders-key` | `running_bridge_seals_only_for_a_key_that_has_moved`, `producer_timestamps_need_no_option_if_keys_move_only_after_the_bridge_has_caught_up` |
| `merge-finished-before-saved` | `merge_finishes_only_when_its_records_are_saved_and_sealed` |
| `until-end-signal-exits-zero` | `until_end_fails_if_a_signal_interrupts_it` |
| `truncation-after-abort-unnoticed` | `truncation_of_an_aborted_transaction_stops_the_bridge` |
| `lagging-follower-skips-records`, `lagging-follower-reports-false-loss` | `end_of_a_lagging_replica_is_neither_skipped_nor_reported_as_a_loss` |
| `bridge-exits-on-broker-without-metadata` | `broker_without_metadata_does_not_count_as_a_deleted_topic` |
| `bridge-exits-on-retried-fetch-error` | `failed_fetch_is_retried` |
| `schema-prefix-on-array` | The unit test `schema_prefix_is_removed_from_every_json_type` |
| `dead-letter-dropped-after-recreation` | The unit test `records_at_one_offset_are_distinguished_by_key_and_timestamp` |

`topic_without_an_id_is_refused_with_or_without_saved_offsets` replaces the three tests of recreated topics without ids.
