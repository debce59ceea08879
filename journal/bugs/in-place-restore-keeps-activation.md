# A restore over the existing files kept the activation

**Found by** an independent model tester of recorded histories. **Reproduction:** `in-place-restore-keeps-activation`, also with `--without-bundle`.

**Symptom.** The founder of a cluster that had grown from one node was restored with `rsync -a --delete`, and started while it was cut off. It acknowledged
a batch and announced another epoch 2. The batch was lost at the first contact.

**Cause.** The `activation` file names its own inode and birth time, and never changed. Such a restore skips or overwrites it, so it stayed valid.

**Fix.** The node replaces the file once a quorum has confirmed its first view, and whenever a node joins or the metadata replicas change. A restore then
brings back contents that name an earlier file. A failed replacement is repeated.

**Rejected.** Revoking the permission while the cluster has other members: a cluster that shrinks to one node and crashes before the next grant would not restart.

**Test.** `sole_member_that_is_restored_in_place_after_a_join_needs_activation` (end to end).

**Cost.** One small synced file for each start and change of the membership. A sole member that is restored in place from before its last start needs
`--activate`, like any other copy.

## Reused inodes and crashes

| Case | Fix | Test |
|---|---|---|
| A file system without birth times reuses the earlier file's inode number, so the restored contents match again | There, the file also names its handle, which holds the inode's generation | `reused_inode_without_a_birth_time_has_another_identity` |
| A crash between a join and the replacement leaves the earlier file | The only metadata replica also replaces the file before it admits a node, and refuses the join if it cannot | `sole_member_admits_no_node_before_it_has_replaced_its_activation` |

**Cost.** One more synced file for such a join.

**Remaining.** A file system that has neither birth times nor file handles. A copy that is made between the two replacements around a join, if a crash then prevents the second.
