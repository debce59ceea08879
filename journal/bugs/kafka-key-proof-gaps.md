# The Kafka key proofs missed one reorder and stopped twice without need

An independent model tester found three faults in the new [key proofs](../kafka-key-proofs.md). The tests are in `end_to_end/kafka/key_proofs.rs`, and each failed without the fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One empty key stopped the bridge | librdkafka's default partitioner places it at random | `Crc32` allows it in every partition, and a merge orders it only once another key excludes `Crc32` | `empty_key_of_librdkafka_may_be_in_every_partition` |
| A misplaced key was reordered silently | A growth discarded the partitioner while a lagging shard had not checked its records | The state keeps `former_proof` until the merge has passed its first end offsets. A key in an old partition must match the former or the new count. | `misplaced_key_stops_every_run_after_a_growth` |
| A growth at lag 0 stopped the next merge | Only a one-second timer removed `unproven_record` from the cursors | A merge that has caught up saves the proofs with its last records | `key_may_move_as_soon_as_the_lag_is_zero` |

Treating every empty key as no key was rejected: Java and Sarama hash it, so it would have lost its order silently.

## Cost

- Two growths within one backlog stop the bridge at a key of the intermediate count, even with `--assume ordered-timestamps`. Accepting every count in between would weaken the check.
- An empty key of Java or Sarama has no order in a merge whose other keys all match `Crc32`, or that has seen no other key.

## Left

- A misplaced record that happens to match the new count equals one that was appended after the growth, so it is still reordered unless another key stops the bridge.
  A proof needs the end offsets of all partitions at each save under the former count. `misplaced_key_that_matches_the_new_partition_count_stops_the_bridge` is expected to fail.
- The cursors of different partitions are saved concurrently, so a stop between two of those requests can still leave an `unproven_record` at lag 0. That can only stop the bridge.
