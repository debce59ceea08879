//! One worker of a rebuild, from its first view until it fails or is dropped.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_checkpoint::StoreClient;
use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{CompactedJob, Epoch, Job, QueryError, SnapshotCheckedJob};
use gyre_protocol::control::{
    AdvanceRequest, ClusterView, ControlError, InputSnapshot, JobWindow, RECENT_EPOCH_COUNT,
    RebuildError, RebuildGoal, RebuildReport, RebuildStage, ReplayPlan, WaitCause, count_epochs,
};
use gyre_protocol::execution::{WorkerMessage, WorkerReply};
use gyre_protocol::input::LogError;
use gyre_protocol::memory::release_free_pages;
use gyre_protocol::{
    Address, Instant, Message, NodeId, Notice, Outbox, Reply, ServiceContext, ServiceId, WorkerId,
};

use super::Failure;
use super::input::RebuildInput;
use super::memory::RebuildMemoryBudget;
use super::merge::{MergePlan, SnapshotMerge};
use super::part_writer::PartWriter;
use super::phase_log::{Phase, PhaseLog};
use super::snapshot_pacer::SnapshotPacer;
use crate::failure::JobFailure;
use crate::instance::{Instance, InstanceStart};
use crate::queries::{Query, QueryTarget};
use crate::replay::{Comparison, Replay, SUMMARIES_PER_REQUEST};

/// How far a replay runs beyond the last requested epoch.
const LOOKAHEAD_EPOCHS: Epoch = 48;

/// The wait for a neighbor after which the loss of the connection to it ends the attempt.
const NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct RebuildWorker {
    context: ServiceContext,
    id: WorkerId,
    goal: RebuildGoal,
    /// The projection for `id`, as of the start. Only a merge follows a later placement.
    view: Arc<ClusterView>,
    /// The attempt's version of the job.
    job: Arc<dyn Job>,
    /// The first epoch of the next version.
    job_end_epoch: Epoch,
    plan: ReplayPlan,
    /// The epoch with which the worker is ready.
    target_epoch: Epoch,
    /// The last epoch that a reader of a replay has asked for.
    requested_epoch: Epoch,
    replay: Replay,
    /// Cleared by a reply without summaries, until the next report.
    may_fetch: bool,
    /// `None` until the summary from which the job resumes has arrived.
    computation: Option<(Instance, RebuildInput)>,
    /// Replaces `computation` if the goal needs no results of the job.
    merge: Option<SnapshotMerge>,
    pass_count: usize,
    /// The last epoch that the checked snapshot covers, if its summary is stored and may have digests.
    covered_epoch: Option<Epoch>,
    /// The outcome of this share, if an earlier instance of the worker has reached it.
    finished_report: Option<RebuildReport>,
    part_writer: Option<PartWriter>,
    pacer: SnapshotPacer,
    phase_log: PhaseLog,
    memory: RebuildMemoryBudget,
    queries: Vec<Query>,
    queried_at: Instant,
    is_ready: bool,
    /// The hosts that the oldest epoch has waited for longer than [`NEIGHBOR_TIMEOUT`].
    overdue_hosts: Vec<NodeId>,
}

