# An old disk undid a replica's move, and lost input

**Found by** the simulator: `--deploy --seed 63000108`. An independent model tester then showed it on real processes. A partition lost 30 complete epochs, and reported `input_lost`.

**Cause.** The partition moved from nodes 1, 2 and 3 to 0, 2 and 3 while node 3 was cut off, and node 1 deleted its replica. Node 2 then restarted on a disk from
before the move, while node 0 was cut off. All members that it knew answered: node 3 with the old log, and node 1 with none. So it rejoined, and formed a quorum with node 3.

**Fix.** If a voter has no log, a restarted replica also waits for the nodes on which the group is placed.

**Test:** `old_disk_waits_for_the_successor_of_a_voter_that_has_deleted_its_replica`. The seed fails without the fix, and passes with it on the same schedule up to the fault.

A partition's replica also waits until its node has learned the placement. Without that, `old_disk_does_not_undo_a_move_before_it_learns_the_placement` elects a leader.
The tester's script lost input in 4 of 5 runs without that wait, and in none of 5 with it.

**Cost.** A restart beside an empty disk also waits for a successor that is down, and for a metadata quorum.

## The metadata group

**Found by** an independent model tester, on real processes. Of five nodes, node 2 was cut off and replaced, and node 0 was drained. Node 1 restarted on an earlier image and node 0
on an empty disk, while nodes 0 to 2 could not reach 3 and 4. They elected a leader, and acknowledged a batch that was then lost, in 4 of 4 runs. If node 0 kept its disk, nothing was
lost, but redundancy was not full 60 s after the reconnection, in 2 of 2.

**Cause.** That group learns its placement only from its own quorum, so it was exempt from the wait. It also rejoined without the successors if another node told it that node 0 was removed.

**Fix.** Until a quorum has confirmed its node's view, a metadata replica waits for `Rejoin::list_possible_successors`:

- If a voter is lost, for the replicas of its node's latest view.
- If a voter or one of those has no log, for every node of the cluster. That includes the replica itself, or an empty disk would elect the lagging voter.

Each probe reply carries the sender's `next_node_id`, from its `view` file and `growth` record, so the wait includes nodes that joined after the image. It also lists the nodes that are removed, or
are being removed with `--accept-data-loss`, because a node with an empty disk receives neither views nor loss declarations without a leader. The wire version is 8. No stored format changes.

A removed replica could instead keep its last membership on disk. That was rejected: in the case that loses input that disk is empty, and earlier releases have kept none.

**Tests:** `service/tests/replica_moves.rs` of `gyre-control`. `old_disk_waits_for_a_successor_that_it_does_not_know_of`, `old_disk_beside_an_empty_one_waits_for_the_successors` and
`old_disk_that_learns_of_a_removal_waits_for_the_successors` fail without the fix. The first replaces the expected failure of that name, which gave `Rejoin::evaluate` no evidence of other nodes.
On real processes, both cases pass in 3 of 3 runs.

**Cost.** If one metadata replica has an empty disk, a second restarts, and any other node is down, the group waits until that node starts or is removed with `--accept-data-loss`.
`detects_early_completion` had relied on a quorum in that state. It now starts the other nodes one at a time first, with the same faults and assertions.
The wait also caused [stalls without a clear remedy](awaited-node-outside-the-view.md).

**Open.** Two cases remain. Each needs two bad disks, a third replica that has missed the move, and unreachable successors.

| Case | The reachable nodes have the same files and memory as in | Expected failure |
|---|---|---|
| Node 0 also runs on an old image | A restart of two intact replicas while nodes without a replica are down | `two_old_disks_beside_a_lagging_replica_wait_for_the_successors` |
| The successors joined after every reachable `view` file and `growth` record was written | A cluster without those nodes that restarts with one empty disk | `old_disk_beside_an_empty_one_waits_for_successors_that_joined_later` |

A rule that waits in the first case makes every restart of a cluster depend on all of its nodes. One that waits in the second never restarts a cluster with one empty disk.

This describes release 0.3.0. [Witnesses](../metadata-witnesses.md) have since replaced that rule.
