# `blocked_on` was empty while a partition had no quorum

**Found by** the audit on real machines, and reproduced by an independent model tester. **Covers**
`known/j24-stopped-partition-has-empty-blocked-on`.

**Cause.** The status listed only workers that wait. Partition 0 runs the seal timer, so without it nothing is sealed, and no worker waits.

**Fix.** For a partition that cannot elect a leader, `blocked_on` has a `waiting_for_input` entry per replica that is down or may have an old
disk (`controller/stalled_partitions.rs`).

The stop after two empty disks is intended, because the third replica may lag. The operator continues from it by stopping one of the two nodes
and removing it with `--accept-data-loss`. If that replica lacks a complete epoch, the partition reports `input_lost` instead of serving.

**Elsewhere.** The status without a quorum listed only metadata replicas that are down, so two empty disks left it empty too. It lists all
replicas in that case.

**Tests.** `status_names_the_replicas_that_keep_a_partition_leaderless` and `status_names_the_metadata_replicas_if_two_have_empty_disks`.
