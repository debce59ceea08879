//! The state of the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Epoch;

/// The reply to `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The node that replied.
    pub node: u32,
    /// Whether that node reached the metadata group. If not, the other fields may be stale.
    pub has_quorum: bool,
    /// The epoch that receives new events.
    pub open_epoch: Epoch,
    /// The latest complete epoch, or null until epoch 0 is complete.
    pub complete_epoch: Option<Epoch>,
    /// The oldest epoch that has not been pruned.
    pub oldest_epoch: Epoch,
    /// The epoch of the committed checkpoint, or null before the first.
    pub checkpoint_epoch: Option<Epoch>,
    /// Whether the cluster would survive the loss of a machine.
    pub redundancy: Redundancy,
    /// Why `redundancy` is not `full`. A large cluster lists a sample.
    pub redundancy_issues: Vec<String>,
    /// Whether every partition and the metadata group have three healthy replicas, of which none moves.
    #[serde(default)]
    pub are_logs_replicated: bool,
    /// What the cluster lacks or will soon lack: memory, disk space, a zone, or the speed for its epoch interval.
    #[serde(default)]
    pub capacity_issues: Vec<String>,
    /// Why the last snapshot has failed, so that pruning frees no input from the disks.
    pub snapshot_failure: Option<String>,
    /// Why the erasure of deleted accounts is overdue.
    pub erasure_issue: Option<String>,
    /// Changes that the operator should make, although nothing has failed.
    #[serde(default)]
    pub recommendations: Vec<String>,
    /// The number of workers in all groups, without their copies.
    pub worker_count: u32,
    /// The groups, in the order of their workers' indexes.
    pub worker_groups: Vec<WorkerGroupStatus>,
    /// The most recently requested deployment, if there is one.
    pub deployment: Option<super::DeploymentProgress>,
    /// The number of log partitions.
    pub partition_count: u32,
    /// The members, in increasing order of id.
    pub nodes: Vec<NodeStatus>,
    /// What the oldest incomplete epoch waits for. It is empty while epochs complete on time.
    pub blocked_on: Vec<BlockedOn>,
}

/// Whether the cluster would survive the loss of a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    /// Past failures are healed, and the next one is survivable.
    Full,
    /// A log or a checkpoint lacks a copy.
    Degraded,
    /// The cluster has fewer than three nodes.
    Insufficient,
    /// The replying node cannot reach the metadata group.
    Unknown,
}

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The node id.
    pub id: u32,
    /// The `host:port` of its HTTP API.
    pub http_address: String,
    /// Its failure domain, or null if it has none.
    pub zone: Option<String>,
    /// Its process id, or null if it has never started.
    pub pid: Option<u32>,
    /// One of `up`, `slow`, `draining`, `drained`, `down` and `removed`.
    pub state: String,
    /// Whether a drain was requested and has not ended. It stays true while the node is `down`.
    #[serde(default)]
    pub is_drain_requested: bool,
    /// `compute` or `storage` in a cluster with dedicated roles, and otherwise `mixed` or `spare`.
    pub role: String,
    /// The version of its binary, or null if it has never started.
    pub version: Option<String>,
    /// The hash of its executable, if that contains a user's job.
    #[serde(default)]
    pub job_build: Option<String>,
    /// The last crash of the job's code after which it has restarted itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_job_crash: Option<String>,
    /// The workers that it runs.
    pub workers: Vec<u32>,
    /// The workers of which it runs a second copy, permanently or for a move.
    pub worker_copies: Vec<u32>,
    /// The log partitions of which it holds a replica.
    pub partitions: Vec<u32>,
    /// Those of `partitions` that it is assigned to lead. Input sent to it is not forwarded.
    pub led_partitions: Vec<u32>,
    /// Whether it holds a replica of the metadata group.
    pub is_metadata_replica: bool,
    /// The bytes of checkpoint that its current workers loaded when they started.
    pub restored_bytes: u64,
    /// The disk space that is left before it refuses input, or null if it has not reported that.
    pub disk_usable_bytes: Option<u64>,
    /// How long that lasts at the trend of the last hour. It is null if the space is not decreasing,
    /// and in the node's first minute.
    pub disk_remaining_seconds: Option<u64>,
}

/// A cause of delayed completion.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockedOn {
    /// The node that others wait for.
    pub node: u32,
    /// The worker that others wait for.
    pub worker: Option<u32>,
    /// The operator or loop that waits.
    pub operator: Option<String>,
    /// The delayed epoch.
    pub epoch: Epoch,
    /// The iteration of that loop.
    pub iteration: Option<u64>,
    /// The cause, such as `node_down`, `restoring` or `slow_machine`.
    pub reason: String,
    /// The job's own account of why the epoch takes long, if it gave one.
    pub explanation: Option<String>,
    /// How long the wait has lasted.
    pub duration_ms: u64,
}

/// The reply to a request that changes a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MembershipReply {
    /// The node concerned.
    pub node: u32,
}

/// Workers that run one part of the job together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorkerGroupStatus {
    /// `base`, or a region of the job. Several groups of one region are numbered, as in `rank-0`.
    pub name: String,
    /// The index of the group's first worker.
    pub first_worker: u32,
    /// The number of workers.
    pub worker_count: u32,
    /// The number of running copies that each worker should have.
    pub copy_count: u32,
}
