//! The types that release 0.1.0 stored, where they differ from those of release 0.3.0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::conversions::RefusalReason;
use super::release_0_3::{
    CommittedCheckpoint, Epoch, HostFailures, InputSnapshot, MemoryShortage, NodeId, NodeState,
    PartitionPlacement, StoredPayload,
};

#[derive(Serialize, Deserialize)]
pub struct SummaryRecord {
    #[serde(rename = "e")]
    epoch: Epoch,
    #[serde(rename = "t")]
    sealed_at: u64,
    /// False, because the clock of partition 0's leader alone decided `sealed_at`.
    #[serde(rename = "c", skip_deserializing)]
    is_time_confirmed: bool,
    #[serde(rename = "p")]
    payload: StoredPayload,
}

#[derive(Serialize, Deserialize)]
pub struct ViewFile {
    view: ClusterView,
}

#[derive(Serialize, Deserialize)]
pub struct ClusterView {
    version: u64,
    generation: u64,
    oldest_epoch: Epoch,
    pins: BTreeSet<Epoch>,
    input_snapshot: Option<InputSnapshot>,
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
pub struct ViewDelta {
    base_version: u64,
    generation: u64,
    oldest_epoch: Epoch,
    pins: BTreeSet<Epoch>,
    input_snapshot: Option<InputSnapshot>,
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
struct NodeInfo {
    peer_address: String,
    http_address: String,
    state: NodeState,
    is_spare: bool,
    join_token: Option<u64>,
    drained_incarnation: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct WorkerPlacement {
    primary: NodeId,
    copy: Option<NodeId>,
    checkpoint_holders: Vec<NodeId>,
}
