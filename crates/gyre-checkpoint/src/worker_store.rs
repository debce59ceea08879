//! One node's checkpoints of one worker.

use std::io;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_protocol::checkpoint::{
    CheckpointId, LocalRequest, RunId, StoreBody, StoreEvent, StorePeerMessage,
};
use gyre_protocol::control::{ClusterView, StoredCheckpoints, count_epochs};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::job_crash::WorkerScope;
use gyre_protocol::{Address, Instant, NodeId, Outbox, ServiceContext, WorkerId};

use super::catalog::Catalog;
use super::compactor::{Compactor, MergeProgress};
use super::directory::RunDirectory;
use super::file_closer::FileCloser;
use super::metrics::StoreMetrics;
use super::pacing::{select_save_delay, select_save_pause};
use super::replication::Replicator;
use super::run::{RunError, SYNC_LENGTH, SealedRun};
use super::scrub::Scrubber;
use super::session::Session;
use super::trimmer::Trimmer;

/// The pause in writing after the disk was found to be full.
const FULL_DISK_BACKOFF: Duration = Duration::from_secs(1);

/// The runs of one worker on this node, and the tasks that read and write them.
pub struct WorkerStore {
    node: NodeId,
    generation: u64,
    worker: usize,
    /// Whether the worker has two permanent copies.
    has_twin: bool,
    directory: RunDirectory,
    catalog: Catalog,
    /// A session that opens once the committed checkpoint is here.
    pending_session: Option<u64>,
    session: Option<Session>,
    /// Whether the newest runs came from another node, and the instance has not overtaken them.
    is_following: bool,
    replicator: Replicator,
    /// The runs that [`Self::save_slices`] and [`Self::download_slice`] have finished, until the next poll.
    saved_run: Option<SealedRun>,
    downloaded_run: Option<SealedRun>,
    compactor: Compactor,
    /// The catalog's version, the committed epoch and the pins for which no garbage was left.
    collected_inputs: (u64, Epoch, [Option<CheckpointId>; 3]),
    scrubber: Scrubber,
    file_closer: FileCloser,
    /// Nothing is written before this time, because the disk was full.
    write_time: Instant,
    /// The time from which the oldest unsaved delta is written.
    save_time: Instant,
    checkpoint_interval: Duration,
    /// The length of the last saved run.
    saved_byte_count: u64,
    /// When the last delta was saved.
    saved_at: Instant,
    disk_budget: std::sync::Arc<gyre_protocol::DiskBudget>,
    metrics: StoreMetrics,
}

impl WorkerStore {
    /// Opens or creates the directory of `worker` in the generation of `view`.
    pub fn open(
        context: &ServiceContext,
        view: &ClusterView,
        worker: usize,
        metrics: StoreMetrics,
    ) -> io::Result<Self> {
        let generation = view.generation;
        let directory = RunDirectory::for_worker(context, generation, worker);
        let catalog = Catalog::from_iter(directory.recover_runs()?);
        Ok(Self {
            node: context.node_id,
            generation,
            worker,
            has_twin: view.get_copy_count(&context.cluster) > 1,
            directory,
            catalog,
            pending_session: None,
            session: None,
            is_following: false,
            replicator: Replicator::new(context, view, worker),
            saved_run: None,
            downloaded_run: None,
            compactor: Compactor::default(),
            collected_inputs: Default::default(),
            scrubber: Scrubber::new(context.settings.checkpoint_scrub_interval),
            file_closer: FileCloser::default(),
            write_time: Instant::ZERO,
            save_time: Instant::ZERO,
            saved_at: Instant::ZERO,
            checkpoint_interval: context.settings.checkpoint_interval,
            saved_byte_count: 0,
            disk_budget: context.disk_budget.clone(),
            metrics,
        })
    }

    /// Returns whether the worker's instance is waiting for its checkpoint.
    pub fn is_restoring(&self) -> bool {
        self.pending_session.is_some()
    }

    /// Returns whether a compaction has started and not finished.
    pub fn is_compacting(&self) -> bool {
        self.compactor.is_merging()
    }

    /// Returns whether runs arrive faster than paced merges remove them.
    pub fn has_merge_backlog(&self, view: &ClusterView) -> bool {
        (view.checkpoint_epoch()).is_some_and(|epoch| self.catalog.has_merge_backlog(epoch))
    }

