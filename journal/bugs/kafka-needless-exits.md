# A Kafka connector stopped although nothing was wrong

Independent model testers of outside systems and of the clients found these.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `outside/kafka-bridge-exits-on-retried-fetch-error` | Every unlisted error was fatal, but librdkafka skips records only after its own | A broker's error is retried, except six permanent ones | `failed_fetch_is_retried` |
| `outside/kafka-sink-cannot-restart-with-documented-acls` | The sink failed at every error event, including one for a group that it does not use | Both connectors share `kafka/events.rs` | `restarted_sink_needs_no_permission_for_a_consumer_group` |
| `outside/kafka-bridge-exits-on-broker-without-metadata` | One reply without the topic was fatal | The bridge assigns its partitions again. Only the monitor decides that a topic is deleted, and it ignores a reply without brokers. | `broker_without_metadata_does_not_count_as_a_deleted_topic` |
| `discovery-drops-given-urls` | The bridge retried the nodes of its first status reply without limit | It refreshes the list every 3 s. If its nodes fail and the listed ones or those of `--url` serve the log, it restarts from its cursors there. | `bridge_continues_after_its_only_node_is_replaced` |
| `clients/kafka-schema-prefix-on-array` | The prefix was removed only before `{` | It is removed before any JSON value | `schema_prefix_is_removed_from_every_json_type` |

**A failed attempt.** Tolerating the unknown topic turned the exit into a hang. After a reply without brokers, librdkafka 2.16 removes all of its brokers,
and sometimes never connects again. `kafka/bootstrap.rs` adds the bootstrap brokers to a client that has no others.

**Cost.** A bridge sends two more requests to the cluster every 3 s.
