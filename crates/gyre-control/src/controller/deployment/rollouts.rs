//! Places a candidate, keeps it running, and decides between its takeover and an abort.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AbortCause, AbortReason, CHECKPOINT_COPY_COUNT, ClusterView, Computation, Deployment,
    DeploymentRole, InstanceReport, MemoryUsage, NodeState, RebuildReport, RebuildStage,
    RolloutPhase, SnapshotStart, WaitCause, WorkerPlacement, count_epochs,
};
use gyre_protocol::{Epoch, Instant, NodeId};

use super::catch_up::{AwaitedStep, EpochThrottle, Progress, ProgressMonitor, StallMonitor};
use super::checkpoints::CheckpointPlanner;
use super::summary_pause::SummaryPause;
use crate::controller::admission::failover_reserve::{measure_memory_baseline, predict_refusal};
use crate::controller::draft::Draft;
use crate::controller::health::HealthTracker;
use crate::controller::health::crash_loops::{MAX_FAILED_HOST_COUNT, UnconfirmedHosts};
use crate::controller::placement::copies::COPY_CATCH_UP_TIMEOUT;
use crate::controller::placement::workers::WorkerPlanner;
use crate::controller::{Controller, LeaderState};

/// How far a candidate may trail at its takeover, in time or else in epochs. That bounds the gap in
/// completions.
const MAX_TAKEOVER_DELAY: Duration = Duration::from_millis(400);
const MAX_TAKEOVER_LAG: u64 = 4;

/// How long a candidate may be short of memory on a node of its own. A load's peak ends sooner.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(30);

/// The lower bound of `catch_up_timeout` once a node has failed or restarted. Elections, repeated
/// checkpoint offers and the next checkpoint take seconds, whatever that setting is.
const MIN_TIMEOUT_AFTER_OUTAGE: Duration = Duration::from_secs(30);

/// How long a replaced deployment finishes the requests that it has begun.
const RETIREMENT_DELAY: Duration = Duration::from_secs(5);

/// The same after a change of the job, when it is the only one with the earlier epochs.
const JOB_RETIREMENT_DELAY: Duration = Duration::from_secs(30);

/// The timers of one rollout.
pub(crate) struct RolloutPlanner {
    number: u64,
    pub workers: WorkerPlanner,
    checkpoints: CheckpointPlanner,
    /// The complete epoch and the active checkpoint at the moment that the candidate first caught up.
    target_epochs: Option<(Option<Epoch>, Option<Epoch>)>,
    /// The workers that have been [redundant](is_redundant) at some time since that moment.
    redundant_workers: BTreeSet<usize>,
    pub summary_pause: SummaryPause,
    pub throttle: EpochThrottle,
    progress_monitor: Option<ProgressMonitor>,
    stall_monitor: StallMonitor,
    /// The result of [`list_incarnations`] at the placement, until it or the leader changes.
    initial_incarnations: Option<Vec<Option<u64>>>,
    short_of_memory_since: BTreeMap<NodeId, Instant>,
    short_of_reserve_since: Option<Instant>,
    superseded_since: Option<Instant>,
    /// Since when a base worker of the replaced deployment has been unable to answer queries.
    unavailable_since: Option<Instant>,
}

impl RolloutPlanner {
    pub fn new(now: Instant, number: u64) -> Self {
        Self {
            number,
            workers: WorkerPlanner::new(now),
            checkpoints: CheckpointPlanner::default(),
            target_epochs: None,
            redundant_workers: BTreeSet::new(),
            summary_pause: SummaryPause::new(),
            throttle: EpochThrottle::new(),
            progress_monitor: None,
            stall_monitor: StallMonitor::default(),
            initial_incarnations: None,
            short_of_memory_since: BTreeMap::new(),
            short_of_reserve_since: None,
            superseded_since: None,
            unavailable_since: None,
        }
    }

