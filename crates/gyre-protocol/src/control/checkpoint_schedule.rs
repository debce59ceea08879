//! When the workers of a cluster with two copies may skip checkpoints.

use std::ops::Range;

use gyre_dataflow::CheckpointPolicy;
use serde::{Deserialize, Serialize};

use super::{ClusterView, DeploymentRole};
use crate::Epoch;

/// Lets running twins stand in for recent checkpoints and retained batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CheckpointSchedule {
    /// The generation to which the other fields apply.
    pub generation: u64,
    /// The epochs whose checkpoints may omit state that is soon overwritten.
    pub skippable_epochs: Range<Epoch>,
    /// The last epoch whose batches were released because all instances had retired it. No instance
    /// can start from an earlier checkpoint.
    pub released_epoch: Option<Epoch>,
    /// The version of the last view in which all instances had to restore the committed checkpoint.
    pub rollback_version: u64,
}

impl ClusterView {
    /// Returns the schedule of the generation that this view describes.
    pub fn get_checkpoint_schedule(&self) -> CheckpointSchedule {
        match self.checkpoint_schedule.generation == self.generation {
            true => self.checkpoint_schedule.clone(),
            false => CheckpointSchedule {
                generation: self.generation,
                ..CheckpointSchedule::default()
            },
        }
    }

    /// Returns the last epoch whose batches senders do not retain.
    pub fn get_released_batch_epoch(&self) -> Option<Epoch> {
        (self.get_released_epoch()).max(self.get_checkpoint_schedule().released_epoch)
    }

    /// Returns whether senders retain all batches after the committed checkpoint.
    pub fn can_replay_from_checkpoint(&self) -> bool {
        self.get_released_batch_epoch() <= self.checkpoint_epoch()
    }

    /// Returns what the workers' checkpoints may omit.
    ///
    /// A checkpoint is spread only if later ones are certain to follow, and no deployment or
    /// recomputation waits for that of a particular epoch.
    pub fn get_checkpoint_policy(&self) -> CheckpointPolicy {
        let is_gradual = self.has_seal_timer()
            && self.get_role() == DeploymentRole::Active
            && self.get_resume_epoch().is_none();
        CheckpointPolicy {
            gradual_epochs: 0..if is_gradual { Epoch::MAX } else { 0 },
            skippable_epochs: self.get_checkpoint_schedule().skippable_epochs,
        }
    }
}
