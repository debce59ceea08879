//! Refuses a new version of the job whose results would depend on pruned history.

use serde::{Deserialize, Serialize};

use super::{ClusterView, ControlError, DeploymentRequest};
use crate::Epoch;

/// What a new version of the job needs besides the input of its window. The metadata leader checks it
/// in the command that starts the rollout, so that no prune or snapshot can come between the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequiredHistory {
    /// Nothing, or the operator has accepted the snapshot.
    None,
    /// All input, because the active job's snapshot may drop or reorder events that matter to it.
    WholeInput,
    /// The automatic `units_per_seed` of each epoch in an extension's own window. Ranks in pruned
    /// epochs would get that of the first stored epoch.
    WindowUnits {
        /// The length of that window.
        window_epochs: Epoch,
    },
}

impl RequiredHistory {
    /// Fails unless `view` has this history for `request`, when it starts after `complete_epoch`.
    pub fn check_available(
        self,
        view: &ClusterView,
        request: &DeploymentRequest,
        complete_epoch: Epoch,
    ) -> Result<(), ControlError> {
        let message = match self {
            Self::WholeInput if let Some(snapshot) = view.input_snapshot => format!(
                "the input before epoch {} is pruned, and the new job has another binary or another \
                 function in enable_snapshots. The snapshot has only the last assignment of each of \
                 the former job's keys, without its epoch or its order among the other keys. If the \
                 new job depends on no other event, and on neither those epochs nor that order, pass \
                 --accept-snapshot (is_snapshot_sufficient in the API); otherwise load its input \
                 into a new cluster",
                snapshot.next_epoch
            ),
            Self::WindowUnits { window_epochs }
                if let epoch = view.get_first_stored_epoch().saturating_add(window_epochs)
                    && window_epochs > 1
                    && (request.window_epochs..epoch).contains(&complete_epoch) =>
            {
                format!(
                    "the job's window of {window_epochs} epochs includes pruned epochs, whose \
                     units_per_seed is unknown. If its results depend on no rank of an earlier epoch, \
                     pass --accept-snapshot (is_snapshot_sufficient in the API); otherwise pin \
                     rank.units_per_seed, or stop pruning and deploy once epoch {epoch} is complete"
                )
            }
            _ => return Ok(()),
        };
        Err(ControlError::Invalid(message))
    }
}
