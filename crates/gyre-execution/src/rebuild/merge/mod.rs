//! One worker's share of the merge of a snapshot with the log. It runs no dataflow.
//!
//! ```text
//! log ─► sender, on a replica ─► receiver of the shard ─► sorted runs on disk ─► payloads
//! ```
//!
//! A worker depends on no state of the others, so one that starts again repeats only its own share.
//! If the runs fit neither on disk nor in memory, it takes several **passes**, each for another shard.

mod reader;
mod receiver;
mod sender;
mod store;
mod stream;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{InputMerger, InputMerging, MergeStep};
use gyre_protocol::control::{
    ClusterView, DeletionEpochs, InputSnapshot, RebuildReport, SnapshotCheck,
};
use gyre_protocol::execution::MergeMessage;
use gyre_protocol::memory::MemoryLimit;
use gyre_protocol::{
    Address, Epoch, Instant, NodeId, Outbox, ServiceContext, WorkerId, WriteClass,
};

use self::receiver::ShardReceiver;
use self::sender::ShardSender;
use self::store::SpillingStore;
use super::Failure;
use super::snapshot_pacer::SnapshotPacer;

/// The bytes that a node's workers sort at a time.
const MAX_BUFFER_BYTES: u64 = 32 << 20;

/// A node with a small memory limit divides that by this for its buffer.
const LIMIT_BUFFER_RATIO: u64 = 512;

/// What a merge reads, and what becomes of its payloads.
pub(super) struct MergePlan {
    pub merging: Arc<dyn InputMerging>,
    pub snapshot: Option<InputSnapshot>,
    pub last_epoch: Epoch,
    /// The committed digest of `last_epoch`, if the payloads are compared with that instead of being taken.
    pub expected_digest: Option<u64>,
    pub pass_count: usize,
    pub worker_count: usize,
    pub partition_count: usize,
}

impl MergePlan {
    fn get_event_epochs(&self) -> RangeInclusive<Epoch> {
        self.snapshot.map_or(0, |snapshot| snapshot.next_epoch)..=self.last_epoch
    }

    /// Returns whether the parts alone must have the expected digest, so that they are only hashed.
    fn is_unsorted(&self) -> bool {
        self.expected_digest.is_some() && self.get_event_epochs().is_empty()
    }

    fn count_shards(&self) -> usize {
        self.pass_count * self.worker_count
    }

    /// Returns the position of a batch of `epoch` in `partition`. The parts of the snapshot have no epoch.
    fn get_position(&self, epoch: Option<Epoch>, partition: usize) -> u64 {
        epoch.map_or(0, |epoch| {
            1 + epoch * self.partition_count as u64 + partition as u64
        })
    }

    /// Returns the partitions whose totals are in the report of the worker with `index`.
    fn list_own_partitions(&self, index: usize) -> impl Iterator<Item = usize> + use<> {
        (index..self.partition_count).step_by(self.worker_count)
    }
}

pub(super) struct SnapshotMerge {
    plan: Arc<MergePlan>,
    worker_index: usize,
    /// The latest projection.
    view: Arc<ClusterView>,
    pub sender: ShardSender,
    receiver: ShardReceiver,
    pass: usize,
    buffer_bytes: usize,
    merger: Box<dyn InputMerger>,
    store: SpillingStore,
    last_step: MergeStep,
    step_count: u64,
    /// That of the merged payloads.
    digest: u64,
}

impl SnapshotMerge {
    /// Starts the share of `worker` among the workers of `view`. One that `is_finished` only serves the others.
    pub fn start(
        context: &ServiceContext,
        view: Arc<ClusterView>,
        worker: WorkerId,
        plan: MergePlan,
        is_finished: bool,
        now: Instant,
    ) -> Result<Self, Failure> {
        let usage = MemoryLimit::new(context, &view).measure_usage();
        let buffer_bytes = (usage.map_or(u64::MAX, |usage| usage.limit_bytes / LIMIT_BUFFER_RATIO))
            .min(MAX_BUFFER_BYTES.min(context.settings.max_resident_batch_bytes))
            as usize
            / view.hosted_workers(context.node_id).count().max(1);
        // The runs leave space for the parts, unless those have been written.
        let write_class =
            (plan.expected_digest).map_or(WriteClass::SortRun, |_| WriteClass::Overflow);
        let (plan, index) = (Arc::new(plan), worker.index);
        let receiver = match (is_finished, plan.is_unsorted()) {
            (true, _) => ShardReceiver::new(&view, 0..0, None, now),
            (_, true) => ShardReceiver::new(&view, plan.list_own_partitions(index), None, now),
            _ => ShardReceiver::new(&view, 0..plan.partition_count, Some(index), now),
        };
        Ok(Self {
            worker_index: index,
            view,
            sender: ShardSender::new(context, Arc::clone(&plan), buffer_bytes / 2),
            receiver,
            pass: 0,
            buffer_bytes,
            merger: plan.merging.create_merger(buffer_bytes),
            store: SpillingStore::open(context, worker, buffer_bytes, write_class)
                .map_err(Failure::interrupted)?,
            last_step: match is_finished || plan.is_unsorted() {
                true => MergeStep::Finished,
                false => MergeStep::NeedsInput,
            },
            step_count: 0,
            digest: 0,
            plan,
        })
    }

    /// Returns whether the memory grows with the input, because the disk has no space for the runs.
    pub fn is_overflowing(&self) -> bool {
        self.store.is_overflowing()
    }

