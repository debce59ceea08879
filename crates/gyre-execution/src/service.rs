//! The Worker service, which restores an instance and replaces it when it cannot continue.

use std::sync::Arc;
use std::time::Duration;

use gyre_checkpoint::StoreClient;
use gyre_dataflow::{
    Epoch, Job, MAX_EPOCHS_IN_FLIGHT, QueryError, SnapshotCheckedJob, Worker, WorkerError,
    catch_panic,
};
use gyre_protocol::checkpoint::{RunInfo, StoreEvent};
use gyre_protocol::control::{
    ClusterView, ControlMessage, DeploymentRole, JobWindow, MemoryUsage, ReplayPlan, WorkerReport,
    count_epochs,
};
use gyre_protocol::execution::{SentHop, WorkerMessage, WorkerReply};
use gyre_protocol::input::LogMessage;
use gyre_protocol::job_crash::WorkerScope;
use gyre_protocol::memory::{MemoryGuard, MemoryLimit};
use gyre_protocol::{
    Address, Fatal, Instant, Message, Notice, Outbox, Reply, Service, ServiceContext, ServiceId,
    WorkerId, memory,
};

use super::comparison_gate::ComparisonGate;
use super::failure::{FailureState, JobFailure};
use super::input_rewriter::InputRewriter;
use super::instance::{Instance, InstanceStart};
use super::metrics::WorkerMetrics;
use super::queries::{Query, QueryQueue};
use super::recomputation::Recomputation;
use super::resume_point::{ResumePoint, ResumePointWriter};

/// The time between reports to the Control service, and between retries.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// Why a query is refused.
const MOVED_WORKER_REASON: &str = "the worker has moved to another node";

/// Hosts this node's instance of one logical worker.
pub struct WorkerService {
    context: ServiceContext,
    generation: u64,
    index: usize,
    /// The version of the job that `generation` runs, from the first view on.
    job: Arc<dyn Job>,
    /// The projection for `generation`. The runtime delivers a view before anything else.
    view: Arc<ClusterView>,
    /// The plan of `view` for `job`.
    plan: ReplayPlan,
    /// The last epoch that this node has announced as complete.
    complete_epoch: Option<Epoch>,
    store: StoreClient,
    /// `None` while the service waits for its checkpoint.
    instance: Option<Box<Instance>>,
    recomputation: Recomputation,
    comparison_gate: ComparisonGate,
    failures: FailureState,
    queries: QueryQueue,
    report_time: Instant,
    memory_limit: MemoryLimit,
    memory_guard: MemoryGuard,
}

impl WorkerService {
    /// Creates the service for the worker `id` of `job`.
    pub fn new(context: ServiceContext, id: WorkerId, job: Arc<dyn Job>) -> Result<Self, Fatal> {
        let WorkerId { generation, index } = id;
        Ok(Self {
            store: StoreClient::new(context.node_id, index, generation, context.random_seed),
            recomputation: Recomputation::new(&job, context.node_id, context.random_seed, id),
            memory_limit: MemoryLimit::new(&context, &ClusterView::default()),
            queries: QueryQueue::new(context.cluster.is_on_one_machine()),
            memory_guard: MemoryGuard::default(),
            context,
            generation,
            index,
            job,
            view: Arc::default(),
            plan: ReplayPlan::default(),
            complete_epoch: None,
            instance: None,
            comparison_gate: ComparisonGate::default(),
            failures: FailureState::default(),
            report_time: Instant::ZERO,
        })
    }

    fn get_worker_id(&self) -> WorkerId {
        WorkerId {
            generation: self.generation,
            index: self.index,
        }
    }

    /// Returns whether the view runs the worker here. Otherwise the service is about to be stopped.
    fn is_hosted(&self) -> bool {
        let placement = self.view.workers.get(self.index);
        placement.is_some_and(|placement| placement.is_hosted_on(self.context.node_id))
    }

