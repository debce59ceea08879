# A mistyped removal removed the node that joined next

**Found by** an independent model tester of the [remedies for the metadata group's wait](old-disk-undoes-a-replica-move.md), as a regression. No data was lost.

**Cause.** Without a quorum, `gyre remove` sent any numeric id, and retried until a node had that id.

**Fix.** It sends only an id that the status lists, as a member or in `blocked_on`.

**Test:** `join_at_an_awaited_address_names_the_removal_that_restores_the_quorum`.

**A forgotten id.** That tester also found that a removal which ends with `is not a member` stores nothing, so the id is reused. It needs three bad disks.
A join or a forced removal now skips every id that has contacted the leader, and the forgotten node stops as a removed one. The tests are `join_skips_the_id_of_a_node_that_only_its_ping_has_shown` and
`removal_of_a_node_that_only_its_ping_has_shown_retires_its_id`. If that node stays silent until the join, no reachable disk or process knows its id, so no rule that counts ids can skip it.
