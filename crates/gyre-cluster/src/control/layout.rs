//! The initial placement, and the facts about it that later placement decisions use.

use std::collections::BTreeMap;

use gyre_dataflow::Grid;

use super::{ClusterView, NodeInfo, NodeState, PartitionPlacement, WorkerPlacement};
use crate::{ClusterConfig, NodeId};

/// The number of replicas of each log partition and of the metadata group.
pub(super) const REPLICA_COUNT: usize = 3;

/// The number of nodes that store each worker's checkpoint.
pub(super) const CHECKPOINT_COPY_COUNT: usize = 2;

/// The part of the placement that is fixed when the cluster is created.
#[derive(Clone, Debug)]
pub(super) struct Layout {
    grid: Grid,
    /// The node on which each worker was first placed.
    home_nodes: Vec<NodeId>,
    /// The most workers that any node was first given.
    pub nominal_worker_count: usize,
}

impl Layout {
    /// Assigns consecutive workers to the founders that are not spares.
    ///
    /// # Panics
    ///
    /// Panics if every founder is a spare.
    pub fn new(cluster: &ClusterConfig) -> Self {
        let founders = cluster.founders.iter();
        let active_nodes: Vec<_> = founders
            .filter(|node| !node.is_spare)
            .map(|node| node.id)
            .collect();
        assert!(
            !active_nodes.is_empty(),
            "all {} founders are spares",
            cluster.founders.len()
        );
        let worker_count = cluster.worker_count();
        let node_count = active_nodes.len().min(worker_count);
        Self {
            grid: cluster.grid.clone(),
            home_nodes: (0..worker_count)
                .map(|worker| active_nodes[worker * node_count / worker_count])
                .collect(),
            nominal_worker_count: worker_count.div_ceil(node_count),
        }
    }

    /// Returns the node on which `worker` was first placed.
    pub fn home_node(&self, worker: usize) -> NodeId {
        self.home_nodes[worker]
    }

    /// Returns the grid neighbors of `worker`.
    pub fn list_neighbors(&self, worker: usize) -> Vec<usize> {
        self.grid.neighbors(worker)
    }
}

/// Returns version 0 of the view, which every founder computes on its own.
///
/// A partition is led by the node of the worker that it feeds. Its other replicas and the worker's
/// second checkpoint copy lie on the nodes of grid neighbors, where replication shares packets with
/// the dataflow. The metadata group prefers nodes without workers.
///
/// Later views are stored as differences, so this function is part of the disk format.
pub fn build_initial_view(cluster: &ClusterConfig) -> ClusterView {
    let layout = Layout::new(cluster);
    let node_ids: Vec<_> = cluster.founders.iter().map(|node| node.id).collect();
    let mut replica_counts = vec![0; node_ids.len()];
    let mut checkpoint_counts = vec![0; node_ids.len()];
    let mut workers = Vec::new();
    let mut partitions = Vec::new();
    for worker in 0..cluster.worker_count() {
        let primary = layout.home_node(worker);
        let mut replicas = vec![primary];
        let neighbors = layout.list_neighbors(worker);
        let neighbor_nodes: Vec<_> = neighbors.iter().map(|&n| layout.home_node(n)).collect();
        while replicas.len() < REPLICA_COUNT.min(node_ids.len()) {
            let choose = |candidates: &[NodeId]| {
                let distance = |node: NodeId| {
                    (node.0 + node_ids.len() as u32 - primary.0) % node_ids.len() as u32
                };
                (candidates.iter().copied())
                    .filter(|node| !replicas.contains(node))
                    .min_by_key(|&node| (replica_counts[node.0 as usize], distance(node)))
            };
            let replica = choose(&neighbor_nodes).or_else(|| choose(&node_ids));
            let replica = replica.expect("replicas are fewer than founders");
            replica_counts[replica.0 as usize] += 1;
            replicas.push(replica);
        }
        // Whichever node takes the worker over then has both its checkpoint and its input.
        let backup = (replicas[1..].iter().copied())
            .min_by_key(|node| checkpoint_counts[node.0 as usize])
            .inspect(|node| checkpoint_counts[node.0 as usize] += 1);
        let checkpoint_holders = std::iter::once(primary).chain(backup).collect();
        workers.push(WorkerPlacement {
            primary,
            copy: None,
            checkpoint_holders,
        });
        partitions.push(PartitionPlacement {
            replicas,
            preferred_leader: primary,
        });
    }

    let mut metadata_replicas = node_ids.clone();
    metadata_replicas.sort_by_key(|node| layout.home_nodes.binary_search(node).is_ok());
    metadata_replicas.truncate(REPLICA_COUNT);

    let nodes: BTreeMap<_, _> = (cluster.founders.iter())
        .map(|node| {
            let info = NodeInfo::new(&node.peer_address, &node.http_address, node.is_spare);
            (node.id, info)
        })
        .collect();
    ClusterView {
        next_node_id: nodes.len() as u32,
        nodes,
        metadata_replicas,
        workers,
        partitions,
        ..ClusterView::default()
    }
}

impl NodeInfo {
    /// Describes a node that is up.
    pub(super) fn new(peer_address: &str, http_address: &str, is_spare: bool) -> Self {
        Self {
            peer_address: peer_address.to_owned(),
            http_address: http_address.to_owned(),
            state: NodeState::Up,
            is_spare,
            join_token: None,
            drained_incarnation: None,
        }
    }
}
