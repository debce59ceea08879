# Adding nodes did not end a refusal for memory

**Found by** an independent model tester of recovery. **Reproduction:** `recovery/added-nodes-do-not-end-refusal`. Three nodes at 80% of their limit kept refusing input beside three empty,
larger ones, although the error said to add nodes.

**Cause.** Workers left only nodes that had paused, and the refusal keeps a node from getting there. Ordinary rebalancing needs a difference of two workers.

**Fix.** The node for which input has been refused for 5 s is a source too. Its workers move one at a time, with a copy that catches up first, so epochs continue. They take a spare only if it is
larger than the source, because a spare is the memory for a failover. Rebalancing no longer moves a worker to a node that it would nearly fill while having less memory there, which would have undone the move.

The first version restarted the 5 s whenever another node paused or a worker lagged, however briefly. With the reserve turned off, it failed 1 of 21 runs of the reproduction; that run's log was lost,
so this cause is likely but not confirmed.

**Tests:** `brief_pauses_of_another_node_do_not_postpone_the_end_of_a_refusal`, `larger_nodes_end_a_refusal_without_a_pause_of_any_worker` and `refusal_takes_a_spare_only_for_a_smaller_node`, in `gyre-control`. With the
[reserve for a failover](failover-on-full-cluster.md), the reproduction is refused earlier, and needs no move unless the reserve is turned off.

**Cost:** none measured. Nodes of the same size still cannot relieve a node with one worker; that needs a wider group.
