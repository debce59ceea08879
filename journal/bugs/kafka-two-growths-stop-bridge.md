# Two growths of a topic within one backlog stop the Kafka bridge (open)

**Found** as a cost of [the fix for a misplaced key](kafka-key-proof-gaps.md).

**How it shows.** A bridge has found the partitioner of a topic with 2 partitions. Before it reads again, the topic grows to 3 and to 4, and producers write under both counts.
The bridge stops at a key of the count 3, even with `--assume ordered-timestamps`. It reorders nothing, and the error names the remedy.

**Cause.** A key in an old partition must match the former or the current count. Kafka does not record the counts in between.

**No fix was tried.** Accepting every count in between would also accept more keys that a second partitioner has misplaced.

**Test.** `two_growths_within_one_backlog_do_not_stop_the_bridge`, in `gyre`'s end-to-end tests, is expected to fail.
