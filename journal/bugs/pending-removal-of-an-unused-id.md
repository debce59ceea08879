# A mistyped removal removed the node that joined next

**Found by** an independent model tester of the [remedies for the metadata group's wait](old-disk-undoes-a-replica-move.md), as a regression. No data was lost.

**Cause.** Without a quorum, `gyre remove` sent any numeric id, and retried until a node had that id.

**Fix.** It sends only an id that the status lists, as a member or in `blocked_on`.

**Test:** `join_at_an_awaited_address_names_the_removal_that_restores_the_quorum`.

**Open.** That tester also found that a removal which ends with `is not a member` stores nothing, so the id is reused. It needs three bad disks, and no fix was tried.
The expected failure is `removal_of_a_node_that_only_a_growth_record_knows_retires_its_id`.
