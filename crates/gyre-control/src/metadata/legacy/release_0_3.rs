//! The types that release 0.3.0 stored. Release 0.2.0 stored a subset of their variants.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::conversions::{AbortReason, ClusterSettings, Deployments, RefusalReason};

pub type Epoch = u64;
pub type NodeId = u32;

#[derive(Serialize, Deserialize)]
pub enum Command<View, Delta, Record> {
    Initialize {
        view: Box<View>,
        history_id: u64,
    },
    ChangeView(Box<Delta>),
    #[serde(rename = "s")]
    AppendSummary(Record),
}

#[derive(Serialize, Deserialize)]
pub struct SummaryRecord {
    #[serde(rename = "e")]
    epoch: Epoch,
    #[serde(rename = "t")]
    sealed_at: u64,
    #[serde(rename = "c")]
    is_time_confirmed: bool,
    #[serde(rename = "p")]
    payload: StoredPayload,
}

#[derive(Serialize, Deserialize)]
pub enum StoredPayload {
    #[serde(rename = "i")]
    Inline(Bytes),
    #[serde(rename = "s")]
    SameAs(Epoch),
    Delta {
        base_epoch: Epoch,
        delta: Bytes,
    },
}

/// `Base` is `Option<DeltaBase>`, or `()` before release 0.3.0.
#[derive(Serialize, Deserialize)]
pub struct State<View, Base> {
    view: Option<View>,
    history_id: u64,
    summaries: SummaryTail<Base>,
}

#[derive(Serialize, Deserialize)]
struct SummaryTail<Base> {
    latest: Option<EncodedSummary>,
    payload_epoch: Epoch,
    delta_base: Base,
}

#[derive(Serialize, Deserialize)]
pub struct DeltaBase {
    epoch: Epoch,
    payload: Bytes,
    delta_bytes: usize,
}

/// `HistoryId` is `Option<u64>`, or `()` in release 0.2.0.
#[derive(Serialize, Deserialize)]
pub struct ViewFile<HistoryId> {
    cluster_id: u64,
    history_id: HistoryId,
    view: ClusterView,
}