    /// Takes the rollout's next step. It must come last, because a takeover invalidates `draft`.
    pub fn plan_rollout(&mut self, draft: &mut Draft, health: &HealthTracker) {
        let Some(rollout) = &draft.state.view.deployments.rollout else {
            return;
        };
        if self.number != rollout.request.number {
            *self = Self::new(draft.state.now, rollout.request.number);
        }
        match rollout.phase {
            // A view numbers at most one new generation.
            _ if draft.view.generation != draft.state.view.generation => {}
            RolloutPhase::Placing(start) => {
                self.initial_incarnations = Some(list_incarnations(draft));
                let step = place_candidate(draft, start);
                let (now, timeout) = (draft.state.now, draft.settings.catch_up_timeout);
                if let Err(reason) = self.stall_monitor.check_step(now, step, timeout) {
                    draft.view.abort_rollout(reason);
                }
            }
            RolloutPhase::CatchingUp => match self.plan_candidate(draft, health) {
                Ok(true) => draft.view.activate_candidate(draft.state.next_epoch),
                Ok(false) => {}
                Err(reason) => draft.view.abort_rollout(reason),
            },
            RolloutPhase::Active { .. } => self.plan_retirement(draft),
            RolloutPhase::Snapshotting { .. } => self.check_snapshot(draft),
            RolloutPhase::Aborted(_) => {}
        }
        if draft.view.get_pending_rollout().is_none() {
            self.summary_pause = SummaryPause::new();
            self.throttle = EpochThrottle::new();
        }
    }

    /// Makes the candidate replay the log if its snapshot has stalled, as it does if that fails.
    fn check_snapshot(&mut self, draft: &mut Draft) {
        let step = count_rebuild_steps(draft).map(AwaitedStep::RebuildWorkAfter);
        let timeout = self.get_timeout(draft);
        if let Err(reason) = self
            .stall_monitor
            .check_step(draft.state.now, step, timeout)
        {
            tracing::warn!("the new deployment replays the log, because {reason}");
            draft.view.skip_rollout_rebuild();
        }
    }

    /// Returns `catch_up_timeout`, with a lower bound unless an outage is ruled out.
    fn get_timeout(&self, draft: &Draft) -> Duration {
        match self.initial_incarnations {
            Some(_) => draft.settings.catch_up_timeout,
            None => MIN_TIMEOUT_AFTER_OUTAGE.max(draft.settings.catch_up_timeout),
        }
    }

    /// Runs the ordinary planners on the candidate, and returns whether it can take over.
    fn plan_candidate(
        &mut self,
        active: &mut Draft,
        health: &HealthTracker,
    ) -> Result<bool, AbortReason> {
        let view = ClusterView {
            host_failures: None,
            ..active.view.project_other().expect("a candidate runs")
        };
        let layout = active.layout.with_deployment(&view);
        let state = LeaderState {
            view: &view,
            metadata_health: active.state.metadata_health.clone(),
            ..*active.state
        };
        let mut draft = Draft::new(&state, &layout, active.settings, active.observations);
        check_hosts(&mut draft, &self.workers.unconfirmed_hosts)?;
        check_job(&draft)?;
        self.workers.plan_placements(&mut draft, health);
        self.checkpoints.plan_checkpoints(&mut draft);
        if draft.view.generation != view.generation {
            return Err(AbortCause::CheckpointLost
                .with_message("one of its checkpoints is lost on all holders; deploy again"));
        }
        let is_caught_up = !is_coalescing(&draft.view)
            && self.is_caught_up(&draft, active.view.checkpoint_epoch());
        (self.initial_incarnations).take_if(|it| *it != list_incarnations(&draft));
        let timeout = self.get_timeout(&draft);
        self.check_progress(&draft, timeout)?;
        let step = self.find_awaited_step(&draft);
        (self.stall_monitor).check_step(state.now, step, timeout)?;
        let has_memory = self.check_memory(&draft, is_caught_up)?;
        let is_ready = is_caught_up && has_memory && self.check_failover_reserve(&draft)?;
        let has_compared = has_compared_proposed_summaries(&draft);
        if is_ready && !has_compared {
            self.summary_pause.request_pause(state.now);
        }
        let planned_view = draft
            .view
            .project_other()
            .expect("the active deployment runs");
        active.view.deployments = planned_view.deployments;
        if view.get_stop_epoch().is_some() {
            (active.view.get_rollout_mut()).finish_first_pass(state.complete_epoch);
            active.view.raise_reset_epoch();
        }
        Ok(is_ready && has_compared)
    }

