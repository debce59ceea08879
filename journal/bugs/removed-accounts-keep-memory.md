# The memory of removed accounts is not returned (open)

**Found by** an independent model tester of the core.

**How it showed.** One node had 2 million accounts in pairs. Cells are `gyre_memory_resident_bytes` in MiB, 2,000 epochs after the last batch.

| | Empty | Loaded | Loaded, restarted | All removed | All removed, restarted |
|---|---|---|---|---|---|
| Unfollows | 77 | 279 | 209 | 280 | 278 |
| `delete_account` | 72 | 243 | 208 | 274 | 279 |
| Release 0.4.0, unfollows | 72 | 252 | 229 | 375 | 333 |

So [removals](unfollows-refused-in-overflow.md) may not end a refusal: three nodes at 72% of their limit unfollowed 92% of their edges, and still refused follows at 81% to 83%. Only sparse graphs were measured.

**Cause,** by reading. The arrays of a worker have an element for each index that it has ever assigned (`AccountDirectory::index_count`), and never shrink. A checkpoint keeps that length, and `free_indexes` adds a tree entry per free index.
New accounts reuse those indexes.

**No fix was tried.** Truncating the arrays frees only the free indexes at their end. The others need a renumbering, which changes the neighbor lists of every worker.

**Test.** `restored_graph_without_accounts_needs_less_memory_than_with_them`, in `gyre-social`, is expected to fail: the restored graph has 5.8 MB with 100,000 accounts, and 13.7 MB without them.
