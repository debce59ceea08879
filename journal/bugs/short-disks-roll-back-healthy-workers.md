# Healthy workers rolled back on short disks

**Found by** the history checker ([finding 8](../audit-groups.md)), and reproduced by an independent model tester. **Reproduction:** `known/j31-healthy-workers-restart-with-short-disks`.

**Symptom.** A node was killed during an epoch of 16 million edges on disks of 900 MiB, and the other nodes' workers restored their checkpoints too.

**Cause.** A worker that could not spill discarded its consumed batches, and restarted to regenerate them for a restored neighbor. Admission did not count those batches.

**Fix.** Only rebuilds discard batches. What cannot be spilled stays in memory, and input is refused if its batches would fit in neither. If the estimate was too low, or something else
fills the disk, the worker pauses with a named cause until it can spill. Refusing by disk space alone would stop small streams whose batches never leave memory.

**Tests.** In `gyre-execution`, `workers_with_short_disks_do_not_restart_with_a_failed_neighbor`, `workers_that_pause_with_unspilled_batches_resume_once_the_disks_have_space` and
`spilled_batches_give_way_to_a_checkpoint` failed without the fix. The controller has `input_is_refused_if_its_batches_fit_neither_on_disk_nor_in_memory`, and the simulator `recovery_is_confined_with_short_disks`.

**Cost.** A bulk load that used to finish by discarding now needs more memory or disk, or is refused. A node that lacks both stops completion until space is freed. `min_discarded_batch_bytes` has no effect.
