# A restore or a merge opened every run at once

**Found by** reading the code, as a lead of a model's audit. It was not shown on real processes.

**Cause.** While merges are suspended, as on a full disk, every checkpoint adds a run: 28,800 a day for each worker. The next merge or restore opened all of them, which
could exhaust the process's descriptors at every start.

**Fix.** A merge takes at most the newest 256 runs, and is repeated. A restore keeps 256 runs open, and opens each further one for every read. The store never removes
the runs of a restore in progress.

**Tests:** `long_path_is_merged_in_bounded_steps` and `long_path_is_read_with_a_bounded_number_of_descriptors`, in `gyre-checkpoint`.

**Cost:** none below 256 runs.
