//! Runs the queued rebuilds one at a time, also beside the merge of a snapshot, and decides which replicas are kept.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AbortCause, ClusterView, MemoryRemedy, MergePace, REBUILD_GENERATION_FLAG, Rebuild,
    RebuildAttempt, RebuildError, RebuildGoal, RebuildReport, RebuildStage,
};
use gyre_protocol::{Epoch, Instant, NodeId, WorkerId};

use super::merge_shares::MergeShares;
use crate::controller::Controller;
use crate::controller::draft::Draft;
use crate::controller::health::HealthTracker;
use crate::controller::observations::Observations;
use crate::controller::placement::rebuild_hosts::{is_confined, is_merge, place_workers};

const MAX_UNPINNED_REPLICAS: usize = 16;

/// The interrupted attempts after which a rebuild makes way for the next.
const MAX_INTERRUPTION_COUNT: u32 = 5;

/// A merge that lacks memory is repeated with this many times the passes, up to the maximum.
const PASS_COUNT_FACTOR: usize = 4;
const MAX_PASS_COUNT: usize = 64;

/// An unpinned replica is dropped after this time without a query.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The same for a replay, which nobody returns to once its reader has caught up.
const REPLAY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long the outcome of a rebuild is repeated before another can be requested.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(60);

/// The time from the failure of a pin's rebuild to the next attempt without a query. Such attempts
/// would otherwise occupy the cluster.
const PIN_ERROR_TIMEOUT: Duration = Duration::from_secs(600);

/// A replica is evicted for its memory once it has been idle this long, so that two clients cannot
/// evict each other's epochs between their retries. After the timeout, it is evicted in any case.
const MIN_EVICTION_IDLE_TIME: Duration = Duration::from_secs(5);
const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The time in which hosts free the memory of a stopped attempt, and the cause of an outage is found.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The timers of the rebuilds.
#[derive(Default)]
pub(crate) struct RebuildPlanner {
    /// When this leader first saw each rebuild in its current stage.
    stages: BTreeMap<u64, (RebuildStage, Instant)>,
    next_start_time: Option<Instant>,
    /// When the latest rebuild of each pin has failed, if it has.
    pin_failure_times: BTreeMap<Epoch, Instant>,
    merge_shares: MergeShares,
}

impl RebuildPlanner {
    pub fn plan_rebuilds(&mut self, draft: &mut Draft, health: &HealthTracker) {
        let (now, rebuilds) = (draft.state.now, &draft.state.view.rebuilds);
        (self.stages)
            .retain(|number, (stage, _)| rebuilds.get(number).is_some_and(|it| it.stage == *stage));
        // The idle time and the number of each ready replica that covers no pin.
        let mut unpinned = Vec::new();
        let mut stalled_numbers = Vec::new();
        self.merge_shares.record_backlog(draft);
        for (&number, rebuild) in rebuilds {
            let (_, start_time) =
                (self.stages.entry(number)).or_insert((rebuild.stage.clone(), now));
            if is_awaiting_last_part(draft, rebuild) {
                *start_time = now;
            }
            let rebuild = &self.merge_shares.update_attempt(draft, number, rebuild);
            let report = rebuild.attempt.as_ref().and_then(|attempt| {
                (find_misplaced_host(draft, rebuild, attempt).map(RebuildReport::Failed)).or_else(
                    || merge_reports(draft.observations, now, &draft.view, rebuild, attempt),
                )
            });
            if matches!(report, Some(RebuildReport::Stalled(_))) {
                stalled_numbers.push(number);
            }
            match (&rebuild.stage, report) {
                _ if self.has_expired(draft, number, rebuild) => {
                    draft.view.rebuilds.remove(&number);
                }
                (RebuildStage::Running, Some(report)) => self.end_attempt(draft, number, report),
                (RebuildStage::Ready, Some(RebuildReport::Ready(idle_time))) => {
                    unpinned
                        .extend((!is_pinned(&draft.view, rebuild)).then_some((idle_time, number)));
                }
                (RebuildStage::Ready, Some(report)) => {
                    tracing::info!(goal = ?rebuild.goal, ?report, "lost a rebuilt epoch");
                    draft.view.rebuilds.remove(&number);
                }
                _ => {}
            }
        }
        unpinned.sort_unstable();
        for (rank, &(idle_time, number)) in unpinned.iter().enumerate() {
            let timeout = match rebuilds[&number].goal {
                RebuildGoal::Replay(_) => REPLAY_IDLE_TIMEOUT,
                _ => IDLE_TIMEOUT,
            };
            if rank >= MAX_UNPINNED_REPLICAS || idle_time >= timeout {
                draft.view.rebuilds.remove(&number);
            }
        }
        plan_rollout_snapshot(draft, !stalled_numbers.is_empty());
        self.request_pinned_replicas(draft);
        self.start_attempt(draft, health, &unpinned, &stalled_numbers);
    }

