# Spawning processes in tests

In full runs under load, the fake Kafka broker sometimes answered nothing for more than 10 s. It runs inside the
end-to-end test process, which reaches 1.5 GB and 700 threads, and spawns processes all the time.

The tests set `PR_SET_PDEATHSIG` in `pre_exec`, which makes `Command` use `fork` instead of `posix_spawn`. A fork holds the
address space lock while it copies the page tables, and write-protects every page. Each thread then faults on its next write,
and may wait behind the next fork.

The wait channels of the process's threads were sampled twice a second during one full run each, on a shared machine
with a load of about 100 on 32 cores:

| Spawn | Samples with a thread waiting for that lock | Most waiting threads |
|---|---|---|
| `fork` with `pre_exec` | 157 of 373 | 40 |
| `posix_spawn` of `setpriv --pdeathsig` | 2 of 295 | 1 |

The 10 s stall itself did not occur in either run, so the lock is its probable cause, not a proven one.
