# The sink's retries fenced its successor, repeated epochs, or entered another history

Independent model testers of the clients and connectors found all four.

**`clients/kafka-sink-old-sink-fences-new` and `kafka-sink-reuses-resume-epoch`.** Every retry acted as a new start: it opened a producer, which fences
all others, and derived its position from Kafka and the options. A replaced sink stopped its successor, and a running one wrote epochs 1 to 3 twice.
A process now opens one producer and keeps its position. A retry aborts the open transaction or repeats its commit, and reads the position only
after a failed commit. Tests: `retry_of_a_replaced_sink_does_not_fence_its_successor`,
`running_sink_does_not_return_to_its_resume_epoch`. The second replaces its script, whose set-up waits for the second producer.

A new process still obeyed an obsolete `--resume-epoch` once retention had emptied the partition again. The option now needs `--resume-offset`, the partition's end when the
sink asked for it, and applies only while no later offset has been committed or deleted. Storing that in a consumer group was rejected: it needs another permission, and expires too.
Test: `restarted_sink_refuses_an_obsolete_resume_epoch`. **Cost:** `--resume-epoch` alone is refused with the missing value.

**`clients/kafka-sink-continues-on-restored-cluster`.** The last marker was compared with the cluster only at the start, so the sink appended a restored
cluster's epochs to the former history. Before each commit it now compares the last committed marker and those of the transaction.
That costs one request per epoch and one per transaction. Test: `running_sink_stops_at_a_restored_cluster_with_another_history`.

**`kafka-sink-large-row-stops-feed`.** librdkafka's own limit of 1,000,000 bytes refused a row that the broker would accept, and the error named no
remedy. Only the topic's limit and the queue's apply now, and each error names its property. Tests:
`large_row_is_committed_unless_it_exceeds_the_queue`, `row_above_the_limit_of_the_topic_stops_the_sink_with_the_remedy`.