    /// Queues a rebuild of each pin that has none, unless one has failed within [`PIN_ERROR_TIMEOUT`].
    fn request_pinned_replicas(&mut self, draft: &mut Draft) {
        let (now, pins, view) = (draft.state.now, &draft.state.view.pins, &mut draft.view);
        (self.pin_failure_times)
            .retain(|pin, time| pins.contains(pin) && now - *time < PIN_ERROR_TIMEOUT);
        for &epoch in pins {
            let goal = RebuildGoal::Replica {
                first_epoch: epoch,
                last_epoch: epoch,
            };
            match view.find_rebuild(goal, 0).map(|it| &it.stage) {
                Some(RebuildStage::Failed(
                    RebuildError::SummaryDiffers(_)
                    | RebuildError::Permanent(_)
                    | RebuildError::InsufficientMemory(_),
                )) => {
                    self.pin_failure_times.entry(epoch).or_insert(now);
                }
                Some(_) => _ = self.pin_failure_times.remove(&epoch),
                None if !self.pin_failure_times.contains_key(&epoch)
                    && view
                        .iterate_rebuild_hosts(view.find_job_version(epoch))
                        .next()
                        .is_some() =>
                {
                    // A later step repeats a request that is postponed.
                    _ = view.request_rebuild(goal, 0, draft.state.complete_epoch);
                }
                None => {}
            }
        }
    }