    /// Discards the instance. The next poll asks the store for the committed checkpoint.
    fn discard_instance(&mut self, outbox: &mut Outbox) {
        if let Some(instance) = self.instance.take() {
            // The destructors of the job's operators may panic, above all after another panic.
            _ = catch_panic(|| drop(instance));
            outbox.send(Address::log(self.context.node_id), LogMessage::Unsubscribe);
        }
        let session = self.store.session().wrapping_add(1);
        self.store = StoreClient::new(self.context.node_id, self.index, self.generation, session);
        let id = self.get_worker_id();
        self.recomputation = Recomputation::new(&self.job, self.context.node_id, session, id);
        self.comparison_gate = ComparisonGate::default();
        self.report_time = Instant::ZERO;
    }

    /// Stops the instance, because the view no longer runs the worker here.
    fn end_session(&mut self, outbox: &mut Outbox) {
        self.store.close_session(outbox);
        self.discard_instance(outbox);
        self.queries.refuse_all(MOVED_WORKER_REASON, outbox);
    }

    /// Discards the instance if its job has failed.
    fn handle_job_failure(&mut self, now: Instant, outbox: &mut Outbox) -> Result<(), Fatal> {
        let Some(instance) = &mut self.instance else {
            return Ok(());
        };
        let Some(failure) = instance.take_failure() else {
            return Ok(());
        };
        self.record_failure(now, failure, outbox)
    }

    fn record_failure(
        &mut self,
        now: Instant,
        failure: JobFailure,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        if self.context.settings.stop_on_job_failure
            && self.view.get_role() == DeploymentRole::Active
        {
            return Err(Fatal::new(failure.message));
        }
        tracing::error!(worker = self.index, "{}", failure.message);
        let retired_epoch = self.instance.as_ref().and_then(|it| it.get_retired_epoch());
        let max_epochs_in_flight = self.context.settings.max_epochs_in_flight;
        (self.failures).record_failure(now, failure, retired_epoch, max_epochs_in_flight);
        if self.instance.is_none() {
            // The store serves no other node while it expects the end of a restore.
            self.store.close_session(outbox);
        }
        self.discard_instance(outbox);
        Ok(())
    }

    /// Returns the first epoch that the instance has not retired, or that the next one would run.
    fn get_next_epoch(&self) -> Epoch {
        let instance = self.instance.as_ref();
        count_epochs(instance.map_or(self.view.checkpoint_epoch(), |it| it.get_retired_epoch()))
    }

    /// Runs `action`. If it panics, records that as a failure of the job and returns `None`.
    ///
    /// Every entry point of the service is wrapped in this, because the job's code also runs outside
    /// its operators, and a failover would repeat the panic on the next node.
    fn run_action<T>(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        action: impl FnOnce(&mut Self, &mut Outbox) -> Result<T, Fatal>,
    ) -> Result<Option<T>, Fatal> {
        let _scope = WorkerScope::enter(self.get_worker_id());
        match catch_panic(|| action(self, outbox)) {
            // Spilled batches are read when another node has failed, so this one must not exit too.
            Ok(Err(error))
                if self
                    .instance
                    .as_mut()
                    .is_some_and(|it| it.has_lost_batches()) =>
            {
                tracing::warn!(
                    "worker {} restarts to regenerate its batches: {error}",
                    self.index
                );
                self.discard_instance(outbox);
                Ok(None)
            }
            Ok(result) => result.map(Some),
            Err(message) => {
                let epoch = self.get_next_epoch();
                let message = format!("the worker panicked in epoch {epoch}: {message}");
                self.record_failure(now, JobFailure::new(epoch, message), outbox)?;
                Ok(None)
            }
        }
    }

    /// Replaces `job` with the version that the view names, or stops the worker if that fails.
    fn configure_job(&mut self, now: Instant, outbox: &mut Outbox) -> Result<(), Fatal> {
        let Some(version) = self.view.get_current_job() else {
            return Ok(());
        };
        let result = catch_panic(|| self.job.reconfigure(&version.identity, &version.job_file));
        match result.and_then(|result| result) {
            Ok(job) => self.job = job,
            Err(cause) => {
                let node = self.context.node_id;
                let message = format!("node {node} cannot configure the job: {cause}");
                let failure = JobFailure::new(self.get_next_epoch(), message);
                self.record_failure(now, failure.clone(), outbox)?;
                // `job` is still another version, which must not run.
                self.failures.stop_without_instance(now, failure);
            }
        }
        Ok(())
    }