    /// Returns whether the candidate keeps up with the input, and would recover from a failure as
    /// quickly as the deployment with `active_checkpoint_epoch`. It must also have finished the first
    /// incomplete epoch if that is sealed, because the active job may have failed in it.
    fn is_caught_up(&mut self, draft: &Draft, active_checkpoint_epoch: Option<Epoch>) -> bool {
        let Some(instances) = self.list_current_instances(draft) else {
            return false;
        };
        let (complete_epoch, checkpoint_epoch) = *(self.target_epochs)
            .get_or_insert((draft.state.complete_epoch, active_checkpoint_epoch));
        let first_checkpoint_epoch = draft.state.complete_epoch.and(Some(0));
        if draft.view.checkpoint_epoch() < checkpoint_epoch.or(first_checkpoint_epoch) {
            return false;
        }
        // In a large cluster, some copy is being replaced at most times.
        (self.redundant_workers).extend((0..instances.len()).filter(|&it| is_redundant(draft, it)));
        let incomplete_epoch = Some(count_epochs(complete_epoch));
        // The target must not rise during the pause of the summaries, which would then time out.
        let is_stuck = complete_epoch == draft.state.complete_epoch;
        let target_epoch = match is_stuck && incomplete_epoch < find_open_epoch(draft) {
            true => incomplete_epoch,
            false => complete_epoch,
        };
        self.redundant_workers.len() == instances.len()
            && (instances.iter()).all(|it| it.retired_epoch >= target_epoch)
    }