    /// Follows the workers that have moved in `view`, which is a later projection.
    pub fn adopt_view(&mut self, now: Instant, view: Arc<ClusterView>) {
        if view.workers != self.view.workers {
            let workers = (view.workers.iter().enumerate())
                .map(|(index, worker)| Address::worker(worker.primary, view.generation, index));
            let workers = Vec::from_iter(workers);
            self.sender.retain_receivers(&workers);
            self.receiver.replace_senders(&view, &workers, now);
        }
        self.view = view;
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: MergeMessage,
        outbox: &mut Outbox,
    ) {
        match message {
            MergeMessage::Request(request) => {
                self.sender.handle_request(now, from, request, outbox)
            }
            MergeMessage::Close { partition } => self.sender.close_stream(partition, from),
            MergeMessage::Section(section) => self.receiver.handle_section(now, section),
            MergeMessage::Heartbeat { partition } => self.receiver.record_contact(now, partition),
        }
    }

    /// Does a bounded amount of work, and returns when to poll again.
    pub fn poll(
        &mut self,
        now: Instant,
        pacer: &mut SnapshotPacer,
        outbox: &mut Outbox,
    ) -> Result<Option<Instant>, Failure> {
        let has_work = self.run_merger(now, outbox).map_err(Failure::interrupted)?;
        if !self.is_receiving() && self.plan.expected_digest.is_none() {
            self.verify_part_count()?;
        }
        let deadlines = [
            has_work.then_some(now),
            self.receiver.send_requests(now, outbox),
            self.sender.poll(now, pacer, outbox),
        ];
        Ok(deadlines.into_iter().flatten().min())
    }

    /// Returns whether the input of the current pass is incomplete.
    pub fn is_receiving(&self) -> bool {
        self.receiver.get_frontier().is_some()
    }

    /// Fails if all partitions have been read, and have fewer parts than the view states for the snapshot.
    fn verify_part_count(&self) -> Result<(), Failure> {
        let totals = &self.receiver.totals;
        match self.plan.snapshot {
            Some(snapshot) if totals.len() == self.plan.partition_count => snapshot
                .verify_part_count(totals.values().map(|totals| totals.part_count).sum())
                .map_err(Failure),
            _ => Ok(()),
        }
    }

    fn start_next_pass(&mut self, now: Instant) {
        self.pass += 1;
        let shard = self.pass * self.plan.worker_count + self.worker_index;
        let partitions = 0..self.plan.partition_count;
        self.receiver = ShardReceiver::new(&self.view, partitions, Some(shard), now);
        self.merger = self.plan.merging.create_merger(self.buffer_bytes);
        self.last_step = MergeStep::NeedsInput;
    }

    /// Passes received payloads to the merger until it has done one step. Returns whether work remains.
    fn run_merger(&mut self, now: Instant, outbox: &mut Outbox) -> std::io::Result<bool> {
        if self.last_step == MergeStep::Finished {
            // The remaining sections hold only totals.
            let payload = self.receiver.take_payload(now, outbox);
            assert!(payload.is_none(), "a payload follows the last frontier");
            return Ok(false);
        }
        let mut frontier = self.receiver.get_frontier();
        while let MergeStep::NeedsInput | MergeStep::Busy = self.last_step {
            let mut is_drained = false;
            if self.last_step == MergeStep::NeedsInput {
                match self.receiver.take_payload(now, outbox) {
                    Some(payload) => self.merger.push_payload(&payload.bytes, payload.position),
                    None => (frontier, is_drained) = (self.receiver.get_frontier(), true),
                }
            }
            self.last_step = self.merger.run_step(frontier, &mut self.store)?;
            if is_drained || self.last_step != MergeStep::NeedsInput {
                break;
            }
        }
        match (&self.last_step, self.plan.expected_digest) {
            (MergeStep::Payload(payload), Some(_)) => {
                let digest = self.plan.merging.compute_digest(payload);
                self.digest = self.digest.wrapping_add(digest);
                self.last_step = MergeStep::Busy;
            }
            (MergeStep::Finished, _) if self.pass + 1 < self.plan.pass_count => {
                self.start_next_pass(now)
            }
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
        self.receiver.list_overdue_hosts(now, timeout)
    }

    /// Returns the deletions in the partitions that have been received.
    pub fn get_deletion_epochs(&self) -> Option<DeletionEpochs> {
        (self.receiver.totals.values()).fold(None, |epochs, totals| {
            DeletionEpochs::merge_ranges([epochs, totals.deletion_epochs])
        })
    }

    pub fn count_read_bytes(&self) -> u64 {
        self.sender.read_byte_count
    }

    /// Returns this worker's share of a comparison, once that has ended.
    pub fn get_check(&self) -> Option<SnapshotCheck> {
        let expected_digest = (self.plan.expected_digest)
            .filter(|_| self.last_step == MergeStep::Finished && !self.is_receiving())?;
        let mut check = SnapshotCheck {
            epoch: self.plan.last_epoch,
            digest_difference: match self.worker_index {
                0 => self.digest.wrapping_sub(expected_digest),
                _ => self.digest,
            },
            part_count: 0,
        };
        for partition in self.plan.list_own_partitions(self.worker_index) {
            let totals = self.receiver.totals.get(&partition)?;
            check.digest_difference = check.digest_difference.wrapping_add(totals.digest);
            check.part_count += totals.part_count;
        }
        Some(check)
    }

    pub fn describe_progress(&self, window_start: Epoch) -> RebuildReport {
        let get_epoch =
            |position: u64| Some(position.checked_sub(1)? / self.plan.partition_count as u64);
        RebuildReport::Running {
            is_computing: !self.is_receiving(),
            replayed_epoch: (self.receiver.get_frontier())
                .map_or(Some(self.plan.last_epoch), get_epoch),
            replayed_bytes: self.count_read_bytes(),
            window_start: Some(window_start),
            step_count: self.step_count + self.count_read_bytes(),
        }
    }
}
