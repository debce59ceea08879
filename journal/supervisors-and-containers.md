# Nodes under supervisors and in containers

**Reproductions:** `restart-fails-after-binary-replacement`, `sighup-stops-service-permanently` and `hidden-meminfo-refuses-all-input`.

## A replaced executable

After `install`, the executable's path reads `gyre (deleted)`, so a node could not restart itself. Nodes and `gyre up` now run `/proc/self/exe`. Starting the
new file was rejected, because a job's crash would then upgrade a node. Linux names such a process `exe`, so it restores its name.

## Signals

systemd counts an exit by SIGHUP as clean. A node now logs and ignores SIGHUP, SIGUSR1 and SIGUSR2. Exiting with a failure would turn each log rotation into a
failover. The cost is that `gyre node` outlives its terminal. The unit has `Restart=always`, which covers a stray SIGTERM.

The kernel discards signals without a handler for a container's first process, so `gyre watch` could only be killed there. Every command now
installs a handler in that case.

## The memory limit

| Case | Before | Now |
|---|---|---|
| `/proc/meminfo` is hidden | No memory was available | Physical less resident memory, with a warning. The system call's free memory omits the page cache, so it would soon refuse input too. |
| A version 1 limit on an ancestor outside the container | Ignored | `hierarchical_memory_limit` |
| A limit without `memory.stat` | Ignored | The resident memory counts against it |
| A backslash or a space in the mounted group's name | No group was found | Unescaped; this has no test |
| The layout's estimate of a host's memory | The machine's, or 0 | Bounded by the control groups |

Version 2 does not show the limit of a hidden ancestor. Control groups were tested only with directories of files, and the unit was not run under systemd.

**Tests:** `environment/supervisors.rs`, `memory/linux.rs` and `node_restarts_its_own_executable_after_the_file_is_replaced`.
