//! The controller: a deterministic planner that runs on the metadata leader.
//!
//! [`Controller::plan`] compares the committed view with the nodes' reports and returns the next
//! view. It performs no I/O, and everything that it remembers is a timer or a report, so a new
//! leader starts from an empty controller. Each step below edits the same draft, in this order:
//!
//! | Module | Decides |
//! |---|---|
//! | [`health`] | which nodes are down or slow, and when they return |
//! | [`health::crash_loops`] | which workers seem to crash their nodes, and get no further ones |
//! | [`placement::workers`] | failover and moves |
//! | [`placement::load_rebalancer`] | which workers move to a node that has joined or returned |
//! | [`placement::copies`] | which of a worker's two copies is evicted, and where it is replaced |
//! | [`placement::returns`] | which copies go back to a node after a short outage |
//! | [`placement::roles`] | which workers move, so that each zone has its storage nodes again |
//! | [`placement::speeds`] | which machines compute, before epoch 0 |
//! | [`placement::removals`] | which of the instances that these steps have removed must stay |
//! | [`deployment::checkpoints`] | checkpoint holders, the committed checkpoint, restart from the log |
//! | [`placement::replicas`] | the members and leaders of the Raft groups |
//! | [`admission::memory`] | whether input must stop for lack of memory |
//! | [`admission::failover_reserve`] | whether a failover fits in memory, and input must stop so that it does |
//! | [`placement::memory_rebalancer`] | which workers leave a node that is short of memory |
//! | [`deployment::rebuilds`] | which old epoch is rebuilt next, on which [`placement::rebuild_hosts`], and which replicas stay |
//! | [`deployment::rollouts`] | where a new deployment runs, and whether it takes over |
//!
//! All of them keep the rule of [`placement::zones`].

mod admin;
mod admission;
mod blocked_on;
mod deployment;
mod draft;
mod health;
mod observations;
mod placement;
mod status;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::admission::epoch_rate::EpochRateMonitor;
use self::admission::failover_reserve::FailoverReserve;
use self::deployment::checkpoints::CheckpointPlanner;
use self::deployment::rebuilds::RebuildPlanner;
use self::deployment::rollouts::RolloutPlanner;
use self::draft::Draft;
use self::health::HealthTracker;
use self::health::liveness::LivenessPlanner;
use self::health::repair_delay::update_repair_delays;
use self::health::slow_disks::detect_slow_disks;
use self::health::stragglers::StragglerPlanner;
use self::observations::Observations;
pub(super) use self::placement::departures::{can_continue_alone, create_data_loss_error};
use self::placement::disk_space::{DiskSpace, PressureTracker};
use self::placement::leaders::LeaderPlanner;
use self::placement::memory_rebalancer::MemoryRebalancer;
use self::placement::replicas::ReplicaPlanner;
use self::placement::settling::SettlingTracker;
pub(super) use self::status::build_local_status;
use gyre_protocol::control::{ClusterView, InitialPlacement, NodeReport, PartitionReport};
use gyre_protocol::{Epoch, Instant, NodeId, Settings};

use self::placement::workers::WorkerPlanner;
use super::peer_monitor::PeerMonitor;

/// What the metadata leader knows first-hand.
pub(super) struct LeaderState<'a> {
    pub now: Instant,
    pub leader: NodeId,
    /// The committed view.
    pub view: &'a ClusterView,
    pub complete_epoch: Option<Epoch>,
    /// The first epoch whose summary has not been proposed.
    pub next_epoch: Epoch,
    /// The leader's own probes.
    pub monitor: &'a PeerMonitor,
    /// Exceeds the view's `next_node_id` if a node has made contact whose join every disk has forgotten.
    pub min_next_node_id: u32,
    /// The health of the metadata group.
    pub metadata_health: PartitionReport,
}

