//! The error of the Control service's requests and commands.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// Why a [`ControlRequest`](super::ControlRequest) failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ControlError {
    /// The metadata group did not answer in time. A command may take effect all the same, but not
    /// after a later command or linearizable read has succeeded.
    #[error("the metadata group is unavailable: {0}")]
    Unavailable(String),
    /// The epoch has been pruned.
    #[error("epoch {epoch} is not retained: oldest_epoch is {oldest_epoch}; request a later epoch")]
    Pruned {
        /// The requested epoch.
        epoch: Epoch,
        /// The oldest epoch that is retained.
        oldest_epoch: Epoch,
    },
    /// The request changed nothing, and may succeed later.
    #[error("{0}")]
    Postponed(String),
    /// The request could lose data, and changed nothing.
    #[error("{0}")]
    ConfirmationRequired(String),
    /// The request is invalid and changed nothing.
    #[error("{0}")]
    Invalid(String),
    /// The command changed nothing, because its fence is not current.
    #[error(
        "fence is stale: a related command has run or the metadata leader has changed since it was read; \
         get another from /v1/command-fence"
    )]
    StaleFence,
    /// The command changed nothing, because it has no fence and a late copy of it could delete data.
    #[error(
        "{0}, so a late copy of this request could delete data; pass the fence that GET /v1/command-fence returns"
    )]
    FenceRequired(String),
    /// The request changed nothing, because a queue is full.
    #[error("{0}")]
    Overloaded(String),
}