    /// Returns the first epoch that an instance may not run.
    fn get_end_epoch(&self) -> Epoch {
        let end_epoch = (self.failures.get_limits().end_epoch).min(self.view.get_job_epochs().end);
        // A greater lead would expire the history of complete epochs, for which a candidate
        // answers from its takeover on.
        let max_lead_epoch =
            (self.complete_epoch).map(|epoch| epoch + MAX_EPOCHS_IN_FLIGHT as Epoch);
        let last_epochs = [self.view.get_stop_epoch(), max_lead_epoch];
        (last_epochs.into_iter().flatten()).fold(end_epoch, |end, last| end.min(last + 1))
    }

    fn record_completion(&mut self, epoch: Epoch) {
        self.complete_epoch = Some(epoch);
        let end_epoch = self.get_end_epoch();
        if let Some(instance) = &mut self.instance {
            instance.limit_epochs(end_epoch);
        }
    }

    fn adopt_view(
        &mut self,
        now: Instant,
        view: Arc<ClusterView>,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let was_hosted = self.is_hosted();
        let stop_epoch = self.view.get_stop_epoch();
        let checkpoint_epoch = self.view.checkpoint_epoch();
        // After a restart with another binary, the view may still place workers here.
        let build = self.context.settings.get_job_build();
        self.view = (view.project(self.generation))
            .filter(|it| it.can_build_run_job(build, it.get_current_job_version()))
            .unwrap_or_default();
        self.memory_limit = MemoryLimit::new(&self.context, &self.view);
        if was_hosted && !self.is_hosted() {
            self.end_session(outbox);
        }
        if !was_hosted {
            self.failures = FailureState::from_crashes(now, &self.context, &self.view);
            if self.failures.get_unrecoverable_failure().is_none() {
                self.configure_job(now, outbox)?;
            }
            self.discard_instance(outbox);
        } else if let Some(deployment) = &self.view.deployments.current
            && stop_epoch.is_some_and(|it| it != deployment.first_exact_epoch)
        {
            // The second pass has started. It needs another variant of the job.
            self.discard_instance(outbox);
        } else if self.view.checkpoint_epoch() < checkpoint_epoch {
            // The neighbors need batches that the instance has released.
            self.discard_instance(outbox);
        }
        self.plan = self.view.plan_replay(JobWindow::from_job(&*self.job));
        let end_epoch = self.get_end_epoch();
        match &mut self.instance {
            // The neighbors have released the batches that the instance still needs.
            Some(instance) if instance.get_retired_epoch() < self.view.get_released_epoch() => {
                self.discard_instance(outbox);
            }
            Some(instance) => {
                instance.limit_epochs(end_epoch);
                instance.adopt_view(&self.view)?;
            }
            None => {}
        }
        Ok(())
    }

    fn handle_store_event(
        &mut self,
        now: Instant,
        event: StoreEvent,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let current = self.store.session();
        match (event, &mut self.instance) {
            (StoreEvent::Opened { session, runs }, None) if session == current => {
                self.instance = self.restore_instance(&runs, outbox)?;
                match self.instance {
                    Some(_) => self.report_time = Instant::ZERO,
                    None => self.discard_instance(outbox),
                }
            }
            (StoreEvent::Saved { session }, Some(instance)) if session == current => {
                instance.handle_saved_checkpoint(self.memory_limit);
            }
            (
                StoreEvent::Panicked {
                    session,
                    operator,
                    epoch,
                    message,
                },
                Some(_),
            ) if session == current => {
                let error = WorkerError::CheckpointFailed {
                    operator,
                    epoch,
                    message,
                };
                self.record_failure(now, error.into(), outbox)?;
            }
            (
                StoreEvent::CheckpointLost {
                    session,
                    byte_count,
                },
                Some(instance),
            ) if session == current => {
                tracing::warn!(session, "the checkpoint is lost on all live holders");
                instance.handle_lost_checkpoint(byte_count, self.memory_limit);
            }
            (
                StoreEvent::FullCheckpointDue {
                    session,
                    epoch,
                    byte_count,
                },
                Some(instance),
            ) if session == current => {
                instance.handle_due_checkpoint(epoch, byte_count, self.memory_limit);
            }
            (StoreEvent::DiskFull, Some(instance)) => instance.handle_full_disk(now, &self.view)?,
            (StoreEvent::Closed { session }, _) if session == current => {
                self.discard_instance(outbox)
            }
            _ => {}
        }
        Ok(())
    }

