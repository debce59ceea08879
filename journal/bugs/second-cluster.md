# A node with an empty or old disk formed a second cluster

**Found by** independent model testers of the known issues (J1, J2) and of backups.

**Reproductions:** `known/j01-wiped-founder-forms-second-cluster`, `known/j02a-old-sole-member-disk-forks-log`, `known/j02b-forked-log-merges-silently`,
`backup/reimport-forms-second-cluster`, `backup/reimport-hides-empty-majority`.

## Symptoms and causes

A node acknowledged input that the real cluster never got, and announced old epochs with other results.

1. Three seconds of silence were taken for a first start, or for proof that a sole member still was one.
2. A sole member's fork has the same terms and indexes as the real log, so Raft merged the two after a restart.
3. An empty disk of a restored cluster imports the backup again. "Blank" was defined by the log's length, so no guard applied, and all imports
   shared one history id.

## Fix

1. Starting without others needs an *activation*: a file that names its own inode and birth time. `gyre init` writes it, the first start moves it
   to the data directory, and `gyre node --activate` writes it explicitly. That option exits, so it cannot stay in a service's command line. Without an
   activation, several initial members found a cluster only if all report an empty disk, and a sole member waits. Copying a bundle to several hosts
   therefore needs no new step.
2. A sole metadata replica hides unknown members from all services but Control. When it meets one while starting, it moves its logs, checkpoints
   and view away and restarts as an empty node. Discarding single Raft logs would have kept the fork's checkpoints and sealed epochs.
3. A log is blank until a leader has written to it, which its term shows. The first leader of an imported log draws the history id.

Applying `--existing-cluster` to a sole member was rejected: the manual tells operators to keep that option, so their single node would not restart.

## Tests

`sole_initial_member_without_activation_waits_for_its_cluster`, `nodes_without_activation_found_a_cluster_only_if_every_disk_is_empty`,
`bundle_activates_one_data_directory_and_a_copy_activates_none`, `fork_of_a_sole_member_is_discarded_after_its_restart` and `imported_log_counts_as_blank`.

The set-up of `known/j02b-forked-log-merges-silently` needs the restored node to acknowledge a batch alone, which it refuses. The end-to-end test
`restored_sole_member_needs_activation_and_its_fork_never_replaces_the_log` replaces it: it forces the fork with `--activate`, and compares the log and
every summary on all nodes. The script passes too with that one step added.

## Cost and limits

A one-host cluster needs `--activate` after its bundle or data directory has been copied. With copied bundles, a new cluster waits for all of its hosts.

A block-level image of a sole member, with its bundle, is identical to the original, so no local rule can tell it from a restart. It still forks if
it is cut off, but the fork never merges. A grown cluster's initial members that all lose their disks and `growth` records while cut off still found a second cluster,
unless they run with `--existing-cluster`. Closing that would take an explicit activation of every new cluster.