    /// Returns whether a live holder lacks the committed checkpoint. A merge would remove the last
    /// checkpoint that it has in common with this node, and make its transfer start over.
    pub fn has_lagging_holder(&self, view: &ClusterView) -> bool {
        self.iterate_lagging_holders(view).next().is_some()
    }

    fn iterate_lagging_holders(&self, view: &ClusterView) -> impl Iterator<Item = NodeId> {
        let committed_holders = view.committed_holders(self.worker);
        (view.workers[self.worker].checkpoint_holders.iter().copied())
            .filter(move |node| view.is_live(*node) && !committed_holders.contains(node))
    }

    /// Returns whether writing is paused because the disk was full.
    pub fn is_waiting_for_space(&self, now: Instant) -> bool {
        now < self.write_time
    }

    /// Returns the length of all runs.
    pub fn count_stored_bytes(&self) -> u64 {
        self.catalog.count_bytes()
    }

    /// Returns the bytes that are stored twice for the full checkpoint from `epoch` on: those of the runs with
    /// an earlier origin, or of the others if they are fewer.
    pub fn count_rewritten_bytes(&self, epoch: Epoch) -> u64 {
        let runs = (self.catalog.iterate_runs()).filter(|run| run.id.origin_epoch < epoch);
        let earlier_bytes: u64 = runs.map(|run| run.byte_count).sum();
        earlier_bytes.min(self.count_stored_bytes().saturating_sub(earlier_bytes))
    }

    /// Returns the checkpoints from the committed one on, or `None` if there are none.
    pub fn build_report(&self, view: &ClusterView) -> Option<StoredCheckpoints> {
        (self.catalog).build_report(self.worker, view.generation, view.checkpoint_epoch())
    }

    /// Interrupts a download from `node`.
    pub fn handle_unreachable_node(&mut self, node: NodeId) {
        self.replicator.handle_unreachable_node(node);
    }

    /// Handles a message from the node `from`.
    pub fn handle_message(
        &mut self,
        now: Instant,
        from: NodeId,
        body: StoreBody,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        match body {
            StoreBody::Local(request) => self.handle_request(now, request),
            StoreBody::Peer(StorePeerMessage::Verify { run }) => {
                let trimmed = self.replicator.trimmer.find_read_run(run);
                self.scrubber
                    .prioritize_run(now, trimmed.map_or(run, |it| it.source));
                Ok(())
            }
            StoreBody::Peer(StorePeerMessage::Request { epoch }) => {
                let checkpoint = self.catalog.find_checkpoint(epoch);
                if let Some(checkpoint) = checkpoint.filter(|_| !self.is_loading()) {
                    (self.replicator).send_offer(from, self.catalog.find_path(checkpoint), outbox);
                }
                Ok(())
            }
            StoreBody::Peer(message) => {
                let (catalog, directory) = (&self.catalog, &self.directory);
                let result = self
                    .replicator
                    .handle_message(now, from, message, catalog, directory, outbox);
                self.recover_from_error(now, result)
            }
        }
    }

    fn handle_request(&mut self, now: Instant, request: LocalRequest) -> io::Result<()> {
        let current_id = self
            .session
            .as_ref()
            .map(Session::id)
            .or(self.pending_session);
        match request {
            LocalRequest::Open { session } if current_id != Some(session) => {
                (self.session, self.pending_session) = (None, Some(session));
            }
            LocalRequest::Save { session, delta } if current_id == Some(session) => {
                let session = self.session.as_mut().expect("Save follows Opened");
                // Short runs are saved together, so that they share their syncs.
                let worker = (self.saved_byte_count >= SYNC_LENGTH).then_some(self.worker);
                let delay =
                    select_save_delay(self.node, worker.unwrap_or(0), self.checkpoint_interval);
                self.save_time = match self.has_twin && !session.has_unsaved_deltas() {
                    true => now + delay,
                    false => now,
                };
                session.push_delta(delta);
            }
            LocalRequest::Restored { session } if current_id == Some(session) => {
                self.session
                    .as_mut()
                    .expect("Restored follows Opened")
                    .loading_runs
                    .clear();
            }
            LocalRequest::Close { session } if current_id == Some(session) => {
                (self.session, self.pending_session) = (None, None);
            }
            LocalRequest::CloseFiles(files) => self.file_closer.push_files(files),
            LocalRequest::Discard { run } => self.discard_run(run)?,
            _ => {}
        }
        Ok(())
    }

