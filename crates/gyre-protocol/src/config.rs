//! The configuration that all nodes of a cluster share.

use std::fmt;
use std::net::SocketAddr;

use gyre_dataflow::{Grid, RegionLayout, WorkerLayout};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Zone};

/// Dedicated roles need this many nodes without workers: three replicas and one replacement.
const MIN_STORAGE_NODE_COUNT: usize = 4;

/// A random number that distinguishes a cluster from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A node's identity and addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// The node's id.
    pub id: NodeId,
    /// The `host:port` on which the node accepts connections from other nodes.
    pub peer_address: String,
    /// The `host:port` on which the node serves the HTTP API.
    pub http_address: String,
    /// Whether the node starts without workers, in order to take over those of a failed node.
    pub is_spare: bool,
    /// The node's failure domain.
    pub zone: Option<Zone>,
}

/// The facts that are fixed when a cluster is created.
///
/// The workers and the job are those of the first deployment. The current ones are in the
/// [view](crate::control::ClusterView::get_worker_layout).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// The cluster's id.
    pub cluster_id: ClusterId,
    /// The secret that keys the partitioning of records among workers.
    pub seed: u64,
    /// The arrangement of the workers of the base group.
    pub grid: Grid,
    /// The regions of the job that have worker groups of their own.
    #[serde(default)]
    pub regions: Vec<RegionLayout>,
    /// The number of instances of each worker that run permanently: 1 or 2.
    #[serde(default = "get_default_copy_count")]
    pub copy_count: usize,
    /// The number of log partitions of the backup from which the cluster was restored.
    #[serde(default)]
    pub restored_partition_count: Option<usize>,
    /// The number of log partitions that was chosen for a new log. Releases up to 0.3.0 had one per base worker.
    #[serde(default)]
    pub planned_partition_count: Option<usize>,
    /// Whether the layout was planned with the log on the workers' nodes, however many spares there are.
    #[serde(default)]
    pub has_mixed_roles: bool,
    /// Whether release 0.3.0 or a later one created the cluster. It determines how a backup is imported.
    #[serde(default, rename = "requires_file_owners")]
    pub is_from_release_0_3_or_later: bool,
    /// The job's name and the settings that determine its results.
    pub job_identity: Vec<(String, String)>,
    /// The initial members, in order of id from 0. They determine the first view.
    #[serde(rename = "founders")]
    pub initial_members: Vec<NodeDescriptor>,
}

fn get_default_copy_count() -> usize {
    1
}

impl ClusterConfig {
    /// Creates the configuration of a new cluster, with a random id and seed.
    ///
    /// # Panics
    ///
    /// Panics unless there is an initial member and a worker, and the initial members' ids count from 0.
    pub fn generate(
        initial_members: Vec<NodeDescriptor>,
        worker_count: usize,
        job_identity: Vec<(String, String)>,
    ) -> Self {
        assert!(
            !initial_members.is_empty() && worker_count > 0,
            "a cluster needs a node and a worker"
        );
        for (index, initial_member) in initial_members.iter().enumerate() {
            assert_eq!(
                initial_member.id.0 as usize, index,
                "initial member ids must count from 0"
            );
        }
        let active_count = initial_members
            .iter()
            .filter(|initial_member| !initial_member.is_spare)
            .count();
        let grid = Grid::for_workers(worker_count, worker_count / active_count);
        let (cluster_id, seed) = (ClusterId(rand::random()), rand::random());
        Self {
            cluster_id,
            seed,
            grid,
            regions: Vec::new(),
            copy_count: 1,
            restored_partition_count: None,
            planned_partition_count: None,
            has_mixed_roles: false,
            is_from_release_0_3_or_later: true,
            job_identity,
            initial_members,
        }
    }

    /// Replaces the worker groups of a cluster that has not been started.
    pub fn set_worker_layout(&mut self, layout: &WorkerLayout) {
        self.grid = layout.regions()[0].grid.clone();
        self.regions = layout.regions()[1..].to_vec();
    }

    /// Returns the worker groups.
    pub fn worker_layout(&self) -> WorkerLayout {
        WorkerLayout::new(self.grid.clone(), self.regions.clone())
    }

    /// Returns the number of logical workers in all groups.
    pub fn worker_count(&self) -> usize {
        self.worker_layout().worker_count()
    }

    /// Returns the number of workers that answer queries. They have the first indexes.
    pub fn base_worker_count(&self) -> usize {
        self.grid.worker_count()
    }

    /// Returns the number of log partitions.
    pub fn partition_count(&self) -> usize {
        self.restored_partition_count
            .or(self.planned_partition_count)
            .unwrap_or(self.grid.worker_count())
    }

