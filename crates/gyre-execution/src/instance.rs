//! A restored worker, connected to its input, its neighbors and its store.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use gyre_checkpoint::StoreClient;
use gyre_dataflow::prefetch::prefetch;
use gyre_dataflow::{
    Batch, Epoch, QueryClass, Waiting, Worker, WorkerError, WorkerEvent, WorkerStatistics,
};
use gyre_protocol::control::{ClusterView, InputSnapshot, WorkerReport, count_epochs};
use gyre_protocol::execution::{
    ExchangeMessage, RoundPosition, SentHop, WorkerMessage, WorkerReply,
};
use gyre_protocol::input::{InputDelivery, LogError};
use gyre_protocol::memory::MemoryLimit;
use gyre_protocol::{
    Address, Fatal, Instant, Notice, Outbox, ServiceContext, WorkerId, WriteClass,
};

use super::activity::Activity;
use super::batch_log::BatchLog;
use super::copy_check::CopyCheck;
use super::failure::JobFailure;
use super::feed::InputFeed;
use super::flush::FlushScheduler;
use super::input_rewriter::InputRewriter;
use super::metrics::WorkerMetrics;
use super::progress::ProgressMonitor;
use super::publisher::{BatchPublisher, InstanceId};
use super::queries::QueryTarget;
use super::replay_check::{ExpectedDigests, ReceivedDigests};
use super::resume_point::ResumePointWriter;
use super::retention::BatchRetention;
use super::sources::SourceSelector;
use super::spill::SpillFiles;
use super::subscriber::Subscriber;

/// The limit of a poll in steps, for a simulated clock that stands still during a poll.
const MAX_STEP_COUNT: usize = 4096;

/// The unsaved checkpoints at which the instance stops taking input, which bounds their memory.
const MAX_UNSAVED_CHECKPOINTS: usize = 2;

/// That limit while the node uses less than half of its memory. It covers the large checkpoints
/// after a load, which arrive faster than a disk writes them.
const MAX_BUFFERED_CHECKPOINTS: usize = 16;

/// How long spilling stops after the store has run out of space. It covers several of its retries.
const SPILL_SUSPENSION: Duration = Duration::from_secs(5);

/// A fragment of this length shows that a slow hop is still being transferred.
const MIN_TRANSFER_BYTES: usize = 64 << 10;

/// Why a poll stopped running the dataflow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RunOutcome {
    /// It reached its limit of time or steps.
    Interrupted,
    /// No epoch can advance without a message.
    Waiting { has_idle_work: bool },
}

/// Where an instance of a deployment starts. A rebuild supplies its own input, and uses the default.
#[derive(Default)]
pub struct InstanceStart {
    /// The size of the checkpoint from which the worker was restored.
    pub restored_byte_count: u64,
    /// The input of the worker's first epoch.
    pub snapshot: Option<InputSnapshot>,
    pub input_rewriter: InputRewriter,
    /// Marks the checkpoints of a resumed job.
    pub resume_point_writer: Option<ResumePointWriter>,
}

/// One instance of a worker, from its restore until it is stopped or restored again.
pub struct Instance {
    context: ServiceContext,
    index: usize,
    /// The workers whose batches this one needs.
    senders: Vec<usize>,
    /// The first epoch that queries may not read, because it has not passed all comparisons.
    first_unreadable_epoch: Epoch,
    /// The first epoch that the instance may not run.
    end_epoch: Epoch,
    store: StoreClient,
    worker: Worker,
    /// Whether the instance is never restored, and so keeps neither checkpoints nor consumed batches.
    is_rebuild: bool,
    /// `None` outside the base group, and in a rebuild.
    feed: Option<InputFeed>,
    input_rewriter: InputRewriter,
    resume_point_writer: Option<ResumePointWriter>,
    publisher: BatchPublisher,
    subscriber: Subscriber,
    sources: SourceSelector,
    /// When the oldest epoch's wait makes the standby instances of its senders send too.
    substitution_time: Option<Instant>,
    /// The worker's other instance.
    other_instance: Option<Address>,
    /// The first epoch that `copy_check` covers.
    first_checked_epoch: Epoch,
    copy_check: CopyCheck,
    received_digests: ReceivedDigests,
    expected_digests: ExpectedDigests,
    /// Why the instance must be discarded.
    failure: Option<JobFailure>,
    progress: ProgressMonitor,
    flush_scheduler: FlushScheduler,
    unsaved_checkpoint_count: usize,
    /// The last `full_checkpoint_epoch` of a view for which a full checkpoint has been requested.
    full_checkpoint_epoch: Epoch,
    /// The size of the full checkpoint that has to replace a lost one, while it does not fit in memory.
    postponed_checkpoint_bytes: Option<u64>,
    /// The `unsaved_checkpoint_count` at which the instance stops taking input.
    max_unsaved_count: usize,
    /// When batches may be spilled again.
    spill_resume_time: Instant,
    /// Whether the instance pauses, because its batches fit neither on the disk nor in memory.
    is_out_of_space: bool,
    restored_byte_count: u64,
    /// See [`WorkerReport::step_count`].
    step_count: u64,
    activity: Activity,
    /// The statistics that `metrics` already include.
    reported_statistics: WorkerStatistics,
    metrics: WorkerMetrics,
}

