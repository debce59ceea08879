# Under a resource limit, input stayed refused after a peak

**Found by** an independent model tester of overload. **Reproduction:** `stress/memory-limit-never-recovers`.

After readers had filled `RLIMIT_DATA` and left, the node's memory limit stayed at its resident size, and every batch got 503.

**Cause:** blocks up to 1 MiB come from mimalloc's arenas, which it never unmaps, and the resource limits count mapped bytes.

**Fix:** under such a limit, mimalloc gets an arena with a commit callback (`gyre/src/allocator/sparse_arena.rs`). It maps 2 MiB at a time, and unmaps a part once all of it
has been purged. Where the arena's address is unavailable, as with 39-bit addresses, the old behavior remains.

**Test:** `freed_small_blocks_no_longer_count_against_a_resource_limit`. The reproduction alone no longer shows the cause, because its readers no longer cause a peak.

## Rejected designs

- **Counting free arena memory as available.** A large block cannot use it, so the node would abort where it now refuses input.
- **No arenas.** A large node would reach `vm.max_map_count`.

**Cost:** under a resource limit only, a lock and sometimes a system call for each new page of the allocator. It has not been measured.
