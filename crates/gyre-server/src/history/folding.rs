//! What a job provides so that its old epochs can be rebuilt.

use std::sync::Arc;

use gyre_cluster::control::Summary;
use gyre_dataflow::{InputBatch, Job};
use gyre_model::Epoch;

use crate::ApiError;

/// Folds the input of epochs 0 to N into one epoch that has the results of epoch N.
pub trait InputFolding: Send + Sync + 'static {
    /// Returns the first epoch whose input matters separately to `epoch` or to a later one.
    ///
    /// The result must not exceed `epoch`, and must not decrease as `epoch` grows. A snapshot is the
    /// compacted input of the epochs before it, and is later pushed as input of epoch 0.
    fn get_window_start(&self, epoch: Epoch) -> Epoch;

    /// Creates a compactor for the results of `epoch`.
    fn create_compactor(&self, epoch: Epoch) -> Box<dyn InputCompactor>;

    /// Returns a job whose epoch 0, given the compacted input, has the results of `summary`.
    fn create_job(&self, summary: &Summary) -> Result<Arc<dyn Job>, ApiError>;

    /// Estimates the peak memory of that job on `input`. With no `input`, returns a lower bound.
    fn estimate_job_bytes(&self, summary: &Summary, input: &[InputBatch]) -> Result<u64, ApiError>;

    /// Returns whether that job's `output` agrees with the stored `summary`.
    fn is_output_expected(&self, summary: &Summary, output: &[u8]) -> bool;
}

/// Reduces a sequence of batches to the events that still have an effect.
pub trait InputCompactor {
    /// Applies a batch of `epoch`. Batches arrive in the order (epoch, partition, offset).
    fn push_batch(&mut self, epoch: Epoch, payload: &[u8]) -> Result<(), ApiError>;

    /// Estimates the memory in use.
    fn estimate_bytes(&self) -> u64;

    /// Returns the remaining events in batches of about 1 MiB, as a deterministic function of them.
    fn finish(self: Box<Self>) -> Vec<InputBatch>;
}