    /// Creates a worker of `job` that checks the input of `snapshot_epoch` as a snapshot.
    fn create_worker(&mut self, job: Arc<dyn Job>, snapshot_epoch: Option<Epoch>) -> Worker {
        let job = SnapshotCheckedJob {
            rule: job.get_snapshot_rule(),
            job,
            snapshot_epoch,
        };
        (self.recomputation.replay).create_worker(&self.context, &self.view, self.index, &job)
    }

    /// Returns a worker of `job` restored from `runs`, or `None` if they are corrupt or rejected.
    fn restore_worker(
        &mut self,
        job: Arc<dyn Job>,
        runs: &[RunInfo],
        outbox: &mut Outbox,
    ) -> Result<Option<Worker>, Fatal> {
        let mut worker = self.create_worker(job, None);
        let context = &self.context;
        let restore = || (self.store).restore_worker(context, runs, &mut worker, outbox);
        match self.memory_guard.run(self.memory_limit, restore)? {
            Ok(is_restored) => Ok(is_restored.then_some(worker)),
            // The runs are intact, and another build of the job may be able to read them.
            Err(error) => {
                _ = catch_panic(|| drop(worker));
                self.record_failure(self.context.clock.now(), error.into(), outbox)?;
                Ok(None)
            }
        }
    }

    /// Returns an instance restored from `runs`, or `None` if they are outdated or corrupt.
    fn restore_instance(
        &mut self,
        runs: &[RunInfo],
        outbox: &mut Outbox,
    ) -> Result<Option<Box<Instance>>, Fatal> {
        let epoch = runs.last().map(|run| run.id.checkpoint.epoch);
        if epoch < self.view.checkpoint_epoch() {
            return Ok(None);
        }
        let start_time = self.context.clock.now();
        let must_resume = self.plan.resumed_epoch.is_some();
        if must_resume && epoch != self.view.checkpoint_epoch() {
            // The store has a newer view than this service.
            return Ok(None);
        }
        let Some(record) = (self.store).read_instance_record(&self.context, runs, outbox)? else {
            return Ok(None);
        };
        let resume_point = match ResumePoint::decode_record(&record) {
            Ok(point) => point.or_else(|| self.recomputation.replay.find_resume_point(&self.plan)),
            Err(error) => {
                let message = format!("cannot read the resume point of the checkpoint: {error}");
                let failure = JobFailure::new(count_epochs(epoch), message);
                self.record_failure(start_time, failure, outbox)?;
                return Ok(None);
            }
        };
        let job = match &resume_point {
            None if must_resume => return Ok(None),
            None => Arc::clone(&self.job),
            Some(point) => {
                let replay = &mut self.recomputation.replay;
                match replay.resume_job(point, &self.context.cluster, &self.view) {
                    Ok(job) => job,
                    Err(error) => {
                        let message = format!("cannot start from the input snapshot: {error}");
                        let failure = JobFailure::from_divergence(point.first_exact_epoch, message);
                        self.record_failure(start_time, failure, outbox)?;
                        return Ok(None);
                    }
                }
            }
        };
        let worker = match self.plan.get_snapshot_epoch() {
            Some(epoch) => {
                // The active workers compare their results with the stored summaries instead.
                let is_candidate = self.view.get_role() == DeploymentRole::Candidate;
                let mut worker = self.create_worker(job, is_candidate.then_some(epoch));
                worker.skip_to_epoch(epoch);
                Some(worker)
            }
            None => self.restore_worker(job, runs, outbox)?,
        };
        let Some(mut worker) = worker else {
            return Ok(None);
        };
        worker.limit_checkpoints(self.failures.get_limits().checkpoint_end_epoch);
        let end_epoch = self.get_end_epoch();
        let Self {
            context,
            index,
            store,
            view,
            ..
        } = self;
        store.report_restored(outbox);

        let byte_count = runs.iter().map(|run| run.byte_count).sum();
        let metrics = WorkerMetrics::new(context, view, *index);
        if let Some(epoch) = epoch {
            let duration = context.clock.now() - start_time;
            tracing::info!(
                "restored worker {index} to epoch {epoch}: {byte_count} bytes in {duration:?}"
            );
            metrics.restores.add(1);
            metrics.restored_bytes.add(byte_count);
            metrics
                .restore_microseconds
                .add(duration.as_micros() as u64);
        }
        let start = InstanceStart {
            restored_byte_count: byte_count,
            snapshot: self.plan.snapshot,
            input_rewriter: InputRewriter::new(&*self.job, &self.plan, resume_point.as_ref()),
            resume_point_writer: resume_point
                .map(|point| ResumePointWriter::new(point, !record.is_empty())),
        };
        let mut instance = Instance::start(context, *store, worker, start, view, outbox)?;
        instance.limit_epochs(end_epoch);
        instance.adopt_view(view)?;
        Ok(Some(Box::new(instance)))
    }

