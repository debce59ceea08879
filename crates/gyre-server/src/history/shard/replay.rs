//! Runs the job forward from an old epoch, slightly ahead of its readers.
//!
//! RebuildShard 0 sets the pace, and checks each output before a reader may use its epoch. The other shards
//! start an epoch when they receive a batch of it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{EpochInput, InputBatch, Job, Worker};
use gyre_model::Epoch;
use gyre_model::api::{RebuildPhase, RebuildProgress};
use gyre_service::control::Summary;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::compute::describe_mismatch;
use super::{PendingQuery, RebuildShard};
use crate::history::{RECENT_EPOCH_COUNT, RebuildMethod};
use crate::log_scan::{BatchKind, LogScan};
use crate::{ApiError, EpochFolding};

/// How far a replay runs beyond the last requested epoch.
const LOOKAHEAD_EPOCHS: Epoch = 48;

/// How long a reader waits for an epoch before it gets a 202 reply.
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct ReplayState {
    requested_epoch: Epoch,
    verified_epoch: Epoch,
}

/// What the readers of a replay and its shard 0 share.
#[derive(Clone)]
pub(in crate::history) struct ReplayPosition(watch::Sender<ReplayState>);

impl ReplayPosition {
    pub fn new(first_epoch: Epoch) -> Self {
        Self(watch::Sender::new(ReplayState {
            requested_epoch: first_epoch,
            verified_epoch: first_epoch,
        }))
    }

    /// Waits until the replay answers `epochs`. Returns `false` if it has left them behind or is far
    /// from them, and a 202 reply if it needs more time.
    pub async fn advance_to(&self, epochs: RangeInclusive<Epoch>) -> Result<bool, ApiError> {
        let ((first_epoch, epoch), position) = (epochs.into_inner(), *self.0.borrow());
        if first_epoch + RECENT_EPOCH_COUNT < position.requested_epoch + LOOKAHEAD_EPOCHS
            || epoch > position.verified_epoch + RECENT_EPOCH_COUNT / 2
        {
            return Ok(false);
        }
        (self.0).send_modify(|it| it.requested_epoch = it.requested_epoch.max(epoch));
        let mut positions = self.0.subscribe();
        let verification = positions.wait_for(|it| it.verified_epoch >= epoch);
        match timeout(ADVANCE_TIMEOUT, verification).await {
            Ok(_) => Ok(true),
            Err(_) => Err(ApiError::from_progress(RebuildProgress {
                phase: RebuildPhase::Computing,
                replayed_epoch: Some(position.verified_epoch),
                ..RebuildProgress::new(epoch)
            })),
        }
    }
}

/// What a replay reads, and compares its outputs with.
struct Replay<'a> {
    job: Arc<dyn Job>,
    /// If present, the epochs through the first one get only their expiring events, and the earliest
    /// of them also `folded_batches`.
    folding: Option<&'a dyn EpochFolding>,
    folded_batches: Vec<InputBatch>,
    /// The open scan with its last epoch.
    scan: Option<(LogScan, Epoch)>,
    summaries: VecDeque<Summary>,
}

impl RebuildShard {
    /// Computes the epoch of the task's summary, and then serves `queries` until an error.
    pub(super) async fn run_replay(
        &mut self,
        method: &RebuildMethod,
        mut queries: mpsc::UnboundedReceiver<PendingQuery>,
    ) -> Result<(), ApiError> {
        let first_epoch = self.plan.task.summary.epoch;
        let (mut replay, mut worker) = self.prepare_replay(method).await?;
        let (mut outputs, mut waiting_queries) = (BTreeMap::new(), Vec::<PendingQuery>::new());
        let (mut positions, mut last_epoch) = (self.position.0.subscribe(), first_epoch);
        loop {
            if positions.has_changed().unwrap_or_default() {
                let requested_epoch = positions.borrow_and_update().requested_epoch;
                last_epoch = last_epoch.max(self.add_lookahead(requested_epoch));
            }
            let oldest_epoch = worker.oldest_unretired_epoch();
            let mut has_work = self.step_worker(&mut worker, &mut outputs)?;
            last_epoch = last_epoch.max(self.last_received_epoch);
            let input_epoch = worker.next_input_epoch();
            if input_epoch <= last_epoch.min(oldest_epoch + LOOKAHEAD_EPOCHS) {
                worker.push_input(self.read_input(&mut replay, input_epoch).await?);
                has_work = true;
            }
            while let Some((epoch, output)) = outputs.pop_first() {
                if epoch >= first_epoch {
                    self.verify_epoch(&mut replay, epoch, &output).await?;
                    self.position.0.send_modify(|it| it.verified_epoch = epoch);
                }
            }
            let end_epoch = worker.oldest_unretired_epoch();
            if (oldest_epoch..end_epoch).contains(&first_epoch) {
                self.report_ready();
            } else if (oldest_epoch + 1..=first_epoch).contains(&end_epoch) {
                self.update_progress(|progress| progress.replayed_epoch = Some(oldest_epoch));
            }
            waiting_queries.extend(std::iter::from_fn(|| queries.try_recv().ok()));
            for (query, reply) in waiting_queries.extract_if(.., |it| it.0.epoch < end_epoch) {
                _ = reply.send(worker.answer_query(Some(query.epoch), &query.request));
            }
            if !has_work {
                tokio::select! {
                    delivery = self.exchange.wait_for_delivery() => delivery?,
                    Some(query) = queries.recv() => waiting_queries.push(query),
                    _ = positions.changed() => positions.mark_changed(),
                }
            }
        }
    }

