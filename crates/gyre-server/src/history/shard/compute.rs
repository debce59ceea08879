//! Runs one worker of the job, and checks the output against the stored summaries.

use std::collections::BTreeMap;

use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{
    Batch, EpochInput, InputBatch, Job, Worker, WorkerConfig, WorkerError, WorkerEvent,
};
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildPhase};

use super::RebuildShard;
use crate::log_scan::{BatchKind, LogScan};
use crate::{ApiError, EpochFolding, InputFolding};

/// A replay takes and discards a checkpoint this often, because operators remember their changes
/// until the next one.
const CHECKPOINT_INTERVAL_EPOCHS: Epoch = 1024;

pub(super) fn describe_mismatch(epoch: Epoch) -> ApiError {
    let message = format!("the rebuild of epoch {epoch} differs from its stored summary");
    ApiError::new(ErrorCode::Internal, message)
}

fn convert_error(error: WorkerError) -> ApiError {
    ApiError::new(ErrorCode::Internal, error)
}

impl RebuildShard {
    /// Runs the folded job with this shard's `batches` as its only epoch.
    pub(super) async fn compute_folded_epoch(
        &mut self,
        folding: &dyn EpochFolding,
        batches: Vec<InputBatch>,
    ) -> Result<Worker, ApiError> {
        let summary = self.plan.task.summary.clone();
        let mut worker = self.create_worker(&*folding.create_job(0, &summary)?);
        worker.push_input(EpochInput {
            epoch: 0,
            batches,
            checkpoint: false,
        });
        let output = self.retire_epoch(&mut worker, 0).await?.remove(&0);
        let is_expected = |output: Vec<u8>| folding.is_output_expected(&summary, &output);
        if self.index == 0 && !output.is_some_and(is_expected) {
            return Err(describe_mismatch(summary.epoch));
        }
        Ok(worker)
    }

    /// Returns a worker of `job` that needs the log from its next input epoch on. With `folding`, one
    /// epoch with the compacted input replaces those before the window.
    pub(super) async fn start_replay(
        &mut self,
        job: &dyn Job,
        folding: Option<&dyn InputFolding>,
    ) -> Result<Worker, ApiError> {
        let summary = self.plan.task.summary.clone();
        let first_epoch = folding.map_or(0, |it| it.get_window_start(summary.epoch));
        Ok(match folding.zip(first_epoch.checked_sub(1)) {
            Some((folding, epoch)) => {
                let batches = self.fold_input(folding, epoch).await?;
                let mut worker = self
                    .create_worker(&*job.resume_from_snapshot(summary.epoch, &summary.payload)?);
                worker.skip_to_epoch(epoch);
                worker.push_input(EpochInput {
                    epoch,
                    batches,
                    checkpoint: false,
                });
                worker
            }
            None => self.create_worker(job),
        })
    }

    /// [Starts](Self::start_replay) `job`, and runs it on this shard's partition through `last_epoch`.
    pub(super) async fn replay_epochs(
        &mut self,
        job: &dyn Job,
        folding: Option<&dyn InputFolding>,
        last_epoch: Epoch,
    ) -> Result<Worker, ApiError> {
        let node = self.environment.node.clone();
        let max_epochs_in_flight = node.settings().max_epochs_in_flight as Epoch;
        let mut worker = self.start_replay(job, folding).await?;
        let first_epoch = worker.next_input_epoch();
        let mut scan = LogScan::open(
            node,
            vec![self.index],
            first_epoch..=last_epoch,
            BatchKind::Events,
        )
        .await?;
        while let epoch = worker.oldest_unretired_epoch()
            && epoch <= last_epoch
        {
            for epoch in worker.next_input_epoch()..=last_epoch.min(epoch + max_epochs_in_flight) {
                worker.push_input(self.read_epoch(&mut scan, epoch).await?);
            }
            for (epoch, output) in self.retire_epoch(&mut worker, epoch).await? {
                self.verify_output(epoch, &output).await?;
            }
            self.update_progress(|progress| progress.replayed_epoch = Some(epoch));
        }
        Ok(worker)
    }

    pub(super) async fn read_epoch(
        &self,
        scan: &mut LogScan,
        epoch: Epoch,
    ) -> Result<EpochInput, ApiError> {
        let mut batches = Vec::new();
        while scan.peek_epoch() == Some(epoch)
            && let Some((_, batch)) = scan.read_batch().await?
        {
            self.update_progress(|progress| progress.replayed_bytes += batch.payload.len() as u64);
            batches.push(InputBatch::new(
                batch.offset,
                batch.event_count,
                batch.payload,
            ));
        }
        Ok(EpochInput {
            epoch,
            batches,
            checkpoint: (epoch + 1).is_multiple_of(CHECKPOINT_INTERVAL_EPOCHS),
        })
    }

    /// Compares a replay's `output` with the summary of `epoch`, if clients can query that here.
    async fn verify_output(&self, epoch: Epoch, output: &[u8]) -> Result<(), ApiError> {
        let epochs = &self.environment.epochs;
        if self.plan.covers(epoch)
            && epochs.check_retained(epoch).is_ok()
            && epochs.get_summary(epoch).await?.payload != output
        {
            return Err(describe_mismatch(epoch));
        }
        Ok(())
    }

    pub(super) fn create_worker(&self, job: &dyn Job) -> Worker {
        self.update_progress(|progress| progress.phase = RebuildPhase::Computing);
        let node = &self.environment.node;
        let config = WorkerConfig {
            index: self.index,
            layout: self.plan.grid.clone().into(),
            seed: node.cluster().seed,
            max_epochs_in_flight: node.settings().max_epochs_in_flight,
        };
        Worker::new(config, job)
    }

    /// Runs `worker` until it has retired `epoch`, and returns its outputs in that time.
    async fn retire_epoch(
        &mut self,
        worker: &mut Worker,
        epoch: Epoch,
    ) -> Result<BTreeMap<Epoch, Vec<u8>>, ApiError> {
        let mut outputs = BTreeMap::new();
        while worker.oldest_unretired_epoch() <= epoch {
            if !self.step_worker(worker, &mut outputs)? {
                self.exchange.wait_for_delivery().await?;
            }
        }
        Ok(outputs)
    }

    /// Exchanges the batches of `worker`, runs one step, and returns whether that had work.
    pub(super) fn step_worker(
        &mut self,
        worker: &mut Worker,
        outputs: &mut BTreeMap<Epoch, Vec<u8>>,
    ) -> Result<bool, ApiError> {
        for message in self.exchange.take_messages()? {
            let batch: Batch = decode(&message)?;
            self.last_received_epoch = self.last_received_epoch.max(batch.epoch);
            worker.handle_batch(batch).map_err(convert_error)?;
        }
        let has_work = worker.step().map_err(convert_error)?;
        while let Some(event) = worker.poll_event() {
            match event {
                WorkerEvent::Send(batch) => {
                    self.exchange.send_message(batch.receiver, encode(&batch))
                }
                WorkerEvent::Output { epoch, payload } => drop(outputs.insert(epoch, payload)),
                WorkerEvent::Retired(_) | WorkerEvent::Checkpoint(_) => {}
            }
        }
        self.check_limits()?;
        Ok(has_work)
    }
}