    /// Returns the leading instances, if all trail little enough to take over.
    fn list_current_instances<'a>(&self, draft: &Draft<'a>) -> Option<Vec<&'a InstanceReport>> {
        let max_lag = get_max_lag(&draft.view, MAX_TAKEOVER_DELAY)
            .div_ceil(self.throttle.get_interval_factor().into());
        list_leading_instances(draft).filter(|it| it.iter().all(|it| it.lag <= max_lag))
    }

    /// Adapts the epoch rate to the candidate, and fails if that has run for `timeout` without
    /// reducing its lag enough.
    fn check_progress(&mut self, draft: &Draft, timeout: Duration) -> Result<(), AbortReason> {
        let (progress, target_time) = (measure_progress(draft), draft.settings.catch_up_timeout);
        let is_behind = self.list_current_instances(draft).is_none();
        let interval = get_epoch_interval(&draft.view);
        match draft.view.has_seal_timer() {
            true => (self.throttle).record_progress(progress, is_behind, interval, target_time),
            false => self.throttle = EpochThrottle::new(),
        }
        let Some(progress) = progress.filter(|_| is_behind) else {
            self.progress_monitor = None;
            return Ok(());
        };
        (self
            .progress_monitor
            .get_or_insert(ProgressMonitor::new(progress)))
        .check_progress(progress, timeout)
    }

    /// Returns what the candidate must achieve next, unless it waits for a node or its input.
    fn find_awaited_step(&self, draft: &Draft) -> Option<AwaitedStep> {
        let (view, complete_epoch) = (&draft.view, draft.state.complete_epoch);
        let Some(instances) = list_leading_instances(draft) else {
            return find_awaited_start(draft);
        };
        let retired_epoch = instances.iter().map(|it| it.retired_epoch).min()?;
        let lagging_instances = instances.iter().filter(|it| it.lag > 0);
        let has_unsaved_checkpoints = (lagging_instances.filter_map(|it| it.wait.as_ref()))
            .any(|wait| wait.has_unsaved_checkpoints);
        let required_epoch = (view.get_stop_epoch().or(view.get_resume_epoch()))
            .or(self.target_epochs.map(|(_, epoch)| epoch.unwrap_or(0)));
        let checkpoint_epoch = view.checkpoint_epoch();
        if has_unsaved_checkpoints
            || (checkpoint_epoch < required_epoch
                && required_epoch <= retired_epoch.min(complete_epoch))
        {
            return Some(AwaitedStep::CheckpointAfter(checkpoint_epoch));
        }
        let next_epoch = count_epochs(retired_epoch);
        let mut waits = instances.iter().filter_map(|it| it.wait.as_ref());
        if waits.any(|it| it.cause == WaitCause::Input && it.epoch == next_epoch) {
            return None;
        }
        let is_complete = retired_epoch < complete_epoch;
        if is_complete && retired_epoch.is_some() && !is_coalescing(view) {
            return Some(AwaitedStep::Epoch(next_epoch));
        }
        let is_required = is_complete
            || (retired_epoch == complete_epoch && Some(next_epoch) < find_open_epoch(draft));
        let step_counts = iterate_instances(draft).filter_map(|(_, it)| Some(it?.step_count));
        is_required.then(|| AwaitedStep::WorkAfter(step_counts.sum()))
    }

    /// Returns whether the candidate would leave the memory for a failover, and fails if waiting has
    /// not helped.
    fn check_failover_reserve(&mut self, draft: &Draft) -> Result<bool, AbortReason> {
        let (now, observations) = (draft.state.now, draft.observations);
        let Some(node) = predict_refusal(draft) else {
            self.short_of_reserve_since = None;
            // A new leader cannot predict a refusal before every host has reported its memory.
            let is_report_missing = (draft.view.nodes.keys())
                .any(|&it| draft.is_usable_host(it) && observations.get_last_report(it).is_none());
            return Ok(!is_report_missing || now - observations.term_started_at >= MEMORY_TIMEOUT);
        };
        if now - *self.short_of_reserve_since.get_or_insert(now) < MEMORY_TIMEOUT {
            return Ok(false);
        }
        Err(AbortCause::FailoverReserve.with_message(format!(
            "input would be refused after its takeover, because the workers of node {node} would not \
             fit on the other nodes in a failover; add a node or memory, or set \
             reserve_failover_memory=false"
        )))
    }

    /// Returns whether the candidate's nodes have enough memory, and fails if waiting cannot help.
    fn check_memory(&mut self, draft: &Draft, is_caught_up: bool) -> Result<bool, AbortReason> {
        let (now, previous_times) = (
            draft.state.now,
            std::mem::take(&mut self.short_of_memory_since),
        );
        for (node, usage) in list_memory_usage(draft) {
            if usage.is_exhausted()
                || (is_caught_up && usage.projected_bytes() >= usage.threshold_bytes())
            {
                let since = previous_times.get(&node).copied().unwrap_or(now);
                self.short_of_memory_since.insert(node, since);
            }
            let since = self.short_of_memory_since.get(&node);
            if is_overcommitted(&draft.view, node, usage)
                || since.is_some_and(|&it| now - it >= MEMORY_TIMEOUT)
            {
                return Err(AbortCause::InsufficientMemory.with_message(format!(
                    "node {node} lacks the memory for it: it needs {} MiB of {} MiB; add nodes, so that \
                     the new workers need not share one with the old, or choose larger groups",
                    usage.projected_bytes() >> 20,
                    usage.limit_bytes >> 20
                )));
            }
        }
        Ok(self.short_of_memory_since.is_empty())
    }

    /// Stops the replaced deployment once its queries have ended, or as soon as it needs any repair.
    fn plan_retirement(&mut self, draft: &mut Draft) {
        let Some(retired) = draft.view.project_other() else {
            return;
        };
        let delay = match retired.get_job_epochs().end {
            Epoch::MAX => Some(RETIREMENT_DELAY),
            end => (count_epochs(draft.state.complete_epoch) > end).then_some(JOB_RETIREMENT_DELAY),
        };
        let now = draft.state.now;
        // No planner repairs it, so a worker whose node has lost its checkpoint would never return.
        self.unavailable_since =
            (!can_answer_queries(draft, &retired)).then(|| self.unavailable_since.unwrap_or(now));
        if delay.is_some_and(|delay| now - *self.superseded_since.get_or_insert(now) >= delay)
            || (self.unavailable_since).is_some_and(|since| now - since >= RETIREMENT_DELAY)
            || retired.committed_checkpoint.is_none()
            || retired
                .workers
                .iter()
                .any(|it| !retired.is_up(it.primary) || !retired.can_run_workers(it.primary))
            || (list_memory_usage(draft).into_iter())
                .any(|(node, usage)| is_overcommitted(&draft.view, node, usage))
        {
            draft.view.get_rollout_mut().other = None;
        }
    }
}

