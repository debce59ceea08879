# A corrupt page of the overflow gives wrong results (open)

**Found by** an independent model tester of the core.

**How it showed.** One of three nodes ran on a loop device. Its workers overflowed, the file's pages were reclaimed, and ten bits flipped on the device. The next epoch completed, and `gyre verify` found another `total_rank_units`.
That breaks the promise that one node's corrupt files cause no wrong result.

**Cause.** The [overflow](../memory-overflow.md) is a shared mapping. The kernel writes and reads its pages without the node, so nothing computes or compares a checksum. Later checkpoints save the corrupt state with valid ones.

## Attempts

The node would have to do the paging itself, and so to intercept each first access.

| Mechanism | Outcome |
|---|---|
| `mprotect`, with a handler of `SIGSEGV` that reads and verifies the page | Tried in a probe. A system call on an evicted buffer fails with `EFAULT` instead of faulting, and the store and the transport write such buffers. The protection also failed after 32,705 separate pages, at `vm.max_map_count`. |
| `userfaultfd` | Not tried. It would handle system calls too, but only with a privilege, and `vm.unprivileged_userfaultfd` is 0 here. The overflow must work without root. |
| A scrub of the file | Rejected by reasoning. The workers change the pages, so no earlier checksum applies. |
| No overflow by default | Not done. Accepted input would again stop the job from about 60% of the limit, without any fault. |

A fix that needs no paging would restore each worker that has overflowed from its last checkpoint before, once it has the memory, and compare the summaries. That detects the error only after it was announced.

**Test:** `corrupt_page_of_the_file_is_not_read`, in `gyre`, is expected to fail.
