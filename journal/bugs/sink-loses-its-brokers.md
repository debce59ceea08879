# The Kafka sink hung after a short broker restart

**Found by** an independent model tester of the fix that let the sink's records wait for 15 minutes. About one restart in ten hung the sink, if the broker's metadata listed no brokers for 1.5 s.

**Cause.** librdkafka then drops its bootstrap brokers. The sink restored them only at the start of an attempt, and no attempt ends before its records expire.

**Fix.** The producer has the same periodic check as the consumers.

**Test:** none in the project. Two attempts with the fake broker of the end-to-end tests did not reach the race. The tester's script, with up to 25 restarts per run, hung in 2 of 4 runs before the fix
and in 0 of 4 after it.

The same tester found that a new topic's first keyed record, after a backlog without keys, makes the bridge wait for one seal. That is open, with the other needless waits for a seal.
