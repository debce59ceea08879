# A failed removal declared its node lost for good

**Found by** an independent model tester, from a lead of the design review. **Covers** `leads/failed-remove-declares-node-lost`.

**How it showed.** A cut-off metadata follower answered a removal with 503. Much later it refused to probe the named member, so a repair hung,
or expelled it from a group of two and acknowledged a revocation alone.

**Cause.** Without a leader, a removal is sent to the replicas as `DeclareLost`. They kept the declaration until their next restart.

**Fix.** A declaration expires after one failure timeout. The node with the request renews it, and stops one timeout before it answers
(`service/lost_nodes.rs`). Only a committed removal is permanent.

**Test.** `failed_removal_does_not_let_a_replica_expel_the_member_later`.

**What remains.** The survivor of two voters expels the other from the metadata group while the request waits. If the controller then refuses
the removal because of a partition, the node stays a member, and is added to the group again when it returns.
That stays: the check of the partitions needs a leader, which the expulsion has to elect first.
