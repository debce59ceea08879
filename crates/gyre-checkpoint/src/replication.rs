//! Keeps one worker's checkpoints on all of their holders.
//!
//! There is one transfer mechanism: a store offers the runs of a checkpoint, and the receiver
//! reads those after the last checkpoint that the two have in common. The primary's store offers
//! each new checkpoint to the other holders. A store that lacks the committed checkpoint, because
//! it is new or has found corruption, requests an offer.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_protocol::checkpoint::{CheckpointId, RunInfo, StoreBody, StoreMessage, StorePeerMessage};
use gyre_protocol::control::ClusterView;
use gyre_protocol::{
    Address, CopyBudget, CopyDirection, CopyStream, Instant, NodeId, Outbox, ServiceContext,
};

use super::catalog::Catalog;
use super::directory::RunDirectory;
use super::download::{Download, TRANSFER_TIMEOUT};
use super::pacing::TransferMode;
use super::run::{RunError, SealedRun};
use super::trimmer::Trimmer;

/// The time after which an unanswered offer or request is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The time after which an acknowledged checkpoint is offered again if it is still not committed.
/// The holder may have lost it, and a paused or idle worker saves no later one.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The state of the offers to one holder.
#[derive(Default)]
struct Holder {
    acknowledged: Option<CheckpointId>,
    offered: Option<CheckpointId>,
    retry_time: Instant,
}

/// Protects the runs that another node has yet to read.
#[derive(Clone, Copy)]
pub struct ReadLease {
    /// The epoch at which the run in transfer ends. A transfer continues only with later runs.
    pub epoch: Epoch,
    /// When the transfer counts as abandoned.
    pub expiry: Instant,
}

/// Addresses the messages about one worker's checkpoints.
#[derive(Clone, Copy)]
struct Sender {
    worker: usize,
    generation: u64,
}

impl Sender {
    fn send(self, to: NodeId, message: StorePeerMessage, outbox: &mut Outbox) {
        let Self { worker, generation } = self;
        let is_bulk = matches!(message, StorePeerMessage::Chunk { .. });
        let message = StoreMessage {
            worker,
            generation,
            body: StoreBody::Peer(message),
        };
        if is_bulk {
            outbox.send_bulk(Address::store(to), message);
        } else {
            outbox.send(Address::store(to), message);
        }
    }
}

/// The transfers of one worker's checkpoints to and from this node.
pub struct Replicator {
    node: NodeId,
    sender: Sender,
    checkpoint_interval: Duration,
    copy_budget: Arc<CopyBudget>,
    /// Whether the worker has two permanent copies.
    has_twin: bool,
    holders: BTreeMap<NodeId, Holder>,
    /// Trims the offers to the holders that run no instance.
    pub trimmer: Trimmer,
    /// The nodes with a transfer from this node.
    readers: BTreeMap<NodeId, ReadLease>,
    download: Option<Download>,
    /// A download whose source stopped answering, which the next one may continue.
    interrupted_download: Option<Download>,
    /// The last offer that arrived during `download`.
    deferred_offer: Option<(NodeId, Vec<RunInfo>)>,
    /// Selects the holder that is asked next for the committed checkpoint.
    request_count: usize,
    request_time: Instant,
}

impl Replicator {
    /// Creates the replicator for `worker` in the generation of `view`.
    pub fn new(context: &ServiceContext, view: &ClusterView, worker: usize) -> Self {
        let generation = view.generation;
        Self {
            has_twin: view.get_copy_count(&context.cluster) > 1,
            node: context.node_id,
            checkpoint_interval: context.settings.checkpoint_interval,
            copy_budget: Arc::clone(&context.copy_budget),
            sender: Sender { worker, generation },
            holders: BTreeMap::new(),
            trimmer: Trimmer::default(),
            readers: BTreeMap::new(),
            download: None,
            interrupted_download: None,
            deferred_offer: None,
            request_count: 0,
            request_time: Instant::ZERO,
        }
    }

    /// Returns the lease of the node that reads the oldest run.
    pub fn find_oldest_lease(&mut self, now: Instant) -> Option<ReadLease> {
        self.readers.retain(|_, lease| now < lease.expiry);
        self.readers.values().copied().min_by_key(|it| it.epoch)
    }

    /// Returns the checkpoint that the run in transfer to this node applies to.
    pub fn get_download_parent(&self) -> Option<CheckpointId> {
        self.download.as_ref()?.get_parent()
    }

