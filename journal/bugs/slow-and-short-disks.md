# Four slow or nearly full disks that still held the job back

**Found by** an independent model tester of [the fix for bad disks](bad-disk.md).

The tests are in `gyre-control/src/controller/tests/bad_disks.rs` unless another file is named. Each failed without its fix.

| Reproduction | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `slow-disk-hidden-by-shared-slowness` (a regression) | A node with syncs of 2 s kept its worker if the others' took 100 ms | Disks were compared by class, and both were `Slow` | `Slow` holds the median sync time. A disk that is over three times slower is an outlier. | `disk_that_is_much_slower_than_other_slow_disks_loses_its_leadership_and_its_worker` |
| `replica-moves-to-short-disk-and-stops-input` | After a repair, every batch got 503 | A nearly full node was only ranked last | It takes no log replica unless that partition already refuses input, and the status names it | `repair_waits_for_disk_space_unless_input_is_already_refused` |
| `failing-download-never-reports-full-disk` | A failover waited 40 s for a node over its quota | Each retry in flight counted as a success | A retry has succeeded only after a second without a failure | In `disk_pressure.rs` |
| `drain-waits-for-slow-disk-replica` | A drain to a node with syncs of 150 ms did not end | A follower had to hold the commit index of the previous tick | A lag of one election timeout suffices for promotion and health, but not for a leadership transfer | `learner_is_promoted_and_healthy_if_its_constant_lag_is_below_the_election_timeout`, in the log's `protocol.rs` |

## What failed

Promoting every learner within that lag sent the end of a paced copy at once, which `copies_finish_while_the_logs_grow_faster_than_the_rate` showed.
The strict test still applies while appends wait for the rate.

## Cost

- If the only candidate is nearly full, a partition stays at two replicas, or a drain waits, until there is space.
- A node's report holds a duration if its disk is slow.

## What remains

- Under a quota that the file system's free space does not show, a node without work could not detect the fault. That has [its own fix](quota-alternates-node-state.md).
- A learner that always lags by more than an election timeout is not promoted.
