//! The initial placement, and the facts about it that later placement decisions use.

use std::collections::{BTreeMap, BTreeSet};

use gyre_dataflow::WorkerLayout;

use super::{ClusterView, Deployments, NodeInfo, NodeState, PartitionPlacement, WorkerPlacement};
use crate::input::PartitionAssignment;
use crate::{ClusterConfig, NodeId, Zone, interleave_zones};

/// The number of replicas of each log partition and of the metadata group.
pub const REPLICA_COUNT: usize = 3;

/// The number of nodes that store each worker's checkpoint.
pub const CHECKPOINT_COPY_COUNT: usize = 2;

/// The part of the placement that is fixed when a deployment is created.
#[derive(Clone, Debug)]
pub struct InitialPlacement {
    /// The worker groups.
    pub workers: WorkerLayout,
    /// The node on which each worker was first placed, and then that of each permanent copy.
    home_nodes: Vec<NodeId>,
    /// The zones of the initial members, by id.
    zones: Vec<Option<Zone>>,
    /// See [`ClusterConfig::copy_count`].
    pub copy_count: usize,
    /// The most instances that any node was first given.
    pub nominal_worker_count: usize,
    /// See [`ClusterConfig::has_dedicated_roles`].
    pub has_dedicated_roles: bool,
    /// Whether there is a [`ClusterConfig::planned_partition_count`].
    has_planned_partitions: bool,
}

impl InitialPlacement {
    /// Assigns consecutive workers to the initial members that are not spares.
    ///
    /// # Panics
    ///
    /// Panics if every initial member is a spare.
    pub fn new(cluster: &ClusterConfig) -> Self {
        let initial_members = cluster.initial_members.iter();
        let mut active_nodes: Vec<_> = initial_members
            .filter(|node| !node.is_spare)
            .map(|node| node.id)
            .collect();
        assert!(
            !active_nodes.is_empty(),
            "all {} initial members are spares",
            cluster.initial_members.len()
        );
        let instance_count = cluster.worker_count() * cluster.copy_count;
        let node_count = active_nodes.len().min(instance_count);
        let zones = Vec::from_iter(cluster.initial_members.iter().map(|node| node.zone.clone()));
        active_nodes.truncate(node_count);
        if cluster.copy_count > 1 {
            // The copies of a worker are half of this list apart.
            active_nodes.sort_by_key(|node| &zones[node.0 as usize]);
        }
        Self {
            zones,
            workers: cluster.worker_layout(),
            home_nodes: spread_instances(&active_nodes[..node_count], instance_count),
            copy_count: cluster.copy_count,
            nominal_worker_count: instance_count.div_ceil(node_count),
            has_dedicated_roles: cluster.has_dedicated_roles(),
            has_planned_partitions: cluster.planned_partition_count.is_some(),
        }
    }

    /// Returns the layout of the deployment that `view` describes.
    pub fn for_view(cluster: &ClusterConfig, view: &ClusterView) -> Self {
        Self::new(cluster).with_deployment(view)
    }

    /// Like [`Self::for_view`], given the layout of that deployment or of an earlier one.
    pub fn with_deployment(&self, view: &ClusterView) -> Self {
        let mut layout = self.clone();
        if let Some(deployment) = &view.deployments.current {
            layout.workers = deployment.layout.clone();
            layout.home_nodes.clone_from(&deployment.home_nodes);
            layout.copy_count = deployment.copy_count;
            layout.nominal_worker_count =
                layout.home_nodes.len().div_ceil(layout.count_home_nodes());
        }
        layout
    }

    /// Returns the number of nodes on which instances were first placed.
    pub fn count_home_nodes(&self) -> usize {
        self.home_nodes.chunk_by(PartialEq::eq).count()
    }

    /// Returns the node on which `worker` was first placed.
    pub fn home_node(&self, worker: usize) -> NodeId {
        self.home_nodes[worker]
    }

