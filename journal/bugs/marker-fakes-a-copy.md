# The archive was no longer pruned, or reported a false loss

Found by independent model testers.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `one-bad-read-of-marker-stops-archive-deletion` | Any differing marker counted as a clone's, and was stored for good | Markers have a checksum. A differing one is read until two replies agree, which also covers those of earlier releases. | `one_corrupt_request_neither_fakes_nor_hides_a_copy` |
| `address-change-stops-archive-deletion` | A marker's name includes the address, so a member that had moved looked like its own copy | None: it is a known issue, see below | `archive_is_pruned_after_a_change_of_address`, expected to fail |
| `store-without-bulk-delete-is-never-pruned` | The client deletes only in bulk | After any failure, each object gets its own request | `pruning_works_on_a_store_without_bulk_deletion` |
| `deployment-reports-pruned-object-as-lost` | Uploads took the first required epoch, which falls to 0 beside a new candidate, for the pruned one | They use the first epoch of the log | `pruned_head_does_not_count_as_lost_while_a_computation_has_no_checkpoint` |

**Rejected.** Naming the marker without the address. Cloned disks of a whole cluster keep the inode and often the machine id, so the clone could prune a stopped original's only copy.

**Undone: deleting former markers.** A member deleted its markers with the same inode, birth time and machine once the view had its new address and several members.
The guess was that only other members can commit such a move. An independent model tester refuted it with `grown-clone-deletes-originals-archive`: the clone of a sole member commits its own move,
and the view's flag stays set when a node joins. The clone then deleted the original's marker and, within 20 s, its archived input (3 of 3 runs; no release had this bug).

Recording in the view who committed the move would not suffice: the grown clone could move again, and that move would delete the original's marker too.
A safe fix must commit the name of the one marker that each move retires. Until then no node deletes a marker, which `clone_of_a_sole_member_deletes_no_object_after_a_join` tests.

**Cost.** After a member's move, the operator deletes the markers once, as in 0.4.0. The error names that cause.
