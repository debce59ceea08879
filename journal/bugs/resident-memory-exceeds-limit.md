# A node's resident memory could pass its limit

**Found** in the project's own runs. The excess over 96% [grew with the workers per node](../memory-limit.md#the-same-load-with-the-wait-at-96), and one node reached 104%.
With the overflow, `view_that_was_defined_on_an_empty_graph_does_not_stop_the_job` once peaked 0.5% above the limit.

| Cause | Fix | Test |
|---|---|---|
| Each thread could allocate an eighth of the headroom that it had last measured, however long ago and however many threads did the same. | All threads share that eighth. | `many_workers_together_stay_within_the_limit` |
| Workers grow their tables in the same round, and a measurement misses the pages that another has not touched yet. | A block counts against the others until its thread has allocated more, or ended its step. | The same |
| Only a polling thread unmapped the overflow's pages. A higher priority made it late less often. | The thread that allocates, zeroes or copies in the file checks the level itself, after each 512 KiB of all threads. | `allocating_thread_keeps_the_resident_memory_within_the_limit`, without the polling thread |
| Page faults continue during `MADV_DONTNEED`. One thread maps 6.4 GB/s with random reads, and the call removes 10 GB/s, so two workers outran it whatever its priority. | The mapping is replaced with `MAP_FIXED`, during which faults wait. | None |

The first three causes are from reading the code. The peak of 104% was not reproduced.

## Still open

An access to an existing block of the file maps its page without a call of the allocator, so the polling thread remains for that. Those pages are page cache, which the kernel reclaims whether they are mapped or not.
They can raise `VmHWM`, but cannot get the node killed. I found no way to stop the accessing thread that needs no privilege:

| Option | Why not |
|---|---|
| `mprotect` and a handler of `SIGSEGV` | A system call with such a buffer fails with `EFAULT`. |
| `userfaultfd` | It reports no missing pages of a regular file. |
| A signal after every few page faults, from `perf_event_open` | Container runtimes forbid the call by default. |
| A timer of each thread's processor time | It fires at the kernel's tick, 1 to 10 ms, against 0.5 ms now. |

Version 2 of control groups does not show the limit of an ancestor outside the container. `memory_limit_bytes` exists for that.
