//! One worker's share of the merge of a snapshot with the log. It runs no dataflow.
//!
//! ```text
//! log ─► pages ─► shuffle by key ─► sorted runs on disk ─► payloads ─► a new snapshot, or a digest
//! ```

mod reader;
mod shuffle;
mod store;

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{InputMerger, InputMerging, MergeStep};
use gyre_service::control::{ClusterView, InputSnapshot, RebuildError, RebuildReport};
use gyre_service::execution::MergeMessage;
use gyre_service::input::LogReply;
use gyre_service::{Address, Epoch, Instant, NodeId, Outbox, RequestId, ServiceContext, WorkerId};

use self::reader::LogReader;
use self::shuffle::Shuffle;
use self::store::SpillingStore;
use super::Failure;

/// The bytes that are sorted at a time, and those of the runs that stay in memory.
const MAX_BUFFER_BYTES: u64 = 8 << 20;

/// No page is read while this many bytes wait for their receivers.
const MAX_UNSENT_BYTES: usize = 2 << 20;

/// What a merge reads, and what becomes of its payloads.
pub(super) struct MergePlan {
    pub merging: Arc<dyn InputMerging>,
    pub snapshot: Option<InputSnapshot>,
    pub last_epoch: Epoch,
    /// The committed digest of `last_epoch`, if the payloads are compared with that instead of being taken.
    pub expected_digest: Option<u64>,
}

pub(super) struct SnapshotMerge {
    plan: MergePlan,
    worker_index: usize,
    reader: LogReader,
    shuffle: Shuffle,
    merger: Box<dyn InputMerger>,
    store: SpillingStore,
    last_step: MergeStep,
    step_count: u64,
    digest: u64,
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
        let buffer_bytes = MAX_BUFFER_BYTES.min(context.settings.max_resident_batch_bytes) as usize;
        Ok(Self {
            worker_index: worker.index,
            reader: LogReader::new(context, partitions, plan.snapshot, plan.last_epoch),
            shuffle: Shuffle::new(addresses, context.random_seed, now),
            merger: plan.merging.create_merger(buffer_bytes),
            store: SpillingStore::open(context, worker, buffer_bytes)
                .map_err(Failure::interrupted)?,
            last_step: MergeStep::NeedsInput,
            step_count: 0,
            digest: 0,
            plan,
        })
    }

    pub fn is_awaiting(&self, request_id: RequestId) -> bool {
        self.reader.is_awaiting(request_id)
    }

    /// Queues the events of the [awaited](Self::is_awaiting) `reply` for the workers of their keys.
    pub fn handle_reply(&mut self, now: Instant, reply: LogReply) -> Result<(), Failure> {
        for (position, payload) in self.reader.handle_reply(now, reply)? {
            let shards = (self.plan.merging).shard_payload(&payload, self.shuffle.count_workers());
            for (receiver, payload) in shards.into_iter().enumerate() {
                if let Some(payload) = payload {
                    self.shuffle.queue_payload(receiver, position, payload);
                }
            }
        }
        self.step_count += 1;
        Ok(())
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        session: u64,
        message: MergeMessage,
        outbox: &mut Outbox,
    ) -> Result<(), Failure> {
        self.shuffle
            .handle_message(now, from, session, message, outbox)
    }

    /// Does a bounded amount of work, and returns when to poll again.
    pub fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Failure> {
        let has_work = self.run_merger(outbox).map_err(Failure::interrupted)?;
        let retry_time = self
            .shuffle
            .send_sections(now, self.reader.get_frontier(), outbox);
        let read_time = (self.shuffle.count_unsent_bytes() < MAX_UNSENT_BYTES)
            .then(|| self.reader.start_read(now, outbox));
        let deadlines = [has_work.then_some(now), retry_time, read_time.flatten()];
        Ok(deadlines.into_iter().flatten().min())
    }

    /// Passes received payloads to the merger until it has done one step. Returns whether work remains.
    fn run_merger(&mut self, outbox: &mut Outbox) -> std::io::Result<bool> {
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
        self.shuffle.list_overdue_hosts(now, timeout)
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