impl QueryTarget for Instance {
    fn get_readable_epoch(&self) -> Option<Epoch> {
        (self.get_retired_epoch()).min(self.first_unreadable_epoch.checked_sub(1))
    }

    fn is_exchanging(&self) -> bool {
        self.worker.find_exchanging_epoch().is_some()
    }

    fn classify_query(&self, epoch: Option<Epoch>, request: &[u8]) -> QueryClass {
        self.worker.classify_query(epoch, request)
    }

    fn answer_query(&mut self, epoch: Option<Epoch>, request: &[u8]) -> (WorkerReply, Duration) {
        let start_time = self.context.clock.get_thread_cpu_time();
        let reply = self.worker.answer_query(epoch, request);
        let cost = self.context.clock.get_thread_cpu_time() - start_time;
        self.metrics.query_microseconds.add(cost.as_micros() as u64);
        (reply, cost)
    }
}

impl Instance {
    /// Subscribes `worker`, which was restored in the session of `store`, to its input, and tells
    /// its neighbors that it has started. [`Self::adopt_view`] must follow.
    pub fn start(
        context: &ServiceContext,
        store: StoreClient,
        worker: Worker,
        start: InstanceStart,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> Result<Self, Fatal> {
        let index = store.worker();
        let first_epoch = worker.oldest_unretired_epoch();
        let expected_digests = ExpectedDigests::new(first_epoch, worker.list_receivers());
        expected_digests.announce_start(view, outbox);
        let id = WorkerId {
            generation: view.generation,
            index,
        };
        // A node holds its own checkpoints and as many backups, each about half of its memory.
        let measure_memory = context.measure_memory;
        let (file_system, budget) = (context.file_system.clone(), context.disk_budget.clone());
        let spill_files = SpillFiles::open(file_system, budget, WriteClass::SpilledBatch, id)?
            .with_checkpoint_reserve(move || measure_memory().map_or(0, |it| it.resident_bytes));
        let retention = if id.is_rebuild() {
            BatchRetention::new_transient(BatchLog::new(spill_files, u64::MAX))
        } else {
            let max_resident_bytes = MemoryLimit::new(context, view)
                .limit_buffer_bytes(context.settings.max_resident_batch_bytes);
            let log = BatchLog::new(spill_files, max_resident_bytes);
            BatchRetention::new(log)
        };
        Ok(Self {
            context: context.clone(),
            index,
            senders: worker.list_senders(),
            first_unreadable_epoch: first_epoch,
            end_epoch: Epoch::MAX,
            store,
            is_rebuild: id.is_rebuild(),
            feed: (worker.group().is_base() && !id.is_rebuild()).then(|| {
                let partitions = view.get_partition_assignment().get_partitions(index);
                let epochs = first_epoch..=Epoch::MAX;
                InputFeed::subscribe(
                    context,
                    partitions,
                    store.session(),
                    epochs,
                    start.snapshot,
                    outbox,
                )
            }),
            input_rewriter: start.input_rewriter,
            resume_point_writer: start.resume_point_writer,
            publisher: BatchPublisher::new(
                (index, context.node_id),
                view.generation,
                worker.group().workers(),
                retention,
                &context.settings,
            ),
            worker,
            subscriber: Subscriber::new(view.generation, store.session()),
            sources: SourceSelector::default(),
            substitution_time: None,
            other_instance: None,
            first_checked_epoch: Epoch::MAX,
            copy_check: CopyCheck::default(),
            received_digests: ReceivedDigests::default(),
            expected_digests,
            failure: None,
            progress: ProgressMonitor::new(first_epoch, context.clock.now()),
            flush_scheduler: FlushScheduler::default(),
            unsaved_checkpoint_count: 0,
            full_checkpoint_epoch: 0,
            postponed_checkpoint_bytes: None,
            max_unsaved_count: MAX_UNSAVED_CHECKPOINTS,
            spill_resume_time: Instant::ZERO,
            is_out_of_space: false,
            restored_byte_count: start.restored_byte_count,
            step_count: 0,
            activity: Activity::default(),
            reported_statistics: WorkerStatistics::default(),
            metrics: WorkerMetrics::new(context, view, index),
        })
    }

    /// Returns the last epoch that the instance has retired or restored.
    pub fn get_retired_epoch(&self) -> Option<Epoch> {
        self.worker.oldest_unretired_epoch().checked_sub(1)
    }

    /// Returns the first exact epoch of the instance's job, if that was resumed.
    pub fn get_resume_epoch(&self) -> Option<Epoch> {
        (self.resume_point_writer.as_ref()).map(ResumePointWriter::get_first_exact_epoch)
    }

    /// Releases the batches that `view` no longer needs, and follows its placement.
    pub fn adopt_view(&mut self, view: &ClusterView) -> Result<(), Fatal> {
        self.worker
            .set_checkpoint_policy(view.get_checkpoint_policy());
        if let Some(epoch) = view.get_released_epoch() {
            self.publisher.release_through(epoch)?;
            self.received_digests.release_through(epoch);
        }
        let node = self.context.node_id;
        let has_permanent_copies = view.get_copy_count(&self.context.cluster) > 1;
        let now = self.context.clock.now();
        (self.sources).adopt_view(
            view,
            (self.index, node),
            &self.senders,
            has_permanent_copies,
            now,
        );
        let own_group = self.worker.group().workers();
        let nodes = (self.senders.iter())
            .filter(|sender| own_group.contains(sender))
            .map(|&sender| self.sources.get_preferred_node(sender));
        let peer_count = BTreeSet::from_iter(nodes.filter(|&peer| peer != node)).len();
        (self.flush_scheduler).set_peer_count(
            &self.context,
            peer_count,
            view.hosted_workers(node).count(),
        );
        let other_node = (view.workers[self.index].instances()).find(|&other| other != node);
        self.other_instance =
            other_node.map(|other| Address::worker(other, view.generation, self.index));
        if has_permanent_copies || other_node.is_some() {
            self.first_checked_epoch = self.first_checked_epoch.min(self.worker.next_input_epoch());
        }
        self.publisher
            .retain_subscribers(|(worker, node)| view.workers[worker].is_hosted_on(node));
        Ok(())
    }

    /// Returns the failure of the job after which the instance must be discarded.
    pub fn take_failure(&mut self) -> Option<JobFailure> {
        self.failure.take()
    }

    /// Runs no epoch from `end_epoch` on.
    pub fn limit_epochs(&mut self, end_epoch: Epoch) {
        self.end_epoch = end_epoch;
    }

    /// Lets queries read the epochs before `first_uncompared_epoch`, once the digests of all receivers
    /// have arrived and none has differed.
    pub fn allow_queries(&mut self, first_uncompared_epoch: Epoch) {
        let epoch = first_uncompared_epoch.min(self.expected_digests.get_first_unchecked_epoch());
        self.first_unreadable_epoch = self.first_unreadable_epoch.max(epoch);
    }

    /// Asks again for the subscriptions without which the replay cannot be checked, if it has stalled.
    pub fn repeat_start_announcement(&self, now: Instant, view: &ClusterView, outbox: &mut Outbox) {
        if self.progress.is_stalled(now) {
            self.expected_digests.announce_start(view, outbox);
        }
    }

    /// Passes a sealed epoch to the dataflow.
    pub fn handle_input(&mut self, delivery: InputDelivery) {
        if let Some(input) = self
            .feed
            .as_mut()
            .and_then(|feed| feed.accept_delivery(delivery))
        {
            self.input_rewriter.push_input(input, &mut self.worker);
        }
    }

    /// Records why the Log service cannot deliver the next epoch.
    pub fn handle_input_error(&mut self, error: LogError) {
        if let Some(feed) = &mut self.feed {
            feed.error = Some(error);
        }
    }

    /// Returns the dataflow, to which a rebuild passes its input.
    pub fn get_worker_mut(&mut self) -> &mut Worker {
        &mut self.worker
    }

    /// Records that the oldest unsaved checkpoint is durable on this node.
    pub fn handle_saved_checkpoint(&mut self, limit: MemoryLimit) {
        self.unsaved_checkpoint_count -= 1;
        if let Some(byte_count) = self.postponed_checkpoint_bytes {
            self.handle_lost_checkpoint(byte_count, limit);
        }
    }

    /// Requests a full checkpoint of `byte_count` bytes, now or after the first save at which it fits.
    pub fn handle_lost_checkpoint(&mut self, byte_count: u64, limit: MemoryLimit) {
        let is_requested = self.request_full_checkpoint(byte_count, limit);
        self.postponed_checkpoint_bytes = (!is_requested).then_some(byte_count);
    }

    /// Makes the next checkpoint a full one if `byte_count` bytes fit in memory, and returns whether they do.
    fn request_full_checkpoint(&mut self, byte_count: u64, limit: MemoryLimit) -> bool {
        let (worker, usage) = (self.index, limit.measure_usage());
        if usage.is_some_and(|usage| usage.resident_bytes + byte_count > usage.threshold_bytes()) {
            tracing::warn!(
                worker,
                byte_count,
                "a full checkpoint does not fit in memory"
            );
            return false;
        }
        tracing::info!(worker, "writing a full checkpoint");
        self.worker.request_full_checkpoint();
        true
    }

    /// Requests one full checkpoint for the view's `full_checkpoint_epoch`, which is `epoch`.
    pub fn handle_due_checkpoint(&mut self, epoch: Epoch, byte_count: u64, limit: MemoryLimit) {
        if self.full_checkpoint_epoch < epoch && self.request_full_checkpoint(byte_count, limit) {
            self.full_checkpoint_epoch = epoch;
        }
    }

    /// Moves the spilled batches to memory if they fit, because the store cannot write a checkpoint.
    pub fn handle_full_disk(&mut self, now: Instant, view: &ClusterView) -> Result<(), Fatal> {
        self.spill_resume_time = now + SPILL_SUSPENSION;
        let worker_count = view.hosted_workers(self.context.node_id).count().max(1) as u64;
        let usage = MemoryLimit::new(&self.context, view).measure_usage();
        let spare_bytes = usage.map_or(u64::MAX, |it| {
            it.threshold_bytes().saturating_sub(it.resident_bytes)
        });
        let log = &mut self.publisher.retention_mut().log;
        if log.count_spilled_bytes() <= spare_bytes / worker_count {
            log.load_spilled_batches()?;
        }
        Ok(())
    }

    /// Returns whether a spilled batch is unreadable, so that only a new instance can send it.
    pub fn has_lost_batches(&mut self) -> bool {
        self.publisher.retention_mut().log.has_failed_read()
    }

    /// Moves the batches beyond `max_resident_batch_bytes` to disk, as far as it has space.
    pub fn spill_batches(&mut self, now: Instant) -> Result<(), Fatal> {
        if now >= self.spill_resume_time {
            // A paused instance would never reach the checkpoint for which space is reserved.
            let is_urgent = self.is_out_of_space && self.unsaved_checkpoint_count == 0;
            let log = &mut self.publisher.retention_mut().log;
            log.set_write_class(match is_urgent {
                true => WriteClass::Overflow,
                false => WriteClass::SpilledBatch,
            });
            log.spill_excess()?;
        }
        Ok(())
    }

    /// Pauses the dataflow while unspilled batches take the node beyond its planned memory. Otherwise
    /// it could come to wait inside an allocation, where it would not use newly freed disk space.
    pub fn check_batch_space(&mut self, limit: MemoryLimit) {
        let excess_bytes = self.publisher.retention_mut().log.count_excess_bytes();
        self.is_out_of_space = excess_bytes > 0
            && (limit.measure_usage()).is_some_and(|it| it.is_filled_by_batches(excess_bytes));
    }

    /// Lets epochs continue beside further unsaved checkpoints, unless memory or disk space is short.
    pub fn limit_unsaved_checkpoints(&mut self, now: Instant, limit: MemoryLimit) {
        let can_buffer = self.unsaved_checkpoint_count >= MAX_UNSAVED_CHECKPOINTS
            && now >= self.spill_resume_time
            && (limit.measure_usage())
                .is_some_and(|usage| usage.resident_bytes < usage.limit_bytes / 2);
        self.max_unsaved_count = match can_buffer {
            true => MAX_BUFFERED_CHECKPOINTS,
            false => MAX_UNSAVED_CHECKPOINTS,
        };
    }

    /// Handles a message from the instance `from`, and returns whether this instance can continue.
    /// Only a rebuild cannot, if `from` needs batches that it has discarded.
    ///
    /// # Errors
    ///
    /// Fails if a batch is malformed.
    pub fn handle_exchange(
        &mut self,
        from: InstanceId,
        message: ExchangeMessage,
    ) -> Result<bool, Fatal> {
        match message {
            ExchangeMessage::Subscribe {
                session,
                position,
                later_positions,
                is_standby,
                digests,
            } => {
                if let Some(digests) = digests {
                    self.expected_digests
                        .add_digests(from, session, position.epoch, digests);
                }
                if is_standby {
                    self.publisher
                        .retain_subscribers(|subscriber| subscriber != from);
                } else if !self.publisher.subscribe(from, session, position) {
                    return Ok(false);
                }
                for position in later_positions {
                    self.publisher.acknowledge_round(from, position);
                }
            }
            ExchangeMessage::EpochDigest(epoch, digest) => {
                self.copy_check.add_other_digest(epoch, digest)
            }
            ExchangeMessage::Digests(page) => _ = self.expected_digests.add_page(from, page),
            ExchangeMessage::Started => {
                self.subscriber.renew_subscriptions(|source| source == from)
            }
            ExchangeMessage::Batches {
                fragments,
                needs_credit,
                arrival_time,
            } => {
                if needs_credit {
                    self.subscriber.handle_credit_request(from);
                }
                let arrival_time = arrival_time.unwrap_or_else(|| self.context.clock.now());
                self.step_count += fragments.len() as u64;
                // Another core wrote the payloads.
                fragments.iter().for_each(|it| prefetch(&it.data, 0));
                for fragment in fragments {
                    let (position, hop) = (fragment.position, usize::from(fragment.hop));
                    if fragment.data.len() >= MIN_TRANSFER_BYTES
                        && self.progress.is_timely(from.0, position, &self.worker)
                    {
                        self.progress.record_transfer(position.epoch, arrival_time);
                    }
                    let Some(payload) = self.subscriber.assemble_batch(from, fragment) else {
                        continue;
                    };
                    self.publisher.acknowledge_round(from, position);
                    let is_timely = || self.progress.is_timely(from.0, position, &self.worker);
                    self.sources.record_batch(from, is_timely);
                    if position == self.progress.position() {
                        self.activity.record_arrival(from.0, arrival_time);
                    }
                    if !self.is_rebuild {
                        self.received_digests
                            .add_batch(from.0, position, &payload)
                            .map_err(Fatal::new)?;
                    }
                    let RoundPosition { epoch, round } = position;
                    let (sender, receiver) = (from.0, self.index);
                    let batch = Batch {
                        sender,
                        receiver,
                        epoch,
                        round,
                        hop,
                        payload,
                    };
                    if let Err(error) = self.worker.handle_batch(batch) {
                        self.failure.get_or_insert(error.into());
                    }
                }
            }
        }
        Ok(true)
    }

    /// Repeats or forgets the subscriptions in `generation` that `notice` may have affected.
    pub fn handle_notice(&mut self, notice: Notice, generation: u64) {
        match notice {
            // The instances on `node` forget subscribers when disconnected.
            Notice::PeerConnected(node) => (self.subscriber).renew_subscriptions(|it| it.1 == node),
            Notice::PeerDisconnected(node) => {
                self.publisher
                    .retain_subscribers(|(_, other)| other != node);
                (self.sources).substitute_nodes(self.context.clock.now(), |other| other == node);
            }
            Notice::Undeliverable(address) => {
                self.publisher.retain_subscribers(|(worker, node)| {
                    Address::worker(node, generation, worker) != address
                })
            }
            _ => {}
        }
    }

    /// Runs the dataflow for a bounded time and sends what is due. Returns whether work remains.
    pub fn run(
        &mut self,
        view: &ClusterView,
        mut handle_output: impl FnMut(Epoch, Bytes, &mut Outbox) -> Result<(), JobFailure>,
        outbox: &mut Outbox,
    ) -> Result<bool, Fatal> {
        // The base group stops at its input instead, and no other group can get ahead of it.
        let has_to_save =
            self.feed.is_none() && self.unsaved_checkpoint_count > self.max_unsaved_count;
        let replay_end_epoch = self.expected_digests.get_end_epoch();
        self.worker.limit_epochs(match has_to_save {
            true => 0,
            false if self.is_rebuild => self.end_epoch,
            false => self.end_epoch.min(replay_end_epoch),
        });
        let start_time = self.context.clock.now();
        let outcome = match self.run_dataflow(start_time) {
            Ok(outcome) => outcome,
            Err(error) => {
                self.failure = Some(error.into());
                return Ok(false);
            }
        };
        let end_time = self.context.clock.now();
        (self.flush_scheduler).record_poll(end_time - start_time, self.worker.has_events());
        // No summary or checkpoint leaves before the batches that precede it have been checked.
        let mut deferred_events = Vec::new();
        while let Some(event) = self.worker.poll_event() {
            match event {
                WorkerEvent::Send(_) | WorkerEvent::Retired(_) => self.handle_event(event, outbox),
                _ => deferred_events.push(event),
            }
        }
        let log = &mut self.publisher.retention_mut().log;
        let difference = self.expected_digests.find_difference(&self.worker, log)?;
        if let Some(error) = difference.or(self.copy_check.compare_digests(&self.worker).err()) {
            self.failure = Some(error.into());
            return Ok(false);
        }
        for event in deferred_events {
            if let WorkerEvent::Output { epoch, payload } = event {
                let measure_limit = || {
                    let usage = MemoryLimit::new(&self.context, view).measure_usage();
                    usage.map(|usage| usage.limit_bytes)
                };
                // A rebuild commits no summary.
                let failure = JobFailure::check_summary_length(epoch, payload.len(), measure_limit)
                    .filter(|_| !self.is_rebuild)
                    .or_else(|| handle_output(epoch, payload.into(), outbox).err());
                if let Some(failure) = failure {
                    self.failure = Some(failure);
                    return Ok(false);
                }
            } else {
                self.handle_event(event, outbox);
            }
        }
        self.metrics
            .busy_microseconds
            .add((end_time - start_time).as_micros() as u64);
        let position = self.progress.update_position(&self.worker, end_time);
        self.monitor_wait(start_time, end_time);
        if self.unsaved_checkpoint_count < self.max_unsaved_count
            && let Some(feed) = &mut self.feed
        {
            let awaited_epochs = self.input_rewriter.get_awaited_epochs(&self.worker);
            feed.grant_credit(
                awaited_epochs.unwrap_or(position.epoch..=position.epoch),
                outbox,
            );
        }
        let get_position = |sender| self.progress.get_position_for(sender, &self.worker);
        let list_later_positions =
            |sender| self.progress.list_later_positions(sender, &self.worker);
        self.subscriber.send_subscriptions(
            get_position,
            list_later_positions,
            &self.received_digests,
            outbox,
        );
        let is_interrupted = outcome == RunOutcome::Interrupted;
        let exchanging_epoch = self.worker.find_exchanging_epoch().unwrap_or(Epoch::MAX);
        let flush_policy = (self.flush_scheduler).choose_policy(
            start_time,
            end_time,
            is_interrupted,
            exchanging_epoch,
        );
        self.metrics
            .sent_bytes
            .add(self.publisher.send_batches(flush_policy, outbox)?);
        self.publisher.reclaim_space(position)?;
        let removed_files = self.publisher.retention_mut().log.take_removed_files();
        if !removed_files.is_empty() {
            self.store.close_files(removed_files, outbox);
        }
        let can_advance = !self.flush_scheduler.is_postponed() && self.worker.resume_epochs()
            || self.expected_digests.get_end_epoch() > replay_end_epoch;
        Ok(match outcome {
            RunOutcome::Interrupted => true,
            RunOutcome::Waiting { has_idle_work } => {
                has_idle_work || (can_advance && !self.is_out_of_space)
            }
        })
    }

    /// Accounts for the run from `start_time` to `end_time`, and chooses the sources for the wait after it.
    fn monitor_wait(&mut self, start_time: Instant, end_time: Instant) {
        let waiting = self.worker.oldest_epoch_waiting();
        // A wait for another group is normal, and does not indicate a straggler.
        let own_group = self.worker.group().workers();
        let missing_neighbors = (waiting.senders().iter())
            .filter(|neighbor| own_group.contains(neighbor))
            .map(|&neighbor| (neighbor, self.sources.get_preferred_node(neighbor)));
        (self.activity).record_run(start_time, end_time, missing_neighbors);
        self.substitution_time = match &waiting {
            Waiting::Batches { hop, senders } if self.sources.can_substitute(senders) => {
                let is_local = |&sender: &usize| self.sources.is_local(sender);
                Some((self.progress).get_substitution_time(*hop, senders.iter().all(is_local)))
            }
            _ => None,
        };
        // Batches that arrived after `start_time` are still in the mailbox.
        if (self.substitution_time.take_if(|time| *time <= start_time)).is_some() {
            self.sources.substitute_senders(end_time, waiting.senders());
        }
        if let Some(sources) = self.sources.take_changed_sources() {
            self.subscriber.set_sources(sources);
        }
    }

    /// Returns when [`Self::run`] must be called again, if it has no work and no message arrives.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.substitution_time
    }