impl RebuildWorker {
    pub fn new(
        context: ServiceContext,
        id: WorkerId,
        job: &Arc<dyn Job>,
        view: &Arc<ClusterView>,
        now: Instant,
    ) -> Result<Self, Failure> {
        let node = context.node_id;
        let ((rebuild, attempt), projection) = (view.find_rebuild_attempt(id.generation))
            .filter(|(rebuild, attempt)| {
                rebuild.stage == RebuildStage::Running
                    && (attempt.is_base_only
                        || view.can_build_run_job(
                            context.settings.get_job_build(),
                            attempt.job_version,
                        ))
            })
            .zip(view.project(id.generation))
            .ok_or_else(|| Failure::interrupted(format!("node {node} has restarted")))?;
        let job = match projection.get_current_job() {
            version if attempt.is_base_only => {
                job.configure_base(version.map(|version| &*version.job_file))
            }
            Some(version) => job.reconfigure(&version.identity, &version.job_file),
            None => Ok(Arc::clone(job)),
        };
        let job = job.map_err(Failure::permanent)?;
        let plan = (projection.plan_rebuild(rebuild.goal, attempt, JobWindow::from_job(&*job)))
            .map_err(Failure::permanent)?;
        let target_epoch = match rebuild.goal {
            RebuildGoal::WriteSnapshot { next_epoch, .. } => next_epoch - 1,
            RebuildGoal::Replica { last_epoch, .. } => last_epoch,
            RebuildGoal::Replay(_) | RebuildGoal::VerifySnapshot(_) => plan.first_exact_epoch,
        };
        let finished_report = attempt.finished_shares.get(&id.index).cloned();
        let part_writer = match rebuild.goal {
            RebuildGoal::WriteSnapshot { next_epoch, .. } if finished_report.is_none() => {
                let snapshot = InputSnapshot {
                    next_epoch,
                    id: view.derive_snapshot_id(context.cluster.cluster_id, attempt, next_epoch),
                    ..InputSnapshot::default()
                };
                Some(PartWriter::new(&context, &projection, id, snapshot))
            }
            _ => None,
        };
        Ok(Self {
            id,
            goal: rebuild.goal,
            replay: Replay::new(&job, node, context.random_seed),
            job,
            job_end_epoch: projection.get_job_epochs().end,
            pacer: SnapshotPacer::new(&context, view, &projection),
            view: projection,
            plan,
            target_epoch,
            requested_epoch: target_epoch,
            may_fetch: true,
            computation: None,
            merge: None,
            pass_count: rebuild.get_pass_count(),
            covered_epoch: attempt.covered_epoch,
            finished_report,
            part_writer,
            phase_log: PhaseLog::new(id),
            memory: RebuildMemoryBudget::new(&context, view),
            queries: Vec::new(),
            queried_at: now,
            is_ready: false,
            overdue_hosts: Vec::new(),
            context,
        })
    }

