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

**Remaining.** A file system without birth times can reuse the earlier file's inode number, and the restored contents then match again. The replacement follows a
change of the membership and does not precede it, so a crash in between leaves the earlier file until the next start.
