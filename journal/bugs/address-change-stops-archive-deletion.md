# A member's new address stopped all deletions in the archive

**Found by** an independent model tester. **Reproduction:** `0.4.0/operator/address-change-stops-archive-deletion`.

**Cause.** The address is part of a marker's name, because nothing else tells a cloned disk from its original. A member that moved stored a second marker, which proves a copy.

**Fix.** The controller records the former address if half of the members report from their known addresses when it commits the new one. The member then deletes its former marker, once per move, if that names the same machine.
The first nodes of a copied cluster have no such witnesses, so their markers stay, and the copy deletes nothing.

| Rejected | Reason |
|---|---|
| Omit the address from the name | A clone of a stopped cluster would delete the original's objects |
| Let the node decide from the other members' markers | The nodes of a copy store theirs one after another, so it would need a delay, and quick moves would miss it |

**Tests:** `new_address_is_a_move_only_beside_members_that_have_stayed` and `confirmed_move_deletes_the_former_marker_once_and_only_on_the_same_machine`.

**Cost.** A field in the view, and one small object per move. A single node that moves, or most members at once, still count as a copy.

**Open.** `archive_is_pruned_after_a_change_of_address` moves a member while all nodes restart, and still fails as expected. Two causes fit, and were not told apart: the new address is committed before half of the members
have reported, which lasts, or a deletion is refused in the 5 s before the former marker is deleted, which a retry ends. An independent model tester then saw the marker stay for good whenever node 0 had moved, which fits the first. Two moves within 5 s also leave one. Confirming the move later would fix the first, if members that join afterwards do not count as witnesses.