impl Controller {
    /// Returns the last epoch that all of the candidate's workers have finished.
    pub(crate) fn find_candidate_epoch(&self, state: &LeaderState<'_>) -> Option<Epoch> {
        let view =
            (state.view.project_other()).filter(|it| it.get_role() == DeploymentRole::Candidate)?;
        let epochs = view.workers.iter().enumerate().map(|(worker, placement)| {
            let instances = (placement.instances()).filter_map(|node| {
                self.observations
                    .get_instance(state.now, &view, node, worker)
            });
            instances.filter_map(|it| it.retired_epoch).max()
        });
        epochs.min()?
    }
}

/// Returns whether the candidate has reproduced every summary that is or will be committed.
fn has_compared_proposed_summaries(draft: &Draft) -> bool {
    (draft.view.workers[0].instances())
        .filter_map(|node| draft.get_instance(node, 0))
        .any(|it| it.first_uncompared_epoch >= Some(draft.state.next_epoch))
}

/// Returns whether the candidate of `view` lacks a checkpoint from which it computes every epoch.
fn is_coalescing(view: &ClusterView) -> bool {
    view.get_stop_epoch().or(view.get_resume_epoch()).is_some()
}

fn find_open_epoch(draft: &Draft) -> Option<Epoch> {
    let reports = draft.observations.list_reports(draft.state.now);
    reports.filter_map(|it| it.open_epoch).max()
}

/// Returns the incarnation of each member's running process.
fn list_incarnations(draft: &Draft) -> Vec<Option<u64>> {
    (draft.view.nodes.keys())
        .map(|&node| {
            draft
                .observations
                .get_running_incarnation(draft.state.now, node)
        })
        .collect()
}

/// Returns the steps of all running rebuilds, if there are any.
fn count_rebuild_steps(draft: &Draft) -> Option<u64> {
    let count_steps = |generation: u64| -> u64 {
        (draft.observations.list_reports(draft.state.now))
            .flat_map(|report| &report.rebuilds)
            .map(|(worker, report)| match *report {
                RebuildReport::Running { step_count, .. } if worker.generation == generation => {
                    step_count
                }
                _ => 0,
            })
            .sum()
    };
    (draft.view.rebuilds.values())
        .filter(|it| it.stage == RebuildStage::Running)
        .filter_map(|it| Some(count_steps(it.attempt.as_ref()?.generation)))
        .reduce(|left, right| left + right)
}

/// Returns whether `node` is down or does not report, and has been neither removed nor replaced.
fn may_return(draft: &Draft, node: NodeId) -> bool {
    (!draft.view.is_live(node) || draft.get_report(node).is_none()) && !draft.is_gone(node)
}

/// Returns the step of a candidate that lacks a running instance, unless a worker waits for a node.
fn find_awaited_start(draft: &Draft) -> Option<AwaitedStep> {
    let view = &draft.view;
    let awaits_node = |worker: usize| {
        may_return(draft, view.workers[worker].primary)
            || (view.committed_checkpoint.is_some()
                && (view.committed_holders(worker).iter()).all(|&it| may_return(draft, it)))
    };
    let mut workers = 0..view.workers.len();
    let max_transfer_time = (workers.clone().map(|it| draft.get_max_transfer_time(it))).max()?;
    (!workers.any(awaits_node)).then_some(AwaitedStep::Start { max_transfer_time })
}

fn get_epoch_interval(view: &ClusterView) -> Duration {
    (view.settings.as_ref()).map_or(Duration::ZERO, |it| it.get_epoch_interval())
}

/// Returns the number of epochs by which an instance may trail at a takeover, given its `max_delay`.
fn get_max_lag(view: &ClusterView, max_delay: Duration) -> u64 {
    let interval = get_epoch_interval(view);
    let epoch_count = max_delay.as_millis().checked_div(interval.as_millis());
    MAX_TAKEOVER_LAG.max(epoch_count.unwrap_or(0) as u64)
}

/// Returns the progress of a candidate that computes every epoch.
fn measure_progress(draft: &Draft) -> Option<Progress> {
    let epochs = (list_leading_instances(draft)?.into_iter()).map(|it| it.retired_epoch);
    let (retired_epoch, complete_epoch) = (epochs.min()??, draft.state.complete_epoch?);
    (!is_coalescing(&draft.view)).then_some(Progress {
        time: draft.state.now,
        retired_epoch,
        complete_epoch,
    })
}

