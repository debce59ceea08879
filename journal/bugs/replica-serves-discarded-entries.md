# A replica serves entries that Raft has discarded

**Found by** an independent model tester, with two scripts against 0.4.0.

**How it showed.** After faults of one node of three, a complete epoch lacked an acknowledged batch of 50,000 events and held 1,400 that had no receipt. Nothing was logged.
Either the node crashed within seconds of a segment's repair, or one segment file returned to older content.

**Cause.** Since 0.4.0 a large append goes straight to its segment, before it is committed. A block with a valid checksum, owner and index can therefore belong to a replaced suffix, and no read compared its term.
A repair omits pruned entries, so it shortened the last segment, but only in memory. After a crash, recovery cut the file to the former length, which kept discarded blocks ahead of their replacements.

**Fix.** An entry is identified by its index and term, and the write-ahead log has the term of every entry (`TermIndex`).

- `SegmentStore::read_block` requires those terms, so feeds, followers, the metadata group, replication, backups, archive uploads, trimming and the scrub all verify them. So does a repair, for what a peer sends.
- A repair that changes the extent forces a checkpoint before the next append.
- Descriptors must ascend.
- Feeds, merges and backups stop at a gap in the batches' offsets. Readers of a snapshot compare its parts with the number that the partition has committed.

**Other members, found by reading.**

- Recovery compared only the last term of a range that the write-ahead log refers to. If the range spanned two segments and the first was stale, it adopted the stale entries *and their terms*, which would have defeated the new check.
  `AppendStored` now records all terms (version 6). The records of 0.4.0 keep the weaker check for the one start that reads them.
- The copy of a segment's last sector came from an unverified read, and recovery wrote it over the disk's. It is now computed from the written bytes. A segment of 0.2.0, which has no copy, is closed instead.
- The repair overwrote its segment: see [the design](../segment-repair.md).

**Limits of the readers' checks.** They are a second line behind the terms. A seal has no offset, so a missing *last* batch of an epoch shows only at the next batch; an offset in the seal would have changed three stored formats.
`InputSnapshot::part_count` is a total, and a reader sees only its partitions, so it asks each leader instead. A leader forgets that count after four later snapshots.

**Tests.** `storage/replica_log/tests/damage.rs`, the unit tests of `feed.rs`, `merge/reader.rs` and `copy.rs`, and the simulator's `SegmentFault`s.
Those catch the injected bugs `TrustSegments` and `ForgetRepairedLength` with the first and the second seed. The simulator had missed them because its old disks were old as a whole, and its batches seldom filled a block.
A first version of the fault raised false alarms: a crashed process's blocked packets arrive once the network heals, and committed the batches.

**Cost.** One comparison per entry read, a few bytes per large append, two checkpoints per repair, and one confirmed read per partition at the start of a snapshot's read. No throughput was measured.
