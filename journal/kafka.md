# The Kafka source

## Problem

Copy a topic exactly once, although the bridge, a node or a broker can fail at any moment, and although an operator can
start the bridge twice. Invalid records must not block the topic, and only the job knows what is invalid.

## Where the offsets live

| Option | Verdict |
|---|---|
| Kafka's committed offsets | At least once: a crash between saving and committing repeats a batch. |
| One producer, with all partitions' offsets in its cursor | A cursor has 1,024 bytes, about 80 partitions, and one producer uses one log partition. |
| One producer per Kafka partition, with its offset as the cursor | Chosen. The log's sequence check is then a compare-and-swap on the offset. |

A second bridge needs no lock. The loser of a sequence gets 409, reloads the cursor and drops what the winner has saved.
Exiting on 409 looked simpler but is wrong: a killed bridge's last request can arrive after its successor has read the cursor.

The log recognizes a retry by its events, not its cursor, so two bridges can both get a receipt for one sequence with
different cursors. Their batches then differ only in records without events, so either cursor is right. The exception is
the first, empty batch with `--start latest`; after it the bridge reads the cursor back.

`--start` must survive a crash: a restart that applied `latest` again would skip records. So the start offsets are saved
before anything is read, partition 0's last, and its cursor marks the first run as over.

## Finding invalid records

`POST /v1/events` names only the first invalid line. Resending after each one uploads a 1 MiB batch once per invalid
record: about 200 times at 1% invalid. Bisecting still costs a round trip per record on a topic in the wrong format.
Neither was built. `POST /v1/events/validate` runs the job's own encoder on each line, so a batch with up to 10,000 invalid
records costs three requests and one fsync.

The dead-letter file is written before the cursor moves, and deduplicated by reading it at the start. A high-water mark
per partition would be smaller, but would drop the entries of a recreated topic. My first recovery rule cut the file at
any zero byte; it would have emptied an unrelated binary file given by mistake. Now only an unterminated last line goes.

## The client library

rskafka is pure Rust but has no `read_committed`. rdkafka costs 5.5 CPU-minutes per clean build, 66 s on 24 busy cores.
It is in the default build all the same, because a source that needs a rebuild is not found. It first linked the system's OpenSSL,
which gets security updates and knows the system's roots, but then the first `cargo run` fails on a machine without the
headers. Now OpenSSL is compiled from source, for another 5.3 CPU-minutes (66 s on 24 busy cores, one run). That copy does
not know where the roots are, so `ssl.ca.location` defaults to `probe`. `OPENSSL_NO_VENDOR=1` restores the first design.

Checked against librdkafka's documentation, source and issues:

- After a wrong checksum or an unknown codec it reports an error and **continues after the bad batch**. So the bridge
  has a list of harmless errors and stops at all others. `check.crcs` is off by default; the bridge turns it on.
- Transaction markers take offsets but are not delivered. A cursor left before a last marker would look like data loss once
  retention deletes the marker (librdkafka issue 3171). At the end of a partition the bridge saves `position()`. That call
  was one too high after an end-of-partition event in the batch API of some versions (issue 4844), which would lose a
  record. The single-message path of 2.16 skips error events, and a test produces after such an event.
- `fetch.queue.backoff.ms` defaults to 1 s, and the queue of 100,000 records drains in 0.2 s. The bridge uses 10 ms. I did
  not measure the default.
- rdkafka's configuration error includes the value, which can be a password. The bridge prints only the key.

## What the test brokers got wrong

Apache Kafka was not available, so each failure had to be traced to one side.

| Symptom | Cause |
|---|---|
| "Partition ends at 3101, but 3200 is next" | Tansu reports the last batch's first offset plus one as the end. The bridge's check at the start was still too eager; now it compares lengths only after the broker has answered a fetch with "out of range". |
| `--start TIME` read a whole old partition | With no later record, Tansu answers 0 where the protocol says -1. |
| Aborted records were copied | The mock's ordinary fetch ignores the isolation level and lists no aborted transactions. Tansu cannot commit one. So aborts are untested. |
| A checksum failure at a marker | The mock writes markers with checksum 0. That became the test of stopping at a bad batch. |
| A segmentation fault when the topic was deleted under a running bridge | librdkafka 2.16 compares a null topic name when a fetch response has a leader hint and a zero topic id, which Tansu appears to send for a deleted topic. Not worked around: a crash loses nothing. |
| One test took 60 s | Apparently child processes had inherited the mock's sockets, so the test's producer never saw its connection close. A new producer fixed it. |

[The audit](audit-integrations.md) later tested aborts and SASL, and guarded against that segmentation fault.

## Reaching the input rate

Against Apache Kafka 4.0.1, one bridge lagged 2 s with 200 partitions and over 8 s with 648 at only 15,000 records/s, stopped near a
million events/s, stalled behind one hung broker, and took 1.5 GiB for a compressed backlog.

| Cause | Change |
|---|---|
| `position()` lists all partitions, and ran at every end-of-partition event | Ask for one partition |
| One process per topic | `--shard`. Offsets already belonged to partitions, so overlapping splits need no coordination. |
| Metadata and offset requests waited for the slowest broker | Hedge the first, and send the second per leader |
| librdkafka decompresses a whole reply before its queue limit applies | Replies of 512 KiB |
| Then a saturated bridge read only each broker's first partitions, because a full queue restarts the rotation | Time slices |
| Unassigning a partition kept the reply that was being parsed: 2.6 GiB in a merge of 200 partitions | Pause it instead |

Apache Kafka was not available for the new figures. `benchmarks/time_kafka.py` has three synthetic brokers that follow its rules for
fetches, and replicate nothing. One release build ran for 10 s per figure, with the cluster's data in memory, on 32 cores that other work
overloaded. The changes were not timed separately.

| Records/s | Partitions | Bridges | p50 / p99 until saved, ms, at a load average | Peak memory |
|---|---|---|---|---|
| 15,000 | 200 | 1 | 45 / 119 at 74; 40 / 91 at 255 | 123 MiB |
| 15,000 | 648 | 1 | 79 / 191 at 81; 88 / 255 at 276 | 170 MiB |
| 1.5 million | 48 | 3 | 30 / 97 at 133; 34 / 159 at 153; 27 / 178 at 148 | 153 MiB |
| 1.5 million | 48 | 4 | 31 / 90 at 141; 49 / 220 at 321; 26 / 55 at 150 | 136 MiB |
| 1.5 million | 200 | 4 | 116 / 436 at 317 | 208 MiB |
| A gzip backlog | 48 | 1 | 0.73 million/s at 84; 0.36 million/s at 288 | 192 MiB |

Four earlier runs at 1.5 million had a p99 of 322, 411, 472 and 1,836 ms. There the brokers, bridges and nodes were in one session with
two other clusters, and Linux divides a busy machine between sessions. The 1.5 million rows, and the runs at a load average above 250,
gave each program its own. A bridge takes 1.5 to 2.3 µs of CPU time per record at that rate, but a whole core for 15,000 records/s in hundreds of
partitions, where nearly every record is its own request.

## Memory and merges

Under a gzip backlog on three brokers the bridge peaked near 260 MiB, and during a merge at 500 to 750 MiB. A merge of a backlog copied 0.4 to
0.7 million records per second.
