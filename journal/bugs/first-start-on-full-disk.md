# A first start on a full disk could not be repeated

**Found by** a model developer, who started new nodes on ext4 with 0 to 1,100 KiB of free space.

**Symptom.** Once there was space, a one-host cluster never formed, and a joining node had left a member that never ran.

**Cause.** The start removed the bundle's activation, or joined the cluster, before its first write to the data directory.

**Fix.** Before either step, the node writes and syncs 1 MiB to an unnamed file, which also detects a quota. Without space it exits, and names the directory.

**Test.** `first_start_on_a_full_disk_changes_nothing_and_can_be_repeated`, which failed without the fix. On ext4, all 14 sizes passed for a first start and for a join.

**Cost.** That write. A disk that fills up between the check and the next writes still has the old effect, which `--activate` or `gyre remove` undoes.

An independent model tester of that check found that a read-only disk or a lack of inodes still consumed the activation. Every error of the check now stops the start, and it creates 16 files
(`first_start_on_an_unwritable_disk_can_be_repeated`).
A second tester found the same for a dangling link (`file_or_dangling_link_is_no_new_data_directory`).
