# The sink exited after a broker outage of 70 s

An independent model tester of the Kafka fixes found `sink-exits-after-broker-outage`, a regression from [keeping one producer](kafka-sink-retries.md).

**Cause.** Records expired after the sink's `message.timeout.ms` of 60 s. The abort then needs a new producer epoch, which is a fatal error before Kafka 2.5.

**Fix.** Records no longer expire. A first fix had left that property at librdkafka's default, `transaction.timeout.ms`, so an outage of 15 minutes still stopped the sink.
Test: `sink_waits_for_a_broker_beyond_the_transaction_timeout`.
A second tester found that this default overrode the alias `delivery.timeout.ms` at random. It is now omitted beside it (`default_does_not_compete_with_an_alias`).

**Cost.** A sink whose broker never returns keeps waiting, as the bridge does.

**Left open then, and [fixed since](kafka-sink-stops-after-expiry.md).** A broker that aborts an open transaction after 15 minutes fences the sink, which can look like a takeover. An explicit `message.timeout.ms` stops it too, before Kafka 2.5.
Nothing is lost. A second producer would recover, but could fence a successor.
The expected failures were `sink_continues_after_its_transaction_has_expired` and `sink_continues_after_a_message_timeout_before_kafka_2_5`.
For the latter, the fake broker refuses a batch after a sequence gap; it had acknowledged and dropped one.

**An outage that began during a commit** still ended the sink after ten timeouts of 60 s, and its spool with it. An independent model tester showed that with an outage of 700 s.
A commit that times out is now repeated without a limit. `commit_outlasts_an_outage_of_the_brokers` failed without that.
