//! The cluster status that `GET /v1/status` and `gyre status` show.

use serde::{Deserialize, Serialize};

use super::NodeState;
use crate::{Epoch, NodeId};

/// A snapshot of the cluster's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The leader of the metadata group. `None` if the answering node could
    /// not reach one; the other fields then hold only what that node knows.
    pub metadata_leader: Option<NodeId>,
    /// The [`version`](super::ClusterView::version) of the view described.
    pub view_version: u64,
    /// The highest epoch that accepts input on any partition.
    pub open_epoch: Option<Epoch>,
    /// The last announced epoch.
    pub complete_epoch: Option<Epoch>,
    /// The oldest epoch that has not been pruned.
    pub oldest_epoch: Epoch,
    /// The epoch of the committed checkpoint.
    pub checkpoint_epoch: Option<Epoch>,
    /// The last epoch that a deployment has finished while it catches up.
    pub candidate_epoch: Option<Epoch>,
    /// Whether the next machine failure is survivable.
    pub redundancy: Redundancy,
    /// Why `redundancy` is not full; a bounded sample in a large cluster.
    pub redundancy_issues: Vec<String>,
    /// Whether every partition and the metadata group have three healthy replicas, of which none moves.
    pub are_logs_replicated: bool,
    /// What the cluster lacks or will soon lack.
    pub capacity_issues: Vec<String>,
    /// Every member, by ascending id.
    pub nodes: Vec<NodeStatus>,
    /// What delays the next completion. Empty while epochs complete promptly.
    pub blocked_on: Vec<BlockedOn>,
}

/// Whether the cluster tolerates the failure of any one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    /// Every log has three replicas and every checkpoint two copies.
    Full,
    /// A past failure has not been healed yet.
    Degraded,
    /// The cluster has fewer than three nodes, so it can never be `Full`.
    Insufficient,
    /// The metadata group has no leader that the answering node can reach.
    Unknown,
}

/// The health of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's id.
    pub id: NodeId,
    /// The `host:port` of the node's HTTP API.
    pub http_address: String,
    /// The node's failure domain.
    pub zone: Option<crate::Zone>,
    /// The process id, once the node has reported it.
    pub pid: Option<u32>,
    /// The run of the process that has reported last.
    pub incarnation: Option<u64>,
    /// The software version, once the node has reported it.
    pub version: Option<String>,
    /// The build of a user's job in its executable.
    pub job_build: Option<String>,
    /// The last crash of the job's code after which it has restarted itself.
    pub last_job_crash: Option<String>,
    /// The space on its disk, as last reported.
    pub disk: Option<crate::DiskForecast>,
    /// Whether it has no disk space for checkpoints.
    pub is_disk_full: bool,
    /// The controller's classification.
    pub state: NodeState,
    /// Whether the node is draining and can be stopped, because other nodes hold its work and data.
    pub is_drained: bool,
    /// Whether a drain was requested and has not ended. It stays true while the node is down.
    #[serde(default)]
    pub is_drain_requested: bool,
    /// What the node is used for.
    pub role: NodeRole,
    /// Whether the node holds a replica of the metadata group.
    pub is_metadata_replica: bool,
    /// The worker instances on the node.
    pub workers: Vec<WorkerStatus>,
    /// The log partitions of which the node holds a replica.
    pub partitions: Vec<usize>,
    /// The partitions of which it is the preferred leader.
    pub led_partitions: Vec<usize>,
    /// The workers whose checkpoints the node stores.
    pub checkpoints: Vec<usize>,
}

/// What a node is used for. It changes when the node gains or loses workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// It runs workers and stores data, in a cluster without dedicated roles.
    Mixed,
    /// It waits to take over the workers of a failed node, in a cluster without dedicated roles.
    Spare,
    /// It runs workers and nothing else.
    Compute,
    /// It holds log replicas, checkpoint copies or metadata, and can become a compute node.
    Storage,
}

/// The health of one worker instance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The worker index.
    pub worker: usize,
    /// Whether the instance is the target of a move or the second of two copies.
    pub is_copy: bool,
    /// Whether the instance has yet to report that it is running.
    pub is_restoring: bool,
    /// The last epoch that the instance has reported as retired.
    pub retired_epoch: Option<Epoch>,
    /// Bytes of checkpoint that the instance has loaded.
    pub restored_byte_count: u64,
}

/// One cause of delayed completion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedOn {
    /// The node that the others are waiting for.
    pub node: NodeId,
    /// The worker that the others are waiting for, unless the cause is the node as a whole.
    pub worker: Option<usize>,
    /// The operator or loop, if known.
    pub operator: Option<String>,
    /// The epoch that is delayed.
    pub epoch: Epoch,
    /// The innermost loop counter, if known.
    pub iteration: Option<u64>,
    /// The cause.
    pub reason: BlockReason,
    /// The job's own account of why the epoch takes long, if it gave one.
    pub explanation: Option<String>,
    /// How long the condition has lasted.
    pub duration_ms: u64,
}

/// Why completion is delayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockReason {
    /// The node is unreachable.
    NodeDown,
    /// Three nodes have failed under the worker in one epoch, so it is started on no other.
    CrashLoop,
    /// The worker's node runs another binary of the job, and no live node has the worker's.
    JobVersionUnavailable,
    /// The worker is fetching or loading its checkpoint.
    Restoring,
    /// The worker is replaying epochs that the others have finished.
    Replaying,
    /// A log partition has no leader, or has not delivered the sealed epoch to its worker.
    WaitingForInput,
    /// Every replica of the worker's log partition has lost saved input.
    InputLost,
    /// The worker's operators are running.
    Computing,
    /// A loop has been running for seconds.
    Iterating,
    /// A loop has exceeded `max_rounds_per_epoch`, and the worker has stopped.
    NotConverged,
    /// An operator has twice panicked or sent records that cannot be decoded, and the worker has stopped.
    OperatorFailed,
    /// Two runs of the worker sent different batches, and it has stopped.
    Nondeterministic,
    /// The worker's neighbors are not receiving its batches.
    BatchesMissing,
    /// The machine takes much longer per record than the others.
    SlowMachine,
    /// The worker processes far more records than the others; a move would not help.
    HeavyKey,
    /// The metadata group has no leader, and this replica is unreachable or may be waiting to rejoin.
    NoMetadataQuorum,
}