    /// See [`Service::count_awaited_messages`](gyre_protocol::Service::count_awaited_messages).
    pub fn count_awaited_messages(&self) -> usize {
        self.worker.count_awaited_senders()
    }

    /// See [`Service::take_sent_hops`](gyre_protocol::Service::take_sent_hops).
    pub fn take_sent_hops(&mut self, hops: &mut Vec<SentHop>) {
        self.flush_scheduler.take_sent_hops(hops);
    }

    /// Reviews the sources, and repeats the subscriptions to the neighbors that the oldest epoch has
    /// long been waiting for.
    pub fn renew_stalled_subscriptions(&mut self, now: Instant) {
        (self.sources).evaluate_senders(now, |sender| self.activity.get_wait_time(sender));
        if self.progress.is_stalled(now) {
            let waiting = self.worker.oldest_epoch_waiting();
            self.subscriber.repeat_subscriptions(waiting.senders());
        }
    }

    /// Takes batches from the senders' other copies too, if the own ones hold it behind `complete_epoch`.
    pub fn review_lag(&mut self, now: Instant, complete_epoch: Option<Epoch>) {
        let next_epoch = self.worker.oldest_unretired_epoch();
        let lag_epoch_count = count_epochs(complete_epoch).saturating_sub(next_epoch);
        (self.sources).evaluate_lag(now, lag_epoch_count, self.activity.busy_time());
    }

