# The Kafka sink stopped after a timeout

Two known issues, [left open earlier](kafka-sink-exits-after-broker-outage.md).

**Cause.** An expired transaction, or an expired record before Kafka 2.5, makes the producer unusable. The sink opened no second one, because that would fence a successor.

**Fix.** It opens one if two things hold: its own transaction or one of its records has exceeded the timeout, and the last committed marker is still its own. A successor would have written the pending epoch.
It then reads the position again, so each epoch is written once in any case.

**Limit.** A successor that has not committed yet is fenced, and exits with that error. One sink continues.

**Tests.** `sink_continues_after_a_message_timeout_before_kafka_2_5`, `sink_continues_after_its_transaction_has_expired` and `sink_with_an_expired_transaction_does_not_fence_its_successor`, all on the fake broker.
The second had fenced the producer at once, which is a takeover. It now lets the timeout pass first. The first no longer fails on the text of the error, which is now a warning.
