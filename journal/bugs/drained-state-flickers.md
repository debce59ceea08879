# A drained node was reported as draining again

**Found by** CI, in `node_is_replaced_by_join_drain_and_remove`. It is a regression of [the fix of drains](drain-and-remove-trust-the-placement.md).

## How it showed

`gyre drain 0` returned, and the next status had the state `draining` with no workers and no replicas. A script that polled the status after a join and a
drain saw that in 6 of 10 runs, always with "partition 0 has no known leader".

## Cause

After the drain, the remaining replicas transfer leadership to the node of the partition's worker. Between the reports of the two leaders the controller
has none, and it took that gap for missing evidence, although the former leader had already reported the members without the node.

## Fix

The controller keeps the members that each partition's latest leader reported last. A node that is absent from them stays drained, unless the view or a
current report names it. A removal still needs a current report, and is postponed during the gap. A new metadata leader has no earlier reports, so the
state can still return to `draining` until they arrive.

## Tests

`drained_node_stays_drained_while_other_nodes_transfer_leadership`. `replaced_voter_is_neither_drained_nor_removable_without_a_report` had modeled a voter
that is being replaced by one that had already left. Its last report now names the voter, and its assertions are unchanged.
