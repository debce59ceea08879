# The end of a replica was taken for the end of its partition

An independent model tester of the clients and connectors, and one of outside systems, found this on a fake broker:
`clients/kafka-lagging-follower-skips-records` (300 of 812 records skipped silently), `outside/kafka-lagging-follower-reports-false-loss`
and `clients/kafka-sink-stale-watermark-repeats-epoch` (an epoch written twice).

**Cause.** `rdkafka` drops the offset of an end-of-partition event, so three places assumed that it was the leader's end offset. A follower or a
new leader can end earlier.

**Fix.** One decoder, `kafka/events.rs`, gives both connectors the event with its offset. That replaces the consumer's position and the guess from
the last stable offset. The offset comes from the event's text, which `rdkafka` does pass on. If a later librdkafka words it differently, the
connectors stop with an error and nearly every Kafka test fails. The cached high watermark was rejected, because it can be newer than the event.

**Tests.** `end_of_a_lagging_replica_is_neither_skipped_nor_reported_as_a_loss`, `restarted_sink_waits_for_a_replica_that_lacks_the_last_commit`.