    /// Iterates over the nodes on which `worker` and its permanent copy were first placed.
    pub fn iterate_home_nodes(&self, worker: usize) -> impl Iterator<Item = NodeId> + use<> {
        std::iter::once(self.home_node(worker)).chain(self.get_copy_node(worker))
    }

    /// Returns the node on which the permanent copy of `worker` was first placed.
    fn get_copy_node(&self, worker: usize) -> Option<NodeId> {
        self.home_nodes
            .get(self.workers.worker_count() + worker)
            .copied()
    }

    fn get_zone(&self, initial_member: NodeId) -> Option<&Zone> {
        self.zones[initial_member.0 as usize].as_ref()
    }

    /// Returns how many of `others` are in the zone of `initial_member`.
    fn count_zone_peers(&self, initial_member: NodeId, others: &[NodeId]) -> usize {
        let zone = self.get_zone(initial_member);
        others
            .iter()
            .filter(|&&other| self.get_zone(other) == zone)
            .count()
    }

    /// Returns up to [`REPLICA_COUNT`] of the first `candidates`, in as many zones as possible.
    fn choose_replicas(&self, candidates: &[NodeId]) -> Vec<NodeId> {
        let mut replicas = Vec::new();
        for _ in 0..REPLICA_COUNT {
            let unused_nodes = candidates.iter().filter(|node| !replicas.contains(*node));
            replicas
                .extend(unused_nodes.min_by_key(|&&node| self.count_zone_peers(node, &replicas)));
        }
        replicas
    }

    /// Returns the storage of each worker, and the replicas of the metadata group.
    fn place_storage(&self) -> (Vec<WorkerStorage>, Vec<NodeId>) {
        let node_ids = Vec::from_iter((0..self.zones.len() as u32).map(NodeId));
        let (storage_nodes, compute_nodes): (Vec<_>, Vec<_>) =
            (node_ids.iter().copied()).partition(|node| !self.home_nodes.contains(node));
        let storage_nodes = interleave_zones(storage_nodes, |&node| self.get_zone(node));
        let storage = if self.has_dedicated_roles {
            place_on_storage_nodes(self, &storage_nodes, &compute_nodes)
        } else {
            place_on_neighbors(self, &node_ids)
        };
        let metadata_replicas = self.choose_replicas(&[storage_nodes, compute_nodes].concat());
        (storage, metadata_replicas)
    }

    /// Returns the replicas of `partition_count` partitions, leader first, given each worker's `storage`.
    fn place_partitions(
        &self,
        storage: &[WorkerStorage],
        partition_count: usize,
    ) -> Vec<Vec<NodeId>> {
        let assignment = PartitionAssignment {
            partition_count,
            base_worker_count: self.workers.base_worker_count(),
        };
        let readers = (0..partition_count).map(|partition| assignment.get_reader(partition));
        if self.has_dedicated_roles || !self.has_planned_partitions {
            return readers
                .map(|reader| storage[reader].replicas.clone())
                .collect();
        }
        // The reader's copy, or the node that would take it over, then has its input on the local disk.
        let list_holders = |reader: usize| {
            let second_node = self.get_copy_node(reader).or(storage[reader].backup);
            Vec::from_iter(std::iter::once(self.home_node(reader)).chain(second_node))
        };
        let mut replica_counts = vec![0; self.zones.len()];
        for node in readers.clone().flat_map(list_holders) {
            replica_counts[node.0 as usize] += 1;
        }
        let place_partition = |reader: usize| {
            let holders = list_holders(reader);
            let mut other_nodes = Vec::from_iter((0..self.zones.len() as u32).map(NodeId));
            other_nodes.rotate_left(holders[0].0 as usize);
            other_nodes.sort_by_cached_key(|node| {
                (
                    !self.home_nodes.contains(node),
                    replica_counts[node.0 as usize],
                )
            });
            let replicas = self.choose_replicas(&[&holders[..], &other_nodes].concat());
            for node in replicas.iter().filter(|node| !holders.contains(node)) {
                replica_counts[node.0 as usize] += 1;
            }
            replicas
        };
        readers.map(place_partition).collect()
    }