    /// Returns whether [`Self::save_slices`] has anything to do.
    pub fn is_save_due(&self, now: Instant, view: &ClusterView) -> bool {
        (self.get_save_deadline(now, view)).is_some_and(|deadline| now >= deadline)
    }

    /// Encodes or writes up to `slice_count` slices of the unsaved deltas, on any thread.
    /// [`Self::poll`] must follow before any message.
    pub fn save_slices(
        &mut self,
        now: Instant,
        view: &ClusterView,
        slice_count: usize,
    ) -> io::Result<()> {
        let result = self.try_save_slices(now, view, slice_count);
        self.recover_from_error(now, result)
    }

    /// Transfers a slice. [`Self::poll`] must follow before any message.
    pub fn download_slice(
        &mut self,
        now: Instant,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        if now < self.write_time {
            return Ok(());
        }
        let is_masked = self.has_twin && view.workers[self.worker].primary != self.node;
        let is_urgent = self.is_restoring() && !is_masked;
        let (catalog, directory) = (&self.catalog, &self.directory);
        let result = (self.replicator).advance_download(now, is_urgent, catalog, directory, outbox);
        let result = result.map(|run| self.downloaded_run = run);
        self.recover_from_error(now, result)
    }

    /// Iterates over the runs that the next poll commits.
    pub fn iterate_sealed_runs(&mut self) -> impl Iterator<Item = &mut SealedRun> {
        self.saved_run.iter_mut().chain(&mut self.downloaded_run)
    }

    /// Returns whether an instance runs here, and runs remain that its full checkpoint has to replace.
    pub fn awaits_full_checkpoint(&self, view: &ClusterView) -> bool {
        let epoch = view.deployments.full_checkpoint_epoch;
        epoch > 0
            && self.session.is_some()
            && (self.catalog.iterate_runs()).any(|run| run.id.origin_epoch < epoch)
    }

    /// Commits the finished runs, verifies a slice, and returns when to be polled again. The instance is
    /// asked for a full checkpoint that is due only if it `may_rewrite`.
    pub fn poll(
        &mut self,
        now: Instant,
        view: &ClusterView,
        may_rewrite: bool,
        outbox: &mut Outbox,
    ) -> io::Result<Instant> {
        let result = self.commit_delta(now, view, may_rewrite, outbox);
        self.recover_from_error(now, result)?;
        let result = self.commit_download(outbox);
        self.recover_from_error(now, result)?;
        let result = self
            .scrubber
            .verify_slice(now, &self.catalog, &self.directory);
        self.recover_from_error(now, result)?;
        let result = self.trim_offers(view);
        self.recover_from_error(now, result)?;

        let write_deadline = (self.get_save_deadline(now, view))
            .or_else(|| self.replicator.get_download_deadline(now));
        let is_space_needed = || {
            let reserve_bytes =
                (self.disk_budget).get_reserve(gyre_protocol::WriteClass::SpilledBatch);
            (self
                .directory
                .check_free_space(reserve_bytes.saturating_mul(2)))
            .is_err()
        };
        let deadlines = [
            self.file_closer.poll(now, is_space_needed),
            write_deadline.map(|deadline| deadline.max(self.write_time)),
            (now < self.write_time).then_some(self.write_time),
            self.converge_to_view(now, view, outbox),
            self.collect_garbage(now, view)?,
        ];
        Ok(deadlines
            .into_iter()
            .flatten()
            .fold(self.scrubber.deadline(), Instant::min))
    }

    /// Merges a slice if a compaction is due, and returns whether it did.
    pub fn compact_slice(&mut self, now: Instant, view: &ClusterView) -> io::Result<bool> {
        let Some(epoch) = view.checkpoint_epoch().filter(|_| now >= self.write_time) else {
            return Ok(false);
        };
        let pinned = Vec::from_iter(self.list_pinned_checkpoints(view).into_iter().flatten());
        match (self.compactor).merge_slice(&self.catalog, &self.directory, epoch, &pinned) {
            Ok(MergeProgress::Idle) => return Ok(false),
            Ok(MergeProgress::Unfinished) => {}
            Ok(MergeProgress::Finished(run)) => {
                self.metrics.compacted_bytes.add(run.byte_count);
                self.catalog.insert(run);
            }
            Err(error) => self.recover_from_error(now, Err(error))?,
        }
        Ok(true)
    }

