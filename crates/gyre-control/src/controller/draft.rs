//! The next view while it is being planned, with the load of every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::{
    ClusterView, DiskFault, InitialPlacement, InstanceReport, NodeReport, NodeState, REPLICA_COUNT,
};
use gyre_protocol::{Epoch, NodeId, Settings, WorkerId};

use super::LeaderState;
use super::health::scores::compute_median;
use super::observations::Observations;
use super::placement::zones::ZoneMap;

/// A node that writes or copies a checkpoint at a lower rate is considered defective.
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 5 << 20;

/// A checkpoint copy costs its node about as much as this many log replicas.
const REPLICAS_PER_CHECKPOINT: usize = 4;

/// Dedicated roles are enforced while at least one live node in this many is up and runs no worker.
const MAX_NODES_PER_STORAGE_NODE: usize = 6;

/// A smaller difference in the reference time can be noise.
const MIN_NOTABLE_SLOWDOWN: f32 = 1.5;

/// How much is placed on one node, by all running deployments.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeLoad {
    pub primary_count: usize,
    pub copy_count: usize,
    pub checkpoint_count: usize,
    pub replica_count: usize,
}

impl NodeLoad {
    pub fn instance_count(self) -> usize {
        self.primary_count + self.copy_count
    }
}

/// The inputs and the output of one planning step.
pub(super) struct Draft<'a> {
    /// The next view. It starts as a copy of the committed one.
    pub view: ClusterView,
    pub state: &'a LeaderState<'a>,
    pub layout: &'a InitialPlacement,
    pub settings: &'a Settings,
    pub observations: &'a Observations,
    /// The number of sealed but incomplete epochs.
    pub backlog_epoch_count: u64,
    /// The time since a worker was last loading, recovering or moving.
    pub steady_time: Duration,
    /// Whether the job is still working off the backlog from that time.
    pub is_catching_up: bool,
    loads: BTreeMap<NodeId, NodeLoad>,
    /// Whether the cluster has dedicated roles, and enough storage nodes are left to keep them.
    pub enforces_roles: bool,
    pub zones: ZoneMap<'a>,
    /// The node to which rebalancing is moving the permanent copy of a worker, by worker.
    pub move_targets: BTreeMap<usize, NodeId>,
    /// The workers whose permanent copy is down, and gets no successor yet.
    pub delayed_repairs: BTreeSet<usize>,
    /// The reference time of the median worker's node, or 0 if none is known.
    median_reference_seconds: f32,
}

impl<'a> Draft<'a> {
    pub fn new(
        state: &'a LeaderState<'a>,
        layout: &'a InitialPlacement,
        settings: &'a Settings,
        observations: &'a Observations,
    ) -> Self {
        let view = state.view;
        let reference_times = (view.workers.iter())
            .filter_map(|worker| observations.get_reference_time(worker.primary));
        let mut draft = Self {
            view: view.clone(),
            state,
            layout,
            settings,
            observations,
            backlog_epoch_count: observations.get_median_backlog(state.now),
            steady_time: Duration::ZERO,
            is_catching_up: false,
            loads: BTreeMap::new(),
            enforces_roles: false,
            zones: ZoneMap::new(view),
            move_targets: BTreeMap::new(),
            delayed_repairs: BTreeSet::new(),
            median_reference_seconds: compute_median(
                reference_times.map(|time| time.as_secs_f32()),
            ),
        };
        for worker in view.iterate_placements() {
            draft.get_load_mut(worker.primary).primary_count += 1;
            for copy in worker.instances().skip(1) {
                draft.get_load_mut(copy).copy_count += 1;
            }
            for &holder in &worker.checkpoint_holders {
                draft.get_load_mut(holder).checkpoint_count += 1;
            }
        }
        for &replica in view
            .partitions
            .iter()
            .flat_map(|partition| &partition.replicas)
        {
            draft.get_load_mut(replica).replica_count += 1;
        }
        let live_nodes = view.nodes.keys().filter(|&&node| view.is_live(node));
        let storage_count = (live_nodes.clone())
            .filter(|&&node| view.is_up(node) && draft.get_load(node).instance_count() == 0)
            .count();
        draft.enforces_roles = layout.has_dedicated_roles
            && storage_count >= REPLICA_COUNT.max(live_nodes.count() / MAX_NODES_PER_STORAGE_NODE);
        draft
    }