/// Returns whether every base worker of `retired` has an instance that has finished its complete epochs.
fn can_answer_queries(draft: &Draft, retired: &ClusterView) -> bool {
    let epoch_count = count_epochs(draft.state.complete_epoch).min(retired.get_job_epochs().end);
    (0..retired.count_base_workers()).all(|worker| {
        (retired.workers[worker].instances())
            .filter_map(|node| {
                (draft.observations).get_instance(draft.state.now, retired, node, worker)
            })
            .any(|it| !it.is_restoring && count_epochs(it.retired_epoch) >= epoch_count)
    })
}

/// Gives consecutive workers to the nodes that the active deployment needs least. Returns
/// [`AwaitedStep::Placement`] if the nodes do not suffice, even with those that may return.
fn place_candidate(draft: &mut Draft, start: Option<SnapshotStart>) -> Option<AwaitedStep> {
    let view = &draft.view;
    let rollout = view.get_pending_rollout().expect("a rollout is pending");
    let request = &rollout.request;
    let worker_count = request.layout.worker_count();
    let instance_count = worker_count * request.copy_count;
    let job_version = view.deployments.job_versions.len();
    let mut nodes =
        Vec::from_iter((view.iterate_job_nodes(job_version)).filter(|&it| view.is_up(it)));
    // A quarantine can last an hour, and starts again under a new leader.
    let slow_nodes = (view.iterate_job_nodes(job_version))
        .filter(|&it| draft.get_state(it) == NodeState::Slow && !draft.is_impaired(it));
    nodes.extend(slow_nodes.take(request.copy_count.saturating_sub(nodes.len())));
    if nodes.len() < request.copy_count {
        let down_nodes = (view.iterate_job_nodes(job_version))
            .filter(|&it| may_return(draft, it) && !nodes.contains(&it));
        return (nodes.len() + down_nodes.count() < request.copy_count)
            .then_some(AwaitedStep::Placement);
    }
    nodes.sort_by_key(|&node| {
        let load = draft.get_load(node);
        (
            load.instance_count(),
            view.metadata_replicas.contains(&node),
            load.replica_count > 0,
            draft.is_measured_slow(node),
            draft.get_storage_cost(node),
            (draft.get_slowdown(node) * 100.0) as u32,
        )
    });
    let mut nodes = gyre_protocol::interleave_zones(nodes, |&node| draft.zones.get_zone(node));
    nodes.sort_by_key(|&node| draft.get_load(node).instance_count());
    nodes.truncate(request.node_count.clamp(request.copy_count, instance_count));
    // The copies of a worker are half of this list apart.
    nodes.sort_by_key(|&node| (&view.nodes[&node].zone, node));
    let home_nodes = gyre_protocol::control::spread_instances(&nodes, instance_count);
    let place_worker = |worker: usize| {
        let (primary, copy) = (
            home_nodes[worker],
            home_nodes.get(worker_count + worker).copied(),
        );
        let checkpoint_holders = std::iter::once(primary).chain(copy).collect();
        WorkerPlacement {
            primary,
            copy,
            checkpoint_holders,
            successor: None,
            mirror: None,
        }
    };
    let mut rollout = rollout.clone();
    rollout.start_first_pass(draft.state.complete_epoch);
    let first_exact_epoch = rollout.first_exact_epoch;
    let candidate = Computation {
        generation: view.version + 1,
        workers: (0..worker_count).map(place_worker).collect(),
        committed_checkpoint: None,
        replay_epoch: None,
        deployment: Some(Deployment {
            layout: request.layout.clone(),
            copy_count: request.copy_count,
            job_version,
            home_nodes,
            start: start.map(|it| SnapshotStart {
                first_exact_epoch,
                ..it
            }),
            first_exact_epoch,
        }),
    };
    (rollout.phase, rollout.other) = (RolloutPhase::CatchingUp, Some(candidate));
    Arc::make_mut(&mut draft.view.deployments).memory_baseline = measure_memory_baseline(draft);
    *draft.view.get_rollout_mut() = rollout;
    draft.view.raise_reset_epoch();
    None
}

