# A restored member with an empty disk needed the backup

**Found by** an independent model tester: `durability/restored-member-needs-backup-to-rejoin`.

**Symptom.** After the backup was deleted, an initial member that had lost its disk exited at every start with its original command line. With the backup, it imported accounts that had since been erased.

**Cause.** The bundle names the backup for good, and every new data directory imported it before it contacted any node.

**Fix.** The node first asks up to 32 initial members for `/readyz?checkpointed_cluster=ID`, which needs no token, because a host's part of the bundle has none. If one knows of a checkpoint, it starts like any wiped member.

A metadata quorum would be no proof: all three hosts of a partition can have their first start later, and would then form an empty one. A checkpoint needs every partition.
Each node stores the first view that has one, so it also answers after a restart of all nodes, when the quorum waits for the wiped one.

**Test.** `restored_member_returns_with_an_empty_disk_after_the_backup_is_deleted`.

**Cost.** A first start waits up to 3 s for hosts that drop packets. If no initial member answers, the node imports as before.
