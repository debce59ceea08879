# Producer generations, and the cursor in a batch's identity

## Problem

A proxy held an attempt of batch 0 until its producer was deleted. The log then saved it again, and it undid a later unfollow (`open/05a-late-batch`: 3 events
instead of 2). The [earlier fix](bugs/producer-deletion.md) asked the kernel whether the client had left, which a proxy hides. The late copy and a new sender had the
same bytes, so only a new parameter can separate them.

Two writers that sent equal events with different cursors both got one receipt (`open/06-two-writers`), although their requests differed.

## Design

A partition counts generations, and a producer records the one in which it was created. A deletion names the last generation that it removes, and advances the count
beyond it. It is thus idempotent under any leader. For a prefix it takes the highest count of all partitions, as a Lamport clock does, so the fence stays one number and
`GET /v1/producer-fence` keeps its interface. Once a name has been deleted, its batches carry the generation.

This deleted the leader's list of deletions, the node's cache of fences, the socket check, the queue that repaired the order of refenced batches, and the client's
recovery from an ambiguous deletion.

## Remembering deleted names in bounded space

A batch without a generation must be accepted for a new name and refused for a deleted one. No bounded table does both exactly.

| Option | Failure | |
|---|---|---|
| Evict the oldest names | A late batch is saved twice, and one prefix can evict 20,000 names at once | Not built |
| After an eviction, every new name needs a generation | The basic request stops working for good | Not built |
| A Bloom filter of 2^23 bits with 10 hashes | Some new names need a generation | Chosen |

| Deleted names in a partition | Encoded bytes | New names that need a generation |
|---|---|---|
| 100,000 | 1,481,672 | 0 of 100,000 |
| 1,000,000 | 1,647,810 | 2,714 of 100,000 |

The shipped clients do not notice a false positive, because they read the generation when they open a producer. A filter has no value per name, so an absent name has
the partition's current generation, which other deletions change. The clients therefore register such a name.

The filter was first a tree of its nonzero words, to keep small ones small. That was a mistake, because the log's thread applies a deletion. It is now an array, and
sparse only in its encoding.

| Milliseconds, three runs each | 0.3.0 | Tree | Array |
|---|---|---|---|
| `gyre producers delete --prefix` of 20,000 | 73, 54, 86 | 398, 530, 443 | 135, 76, 201 |
| `gyre producers delete NAME`, median | 33, 52, 56 | 46, 58, 47 | 52, 52, 48 |
| A producer's first batch over HTTP, median | 3.4, 2.8, 3.6 | 5.3, 4.4, 5.9 | 2.3, 5.6, 4.3 |
| Its second batch | 3.2, 2.9, 5.5 | 4.1, 2.6, 4.3 | 2.5, 5.7, 5.1 |

The runs alternated with a release build of 0.3.0, on three nodes of a 32-core machine with a load of 66 to 112. The new builds had `opt-level` 1. Only the first row
shows more than noise.

## Stored data

- Deletion records of earlier releases leave no trace in the filter. Otherwise a replica that replays one after the upgrade would differ from one whose checkpoint covers it.
- A receipt's hash now includes the cursor, even an absent one. A retry also matches the former hash of the payload alone, which only old receipts have, so these
  accept any cursor as before. `stored_clusters` repeats the batches of each release.

## Tests that changed

| Test | Change |
|---|---|
| `abandoned_first_batch_creates_no_producer`, `abandoned_later_batch_does_not_enter_the_recreated_producer` | They tested the socket check, and deleted nothing. A batch without a reply may be saved once. `abandoned_batches_do_not_enter_a_deleted_or_recreated_producer` has the same pause, with deletions. |
| `late_copy_of_a_deletion_spares_the_recreated_producer`, `resent_deletion_spares_the_recreated_producer` | The late copy succeeds without an effect. Both now cover a copy without a fence too. |
| `fence_becomes_stale_with_a_deletion_of_its_producer_or_a_new_leader` | Replaced by `batch_of_a_deleted_generation_is_refused_after_a_restart` |
| `plain_http_writers_with_equal_events_do_not_share_a_receipt` | Its second request equals a retry in every byte. `second_writer_with_another_cursor_gets_a_conflict` has the decidable case. |
| `log/deposed-leader-acknowledges-unsaved-batch` | Its batch after the deletion gets 428. It passes with `generation=1`, and `deposed_leader_returns_no_receipt_of_a_deleted_producer` sends both. |
