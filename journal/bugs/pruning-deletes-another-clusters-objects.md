# Pruning deleted the archived input of another cluster

Found by independent model testers of the known limits and of the operator's tools. Reproductions: `leads/second-cluster-prunes-archive`,
`known/j04-copy-prunes-original-archive`, and a copy that prunes after a reset of the markers.

In each case a cluster with the same id was pruned, and the original's `/v1/events` then got 500.

| The other cluster | Cause | Fix | Test in `gyre-archive` |
|---|---|---|---|
| A second one from the same bundle | Pruning selected objects by the epoch in their names | It follows its own chain, and that chain's branches. The first object's hash covers the archive id, since the same initial load can give equal bytes. | `pruning_deletes_own_branches_and_spares_other_histories`, `histories_with_equal_records_share_no_object` |
| A copy, after the markers had been deleted | A node stored its marker only at its start | It checks the marker every 5 s, and deletes nothing for 12 s after storing it | `running_original_is_protected_right_after_its_marker_is_deleted` |
| A copy of directories of 0.1.0 | Each copy drew its own directory id | Such a directory stores a second marker, once, if the archive has objects | `directory_that_predates_its_id_deletes_existing_objects_only_after_a_reset` |
| A block-level clone at the same address | Its marker had the same name | The contents name the machine and the process. Foreign contents become a second marker. | `exact_clone_of_a_running_node_is_detected`, `restart_counts_as_a_copy_only_on_another_machine` |

A node that could not read its marker file took no part in the detection. It now refuses to delete (`node_without_a_marker_deletes_nothing`).

**No fix is possible** for `j04 --variant=clone`: an exact clone on the same machine, which runs only while the original is stopped. The node and the store
see the same bytes as after a restart, after which pruning must delete. The script models the clone with a hard link, so adding the link count or the
directory's inode to the marker would pass it, but would not detect a real clone. Delaying deletion only moves the loss.

**Cost.** One GET per node every 5 s. A partition's first deletion after a start, and an upload behind it, wait up to 12 s. After an upgrade from 0.1.0 or a
change of `/etc/machine-id`, the operator must delete the markers once. An uncommitted object stays for good if it was meant to be its partition's first,
or if it outlives the objects that link it to the chain.