    /// Returns the error reply to a query for `epoch`, unless it can be answered now or later.
    fn find_query_error(&self, epoch: Option<Epoch>) -> Option<WorkerReply> {
        let oldest_epoch = self.view.get_first_exact_epoch();
        match &self.instance {
            // A node with a stale view may ask for a pruned epoch that was recomputed inexactly.
            _ if self.view.is_state_recomputed() && epoch.is_some_and(|it| it < oldest_epoch) => {
                Some(Err(QueryError::EpochNotRetained { oldest_epoch }))
            }
            None if let Some(failure) = self.failures.get_unrecoverable_failure() => {
                Some(Err(QueryError::Unavailable(failure.message.clone())))
            }
            None if epoch.is_none() => Some(Err(QueryError::Unavailable(format!(
                "worker {} is being restored",
                self.index
            )))),
            _ => None,
        }
    }

    /// Returns the first epoch that the instance has not retired, if it is one of worker 0.
    fn get_next_output_epoch(&self) -> Option<Epoch> {
        let instance = self.instance.as_ref().filter(|_| self.index == 0)?;
        Some(count_epochs(instance.get_retired_epoch()))
    }

    /// Returns the first epoch that is not known to agree with its stored summary, if it has one.
    fn get_first_uncompared_epoch(&self) -> Epoch {
        match self.get_next_output_epoch() {
            Some(epoch) => (self.recomputation).get_first_uncompared_epoch(epoch, &self.plan),
            None => self.comparison_gate.get_first_uncompared_epoch(),
        }
    }

    fn request_uncompared_epoch(&self, outbox: &mut Outbox) {
        if self.instance.is_some() {
            let session = self.store.session();
            (self.comparison_gate).send_request(self.index, session, &self.view, outbox);
        }
    }

    fn send_report(&mut self, now: Instant, outbox: &mut Outbox) {
        let generation = self.generation;
        let mut report = match &mut self.instance {
            Some(instance) => instance.build_report(now, generation),
            None => WorkerReport {
                worker: self.index,
                generation,
                is_restoring: true,
                ..WorkerReport::default()
            },
        };
        let layout = self.view.get_worker_layout(&self.context.cluster);
        report.base_bytes_per_event = self.job.estimate_base_bytes_per_event(&layout);
        report.load_limits = self.job.get_load_limits(&layout);
        report.disk_bytes_per_event = self.job.estimate_disk_bytes_per_event(&layout);
        report.first_uncompared_epoch = (self.get_next_output_epoch())
            .and_then(|it| self.recomputation.get_first_unsettled_epoch(it, &self.plan));
        report.wait = self.failures.describe_wait(now).or(report.wait);
        outbox.send(
            Address::control(self.context.node_id),
            ControlMessage::WorkerReport(report),
        );
    }

