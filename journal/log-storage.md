# Storage of the input log

## Problem

A node holds three replicas per worker, and each gets a seal ten times a second. A sync per replica
would cost 240 syncs a second on an idle node with eight workers, so they must share one. But history
is kept forever, has to be read by partition and epoch, copied to new replicas, pruned per partition,
and must not be scanned at a restart.

## Options

| Option | For | Against |
|---|---|---|
| `raft-engine` | Exists, shares the sync | Own threads and real files, so the simulator cannot run it; rebuilds its index from all retained files at startup |
| The shared write-ahead log is the permanent store | One write per byte | Partitions are interleaved: it needs an index per segment, a moved replica leaves garbage, and idle seals do not compress |
| Short Raft log, history in the state machine | Empty epochs cost nothing | A second protocol to copy history to a new replica, needed again for the metadata group |
| **Shared write-ahead log, then an archive of Raft entries per replica** | Raft's own catch-up copies history; a replica is one directory | Every byte is written twice |

Only the last was built; the others were rejected on the arguments above, not on measurements. The
profile says that the second write is affordable: at one million events a second all `pwrite` calls
together took 17% of the log threads' time, against 35% for syncs and 14% for socket writes.

## Details that mattered

- **Two files, overwritten in turn.** `fdatasync` after a 2 KiB write, on ext4 in a virtual machine,
  three runs of 1,000: appending took 320 to 401 µs at the median and 128 to 150 µs of CPU;
  overwriting took 132 to 201 µs and 50 to 69 µs. It also makes an idle node's log a constant size.
- **Replica state lives in the log's checkpoint frame.** The first plan had a state file per replica,
  which is three syncs per replica at every rotation, in one stall. Carrying the unarchived entries in
  the checkpoint instead means that a rotation is one sync and archive blocks are always full.
- **Deduplication at proposal, not at apply.** The starting design decides at apply. Then rejected
  duplicates stay in the log, and a reader must replay the producer table to skip them. Deciding
  against the state at the end of the leader's log is equivalent, by log matching, and makes every
  entry self-describing. So finding an epoch is a binary search and there is no index to maintain.
  The price: a sequence gap needs a read-index round, since a deposed leader sees false gaps.
- **A snapshot may be ahead of its log.** After pruning, nobody has the state as of the first retained
  entry. The leader sends its current state with the log's old base, and the receiver stores the
  entries in between without applying them.
- **Idle growth** is 4.5 bytes per seal and replica with LZ4 blocks, measured over 10,240 epochs in
  virtual time. An idle node of three, with six partitions, makes 1.6 syncs and 4.1 packets per epoch.
  Heartbeats are dropped while appends are being acknowledged, and commit indexes ride on the next
  append.

## Measurements

`input_throughput`, eight nodes in one process, one disk, 24-byte events, 8 s per run, three runs each.
The 32-core machine was shared and its load average was 55 to 62, which inflates the tails. Network
threads added 0.11 to 0.20 cores.

| Events/s | Batches/s | Acknowledgement p50 / p99 | Cores, all log threads |
|---|---|---|---|
| 1,000,000 | 400 | 3.0 to 4.1 / 13 to 19 ms | 0.68 to 0.76 |
| 1,000,000 | 1,000 | 3.3 to 5.6 / 17 to 37 ms | 0.74 to 1.11 |
| 30,000 | 400 | 2.7 to 3.2 / 8 to 12 ms | 0.50 to 0.54 |
| 8 (one run) | 8 | 3.0 / 8.6 ms | 0.08 |

An earlier run at 1,000 batches a second, under `perf` and with the machine just as busy, had a p99 of
192 ms. All blocking I/O is on the one log thread, so a disk stall delays every partition of the node.

**Wrong guess:** I expected bytes to dominate. Thirty times the bytes costs 40% more CPU; the cost is
about 1.1 ms per batch, for three syncs and four socket writes, and over 70% of it is in the kernel.

## Not tried

- A linger at the leader. It gains only if a partition gets several batches per linger, so with 20 ms
  client batches it would have to exceed the 30 ms acknowledgement goal, and it throttles clients that
  wait for each receipt.
- Sending to the second follower only with the seal. It would save a third of the syncs and half the
  packets, but a commit would wait for one particular follower instead of the faster of two.

## Producer names

A partition refused new producers for ever once it had 20,000, and each `gyre send` made one. Expiry after a fixed time, as
in Kafka, would turn an idle source's restart into silent duplicates, because an unknown producer has no cursor. So a name is
forgotten only when the table is full, after an hour without a cursor or 30 days with one. Generated names now save no
cursor, and the Kafka bridge saves its own once a day. [Temporary producers](producers.md) later replaced this expiry.

## Starting on a full disk

Opening the write-ahead log wrote a checkpoint at once, and failed without space. A reserved file to delete at the start
would work only once. Instead the first checkpoint is retried like any other write, and the replicas are silent until then.
What was read is synced first, which needs no space. On a full tmpfs, three nodes restarted, served status and refused input;
6 s after space was freed, redundancy was full and `gyre verify` passed.
