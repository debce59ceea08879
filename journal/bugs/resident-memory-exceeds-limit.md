# A node's resident memory could pass its limit

**Found** in the project's own runs. The excess over 96% [grew with the workers per node](../memory-limit.md#the-same-load-with-the-wait-at-96), and one node reached 104%.
With the overflow, `view_that_was_defined_on_an_empty_graph_does_not_stop_the_job` once peaked 0.5% above the limit.

| Cause | Fix | Test |
|---|---|---|
| Each thread could allocate an eighth of the headroom that it had last measured, however long ago and however many threads did the same. | All threads share that eighth. | `many_workers_together_stay_within_the_limit` |
| Workers grow their tables in the same round, and a measurement misses the pages that another has not touched yet. | A block counts against the others until its thread has allocated more, or ended its step. | The same |
| A polling thread unmapped the overflow's pages, and was too slow whatever its priority. | A worker or the store interrupts itself every 0.25 ms while it computes near the limit, and unmaps them in the signal handler. | `accessing_threads_keep_the_resident_memory_within_the_limit`, without the polling thread; seeds 1 and 6 of `full_nodes`, which peaked at up to 109% |

The first two causes are from reading the code. The peak of 104% was not reproduced.

## Bounding the mapped pages

An access to the file maps pages without a call of the allocator: 6.4 GB/s for one thread that reads at random, because the kernel maps 16 cached pages per fault. `MADV_DONTNEED` removes 10 GB/s, and faults continue meanwhile.
A C program with two such threads and a file of 128 MiB compared the options, five runs each at a load average of about 80 on 32 cores:

| Who unmaps | How | Peak above the level, MB |
|---|---|---|
| A real-time thread, every 0.5 ms | `MADV_DONTNEED` | 120 to 127, the whole file |
| The same | A new mapping with `MAP_FIXED`, during which faults wait | 45 to 77 |
| The same, every 0.1 ms | `MAP_FIXED` | 53 to 126 |
| **Each accessing thread, on a signal every 0.25 ms** | Either | 3 to 4 |

The kernel delivers the signal before the thread continues, so the excess is at most what each thread maps in 0.25 ms, about 2 MB, however the threads are scheduled.

**Wrong guesses.** That the allocating thread could keep the bound (`50824d57`): seed 1 still peaked at 109% and 101%, from reads of existing blocks. That `MAP_FIXED` would then suffice: 103% and 108%.
And that the polling thread waited for a core: `schedstat` showed 2 ms in 5,000 wake-ups.

Not built: with `mprotect` and a handler of `SIGSEGV`, a system call with such a buffer fails; `userfaultfd` reports no missing pages of a regular file; a timer of processor time fires only at the kernel's tick.

**Cost.** None before a node first overflows. Near the limit after that, four system calls per step and a signal per 0.25 ms. It was not timed. A job's own system calls can then be interrupted by `SIGURG`.

## Still open

The HTTP, network and log threads have no timer, because they mostly wait. They only copy large blocks, and the polling thread remains for them.
Version 2 of control groups does not show the limit of an ancestor outside the container; `memory_limit_bytes` exists for that.
