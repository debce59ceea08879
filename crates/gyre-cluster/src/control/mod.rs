//! The control plane: membership, placement, failure handling and announcements.
//!
//! One Raft group, the metadata group, commits every [`ClusterView`] and every epoch's [`Summary`].
//! Its leader runs the controller, which turns the nodes' reports into the next view. A fan-out
//! tree carries reports and requests up and committed results down, so that the leader's packet
//! rate does not depend on the size of the cluster.
//!
//! | Module | Holds |
//! |---|---|
//! | `view`, `report`, `status`, `message` | The types that other services use |
//! | `cluster_settings`, `settings_vote` | The settings in the view, and how nodes agree on them |
//! | `layout` | The initial placement |
//! | `deployment`, `rollout` | The running layouts and job versions, and how one replaces another |
//! | `query_routes` | The nodes that relay queries in a large cluster |
//! | `metadata` | The Raft group, its commands and the summaries in its log |
//! | `controller` | The planner: liveness, stragglers, speeds, workers, checkpoints, replicas |
//! | `tree`, `feed`, `reads`, `offers` | The fan-out tree and what travels along it |
//! | `cluster_clock`, `seal_times` | The time on which the replicas agree, and `sealed_at` |
//! | `peer_monitor`, `node_report` | What a node observes and tells the controller |
//! | `service` | [`ControlService`], which ties these together |

mod cluster_clock;
mod cluster_settings;
mod controller;
mod deployment;
mod feed;
mod layout;
mod memory_usage;
mod message;
mod metadata;
mod node_report;
mod offers;
mod peer_monitor;
mod protocol;
mod query_routes;
mod reads;
mod report;
mod retention;
mod rollout;
mod seal_times;
mod service;
mod settings_vote;
mod status;
#[cfg(test)]
pub(crate) mod testing;
mod tree;
mod view;
mod view_delta;
mod view_file;

pub use cluster_settings::{ClusterSettings, SettingValues, SettingsProposal, SettingsSource};
pub use deployment::{Deployment, Deployments, JobVersion, Role};
pub use layout::build_initial_view;
pub use memory_usage::MemoryUsage;
pub use message::{
    AdminCommand, ControlError, ControlMessage, ControlReply, ControlRequest, ControlResult,
    MAX_SUMMARIES_PER_REPLY, MAX_SUMMARY_BYTES, MAX_SUMMARY_LIST_BYTES, Summary, SummaryOffer,
    limit_summaries,
};
pub use metadata::import::{NodeImporter, RetainedHistory, SummaryImporter};
pub(crate) use query_routes::{QueryRoute, QueryRoutes};
pub use report::{
    LogReport, NeighborWait, PartitionReport, StoreReport, StoredCheckpoints, WaitCause,
    WorkerReport, WorkerWait,
};
pub use retention::{InputSnapshot, MAX_PIN_COUNT, SnapshotStart};
pub use rollout::{DeploymentRequest, Rollout, RolloutPhase};
pub use service::ControlService;
pub use status::{
    BlockReason, BlockedOn, ClusterStatus, NodeRole, NodeStatus, Redundancy, WorkerStatus,
};
pub use view::{
    ClusterView, CommittedCheckpoint, HostFailures, MemoryShortage, NodeInfo, NodeState,
    PartitionPlacement, WorkerPlacement,
};
pub(crate) use view_file::load_view;
pub use view_file::save_view;
