# A spare was never freed, and never became a regular member

**Found by** an independent model tester. **Covers** `scale/spare-is-never-freed-after-repair` and `user/replacements-shrink-the-next-deployment`.

**How it showed.** When a node returned after a spare had replaced it, single workers of three other nodes moved to it, and no node was free any more. And after each replacement by the runbook,
`gyre deploy --workers-per-node` counted one machine fewer.

**Causes.** Rebalancing stopped once the counts differed by one, and freed a spare only with one copy. And a node kept its flag as a spare for good.

**Fix.** An empty regular node takes workers from spares first, until it has its nominal count, and prefers those whose twins are beside its others. A spare that runs workers loses its flag while
the cluster has fewer regular members than the deployment has started with.

**Wrong guess:** that any node below its count may relieve a spare. Workers that had left for memory or for a slow machine then moved back and forth, which four tests of the controller showed.

**Tests.** `spare_gives_all_workers_back_to_the_node_that_it_has_replaced` and `spare_that_replaces_a_removed_member_becomes_a_regular_one`.

**Open.** Two nodes that share their workers can start with some primaries each, and keep them while they are under 20% busy. The script failed once in two runs for that, with the spare free.

**Cost.** One more move per returning node. If the metadata leader changes during the moves, the last worker stays on the spare. A node with one worker does not get it back.
