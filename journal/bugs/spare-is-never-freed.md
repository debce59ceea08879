# A spare was never freed, and never became a regular member

**Found by** an independent model tester. **Covers** `scale/spare-is-never-freed-after-repair` and `user/replacements-shrink-the-next-deployment`.

**How it showed.** When a node returned after a spare had replaced it, single workers of three other nodes moved to it, and no node was free any more. And after each replacement by the runbook,
`gyre deploy --workers-per-node` counted one machine fewer.

**Causes.** Rebalancing stopped once the counts differed by one, and freed a spare only with one copy. And a node kept its flag as a spare for good.

**Fix.** An empty regular node takes workers from spares first, until it has its nominal count, and prefers those whose twins are beside its others. A spare that runs workers loses its flag while
the cluster has fewer regular members than the deployment has started with.

**Wrong guess:** that any node below its count may relieve a spare. Workers that had left for memory or for a slow machine then moved back and forth, which four tests of the controller showed.

**Tests.** `spare_gives_all_workers_back_to_the_node_that_it_has_replaced` and `spare_that_replaces_a_removed_member_becomes_a_regular_one`.

**Cost.** One more move per returning node. A node with one worker does not get it back; it is then the free one.

## The second fix

The script still failed, with the spare free but with nodes in both sets of copies. New tests of the controller showed more cases of the kind:

| Case | Cause |
|---|---|
| Two nodes keep some primaries each | They joined them only while over 10% busy. A swap moves no state, so that condition is gone. |
| Without a spare, or after a second outage, a node that returns gets arbitrary workers | Rebalancing knew only the first node of a primary, not that of a copy, and took from the fuller instance |
| The last worker stays on the spare after a change of the metadata leader | Only the leader's memory told an empty node from one that had lost a worker for its memory |

`placement/load_rebalancer.rs` now returns each instance to the node on which its deployment first placed it. A node that was not empty takes it only if its measured memory leaves room, which avoids the wrong guess above.
Leveling takes no instance from its home node unless that is overloaded, so the two rules cannot undo each other. Both are off once the cluster has more regular members than the deployment has started with.

**Tests.** `tests/home_nodes.rs` and `twin_nodes_do_not_keep_some_primaries_each`; all six fail without the change.

**Changed test.** `returning_node_of_a_small_cluster_gets_its_share_of_the_copies` expected three moves, which leveled the counts and left the pairs broken. It now expects four, and also the initial hosts and holders.

**Cost.** One transfer for each instance that leveling has displaced during the outage. A replacement with a new id is no home node, and gets workers as before.

## One spare for each lost machine

On 21 machines with mixed roles, the four copies of a destroyed machine went to three of seven spares, so its rounds spanned two more machines. Each new instance chose the node with the fewest.
It now prefers a spare with capacity that already runs or fetches a worker of the same home nodes, with one copy too. The test is `each_lost_machine_is_replaced_by_one_spare`.
The cost is that one spare receives all four checkpoints; with two copies they come from one machine anyway. That was not timed.
