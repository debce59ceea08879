# Owners for the files of 0.1.0 and 0.2.0

Release 0.3.0 named an owner in each log and checkpoint file, but a cluster from an earlier release had to accept files without one for good.
`open/03-foreign-log` gives an upgraded node the `log` directory of another cluster of 0.1.0, and the node trusted it. A migration ends that: after it,
a file without an owner is foreign.

| Option for segments and runs | Outcome |
|---|---|
| Copy each file behind a new header | The header grows, so every offset changes. The first start would rewrite the whole log. Not built. |
| List the old files and their hashes | It reads the whole log, and each later open would have to verify a hash. Not built. |
| Delete the old checkpoints | The upgrade would recompute all state. Not built. |
| **Replace the header by one of the same length** | Chosen. The shortest old header has 12 bytes, which hold a 4-byte tag and a 64-bit hash of the owner. A file costs one sector and one sync. |

A power loss can destroy the sector that is being written, and the first one also holds entries. So the new sectors go to a redo file first, 256 KiB at a time.
The write-ahead log is small, and is rotated twice with all of its records, once for each of its files. The test cuts the power after every write, sync and
rename of the migration of both stored clusters, and compares the resumed result with an uninterrupted one.

Three details were not in the plan:

- A write-ahead log of 0.3.0 holds a copy of each replica's last sector. For a segment below 4 KiB that includes the old header, which recovery would have put back.
- Rotating a corrupt write-ahead log would make its valid prefix look whole. The migration refuses such a log instead.
- Every cluster accepted a `view` file of 0.1.0, which names no cluster. It is now migrated too, and otherwise ignored.

The stored flag `requires_file_owners` remains as the record of which release created a cluster, because the imports of its backups and bundles depend on that.

`open/03-foreign-log` restarts all three nodes, and expects the other two to answer while the refused one stays down. That is a
[restart beside a down member](raft-restart.md), so they wait until its `log` directory has been emptied. `migrated_node_refuses_files_without_an_owner` tests the refusal.

## Full disks

The first version exited if the migration found the disk full, which `outside/release-upgrade-fails-on-full-disk` showed. The node now waits, and repeats the
migration every 2 s. Unlike 0.3.0, it serves nothing meanwhile: running on the old files would need the readers without an owner check again.
