# A tagged encoding for the metadata

## Problem

The metadata was `postcard`, which stores no names, so every new field was a new format. New state went wherever it fitted instead. `Deployments`
gained fields as enum variants, pending options were settings with the value `"pending"`, and the controller recognized its own refusals by the
start of an English sentence. In the log, a batch without events could be a snapshot part or a seed hint, and a bit of `offset` meant "deferred".

## The encoding

MessagePack with names (`rmp-serde`) was already a dependency, and keeps the serde types. Protocol Buffers would be smaller, but need a second set of
types with conversions; they were not built. Times are for encoding plus decoding, the best of 15 runs on a busy machine.

| Value | How often | Positional | Tagged | Choice |
|---|---|---|---|---|
| A view of 1,000 nodes | To a node that joins or lags | 61 kB, 0.55 ms | 225 kB, 1.55 ms | Tagged |
| Its delta for a new checkpoint | Every few seconds, to every node | About 32 B | 79 B, 0.4 µs | Tagged, without default values |
| The report of one worker instance | With heartbeats, from every node to the leader | 40 B, 0.27 µs | 332 B, 0.99 µs | Positional |
| A summary's record after LZ4 | Ten a second, for good | 429 B | 427 B | Tagged, with one-letter names |

Tagging every control message was the first plan. But reports would grow eightfold and gain nothing: they are never stored, and nodes of different wire versions
do not connect. So views, deltas, proposals, requests and replies are tagged inside a positional envelope, and heartbeats, reads and Raft stay as they were.

Unknown fields are refused. Otherwise a renamed field would silently get its default, and an older build would drop a newer one's state.

## Old data

The reader of 0.1.0 built the live types field by field, so each new field had to be added there too. Now the frozen types derive `Serialize`:
old bytes are read by position, written with names, and then read like new data. That second pass is paid only for old records.

Stored sentences become `RefusalReason` and `AbortCause` there. An abort keeps its text beside the cause, since only people read its figures.
Snapshot parts and hints have a record variant with a `BatchKind`. Records of events are unchanged, and only `Header::decode` still looks at an old payload.

The "rebuild" bit of `generation` stays. The number is stored in views and addresses workers, so a type for it belongs with a single table of deployments.

## Smaller summaries

358 summaries of a cluster with 4 million edges at 100,000 events/s were compressed as one LZ4 block, as a segment does. The figures are per replica, and omit views.

| Format | Payload | Stored | A year |
|---|---|---|---|
| Version 1 | 1,357 B | 429 B | 135 GB |
| Without the `f64` ranks, which follow from the units | 1,272 B | 342 B | 108 GB |
| And with ids and topics apart from the numbers | 1,284 B | 324 B | 102 GB |
| **And with the [two digests](planned-formats.md): version 2** | 1,312 B | 344 B | 108 GB |

The wrong guess was to compress each record with an earlier payload as its dictionary. That gave 734 B at best, with a new base every 8 or 16 epochs.
It looked like a saving of half, until it turned out that segments already compress whole blocks.
