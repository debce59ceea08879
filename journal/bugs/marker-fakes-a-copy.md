# The archive was no longer pruned, or reported a false loss

Found by independent model testers.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `one-bad-read-of-marker-stops-archive-deletion` | Any differing marker counted as a clone's, and was stored for good | Markers have a checksum. A differing one is read until two replies agree, which also covers those of earlier releases. | `one_corrupt_request_neither_fakes_nor_hides_a_copy` |
| `address-change-stops-archive-deletion` | A marker's name includes the address, so a member that had moved looked like its own copy | Once the view has the new address, the member deletes its markers with the same inode, birth time and machine | `other_address_counts_as_a_copy_until_the_move_is_committed` |
| `store-without-bulk-delete-is-never-pruned` | The client deletes only in bulk | After any failure, each object gets its own request | `pruning_works_on_a_store_without_bulk_deletion` |
| `deployment-reports-pruned-object-as-lost` | Uploads took the first required epoch, which falls to 0 beside a new candidate, for the pruned one | They use the first epoch of the log | `pruned_head_does_not_count_as_lost_while_a_computation_has_no_checkpoint` |

**Rejected.** Naming the marker without the address. Cloned disks of a whole cluster keep the inode and often the machine id, so the clone could prune a stopped original's only copy.
A clone at new addresses cannot commit them, because most members must stay at their known ones. A sole member can, so its move still counts as a copy.

**Cost.** A node that has ever moved lists the markers once per start.