    /// Returns the time that the rebuild `number` has spent in the stage of the committed view.
    fn get_stage_time(&self, number: u64, now: Instant) -> Duration {
        (self.stages.get(&number)).map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    /// Returns whether nobody needs `rebuild` or its outcome any more.
    fn has_expired(&self, draft: &Draft, number: u64, rebuild: &Rebuild) -> bool {
        let view = &draft.view;
        let timeout = match rebuild.stage {
            RebuildStage::Failed(RebuildError::Interrupted(_)) => RETRY_DELAY,
            RebuildStage::Finished(_) if view.get_rollout_write_goal() == Some(rebuild.goal) => {
                Duration::MAX
            }
            RebuildStage::Failed(_) | RebuildStage::Finished(_) => OUTCOME_TIMEOUT,
            RebuildStage::Queued | RebuildStage::Running | RebuildStage::Ready => Duration::MAX,
        };
        let is_ready = rebuild.stage == RebuildStage::Ready;
        let is_needed = match rebuild.goal {
            RebuildGoal::WriteSnapshot { is_for_rollout, .. } => {
                !is_for_rollout || view.get_rollout_write_goal() == Some(rebuild.goal)
            }
            RebuildGoal::VerifySnapshot(_) => true,
            RebuildGoal::Replay(_) if is_ready => true,
            RebuildGoal::Replica { .. } if is_ready && is_pinned(view, rebuild) => true,
            RebuildGoal::Replica { first_epoch, .. } | RebuildGoal::Replay(first_epoch) => {
                view.check_retained(first_epoch).is_ok()
            }
        };
        // A node with the binary has returned, so a new replica can answer the named results too.
        let is_incomplete = (rebuild.attempt.as_ref()).is_some_and(|attempt| {
            attempt.is_base_only && !view.is_rebuilt_base_only(attempt.job_version)
        });
        !is_needed || is_incomplete || self.get_stage_time(number, draft.state.now) >= timeout
    }

    /// Moves the running rebuild `number` to its next stage if `report` shows an outcome.
    fn end_attempt(&mut self, draft: &mut Draft, number: u64, report: RebuildReport) {
        let now = draft.state.now;
        let has_evictable = (draft.view.rebuilds.values())
            .any(|it| it.stage == RebuildStage::Ready && !is_pinned(&draft.view, it));
        let mut rebuild = Rebuild::clone(&draft.view.rebuilds[&number]);
        let report = match (report, rebuild.goal) {
            (RebuildReport::Checked(check), RebuildGoal::VerifySnapshot(snapshot)) => {
                (check.verify_snapshot(&snapshot)).map_or_else(RebuildReport::Failed, |()| {
                    RebuildReport::Ready(Duration::ZERO)
                })
            }
            (report, _) => report,
        };
        rebuild.stage = match (report, rebuild.goal) {
            (
                RebuildReport::Running { .. }
                | RebuildReport::Stalled(_)
                | RebuildReport::Checked(_),
                _,
            ) => return,
            (RebuildReport::Written(snapshot), _)
            | (RebuildReport::Ready(_), RebuildGoal::VerifySnapshot(snapshot)) => {
                let (goal, duration) = (rebuild.goal, self.get_stage_time(number, now));
                tracing::info!(?goal, ?duration, "all workers of a snapshot have finished");
                RebuildStage::Finished(snapshot)
            }
            (RebuildReport::Ready(_), goal) => {
                let (epoch, duration) = (goal.get_first_epoch(), self.get_stage_time(number, now));
                tracing::info!(epoch, ?duration, "rebuilt an epoch");
                RebuildStage::Ready
            }
            (RebuildReport::Failed(error), goal) => {
                self.next_start_time = Some(now + RETRY_DELAY);
                let has_further_hosts = rebuild.attempt.as_ref().is_none_or(|it| {
                    !is_confined(draft, goal, it.job_version)
                        || draft.view.list_job_builds(it.job_version).len() > 1
                });
                let pass_count = rebuild.get_pass_count();
                let remedy = if has_evictable && !rebuild.uses_all_nodes() {
                    Some(MemoryRemedy::EvictReplicas)
                } else if !rebuild.uses_all_nodes() {
                    has_further_hosts.then_some(MemoryRemedy::UseAllNodes)
                } else {
                    (is_merge(&draft.view, goal) && pass_count < MAX_PASS_COUNT)
                        .then_some(MemoryRemedy::MergeInPasses(PASS_COUNT_FACTOR * pass_count))
                };
                rebuild.worker_count = (rebuild.attempt.as_ref())
                    .filter(|_| matches!(error, RebuildError::Interrupted(_)))
                    .filter(|_| is_merge(&draft.view, goal))
                    .map(|attempt| attempt.hosts.len());
                if prepare_retry(&mut rebuild, &error, remedy) {
                    tracing::info!(?goal, %error, "a rebuild starts again");
                    RebuildStage::Queued
                } else {
                    tracing::warn!(?goal, %error, "a rebuild has failed");
                    RebuildStage::Failed(error)
                }
            }
        };
        rebuild
            .attempt
            .take_if(|_| rebuild.stage != RebuildStage::Ready);
        draft.view.rebuilds.insert(number, Arc::new(rebuild));
    }

    /// Places the oldest queued rebuild that no running one blocks, after evicting `unpinned` if it needs that.
    ///
    /// The snapshots in `stalled_numbers` can wait for the log indefinitely, so they block only other
    /// snapshots. They keep their attempts, since a new one would append the saved parts again.
    fn start_attempt(
        &mut self,
        draft: &mut Draft,
        health: &HealthTracker,
        unpinned: &[(Duration, u64)],
        stalled_numbers: &[u64],
    ) {
        let (now, view) = (draft.state.now, &mut draft.view);
        // That budget counts the growth of the whole node, so one rebuild would exhaust another's.
        let has_fixed_budget =
            (draft.observations.list_reports(now)).any(|report| report.max_rebuild_bytes > 0);
        let running_goals = (view.rebuilds.iter())
            .filter(|(_, it)| it.stage == RebuildStage::Running)
            .filter_map(|(number, it)| (!stalled_numbers.contains(number)).then_some(it.goal));
        let running_goals = Vec::from_iter(running_goals);
        let can_start = |rebuild: &Rebuild| {
            let is_writer = matches!(rebuild.goal, RebuildGoal::WriteSnapshot { .. });
            rebuild.stage == RebuildStage::Queued
                && (!is_writer || stalled_numbers.is_empty())
                && (running_goals.iter())
                    .all(|&it| !has_fixed_budget && can_start_beside(view, rebuild.goal, it))
        };
        // The pruner's snapshot comes first, because input may be refused until it is written.
        let candidates = view.rebuilds.iter().filter(|(_, it)| can_start(it));
        let Some((&number, rebuild)) = candidates
            .min_by_key(|(_, it)| {
                !matches!(
                    it.goal,
                    RebuildGoal::WriteSnapshot {
                        is_for_rollout: false,
                        ..
                    }
                )
            })
            .filter(|_| self.next_start_time.is_none_or(|time| now >= time))
        else {
            return;
        };
        let mut rebuild = Rebuild::clone(rebuild);
        if rebuild.memory_remedy == Some(MemoryRemedy::EvictReplicas) && !unpinned.is_empty() {
            let is_overdue = self.get_stage_time(number, now) >= EVICTION_TIMEOUT;
            for (idle_time, number) in unpinned {
                if is_overdue || *idle_time >= MIN_EVICTION_IDLE_TIME {
                    view.rebuilds.remove(number);
                    self.next_start_time = Some(now + RETRY_DELAY);
                }
            }
            return;
        }
        let is_rollout_check = view
            .find_rollout_snapshot()
            .map(RebuildGoal::VerifySnapshot)
            == Some(rebuild.goal);
        let check_epoch = view.get_rollout_check_epoch().filter(|_| is_rollout_check);
        let first_epoch = (rebuild.goal.get_first_epoch().or(check_epoch))
            .unwrap_or(view.get_first_binary_epoch());
        // A snapshot is written by the binary that is to read it.
        let job_version = match rebuild.goal {
            RebuildGoal::WriteSnapshot { is_for_rollout, .. } => match is_for_rollout {
                true => view.deployments.job_versions.len(),
                false => view.get_current_job_version(),
            },
            _ => view.find_job_version(first_epoch),
        };
        let base = match rebuild.goal {
            RebuildGoal::VerifySnapshot(snapshot) => Some(snapshot),
            _ => view.input_snapshot,
        };
        let covered_epoch = match rebuild.goal {
            RebuildGoal::VerifySnapshot(snapshot) if is_merge(view, rebuild.goal) => {
                view.find_covered_epoch(&snapshot)
            }
            _ => None,
        };
        let generation = (view.version + 1) | REBUILD_GENERATION_FLAG;
        let start_error = match rebuild.goal {
            // Another pruner's snapshot has been committed while this rebuild was queued.
            RebuildGoal::WriteSnapshot { next_epoch, .. }
                if next_epoch <= view.get_first_log_epoch() =>
            {
                Some(format!(
                    "the committed snapshot already covers the epochs before {next_epoch}"
                ))
            }
            // It would occupy the queue until the next seal.
            RebuildGoal::VerifySnapshot(_) if draft.state.complete_epoch < Some(first_epoch) => {
                Some(format!("epoch {first_epoch} is not complete"))
            }
            RebuildGoal::VerifySnapshot(snapshot) if check_epoch.is_none() => {
                view.check_snapshot_job(&snapshot).err()
            }
            _ => None,
        };
        match place_workers(draft, health, &rebuild, job_version) {
            None => return,
            Some(_) if let Some(message) = start_error => {
                rebuild.stage = RebuildStage::Failed(RebuildError::Interrupted(message));
            }
            Some(hosts) if hosts.is_empty() => {
                let message = "no node that is up runs that binary of the job".to_owned();
                rebuild.stage = RebuildStage::Failed(RebuildError::Interrupted(message));
            }
            Some(hosts) => {
                rebuild.stage = RebuildStage::Running;
                rebuild.attempt = Some(RebuildAttempt {
                    generation,
                    hosts,
                    base,
                    first_epoch,
                    job_version,
                    is_base_only: draft.view.is_rebuilt_base_only(job_version),
                    covered_epoch,
                    pace: MergePace::Normal,
                    finished_shares: BTreeMap::new(),
                });
            }
        }
        draft.view.rebuilds.insert(number, Arc::new(rebuild));
    }
}

impl Controller {
    /// Returns the merged reports of the rebuild with `generation`, if there are any.
    pub fn describe_rebuild(
        &self,
        now: Instant,
        view: &ClusterView,
        generation: u64,
    ) -> Option<RebuildReport> {
        let (rebuild, attempt) = view.find_rebuild_attempt(generation)?;
        merge_reports(&self.observations, now, view, rebuild, attempt)
    }
}

/// Returns whether `rebuild` has written a snapshot that the pruner cannot verify yet. Nothing else in the
/// view names that snapshot, so the outcome's timeout starts afterwards. It also runs during a backlog,
/// because a failed job never completes the parts, and the snapshot would postpone its correction.
fn is_awaiting_last_part(draft: &Draft, rebuild: &Rebuild) -> bool {
    let (RebuildGoal::WriteSnapshot { .. }, RebuildStage::Finished(snapshot)) =
        (rebuild.goal, &rebuild.stage)
    else {
        return false;
    };
    draft.backlog_epoch_count == 0
        && draft.state.complete_epoch < Some(snapshot.last_part_epoch)
        && snapshot.next_epoch > draft.view.get_first_log_epoch()
        && draft.view.check_snapshot_job(snapshot).is_ok()
}

/// Returns whether a rebuild for `goal` may start while one for `running_goal` runs.
///
/// A merge needs little memory, so it runs beside the rebuild of an epoch. But no further snapshot is
/// written meanwhile, because each one that is committed can prune the input of that rebuild.
fn can_start_beside(view: &ClusterView, goal: RebuildGoal, running_goal: RebuildGoal) -> bool {
    let is_on_disk = |goal| match goal {
        RebuildGoal::VerifySnapshot(it) if view.find_covered_epoch(&it).is_none() => false,
        _ => is_merge(view, goal),
    };
    match goal {
        RebuildGoal::Replica { .. } | RebuildGoal::Replay(_) => is_on_disk(running_goal),
        RebuildGoal::VerifySnapshot(_) => {
            is_on_disk(goal) && running_goal.get_first_epoch().is_some()
        }
        RebuildGoal::WriteSnapshot { .. } => false,
    }
}

/// Returns an error if a host has taken a worker over while `attempt` is running and confined.
fn find_misplaced_host(
    draft: &Draft,
    rebuild: &Rebuild,
    attempt: &RebuildAttempt,
) -> Option<RebuildError> {
    let host = (attempt.hosts.iter()).find(|&&host| draft.is_compute_only(host))?;
    (rebuild.stage == RebuildStage::Running
        && is_confined(draft, rebuild.goal, attempt.job_version))
    .then(|| RebuildError::Interrupted(format!("node {host} has become a compute node")))
}

/// Returns why `host` cannot continue a rebuild, if it cannot.
pub(super) fn find_host_error(
    observations: &Observations,
    now: Instant,
    view: &ClusterView,
    host: NodeId,
) -> Option<RebuildError> {
    let description = match view.is_live(host) {
        false => "is down",
        true if view.is_up(host) => return None,
        true => observations
            .get_report(now, host)?
            .disk_fault?
            .get_description(),
    };
    Some(RebuildError::Interrupted(format!(
        "node {host} {description}"
    )))
}

/// Returns the state of all workers of `attempt`, or `None` while a host has yet to report.
fn merge_reports(
    observations: &Observations,
    now: Instant,
    view: &ClusterView,
    rebuild: &Rebuild,
    attempt: &RebuildAttempt,
) -> Option<RebuildReport> {
    let find_error = |&host| find_host_error(observations, now, view, host);
    if let Some(error) = attempt.hosts.iter().find_map(find_error) {
        return Some(RebuildReport::Failed(error));
    }
    let get_report = |(worker, host): (WorkerId, NodeId)| {
        let report = observations.get_report(now, host);
        let worker_report = report.and_then(|report| report.rebuilds.get(&worker));
        match (worker_report, attempt.finished_shares.get(&worker.index)) {
            // A finished worker still reads for the others, which can fail.
            (Some(report @ RebuildReport::Failed(_)), _)
            | (_, Some(report))
            | (Some(report), _) => Some(report.clone()),
            _ => (report.is_some() || rebuild.stage == RebuildStage::Running)
                .then(RebuildReport::default),
        }
    };
    let reports: Vec<_> = attempt
        .iterate_workers()
        .map(get_report)
        .collect::<Option<_>>()?;
    reports.into_iter().reduce(RebuildReport::merge)
}

fn is_pinned(view: &ClusterView, rebuild: &Rebuild) -> bool {
    view.pins.iter().any(|&pin| rebuild.goal.covers(pin))
}

/// Records `error` in `rebuild`, and returns whether another attempt may succeed, given the
/// `remedy` for a lack of memory.
fn prepare_retry(
    rebuild: &mut Rebuild,
    error: &RebuildError,
    remedy: Option<MemoryRemedy>,
) -> bool {
    match error {
        RebuildError::SummaryDiffers(_) | RebuildError::Permanent(_) => false,
        RebuildError::InsufficientMemory(_) => {
            rebuild.memory_remedy = remedy.or(rebuild.memory_remedy);
            remedy.is_some()
        }
        RebuildError::Interrupted(_) => {
            rebuild.interruption_count += 1;
            rebuild.interruption_count < MAX_INTERRUPTION_COUNT
        }
    }
}

/// Requests the snapshot that a rollout waits for, and its check once the seal timer has made it
/// readable. Then it starts the candidate.
///
/// The candidate replays the log instead if no snapshot can be written. A snapshot only saves time,
/// and the deployment may be the remedy for that very failure.
fn plan_rollout_snapshot(draft: &mut Draft, is_stalled: bool) {
    let (view, complete_epoch) = (&mut draft.view, draft.state.complete_epoch);
    let request_rebuild = |view: &mut ClusterView, goal| {
        // A later step repeats a request that is postponed.
        _ = view.request_rebuild(goal, 0, complete_epoch);
        view.find_rebuild(goal, 0)
            .map(|rebuild| rebuild.stage.clone())
    };
    if let Some(goal) = view.get_rollout_write_goal() {
        let reports = draft.observations.list_reports(draft.state.now);
        let open_epoch = reports.filter_map(|report| report.open_epoch).max();
        match request_rebuild(view, goal) {
            Some(RebuildStage::Finished(snapshot))
                if open_epoch > Some(*snapshot.get_part_epochs().end()) => {}
            Some(RebuildStage::Failed(_)) => return view.skip_rollout_rebuild(),
            _ if is_stalled || !view.has_seal_timer() => return view.skip_rollout_rebuild(),
            _ => return,
        }
    }
    let snapshot = view.find_rollout_snapshot();
    let Some(checked_snapshot) = view.get_rollout_check_epoch().and(snapshot) else {
        return view.start_candidate(snapshot);
    };
    match request_rebuild(view, RebuildGoal::VerifySnapshot(checked_snapshot)) {
        Some(RebuildStage::Finished(_)) => view.start_candidate(snapshot),
        Some(RebuildStage::Failed(RebuildError::SummaryDiffers(epoch)))
            if snapshot == view.input_snapshot =>
        {
            view.abort_rollout(AbortCause::JobFailed.with_message(format!(
                "the running job does not reproduce epoch {epoch} from the snapshot of the pruned input, \
                 so its results depend on more than enable_snapshots declares; correct the job and \
                 upgrade it, or load its input into a new cluster"
            )));
        }
        // An interrupted rebuild expires, and is requested again.
        Some(RebuildStage::Failed(error)) if !matches!(error, RebuildError::Interrupted(_)) => {
            tracing::warn!(%error, "the new deployment replays the log, because enable_snapshots is not confirmed");
            view.skip_rollout_rebuild();
        }
        _ => {}
    }
}