    /// Copies the builds and the changed addresses from the nodes' reports into the view.
    pub fn update_member_details(&mut self) {
        let witness_count = self.view.nodes.len().div_ceil(2);
        for (&node, info) in &mut self.view.nodes {
            let Some(report) = self.observations.get_last_report(node) else {
                continue;
            };
            info.job_build.clone_from(&report.job_build);
            if let Some(descriptor) = &report.changed_descriptor {
                let address =
                    std::mem::replace(&mut info.peer_address, descriptor.peer_address.clone());
                if address != info.peer_address {
                    info.address_version = self.view.version + 1;
                    info.unwitnessed_move = Some((address, witness_count));
                    info.former_address = None;
                }
                info.http_address.clone_from(&descriptor.http_address);
                info.has_changed_address = true;
            }
        }
        self.confirm_moves();
    }

    /// Sets the `former_address` of each node whose move has its witnesses among the running members.
    fn confirm_moves(&mut self) {
        if (self.view.nodes.values()).all(|info| info.unwitnessed_move.is_none()) {
            return;
        }
        let reports = self.observations.list_reports(self.state.now);
        let witnesses = reports.filter(|report| report.changed_descriptor.is_none());
        let mut versions = Vec::from_iter(
            witnesses.filter_map(|report| Some(self.view.nodes.get(&report.node)?.address_version)),
        );
        versions.sort_unstable();
        for info in self.view.nodes.values_mut() {
            let witness_count = versions.partition_point(|&version| version < info.address_version);
            let witnessed_move =
                (info.unwitnessed_move).take_if(|(_, count)| *count <= witness_count);
            if let Some((address, _)) = witnessed_move {
                info.former_address = Some((address, info.address_version));
            }
        }
    }

    /// Returns whether `node` is live and has the binary of the workers.
    pub fn is_usable_host(&self, node: NodeId) -> bool {
        self.view.is_live(node) && self.view.can_run_workers(node)
    }

    /// Returns whether healthy compute and storage nodes may trade roles to shorten the rounds.
    pub fn may_choose_compute_nodes(&self) -> bool {
        self.layout.has_dedicated_roles && self.settings.move_stragglers
    }

    /// Returns whether epoch 0 is still open.
    pub fn is_awaiting_first_seal(&self) -> bool {
        let reports = self.observations.list_reports(self.state.now);
        self.state.complete_epoch.is_none()
            && reports.filter_map(|report| report.open_epoch).max() == Some(0)
    }

    /// Returns whether every worker runs twice, and not only during a move.
    pub fn has_permanent_copies(&self) -> bool {
        self.layout.copy_count > 1
    }

    /// Returns whether `node` should hold nothing but its workers and their checkpoints.
    pub fn is_compute_only(&self, node: NodeId) -> bool {
        self.enforces_roles && self.get_load(node).instance_count() > 0
    }

    /// Orders the nodes of a cluster with dedicated roles by how well they can take more data.
    pub fn get_storage_cost(&self, node: NodeId) -> impl Ord + use<> {
        let load = self.get_load(node);
        (
            self.is_compute_only(node),
            self.view.metadata_replicas.contains(&node),
            load.replica_count + load.checkpoint_count * REPLICAS_PER_CHECKPOINT,
        )
    }

    /// Returns how many times as long as the median worker's node `node` takes for the reference
    /// computation, or 1 if that is unknown.
    pub fn get_slowdown(&self, node: NodeId) -> f32 {
        let time = self.observations.get_reference_time(node);
        time.filter(|_| self.median_reference_seconds > 0.0)
            .map_or(1.0, |time| {
                time.as_secs_f32() / self.median_reference_seconds
            })
    }

    /// Returns whether `node` is known to be slow enough to explain a straggler.
    pub fn is_measured_slow(&self, node: NodeId) -> bool {
        self.get_slowdown(node) >= MIN_NOTABLE_SLOWDOWN
    }