    /// Returns the most replicas of `partition_count` partitions that one node has in the initial
    /// view. `self` must describe the first deployment.
    pub fn count_max_replicas(&self, partition_count: usize) -> usize {
        let (storage, _) = self.place_storage();
        let mut counts = vec![0; self.zones.len()];
        for node in self.place_partitions(&storage, partition_count).concat() {
            counts[node.0 as usize] += 1;
        }
        counts.into_iter().max().unwrap_or(0)
    }

    /// Returns the grid neighbors of `worker`.
    pub fn list_neighbors(&self, worker: usize) -> Vec<usize> {
        self.workers.find_group(worker).list_neighbors(worker)
    }
}

/// Returns the node of each of `instance_count` instances. Each of `nodes` gets consecutive ones.
pub fn spread_instances(nodes: &[NodeId], instance_count: usize) -> Vec<NodeId> {
    (0..instance_count)
        .map(|instance| nodes[instance * nodes.len() / instance_count])
        .collect()
}

/// Returns version 0 of the view, which every initial member computes on its own.
///
/// Later views are stored as differences, so this function is part of the disk format.
pub fn build_initial_view(cluster: &ClusterConfig) -> ClusterView {
    let layout = InitialPlacement::new(cluster);
    let (storage, metadata_replicas) = layout.place_storage();
    let place_worker = |(worker, storage): (usize, &WorkerStorage)| {
        let (primary, copy) = (layout.home_node(worker), layout.get_copy_node(worker));
        WorkerPlacement {
            primary,
            copy,
            checkpoint_holders: std::iter::once(primary)
                .chain(copy.or(storage.backup))
                .collect(),
            successor: None,
            mirror: None,
        }
    };
    let workers = storage.iter().enumerate().map(place_worker).collect();
    let partitions = (layout
        .place_partitions(&storage, cluster.partition_count())
        .into_iter())
    .map(|replicas| PartitionPlacement {
        has_initial_input: false,
        preferred_leader: replicas[0],
        replicas,
    })
    .collect();
    let nodes: BTreeMap<_, _> = (cluster.initial_members.iter())
        .map(|node| {
            let info = NodeInfo::new(
                &node.peer_address,
                &node.http_address,
                node.is_spare,
                node.zone.clone(),
            );
            (node.id, info)
        })
        .collect();
    let deployments = Deployments {
        first_base_worker_count: (cluster.planned_partition_count)
            .map(|_| cluster.base_worker_count()),
        ..Deployments::default()
    };
    ClusterView {
        deployments: deployments.into(),
        next_node_id: nodes.len() as u32,
        nodes,
        metadata_replicas,
        workers,
        partitions,
        ..ClusterView::default()
    }
}

/// The nodes that store one worker's input and second checkpoint copy.
struct WorkerStorage {
    /// The replicas of the worker's partition, leader first.
    replicas: Vec<NodeId>,
    backup: Option<NodeId>,
}

