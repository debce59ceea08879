# An old disk undid a replica's move, and lost input

**Found by** the simulator: `--deploy --seed 63000108`. An independent model tester then showed it on real processes. A partition lost 30 complete epochs, and reported `input_lost`.

**Cause.** The partition moved from nodes 1, 2 and 3 to 0, 2 and 3 while node 3 was cut off, and node 1 deleted its replica. Node 2 then restarted on a disk from
before the move, while node 0 was cut off. All members that it knew answered: node 3 with the old log, and node 1 with none. So it rejoined, and formed a quorum with node 3.

**Fix.** If a voter has no log, a restarted replica also waits for the nodes on which the group is placed.

**Test:** `old_disk_waits_for_the_successor_of_a_voter_that_has_deleted_its_replica`. The seed fails without the fix, and passes with it on the same schedule up to the fault.

A partition's replica also waits until its node has learned the placement. Without that, `old_disk_does_not_undo_a_move_before_it_learns_the_placement` elects a leader.
The tester's script lost input in 4 of 5 runs without that wait, and in none of 5 with it.

**Cost.** A restart beside an empty disk also waits for a successor that is down, and for a metadata quorum.

**Open.** A metadata replica that has all answers before it learns the current placement still rejoins. That group learns it only from a quorum, so waiting for it would stall
a restart beside one empty disk. A fix needs a removed replica to keep its last membership on disk. The expected failure is
`old_disk_waits_for_a_successor_that_it_does_not_know_of`.
An independent model tester showed it on real processes. With a second, emptied disk, the stale side acknowledged a batch in 3 of 3 runs, and it was lost in 2.
Without that, 7 runs lost nothing, but redundancy was not full after 33 s.
