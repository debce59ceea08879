# A full cluster reported full redundancy, and stalled after one crash

**Found by** an audit (J19), and reproduced by an independent model tester. **Reproduction:** `known/j19b-failover-on-full-cluster`. Four nodes took input until they refused it,
and reported `redundancy: full`. After one was killed, no epoch completed until it returned.

**Cause.** Admission reserved nothing for a failover, and the redundancy ignored memory.

**Fix** (`gyre-control/src/controller/failover_reserve.rs`). For each node, the controller places its workers on the others, by their share of the node's memory beyond 50 MB.
The usual levels apply to the result: input is refused at 80%, and the redundancy is degraded at 93%. A spare as large as the other nodes, or a second copy, always satisfies it.

A refusal cannot bring back a reserve that a lost member has taken, and would turn a survived failure into an outage. So such a cluster, and one that starts beyond
93%, is only degraded. `reserve_failover_memory=false` disables the refusal and keeps the report.

**Tests:** `input_stops_while_a_failover_still_fits`, `refusal_for_a_failover_outlasts_an_election_and_ends_with_a_new_node`, `cluster_that_has_used_its_spare_is_degraded_and_takes_input` and
`reserve_is_optional_and_needless_with_two_copies`, in `gyre-control`. The end-to-end tests that fill nodes to 80% now turn the reserve off.

**Cost.** Without a spare, a cluster takes less data: input stops at about 40% of the limit with one worker per node, and at about 53% on three nodes with an even number each.
Resident memory overstates a worker, so this is conservative. In one run of the reproduction, input stopped at 49 to 55% of 256 MiB, and the survivor with two workers then used 59%.

**Not covered:** with two copies, a lost copy is replaced only where it fits. The job continues meanwhile, and the redundancy is degraded.
Two fixes were rejected by reasoning, and not built. Placing the copy regardless stops the input of a cluster that has survived its failure. A reserve like that for one copy would stop it earlier
in every cluster without a spare, only to tolerate a second failure. A spare avoids both.

A later review reached the same result. The memory that is missing can only come from input that was refused before the failure, while the cluster was `full` and tolerated that failure.
`cluster_with_two_copies_that_accepts_input_regains_full_redundancy` is the expected failure, and the case is a known issue.