#[derive(Serialize, Deserialize)]
pub struct ClusterView {
    version: u64,
    generation: u64,
    deployments: Deployments,
    rebuilds: BTreeMap<u64, Rebuild>,
    oldest_epoch: Epoch,
    pins: BTreeSet<Epoch>,
    input_snapshot: Option<InputSnapshot>,
    settings: Option<ClusterSettings>,
    next_node_id: u32,
    nodes: BTreeMap<NodeId, NodeInfo>,
    metadata_replicas: Vec<NodeId>,
    workers: Vec<WorkerPlacement>,
    partitions: Vec<PartitionPlacement>,
    committed_checkpoint: Option<CommittedCheckpoint>,
    replay_epoch: Option<Epoch>,
    host_failures: Option<HostFailures>,
    memory_shortage: Option<MemoryShortage>,
    refusal_reason: Option<RefusalReason>,
    max_pending_bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct HostFailures {
    epoch: Epoch,
    nodes: BTreeMap<usize, BTreeSet<NodeId>>,
}

#[derive(Serialize, Deserialize)]
pub struct MemoryShortage {
    node: NodeId,
    needed_bytes: u64,
    limit_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct NodeInfo {
    peer_address: String,
    http_address: String,
    state: NodeState,
    is_spare: bool,
    zone: Option<String>,
    join_token: Option<u64>,
    drained_incarnation: Option<u64>,
    job_build: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Slow,
    Draining,
    Down,
    Removed,
}

#[derive(Serialize, Deserialize)]
pub struct WorkerPlacement {
    primary: NodeId,
    copy: Option<NodeId>,
    checkpoint_holders: Vec<NodeId>,
    mirror: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct PartitionPlacement {
    replicas: Vec<NodeId>,
    preferred_leader: NodeId,
}

#[derive(Serialize, Deserialize)]
pub struct CommittedCheckpoint {
    epoch: Epoch,
    holders: Vec<Vec<NodeId>>,
}

#[derive(Serialize, Deserialize)]
pub struct ViewDelta {
    base_version: u64,
    generation: u64,
    deployments: Option<Deployments>,
    rebuilds: Vec<(u64, Option<Rebuild>)>,
    worker_count: Option<usize>,
    oldest_epoch: Epoch,
    pins: BTreeSet<Epoch>,
    input_snapshot: Option<InputSnapshot>,
    settings: Option<ClusterSettings>,
    next_node_id: u32,
    metadata_replicas: Vec<NodeId>,
    removed_nodes: Vec<NodeId>,
    nodes: Vec<(NodeId, NodeInfo)>,
    workers: Vec<(usize, WorkerPlacement)>,
    partitions: Vec<(usize, PartitionPlacement)>,
    memory_shortage: Option<MemoryShortage>,
    refusal_reason: Option<RefusalReason>,
    max_pending_bytes: Option<u64>,
    host_failures: Option<HostFailures>,
    checkpoint_epoch: Option<Epoch>,
    replay_epoch: Option<Epoch>,
    committed_holders: Vec<(usize, Vec<NodeId>)>,
}

#[derive(Serialize, Deserialize)]
pub struct Deployment {
    layout: WorkerLayout,
    copy_count: usize,
    job_version: usize,
    home_nodes: Vec<NodeId>,
    start: Option<SnapshotStart>,
    first_exact_epoch: Epoch,
}

#[derive(Serialize, Deserialize)]
pub struct JobVersion {
    first_epoch: Epoch,
    job_file: String,
    identity: Vec<(String, String)>,
    binary_index: usize,
    window_epochs: Epoch,
}

#[derive(Serialize, Deserialize)]
pub struct Computation {
    deployment: Option<Deployment>,
    generation: u64,
    workers: Vec<WorkerPlacement>,
    committed_checkpoint: Option<CommittedCheckpoint>,
    replay_epoch: Option<Epoch>,
}

#[derive(Serialize, Deserialize)]
pub struct Rollout {
    request: DeploymentRequest,
    phase: RolloutPhase,
    first_exact_epoch: Epoch,
    is_coalescing: bool,
    pass_epoch_count: Option<Epoch>,
    other: Option<Computation>,
    failed_hosts: BTreeSet<(usize, NodeId)>,
}

#[derive(Serialize, Deserialize)]
pub enum RolloutPhase {
    Snapshotting { next_epoch: Epoch },
    Placing(Option<SnapshotStart>),
    CatchingUp,
    Active { first_epoch: Epoch },
    Aborted(AbortReason),
}

#[derive(Serialize, Deserialize)]
pub struct DeploymentRequest {
    number: u64,
    layout: WorkerLayout,
    copy_count: usize,
    node_count: usize,
    job: Option<NewJob>,
    window_epochs: Epoch,
    can_coalesce: bool,
}

#[derive(Serialize, Deserialize)]
pub struct NewJob {
    job_file: String,
    identity: Vec<(String, String)>,
    build: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Rebuild {
    goal: RebuildGoal,
    stage: RebuildStage,
    attempt: Option<RebuildAttempt>,
    interruption_count: u32,
    memory_remedy: Option<MemoryRemedy>,
}

#[derive(Serialize, Deserialize)]
pub enum RebuildGoal {
    Replica {
        first_epoch: Epoch,
        last_epoch: Epoch,
    },
    Replay(Epoch),
    WriteSnapshot {
        next_epoch: Epoch,
        is_for_rollout: bool,
    },
    VerifySnapshot(InputSnapshot),
}

#[derive(Serialize, Deserialize)]
pub enum RebuildStage {
    Queued,
    Running,
    Ready,
    Finished(InputSnapshot),
    Failed(RebuildError),
}

#[derive(Serialize, Deserialize)]
pub struct RebuildAttempt {
    generation: u64,
    hosts: Vec<NodeId>,
    base: Option<InputSnapshot>,
    first_epoch: Epoch,
    job_version: usize,
}

#[derive(Serialize, Deserialize)]
pub enum RebuildError {
    Permanent(String),
    InsufficientMemory(String),
    Interrupted(String),
}

#[derive(Serialize, Deserialize)]
pub enum MemoryRemedy {
    EvictReplicas,
    UseAllNodes,
}

#[derive(Serialize, Deserialize)]
pub struct InputSnapshot {
    next_epoch: Epoch,
    id: u64,
    first_part_epoch: Epoch,
    last_part_epoch: Epoch,
    part_count: u32,
    byte_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotStart {
    snapshot: InputSnapshot,
    first_exact_epoch: Epoch,
}

#[derive(Serialize, Deserialize)]
pub struct EncodedSummary {
    epoch: Epoch,
    sealed_at: u64,
    payload: Bytes,
}

#[derive(Serialize, Deserialize)]
struct WorkerLayout {
    regions: Vec<RegionLayout>,
}

#[derive(Serialize, Deserialize)]
struct RegionLayout {
    name: String,
    group_count: usize,
    grid: Grid,
}

#[derive(Serialize, Deserialize)]
struct Grid {
    dimensions: Vec<usize>,
}
