# Partitions that producers know before the bridge does

## Problem

The bridge took the replies of the responsive brokers as proof that a topic had not grown. If only a silent broker knew a new partition, a key's later
record was saved from the old partition first. `key_of_an_unreported_partition_keeps_its_order` was the expected failure.

## Options

| Option | Verdict |
|---|---|
| Every record waits for every listed broker | [Rejected earlier](bugs/kafka-key-order.md): each broker failure would stop all topics. Not built. |
| Only records with keys wait | Built. It prevents the reordering. |
| Stop at a record that is older than any saved one | Wrong, not built: the cursors of old partitions are no cut in time, so each growth of a busy topic would stop. |
| Stop at a record of a **new** partition that is older than one saved **before it was known** | Built. It detects a false proof, but only afterwards. |

**The wait.** A key is saved once the list of brokers, and a description from each, were requested after its arrival. The list was up to 5 s old, which could omit
a broker that had just joined, so each check now requests it. A changed list discards earlier replies. That relies on brokers applying metadata in
one order, so that one which knows a removal also knows every earlier growth.

**The stop.** A leader knows a partition before it appends to it, so with a true proof and synchronized clocks no record of a new partition precedes a saved one.
The earlier guess that such a check must stop every busy topic confused it with the third option. `growth_of_a_busy_topic_does_not_stop_the_bridge` grows
a topic from 1 to 10 partitions under 20,000 records, and uses each partition in the millisecond of its creation.

The bound is `min_timestamp` in the new partition's cursor. The first plan put it in the merge cursor, where a second growth would have replaced it and ended the stop.

## Cost

Three fake brokers, 100 single records with a key, development builds, alternating, at a load average of 60 to 130 on 32 cores.
In the last column a broker that leads nothing closes its connections and leaves the list at once, as in a controlled shutdown.

| | p50 until saved, ms | p99, ms | Metadata requests | Longest pause at a shutdown, ms |
|---|---|---|---|---|
| Before | 18, 15, 17 | 33, 34, 34 | 314, 317, 314 | 3,045, 3,043, 3,042 |
| After | 24, 19, 18 | 70, 40, 32 | 410, 410, 410 | 67, 3,083, 82 |

After a crash, keys now wait until Kafka removes the broker from its list. In one run they were saved 47 ms after that. A broker that returned after 5 s delayed them
for 5 s more, probably until its pending request timed out. Apache Kafka was not available, and peak throughput was not timed.

## Left

- A broker that producers reach and no other lists, or one that answers clients differently, looks like a topic that has not grown. The manual assumes neither.
  The stop misses that case without `LogAppendTime`, and if keys have moved only between old partitions.
- The stop is needless if a broker's clock, or a saved timestamp that a producer has set, is ahead by more than producers take to use a new partition.
- Before and after this change, a growth can pause the bridge for some seconds, while the consumer's lookups fail with `UnknownPartition`.

## Tests

The expected failure had one broker that hid a partition which it had itself appended to, and no client can order that. Its records are now those of
`partition_that_every_broker_has_hidden_stops_every_run`. The test with the old name has a second, silent broker, and requires the order.