    /// Returns the number of initial members that start without workers.
    pub fn count_spares(&self) -> usize {
        self.initial_members
            .iter()
            .filter(|node| node.is_spare)
            .count()
    }

    /// Returns whether the initial members without workers are numerous enough to store the log, the
    /// backup checkpoints and the metadata, so that the other nodes only compute.
    pub fn has_dedicated_roles(&self) -> bool {
        let spare_count = self.count_spares();
        let base_node_count = (self.initial_members.len() - spare_count) * self.base_worker_count()
            / (self.worker_count() * self.copy_count);
        !self.has_mixed_roles && spare_count >= Self::count_min_storage_nodes(base_node_count)
    }

    /// Returns the number of nodes without workers that [dedicated roles](Self::has_dedicated_roles)
    /// need if one copy of the base group takes `base_node_count` nodes.
    pub fn count_min_storage_nodes(base_node_count: usize) -> usize {
        MIN_STORAGE_NODE_COUNT.max(base_node_count / 2)
    }

    /// Returns whether the nodes share one machine, because they use loopback addresses.
    pub fn is_on_one_machine(&self) -> bool {
        let addresses = self.initial_members.iter().map(|node| &node.peer_address);
        (addresses.filter_map(|address| address.parse::<SocketAddr>().ok()))
            .any(|address| address.ip().is_loopback())
    }

    /// Returns the first job's identity with the format versions of another job's `identity`.
    pub fn replace_job_formats(&self, identity: &[(String, String)]) -> Vec<(String, String)> {
        let select_pair = |pair: &(String, String)| {
            let other = (identity.iter()).find(|(key, _)| *key == pair.0 && is_format_key(key));
            other.unwrap_or(pair).clone()
        };
        self.job_identity.iter().map(select_pair).collect()
    }

    /// Checks that a job with `identity` computes the same results as the cluster's.
    pub fn check_job_identity(&self, identity: &[(String, String)]) -> Result<(), JobMismatch> {
        check_same_job(&self.job_identity, identity)
    }
}

/// Checks that a job with `identity` computes the same results as one with `expected_identity`.
pub fn check_same_job(
    expected_identity: &[(String, String)],
    identity: &[(String, String)],
) -> Result<(), JobMismatch> {
    let get_value = |identity: &[(String, String)], key: &String| {
        let entry = identity.iter().find(|(other, _)| other == key);
        // Releases up to 0.3.0 had only that scale, so an identity omits it.
        let default = if key == "rank.scale" {
            "stepwise"
        } else {
            "unset"
        };
        entry.map_or(default, |(_, value)| value).to_owned()
    };
    let pairs = expected_identity.iter().chain(identity);
    // The operators that the library builds for a user's job may change with its format.
    let has_other_format = (pairs.clone()).any(|(key, _)| {
        is_format_key(key) && get_value(expected_identity, key) != get_value(identity, key)
    });
    let may_differ = |key: &str| is_format_key(key) || has_other_format && key == "operator_graph";
    for (key, _) in pairs.filter(|(key, _)| !may_differ(key)) {
        let (expected, actual) = (get_value(expected_identity, key), get_value(identity, key));
        if expected != actual {
            return Err(JobMismatch {
                key: key.clone(),
                expected,
                actual,
            });
        }
    }
    Ok(())
}

/// Returns whether `key` of a job's identity describes checkpoints and batches instead of results.
pub fn is_format_key(key: &str) -> bool {
    key.ends_with("_format_version")
}

/// A setting that determines results and differs from the stored one.
#[derive(Debug, thiserror::Error)]
#[error(
    "{key} is {actual}, but the cluster was created with {expected}; restore the job or its setting. `gyre deploy \
     --job` changes a setting, and `--upgrade` the binary"
)]
pub struct JobMismatch {
    /// The setting.
    pub key: String,
    /// The stored value.
    pub expected: String,
    /// The job's value.
    pub actual: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_format_is_accepted_and_may_have_other_operators() {
        let create_identity = |values: [u32; 3]| {
            let pairs = ["version", "result_format_version", "operator_graph"]
                .into_iter()
                .zip(values);
            Vec::from_iter(pairs.map(|(key, value)| (key.to_owned(), value.to_string())))
        };
        let cluster = ClusterConfig {
            job_identity: create_identity([1, 1, 1]),
            ..crate::testing::build_cluster(1, 0, 1)
        };
        let is_accepted = |values| cluster.check_job_identity(&create_identity(values)).is_ok();
        let outcomes = [[1, 2, 1], [1, 2, 2], [1, 1, 2], [2, 2, 1]].map(is_accepted);
        assert_eq!(outcomes, [true, true, false, false]);
    }
}
