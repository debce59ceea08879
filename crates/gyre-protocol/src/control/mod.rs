//! The cluster view, and the messages and reports of the Control service.

mod ambiguous_times;
mod cluster_settings;
mod deployment;
mod erasure;
mod error;
mod job_builds;
mod key_sketch;
mod layout;
mod memory_usage;
mod message;
mod past_commands;
#[allow(missing_docs, reason = "the other fields are described by their names")]
mod protocol;
mod query_routes;
mod reasons;
mod rebuild;
mod replay_plan;
mod report;
mod required_history;
mod retention;
mod rollout;
mod rollout_snapshot;
mod state_reset;
mod status;
mod view;
#[allow(missing_docs, reason = "the other fields are described by their names")]
mod view_delta;
mod witness_record;

pub use ambiguous_times::{AmbiguousTimes, CLOCK_REGRESSION_TOLERANCE_MILLIS};
pub use cluster_settings::{
    ClusterSettings, FirstJob, OptionSet, SettingValues, SettingsProposal, SettingsSource,
};
pub use deployment::{Computation, Deployment, DeploymentRole, Deployments, JobVersion};
pub use erasure::{
    DeletionEpochs, ErasureAttempt, ErasureCommand, PendingErasure, RetainedSnapshot,
    compute_erasure_bound,
};
pub use error::ControlError;
pub use job_builds::{BuildDeclaration, find_binary};
pub use key_sketch::KeySketch;
pub use layout::{
    CHECKPOINT_COPY_COUNT, InitialPlacement, REPLICA_COUNT, build_initial_view, spread_instances,
};
pub use memory_usage::MemoryUsage;
pub use message::{
    AdminCommand, CommandFence, CommandTicket, ControlMessage, ControlReply, ControlRequest,
    ControlResult, EncodedSummary, MAX_SUMMARIES_PER_REPLY, MAX_SUMMARY_BYTES,
    MAX_SUMMARY_LIST_BYTES, SummaryOffer, limit_summaries,
};
pub use past_commands::PastCommands;
pub use protocol::{
    ClockRequest, ControlPeerMessage, FeedPosition, LeaderPath, Update, WitnessReply, send_to_peer,
};
pub use query_routes::{QueryRoute, QueryRoutes};
pub use reasons::{AbortCause, AbortReason, RefusalReason};
pub use rebuild::{
    AdvanceRequest, MAX_PENDING_REBUILDS, MemoryRemedy, MergePace, REBUILD_GENERATION_FLAG,
    RECENT_EPOCH_COUNT, Rebuild, RebuildAttempt, RebuildError, RebuildGoal, RebuildReport,
    RebuildStage, SnapshotCheck, UncommittedSnapshot,
};
pub use replay_plan::{JobWindow, ReplayPlan, SummaryCheck, get_window_start};
pub use report::{
    DiskFault, DiskSpeed, InstanceReport, LogReport, NeighborWait, NodeReport, PartitionReport,
    ReplicaReport, StoreReport, StoredCheckpoints, WaitCause, WatchdogReport, WorkerLoad,
    WorkerReport, WorkerWait, count_epochs,
};
pub use required_history::RequiredHistory;
pub use retention::{InputSnapshot, MAX_DELTA_BASE_AGE, MAX_PIN_COUNT, SnapshotStart};
pub use rollout::{DeploymentRequest, NewJob, Rollout, RolloutPhase};
pub use state_reset::StateReset;
pub use status::{
    BlockReason, BlockedOn, ClusterStatus, NodeRole, NodeStatus, Redundancy, WorkerStatus,
};
pub use view::{
    ClusterView, CommittedCheckpoint, HostFailures, MemoryShortage, NodeInfo, NodeState,
    PartitionPlacement, WorkerPlacement,
};
pub use view_delta::ViewDelta;
pub use witness_record::WitnessRecord;
