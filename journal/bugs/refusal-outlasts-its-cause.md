# A refusal for memory could outlast its cause

**Found by** seeds 3 and 8 of `full_nodes`. A thousand epochs after a view was deleted or topics expired, a node with a limit of about 110 MB still refused input, although its restored state took 67% to 69%.

## Where the memory is

One failing run of seed 8, in a test build, measured with `smaps` and `mi_heap_visit_blocks`. The fullest node had 88 MB, and 76 MB after the restart. The ranges cover its three nodes, in MiB.

| Part | Refusing: counted | Refusing: live blocks | Restored: counted | Restored: live blocks |
|---|---|---|---|---|
| Overflow, its pages | 2.6 to 4.3 | 0.2 to 0.8 | 0 | 0 |
| Overflow, outside any page: probably the arena's metadata | 1.5 to 1.6 | 0 | 0 | 0 |
| Heap, blocks above 80 KiB | 3.9 to 6.4 | 5.3 to 7.9 | 1.8 to 2.0 | 2.2 |
| Heap, blocks of 10 to 80 KiB | 6.7 to 7.1 | 1.6 to 1.9 | 4.9 to 5.0 | 1.2 |
| Heap, smaller blocks | 14.7 to 15.0 | 3.6 to 4.1 | 13.9 to 16.0 | 2.6 to 2.7 |
| All anonymous memory, including the heap | 30.6 to 33.9 | | 26.1 to 27.9 | |

- **The overflow is about half of the difference.** It counts by the file's blocks, and one surviving allocation keeps a whole page of 64 or 512 KiB. A failing run of seed 3 kept 15 MiB there, of which 2 were mapped.
- **Large live blocks are about a third:** some 30 instead of 9, between 84 and 832 KiB. They are probably buffers that keep their peak capacity. Their owners were not identified.
- The executable takes 44 to 49 MiB in both states.

**Wrong guess:** fragmentation of the main heap. It is large, but a restored node has nearly as much.

## First fix: the hysteresis

Input stopped at 80% of the limit, and resumed only below 76%. Several runs settled between the two, where a node that had never refused input accepts it.
A shortage now also ends once its node has stayed below the threshold for 10 s. The rebalancer's 5 s still come first.

**Test:** `input_resumes_after_ten_seconds_just_below_the_threshold`, in `gyre-control`.

With that, two of seven runs of seeds 3 and 8 still failed, at 84% and 87%. That is too few runs to show a lower rate. The refusals for the failover reserve and for retained batches keep their unlimited hysteresis.

## Tried

**Releasing the part of each page that holds no blocks yet,** with `mi_theap_visit_blocks` and `MADV_DONTNEED` in each thread's release. It returned about 2.5 MiB of the 7 that seemed possible, and one of two runs still failed.
That does not justify unsafe code that depends on the allocator's layout, so it was dropped.

## Second fix: the overflow counts by its live blocks

The free space between its blocks is page cache, which the kernel can reclaim, and whose mappings the node removes at 92% as before. `max_overflow_bytes` and that unmapping still use the file's size.

- `GuardedAllocator::dealloc` compares each address with the overflow's range: two loads of a constant cache line. Its cost was not measured. A block of the overflow bypasses the thread's cache, which would hand it out uncounted.
- The refusal also made all threads release their pages, and so returned the disk's space. They now do that whenever the unused part of the file has grown by a sixteenth of the limit.

**Tests:** `free_space_between_blocks_does_not_count_as_used_memory` and `overflow_is_released_once_after_each_growth_of_its_unused_part`, in `gyre`. `full_nodes` again rejects a lasting refusal below 70%.

Seeds 3 and 8 then passed 29 of 29 runs on a busy machine, and seeds 0 to 11 one further run each. Without the fix, 1 of 8 failed in the same hour, and 2 of 7 earlier.

## What remains

The large live blocks, about 4 MB per node, still count. Their owners were not identified.
