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

## A move while all nodes restart

An independent model tester saw the former marker stay for good if the moved node was among the first to start. Its address was committed before half of the members had reported, and that decision was final.

**Fix.** The view keeps the unwitnessed move, and the version in which each member got its address. A witness may report at any later time, but its address must be older than the move.
So neither a node that joins a clone nor one that the clone moves later is a witness, and the first moved node of a copy keeps both markers.
A node also deletes its former marker as soon as it learns of the confirmation, instead of up to 5 s later.

| Rejected | Reason |
|---|---|
| Commit the address only once it has witnesses | The others could not reach the node meanwhile, and a restart can wait for it |
| Keep the move in the leader's memory | An election would lose it |

**Tests,** which failed without the fix: `archive_is_pruned_after_a_change_of_address`, which now waits for the marker's deletion, `member_that_starts_later_witnesses_a_move_only_at_its_former_address`
and `confirmed_move_deletes_the_former_marker_before_the_next_refresh`. The two tests of real copies are unchanged.

**Cost.** Two optional fields per member in the view.

**Open.** The view keeps one move per member. A second one, before the first has its witnesses or its marker is deleted, leaves that marker, which is the safe side.
