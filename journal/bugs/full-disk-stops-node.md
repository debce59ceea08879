# A full disk stopped its node

**Found by** independent model testers of recovery and of the environment. **Reproductions:** `recovery/full-disk-stops-node-at-mkdir`,
`outside/full-disk-mkdir-stops-node`, `outside/release-upgrade-fails-on-full-disk`.

A node with a full ext4 disk exited at a deployment or a drain, and again at each restart. So did the first start on a full directory of release 0.1.0.

| Write whose failure was fatal | Fix | Test, which failed without it |
|---|---|---|
| The directory of a generation or a worker | It is created with its first run, whose write is retried | `new_generation_does_not_stop_a_node_without_space_for_a_directory` |
| The archive marker, staged credentials | The next start repeats them. Staged credentials are used at once. | `full_disk_postpones_staged_credentials` |
| `history-id` | It is retried. Logs, views and runs hold the id themselves. | `history_id_is_stored_once_a_full_disk_has_space` |

A full simulated disk now refuses a new directory, as ext4 does. A file system without free inodes counts as having no free space.

**Cost:** a node that starts on a full disk runs without its missing owner files or archive marker until its next start.

**What remains:** a start still fails on a full disk if it must [create the data directory](first-start-on-full-disk.md) or the directories and files of the write-ahead logs, or move outdated data away.

The set-up of `log/drain-of-full-disk-never-finishes` no longer sees its status. `node_whose_replicas_are_out_of_space_is_drained` waits for the failed write itself.
An independent model tester of the disk fixes found that its first version passed on 0.2.0, since it drained while the replicas still counted as healthy.
Like the reproduction, it now keeps the disk full until a replica is unhealthy, or for 20 s, allows the drain 90 s and sends its batch once.