    /// Drops the worker, and returns the queries that it has not answered.
    pub fn into_queries(self) -> Vec<Query> {
        self.queries
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Failure> {
        let message = match message {
            Message::Worker(message) => message,
            Message::Reply { request_id, reply } => {
                match (reply, &mut self.part_writer) {
                    (Reply::Log(reply), Some(writer))
                        if let Some(index) = writer.find_part(request_id) =>
                    {
                        writer.handle_reply(now, index, reply)?
                    }
                    (Reply::Log(reply), _) if let Some(merge) = &mut self.merge => {
                        let start_time = self.context.clock.now();
                        merge
                            .sender
                            .handle_reply(now, request_id, reply, &mut self.pacer)?;
                        self.phase_log.busy_duration += self.context.clock.now() - start_time;
                    }
                    (Reply::Control(result), _) => {
                        match self.replay.handle_reply(request_id, result) {
                            Some(Err(error @ ControlError::Pruned { .. })) => {
                                return Err(Failure::interrupted(error));
                            }
                            Some(Ok(0) | Err(_)) => self.may_fetch = false,
                            _ => {}
                        }
                    }
                    _ => {}
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        match (message, &mut self.computation, from.service) {
            (
                WorkerMessage::Exchange(message),
                Some((instance, _)),
                ServiceId::Worker(neighbor),
            ) => {
                let can_continue =
                    instance.handle_exchange((neighbor.index, from.node), message)?;
                if !can_continue {
                    let message = format!("{from} needs batches that have been discarded");
                    return Err(Failure::interrupted(message));
                }
            }
            (WorkerMessage::Input(delivery), Some((_, input)), _) => {
                input.handle_delivery(delivery)
            }
            (WorkerMessage::Merge(message), ..) if let Some(merge) = &mut self.merge => {
                merge.handle_message(now, from, message, outbox)
            }
            (WorkerMessage::InputFailed(error), ..) => match error {
                LogError::Lost(_) | LogError::Invalid(_) => return Err(Failure::permanent(error)),
                // A replay's read times out while it waits for the next seal.
                _ if self.is_ready && !matches!(error, LogError::Pruned { .. }) => {}
                _ => return Err(Failure::interrupted(error)),
            },
            (
                WorkerMessage::Query {
                    request_id,
                    epoch,
                    request,
                },
                ..,
            ) => {
                self.queried_at = now;
                match self.answer_without_state(epoch, &request) {
                    Some(reply) => outbox.reply(from, request_id, reply),
                    None => self.queries.push(Query {
                        from,
                        request_id,
                        epoch,
                        request,
                    }),
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn handle_notice(&mut self, now: Instant, notice: Notice) -> Result<(), Failure> {
        match (notice, &mut self.computation) {
            (Notice::View(view), _) => {
                let next_job =
                    (view.deployments.job_versions).get(self.view.get_current_job_version());
                self.job_end_epoch = next_job.map_or(Epoch::MAX, |it| it.first_epoch);
                let projection = view.project(self.id.generation);
                if let Some(projection) = &projection {
                    self.pacer.adopt_view(&view, projection);
                }
                match (projection, &mut self.merge) {
                    (Some(projection), Some(merge)) => merge.adopt_view(now, projection),
                    (Some(projection), _) if projection.workers != self.view.workers => {
                        if self.computation.is_some() {
                            return Err(Failure::interrupted("a host of the rebuild has failed"));
                        }
                        self.view = projection;
                    }
                    _ => {}
                }
            }
            (Notice::PeerDisconnected(node), _) if self.overdue_hosts.contains(&node) => {
                let message = format!("node {} cannot reach node {node}", self.context.node_id);
                return Err(Failure::interrupted(message));
            }
            // It concerns a message from before the neighbor subscribed, which it does only once.
            (Notice::Undeliverable(_), _) => {}
            (notice, Some((instance, _))) => instance.handle_notice(notice, self.id.generation),
            _ => {}
        }
        Ok(())
    }

    /// Does a bounded amount of work. Returns the report to send, if any, and the next deadline.
    pub fn poll(
        &mut self,
        now: Instant,
        is_report_due: bool,
        outbox: &mut Outbox,
    ) -> Result<(Option<RebuildReport>, Option<Instant>), Failure> {
        self.may_fetch |= is_report_due;
        let is_bounded = match &self.merge {
            Some(merge) => !merge.is_overflowing(),
            None => self.computation.is_none(),
        };
        (self.memory).check_usage(now, self.is_ready, is_bounded, &self.context)?;
        if self.computation.is_none() && self.merge.is_none() {
            self.start_work(now, outbox)?;
        }
        let was_ready = self.is_ready;
        let mut deadline = self.run_epochs(now, is_report_due, outbox)?.then_some(now);
        if let Some((instance, _)) = self.computation.as_mut().filter(|_| self.is_ready) {
            let retired_epoch = instance.get_retired_epoch();
            for query in self.queries.extract_if(.., |it| it.epoch <= retired_epoch) {
                let (reply, _) = instance.answer_query(query.epoch, &query.request);
                outbox.reply(query.from, query.request_id, reply);
            }
        }
        if let Some(merge) = &mut self.merge {
            let start_time = self.context.clock.now();
            deadline = merge.poll(now, &mut self.pacer, outbox)?;
            self.phase_log.busy_duration += self.context.clock.now() - start_time;
            self.is_ready = merge.get_check().is_some();
        }
        if let Some(writer) = &mut self.part_writer {
            let take_payload = || match (&mut self.merge, &mut self.computation) {
                (Some(merge), _) => Ok(merge.take_payload()),
                (_, Some((instance, _))) if self.is_ready => {
                    (instance.answer_query(None, &[]).0.map(Some)).map_err(Failure::permanent)
                }
                _ => Ok(None),
            };
            let append_time = writer.poll(now, &mut self.pacer, take_payload, outbox)?;
            deadline = deadline.into_iter().chain(append_time).min();
        }
        self.log_phase(now);
        let has_become_ready = self.is_ready && !was_ready;
        if has_become_ready {
            self.queried_at = now;
            release_free_pages();
        }
        let report = (is_report_due || has_become_ready).then(|| self.build_report(now));
        let deadline = deadline.into_iter().chain(self.memory.get_deadline()).min();
        Ok((report, deadline))
    }

    fn log_phase(&mut self, now: Instant) {
        let Some(merge) = self
            .merge
            .as_ref()
            .filter(|_| self.finished_report.is_none())
        else {
            return;
        };
        let phase = match &self.part_writer {
            Some(_) if merge.is_receiving() => Phase::Shuffle,
            Some(writer) if !writer.is_finished() => Phase::Write,
            None if !self.is_ready => Phase::Check,
            _ => Phase::Finished,
        };
        let saved_bytes = (self.part_writer.as_ref()).map_or(0, |it| it.saved_parts.byte_count);
        (self.phase_log).record_phase(now, phase, merge.count_read_bytes(), saved_bytes);
    }

    /// Returns the reply to a query that does not read the dataflow's state.
    fn answer_without_state(
        &mut self,
        epoch: Option<Epoch>,
        request: &[u8],
    ) -> Option<WorkerReply> {
        match (epoch, self.goal) {
            (None, RebuildGoal::Replay(_)) => Some(match decode(request) {
                Ok(request) => Ok(encode(&self.advance_replay(request))),
                Err(error) => Err(error.into()),
            }),
            (Some(epoch), RebuildGoal::Replay(first_epoch)) if epoch >= first_epoch => None,
            (Some(epoch), goal) if goal.covers(epoch) => None,
            (_, goal) => {
                let message = format!("the rebuild for {goal:?} does not have epoch {epoch:?}");
                Some(Err(QueryError::Invalid(message)))
            }
        }
    }

    fn advance_replay(&mut self, (first_epoch, last_epoch): AdvanceRequest) -> Option<Epoch> {
        let verified_epoch = self.computation.as_ref()?.0.get_retired_epoch()?;
        if first_epoch + RECENT_EPOCH_COUNT < self.requested_epoch + LOOKAHEAD_EPOCHS
            || last_epoch > verified_epoch + RECENT_EPOCH_COUNT / 2
        {
            return None;
        }
        self.requested_epoch = self.requested_epoch.max(last_epoch);
        Some(verified_epoch)
    }

    fn fetch_summary(&mut self, epoch: Epoch, outbox: &mut Outbox) -> bool {
        let count = match self.goal {
            _ if self.id.index > 0 => 1,
            RebuildGoal::Replay(_) => SUMMARIES_PER_REQUEST,
            _ => SUMMARIES_PER_REQUEST.min(self.target_epoch + 1 - epoch),
        };
        self.replay.find_fetched_epoch(epoch) == Some(epoch)
            || self.may_fetch && self.replay.fetch_summary(epoch, count, outbox)
    }

    /// Starts the merge or the dataflow, once the summary that it needs has arrived.
    fn start_work(&mut self, now: Instant, outbox: &mut Outbox) -> Result<(), Failure> {
        let summary_epoch = self.covered_epoch.or(self.plan.resumed_epoch);
        if summary_epoch.is_some_and(|epoch| !self.fetch_summary(epoch, outbox)) {
            return Ok(());
        }
        match self.plan_merge() {
            Some(plan) => {
                let (view, is_finished) = (Arc::clone(&self.view), self.finished_report.is_some());
                let merge =
                    SnapshotMerge::start(&self.context, view, self.id, plan, is_finished, now);
                self.merge = Some(merge?);
                Ok(())
            }
            // An earlier release has written that summary without digests.
            None if self.covered_epoch.take().is_some() => self.start_work(now, outbox),
            None => self.start_computation(outbox),
        }
    }

    /// Returns the merge that reaches the goal, unless that needs a dataflow.
    fn plan_merge(&self) -> Option<MergePlan> {
        let rule = self.job.get_snapshot_rule()?;
        let merging = rule.folding.get_merging()?;
        let last_epoch = self.covered_epoch.unwrap_or(self.target_epoch);
        let expected_digest = match self.goal {
            RebuildGoal::WriteSnapshot { .. } => None,
            // An extension has no filters, and only its results show whether its window is long enough.
            RebuildGoal::VerifySnapshot(_) if rule.filters.is_some() => {
                Some(merging.find_expected_digest(self.replay.get_output(last_epoch)?)?)
            }
            _ => return None,
        };
        Some(MergePlan {
            merging,
            snapshot: self.plan.snapshot,
            last_epoch,
            expected_digest,
            pass_count: self.pass_count,
            worker_count: self.view.workers.len(),
            partition_count: self.view.partitions.len(),
        })
    }

    fn start_computation(&mut self, outbox: &mut Outbox) -> Result<(), Failure> {
        let (context, view, plan) = (&self.context, &*self.view, &self.plan);
        if let Some(output) = self.replay.get_output(plan.first_exact_epoch) {
            let min_bytes = self.job.estimate_min_rebuild_bytes(output);
            (self.memory).check_estimate(min_bytes / view.workers.len() as u64, context)?;
        }
        let resumed_job = (self.replay.find_resume_point(plan))
            .map(|point| self.replay.resume_job(&point, &context.cluster, view));
        let resumed_job = resumed_job.transpose().map_err(Failure::permanent)?;
        let mut job = Arc::clone(resumed_job.as_ref().unwrap_or(&self.job));
        let rule = self.job.get_snapshot_rule();
        let filters = (resumed_job.as_ref().and(rule.as_ref())).and_then(|rule| rule.filters);
        if let Some((compacted_epoch, rule)) = plan.window_start.checked_sub(1).zip(rule) {
            job = Arc::new(CompactedJob {
                job: resumed_job,
                rule,
                compacted_epoch,
            });
        }
        let (index, last_epoch) = (self.id.index, self.target_epoch);
        let partitions = view.get_partition_assignment().get_partitions(index);
        let input = RebuildInput::subscribe(context, plan, filters, partitions, last_epoch, outbox);
        // The new job's compaction would merge the events before its candidate could check them.
        if let RebuildGoal::WriteSnapshot {
            is_for_rollout: true,
            ..
        } = self.goal
        {
            job = Arc::new(SnapshotCheckedJob {
                job,
                rule: self.job.get_snapshot_rule(),
                snapshot_epoch: plan.get_snapshot_epoch(),
            });
        }
        let mut worker = self.replay.create_worker(context, view, index, &*job);
        worker.skip_to_epoch(input.next_epoch);
        worker.stay_dormant_until(plan.window_start.saturating_sub(1));
        let store = StoreClient::new(
            context.node_id,
            index,
            self.id.generation,
            context.random_seed,
        );
        let mut instance = Instance::start(
            context,
            store,
            worker,
            InstanceStart::default(),
            view,
            outbox,
        )?;
        instance.adopt_view(view)?;
        self.computation = Some((instance, input));
        Ok(())
    }

    /// Returns the last epoch to run. Worker 0 sets the pace of a replay, since every epoch needs it.
    fn get_last_epoch(&self) -> Epoch {
        match self.goal {
            RebuildGoal::Replay(_) if self.is_ready => match self.id.index {
                0 => (self.requested_epoch + LOOKAHEAD_EPOCHS).min(self.job_end_epoch - 1),
                _ => self.job_end_epoch - 1,
            },
            _ => self.target_epoch,
        }
    }

    /// Runs the dataflow for a bounded time, and returns whether work remains. Worker 0 starts an
    /// exact epoch only once it has the summary to compare it with.
    fn run_epochs(
        &mut self,
        now: Instant,
        is_report_due: bool,
        outbox: &mut Outbox,
    ) -> Result<bool, Failure> {
        let Some((mut instance, mut input)) = self.computation.take() else {
            return Ok(false);
        };
        let (last_epoch, first_epoch) = (self.get_last_epoch(), self.plan.first_exact_epoch);
        let is_verifying = self.id.index == 0;
        let retired_epoch = instance.get_retired_epoch();
        let max_epoch =
            count_epochs(retired_epoch) + self.context.settings.max_epochs_in_flight as Epoch;
        input.forward_step(instance.get_worker_mut());
        while let epoch = input.next_epoch
            && epoch <= last_epoch.min(max_epoch)
            && (!is_verifying || epoch < first_epoch || self.fetch_summary(epoch, outbox))
            && let Some(epoch_input) = input.pop_input(epoch != self.target_epoch)
        {
            self.replay.provide_summary(epoch, &self.plan);
            instance.get_worker_mut().push_input(epoch_input);
        }
        input.grant_credit(instance.get_worker_mut(), last_epoch, outbox);
        if is_report_due {
            instance.renew_stalled_subscriptions(now);
            instance.check_convergence();
        }
        let mut difference = None;
        let compare_output = |epoch, output: Bytes, _: &mut Outbox| {
            if self.replay.compare_output(epoch, &output, &self.plan) != Comparison::Different {
                return Ok(());
            }
            let error = difference.get_or_insert(RebuildError::SummaryDiffers(epoch));
            Err(JobFailure::from_divergence(epoch, error.to_string()))
        };
        let has_work = instance.run(&self.view, compare_output, outbox)?;
        if let Some(failure) = instance.take_failure() {
            return Err(difference.map_or(Failure::permanent(failure.message), Failure));
        }
        let has_retired = instance.get_retired_epoch() != retired_epoch;
        self.is_ready |= has_retired && instance.get_retired_epoch() >= Some(self.target_epoch);
        self.computation = Some((instance, input));
        Ok(has_work || has_retired)
    }

    fn build_report(&mut self, now: Instant) -> RebuildReport {
        let mut progress = self.describe_progress(now);
        let check = self.merge.as_ref().and_then(SnapshotMerge::get_check);
        if let Some(report) = (self.finished_report.clone()).or(check.map(RebuildReport::Checked)) {
            return report;
        }
        let Some(writer) = &self.part_writer else {
            return match self.is_ready {
                true => RebuildReport::Ready(now - self.queried_at),
                false => progress,
            };
        };
        if let RebuildReport::Running { step_count, .. } = &mut progress {
            *step_count += u64::from(writer.saved_parts.part_count);
        }
        let deletion_epochs = self
            .merge
            .as_ref()
            .and_then(SnapshotMerge::get_deletion_epochs);
        writer.describe_state(deletion_epochs).unwrap_or(progress)
    }

    /// Returns a [`RebuildReport::Running`], and updates `overdue_hosts`.
    fn describe_progress(&mut self, now: Instant) -> RebuildReport {
        if let Some(merge) = &self.merge {
            self.overdue_hosts = merge.list_overdue_hosts(now, NEIGHBOR_TIMEOUT);
            return merge.describe_progress(self.plan.window_start);
        }
        let Some((instance, input)) = &mut self.computation else {
            return RebuildReport::default();
        };
        let report = instance.build_report(now, self.id.generation);
        self.overdue_hosts = match report
            .wait
            .filter(|it| it.duration >= NEIGHBOR_TIMEOUT)
            .map(|it| it.cause)
        {
            // The other workers of a replay wait for worker 0 whenever it has no reader.
            Some(WaitCause::Neighbors(workers)) if !self.is_ready || self.id.index == 0 => workers
                .into_iter()
                .map(|it| self.view.workers[it].primary)
                .collect(),
            _ => Vec::new(),
        };
        RebuildReport::Running {
            is_computing: count_epochs(report.retired_epoch) >= self.plan.window_start,
            replayed_epoch: report.retired_epoch,
            replayed_bytes: input.byte_count,
            window_start: Some(self.plan.window_start),
            step_count: report.step_count + input.byte_count,
        }
    }
}
