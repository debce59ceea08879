//! One worker's share of the merge of a snapshot with the log. It runs no dataflow.
//!
//! ```text
//! log ─► pages ─► shuffle by key ─► sorted runs on disk ─► payloads ─► a new snapshot, or a digest
//! ```
//!
//! If the runs fit neither on disk nor in memory, the workers take several **passes** over the log, each
//! for a part of the keys.

mod reader;
mod shuffle;
mod store;

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{InputMerger, InputMerging, MergeStep};
use gyre_protocol::control::{
    ClusterView, DeletionEpochs, InputSnapshot, RebuildError, RebuildReport,
};
use gyre_protocol::execution::MergeMessage;
use gyre_protocol::input::LogReply;
use gyre_protocol::memory::MemoryLimit;
use gyre_protocol::{Address, Epoch, Instant, NodeId, Outbox, RequestId, ServiceContext, WorkerId};

use self::reader::LogReader;
use self::shuffle::Shuffle;
use self::store::SpillingStore;
use super::Failure;

/// The bytes that are sorted at a time, and those of the runs that stay in memory.
const MAX_BUFFER_BYTES: u64 = 8 << 20;

/// A node with a small memory limit divides that by this for its buffer.
const LIMIT_BUFFER_RATIO: u64 = 512;

/// No page is read while this many bytes wait for their receivers.
const MAX_UNSENT_BYTES: usize = 2 << 20;

/// What a merge reads, and what becomes of its payloads.
pub(super) struct MergePlan {
    pub merging: Arc<dyn InputMerging>,
    pub snapshot: Option<InputSnapshot>,
    pub last_epoch: Epoch,
    /// The committed digest of `last_epoch`, if the payloads are compared with that instead of being taken.
    pub expected_digest: Option<u64>,
    pub pass_count: usize,
    /// The priority of the runs, which leave space for the parts unless those have been written.
    pub write_class: gyre_protocol::WriteClass,
}

pub(super) struct SnapshotMerge {
    plan: MergePlan,
    worker_index: usize,
    reader: LogReader,
    addresses: Vec<Address>,
    session: u64,
    shuffle: Shuffle,
    /// Those of the earlier passes, which a slower worker may still need.
    finished_shuffles: Vec<Shuffle>,
    buffer_bytes: usize,
    merger: Box<dyn InputMerger>,
    store: SpillingStore,
    last_step: MergeStep,
    step_count: u64,
    digest: u64,
    /// The deletions that this worker has read.
    pub deletion_epochs: Option<DeletionEpochs>,
}

impl SnapshotMerge {
    /// Starts the share of `worker` among the workers of `view`.
    pub fn start(
        context: &ServiceContext,
        view: &ClusterView,
        worker: WorkerId,
        plan: MergePlan,
        now: Instant,
    ) -> Result<Self, Failure> {
        let partitions = view.get_partition_assignment().get_partitions(worker.index);
        let addresses = (view.workers.iter().enumerate())
            .map(|(index, placement)| Address::worker(placement.primary, worker.generation, index));
        let addresses = Vec::from_iter(addresses);
        let usage = MemoryLimit::new(context, view).measure_usage();
        let buffer_bytes = (usage.map_or(u64::MAX, |usage| usage.limit_bytes / LIMIT_BUFFER_RATIO))
            .min(MAX_BUFFER_BYTES.min(context.settings.max_resident_batch_bytes))
            as usize;
        Ok(Self {
            worker_index: worker.index,
            reader: LogReader::new(context, partitions, plan.snapshot, plan.last_epoch),
            shuffle: Shuffle::new(addresses.iter().copied(), context.random_seed, 0, now),
            addresses,
            session: context.random_seed,
            finished_shuffles: Vec::new(),
            buffer_bytes,
            merger: plan.merging.create_merger(buffer_bytes),
            store: SpillingStore::open(context, worker, buffer_bytes, plan.write_class)
                .map_err(Failure::interrupted)?,
            last_step: MergeStep::NeedsInput,
            step_count: 0,
            digest: 0,
            deletion_epochs: None,
            plan,
        })
    }

    /// Returns whether the memory grows with the input, because the disk has no space for the runs.
    pub fn is_overflowing(&self) -> bool {
        self.store.is_overflowing()
    }

    pub fn is_awaiting(&self, request_id: RequestId) -> bool {
        self.reader.is_awaiting(request_id)
    }

    /// Queues the events of the [awaited](Self::is_awaiting) `reply` for the workers of their keys.
    pub fn handle_reply(&mut self, now: Instant, reply: LogReply) -> Result<(), Failure> {
        let (pass, worker_count) = (self.finished_shuffles.len(), self.addresses.len());
        let shards = pass * worker_count..(pass + 1) * worker_count;
        let shard_count = self.plan.pass_count * worker_count;
        for (position, payload) in self.reader.handle_reply(now, reply)? {
            if self.plan.merging.has_deletions(&payload) {
                let epochs = self.reader.get_epoch(position).map(DeletionEpochs::new);
                self.deletion_epochs = DeletionEpochs::merge_ranges([self.deletion_epochs, epochs]);
            }
            let payloads = (self.plan.merging).shard_payload(&payload, shards.clone(), shard_count);
            for (receiver, payload) in payloads.into_iter().enumerate() {
                if let Some(payload) = payload {
                    self.shuffle.queue_payload(receiver, position, payload);
                }
            }
        }
        self.step_count += 1;
        Ok(())
    }

