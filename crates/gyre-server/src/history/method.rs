//! What a job provides so that its old epochs can be rebuilt.

use std::sync::Arc;

use gyre_cluster::control::Summary;
use gyre_dataflow::{InputBatch, Job};
use gyre_model::Epoch;

use crate::ApiError;

/// How the results of an old epoch are computed again.
pub enum RebuildMethod {
    /// Compacts the input, and runs it as one epoch. The time follows the size of the state, and
    /// pruning frees the input log.
    Fold(Box<dyn InputFolding>),
    /// Runs the job on every epoch from 0, with the cluster's grid and partitions. It suits any
    /// job, but the time follows the length of the history, and the input log is never freed.
    Replay(Arc<dyn Job>),
}

/// Folds the input of epochs 0 to N into one epoch that has the results of epoch N, on any number
/// of workers.
pub trait InputFolding: Send + Sync + 'static {
    /// Returns the first epoch whose input matters separately to `epoch` or to a later one.
    ///
    /// The result must not exceed `epoch`, and must not decrease as `epoch` grows. A snapshot is the
    /// compacted input of the epochs before it, and is later split as input of epoch 0.
    fn get_window_start(&self, epoch: Epoch) -> Epoch;

    /// Calls `emit` with a key and an encoding of each event in `payload`, a batch of `epoch`, that
    /// can affect the results of `result_epoch`. Events with equal keys reach the same compactor.
    fn split_batch(
        &self,
        result_epoch: Epoch,
        epoch: Epoch,
        payload: &[u8],
        emit: &mut dyn FnMut(u64, &[u8]),
    ) -> Result<(), ApiError>;

    /// Creates a compactor for the events of some keys.
    fn create_compactor(&self) -> Box<dyn InputCompactor>;

    /// Returns a job whose epoch 0, given the compacted input, has the results of `summary`.
    fn create_job(&self, summary: &Summary) -> Result<Arc<dyn Job>, ApiError>;

    /// Returns whether that job's `output` agrees with the stored `summary`.
    fn is_output_expected(&self, summary: &Summary, output: &[u8]) -> bool;
}

/// Reduces a sequence of events to those that still have an effect.
pub trait InputCompactor {
    /// Applies an `event` from [`InputFolding::split_batch`]. Events arrive in the order (epoch,
    /// partition, offset).
    fn push_event(&mut self, event: &[u8]) -> Result<(), ApiError>;

    /// Returns the remaining events in batches of about 1 MiB.
    fn finish(self: Box<Self>) -> Vec<InputBatch>;
}
