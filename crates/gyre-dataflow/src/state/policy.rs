//! Which checkpoints have to hold the whole state.

use std::ops::Range;

use crate::Epoch;

/// What a checkpoint may omit. One that omits anything cannot be restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckpointMode {
    /// Nothing.
    #[default]
    Complete,
    /// Part of a large write, which the next few checkpoints must finish.
    Gradual,
    /// Also all changes to state that is soon overwritten.
    Skippable,
}

/// Selects the [`CheckpointMode`] by epoch. By default, every checkpoint is complete.
#[derive(Clone, Debug, Default)]
pub struct CheckpointPolicy {
    /// The epochs of [`CheckpointMode::Gradual`], unless they are in `skippable_epochs`.
    pub gradual_epochs: Range<Epoch>,
    /// The epochs of [`CheckpointMode::Skippable`].
    pub skippable_epochs: Range<Epoch>,
}

impl CheckpointPolicy {
    pub(crate) fn select_mode(&self, epoch: Epoch) -> CheckpointMode {
        if self.skippable_epochs.contains(&epoch) {
            CheckpointMode::Skippable
        } else if self.gradual_epochs.contains(&epoch) {
            CheckpointMode::Gradual
        } else {
            CheckpointMode::Complete
        }
    }
}