    /// Fails the instance if its oldest epoch has exceeded `max_rounds_per_epoch`.
    pub fn check_convergence(&mut self) {
        let max_round_count = self.context.settings.max_rounds_per_epoch;
        if let Some(progress) = self.worker.progress().first()
            && let Some(failure) = JobFailure::check_convergence(progress, max_round_count)
        {
            self.failure.get_or_insert(failure);
        }
    }

    /// Describes the instance to the controller, and updates its metrics.
    pub fn build_report(&mut self, now: Instant, generation: u64) -> WorkerReport {
        let statistics = self.worker.statistics();
        self.metrics
            .add_statistics(statistics, self.reported_statistics);
        self.reported_statistics = statistics;
        self.metrics
            .resident_batch_bytes
            .set(self.publisher.retention_mut().log.resident_byte_count());
        self.metrics
            .spilled_batch_bytes
            .set(self.publisher.retention_mut().log.count_spilled_bytes());
        let mut wait = self.progress.describe_wait(&self.worker, self.index, now);
        if self.unsaved_checkpoint_count >= self.max_unsaved_count {
            wait.has_unsaved_checkpoints = true;
            let explanation = "its checkpoints are not saved yet; the node's disk is full or slow";
            wait.explanation.get_or_insert(explanation.into());
        }
        if let Some(error) = self.feed.as_ref().and_then(|feed| feed.error.as_ref()) {
            (wait.explanation).get_or_insert(format!("it cannot read its input: {error}"));
        }
        WorkerReport {
            worker: self.index,
            generation,
            unspilled_batch_bytes: self.publisher.retention_mut().log.count_excess_bytes(),
            refusal_reason: self.worker.refusal_reason().map(str::to_owned),
            retired_epoch: self.get_retired_epoch(),
            restored_byte_count: self.restored_byte_count,
            step_count: self.step_count,
            busy_time: self.activity.busy_time(),
            thread_times: self.context.clock.get_thread_times(),
            sent_byte_count: statistics.data_bytes,
            // A report cannot name one of two instances, and the other one masks it.
            neighbor_waits: (self.activity.list_neighbor_waits())
                .filter(|wait| !self.sources.has_standby(wait.worker))
                .collect(),
            wait: Some(wait),
            ..WorkerReport::default()
        }
    }

