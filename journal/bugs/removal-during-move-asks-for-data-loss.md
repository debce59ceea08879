# A safe removal asked for `--accept-data-loss`

**Found by** the simulator: `--deploy --seed 61000457`. A node failed just after the view had replaced another replica of its partition. Its removal got 409,
with the claim that it might hold the only copy, although both other voters were intact. Seed 5200084 showed the reverse: the replaced voter had restarted, and the
removal was told to retry for ever.

**Cause.** The choice between "retry" and "confirm" counted only the replicas in the view. Those included the empty successor, and omitted the voter that it replaces.

**Fix.** The choice counts the reported voters and members. The condition for accepting a removal is unchanged.

**Tests:** `removal_during_a_replica_move_is_only_postponed`, which failed without the fix, and
`removal_beside_an_unverified_voter_that_the_view_has_replaced_requires_confirmation`. **Cost:** none.
