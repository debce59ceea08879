# An outdated copy of the bucket became the archive

Found by an independent model tester. Reproduction: `copy-of-bucket-splits-archive`.

**Symptom.** `archive_url` was set to a copy that lacked one partition's last object. Another partition uploaded there, so neither prefix had all input. An upgrade with a wrong URL could do the same.

**Cause.** A node bound the store after checking only the partitions that it led. Its majority also counted data directories, so a wiped or removed node counted again.

**Fix.** The node asks the leader of every partition for its head and its replacement, and the store must have them all (`gyre-input/src/archive/binding.rs`). A leader answers with a confirmed
leadership, and only once it has adopted the URL, so no later object can go to the former one. Votes are named by node id, and only members' count.

A restart of most nodes with the copy's endpoint needed no new id, and split the archive too. So each process repeats the check before it changes the store or confirms an upload. Without the latter,
a node that had moved while the copy was current could upload with the confirmations of those that refuse it.

**Rejected.** Each leader could check its own partitions and store a note, which needs no messages. One leader with a wrong endpoint would then stop all uploads.

**Tests.** `copy_that_lacks_an_object_of_any_partition_gets_no_upload` and `outdated_copy_gets_no_upload_even_if_all_nodes_have_its_endpoint` (end to end), `copy_from_before_an_erasure_gets_no_id` and `wiped_node_votes_once_and_removed_node_not_at_all`.

**Cost.** Each process that uses the archive asks every partition's leader, and sends up to two GETs per partition. Until a lost newest object of one partition is replaced, restarted nodes upload for none.

**Remaining.** A host name that moves to an outdated copy while the nodes run is not detected, and neither is an object whose commit was under way during the checks of most nodes.