    fn dispatch_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let message = match message {
            Message::Worker(message) => message,
            Message::Reply {
                request_id,
                reply: Reply::Control(result),
            } => {
                // A takeover waits for the report of the comparison.
                if self.recomputation.handle_reply(request_id, result) || self.instance.is_none() {
                    self.report_time = now;
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        match (message, &mut self.instance, from.service) {
            (WorkerMessage::Exchange(message), Some(instance), ServiceId::Worker(neighbor)) => {
                instance.handle_exchange((neighbor.index, from.node), message)?;
            }
            (WorkerMessage::Input(mut delivery), Some(instance), _)
                if delivery.subscription_id == self.store.session() =>
            {
                // A candidate's pass ends with this checkpoint, which is the first of the ordinary job. A
                // candidate without a pass writes it too, because the active deployment's checkpoint may
                // be such a one, and it must have one as recent before it takes over.
                let deployment = self.view.deployments.current.as_ref();
                let first_exact_epoch = (instance.get_resume_epoch())
                    .or(deployment.map(|deployment| deployment.first_exact_epoch));
                delivery.checkpoint |= first_exact_epoch == Some(delivery.epoch);
                self.recomputation.push_input(delivery);
            }
            (WorkerMessage::GetUncomparedEpoch { session }, ..) => {
                let epoch = self.get_first_uncompared_epoch();
                outbox.send(from, WorkerMessage::UncomparedEpoch { session, epoch });
            }
            (WorkerMessage::UncomparedEpoch { session, epoch }, ..) => {
                if session == self.store.session() {
                    self.comparison_gate.record_answer(epoch);
                }
            }
            (WorkerMessage::InputFailed(error), Some(instance), _) => {
                instance.handle_input_error(error);
            }
            (WorkerMessage::Store(event), ..) => self.handle_store_event(now, event, outbox)?,
            // Several nodes may report the same difference.
            (WorkerMessage::SummaryDiffers(epoch), ..) => {
                if self.failures.get_unrecoverable_failure().is_none() {
                    self.record_failure(now, JobFailure::from_differing_summary(epoch), outbox)?;
                }
            }
            (
                WorkerMessage::Query {
                    request_id,
                    epoch,
                    request,
                },
                ..,
            ) => {
                if let Some(reply) = self.find_query_error(epoch) {
                    outbox.reply(from, request_id, reply);
                } else {
                    if epoch >= Some(self.get_first_uncompared_epoch()) {
                        self.request_uncompared_epoch(outbox);
                    }
                    let query = Query {
                        from,
                        request_id,
                        epoch,
                        request,
                    };
                    (self.queries).push(now, query, self.instance.as_deref_mut(), outbox);
                }
            }
            (
                WorkerMessage::Exchange(_)
                | WorkerMessage::Input(_)
                | WorkerMessage::InputFailed(_)
                | WorkerMessage::Merge(_),
                ..,
            ) => {}
        }
        Ok(())
    }

    /// Does the work of [`Service::poll`].
    fn run_worker(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal> {
        self.handle_job_failure(now, outbox)?;
        let is_report_due = now >= self.report_time;
        if !self.is_hosted() {
            self.queries.refuse_all(MOVED_WORKER_REASON, outbox);
            return Ok(None);
        }
        if let Err(failure) =
            (self.recomputation).settle_outputs(&self.view, &self.plan, is_report_due, outbox)
        {
            self.record_failure(now, failure, outbox)?;
        }
        let mut run_time = None;
        if let Some(instance) = &mut self.instance {
            while let Some(delivery) = self.recomputation.pop_input(&self.plan, outbox) {
                instance.handle_input(delivery);
            }
            if is_report_due {
                instance.renew_stalled_subscriptions(now);
                // Both copies of a candidate lag, and the copy of a move has no twins to read from.
                if self.view.get_role() == DeploymentRole::Active
                    && self.view.get_copy_count(&self.context.cluster) > 1
                {
                    instance.review_lag(now, self.complete_epoch);
                }
                instance.check_convergence();
                let input_count = instance.get_worker_mut().next_input_epoch();
                let backlog = input_count.saturating_sub(count_epochs(self.complete_epoch));
                (self.context.copy_budget).record_backlog(now.since_origin(), backlog);
                instance.check_batch_space(self.memory_limit);
                instance.limit_unsaved_checkpoints(now, self.memory_limit);
                instance.repeat_start_announcement(now, &self.view, outbox);
                let next_epoch = count_epochs(instance.get_retired_epoch());
                (self.recomputation).fetch_remaining_summaries(next_epoch, &self.plan, outbox);
            }
            run_time = if self.memory_guard.must_pause(self.memory_limit) {
                Some(now + memory::RETRY_INTERVAL)
            } else {
                let handle_output = |epoch, output, outbox: &mut Outbox| {
                    (self.recomputation)
                        .handle_output(epoch, output, &self.view, &self.plan, outbox)
                };
                let run = || instance.run(&self.view, handle_output, outbox);
                self.memory_guard
                    .run(self.memory_limit, run)?
                    .then_some(now)
                    .or(instance.get_deadline())
            };
            // A paused instance spills too, so that freed disk space ends the pause.
            instance.spill_batches(now)?;
            self.handle_job_failure(now, outbox)?;
        }
        if self.instance.is_none()
            && is_report_due
            && self.failures.get_unrecoverable_failure().is_none()
            && self.recomputation.fetch_resumed_summary(&self.plan, outbox)
        {
            self.store.open_session(outbox);
        }
        if is_report_due {
            self.queries.check_memory(|| {
                (self.memory_limit.measure_usage()).is_some_and(MemoryUsage::is_too_full_to_share)
            });
            self.send_report(now, outbox);
            self.request_uncompared_epoch(outbox);
            self.report_time = now + REPORT_INTERVAL;
        }
        let first_uncompared_epoch = self.get_first_uncompared_epoch();
        if let Some(instance) = &mut self.instance {
            instance.allow_queries(first_uncompared_epoch);
        }
        let (target, has_work) = (self.instance.as_deref_mut(), run_time == Some(now));
        let deadlines = [run_time, self.queries.poll(now, target, has_work, outbox)];
        Ok(Some(
            deadlines
                .into_iter()
                .flatten()
                .fold(self.report_time, Instant::min),
        ))
    }
}

impl Service for WorkerService {
    fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let action =
            |it: &mut Self, outbox: &mut _| it.dispatch_message(now, from, message, outbox);
        self.run_action(now, outbox, action).map(drop)
    }

    fn handle_notice(
        &mut self,
        now: Instant,
        notice: Notice,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        let action = |it: &mut Self, outbox: &mut _| {
            match (notice, &mut it.instance) {
                (Notice::View(view), _) => it.adopt_view(now, view, outbox)?,
                (Notice::Complete(epoch), _) => it.record_completion(epoch),
                (notice, Some(instance)) => instance.handle_notice(notice, it.generation),
                _ => {}
            }
            Ok(())
        };
        self.run_action(now, outbox, action).map(drop)
    }

    fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal> {
        let deadline = self.run_action(now, outbox, |it, outbox| it.run_worker(now, outbox))?;
        Ok(deadline.unwrap_or(Some(now + REPORT_INTERVAL)))
    }

    fn is_restoring(&self) -> bool {
        self.instance.is_none()
    }

    fn count_awaited_messages(&self) -> usize {
        (self.instance.as_deref()).map_or(0, Instance::count_awaited_messages)
    }

    fn take_sent_hops(&mut self, hops: &mut Vec<SentHop>) {
        if let Some(instance) = &mut self.instance {
            instance.take_sent_hops(hops);
        }
    }

    fn stop(&mut self, _: Instant, outbox: &mut Outbox) -> Result<(), Fatal> {
        self.end_session(outbox);
        Ok(())
    }
}
