//! Refuses a new version of the job whose results would depend on pruned history.

use serde::{Deserialize, Serialize};

use super::{ClusterView, ControlError};

/// What a new version of the job needs besides the input of its window. The metadata leader checks it
/// in the command that starts the rollout, so that no prune or snapshot can come between the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequiredHistory {
    /// Nothing, or the operator has accepted the snapshot.
    None,
    /// All input, because the active job's snapshot may drop or reorder events that matter to it.
    WholeInput,
    /// The input that is not pruned, unless the running job can check a new snapshot.
    RetainedInput,
}

impl RequiredHistory {
    /// Fails unless `view` has this history.
    pub fn check_available(self, view: &ClusterView) -> Result<(), ControlError> {
        let message = match self {
            Self::WholeInput if let Some(snapshot) = view.input_snapshot => format!(
                "the input before epoch {} is pruned, and with another binary or other parameters, \
                 enable_snapshots may keep other events. The snapshot has only the last assignment of each of \
                 the former job's keys, without its epoch or its order among the other keys. If the \
                 new job depends on no other event, and on neither those epochs nor that order, pass \
                 --accept-snapshot (is_snapshot_sufficient in the API); otherwise load its input \
                 into a new cluster",
                snapshot.next_epoch
            ),
            _ => return Ok(()),
        };
        Err(ControlError::Invalid(message))
    }
}
