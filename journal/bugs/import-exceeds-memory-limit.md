# The import of a backup exceeds a small memory limit

**Finder:** the measurements of [recomputation](recomputation-exhausts-memory.md). It is the remainder of `backup/restore-buffers-window-in-memory`.

**Symptom:** a node that had needed 100 MiB peaked at 212 MiB during its restore.

**Cause:** the import read eight files of 8 MiB at a time, each compressed, decompressed and decoded.

**Fix:** it reads one at a time. The verification by `gyre backup`, `gyre restore` and `gyre up`, which is not in a node, still reads eight.

**Test:** `memory::import_of_a_large_backup_stays_within_a_small_limit` allows 150 MiB. Its node peaked at 162 MiB without the fix, and at 108 to 116 MiB in 14 runs with it.
In three runs of the reproduction on a development build, the peak was 105 to 117 MiB.

**Cost:** an import from an object store has one request in flight per node. Its speed there was not measured.
