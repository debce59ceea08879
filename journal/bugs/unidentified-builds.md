# A changed build continued on the former state

This is J10, which `../cluster-settings.md` recorded. It has no script.

**The first start after 0.1.0.** That release recorded no build, so any build with the same operator graph restored its checkpoints. The view that first
records a build now also starts a new generation, so the state is recomputed and compared with every stored summary. No worker runs before that view.
Raising `result_format_version` would have done the same, but also to every cluster of 0.2.0. `StoredCluster::start` requires the recomputation.

**Shared libraries.** The build id covered only the executable. It also covers the libraries that the executable links to, directly or not
(`shared_libraries.rs`, with its tests). The C and C++ runtimes and zlib are left out, because they differ between hosts. Hashing every mapped file was rejected:
preloaded allocators and name service modules would change the id. The id of a job without other libraries is the same hash as before.

**Plugins.** A library that `main` opens before `gyre::run` counts too (`library_that_main_has_opened_counts`). An initializer records the mappings before `main`, which tells it from one that a preloaded
library has opened. Name service and character set modules are left out. That costs each command two reads of `/proc/self/maps`.

A library that is opened later is not covered, because the commands that identify a build run different parts of the job. Like a file that it reads, that is I/O, which a deterministic operator may not depend on.

**Cost.** One recomputation when a user's job leaves 0.1.0. An update of a linked library needs `--accept-build` or an upgrade. The new dependency is `elf`.
