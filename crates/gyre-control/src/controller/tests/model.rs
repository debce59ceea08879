//! A model of nodes that converge to the view, for driving the controller without any service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, ClusterStatus, ClusterView, ControlError, DiskFault, DiskSpeed, InitialPlacement,
    InstanceReport, MemoryUsage, NodeReport, PartitionReport, RebuildReport, Redundancy,
    StoredCheckpoints, ViewDelta, WaitCause, WorkerLoad, WorkerWait, build_initial_view,
};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{ClusterConfig, DiskForecast, DiskUsage, Epoch, Instant, NodeId, Settings};

use crate::controller::{Controller, LeaderState};
use crate::peer_monitor::PeerMonitor;

/// One step of the model is one epoch.
const STEP: Duration = Duration::from_millis(100);
const EPOCHS_PER_CHECKPOINT: Epoch = 30;
const RESTORE_TIME: Duration = Duration::from_millis(500);

type StoredEpochs = BTreeMap<(NodeId, usize), BTreeSet<Epoch>>;

pub struct Model {
    pub view: ClusterView,
    pub now: Instant,
    pub leader: NodeId,
    pub complete_epoch: Option<Epoch>,
    /// Nodes that neither report nor answer.
    pub stopped_nodes: BTreeSet<NodeId>,
    pub broken_links: Vec<(NodeId, NodeId)>,
    /// A running node whose reports do not reach the leader.
    pub silent_node: Option<NodeId>,
    /// Nodes whose workers take five times as long per record.
    pub slow_nodes: BTreeSet<NodeId>,
    /// A worker that takes five times as long wherever it runs, with this factor on its records.
    pub heavy_worker: Option<(usize, f32)>,
    /// Nodes whose instances never finish restoring.
    pub stuck_nodes: BTreeSet<NodeId>,
    /// Nodes whose instances have fallen behind, with the epoch at which they stand.
    pub lagging_nodes: BTreeMap<NodeId, Epoch>,
    /// The time that a new holder takes to fetch a whole checkpoint.
    pub transfer_time: Duration,
    /// When each holder has fetched it, by node and worker.
    stored_from: BTreeMap<(NodeId, usize), Instant>,
    /// The worker, the one that it waits for and the fraction of the time.
    pub wait_fractions: Vec<(usize, usize, f32)>,
    /// A node that stores no new checkpoints.
    pub stalled_store: Option<NodeId>,
    /// Nodes whose workers wait for their checkpoints to be saved.
    pub full_disk_nodes: BTreeSet<NodeId>,
    /// Whether those nodes have been full for long enough to report it.
    pub reports_full_disks: bool,
    pub disk_faults: BTreeMap<NodeId, DiskFault>,
    /// Nodes with less than `min_free_disk_bytes` of free space.
    pub short_disk_nodes: BTreeSet<NodeId>,
    /// The size of every log replica.
    pub replica_bytes: u64,
    /// The time that a node keeps a replica after it is placed elsewhere.
    pub replica_deletion_delay: Duration,
    /// When each stored replica is deleted unless it stays placed, by node and partition.
    replica_deletion_times: BTreeMap<(NodeId, usize), Instant>,
    /// The space for replicas and input, by node, if it is limited.
    pub log_capacities: BTreeMap<NodeId, u64>,
    pub snapshot_bytes_per_replica: u64,
    /// The voter that stays a member while a learner has no space, and that learner, by partition.
    pub stopped_copies: BTreeMap<usize, [NodeId; 2]>,
    /// Running nodes whose replicas cannot write.
    pub unhealthy_replica_nodes: BTreeSet<NodeId>,
    /// Nodes that store at most one more checkpoint of each worker per this many steps.
    pub store_step_counts: BTreeMap<NodeId, u64>,
    /// The time from the start of an instance until it runs.
    pub restore_time: Duration,
    /// How far the reports of running instances trail the complete epoch.
    pub retired_epoch_lag: u64,
    /// The instances whose threads are stuck.
    pub stuck_threads: BTreeSet<(NodeId, usize)>,
    /// The time for which a step has not returned, by node.
    pub long_step_times: BTreeMap<NodeId, Duration>,
    pub checkpoint_bytes: u64,
    /// The same for the workers outside the base group, if it differs.
    pub region_checkpoint_bytes: Option<u64>,
    pub backlog_epoch_count: u64,
    /// Why the job refuses input, by worker.
    pub refusal_reasons: BTreeMap<usize, String>,
    /// The memory by node.
    pub resident_bytes: BTreeMap<NodeId, u64>,
    /// The memory limits that differ from 1,000 MiB, by node.
    pub limit_bytes: BTreeMap<NodeId, u64>,
    /// The allocations that wait for memory, by node.
    pub awaited_bytes: BTreeMap<NodeId, u64>,
    /// The unprocessed events on each node.
    pub pending_event_count: u64,
    /// What the job estimates.
    pub base_bytes_per_event: u64,
    pub disk_bytes_per_event: u64,
    pub load_limits: Option<gyre_dataflow::LoadLimits>,
    pub load_keys: gyre_protocol::control::KeySketch,
    pub unspilled_batch_bytes: u64,
    /// What all workers of a rebuild report, by its generation.
    pub rebuild_reports: BTreeMap<u64, RebuildReport>,
    /// What single workers report on a node instead.
    pub worker_reports: BTreeMap<(NodeId, gyre_protocol::WorkerId), RebuildReport>,
    pub job_builds: BTreeMap<NodeId, String>,
    /// Those of the nodes that have started at another address.
    pub descriptors: BTreeMap<NodeId, gyre_protocol::NodeDescriptor>,
    pub incarnations: BTreeMap<NodeId, u64>,
    pub disk_speeds: BTreeMap<NodeId, DiskSpeed>,
    pub reference_times: BTreeMap<NodeId, Duration>,
    /// The fraction of the time that a node's workers compute, if it is not the typical one.
    pub busy_fractions: BTreeMap<NodeId, f32>,
    /// The fraction of the time that a node's workers wait for a core, if it is not the typical one.
    pub run_queue_fractions: BTreeMap<NodeId, f32>,
    /// What every instance of a candidate reports, apart from its worker and generation.
    pub candidate_report: InstanceReport,
    /// The epochs of the checkpoints on all holders of a candidate.
    pub candidate_checkpoint_epochs: Vec<Epoch>,
    /// Whether the active job cannot finish its next epoch.
    pub has_job_failed: bool,
    /// Whether epoch 0 is held open.
    pub awaits_load: bool,
    /// The checkpoint epochs by node and worker.
    pub stored: StoredEpochs,
    /// The same as `stored` for each generation but the current one.
    pub former_stored: BTreeMap<u64, StoredEpochs>,
    /// Every instance that was started after the first view.
    pub started_instances: Vec<(NodeId, usize)>,
    running_from: BTreeMap<(NodeId, usize), Instant>,
    layout: Arc<InitialPlacement>,
    settings: Arc<Settings>,
    controller: Controller,
    pub monitor: PeerMonitor,
    /// The time that the leader needs to notice the answer to a probe.
    pub pong_delay: Duration,
    /// If it is set, the leader is connected to a node only after it has probed that for this long.
    pub handshake_duration: Option<Duration>,
    sequence: u64,
}