    /// Removes the partial file of an interrupted download, if its origin precedes `epoch`.
    pub fn discard_interrupted_download(&mut self, epoch: Epoch) {
        (self.interrupted_download).take_if(|download| download.get_origin_epoch() < Some(epoch));
    }

    /// Interrupts a download from `node`.
    pub fn handle_unreachable_node(&mut self, node: NodeId) {
        self.interrupt_download_if(|download| download.source() == node);
        self.deferred_offer.take_if(|(source, _)| *source == node);
    }

    /// Handles every `message` except [`StorePeerMessage::Request`] and [`StorePeerMessage::Verify`].
    pub fn handle_message(
        &mut self,
        now: Instant,
        from: NodeId,
        message: StorePeerMessage,
        catalog: &Catalog,
        directory: &RunDirectory,
        outbox: &mut Outbox,
    ) -> Result<(), RunError> {
        match message {
            StorePeerMessage::Offer { runs } => {
                // A later offer lacks the tables that have expired meanwhile.
                let download =
                    (self.download.as_mut()).filter(|it| self.has_twin && it.source() == from);
                let is_adopted = download.is_some_and(|it| it.extend_to_offer(&runs));
                self.deferred_offer = (!is_adopted).then_some((from, runs));
            }
            StorePeerMessage::Read {
                run,
                offset,
                length,
                is_repair,
            } => {
                let trimmed =
                    (self.trimmer.find_read_run(run)).filter(|it| catalog.contains(it.source));
                let data = match trimmed {
                    Some(trimmed) => {
                        trimmed.read_range(offset, length as usize, |offset, length| {
                            directory.read_range(trimmed.source, offset, length)
                        })?
                    }
                    None if catalog.contains(run) => {
                        directory.read_range(run, offset, length as usize)?
                    }
                    None => return Ok(()),
                };
                let (epoch, expiry) = (run.checkpoint.epoch, now + TRANSFER_TIMEOUT);
                self.readers.insert(from, ReadLease { epoch, expiry });
                if let Some(holder) = self.holders.get_mut(&from) {
                    holder.retry_time = now + RETRY_INTERVAL;
                }
                let bytes_per_second = is_repair.then(|| self.claim_rate(now, CopyDirection::Send));
                let chunk = StorePeerMessage::Chunk {
                    run,
                    offset,
                    data: data.into(),
                    bytes_per_second,
                };
                self.sender.send(from, chunk, outbox);
            }
            StorePeerMessage::Chunk {
                run,
                offset,
                data,
                bytes_per_second,
            } => {
                if let Some(download) = self.download.as_mut().filter(|it| it.source() == from) {
                    download.handle_chunk(now, run, offset, data);
                    download.source_bytes_per_second = bytes_per_second;
                }
            }
            StorePeerMessage::Acknowledge { checkpoint } => {
                self.readers.remove(&from);
                if let Some(holder) = self.holders.get_mut(&from) {
                    holder.acknowledged = Some(checkpoint);
                    holder.retry_time = now + RECHECK_INTERVAL;
                }
            }
            StorePeerMessage::Request { .. } | StorePeerMessage::Verify { .. } => {}
        }
        Ok(())
    }

    /// Offers the checkpoint that consists of `runs` to `node`.
    pub fn send_offer(&self, node: NodeId, runs: Vec<RunInfo>, outbox: &mut Outbox) {
        self.sender
            .send(node, StorePeerMessage::Offer { runs }, outbox);
    }

    /// Offers `head`, the primary's newest checkpoint, to the holders that lack it, and returns
    /// when to retry. A holder that runs the worker's copy saves its own checkpoints instead.
    pub fn offer_checkpoint(
        &mut self,
        now: Instant,
        head: CheckpointId,
        view: &ClusterView,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let placement = &view.workers[self.sender.worker];
        let is_receiver = |node: NodeId| {
            placement.is_stored_on(node) && !placement.is_hosted_on(node) && view.is_live(node)
        };
        self.holders.retain(|&node, _| is_receiver(node));
        let receivers = placement
            .checkpoint_holders
            .iter()
            .filter(|&&node| is_receiver(node));
        let retry_times = receivers.filter_map(|&node| {
            let holder = self.holders.entry(node).or_default();
            if holder.acknowledged == Some(head) && Some(head.epoch) <= view.checkpoint_epoch() {
                return None;
            }
            if holder.offered != Some(head) || now >= holder.retry_time {
                let mut runs = catalog.find_path(head);
                self.trimmer.trim_path(&mut runs);
                self.sender
                    .send(node, StorePeerMessage::Offer { runs }, outbox);
                holder.offered = Some(head);
                holder.retry_time = now + RETRY_INTERVAL;
            }
            Some(holder.retry_time)
        });
        retry_times.min()
    }

