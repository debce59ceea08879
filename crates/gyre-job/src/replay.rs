//! Recomputes a job's named results from its input, on one worker in the calling thread.

use std::error::Error;
use std::sync::Arc;

use gyre_dataflow::{Epoch, EpochInput, Grid, InputBatch, Worker, WorkerConfig, WorkerEvent};
use gyre_model::api::ResultTotals;

use crate::ConfiguredJob;

/// Operators drop old versions at a checkpoint, so one is taken and discarded after this many epochs.
const CHECKPOINT_INTERVAL_EPOCHS: Epoch = 256;

/// A run of a job from epoch 0, without a network, a recovery or overlapping epochs.
pub struct LocalReplay {
    job: Arc<ConfiguredJob>,
    worker: Worker,
    batches: Vec<InputBatch>,
    next_offset: u64,
}

impl LocalReplay {
    /// Starts `job`, which must not be the built-in one.
    pub fn new(job: Arc<ConfiguredJob>) -> Self {
        let config = WorkerConfig {
            index: 0,
            layout: Grid::for_worker_count(1).into(),
            seed: 0,
            max_epochs_in_flight: 1,
        };
        Self {
            worker: Worker::new(config, &*job),
            job,
            batches: Vec::new(),
            next_offset: 0,
        }
    }

    /// Adds a batch, encoded as in the log, to the open epoch.
    pub fn push_batch(&mut self, event_count: u32, payload: Vec<u8>) {
        (self.batches).push(InputBatch::new(self.next_offset, event_count, payload));
        self.next_offset += u64::from(event_count);
    }

    /// Computes the open epoch, and opens the next.
    ///
    /// # Errors
    ///
    /// Fails if the job does.
    pub fn finish_epoch(&mut self) -> Result<ResultTotals, Box<dyn Error + Send + Sync>> {
        let epoch = self.worker.next_input_epoch();
        self.worker.push_input(EpochInput {
            epoch,
            batches: std::mem::take(&mut self.batches),
            checkpoint: (epoch + 1).is_multiple_of(CHECKPOINT_INTERVAL_EPOCHS),
        });
        let mut output = None;
        loop {
            match self.worker.poll_event() {
                Some(WorkerEvent::Send(batch)) => self.worker.handle_batch(batch)?,
                Some(WorkerEvent::Output { payload, .. }) => output = Some(payload),
                Some(WorkerEvent::Retired(_) | WorkerEvent::Checkpoint(_)) => {}
                None if self.worker.step()? => {}
                None => break,
            }
        }
        let output = output.ok_or_else(|| format!("the job has not finished epoch {epoch}"))?;
        Ok(self.job.decode_totals(&output)?)
    }
}
