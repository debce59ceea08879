# Parquet text under the name of a type column filled the memory

**Found by** an independent model tester.

**How it showed.** 33,000 texts of 30 KB in a column `event` took 1,033 MB, also with `--directed`.

**Cause.** The [search in slices](unused-parquet-text-fills-memory.md) covered only the other columns. Type columns and their samples were decoded whole.

**Fix.** They take the same path. A searched column keeps only its changes of value, each cut to 256 bytes, and a run of equal rows is checked once.

**Test:** `unused_text_of_a_block_is_not_in_memory_at_once` also has a column `event`.