    /// Ignores a `message` of a later `pass`, which its sender repeats.
    pub fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        (session, pass): (u64, usize),
        message: MergeMessage,
        outbox: &mut Outbox,
    ) -> Result<(), Failure> {
        match (self.finished_shuffles.iter_mut().chain([&mut self.shuffle])).nth(pass) {
            Some(shuffle) => shuffle.handle_message(now, from, session, message, outbox),
            None => Ok(()),
        }
    }

    /// Does a bounded amount of work, and returns when to poll again.
    pub fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Failure> {
        let has_work = self.run_merger(now, outbox).map_err(Failure::interrupted)?;
        let retry_time = self
            .shuffle
            .send_sections(now, self.reader.get_frontier(), outbox);
        let read_time = (self.shuffle.count_unsent_bytes() < MAX_UNSENT_BYTES)
            .then(|| self.reader.start_read(now, outbox));
        let deadlines = [has_work.then_some(now), retry_time, read_time.flatten()];
        let earlier_times = (self.finished_shuffles.iter_mut())
            .map(|shuffle| shuffle.send_sections(now, None, outbox));
        Ok(deadlines.into_iter().chain(earlier_times).flatten().min())
    }

    fn start_next_pass(&mut self, now: Instant) {
        let pass = self.finished_shuffles.len() + 1;
        let shuffle = Shuffle::new(self.addresses.iter().copied(), self.session, pass, now);
        (self.finished_shuffles).push(std::mem::replace(&mut self.shuffle, shuffle));
        self.reader.rewind();
        self.merger = self.plan.merging.create_merger(self.buffer_bytes);
        self.last_step = MergeStep::NeedsInput;
    }

    /// Passes received payloads to the merger until it has done one step. Returns whether work remains.
    fn run_merger(&mut self, now: Instant, outbox: &mut Outbox) -> std::io::Result<bool> {
        if self.last_step == MergeStep::Finished {
            // The remaining sections hold digests.
            assert!(
                self.shuffle.take_payload(outbox).is_none(),
                "a payload follows the last frontier"
            );
            return Ok(false);
        }
        let mut frontier = self.shuffle.get_frontier();
        while let MergeStep::NeedsInput | MergeStep::Busy = self.last_step {
            let mut is_drained = false;
            if self.last_step == MergeStep::NeedsInput {
                match self.shuffle.take_payload(outbox) {
                    Some((position, payload)) => self.merger.push_payload(&payload, position),
                    None => (frontier, is_drained) = (self.shuffle.get_frontier(), true),
                }
            }
            self.last_step = self.merger.run_step(frontier, &mut self.store)?;
            if is_drained || self.last_step != MergeStep::NeedsInput {
                break;
            }
        }
        match (&self.last_step, self.plan.expected_digest) {
            (MergeStep::Payload(payload), Some(_)) => {
                self.digest = self
                    .digest
                    .wrapping_add(self.plan.merging.compute_digest(payload));
                self.last_step = MergeStep::Busy;
            }
            (MergeStep::Finished, _) if self.finished_shuffles.len() + 1 < self.plan.pass_count => {
                self.start_next_pass(now)
            }
            (MergeStep::Finished, Some(_)) => self.shuffle.queue_digest(self.digest),
            _ => {}
        }
        let has_work = self.store.yield_disk_space()? || self.last_step == MergeStep::Busy;
        self.store.spill_blocks()?;
        self.step_count += u64::from(has_work);
        Ok(has_work)
    }

    /// Returns the next payload of the snapshot if it is ready. It is empty after the last.
    pub fn take_payload(&mut self) -> Option<Vec<u8>> {
        match &mut self.last_step {
            MergeStep::Payload(payload) => {
                let payload = std::mem::take(payload);
                self.last_step = MergeStep::Busy;
                Some(payload)
            }
            MergeStep::Finished => Some(Vec::new()),
            MergeStep::NeedsInput | MergeStep::Busy => None,
        }
    }

    pub fn list_overdue_hosts(&self, now: Instant, timeout: Duration) -> Vec<NodeId> {
        (self.finished_shuffles.iter().chain([&self.shuffle]))
            .flat_map(|shuffle| shuffle.list_overdue_hosts(now, timeout))
            .collect()
    }

    /// Returns whether this worker's share of a comparison has ended. Worker 0 fails if the digests differ.
    pub fn check_digest(&self) -> Result<bool, Failure> {
        match (self.plan.expected_digest, self.shuffle.sum_digests()) {
            (None, _) => Ok(false),
            (Some(_), None) => Ok(self.worker_index > 0 && self.last_step == MergeStep::Finished),
            (expected_digest, digest) if digest == expected_digest => Ok(true),
            _ => Err(Failure(RebuildError::SummaryDiffers(self.plan.last_epoch))),
        }
    }

    pub fn describe_progress(&self, window_start: Epoch) -> RebuildReport {
        RebuildReport::Running {
            is_computing: self.shuffle.get_frontier().is_none(),
            replayed_epoch: self.reader.last_epoch,
            replayed_bytes: self.reader.byte_count,
            window_start: Some(window_start),
            step_count: self.step_count,
        }
    }
}