/// The outcome of one planning step.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// The view to commit, if anything changes.
    pub next_view: Option<ClusterView>,
    /// The nodes that the leader should probe.
    pub probe_targets: Vec<NodeId>,
    /// The replica to which the leader should transfer the metadata group's leadership.
    pub next_leader: Option<NodeId>,
}

/// The planner's state during one term of leadership.
pub(super) struct Controller {
    /// That of the first deployment.
    layout: Arc<InitialPlacement>,
    /// The most log replicas that `layout` gives one node. The first plan computes it.
    nominal_replica_count: Option<usize>,
    settings: Arc<Settings>,
    observations: Observations,
    liveness: LivenessPlanner,
    settling: SettlingTracker,
    health: HealthTracker,
    stragglers: StragglerPlanner,
    workers: WorkerPlanner,
    leaders: LeaderPlanner,
    memory_rebalancer: MemoryRebalancer,
    failover_reserve: FailoverReserve,
    epoch_rate: EpochRateMonitor,
    disk_pressure: PressureTracker,
    checkpoints: CheckpointPlanner,
    rebuilds: RebuildPlanner,
    rollouts: RolloutPlanner,
    /// See [`admission::memory::plan_input_limits`].
    shared_at: BTreeMap<NodeId, Instant>,
    /// See [`admission::memory::plan_input_limits`].
    below_threshold_since: Option<Instant>,
    is_handover_requested: bool,
    /// The replica whose disk has no space for the next summary, and the start of that wait.
    metadata_space_wait: Option<(NodeId, Instant)>,
}

impl Controller {
    /// Creates the controller of a leader elected at `now`.
    ///
    /// `has_started` says that an earlier leader saw the whole cluster running since this process
    /// started, so that a silent node has failed and is not merely starting late. `previous_leader`
    /// is the last other node that this one has seen leading.
    pub fn new(
        now: Instant,
        layout: Arc<InitialPlacement>,
        settings: Arc<Settings>,
        has_started: bool,
        previous_leader: Option<NodeId>,
    ) -> Self {
        Self {
            layout,
            nominal_replica_count: None,
            observations: Observations::new(now, &settings),
            health: HealthTracker::new(now, settings.failure_timeout),
            settings,
            liveness: LivenessPlanner::new(has_started, previous_leader),
            settling: SettlingTracker::new(now),
            stragglers: StragglerPlanner::default(),
            leaders: LeaderPlanner::default(),
            workers: WorkerPlanner::new(now),
            memory_rebalancer: MemoryRebalancer::default(),
            failover_reserve: FailoverReserve::default(),
            epoch_rate: EpochRateMonitor::default(),
            disk_pressure: PressureTracker::default(),
            checkpoints: CheckpointPlanner::default(),
            rebuilds: RebuildPlanner::default(),
            rollouts: RolloutPlanner::new(now, 0),
            shared_at: BTreeMap::new(),
            below_threshold_since: None,
            is_handover_requested: false,
            metadata_space_wait: None,
        }
    }

    /// Returns whether `report` is the first of its process to reach this controller.
    pub fn is_new_incarnation(&self, report: &NodeReport) -> bool {
        let previous = self.observations.get_last_report(report.node);
        previous.is_none_or(|previous| previous.incarnation != report.incarnation)
    }

    /// Records `report`, and returns whether it warrants planning without delay.
    pub fn record_report(&mut self, now: Instant, report: NodeReport) -> bool {
        self.observations.record_report(now, report)
    }

    /// Records that the leader's connection to `node` has closed.
    pub fn record_disconnect(&mut self, node: NodeId) {
        self.observations.record_disconnect(node);
    }

    /// Makes every later plan name a successor, if a replica is fit to lead.
    pub fn request_handover(&mut self) {
        self.is_handover_requested = true;
    }

    /// Returns whether the cluster's startup is over.
    pub fn has_started(&self) -> bool {
        self.liveness.has_started()
    }

    /// Returns whether no summary may be proposed, because a candidate is about to take over.
    pub fn are_summaries_paused(&self, now: Instant) -> bool {
        self.rollouts.summary_pause.is_active(now)
    }

