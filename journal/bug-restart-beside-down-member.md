# A restart beside a down member stalled its groups

**Found by** the developers (a known issue of 0.2.0), and reproduced by an independent model tester. **Covers**
`known/j20-restart-beside-down-member-stalls`. It is fixed for restarts of the process, and open for reboots.

## Cause

A restarted replica cannot tell that its disk is old, so it waited for every other member (`raft-restart.md`).

## Fix

A witness in `/dev/shm` records each current replica's term, vote and last position (`gyre-log/src/group/witness.rs`). A replica that
recovers exactly that state stops waiting for a silent minority after three election timeouts, 2.4 s by default.

- The state must be equal, not merely later. A run that did not update the witness then invalidates it. To survive a kill during a sync, the
  witness lists both states for that time.
- The replica still asks everybody, honors every recent answer, and needs a majority. A wrong witness alone therefore loses nothing. It is wrong
  only if it goes back in time with the disk: a reverted memory snapshot, or an exact copy from before a run on another machine or as another
  user. A loss then also needs a second member that is down and a third that lags. That combination stopped the group before, so the manual
  names it.

`rejoin_model.rs` got restarts that keep the witness before the rule changed, and stays safe.

## Why a reboot cannot be fixed

Take voters A, B and C, where A is down and B has rebooted. In one history, B's disk is intact, and B and C end at entry n. In another, A and B
commit n + 1 while C is cut off, and B's disk is then restored to n. B and C have identical disks and memory in both. Any rule that resumes in
the first loses n + 1 in the second. Only evidence that survives a power loss and no restore can separate them, such as a hardware counter,
or a commit on all three replicas, which would let any one failure stop the group. So the operator decides, with `--accept-data-loss`.

The script's `power` variant only kills processes, so it passes. `rebooted_machine_resumes_beside_a_down_member` is the expected failure for a
real power loss.

## Tests

`restarts::restarted_processes_resume_beside_a_down_member`, `restarts::witness_rejects_a_disk_that_lacks_one_acknowledged_entry`, and
`node_resumes_beside_a_down_member_unless_its_disk_is_old`. The simulator keeps the witness across crashes, also when it replaces the disk.

## Cost

Two small writes to memory per sync of the log. Their time was not measured.