    /// Trims the offers for the committed checkpoint while the successor of a twin lacks that.
    fn trim_offers(&mut self, view: &ClusterView) -> Result<(), RunError> {
        let placement = &view.workers[self.worker];
        let checkpoint = (view.checkpoint_epoch())
            .filter(|_| self.has_twin && placement.primary == self.node)
            .filter(|_| {
                self.iterate_lagging_holders(view)
                    .any(|node| !placement.is_hosted_on(node))
            })
            .and_then(|epoch| self.catalog.find_checkpoint(epoch));
        match checkpoint {
            None => self.replicator.trimmer = Trimmer::default(),
            Some(checkpoint) if self.replicator.trimmer.get_checkpoint() != Some(checkpoint) => {
                let path = self.catalog.find_path(checkpoint);
                let directories =
                    (self.compactor).read_directories(&self.catalog, &self.directory, &path)?;
                self.replicator.trimmer.trim_runs(checkpoint, &directories);
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Returns the checkpoints that further runs are about to follow.
    fn list_pinned_checkpoints(&self, view: &ClusterView) -> [Option<CheckpointId>; 3] {
        [
            self.session.as_ref().and_then(Session::head),
            self.replicator.get_download_parent(),
            // A holder that has fallen behind then needs only the runs after its last checkpoint.
            (self.catalog.get_newest_checkpoint()).filter(|_| self.is_assigned(view)),
        ]
    }

    /// Returns the time from which the oldest unsaved delta may be written.
    fn get_next_save_time(&self, view: &ClusterView) -> Instant {
        // After a restore, the instance's first saves repeat checkpoints that are here already.
        let head = self.session.as_ref().and_then(Session::head);
        let uncommitted = (self.catalog)
            .iterate_checkpoints(count_epochs(view.checkpoint_epoch()))
            .filter(|&id| Some(id) <= head);
        (self.save_time).max(self.saved_at + select_save_pause(uncommitted.count()))
    }

    /// Returns when the next slice of the unsaved deltas is due, if there are any.
    fn get_save_deadline(&self, now: Instant, view: &ClusterView) -> Option<Instant> {
        let session = (self.session.as_ref()).filter(|session| session.has_unsaved_deltas())?;
        let deadline = match session.has_unencoded_backlog() {
            true => now,
            false => now.max(self.get_next_save_time(view)),
        };
        Some(deadline.max(self.write_time))
    }

    fn try_save_slices(
        &mut self,
        now: Instant,
        view: &ClusterView,
        slice_count: usize,
    ) -> Result<(), RunError> {
        let _scope = self.enter_worker_scope();
        let is_write_due = now >= self.get_next_save_time(view);
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        for _ in 0..slice_count {
            session.encode_backlog_slice();
            if is_write_due && self.saved_run.is_none() {
                self.saved_run = session.save_slice(&self.directory)?;
            }
        }
        Ok(())
    }

    /// Commits a finished delta, and lets the instance send further ones.
    fn commit_delta(
        &mut self,
        now: Instant,
        view: &ClusterView,
        may_rewrite: bool,
        outbox: &mut Outbox,
    ) -> Result<(), RunError> {
        if let Some((run, session)) = self.saved_run.take().zip(self.session.as_mut()) {
            let run = session.commit_delta(run)?;
            self.is_following &= Some(run.id.checkpoint.epoch) <= view.checkpoint_epoch();
            (self.saved_at, self.saved_byte_count) = (now, run.byte_count);
            self.metrics.saved_checkpoints.add(1);
            self.metrics.saved_bytes.add(run.byte_count);
            self.catalog.insert(run);
            let epoch = view.deployments.full_checkpoint_epoch;
            if may_rewrite && run.id.origin_epoch < epoch && run.id.checkpoint.epoch + 1 >= epoch {
                let (session, byte_count) = (session.id(), self.catalog.count_bytes());
                let event = StoreEvent::FullCheckpointDue {
                    session,
                    epoch,
                    byte_count,
                };
                self.send_event(event, outbox);
            }
        }
        while let Some(session) = &mut self.session
            && now >= self.write_time
            && session.take_credit()
        {
            let session = session.id();
            self.send_event(StoreEvent::Saved { session }, outbox);
        }
        if let Some(event) = (self.session.as_mut()).and_then(|session| session.panic_event.take())
        {
            self.send_event(event, outbox);
        }
        Ok(())
    }

    fn commit_download(&mut self, outbox: &mut Outbox) -> Result<(), RunError> {
        if let Some(run) = self.downloaded_run.take() {
            let run = self.replicator.commit_download(run, outbox)?;
            self.is_following = true;
            self.metrics.downloaded_bytes.add(run.byte_count);
            self.catalog.insert(run);
        }
        Ok(())
    }

    /// Attributes a crash to the worker, because its deferred changes run the job's code.
    fn enter_worker_scope(&self) -> WorkerScope {
        WorkerScope::enter(WorkerId {
            generation: self.generation,
            index: self.worker,
        })
    }

    /// Fetches the committed checkpoint, opens or closes the session, and offers its head.
    fn converge_to_view(
        &mut self,
        now: Instant,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let committed = view
            .checkpoint_epoch()
            .and_then(|epoch| self.catalog.find_checkpoint(epoch));
        let mut request_deadline = None;
        if let (Some(epoch), None) = (view.checkpoint_epoch(), committed) {
            // An instance that lags behind the committed checkpoint either reaches it or restarts.
            let is_lagging = self.session.as_ref().is_some_and(|session| {
                let head = session.head();
                self.catalog.is_extensible(head) && head.map(|head| head.epoch) < Some(epoch)
            });
            // A new copy shares its runs with its twin, so it can be the second holder at little cost.
            let is_needed = self.is_following && view.committed_holders(self.worker).len() == 1;
            if self.is_assigned(view) && (!is_lagging || is_needed) {
                request_deadline = self.replicator.request_checkpoint(now, epoch, view, outbox);
            }
            self.report_lost_checkpoint(view, outbox);
        } else if let Some(session) = self.pending_session.take() {
            let runs = committed
                .map(|id| self.catalog.find_path(id))
                .unwrap_or_default();
            self.session = Some(Session::new(session, &runs));
            self.send_event(StoreEvent::Opened { session, runs }, outbox);
        } else if let Some(session) = self
            .session
            .take_if(|s| !self.catalog.is_extensible(s.head()))
        {
            self.send_event(
                StoreEvent::Closed {
                    session: session.id(),
                },
                outbox,
            );
        }

        let is_primary = view.workers[self.worker].primary == self.node;
        let offer_deadline = (self.get_intact_head())
            .filter(|_| is_primary && !self.is_loading())
            .and_then(|head| {
                self.replicator
                    .offer_checkpoint(now, head, view, &self.catalog, outbox)
            });
        request_deadline.into_iter().chain(offer_deadline).min()
    }

    /// Asks the instance for a full checkpoint if its runs are broken, and no live node can repair them.
    fn report_lost_checkpoint(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        let mut holders = view.committed_holders(self.worker).iter();
        if !holders.any(|&node| node != self.node && view.is_live(node))
            && let Some(session) = &mut self.session
            && !self.catalog.is_extensible(session.head())
            && !std::mem::replace(&mut session.is_loss_reported, true)
        {
            let (session, byte_count) = (session.id(), self.catalog.count_bytes());
            self.send_event(
                StoreEvent::CheckpointLost {
                    session,
                    byte_count,
                },
                outbox,
            );
        }
    }

    /// Removes unneeded runs, or returns when to retry if another node is reading.
    ///
    /// A checkpoint from the committed epoch on is kept whether or not the view assigns it to this
    /// node, so a stale view never causes the removal of a copy that the controller counts on.
    fn collect_garbage(&mut self, now: Instant, view: &ClusterView) -> io::Result<Option<Instant>> {
        if !self.is_assigned(view) {
            self.replicator.discard_interrupted_download(Epoch::MAX);
        }
        let Some(committed_epoch) = view.checkpoint_epoch() else {
            return Ok(None);
        };
        if self.catalog.find_checkpoint(committed_epoch).is_some() {
            (self.replicator).discard_interrupted_download(view.deployments.full_checkpoint_epoch);
        }
        let pinned = self.list_pinned_checkpoints(view);
        let inputs = (self.catalog.version(), committed_epoch, pinned);
        if self.collected_inputs == inputs {
            return Ok(None);
        }
        let mut garbage = self
            .catalog
            .find_garbage(committed_epoch, pinned.into_iter().flatten());
        if garbage.is_empty() {
            self.collected_inputs = inputs;
        }
        // A merge may have replaced the runs that the instance was given and has yet to open.
        garbage.retain(|run| !self.get_loading_runs().contains(run));
        if garbage.is_empty() {
            return Ok(None);
        }
        let lease = self.replicator.find_oldest_lease(now);
        garbage.retain(|run| lease.is_none_or(|it| run.checkpoint.epoch < it.epoch));
        self.catalog.remove_runs(&garbage);
        for run in garbage {
            self.directory.remove_run(run)?;
        }
        Ok(lease.map(|it| it.expiry))
    }

    /// Returns the checkpoint that the instance has last saved or restored, unless a run of it is lost.
    fn get_intact_head(&self) -> Option<CheckpointId> {
        let head = self.session.as_ref()?.head();
        head.filter(|_| self.catalog.is_extensible(head))
    }

    fn get_loading_runs(&self) -> &[RunId] {
        (self.session.as_ref()).map_or(&[], |session| &session.loading_runs)
    }

    fn is_loading(&self) -> bool {
        !self.get_loading_runs().is_empty()
    }

    fn is_assigned(&self, view: &ClusterView) -> bool {
        self.is_restoring() || view.workers[self.worker].is_stored_on(self.node)
    }

    /// Handles corruption and a full disk. Any other error stops the node.
    fn recover_from_error(&mut self, now: Instant, result: Result<(), RunError>) -> io::Result<()> {
        match result {
            Ok(()) => Ok(()),
            Err(RunError::Corrupt { run, source }) => {
                tracing::warn!("{source}; it will be copied again from another holder");
                self.discard_run(run)
            }
            Err(RunError::Io(error)) if error.kind() == io::ErrorKind::StorageFull => {
                tracing::warn!("checkpoints of worker {} are delayed: {error}", self.worker);
                self.compactor.abort_merge();
                self.write_time = now + FULL_DISK_BACKOFF;
                Ok(())
            }
            Err(RunError::Io(error)) => Err(error),
        }
    }

    fn discard_run(&mut self, run: RunId) -> io::Result<()> {
        if self.catalog.remove(run) {
            self.metrics.corrupt_runs.add(1);
            self.directory.remove_run(run)?;
        }
        Ok(())
    }

    fn send_event(&self, event: StoreEvent, outbox: &mut Outbox) {
        outbox.send(
            Address::worker(self.node, self.generation, self.worker),
            WorkerMessage::Store(event),
        );
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::control::{CommittedCheckpoint, build_initial_view};
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;
    use crate::SLICE_LENGTH;
    use crate::testing::{build_delta, save_delta, visit_records};

    /// Returns the context of a sole node on `disk`, and a view that has committed `epoch`.
    fn create_node(disk: &SimulatedFileSystem, epoch: Epoch) -> (ServiceContext, ClusterView) {
        let cluster = Arc::new(build_cluster(1, 0, 1));
        let view = ClusterView {
            committed_checkpoint: Some(CommittedCheckpoint {
                epoch,
                holders: vec![vec![NodeId(0)]],
            }),
            ..build_initial_view(&cluster)
        };
        (
            create_context(NodeId(0), &cluster, &Arc::default(), disk),
            view,
        )
    }

    #[test]
    fn new_generation_does_not_stop_a_node_without_space_for_a_directory() {
        use gyre_protocol::{Notice, Service};

        let disk = SimulatedFileSystem::new(0);
        let (context, view) = create_node(&disk, 0);
        let directory = RunDirectory::for_worker(&context, view.generation, 0);
        let mut service = crate::StoreService::new(context).unwrap();
        let (notice, mut outbox) = (Notice::View(Arc::new(view)), Outbox::default());
        disk.set_capacity(0);
        service
            .handle_notice(Instant::ZERO, notice, &mut outbox)
            .unwrap();
        service.poll(Instant::ZERO, &mut outbox).unwrap();

        disk.set_capacity(u64::MAX);
        save_delta(
            &directory,
            &mut Vec::new(),
            &build_delta(0, []),
            SLICE_LENGTH,
        );
        assert_eq!(directory.recover_runs().unwrap().len(), 1);
    }

    #[test]
    fn merge_needs_space_only_for_its_output_and_is_not_repeated_without_more() {
        const VALUE_BYTES: u64 = 1 << 20;
        for key_count in [1, 8] {
            let (disk, now) = (SimulatedFileSystem::new(0), Instant::ZERO);
            let (context, view) = create_node(&disk, 7);
            let directory = RunDirectory::for_worker(&context, view.generation, 0);
            let mut runs = directory.recover_runs().unwrap();
            for epoch in 0..8 {
                let value = vec![epoch; VALUE_BYTES as usize];
                let delta = build_delta(epoch.into(), [(0, vec![epoch % key_count], Some(value))]);
                save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
            }
            // Input is refused, and three of the eight runs would fit.
            let free_bytes = context.settings.min_free_disk_bytes / 2 + 3 * runs[0].byte_count;
            disk.set_capacity(disk.count_used_bytes() + free_bytes);
            let metrics = StoreMetrics::new(&context.metrics);
            let mut store = WorkerStore::open(&context, &view, 0, metrics).unwrap();
            let mut run_merges = || {
                assert!((0..1000).any(|_| !store.compact_slice(now, &view).unwrap()));
                assert!(!store.compact_slice(now, &view).unwrap());
                assert!(!store.is_waiting_for_space(now));
                store
                    .poll(now, &view, true, &mut Outbox::default())
                    .unwrap();
                directory.recover_runs().unwrap().len()
            };
            assert_eq!(run_merges(), usize::from(key_count));
            disk.set_capacity(u64::MAX);
            assert_eq!(run_merges(), 1);
        }
    }

    #[test]
    fn expired_records_are_dropped_without_copying_later_runs() {
        use gyre_dataflow::{CheckpointMode, TableDelta};

        let now = Instant::ZERO;
        let (context, view) = create_node(&SimulatedFileSystem::new(0), 5);
        let directory = RunDirectory::for_worker(&context, view.generation, 0);
        let mut runs = Vec::new();
        for epoch in 0..=5_u8 {
            let mut delta = build_delta(epoch.into(), [(0, vec![epoch], Some(vec![1]))]);
            let mut id = delta.tables[0].id.clone();
            id.table = 1;
            let mut window = TableDelta::for_checkpoint(id, epoch.into(), CheckpointMode::Complete);
            window.put(&[epoch], &vec![epoch; 2 << 20]);
            window.delete(&[epoch.wrapping_sub(2)]);
            window.expire_before(epoch.saturating_sub(1).into());
            delta.tables.push(window);
            save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
        }
        let metrics = StoreMetrics::new(&context.metrics);
        let mut store = WorkerStore::open(&context, &view, 0, metrics).unwrap();
        while store.compact_slice(now, &view).unwrap() {}
        store
            .poll(now, &view, true, &mut Outbox::default())
            .unwrap();

        let catalog = Catalog::from_iter(directory.recover_runs().unwrap());
        assert!(catalog.iterate_checkpoints(0).eq([runs[5].id.checkpoint]));
        let path = Vec::from_iter(catalog.iterate_runs());
        assert!(
            path[0].byte_count < 1024 && path[1..] == runs[4..],
            "{path:?}"
        );
        let mut keys = [Vec::new(), Vec::new()];
        visit_records(&directory, &path, |table, key, _| {
            keys[usize::from(table)].push(key[0])
        });
        assert_eq!(keys, [vec![0, 1, 2, 3, 4, 5], vec![4, 5]]);
        let earlier_runs = directory.open_runs(&path[..2]).unwrap();
        assert!(crate::client::MergedRuns::new(earlier_runs).is_err());
    }

    #[test]
    fn merged_runs_stay_until_the_instance_has_loaded_them() {
        let now = Instant::ZERO;
        let (context, view) = create_node(&SimulatedFileSystem::new(0), 4);
        let directory = RunDirectory::for_worker(&context, view.generation, 0);
        let mut runs = directory.recover_runs().unwrap();
        for epoch in 0..=4 {
            let delta = build_delta(epoch, [(0, vec![epoch as u8], Some(vec![1]))]);
            save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
        }
        let metrics = StoreMetrics::new(&context.metrics);
        let mut store = WorkerStore::open(&context, &view, 0, metrics).unwrap();
        let mut send_request = |request| {
            store.handle_request(now, request).unwrap();
            store
                .poll(now, &view, true, &mut Outbox::default())
                .unwrap();
            while store.compact_slice(now, &view).unwrap() {}
            store
                .poll(now, &view, true, &mut Outbox::default())
                .unwrap();
            directory.recover_runs().unwrap().len()
        };

        assert_eq!(send_request(LocalRequest::Open { session: 1 }), 6);
        assert!(directory.open_runs(&runs).is_ok());
        assert_eq!(send_request(LocalRequest::Restored { session: 1 }), 1);
    }
}
