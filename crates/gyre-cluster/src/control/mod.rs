//! The control plane: membership, placement, failure handling and announcements.

mod message;
mod report;
mod status;
mod view;

pub use message::{
    AdminCommand, ControlError, ControlMessage, ControlReply, ControlRequest, ControlResult,
    MAX_SUMMARIES_PER_REPLY, Summary,
};
pub use report::{
    LogReport, NeighborWait, PartitionReport, StoreReport, StoredCheckpoints, WaitCause,
    WorkerReport, WorkerWait,
};
pub use status::{BlockReason, BlockedOn, ClusterStatus, NodeStatus, Redundancy, WorkerStatus};
pub use view::{
    ClusterView, CommittedCheckpoint, NodeInfo, NodeState, PartitionPlacement, WorkerPlacement,
};
