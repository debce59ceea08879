# A running Kafka bridge continued on a restored cluster

An independent tester of the clients and connectors found `kafka-bridge-continues-on-restored-cluster`: after a restore at the same addresses, the bridge reported
lag 0 with 30 of 40 records saved. It kept its offsets in memory, and noticed the restore only at the next batch of a partition that was ahead.

All clients of the bridge now share one history pin, including those of rediscovery, whose probe every 3 s covers an idle topic. Another history
stops the bridge with the cause, and the next run starts at the restored offsets. `send` and `load` also rely on earlier receipts, and are pinned too.

At first the client checked only replies, so the restored cluster saved one batch before the bridge stopped. During a merge, such a batch could precede an
earlier record of its key in another partition. A pinned client now sends `Gyre-History-Id`, and a node of another history refuses the request before its handler runs.
A node that has no history id yet waits for it. `restored_cluster_does_not_save_a_batch_of_a_pinned_client` failed without that.

Tests: `idle_bridge_stops_at_a_restored_cluster` and `bridge_with_records_of_another_partition_stops_at_a_restored_cluster`.
Cost: a bridge needs a restart after a restore.