    /// Advances the epochs in flight for a bounded time, or else does one unit of idle work.
    fn run_dataflow(&mut self, start_time: Instant) -> Result<RunOutcome, WorkerError> {
        if self.is_out_of_space {
            return Ok(RunOutcome::Waiting {
                has_idle_work: false,
            });
        }
        let mut step_count = 0;
        while self.advance_epochs()? {
            step_count += 1;
            self.step_count += 1;
            if step_count == MAX_STEP_COUNT
                || self.worker.take_urgent_flag()
                || (self.flush_scheduler).is_poll_finished(
                    self.context.clock.now() - start_time,
                    self.worker.has_events(),
                )
            {
                return Ok(RunOutcome::Interrupted);
            }
        }
        // Idle work waits for a poll that has no batches to send.
        let has_idle_work = if step_count == 0 && !self.flush_scheduler.is_postponed() {
            self.worker.do_idle_work()?
        } else {
            self.worker.has_idle_work()
        };
        Ok(RunOutcome::Waiting { has_idle_work })
    }

    fn advance_epochs(&mut self) -> Result<bool, WorkerError> {
        self.input_rewriter.forward_inputs(&mut self.worker);
        self.worker.advance_epochs()
    }

    fn handle_event(&mut self, event: WorkerEvent, outbox: &mut Outbox) {
        match event {
            WorkerEvent::Send(Batch {
                receiver,
                epoch,
                round,
                hop,
                payload,
                ..
            }) => {
                let position = RoundPosition { epoch, round };
                self.progress.record_batch(position, hop);
                if hop != Batch::LINK_HOP {
                    self.flush_scheduler.record_hop(SentHop {
                        group_start: self.worker.group().first_worker,
                        position,
                        hop: hop as u8,
                    });
                }
                if epoch >= self.first_checked_epoch {
                    self.copy_check.add_batch(epoch, &payload);
                }
                self.publisher
                    .publish(receiver, position, hop as u8, payload);
            }
            WorkerEvent::Output { .. } => unreachable!("an output goes to handle_output"),
            WorkerEvent::Retired(epoch) => {
                self.progress.retire_epoch(epoch);
                self.flush_scheduler.retire_epoch(epoch);
                self.metrics.retired_epochs.add(1);
                if epoch >= self.first_checked_epoch {
                    let digest = self.copy_check.finish_epoch(epoch);
                    if let Some(address) = self.other_instance {
                        let message = ExchangeMessage::EpochDigest(epoch, digest);
                        outbox.send(address, WorkerMessage::Exchange(message));
                    }
                }
            }
            WorkerEvent::Checkpoint(_) if self.is_rebuild => {}
            WorkerEvent::Checkpoint(mut delta) => {
                if let Some(writer) = &mut self.resume_point_writer {
                    writer.update_delta(&mut delta);
                }
                if let Some(table) = self.worker.take_unrewritable_table() {
                    tracing::warn!(
                        worker = self.index,
                        ?table,
                        "a table prevents a full checkpoint"
                    );
                }
                self.unsaved_checkpoint_count += 1;
                self.store.save_delta(delta, outbox);
            }
        }
    }
}
