# A running Kafka bridge continued on a restored cluster

An independent tester of the clients and connectors found `kafka-bridge-continues-on-restored-cluster`: after a restore at the same addresses, the bridge reported
lag 0 with 30 of 40 records saved. It kept its offsets in memory, and noticed the restore only at the next batch of a partition that was ahead.

All clients of the bridge now share one history pin, including those of rediscovery, whose probe every 3 s covers an idle topic. Another history
stops the bridge with the cause, and the next run starts at the restored offsets. `send` and `load` also rely on earlier receipts, and are pinned too.

The client checks replies, so batches that are in flight at the restore can still be saved, once and with their offsets. During a merge, such a batch
could precede an earlier record of its key in another partition, which the next run copies again. That has not been reproduced.

Tests: `idle_bridge_stops_at_a_restored_cluster` and `bridge_with_records_of_another_partition_stops_at_a_restored_cluster`.
Cost: a bridge needs a restart after a restore.
