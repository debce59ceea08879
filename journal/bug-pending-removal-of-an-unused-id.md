# A mistyped removal removed the node that joined next

**Found by** an independent model tester of the [remedies for the metadata group's wait](bug-old-disk-undoes-a-replica-move.md), as a regression. No data was lost.

**Cause.** Without a quorum, `gyre remove` sent any numeric id, and retried until a node had that id.

**Fix.** It sends only an id that the status lists, as a member or in `blocked_on`.

**Test:** `join_at_an_awaited_address_names_the_removal_that_restores_the_quorum`.
