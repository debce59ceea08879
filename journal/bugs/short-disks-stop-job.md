# The pause for unspilled batches stopped the job

**Found by** an independent model tester of the core, with `short-disks-stop-job`.

**Symptom.** 100 new seeds paused all workers with about 50 MiB of unspilled batches, although each disk had 515 MiB free. Added nodes stayed idle.

| Cause | Fix | Test, which failed without it |
|---|---|---|
| A paused worker kept the reserve for a checkpoint that it could never reach | It spills down to `min_free_disk_bytes`, unless a checkpoint of its own is being saved | `paused_workers_spill_until_only_min_free_disk_bytes_are_left` |
| The controller moved workers only at 93% of the memory limit, but they paused at 85% | Such a worker moves to a node with more memory, or with as much and space to spill | `worker_that_pauses_with_unspilled_batches_moves_only_to_a_disk_with_space` |

**Cost.** The next checkpoint may then lack space, and the node reports a full disk.
