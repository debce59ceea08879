//! Why the cluster refuses input, and why a rollout was aborted.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Why every partition refuses new input, apart from a [`MemoryShortage`](super::MemoryShortage).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RefusalReason {
    /// The job has reached a limit of its own, which it describes.
    #[error("{0}")]
    JobLimit(String),
    /// This node could not retain the batches of further input.
    #[error(
        "the batches that a recovery needs would not fit on the disk of node {0} or in its memory \
         limit; free space on that disk, add memory, or seal smaller epochs"
    )]
    RetainedBatches(NodeId),
    /// A failover of this node would no longer fit.
    #[error(
        "the cluster is near its memory limit for a failover: with more data, the workers of node \
         {0} would not fit on the other nodes; add a node or memory, or set \
         reserve_failover_memory=false"
    )]
    FailoverReserve(NodeId),
    /// Only in a view that release 0.4.0 has stored.
    #[error("node {0} is near its memory limit")]
    JobReserve(NodeId),
}

/// Why a [`Rollout`](super::Rollout) was aborted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AbortReason {
    /// What code may branch on.
    pub cause: AbortCause,
    /// The figures and the remedy, for the operator.
    message: String,
}

/// The kind of an [`AbortReason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortCause {
    /// An operator has canceled the rollout.
    Canceled,
    /// The candidate has not taken its next step within `catch_up_timeout`.
    Stalled,
    /// It computes epochs, but does not catch up.
    TooSlow,
    /// One of its checkpoints is lost on all holders.
    CheckpointLost,
    /// One of its nodes lacks the memory.
    InsufficientMemory,
    /// A failover would not fit after its takeover.
    FailoverReserve,
    /// Several nodes have failed under one of its workers.
    CrashLoop,
    /// Its job has failed, or would refuse input.
    JobFailed,
    /// Release 0.4.0 has aborted an [automatic](super::Rollout::is_automatic) one to free its resources.
    Preempted,
    /// An earlier release has stored a message that has no known form.
    Unknown,
}

impl AbortCause {
    /// Returns the reason with this cause and `message`.
    pub fn with_message(self, message: impl Into<String>) -> AbortReason {
        AbortReason {
            cause: self,
            message: message.into(),
        }
    }
}

impl fmt::Display for AbortReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}
