# A join just after a cluster's restart asked for `--accept-data-loss`

**Found by** an independent model tester, on real processes. All four machines restarted, one with an empty disk and `--join`. Its former id held no partition,
but it exited with 409 and the claim that it might hold the only copy, in 3 of 3 runs.

**Cause.** `is_stalled_without` counted the replicas in their normal rejoin as lost, even if none of them waited for the node.

**Fix.** The reply is 503, which the commands retry, if the node is no known member of the group and all members are live. The condition for accepting a removal is unchanged.

**Test:** `removal_of_a_non_member_is_only_postponed_while_all_replicas_rejoin` fails without the fix. The tester's script passes in 3 of 3 runs.

**Cost.** If such a group has stopped on two empty disks, the removal of a node outside it is retried until its timeout. That error also names `--accept-data-loss`.
