# An awaited node outside the view could be neither seen nor removed

**Found by** an independent model tester of [the wait for possible successors](old-disk-undoes-a-replica-move.md#the-metadata-group), on real processes. No data was lost.

**Cause.** A metadata replica beside an empty disk waits for every id that a probe reply or a `growth` record knows. The status, `gyre remove` and the loss declaration
considered only the local view, which on an empty or old disk lacks the nodes that have joined. The rule for the wait is unchanged.

| Symptom | Fix | Test |
|---|---|---|
| A removal hung, and no `blocked_on` named the node for which the emptied replica waited | The local status lists awaited ids outside the view | `status_of_an_empty_disk_names_an_awaited_node_that_has_joined` |
| `gyre remove` through the emptied node failed with `there is no node` | Without a quorum, the command sends any id, and the leader checks it | `join_at_an_awaited_address_names_the_removal_that_restores_the_quorum` |
| A join at the awaited address was silent for a minute, and then failed with an error about its token | It logs the awaited nodes and the remedy every ten seconds, and adds them to the error | The same |
| No command could remove an id that only a `growth` record knew, because `PeerMonitor` drops probes of nodes outside the view | With `--accept-data-loss`, such a node counts as unreachable unless it is connected | `removal_ends_the_wait_for_a_node_that_only_a_growth_record_knows` |

In the last case the quorum returns, and the command then reports that the node is not a member. That fix also lets an emptied replica exempt a lost replica that had joined,
which used to need a backup. On real processes, each case recovers in 3 of 3 runs.

A join still does not end the wait. The awaited node may hold a newer replica, and only an operator can accept its loss.

**Cost.** A pending join reads the status every ten seconds. Without a quorum, the removal of a mistyped id is retried until its timeout. No format changes.

**Open.** If 0.2.0 stops right after it has confirmed a removal, and a metadata replica's disk is emptied before the next start, the group waits for the removed node.
A second removal, with `--accept-data-loss`, ends the wait. The likely cause is that only the logs hold the removal, beyond the stored commit index.
No fix was attempted: without a quorum such an entry cannot be told from an uncommitted one, and exempting its node could skip a successor.
The expected failure is `empty_disk_does_not_wait_for_a_node_whose_removal_is_only_in_the_log`.

This describes release 0.3.0. [Witnesses](../metadata-witnesses.md) have since replaced that rule.
