# What proves the order of a Kafka key

## Problem

Release 0.4.0 took three things for proof that are none: `LogAppendTime`, an old first record of the last partition, and seven minutes.
[Each reordered a key](bugs/kafka-timestamps-order-keys.md). A topic that never grew looks like one that grew just before the first run and still has a producer with the former count.
The first must need no option, so keys must be checked for as long as the bridge runs.

## Options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| A longer duration, or a margin for clock skew | Still a guess. |
| Stop at any growth that the bridge sees | It misses a growth before the first run. |
| Keep a table of keys, and do not merge | My first plan. The first record seen may be the later one, so after the stop no option can restore the order. Shards cannot share the table. |
| Always merge | Right, but it limits every keyed topic to one bridge. |
| Require each key to be where a common partitioner puts it | It needs no memory and suits shards, but refuses custom partitioners on a topic that never changes. |
| Merge until one partitioner explains the keys, and then check that | Chosen. |

**Rounds.** In 0.4.0 a round ended only when the merge had caught up, which need never happen under load. Now a round begins at a request for end offsets, and passing those proves all earlier rounds.

**Restarts.** Each cursor has its partition's first record of an unproven round, and a restart reads the keys from there again. That replaces the round lock, which stopped every restart within a backlog.
An unfinished merge of 0.4.0 has no such records, so it is read again from the start of the topic.

**Memory.** While one partitioner explains every key, the table is cleared at 1.5 million keys without a barrier. Otherwise it keeps the unproven keys, without a limit.

**The remaining duration.** A merge lasts 15 minutes after a growth or a misplaced key. That only selects between two checks: a merge can be continued with `--assume ordered-timestamps`, and the other stop needs a resend.

## Cost

- A growth under running producers now stops the bridge with `LogAppendTime` too.
- A topic with a custom partitioner, or with fewer than 64 keys, merges for good: in shard 0, behind its slowest partition, and with one seal at each restart. `--ignore-keys` avoids that.
- A topic without keys no longer merges at all.
- A producer with a second partitioner stops a bridge that has found the first, even if their keys are disjoint. A new merge would have to know all keys that were saved since the misplaced record was appended.

## Backups

An independent model tester suspected that a backup during a merge reorders a key. This is from reading, and was not run. A backup has every sealed epoch whole, so it keeps every barrier. In the open epoch it can pair
newer cursors with an older merge state, which could lose the round lock of 0.4.0. The unproven records are now in the cursors themselves. One case is left: a backup in the moment that a partitioner replaces the merge,
together with a misplaced key in that moment.

## Left

A partition that every broker hides is now noticed with `CreateTime` too, and at once if it moves a key between old partitions under a known partitioner. If it does not, and its timestamps
are later than the saved ones, its bytes equal those of a later growth: `hidden_partition_with_later_timestamps_keeps_the_order_or_stops_the_bridge` is expected to fail.
So is [a misplaced record that matches the count after a growth](bugs/kafka-key-proof-gaps.md).

## The needless stops

**A second partitioner with its own keys.** I built a merge that begins at the misplaced key instead of the stop, and reads the whole topic's keys first, as for an unfinished merge of 0.4.0.
`new_key_of_a_second_partitioner_does_not_stop_the_bridge` then passed, but the attempt was discarded:

- It reordered a key silently once retention had deleted that key's later record, which another shard had saved. The retained records then equal those of a new key.
  `misplaced_key_stops_the_bridge_although_its_later_record_is_deleted` shows that, and stays as a test.
- For a producer with a former partition count it advised `--assume ordered-timestamps`, although the later record was saved already.

Requiring an undeleted topic would be right for one bridge, but excludes every topic that has run for longer than its retention.

**Two growths within one backlog.** Accepting each count in between was not built. By calculation, from 12 to 24 partitions about half of all misplaced records would match one of them, against one in 24 now.

Both need the same proof: the keys that any shard has saved since the misplaced record was appended. That takes rounds across shards, and a fence that stops them before a merge reads their cursors.