/// Returns the running instance of each worker that trails least, if each has one.
///
/// It masks a slower copy. Among hundreds of machines, some copy is always behind.
fn list_leading_instances<'a>(draft: &Draft<'a>) -> Option<Vec<&'a InstanceReport>> {
    let find_instance = |(worker, placement): (usize, &WorkerPlacement)| {
        (placement.instances())
            .filter(|&node| draft.is_usable_host(node))
            .filter_map(|node| draft.get_instance(node, worker))
            .filter(|it| !it.is_restoring)
            .min_by_key(|it| it.lag)
    };
    (draft.view.workers.iter().enumerate())
        .map(find_instance)
        .collect()
}

/// Returns whether `worker` would recover from the loss of any node as an active worker does.
///
/// With two copies, the faster one commits checkpoints alone. An active copy is evicted before it
/// trails by much, but a candidate's may still be at the start of its backlog.
fn is_redundant(draft: &Draft, worker: usize) -> bool {
    let view = &draft.view;
    let max_lag = get_max_lag(view, COPY_CATCH_UP_TIMEOUT);
    // While epoch 0 is incomplete, the active workers have loaded nothing either.
    let has_loaded =
        |it: &InstanceReport| it.retired_epoch.is_some() || draft.state.complete_epoch.is_none();
    let can_continue = |&node: &NodeId| {
        view.committed_holders(worker).contains(&node)
            || (draft.get_instance(node, worker))
                .is_some_and(|it| has_loaded(it) && it.lag <= max_lag)
    };
    let holders = (view.workers[worker].checkpoint_holders.iter().copied())
        .filter(|&node| view.is_live(node));
    !draft.has_permanent_copies()
        || holders.clone().filter(can_continue).count()
            >= CHECKPOINT_COPY_COUNT.min(holders.count())
}

/// Iterates over the node and the report of every instance.
fn iterate_instances<'a>(
    draft: &Draft<'a>,
) -> impl Iterator<Item = (NodeId, Option<&'a InstanceReport>)> {
    (draft.view.workers.iter().enumerate()).flat_map(move |(worker, placement)| {
        (placement.instances()).map(move |node| (node, draft.get_instance(node, worker)))
    })
}

/// Returns the memory of the nodes that run an instance.
fn list_memory_usage(draft: &Draft) -> Vec<(NodeId, MemoryUsage)> {
    let nodes = BTreeSet::from_iter(
        draft
            .view
            .workers
            .iter()
            .flat_map(WorkerPlacement::instances),
    );
    (draft.observations.list_reports(draft.state.now))
        .filter(|report| nodes.contains(&report.node))
        .filter_map(|report| Some((report.node, report.memory?)))
        .collect()
}

/// Returns whether `node` runs both deployments, and would soon make the cluster refuse input.
fn is_overcommitted(view: &ClusterView, node: NodeId, usage: MemoryUsage) -> bool {
    usage.is_too_full_to_share() && view.is_shared(node)
}

/// Records the failed primaries, and fails if a worker seems to crash its nodes.
fn check_hosts(draft: &mut Draft, unconfirmed_hosts: &UnconfirmedHosts) -> Result<(), AbortReason> {
    for worker in 0..draft.view.workers.len() {
        if let Some(primary) = unconfirmed_hosts.find_failed_host(&draft.view, worker) {
            let hosts = &mut draft.view.get_rollout_mut().failed_hosts;
            hosts.insert((worker, primary));
            if hosts.iter().filter(|it| it.0 == worker).count() >= MAX_FAILED_HOST_COUNT {
                return Err(AbortCause::CrashLoop.with_message(format!(
                    "{MAX_FAILED_HOST_COUNT} nodes have failed under its worker {worker}; check their logs"
                )));
            }
        }
    }
    Ok(())
}

/// Fails if the job has failed on an instance, or would refuse input that is accepted now.
fn check_job(draft: &Draft) -> Result<(), AbortReason> {
    let find_reason = |instance: &InstanceReport| {
        let failure =
            (instance.wait.as_ref()).filter(|it| matches!(it.cause, WaitCause::Failure { .. }));
        let refusal =
            (instance.refusal_reason.clone()).filter(|_| draft.view.refusal_reason.is_none());
        let reason = failure.and_then(|it| it.explanation.clone()).or(refusal)?;
        let message = format!("its worker {} failed: {reason}", instance.worker);
        Some(AbortCause::JobFailed.with_message(message))
    };
    (iterate_instances(draft).find_map(|(_, instance)| find_reason(instance?))).map_or(Ok(()), Err)
}
