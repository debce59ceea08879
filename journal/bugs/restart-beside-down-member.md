# A restart beside a down member stalls its groups

**Found by** the developers (a known issue of 0.2.0), and reproduced by an independent model tester. **Covers**
`known/j20-restart-beside-down-member-stalls`. It is open.

## Cause

A restarted replica cannot tell that its disk is old, so it waits for every other member (`../raft-restart.md`).

## A fix that was undone

A *witness* in `/dev/shm` recorded each replica's term, vote and last position, and a replica that recovered exactly that state stopped waiting
for a silent minority. That passed the reproduction. But a node that runs from a copy on another machine, in another container or as another
user leaves its original disk and witness behind, equally old. Started from those beside a down member, it helped to elect a leader that
lacked committed entries, where 0.2.0 stopped.

We considered letting each member remember a peer's last start without a witness, and confirm it in its answers. That detects one such node, but
not two that run from copies at the same time and then return: their disks and witnesses equal those of a history without that run, so they
confirm each other. Only the third member knows better. The witness is therefore deleted.

The cost is that any restart beside a lost member makes its removal or replacement need `--accept-data-loss`, also under `gyre up`
(`restarted_cluster_replaces_a_wiped_node`).

## Why a reboot cannot be fixed

Take voters A, B and C, where A is down and B has rebooted. In one history, B's disk is intact, and B and C end at entry n. In another, A and B
commit n + 1 while C is cut off, and B's disk is then restored to n. B and C have identical disks and memory in both. Any rule that resumes in
the first loses n + 1 in the second. Only evidence that survives a power loss and no restore can separate them, such as a hardware counter,
or a commit on all three replicas, which would let any one failure stop the group. So the operator decides, with `--accept-data-loss`.

## Tests

`restarts::two_members_that_return_to_old_disks_wait_for_the_third` failed with the witness, when the test gave the two members their former
witnesses back. `restarted_processes_resume_beside_a_down_member` and `rebooted_machine_resumes_beside_a_down_member` are the expected failures.