/// Lets each worker's node lead its partition. The other replicas and the second checkpoint copy
/// lie on the nodes of grid neighbors, where replication shares packets with the dataflow.
fn place_on_neighbors(layout: &InitialPlacement, node_ids: &[NodeId]) -> Vec<WorkerStorage> {
    let node_count = node_ids.len() as u32;
    let mut replica_counts = vec![0; node_ids.len()];
    let mut checkpoint_counts = vec![0; node_ids.len()];
    let mut storage = Vec::new();
    for (worker, &primary) in (0..layout.workers.worker_count()).zip(&layout.home_nodes) {
        let mut replicas = vec![primary];
        let neighbors = layout.list_neighbors(worker);
        let neighbor_nodes: BTreeSet<_> = neighbors.iter().map(|&n| layout.home_node(n)).collect();
        while replicas.len() < REPLICA_COUNT.min(node_ids.len()) {
            let distance = |node: NodeId| (node.0 + node_count - primary.0) % node_count;
            let replica = (node_ids.iter().copied())
                .filter(|node| !replicas.contains(node))
                .min_by_key(|&node| {
                    (
                        layout.count_zone_peers(node, &replicas),
                        !neighbor_nodes.contains(&node),
                        replica_counts[node.0 as usize],
                        distance(node),
                    )
                });
            let replica = replica.expect("replicas are fewer than initial members");
            replica_counts[replica.0 as usize] += 1;
            replicas.push(replica);
        }
        // Whichever node takes the worker over then has both its checkpoint and its input.
        let backup = (replicas[1..].iter().copied())
            .min_by_key(|&node| {
                (
                    layout.count_zone_peers(node, &[primary]),
                    checkpoint_counts[node.0 as usize],
                )
            })
            .inspect(|node| checkpoint_counts[node.0 as usize] += 1);
        storage.push(WorkerStorage { replicas, backup });
    }
    storage
}

/// Spreads the partitions and the second checkpoint copies evenly over `storage_nodes`.
///
/// If there are enough of them, the first three hold only the metadata group, and the last ones
/// only the checkpoints of one compute node each. A checkpoint then delays no seal, and a node that
/// takes workers over has nothing else to give up. A partition's replicas are consecutive nodes,
/// so each node replicates with at most four others, unless zones require otherwise.
fn place_on_storage_nodes(
    layout: &InitialPlacement,
    storage_nodes: &[NodeId],
    compute_nodes: &[NodeId],
) -> Vec<WorkerStorage> {
    let base_node_count =
        compute_nodes.len() * layout.workers.base_worker_count() / layout.home_nodes.len();
    let min_log_node_count = REPLICA_COUNT.max(base_node_count / 2);
    let data_nodes = match storage_nodes.len() >= REPLICA_COUNT + min_log_node_count {
        true => &storage_nodes[REPLICA_COUNT..],
        false => storage_nodes,
    };
    let partition_count = layout.workers.base_worker_count();
    let (log_nodes, backup_nodes) =
        match data_nodes.len() >= compute_nodes.len() + min_log_node_count {
            // The copies hold the second checkpoints. Empty nodes replace a copy at the least cost.
            _ if layout.copy_count > 1 => {
                let count = (data_nodes.len() - data_nodes.len() / 8)
                    .min(2 * partition_count)
                    .max(REPLICA_COUNT);
                (&data_nodes[..count], data_nodes)
            }
            true => data_nodes.split_at(data_nodes.len() - compute_nodes.len()),
            false => (data_nodes, data_nodes),
        };
    let place_worker = |(worker, &home_node)| {
        let first_index = worker * log_nodes.len() / partition_count;
        let compute_index = compute_nodes.partition_point(|&node| node < home_node);
        let (earlier_nodes, later_nodes) = log_nodes.split_at(first_index % log_nodes.len());
        let backup_index = compute_index * backup_nodes.len() / compute_nodes.len();
        let backups = backup_nodes.iter().copied().cycle().skip(backup_index);
        WorkerStorage {
            replicas: layout.choose_replicas(&[later_nodes, earlier_nodes].concat()),
            backup: (backups.take(backup_nodes.len()))
                .min_by_key(|&node| layout.count_zone_peers(node, &[home_node])),
        }
    };
    ((0..layout.workers.worker_count()).zip(&layout.home_nodes))
        .map(place_worker)
        .collect()
}

impl NodeInfo {
    /// Describes a node that is up.
    pub fn new(peer_address: &str, http_address: &str, is_spare: bool, zone: Option<Zone>) -> Self {
        Self {
            peer_address: peer_address.to_owned(),
            http_address: http_address.to_owned(),
            state: NodeState::Up,
            is_spare,
            zone,
            join_token: None,
            drained_incarnation: None,
            has_changed_address: false,
            address_version: 0,
            unwitnessed_move: None,
            former_address: None,
            job_build: None,
        }
    }
}
