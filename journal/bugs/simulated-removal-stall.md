# A simulated removal stalled, and its remedy hid needless refusals

**Found by** seed 8 of the simulator's `seeds` test, and by an independent reader of the changed tests. Neither is a fault of the product.

## The stall

With metadata replicas 3, 0 and 1, machine 3 was lost, and machine 1 lost power 0.3 s later. After its reboot, node 1 waited for node 3, as every
restarted replica must (`restart-beside-down-member.md`), so node 0 had no quorum. A plain removal is refused in that state, because node 3
may hold the only copy of an entry. The simulated operator did not know the confirmation yet, and repeated the plain removal for 90 s.

Later commits changed the seed's schedule, but what ended the stall was "Let the simulated operator confirm a removal".

## The weaker check

That operator confirmed every refusal, so no seed could fail on a refusal of a safe removal. It now confirms only if another node has restarted
since the cluster was healthy. It repeats any other refused removal within the liveness limit, and a refusal after a single failure is a violation.
A needless refusal in a burst that also restarts a node still goes unnoticed.

## Tests

- `removals::confirmed_removal_ends_the_wait_of_a_rebooted_replica_without_data_loss` scripts the faults of seed 8 for each metadata replica.
  It expects the refusal, and audits all input after the confirmation. Without the confirmation it ends in the same stall.
- With a controller that refuses every plain removal, sequential seeds fail on the new check.
- `lost_one_of_two_nodes_can_be_removed_or_replaced` covers a join after a restart again. If the restart precedes the loss, the join needs no
  confirmation. Otherwise it must get `ConfirmationRequired` and leave the group without a leader.
