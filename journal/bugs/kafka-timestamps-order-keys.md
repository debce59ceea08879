# The Kafka bridge took timestamps and a duration for proof of a key's order

An independent model tester found three ways in which a key was reordered with exit status 0, after partitions were added.

| Script, `kafka-` | Cause |
|---|---|
| `event-time-skips-merge-of-new-partitions` | An old timestamp, which a producer can set, counted as the age of its partition |
| `key-moves-after-seven-minutes` | Nothing checked keys after seven minutes |
| `merge-guesses-order-of-equal-append-times` | Equal or skewed `LogAppendTime`s ordered two partitions |

The tests missed them because the fake broker defaulted to `LogAppendTime` with a perfect clock. It now defaults to `CreateTime`.

**Fix.** Every keyed record needs [one of two proofs](../kafka-key-proofs.md), which also lists the costs. Timestamps order partitions only with `--assume ordered-timestamps`.
The second script requires that the bridge continues, which nothing in its topic can justify. The bridge now stops there.

**Tests** in `end_to_end/kafka/key_proofs.rs`: `moved_key_stops_every_run_whatever_its_timestamps`, `key_that_moves_after_the_first_backlog_stops_the_bridge`,
`late_producer_with_the_former_partition_count_stops_every_run`, and for a needless stop `restart_within_a_backlog_needs_no_option`.
The tests in `key_order.rs` that expect an order by timestamp now pass the assumption.
