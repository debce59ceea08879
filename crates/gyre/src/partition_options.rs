//! The option of `up` and `init` that sets the number of log partitions.

use anyhow::{Result, bail, ensure};
use gyre_protocol::ClusterConfig;

/// The most base workers for which one of them decodes the input.
const MAX_WORKERS_PER_PARTITION: usize = 4;
/// Beyond this rate, decoding a partition would make its worker the slowest of every epoch.
const MAX_SHARED_EVENTS_PER_SECOND: u64 = 100_000;
/// More partitions only add seals and Raft messages.
const MAX_PARTITIONS_PER_WORKER: usize = 16;

/// The size of a new log.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct PartitionOptions {
    /// The partitions of the input log. It cannot be changed later, so raise it if the cluster will grow
    /// [default: one per node of the base group, and at least one per 4 of its workers; one per worker
    /// at a high expected rate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    partitions: Option<u16>,
}

impl PartitionOptions {
    /// Sets the partitions of a new `cluster`, whose worker groups must be final, for `event_rate`
    /// events per second.
    pub fn configure_cluster(self, cluster: &mut ClusterConfig, event_rate: u64) -> Result<()> {
        if let Some(restored_count) = cluster.restored_partition_count {
            if self.describe_difference(cluster).is_some() {
                bail!(
                    "the backup has {restored_count} partitions, which a restore keeps; omit --partitions"
                );
            }
            return Ok(());
        }
        let partition_count = self
            .partitions
            .map_or_else(|| choose_default_count(cluster, event_rate), usize::from);
        let max_count = MAX_PARTITIONS_PER_WORKER * cluster.base_worker_count();
        ensure!(
            partition_count <= max_count,
            "--partitions {partition_count} exceeds {max_count}, which is {MAX_PARTITIONS_PER_WORKER} per worker of the base group"
        );
        cluster.planned_partition_count = Some(partition_count);
        Ok(())
    }

    /// Returns how `cluster` was created, if the option differs from that.
    pub fn describe_difference(self, cluster: &ClusterConfig) -> Option<String> {
        let stored_count = cluster.partition_count();
        (usize::from(self.partitions?) != stored_count)
            .then(|| format!("with --partitions {stored_count}"))
    }
}

fn choose_default_count(cluster: &ClusterConfig, event_rate: u64) -> usize {
    // On a single node a partition costs no message, so every worker decodes its own.
    if cluster.initial_members.len() == 1 {
        return cluster.base_worker_count();
    }
    let active_count = cluster.initial_members.len() - cluster.count_spares();
    let workers_per_node = (cluster.worker_count() * cluster.copy_count).div_ceil(active_count);
    let shared_count = (cluster.base_worker_count())
        .div_ceil(workers_per_node.clamp(1, MAX_WORKERS_PER_PARTITION));
    match event_rate / shared_count as u64 > MAX_SHARED_EVENTS_PER_SECOND {
        true => cluster.base_worker_count(),
        false => shared_count,
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::testing::build_cluster;

    use super::*;

    #[test]
    fn every_base_worker_gets_a_partition_only_at_a_high_rate() {
        let cluster = build_cluster(4, 0, 16);
        let counts = [0, 400_000, 1_500_000].map(|rate| choose_default_count(&cluster, rate));
        assert_eq!(counts, [4, 4, 16]);
    }
}
