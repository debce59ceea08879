# The end of a Kafka topic, and the order of a key

## Problem

Directed tests of release 0.1.0 found two faults. The fake broker reproduced both before the fix.

- `--until-end` exited with status 0 behind an open transaction. With `read_committed`, librdkafka reports the end of a partition
  at the last stable offset. The metadata client now uses `read_uncommitted`, so it sees the high watermark, and the bridge waits.
- After partitions were added, 134 of 600 keys applied out of order in a backlog, and 220 of 600 under a running bridge.

The second has two causes. Partitions are read at different speeds, and even two records that are saved in order apply by log
partition if they share an epoch.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Read the old partitions to their end first | My first plan. It is right only if the count is multiplied: from 2 to 3 partitions, keys also move between 0 and 1. Producers also learn of the change minutes apart. |
| One producer for the whole topic | Orders within an epoch, but limits a topic to one log partition and about 80 Kafka partitions. |
| Always merge by timestamp | Every record would wait for the slowest partition and for any open transaction. |
| Merge while keys can move, with a barrier at a moved key | Chosen. |

A barrier waits until everything before it is saved in a sealed epoch. It clears the table of keys, so one barrier serves all keys that
moved at about the same time. It also makes a crash safe: between two barriers no key is in two partitions, so any combination of cursors
is consistent.

Every save already waited for a metadata request. A writer now stops if the reply has more partitions, and the bridge starts again
from the cursors. So nothing that was read after the broker knew of the change is saved unmerged.

An end-of-partition event does not prove that a partition is idle, because its next fetch may be slower than another's. So a record is
merged only against high watermarks that were requested after it existed.

A partition that is far ahead is removed from the assignment. librdkafka's `pause` would resume inside a record batch, which
[loses records on Tansu](audit-integrations.md).

## Cost

A first run with `--until-end`, which merges, on 600,000 records in 3 partitions of Tansu. The two versions alternated, in
development builds on 32 cores with a load average of 80. Later runs do not merge, and were not timed.

| | Time | CPU time of the bridge |
|---|---|---|
| Release 0.1.0 | 2.62, 3.01, 2.81 s | 1.67, 1.68, 1.64 s |
| With the merge | 3.78, 3.52, 3.27 s | 2.22, 2.32, 2.14 s |

## Wrong guesses

- `--until-end` first merged up to the high watermarks and then read on to each partition's end. While producers are switching,
  that tail is unordered. It is now left to the next run.
- The position at an end-of-partition event is not always the end: it does not pass a batch that compaction has emptied. The bridge
  then asks for the last stable offset and fetches again; a second event proves that it has read that far.

## Left

Kafka records neither the time nor the offsets of a change, so timestamps are the only evidence of order. A producer that sets them
to event times, or has a wrong clock, can still reorder a moved key.