impl Model {
    /// Returns a cluster that is about to start.
    pub fn new(
        active_count: u32,
        spare_count: u32,
        worker_count: usize,
        settings: Settings,
    ) -> Self {
        Self::from_cluster(
            &build_cluster(active_count, spare_count, worker_count),
            settings,
        )
    }

    /// Returns `cluster` as it is about to start.
    pub fn from_cluster(cluster: &ClusterConfig, settings: Settings) -> Self {
        let view = build_initial_view(cluster);
        let (layout, settings) = (Arc::new(InitialPlacement::new(cluster)), Arc::new(settings));
        let leader = view.metadata_replicas[0];
        let instances = view
            .workers
            .iter()
            .enumerate()
            .flat_map(|(worker, placement)| {
                placement
                    .instances()
                    .map(move |node| ((node, worker), Instant::ZERO))
            });
        Self {
            running_from: instances.collect(),
            view,
            now: Instant::ZERO,
            leader,
            complete_epoch: None,
            stopped_nodes: BTreeSet::new(),
            broken_links: Vec::new(),
            silent_node: None,
            slow_nodes: BTreeSet::new(),
            heavy_worker: None,
            stuck_nodes: BTreeSet::new(),
            lagging_nodes: BTreeMap::new(),
            transfer_time: Duration::ZERO,
            stored_from: BTreeMap::new(),
            wait_fractions: Vec::new(),
            former_stored: BTreeMap::new(),
            stalled_store: None,
            full_disk_nodes: BTreeSet::new(),
            reports_full_disks: false,
            disk_faults: BTreeMap::new(),
            short_disk_nodes: BTreeSet::new(),
            replica_bytes: 0,
            replica_deletion_delay: Duration::ZERO,
            replica_deletion_times: BTreeMap::new(),
            log_capacities: BTreeMap::new(),
            snapshot_bytes_per_replica: 0,
            stopped_copies: BTreeMap::new(),
            unhealthy_replica_nodes: BTreeSet::new(),
            store_step_counts: BTreeMap::new(),
            restore_time: RESTORE_TIME,
            retired_epoch_lag: 0,
            stuck_threads: BTreeSet::new(),
            long_step_times: BTreeMap::new(),
            checkpoint_bytes: 1 << 20,
            region_checkpoint_bytes: None,
            backlog_epoch_count: 4,
            resident_bytes: BTreeMap::new(),
            limit_bytes: BTreeMap::new(),
            refusal_reasons: BTreeMap::new(),
            awaited_bytes: BTreeMap::new(),
            pending_event_count: 0,
            base_bytes_per_event: 100,
            disk_bytes_per_event: 200,
            load_limits: None,
            load_keys: Default::default(),
            unspilled_batch_bytes: 0,
            rebuild_reports: BTreeMap::new(),
            worker_reports: BTreeMap::new(),
            descriptors: BTreeMap::new(),
            job_builds: BTreeMap::new(),
            incarnations: BTreeMap::new(),
            disk_speeds: BTreeMap::new(),
            reference_times: BTreeMap::new(),
            busy_fractions: BTreeMap::new(),
            run_queue_fractions: BTreeMap::new(),
            candidate_report: InstanceReport::default(),
            candidate_checkpoint_epochs: Vec::new(),
            has_job_failed: false,
            awaits_load: false,
            stored: BTreeMap::new(),
            started_instances: Vec::new(),
            controller: Controller::new(
                Instant::ZERO,
                Arc::clone(&layout),
                Arc::clone(&settings),
                false,
                None,
            ),
            monitor: PeerMonitor::new(leader, &settings),
            pong_delay: Duration::ZERO,
            handshake_duration: None,
            layout,
            settings,
            sequence: 0,
        }
    }