    /// Asks the next live holder for the checkpoint of `epoch`. Returns when to retry.
    pub fn request_checkpoint(
        &mut self,
        now: Instant,
        epoch: Epoch,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        if self.download.is_some() {
            return None;
        }
        let placement = &view.workers[self.sender.worker];
        let mut sources = view.committed_holders(self.sender.worker).to_vec();
        sources.retain(|&node| node != self.node && view.is_live(node));
        // A node that only holds the checkpoint has more capacity than one that runs the worker.
        // But if the worker has a twin, the primary's later deltas apply only to the primary's runs.
        sources.sort_by_key(|&node| {
            (
                self.has_twin && node != placement.primary,
                placement.is_hosted_on(node),
            )
        });
        if now >= self.request_time && !sources.is_empty() {
            let source = sources[self.request_count % sources.len()];
            self.sender
                .send(source, StorePeerMessage::Request { epoch }, outbox);
            self.request_count += 1;
            self.request_time = now + RETRY_INTERVAL;
        }
        (!sources.is_empty()).then_some(self.request_time)
    }

    fn claim_rate(&self, now: Instant, direction: CopyDirection) -> u64 {
        let Sender { worker, generation } = self.sender;
        let stream = CopyStream::Checkpoint { generation, worker };
        (self.copy_budget).claim_rate(now.since_origin(), direction, stream)
    }

    /// Starts or continues a download, and returns a run for [`Self::commit_download`]. Unless it `is_urgent`, it
    /// is a repair if the worker has a twin.
    pub fn advance_download(
        &mut self,
        now: Instant,
        is_urgent: bool,
        catalog: &Catalog,
        directory: &RunDirectory,
        outbox: &mut Outbox,
    ) -> Result<Option<SealedRun>, RunError> {
        self.interrupt_download_if(|download| download.has_timed_out(now));
        let download = self.download.take();
        let Some(mut download) = download.or_else(|| self.accept_offer(now, catalog, outbox))
        else {
            return Ok(None);
        };
        let mode = if is_urgent {
            TransferMode::Urgent
        } else if self.has_twin {
            let source_rate = download.source_bytes_per_second.unwrap_or(u64::MAX).max(1);
            let bytes_per_second = self
                .claim_rate(now, CopyDirection::Receive)
                .min(source_rate);
            TransferMode::Repair { bytes_per_second }
        } else {
            TransferMode::Background
        };
        let (sender, source) = (self.sender, download.source());
        let send = |message| sender.send(source, message, outbox);
        let sealed_run = match download.advance(now, directory, mode, send) {
            Err(RunError::Corrupt { run, source: error }) => {
                tracing::warn!("the copy of a run from node {source} failed verification: {error}");
                sender.send(source, StorePeerMessage::Verify { run }, outbox);
                return Ok(None);
            }
            result => result?,
        };
        self.download = Some(download);
        Ok(sealed_run)
    }

    /// Makes `run` durable, which [`Self::advance_download`] has just returned. An error ends the download.
    pub fn commit_download(&mut self, run: SealedRun, outbox: &mut Outbox) -> io::Result<RunInfo> {
        let download = self.download.take().expect("a download has returned run");
        let run = run.commit()?;
        if download.is_finished() {
            let checkpoint = run.id.checkpoint;
            (self.sender).send(
                download.source(),
                StorePeerMessage::Acknowledge { checkpoint },
                outbox,
            );
            self.request_count = 0;
        } else {
            self.download = Some(download);
        }
        Ok(run)
    }

    /// Returns when [`Self::advance_download`] must be called next.
    pub fn get_download_deadline(&self, now: Instant) -> Option<Instant> {
        match &self.download {
            Some(download) => Some(download.get_deadline(now)),
            None => self.deferred_offer.is_some().then_some(now),
        }
    }

    fn interrupt_download_if(&mut self, predicate: impl FnOnce(&mut Download) -> bool) {
        if let Some(download) = self.download.take_if(predicate) {
            self.interrupted_download = Some(download);
        }
    }

    fn accept_offer(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) -> Option<Download> {
        let (source, runs) = self.deferred_offer.take()?;
        let missing_runs = catalog.find_missing_runs(&runs);
        if missing_runs.is_empty() {
            let checkpoint = runs.last()?.id.checkpoint;
            self.sender
                .send(source, StorePeerMessage::Acknowledge { checkpoint }, outbox);
            return None;
        }
        let (interval, interrupted) = (self.checkpoint_interval, self.interrupted_download.take());
        Some(Download::new(
            now,
            source,
            missing_runs,
            interval,
            interrupted,
        ))
    }
}