    async fn prepare_replay<'a>(
        &mut self,
        method: &'a RebuildMethod,
    ) -> Result<(Replay<'a>, Worker), ApiError> {
        let (summary, mut folded_batches) = (self.plan.task.summary.clone(), Vec::new());
        let (job, folding, worker) = match method {
            RebuildMethod::Fold(folding) => {
                folded_batches = self.fold_input(&**folding, summary.epoch).await?;
                let job = folding.create_job(summary.epoch, &summary)?;
                let mut worker = self.create_worker(&*job);
                worker.skip_to_epoch(folding.get_window_start(summary.epoch));
                (job, Some(&**folding), worker)
            }
            RebuildMethod::Replay(job, _) => {
                let worker = self.start_replay(&**job, method.folding()).await?;
                (Arc::clone(job), None, worker)
            }
        };
        let replay = Replay {
            job,
            folding,
            folded_batches,
            scan: None,
            summaries: VecDeque::new(),
        };
        Ok((replay, worker))
    }

    /// Returns the greater of `epoch` and the last epoch that this node has announced.
    fn get_last_complete_epoch(&self, epoch: Epoch) -> Epoch {
        let summary = self.environment.epochs.get_last_announced();
        summary.map_or(epoch, |summary| epoch.max(summary.epoch))
    }

    /// Returns the epoch to compute for a reader of `requested_epoch`. It has the same job version.
    fn add_lookahead(&self, requested_epoch: Epoch) -> Epoch {
        let epoch =
            (self.get_last_complete_epoch(requested_epoch)).min(requested_epoch + LOOKAHEAD_EPOCHS);
        let view = self.environment.node.get_view().unwrap_or_default();
        match view.find_job_version(epoch) == view.find_job_version(requested_epoch) {
            true => epoch,
            false => requested_epoch,
        }
    }

    async fn read_input(
        &self,
        replay: &mut Replay<'_>,
        epoch: Epoch,
    ) -> Result<EpochInput, ApiError> {
        let (mut scan, last_epoch) = match replay.scan.take().filter(|it| epoch <= it.1) {
            Some(scan) => scan,
            None => self.open_scan(epoch).await?,
        };
        let mut input = self.read_epoch(&mut scan, epoch).await?;
        replay.scan = Some((scan, last_epoch));
        if let Some(folding) = replay
            .folding
            .filter(|_| epoch <= self.plan.task.summary.epoch)
        {
            let folded_batches = std::mem::take(&mut replay.folded_batches);
            for batch in std::mem::replace(&mut input.batches, folded_batches) {
                input.batches.push(folding.select_expiring_events(&batch)?);
            }
        }
        Ok(input)
    }

    /// Opens this shard's partitions from `epoch` through the returned one.
    async fn open_scan(&self, epoch: Epoch) -> Result<(LogScan, Epoch), ApiError> {
        let (node, last_epoch) = (
            self.environment.node.clone(),
            self.get_last_complete_epoch(epoch),
        );
        let (partition_count, shard_count) =
            (node.cluster().partition_count(), self.plan.hosts.len());
        // The order of events requires that a later worker has later partitions.
        let is_local = |partition: &usize| partition * shard_count / partition_count == self.index;
        let partitions = (0..partition_count).filter(is_local).collect();
        let scan = LogScan::open(node, partitions, epoch..=last_epoch, BatchKind::Events).await?;
        Ok((scan, last_epoch))
    }

    async fn verify_epoch(
        &self,
        replay: &mut Replay<'_>,
        epoch: Epoch,
        output: &[u8],
    ) -> Result<(), ApiError> {
        let epochs = &self.environment.epochs;
        replay.summaries.retain(|summary| summary.epoch >= epoch);
        if epochs.check_retained(epoch).is_err() {
            return Ok(());
        }
        if replay.summaries.is_empty() {
            replay.summaries = epochs
                .get_summaries(epoch, epoch + LOOKAHEAD_EPOCHS, 1)
                .await?
                .into();
        }
        let summary = &replay.summaries[0];
        let is_expected = match replay
            .folding
            .filter(|_| epoch == self.plan.task.summary.epoch)
        {
            Some(folding) => folding.is_output_expected(summary, output),
            None => replay.job.is_output_expected(&summary.payload, output),
        };
        is_expected
            .then_some(())
            .ok_or_else(|| describe_mismatch(epoch))
    }
}