    /// Returns the last report of `node` unless it is stale.
    pub fn get_report(&self, node: NodeId) -> Option<&'a NodeReport> {
        self.observations.get_report(self.state.now, node)
    }

    /// Returns whether `node` reports a failed or full disk, or a stuck worker.
    pub fn is_impaired(&self, node: NodeId) -> bool {
        self.has_unusable_disk(node)
            || self
                .get_report(node)
                .is_some_and(|report| !report.stuck_workers.is_empty())
    }

    /// Returns whether `node` reports a failed or full disk.
    pub fn has_unusable_disk(&self, node: NodeId) -> bool {
        (self.get_report(node)).is_some_and(|it| it.is_disk_full || it.disk_fault.is_some())
    }

    /// Returns the disk fault that `node` reports, once the node is slow or draining. A brief or
    /// shared fault leaves the node up.
    pub fn get_confirmed_disk_fault(&self, node: NodeId) -> Option<DiskFault> {
        self.get_report(node)?
            .disk_fault
            .filter(|_| !self.view.is_up(node))
    }

    /// Returns whether `node` has only its reserves left, so that a log replica on it
    /// would refuse input.
    pub fn is_short_of_disk_space(&self, node: NodeId) -> bool {
        (self.get_report(node).and_then(|it| it.disk)).is_some_and(|it| it.usable_bytes == 0)
    }

    /// Returns whether some instance has retained batches that fit on no disk.
    pub fn is_batch_space_short(&self) -> bool {
        (0..self.view.workers.len())
            .flat_map(|worker| self.iterate_instances(worker))
            .any(|(_, instance)| instance.unspilled_batch_bytes > 0)
    }

    /// Returns whether the job is far behind its input, so that optional copying should wait.
    pub fn is_backlogged(&self) -> bool {
        self.backlog_epoch_count * 4 >= self.settings.max_epochs_in_flight as u64 * 3
    }

    pub fn get_load(&self, node: NodeId) -> NodeLoad {
        self.loads.get(&node).copied().unwrap_or_default()
    }

    pub fn get_load_mut(&mut self, node: NodeId) -> &mut NodeLoad {
        self.loads.entry(node).or_default()
    }

    pub fn get_state(&self, node: NodeId) -> NodeState {
        self.view.nodes[&node].state
    }

    /// Changes the state of `node` and logs `reason`.
    pub fn set_state(&mut self, node: NodeId, state: NodeState, reason: &str) {
        tracing::info!(%node, ?state, reason, "changing the state of a node");
        self.view
            .nodes
            .get_mut(&node)
            .expect("node is a member")
            .state = state;
    }

    /// Returns whether `node` gets workers only from a failed, slow or overloaded node. With
    /// dedicated roles that holds for every initial member, so no worker moves back to a node that returns.
    pub fn is_spare(&self, node: NodeId) -> bool {
        let info = &self.view.nodes[&node];
        info.is_spare || (self.layout.has_dedicated_roles && info.join_token.is_none())
    }

    /// Returns whether `node` cannot return, because it was removed or its machine rejoined.
    pub fn is_gone(&self, node: NodeId) -> bool {
        let info = &self.view.nodes[&node];
        let mut later_nodes = self.view.nodes.range(node..).skip(1);
        match info.state {
            NodeState::Removed => true,
            NodeState::Down => {
                !info.has_changed_address
                    && later_nodes.any(|(_, later)| {
                        later.peer_address == info.peer_address && !later.has_changed_address
                    })
            }
            _ => false,
        }
    }

    /// Sets the successor of the copy of `worker`, updates the loads, and returns the previous one.
    pub fn replace_successor(
        &mut self,
        worker: usize,
        successor: Option<NodeId>,
    ) -> Option<NodeId> {
        if let Some(successor) = successor {
            self.get_load_mut(successor).copy_count += 1;
        }
        let previous = std::mem::replace(&mut self.view.workers[worker].successor, successor)?;
        self.get_load_mut(previous).copy_count -= 1;
        Some(previous)
    }

    /// Makes `primary` and `copy` the only instances of `worker`, and updates the loads.
    pub fn place_worker(&mut self, worker: usize, primary: NodeId, copy: Option<NodeId>) {
        tracing::info!(worker, %primary, ?copy, "placing a worker");
        self.replace_successor(worker, None);
        let placement = &mut self.view.workers[worker];
        let previous_primary = std::mem::replace(&mut placement.primary, primary);
        let previous_copy = std::mem::replace(&mut placement.copy, copy);
        self.get_load_mut(previous_primary).primary_count -= 1;
        self.get_load_mut(primary).primary_count += 1;
        if let Some(previous_copy) = previous_copy {
            self.get_load_mut(previous_copy).copy_count -= 1;
        }
        if let Some(copy) = copy {
            self.get_load_mut(copy).copy_count += 1;
        }
    }

    /// Exchanges the workers and checkpoints of two nodes that hold no data yet.
    pub fn swap_nodes(&mut self, first: NodeId, second: NodeId) {
        for placement in &mut self.view.workers {
            let nodes = [&mut placement.primary]
                .into_iter()
                .chain(&mut placement.copy);
            for node in nodes.chain(&mut placement.checkpoint_holders) {
                if *node == first {
                    *node = second;
                } else if *node == second {
                    *node = first;
                }
            }
        }
        for (node, load) in [
            (first, self.get_load(second)),
            (second, self.get_load(first)),
        ] {
            let replica_count = self.get_load(node).replica_count;
            *self.get_load_mut(node) = NodeLoad {
                replica_count,
                ..load
            };
        }
    }

    /// Lists `node` as the first checkpoint holder of `worker`, which makes it the successor.
    pub fn prefer_holder(&mut self, worker: usize, node: NodeId) {
        let holders = &mut self.view.workers[worker].checkpoint_holders;
        let is_new = !holders.contains(&node);
        holders.retain(|&holder| holder != node);
        holders.insert(0, node);
        self.get_load_mut(node).checkpoint_count += usize::from(is_new);
    }

    /// Removes the checkpoint holders of `worker` that run no instance of it. The checkpoint planner
    /// lists them again while the committed checkpoint has too few other holders.
    pub fn release_successors(&mut self, worker: usize) {
        let placement = &mut self.view.workers[worker];
        let hosts = Vec::from_iter(placement.instances());
        for node in (placement.checkpoint_holders).extract_if(.., |node| !hosts.contains(node)) {
            self.loads.entry(node).or_default().checkpoint_count -= 1;
        }
    }

    /// Iterates over the nodes that could take workers without giving up a worker or a log.
    pub fn iterate_idle_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.view.nodes.keys().copied().filter(|node| {
            let load = self.get_load(*node);
            self.view.is_up(*node)
                && self.view.can_run_workers(*node)
                && load.instance_count() + load.replica_count == 0
                && !self.view.metadata_replicas.contains(node)
        })
    }

    /// Iterates over the instances of `worker` that live nodes have reported.
    pub fn iterate_instances(
        &self,
        worker: usize,
    ) -> impl Iterator<Item = (NodeId, &'a InstanceReport)> {
        (self.view.workers[worker].instances())
            .filter(|&node| self.view.is_live(node))
            .filter_map(move |node| Some((node, self.get_instance(node, worker)?)))
    }

    /// Iterates over those of them that all receivers subscribe to, unlike the target of a move.
    pub fn iterate_permanent_instances(
        &self,
        worker: usize,
    ) -> impl Iterator<Item = (NodeId, &'a InstanceReport)> {
        let placement = &self.view.workers[worker];
        (self.iterate_instances(worker)).filter(move |&(node, _)| {
            node == placement.primary
                || (self.has_permanent_copies() && placement.copy == Some(node))
        })
    }

    /// Returns whether the instance of `worker` on `node` keeps up, and can continue to.
    pub fn is_healthy(&self, node: NodeId, worker: usize) -> bool {
        self.view.is_live(node) && self.is_caught_up(node, worker) && !self.is_impaired(node)
    }

    /// Returns whether a node other than `node` runs a healthy instance of `worker`.
    pub fn has_healthy_twin(&self, node: NodeId, worker: usize) -> bool {
        (self.view.workers[worker].instances())
            .any(|twin| twin != node && self.is_healthy(twin, worker))
    }

    /// Returns the reported state of the instance of `worker` on `node`.
    pub fn get_instance(&self, node: NodeId, worker: usize) -> Option<&'a InstanceReport> {
        self.observations
            .get_instance(self.state.now, &self.view, node, worker)
    }

    /// Returns whether the instance of `worker` on `node` has retired an epoch within `timeout`.
    pub fn has_advanced(&self, node: NodeId, worker: usize, timeout: Duration) -> bool {
        let id = WorkerId {
            generation: self.view.generation,
            index: worker,
        };
        (self.observations.get_progress_time(node, id))
            .is_some_and(|time| self.state.now - time < timeout)
    }

    pub fn is_caught_up(&self, node: NodeId, worker: usize) -> bool {
        // A candidate waits at the end of a pass for a checkpoint, which may need a move to finish.
        let end_epoch = self.view.get_stop_epoch();
        self.get_instance(node, worker).is_some_and(|instance| {
            instance.is_caught_up || (end_epoch.is_some() && instance.retired_epoch >= end_epoch)
        })
    }

    /// Returns whether `node` has reported storing the checkpoint of `worker` at `epoch`.
    pub fn stores_checkpoint(&self, node: NodeId, worker: usize, epoch: Epoch) -> bool {
        let stored = self.observations.get_checkpoints(&self.view, node, worker);
        stored.is_some_and(|stored| stored.epochs.contains(&epoch))
    }

    /// Returns the size of the checkpoints of `worker`, or 0 if no holder has reported any.
    pub fn get_checkpoint_bytes(&self, worker: usize) -> u64 {
        (self.view.workers[worker].checkpoint_holders.iter())
            .filter_map(|&holder| {
                self.observations
                    .get_checkpoints(&self.view, holder, worker)
            })
            .map(|stored| stored.byte_count)
            .max()
            .unwrap_or(0)
    }

    /// Returns the longest time that a healthy node takes to copy the checkpoints of `worker`.
    pub fn get_max_transfer_time(&self, worker: usize) -> Duration {
        Duration::from_secs(self.get_checkpoint_bytes(worker) / MIN_TRANSFER_BYTES_PER_SECOND)
    }

    /// Returns whether no worker is recovering or moving, other than behind a second copy.
    pub fn is_steady(&self) -> bool {
        (self.view.workers.iter().enumerate()).all(|(worker, placement)| {
            (placement.copy.is_none() || self.has_permanent_copies())
                && (self.iterate_instances(worker)).any(|(_, instance)| instance.is_caught_up)
        })
    }

    /// Returns the nodes that run the grid neighbors of `worker`.
    pub fn list_neighbor_nodes(&self, worker: usize) -> Vec<NodeId> {
        let neighbors = self.layout.list_neighbors(worker).into_iter();
        neighbors
            .map(|neighbor| self.view.workers[neighbor].primary)
            .collect()
    }

    /// Like [`Self::choose_live_host`], but only among the nodes that are up.
    pub fn choose_up_host<Cost: Ord>(
        &self,
        excluded: &[NodeId],
        get_cost: impl Fn(NodeId) -> Cost,
    ) -> Option<NodeId> {
        self.choose_live_host(excluded, get_cost)
            .filter(|&node| self.view.is_up(node))
    }

    /// Like [`Self::choose_live_node`], but only among the nodes with the binary of the workers.
    pub fn choose_live_host<Cost: Ord>(
        &self,
        excluded: &[NodeId],
        get_cost: impl Fn(NodeId) -> Cost,
    ) -> Option<NodeId> {
        let mut excluded = excluded.to_vec();
        excluded.extend((self.view.nodes.keys()).filter(|&&it| !self.view.can_run_workers(it)));
        self.choose_live_node(&excluded, get_cost)
    }

    /// Returns the node with the smallest `get_cost` among those that are up and not `excluded`. It
    /// falls back to a slow node, then to a draining one, and then to one with an unusable disk.
    ///
    /// A node that the leader is probing without an answer, or that is short of memory or disk
    /// space, comes last within its class.
    pub fn choose_live_node<Cost: Ord>(
        &self,
        excluded: &[NodeId],
        get_cost: impl Fn(NodeId) -> Cost,
    ) -> Option<NodeId> {
        (self.view.nodes.iter())
            .filter(|(node, info)| info.state.is_live() && !excluded.contains(node))
            .min_by_key(|&(&node, info)| {
                let class = (
                    self.has_unusable_disk(node),
                    info.state == NodeState::Draining,
                    info.state == NodeState::Slow,
                );
                let is_suspect = self.state.monitor.is_unreachable(self.state.now, node);
                let memory = self
                    .observations
                    .get_last_report(node)
                    .and_then(|report| report.memory);
                let is_full =
                    memory.is_some_and(|usage| usage.resident_bytes >= usage.threshold_bytes());
                (
                    class,
                    is_suspect,
                    is_full,
                    self.is_short_of_disk_space(node),
                    get_cost(node),
                )
            })
            .map(|(&node, _)| node)
    }
}
