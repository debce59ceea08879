# Bounding the producer table without duplicates

## Problem

Release 0.1.0 kept 20,000 producers per partition, and dropped an idle one for a new one: after an hour without a cursor,
or 30 days with one. Its manual and a directed test showed four consequences.

- A dropped name looks new, so a retry of its batch 0 was saved twice.
- A dropped Kafka cursor made its partition start over.
- 20,000 names with cursors refused every new name for 30 days, so `gyre load` saved the batches of some partitions and failed.
- One leader's clock decided the expiry.

Sequences count from 0 and names are free, so a retry of batch 0 equals a new producer's first batch. No bounded table can
both admit every new name and recognize every retry. Either the client helps, or the table refuses.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep a hash of each dropped name | About 18 bytes each, without bound. It only postpones the refusal, and hashes cannot be listed or deleted by prefix. |
| A Bloom filter of dropped names, or a lowest sequence per hash bucket | Bounded, but a false positive tells a new producer that batches are saved. One that resumes from `next_sequence` loses them. |
| Delete a generated name when its command ends | A paused node can forward batch 0 after the deletion, and crashed commands leak names. |
| A creation epoch in the name, and a watermark of evicted epochs | With `interval_ms = 0` an eviction can make the open epoch unusable for new names. |
| Two kinds of producers | Chosen. A batch creates a permanent one, which only an operator deletes. The server names and registers a temporary one, and no batch creates it, so eviction leads to an error and never to a duplicate. |

The kinds have separate limits, so permanent names cannot block `gyre send`, `gyre load` or an unnamed Python producer.
Eviction follows the order of use in the log and reads no clock. Registration replaces the lookup with which a client
started, so it adds a commit and no round trip. A named load registers all its producers before its first batch.

The price: a program that invents a permanent name per run now reaches the limit, where 0.1.0 dropped its names. It gets
409 at once, and the message has the remedies.

## Retried seals

The Rust client and the commands always named the epoch. Python's `seal_epoch()` did not, so a lost reply sealed two. The
status has `open_epoch`, but it comes from periodic reports, and sealing a stale epoch would miss acknowledged batches.
`GET /v1/log` asks the leaders instead. An idempotency key would have needed another replicated table with its own expiry.