    /// Returns a cluster with default settings that has committed a checkpoint.
    pub fn start(active_count: u32, spare_count: u32, worker_count: usize) -> Self {
        let mut model = Self::new(active_count, spare_count, worker_count, Settings::default());
        model.run_for_seconds(7);
        model
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        (0..seconds * 10).for_each(|_| self.run_step());
    }

    /// Returns how long it took for `condition` to hold.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(
                self.now - started_at < Duration::from_secs(200),
                "timed out at {:#?}",
                self.get_status()
            );
            self.run_step();
        }
        self.now - started_at
    }

    #[track_caller]
    pub fn run_until_healed(&mut self) {
        self.run_for_seconds(3);
        self.run_until(|model| model.get_status().redundancy == Redundancy::Full);
    }

    pub fn get_status(&self) -> ClusterStatus {
        self.controller.build_status(&describe_leader(
            self.now,
            self.leader,
            &self.view,
            self.complete_epoch,
            &self.monitor,
            self.describe_group(0, &self.view.metadata_replicas),
        ))
    }

    pub fn count_primaries(&self, node: NodeId) -> usize {
        self.view
            .workers
            .iter()
            .filter(|worker| worker.primary == node)
            .count()
    }

    pub fn administer(&mut self, command: AdminCommand) -> Result<Option<NodeId>, ControlError> {
        let state = describe_leader(
            self.now,
            self.leader,
            &self.view,
            self.complete_epoch,
            &self.monitor,
            self.describe_group(0, &self.view.metadata_replicas),
        );
        let (view, node) = self.controller.plan_command(&state, &command)?;
        self.commit_view(view);
        Ok(node)
    }

    /// Replaces the controller, as an election does.
    pub fn elect_leader(&mut self, leader: NodeId, has_started: bool) {
        let previous_leader = std::mem::replace(&mut self.leader, leader);
        self.controller = Controller::new(
            self.now,
            Arc::clone(&self.layout),
            Arc::clone(&self.settings),
            has_started,
            (previous_leader != leader).then_some(previous_leader),
        );
        self.monitor = PeerMonitor::new(leader, &self.settings);
    }

    /// Stops all nodes for `downtime`, and starts them again with their disks.
    pub fn restart_all_nodes(&mut self, downtime: Duration) {
        self.now += downtime;
        self.stopped_nodes.clear();
        self.running_from.clear();
        self.elect_leader(self.leader, false);
    }

    pub fn run_step(&mut self) {
        self.now += STEP;
        if !self.is_node_running(self.leader) || !self.view.metadata_replicas.contains(&self.leader)
        {
            let leader = self
                .view
                .metadata_replicas
                .iter()
                .copied()
                .find(|&node| self.is_node_running(node));
            self.elect_leader(leader.expect("a metadata replica is running"), true);
        }
        self.advance_nodes();
        self.update_stored_replicas();
        for &node in &self.stopped_nodes {
            if self.monitor.is_connected(node) {
                self.monitor.record_disconnect(self.now, node);
            }
        }
        for node in self
            .view
            .nodes
            .keys()
            .copied()
            .filter(|&node| self.is_node_running(node))
            .collect::<Vec<_>>()
        {
            let probe_duration = self.monitor.get_unanswered_time(self.now, node);
            if (self.handshake_duration).is_some_and(|duration| probe_duration <= duration) {
                self.monitor.record_release(node);
            } else if node != self.leader && !self.is_link_broken(node, self.leader) {
                self.monitor.record_connect(self.now, node);
                if self.monitor.get_unanswered_time(self.now, node) > self.pong_delay {
                    self.monitor.record_pong(self.now, node);
                }
            }
            if self.silent_node != Some(node) {
                let mut report = self.build_report(node);
                self.describe_candidate(&mut report);
                self.controller.record_report(self.now, report);
            }
        }
        let state = describe_leader(
            self.now,
            self.leader,
            &self.view,
            self.complete_epoch,
            &self.monitor,
            self.describe_group(0, &self.view.metadata_replicas),
        );
        let plan = self.controller.plan(&state);
        plan.probe_targets
            .into_iter()
            .for_each(|node| self.monitor.suspect_node(self.now, node));
        plan.next_view
            .into_iter()
            .for_each(|view| self.commit_view(view));
        plan.next_leader
            .into_iter()
            .for_each(|leader| self.elect_leader(leader, true));
    }

    fn commit_view(&mut self, mut next: ClusterView) {
        if next.generation != self.view.generation {
            let stored = self.former_stored.remove(&next.generation);
            let stored = std::mem::replace(&mut self.stored, stored.unwrap_or_default());
            self.former_stored.insert(self.view.generation, stored);
            self.running_from.clear();
        }
        ViewDelta::between(&self.view, &next).apply_to(&mut self.view);
        next.version += 1;
        assert_eq!(self.view, next, "the delta must reproduce the view");
        assert!(next.checkpoint_epoch() <= self.complete_epoch);
        assert!(next.get_released_epoch() <= next.checkpoint_epoch());
        for (worker, placement) in next.workers.iter().enumerate() {
            let holders = &placement.checkpoint_holders;
            let partition = &next.partitions[worker % next.partitions.len()];
            assert_ne!(placement.copy, Some(placement.primary));
            assert!(
                next.committed_holders(worker)
                    .iter()
                    .all(|node| holders.contains(node))
            );
            assert!(partition.replicas.contains(&partition.preferred_leader));
            for nodes in [holders, &partition.replicas, &next.metadata_replicas] {
                let members: BTreeSet<_> = nodes
                    .iter()
                    .filter(|node| next.nodes.contains_key(node))
                    .collect();
                assert_eq!(
                    members.len(),
                    nodes.len(),
                    "{nodes:?} must be distinct members"
                );
            }
        }
    }

    /// Delivers `report` without a planning step.
    pub fn deliver_report(&mut self, report: NodeReport) {
        self.controller.record_report(self.now, report);
    }

    pub fn close_connection(&mut self, node: NodeId) {
        self.controller.record_disconnect(node);
    }

    fn get_incarnation(&self, node: NodeId) -> u64 {
        self.incarnations.get(&node).copied().unwrap_or(0)
    }

    fn describe_group(&self, partition: usize, replicas: &[NodeId]) -> PartitionReport {
        let healthy_voters = (replicas.iter())
            .filter(|&&node| self.is_node_running(node))
            .filter(|node| !self.unhealthy_replica_nodes.contains(node))
            .map(|&node| (node, self.get_incarnation(node)))
            .collect();
        PartitionReport {
            partition,
            term: 1,
            members: replicas.to_vec(),
            quorum_size: replicas.len() / 2 + 1,
            healthy_voters,
            learners: Vec::new(),
            damaged_voters: Vec::new(),
            has_lost_records: false,
            has_input: false,
        }
    }

    fn describe_partition(&self, partition: usize, replicas: &[NodeId]) -> PartitionReport {
        let mut report = self.describe_group(partition, replicas);
        if let Some(&[voter, learner]) = self.stopped_copies.get(&partition)
            && replicas.contains(&learner)
        {
            report.members.push(voter);
            report.learners.push(learner);
            report.healthy_voters.remove(&learner);
            (report.healthy_voters).extend(self.describe_group(partition, &[voter]).healthy_voters);
        }
        report
    }

    fn update_stored_replicas(&mut self) {
        let deletion_time = self.now + self.replica_deletion_delay;
        for (partition, placement) in self.view.partitions.iter().enumerate() {
            let replicas = placement.replicas.iter();
            (self.replica_deletion_times)
                .extend(replicas.map(|&it| ((it, partition), deletion_time)));
        }
        (self.replica_deletion_times).retain(|_, time| *time > self.now);
    }

    fn describe_disk(&self, node: NodeId) -> DiskUsage {
        let stored = (self.replica_deletion_times).range((node, 0)..=(node, usize::MAX));
        let stored_partitions = stored.map(|(&(_, partition), _)| partition);
        let partitions = self.view.hosted_partitions(node).chain(stored_partitions);
        let replica_bytes = BTreeMap::from_iter(partitions.map(|it| (it, self.replica_bytes)));
        let input_reserve_bytes = self.settings.min_free_disk_bytes;
        let capacity_bytes = self.log_capacities.get(&node).map_or(1 << 40, |it| *it);
        DiskUsage {
            available_bytes: match self.short_disk_nodes.contains(&node) {
                true => input_reserve_bytes / 8 * 7,
                false => (input_reserve_bytes + capacity_bytes)
                    .saturating_sub(replica_bytes.values().sum()),
            },
            input_reserve_bytes,
            urgent_copy_reserve_bytes: input_reserve_bytes / 4 * 3,
            snapshot_bytes_per_replica: self.snapshot_bytes_per_replica,
            replica_bytes,
        }
    }

    fn is_node_running(&self, node: NodeId) -> bool {
        !self.stopped_nodes.contains(&node)
    }

    fn is_link_broken(&self, left: NodeId, right: NodeId) -> bool {
        self.broken_links.contains(&(left, right)) || self.broken_links.contains(&(right, left))
    }

    fn is_instance_running(&self, node: NodeId, worker: usize) -> bool {
        !self.stuck_nodes.contains(&node)
            && !self.lagging_nodes.contains_key(&node)
            && self
                .running_from
                .get(&(node, worker))
                .is_some_and(|&from| from <= self.now)
    }

    /// Iterates over the nodes from which the batches of `worker` are available.
    fn iterate_senders(&self, worker: usize) -> impl Iterator<Item = NodeId> {
        let nodes = self.view.workers[worker]
            .instances()
            .take(self.layout.copy_count);
        nodes.filter(move |&node| self.is_instance_running(node, worker))
    }

    fn can_complete_epoch(&self) -> bool {
        let hosts = |node| self.count_primaries(node) > 0;
        (0..self.view.workers.len()).all(|worker| self.iterate_senders(worker).next().is_some())
            && !self
                .broken_links
                .iter()
                .any(|&(left, right)| hosts(left) && hosts(right))
    }

    /// Starts and stops instances, completes an epoch, and copies and deletes checkpoints.
    fn advance_nodes(&mut self) {
        let (view, stopped) = (self.view.clone(), self.stopped_nodes.clone());
        self.running_from.retain(|&(node, worker), _| {
            !stopped.contains(&node) && view.workers[worker].is_hosted_on(node)
        });
        self.stored.retain(|&(node, worker), epochs| {
            stopped.contains(&node)
                || view.workers[worker].checkpoint_holders.contains(&node)
                // A former holder deletes a checkpoint once a newer one is committed.
                || epochs.last().copied() >= view.checkpoint_epoch()
        });
        let has_advanced = !self.awaits_load
            && !self.has_job_failed
            && !self.controller.are_summaries_paused(self.now)
            && self.can_complete_epoch();
        if has_advanced {
            self.complete_epoch = Some(self.complete_epoch.map_or(0, |epoch| epoch + 1));
        }
        let new_checkpoint = self
            .complete_epoch
            .filter(|epoch| has_advanced && epoch % EPOCHS_PER_CHECKPOINT == 0);
        for (worker, placement) in view.workers.iter().enumerate() {
            let holders: Vec<_> = placement
                .checkpoint_holders
                .iter()
                .copied()
                .filter(|node| !stopped.contains(node))
                .collect();
            let stored = holders
                .iter()
                .filter_map(|&node| self.stored.get(&(node, worker)))
                .flatten()
                .copied();
            let epochs: BTreeSet<_> = stored
                .chain(new_checkpoint)
                .filter(|&epoch| Some(epoch) >= view.checkpoint_epoch())
                .collect();
            let can_restore = view
                .checkpoint_epoch()
                .is_none_or(|epoch| epochs.contains(&epoch));
            let writers = holders.into_iter().filter(|&node| {
                let stored_from = self.stored_from.entry((node, worker));
                *stored_from.or_insert(self.now + self.transfer_time) <= self.now
                    && Some(node) != self.stalled_store
                    && !self.lagging_nodes.contains_key(&node)
            });
            for node in writers.collect::<Vec<_>>() {
                let stored = self.stored.entry((node, worker)).or_default();
                let step_index = (self.now - Instant::ZERO).div_duration_f64(STEP).round() as u64;
                match self.store_step_counts.get(&node) {
                    None => stored.clone_from(&epochs),
                    Some(&count) if step_index.is_multiple_of(count) => {
                        stored.extend(epochs.iter().find(|&it| Some(it) > stored.last()));
                    }
                    Some(_) => {}
                }
            }
            for node in placement
                .instances()
                .filter(|node| can_restore && !stopped.contains(node))
            {
                self.running_from.entry((node, worker)).or_insert_with(|| {
                    self.started_instances.push((node, worker));
                    self.now + self.restore_time
                });
            }
        }
    }

    pub fn build_report(&mut self, node: NodeId) -> NodeReport {
        let limit_bytes = self.limit_bytes.get(&node).copied().unwrap_or(1000 << 20);
        self.sequence += 1;
        let view = &self.view;
        let get_byte_count = |worker| {
            (self
                .region_checkpoint_bytes
                .filter(|_| worker >= self.layout.workers.base_worker_count()))
            .unwrap_or(self.checkpoint_bytes)
        };
        let generations = (self.former_stored.iter()).chain([(&view.generation, &self.stored)]);
        let checkpoints = generations.flat_map(|(&generation, stored)| {
            let entries = stored.range((node, 0)..=(node, usize::MAX));
            entries.map(move |(&(_, worker), epochs)| StoredCheckpoints {
                worker,
                generation,
                epochs: epochs.iter().copied().collect(),
                byte_count: get_byte_count(worker),
                incomplete_epoch: None,
            })
        });
        let led_partitions = view
            .partitions
            .iter()
            .enumerate()
            .filter(|(_, placement)| placement.preferred_leader == node);
        let is_unreachable =
            |&other: &NodeId| !self.is_node_running(other) || self.is_link_broken(node, other);
        NodeReport {
            node,
            incarnation: self.get_incarnation(node),
            sequence: self.sequence,
            drained_incarnation: view.nodes.get(&node).and_then(|it| it.drained_incarnation),
            changed_descriptor: (self.descriptors.get(&node))
                .filter(|it| view.nodes[&node].peer_address != it.peer_address)
                .map(|it| Box::new(it.clone())),
            process_id: 1,
            software_version: String::new(),
            job_build: self.job_builds.get(&node).cloned(),
            last_job_crash: None,
            committed_checkpoints: view.list_committed_checkpoints(),
            open_epoch: (self.complete_epoch.map(|epoch| epoch + 5))
                .or(self.awaits_load.then_some(0)),
            backlog_epoch_count: self.backlog_epoch_count,
            pending_event_count: self.pending_event_count,
            load_keys: self.load_keys.clone(),
            disk: self
                .short_disk_nodes
                .contains(&node)
                .then_some(DiskForecast {
                    usable_bytes: 0,
                    remaining_seconds: None,
                }),
            free_disk_bytes: Some(match self.short_disk_nodes.contains(&node) {
                true => 128 << 20,
                false => 1 << 40,
            }),
            disk_usage: Some(self.describe_disk(node)),
            disk_fault: self.disk_faults.get(&node).copied(),
            disk_speed: self.disk_speeds.get(&node).copied().unwrap_or_default(),
            memory: Some(MemoryUsage {
                resident_bytes: self.resident_bytes.get(&node).copied().unwrap_or(0),
                growth_bytes: 0,
                transient_bytes: 0,
                overflow_bytes: 0,
                spare_overflow_bytes: 0,
                awaited_bytes: self.awaited_bytes.get(&node).copied().unwrap_or(0),
                limit_bytes,
                max_limit_bytes: limit_bytes,
            }),
            reference_time: self.reference_times.get(&node).copied(),
            instances: view
                .hosted_workers(node)
                .map(|worker| self.describe_instance(node, worker))
                .collect(),
            rebuilds: (self.view.list_worker_services(node).into_iter())
                .filter_map(|id| {
                    let report = (self.worker_reports.get(&(node, id)))
                        .or(self.rebuild_reports.get(&id.generation));
                    Some((id, report?.clone()))
                })
                .collect(),
            max_rebuild_bytes: 0,
            stuck_workers: (self.stuck_threads.iter())
                .filter_map(|&(host, worker)| (host == node).then_some(worker))
                .collect(),
            is_disk_full: self.reports_full_disks && self.full_disk_nodes.contains(&node),
            checkpoints: Some(checkpoints.collect()),
            led_partitions: led_partitions
                .map(|(partition, placement)| {
                    self.describe_partition(partition, &placement.replicas)
                })
                .filter(|report| report.healthy_voters.len() >= report.quorum_size)
                .collect(),
            leaderless_replicas: Vec::new(),
            unreachable_nodes: view.nodes.keys().copied().filter(is_unreachable).collect(),
        }
    }

    /// Adds the candidate's instances and checkpoints on the node of `report`.
    fn describe_candidate(&self, report: &mut NodeReport) {
        let Some(candidate) = self
            .view
            .get_pending_rollout()
            .and_then(|it| it.other.as_ref())
        else {
            return;
        };
        let generation = candidate.generation;
        for (worker, placement) in candidate.workers.iter().enumerate() {
            if placement.is_hosted_on(report.node) {
                report.instances.push(InstanceReport {
                    worker,
                    generation,
                    ..self.candidate_report.clone()
                });
            }
            if placement.checkpoint_holders.contains(&report.node) {
                let epochs = self.candidate_checkpoint_epochs.clone();
                let stored = StoredCheckpoints {
                    worker,
                    generation,
                    epochs,
                    byte_count: 1,
                    ..StoredCheckpoints::default()
                };
                report.checkpoints.get_or_insert_default().push(stored);
            }
        }
    }

    fn describe_instance(&self, node: NodeId, worker: usize) -> InstanceReport {
        let is_running = self.is_instance_running(node, worker);
        let lagging_epoch = self.lagging_nodes.get(&node).copied();
        let is_disk_full = self.full_disk_nodes.contains(&node);
        let record_factor = self
            .heavy_worker
            .filter(|&(heavy, _)| heavy == worker)
            .map(|(_, factor)| factor);
        let is_busy = record_factor.is_some() || self.slow_nodes.contains(&node);
        let is_missing = |&other: &usize| {
            self.iterate_senders(other)
                .all(|sender| self.is_link_broken(node, sender))
        };
        let missing: Vec<_> = self
            .layout
            .list_neighbors(worker)
            .into_iter()
            .filter(is_missing)
            .collect();
        InstanceReport {
            worker,
            generation: self.view.generation,
            is_restoring: !is_running && lagging_epoch.is_none(),
            has_fallen_behind: lagging_epoch.is_some(),
            is_caught_up: is_running,
            lag: 0,
            unspilled_batch_bytes: self.unspilled_batch_bytes,
            refusal_reason: self.refusal_reasons.get(&worker).cloned(),
            retired_epoch: (self.complete_epoch.filter(|_| is_running))
                .map(|it| it - self.retired_epoch_lag)
                .or(lagging_epoch),
            base_bytes_per_event: self.base_bytes_per_event,
            disk_bytes_per_event: self.disk_bytes_per_event,
            load_limits: self.load_limits,
            first_uncompared_epoch: None,
            restored_byte_count: 0,
            step_count: 0,
            long_step_time: self.long_step_times.get(&node).copied().unwrap_or_default(),
            load: WorkerLoad {
                busy_fraction: if is_busy {
                    0.95
                } else {
                    self.busy_fractions.get(&node).copied().unwrap_or(0.19)
                },
                cpu_fraction: self.busy_fractions.get(&node).copied().unwrap_or(0.19) + 0.05,
                run_queue_fraction: self.run_queue_fractions.get(&node).copied().unwrap_or(0.1),
                sent_bytes_per_second: 1e5 * record_factor.unwrap_or(1.0),
                wait_fractions: (self.wait_fractions.iter())
                    .filter(|wait| wait.0 == worker)
                    .map(|&(_, neighbor, fraction)| (neighbor, fraction))
                    .collect(),
            },
            wait: (is_running && (is_disk_full || !missing.is_empty())).then(|| WorkerWait {
                explanation: is_disk_full.then(|| "its checkpoints are not saved yet".into()),
                has_unsaved_checkpoints: is_disk_full,
                epoch: 0,
                iteration: Some(7),
                operator: Some("rank".to_owned()),
                cause: match is_disk_full {
                    true => WaitCause::Input,
                    false => WaitCause::Neighbors(missing),
                },
                duration: Duration::from_secs(1),
            }),
        }
    }
}

fn describe_leader<'a>(
    now: Instant,
    leader: NodeId,
    view: &'a ClusterView,
    complete_epoch: Option<Epoch>,
    monitor: &'a PeerMonitor,
    metadata_health: PartitionReport,
) -> LeaderState<'a> {
    LeaderState {
        now,
        leader,
        view,
        complete_epoch,
        next_epoch: complete_epoch.map_or(0, |epoch| epoch + 1),
        monitor,
        min_next_node_id: 0,
        metadata_health,
    }
}
