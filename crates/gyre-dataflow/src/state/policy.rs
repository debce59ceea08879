//! Which checkpoints have to hold the whole state.

use crate::Epoch;

/// What a checkpoint may omit. One that omits anything cannot be restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CheckpointMode {
    /// Nothing.
    #[default]
    Complete,
    /// Part of a large write, which the next few checkpoints must finish.
    Gradual {
        /// The number of checkpoints between the committed one and this one.
        uncommitted_count: usize,
    },
}

/// Selects the [`CheckpointMode`]. By default, every checkpoint is complete.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckpointPolicy {
    /// Whether checkpoints are [`CheckpointMode::Gradual`].
    pub allows_spreading: bool,
    /// The epoch of the checkpoint from which a recovery would start.
    pub committed_epoch: Option<Epoch>,
}