    /// Returns by how much the epoch interval must be multiplied, so that a candidate can catch up.
    pub fn get_interval_factor(&self) -> u32 {
        self.rollouts.throttle.get_interval_factor()
    }

    /// Decides the next step. The caller commits its view before it plans again.
    pub fn plan(&mut self, state: &LeaderState<'_>) -> Plan {
        self.observations.retain_members(state.view);
        let layout = self.layout.with_deployment(state.view);
        let mut draft = Draft::new(state, &layout, &self.settings, &self.observations);
        draft.update_member_details();
        if let Some(epoch) = state.complete_epoch {
            let settings = state.view.settings.as_deref();
            let interval = settings.map_or(self.settings.epoch_interval, |settings| {
                settings.get_epoch_interval()
            });
            self.epoch_rate.record_progress(state.now, epoch, interval);
        }
        self.health.start_step(state.now);
        let liveness_plan = self.liveness.plan_node_states(&mut draft, &mut self.health);
        update_repair_delays(&draft, &mut self.health);
        self.settling.update_draft(&mut draft);
        for planner in [&mut self.workers, &mut self.rollouts.workers] {
            planner.unconfirmed_hosts.confirm_hosts(&draft);
        }
        if self.liveness.has_started() {
            self.stragglers
                .plan_quarantines(&mut draft, &mut self.health);
            health::crash_loops::record_host_failures(&mut draft, &self.workers.unconfirmed_hosts);
            self.workers.plan_placements(&mut draft, &self.health);
            self.memory_rebalancer.plan_moves(&mut draft);
            placement::speeds::choose_compute_nodes(&mut draft);
            placement::removals::check_removals(&mut draft);
            placement::workers::promote_spares(&mut draft);
        }
        self.checkpoints.plan_checkpoints(&mut draft);
        detect_slow_disks(&draft, &mut self.health);
        let count_replicas = || self.layout.count_max_replicas(state.view.partitions.len());
        let space = DiskSpace::new(state.now, &draft.view, &self.observations, &self.settings);
        let mut replicas = ReplicaPlanner {
            pressured_nodes: (self.disk_pressure).confirm_nodes(state.now, &space, &self.settings),
            space,
            health: &self.health,
            is_initial_balancing: !layout.has_dedicated_roles && draft.is_awaiting_first_seal(),
            nominal_replica_count: *self
                .nominal_replica_count
                .get_or_insert_with(count_replicas),
        };
        let leader_hosts = self.leaders.choose_hosts(&draft);
        replicas.place_groups(&mut draft, &leader_hosts);
        admission::memory::plan_input_limits(
            &mut draft,
            &mut self.shared_at,
            &mut self.below_threshold_since,
            &mut self.failover_reserve,
        );
        if self.liveness.has_started() {
            self.release_summaries(&mut draft);
            self.rebuilds.plan_rebuilds(&mut draft, &self.health);
            self.rollouts.plan_rollout(&mut draft, &self.health);
        }
        if draft.view.deployments.current != state.view.deployments.current {
            // Their timers refer to the former workers.
            self.settling = SettlingTracker::new(state.now);
            self.stragglers = StragglerPlanner::default();
            self.workers = WorkerPlanner::new(state.now);
        }

        let must_resign = self.is_handover_requested
            || liveness_plan.is_leader_isolated
            || !draft.view.is_up(state.leader);
        let next_leader = must_resign
            .then(|| placement::replicas::choose_metadata_leader(&draft))
            .flatten();
        let mut probe_targets = liveness_plan.probe_targets;
        for planner in [&self.workers, &self.rollouts.workers] {
            probe_targets.extend(planner.unconfirmed_hosts.iterate_probe_targets(&draft.view));
        }
        let next_view = (draft.view != *state.view).then_some(draft.view);
        Plan {
            next_view,
            probe_targets,
            next_leader,
        }
    }
}
