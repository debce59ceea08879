# A stream of new accounts stopped the job before input was refused

**Finder:** an independent model tester of [the fix for repeated unfollows](idle-accounts-fill-memory.md).

**Symptom:** with new ids in each epoch's unfollows, an acknowledged epoch waited for memory for good. One node used 376 of 560 MiB, and needed 200 MiB more.

**Cause:** the map of idle accounts, like every `StateMap`, was one hash table, which doubles in one allocation. Admission leaves only 11% of the limit for that.
The input's rate did not matter: it also happened with one small epoch in flight, so stricter backpressure would not have helped.

**Fix:** a `StateMap` of over 7,168 entries has 48 shards. Their shares of the keys differ by up to a factor of two, because equal shards would all double within a few epochs.
The queue of idle accounts grows by an eighth. Admission, batches and checkpoint formats are unchanged.

| Streams until a refusal, on 1 or 3 nodes of 200 to 2,000 MiB, one run each | Stalled before | Stalled after |
|---|---|---|
| Unfollows of new accounts | 8 of 17 | 0 of 17 |
| Pairs, or one star | 0 of 13 | 0 of 13 |
| One chain | 3 of 30 | 3 of 30 |

**Tests:** `memory::accepted_stream_of_new_accounts_fits_in_memory`, which failed in 4 of 5 runs without the fix, and `sharded_map::tests`.

**Cost:** two multiplications and an indirection per lookup. The map's memory now grows steadily, so just before a former doubling it is larger than it was, and just after it smaller.
Single runs of unfollows accepted between 28% fewer and 13% more batches.

## Open

The epoch that starts a level of the [contraction](../../docs/internals/communities.md#limits) handles that whole level, and relabels the large communities outside the cores.
Epochs of 500 edges raised a node's peak by 43, 31 and 62 MiB, at chains of about 33,000, 65,000 and 131,000 accounts. The stalled chains were at such sizes.
No fix was tried. A reserve for it would refuse input that fits, and spreading the work over epochs changes the job's batches.
The expected failure is `small_epoch_of_a_growing_chain_fits_in_the_margin_of_a_small_node`.
