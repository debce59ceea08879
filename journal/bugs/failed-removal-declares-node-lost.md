# A failed removal declared its node lost for good

**Found by** an independent model tester, from a lead of the design review. **Covers** `leads/failed-remove-declares-node-lost`.

**How it showed.** A cut-off metadata follower answered a removal with 503. Much later it refused to probe the named member, so a repair hung,
or expelled it from a group of two and acknowledged a revocation alone.

**Cause.** Without a leader, a removal is sent to the replicas as `DeclareLost`. They kept the declaration until their next restart.

**Fix.** A declaration expires after one failure timeout. The node with the request renews it, and stops one timeout before it answers
(`service/lost_nodes.rs`). Only a committed removal is permanent.

**Test.** `failed_removal_does_not_let_a_replica_expel_the_member_later`.

## A refused removal in a cluster of two

**Found by** a model's review, as K65.

**How it showed.** The survivor expelled its peer from the metadata group, elected itself, and then refused the removal or the join, because its replica of a partition was damaged or had not caught up.
The peer stayed a member, while the survivor committed settings and revocations on one disk.

**Cause.** Only a leader checked the partitions, and the expulsion had to elect it first.

**Fix.** With two members, that check needs only the survivor's own report. So the survivor applies it before it accepts the declaration, and the refusal names the partition. `--accept-data-loss` is unchanged.

**Tests.** `refused_removal_leaves_both_voters_in_a_cluster_of_two` fails without the fix. `survivor_of_two_nodes_with_intact_logs_needs_no_confirmation` passes with and without it.

A peer that returns between its expulsion and the removal is still refused as running. The leader then adds it to the group again.
