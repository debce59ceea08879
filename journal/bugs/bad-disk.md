# One bad disk stopped the job while its node stayed `up`

**Found by** independent model testers of the log, of recovery and of the journal's open entries.

The tests are in `gyre-control/src/controller/tests/bad_disks.rs` unless another file is named. Each failed without its fix.

| Reproduction | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `log/hung-disk-stalls-cluster` | No epoch completed after an fsync hung | The watchdog reported only workers, and scores skipped a node with an adopted worker | Nodes report a stuck Log or Store thread as a `DiskFault`. A slow disk is scored on any node. | `failed_disk_is_named_and_loses_everything_until_it_works_again` |
| `recovery/read-errors-stall-job` | A worker restored forever | Each `EIO` counted as one corrupt file, and the source was blamed | A probe writes and reads back 4 KiB, on nodes of every role | The same, and `disk_probe.rs` |
| `recovery/failover-to-hung-disk-never-ends` | The same, on a spare | No restore had a timeout | The report above; `holder_delays.rs` times every restore | `restore_that_never_ends_is_abandoned_although_another_node_is_slow` |
| `recovery/failover-to-full-disk-never-moves` | A `slow` spare kept the worker | The dead node occupied the slot of the copy, and placement ignored free space | The slot is freed, and placement avoids such disks | `failover_target_with_a_hung_or_full_disk_is_replaced`, `failover_and_new_replicas_avoid_a_nearly_full_disk` |
| `recovery/slow-holder-delays-checkpoints` | The checkpoint aged without a bound | Each commit restarted the timer | A holder is timed until it has the checkpoint that was newest at the start | `holder_that_stores_checkpoints_slower_than_they_arrive_is_replaced` |
| `known/j21-drain-never-ends-on-slow-disks` | With 250 ms per fsync, drains and deployments did not end | Checkpoints were requested faster than any store could save them | The interval grows with the sync time | `drain_finishes_if_all_disks_are_slow`, in the simulator's `layout_changes.rs` |

`log/drain-of-full-disk-never-finishes` lost its cause in 897e6b98, since which a draining replica need not be healthy itself;
`node_whose_replicas_cannot_write_is_drained` guards that. Such replicas now move without a drain, so the script's set-up, which waits for an unhealthy
replica after 20 s, times out. Two copies of it, which drain at the first unhealthy replica and after those 20 s, each passed three times.

The same kind, found by reading:

- A stuck Log thread kept reporting its former leaderships, so its node could not be drained.
- A rebuild waited for a host with a hung disk, and a restore for a sole holder with one.
- A node stayed `slow` for two minutes after its disk had space again.
- A copy whose thread spun kept its last report, and so counted as caught up.
- A log leader that cannot read retries with a backoff until the request's deadline. It now loses its partitions once the probe fails.

## Overload and shared faults

A thread that waits for a core is not stuck, whatever its processor time. A fault that over half of the nodes report moves nothing. A holder is blamed only if its delay is
twice that of any other. No quarantine ends during a restore that epochs wait for, because otherwise two nodes could exchange a restore that is slow everywhere forever.

## What failed

- The first holder timer passed in the model and failed on real nodes. A store reports a checkpoint before its worker reports that epoch, which restarted the timer.
- Stopping the node after repeated read errors was rejected: a fault of all disks would stop all nodes.

## Cost

- One write, sync and read of 4 KiB per node every two seconds.
- With syncs of 80 ms or more, a recovery replays more. At 250 ms and eight checkpoints per node, the interval is 10 s instead of 3 s.
- A node's report has a new field.

## What remains

- A worker that spins is named in `blocked_on` after three failure timeouts, and replaced only if it has a twin. A long step looks the same, and a deterministic job
  would spin on the next node too. `thread_that_spins_without_progress_is_stuck` still fails as expected.
- The interval follows the disk of partition 0's leader. If only the other nodes' disks are all slow, `checkpoint_interval` must be raised by hand.
- A candidate saves every checkpoint of the log that it replays, and a successor follows a commit that keeps advancing. In the simulator, with syncs of 120 ms and
  stalls of 5 s that evict nodes, a deployment of 32 instances on four nodes exceeded 90 s in 3 of 7 seeds, and 260 s in one further run.

## A primary killed before its twin's first checkpoint

No replacement starts then because no live node has a checkpoint to copy. Epochs continue, and the replacement starts once the twin has saved one
(`copy_is_replaced_once_its_surviving_twin_has_saved_a_checkpoint`). Nothing was changed.

## The layout test

`layouts_replace_each_other_under_load_and_failures` lengthens its epochs on a busy machine, where no candidate can outrun ten epochs per second. A test of the same name in
the simulator now runs its deployments, crash and restart at the default interval, in virtual time.
