//! What a job provides so that its old epochs can be rebuilt.

use std::sync::Arc;

use gyre_dataflow::{InputBatch, Job};
use gyre_model::Epoch;
use gyre_service::control::Summary;

use crate::ApiError;

/// The size at which a compactor ends a batch.
pub(crate) const BATCH_BYTES: usize = 1 << 20;

/// How the results of an old epoch are computed again.
pub enum RebuildMethod {
    /// Compacts the input, and runs it as one epoch. The time follows the size of the state, and
    /// pruning frees the input log.
    Fold(Box<dyn EpochFolding>),
    /// Runs the job on every epoch, with one shard per partition. It suits any job. Without a folding
    /// it starts from epoch 0, and the input log is never freed. With one, it starts at the window.
    Replay(Arc<dyn Job>, Option<Box<dyn InputFolding>>),
}

impl RebuildMethod {
    /// Returns how the input is compacted, if it can be.
    pub(super) fn folding(&self) -> Option<&dyn InputFolding> {
        match self {
            Self::Fold(folding) => Some(&**folding),
            Self::Replay(_, folding) => folding.as_deref(),
        }
    }
}

/// Compacts the input of many epochs, on any number of shards.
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
}

/// Folds the input of epochs 0 to N, the window included, into one epoch with the results of epoch N.
pub trait EpochFolding: InputFolding {
    /// Returns the events of `batch` that expire, which are those that a snapshot omits.
    fn select_expiring_events(&self, batch: &InputBatch) -> Result<InputBatch, ApiError>;

    /// Returns a job whose `epoch`, given the compacted input by then, has the results of `summary`.
    fn create_job(&self, epoch: Epoch, summary: &Summary) -> Result<Arc<dyn Job>, ApiError>;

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
