# The sink exited after a broker outage of 70 s

An independent model tester of the Kafka fixes found `sink-exits-after-broker-outage`, a regression from [keeping one producer](bug-kafka-sink-retries.md).

**Cause.** Records expired after the sink's `message.timeout.ms` of 60 s. The abort then needs a new producer epoch, which is a fatal error before Kafka 2.5.

**Fix.** The sink leaves that property at librdkafka's default, `transaction.timeout.ms`, so records wait for 15 minutes.
Test: `message_timeout_follows_the_transaction_timeout`, which has a short outage; only the tester's script has one above 60 s.

**Cost.** A sink whose broker never returns takes 14 minutes longer to exit.

**Open.** A longer outage still stops the sink, without loss. A second producer would recover, but could fence a successor.
`sink_continues_after_a_message_timeout_before_kafka_2_5` is the expected failure.
For it, the fake broker refuses a batch after a sequence gap; it had acknowledged and dropped one.