#[cfg(test)]
mod tests {
    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::testing::{build_cluster, create_context};
    use gyre_protocol::{ClusterConfig, Message, Output};

    use super::*;
    use crate::SLICE_LENGTH;
    use crate::testing::{build_delta, save_delta};

    /// Copies a checkpoint of `run_count` runs of one worker per pair of a source and a target in
    /// `routes`, with messages that take `delay_milliseconds`, and returns the duration in seconds.
    /// Each checkpoint takes one second at a node's whole rate.
    fn measure_repairs(routes: [(u32, u32); 2], run_count: u64, delay_milliseconds: u64) -> f64 {
        const BYTE_COUNT: usize = 4 << 20;
        let cluster = Arc::new(ClusterConfig {
            copy_count: 2,
            ..build_cluster(4, 0, 2)
        });
        let (view, mut now) = (build_initial_view(&cluster), Instant::ZERO);
        let contexts = [0, 1, 2, 3].map(|id| ServiceContext {
            copy_budget: Arc::new(CopyBudget::new(BYTE_COUNT as u64)),
            ..create_context(
                NodeId(id),
                &cluster,
                &Arc::default(),
                &SimulatedFileSystem::new(0),
            )
        });
        let mut stores = BTreeMap::new();
        for (worker, (source, target)) in routes.into_iter().enumerate() {
            let mut runs = Vec::new();
            for node in [source, target] {
                let context = &contexts[node as usize];
                let directory = RunDirectory::for_worker(context, view.generation, worker);
                let mut replicator = Replicator::new(context, &view, worker);
                let mut catalog = Catalog::default();
                if node == source {
                    for epoch in 0..run_count {
                        let value = vec![1; BYTE_COUNT / run_count as usize];
                        let delta = build_delta(epoch, [(0, vec![], Some(value))]);
                        save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
                    }
                    catalog = Catalog::from_iter(runs.clone());
                } else {
                    replicator.deferred_offer = Some((NodeId(source), runs.clone()));
                }
                stores.insert((NodeId(node), worker), (replicator, catalog, directory));
            }
        }
        let mut messages = Vec::<(Instant, NodeId, NodeId, StoreMessage)>::new();
        let mut finished_count = 0;
        while finished_count < routes.len() as u64 * run_count {
            now += Duration::from_millis(1);
            assert!(now.since_origin().as_secs() < 10, "timeout: {routes:?}");
            for (&key, (replicator, catalog, directory)) in &mut stores {
                let mut outbox = Outbox::default();
                for (_, from, _, message) in
                    messages.extract_if(.., |(arrival_time, _, to, message)| {
                        *arrival_time <= now && (*to, message.worker) == key
                    })
                {
                    let StoreBody::Peer(message) = message.body else {
                        unreachable!()
                    };
                    (replicator.handle_message(
                        now,
                        from,
                        message,
                        catalog,
                        directory,
                        &mut outbox,
                    ))
                    .unwrap();
                }
                if let Some(run) = replicator
                    .advance_download(now, false, catalog, directory, &mut outbox)
                    .unwrap()
                {
                    replicator.commit_download(run, &mut outbox).unwrap();
                    finished_count += 1;
                }
                for output in outbox.drain() {
                    if let Output::Send(envelope) = output
                        && let Message::Store(message) = envelope.message
                    {
                        let arrival_time = now + Duration::from_millis(delay_milliseconds);
                        messages.push((arrival_time, key.0, envelope.to.node, message));
                    }
                }
            }
        }
        now.since_origin().as_secs_f64()
    }

    #[test]
    fn repair_does_not_pause_for_a_round_trip_per_run() {
        let seconds = measure_repairs([(0, 2), (1, 3)], 100, 10);
        assert!((1.0..1.1).contains(&seconds), "{seconds}");
    }

    #[test]
    fn repairs_share_the_rate_of_a_common_source_or_target() {
        for (routes, expected_seconds) in [
            ([(0, 2), (1, 3)], 1.0),
            ([(0, 2), (0, 3)], 2.0),
            ([(0, 2), (1, 2)], 2.0),
        ] {
            let seconds = measure_repairs(routes, 1, 0);
            assert!(
                (seconds - expected_seconds).abs() < 0.1,
                "{routes:?}: {seconds}"
            );
        }
    }
}
