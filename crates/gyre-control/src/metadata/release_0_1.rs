//! Readers of the commands, the state and the `view` file that release 0.1.0 stored.
//!
//! The types here are frozen, because `postcard` stores no field names. A field that is added to a
//! current type gets its value for old data in the conversion below.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use gyre_service::{Epoch, NodeId, control};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::state;

/// Decodes the body of a command of version 4.
pub fn decode_command(body: &[u8]) -> io::Result<state::MetadataCommand> {
    Ok(match decode(body)? {
        Command::Initialize(view, history_id) => state::MetadataCommand::Initialize {
            view: Arc::new(view.into()),
            history_id,
        },
        Command::ChangeView(delta) => state::MetadataCommand::ChangeView(Arc::new(delta.into())),
        Command::AppendSummary(epoch, sealed_at, payload) => {
            state::MetadataCommand::AppendSummary(state::SummaryRecord {
                epoch,
                sealed_at,
                // The clock of partition 0's leader alone decided it.
                is_time_confirmed: false,
                payload: match payload {
                    StoredPayload::Inline(payload) => state::StoredPayload::Inline(payload),
                    StoredPayload::SameAs(epoch) => state::StoredPayload::SameAs(epoch),
                },
            })
        }
    })
}

/// Decodes a state of version 1.
pub fn decode_state(bytes: &[u8]) -> io::Result<state::MetadataState> {
    let state: MetadataState = decode(bytes)?;
    Ok(state::MetadataState {
        view: state.view.map(|view| Arc::new(view.into())),
        history_id: state.history_id,
        summaries: state::SummaryTail {
            delta_base: None,
            latest: state.latest_summary.map(Into::into),
            payload_epoch: state.payload_epoch,
        },
    })
}

/// Decodes the payload of a `view` file of version 3.
pub fn decode_view(bytes: &[u8]) -> io::Result<control::ClusterView> {
    decode::<ClusterView>(bytes).map(Into::into)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}

#[derive(Deserialize)]
enum Command {
    Initialize(ClusterView, u64),
    ChangeView(ViewDelta),
    AppendSummary(Epoch, u64, StoredPayload),
}

#[derive(Deserialize)]
enum StoredPayload {
    Inline(Bytes),
    SameAs(Epoch),
}

#[derive(Deserialize)]
struct MetadataState {
    view: Option<ClusterView>,
    history_id: u64,
    latest_summary: Option<Summary>,
    payload_epoch: Epoch,
}

/// The first fields of both a view and a delta, in which `version` is that of the base.
#[derive(Deserialize)]
struct ViewHeader {
    version: u64,
    generation: u64,
    oldest_epoch: Epoch,
    pins: BTreeSet<Epoch>,
    input_snapshot: Option<InputSnapshot>,
    next_node_id: u32,
}

#[derive(Deserialize)]
struct ClusterView {
    header: ViewHeader,
    nodes: Vec<(NodeId, NodeInfo)>,
    metadata_replicas: Vec<NodeId>,
    workers: Vec<WorkerPlacement>,
    partitions: Vec<PartitionPlacement>,
    committed_checkpoint: Option<CommittedCheckpoint>,
    replay_epoch: Option<Epoch>,
    host_failures: Option<HostFailures>,
    memory_shortage: Option<MemoryShortage>,
    job_refusal_reason: Option<String>,
    max_pending_bytes: Option<u64>,
}

impl From<ClusterView> for control::ClusterView {
    fn from(view: ClusterView) -> Self {
        Self {
            version: view.header.version,
            generation: view.header.generation,
            deployments: Arc::default(),
            rebuilds: Default::default(),
            oldest_epoch: view.header.oldest_epoch,
            pins: view.header.pins,
            input_snapshot: view.header.input_snapshot.map(Into::into),
            settings: None,
            next_node_id: view.header.next_node_id,
            nodes: convert_values(view.nodes),
            metadata_replicas: view.metadata_replicas,
            workers: view.workers.into_iter().map(Into::into).collect(),
            partitions: view.partitions.into_iter().map(Into::into).collect(),
            committed_checkpoint: view.committed_checkpoint.map(Into::into),
            replay_epoch: view.replay_epoch,
            host_failures: view.host_failures.map(Into::into),
            memory_shortage: view.memory_shortage.map(Into::into),
            job_refusal_reason: view.job_refusal_reason,
            max_pending_bytes: view.max_pending_bytes,
        }
    }
}

#[derive(Deserialize)]
struct ViewDelta {
    header: ViewHeader,
    metadata_replicas: Vec<NodeId>,
    removed_nodes: Vec<NodeId>,
    nodes: Vec<(NodeId, NodeInfo)>,
    workers: Vec<(usize, WorkerPlacement)>,
    partitions: Vec<(usize, PartitionPlacement)>,
    memory_shortage: Option<MemoryShortage>,
    job_refusal_reason: Option<String>,
    max_pending_bytes: Option<u64>,
    host_failures: Option<HostFailures>,
    checkpoint_epoch: Option<Epoch>,
    replay_epoch: Option<Epoch>,
    committed_holders: Vec<(usize, Vec<NodeId>)>,
}

impl From<ViewDelta> for control::ViewDelta {
    fn from(delta: ViewDelta) -> Self {
        Self {
            base_version: delta.header.version,
            generation: delta.header.generation,
            deployments: None,
            rebuilds: Vec::new(),
            worker_count: None,
            oldest_epoch: delta.header.oldest_epoch,
            pins: delta.header.pins,
            input_snapshot: delta.header.input_snapshot.map(Into::into),
            settings: None,
            next_node_id: delta.header.next_node_id,
            metadata_replicas: delta.metadata_replicas,
            removed_nodes: delta.removed_nodes,
            nodes: convert_values(delta.nodes),
            workers: convert_values(delta.workers),
            partitions: convert_values(delta.partitions),
            memory_shortage: delta.memory_shortage.map(Into::into),
            job_refusal_reason: delta.job_refusal_reason,
            max_pending_bytes: delta.max_pending_bytes,
            host_failures: delta.host_failures.map(Into::into),
            checkpoint_epoch: delta.checkpoint_epoch,
            replay_epoch: delta.replay_epoch,
            committed_holders: delta.committed_holders,
        }
    }
}

fn convert_values<K, V: Into<W>, W, C: FromIterator<(K, W)>>(entries: Vec<(K, V)>) -> C {
    let entries = entries.into_iter();
    entries.map(|(key, value)| (key, value.into())).collect()
}

#[derive(Deserialize)]
struct NodeInfo {
    peer_address: String,
    http_address: String,
    state: NodeState,
    is_spare: bool,
    join_token: Option<u64>,
    drained_incarnation: Option<u64>,
}

#[derive(Deserialize)]
enum NodeState {
    Up,
    Slow,
    Draining,
    Down,
    Removed,
}

impl From<NodeInfo> for control::NodeInfo {
    fn from(node: NodeInfo) -> Self {
        Self {
            peer_address: node.peer_address,
            http_address: node.http_address,
            state: match node.state {
                NodeState::Up => control::NodeState::Up,
                NodeState::Slow => control::NodeState::Slow,
                NodeState::Draining => control::NodeState::Draining,
                NodeState::Down => control::NodeState::Down,
                NodeState::Removed => control::NodeState::Removed,
            },
            is_spare: node.is_spare,
            zone: None,
            join_token: node.join_token,
            drained_incarnation: node.drained_incarnation,
            job_build: None,
        }
    }
}

#[derive(Deserialize)]
struct InputSnapshot {
    next_epoch: Epoch,
    id: u64,
    first_part_epoch: Epoch,
    last_part_epoch: Epoch,
    part_count: u32,
    byte_count: u64,
}

impl From<InputSnapshot> for control::InputSnapshot {
    fn from(snapshot: InputSnapshot) -> Self {
        Self {
            next_epoch: snapshot.next_epoch,
            id: snapshot.id,
            first_part_epoch: snapshot.first_part_epoch,
            last_part_epoch: snapshot.last_part_epoch,
            part_count: snapshot.part_count,
            byte_count: snapshot.byte_count,
        }
    }
}

#[derive(Deserialize)]
struct WorkerPlacement(NodeId, Option<NodeId>, Vec<NodeId>);

impl From<WorkerPlacement> for control::WorkerPlacement {
    fn from(WorkerPlacement(primary, copy, checkpoint_holders): WorkerPlacement) -> Self {
        Self {
            primary,
            copy,
            checkpoint_holders,
            mirror: None,
        }
    }
}

#[derive(Deserialize)]
struct PartitionPlacement(Vec<NodeId>, NodeId);

impl From<PartitionPlacement> for control::PartitionPlacement {
    fn from(PartitionPlacement(replicas, preferred_leader): PartitionPlacement) -> Self {
        Self {
            replicas,
            preferred_leader,
        }
    }
}

#[derive(Deserialize)]
struct CommittedCheckpoint(Epoch, Vec<Vec<NodeId>>);

impl From<CommittedCheckpoint> for control::CommittedCheckpoint {
    fn from(CommittedCheckpoint(epoch, holders): CommittedCheckpoint) -> Self {
        Self { epoch, holders }
    }
}

#[derive(Deserialize)]
struct HostFailures(Epoch, BTreeMap<usize, BTreeSet<NodeId>>);

impl From<HostFailures> for control::HostFailures {
    fn from(HostFailures(epoch, nodes): HostFailures) -> Self {
        Self { epoch, nodes }
    }
}

#[derive(Deserialize)]
struct MemoryShortage(NodeId, u64, u64);

impl From<MemoryShortage> for control::MemoryShortage {
    fn from(MemoryShortage(node, needed_bytes, limit_bytes): MemoryShortage) -> Self {
        Self {
            node,
            needed_bytes,
            limit_bytes,
        }
    }
}

#[derive(Deserialize)]
struct Summary(Epoch, u64, Bytes);

impl From<Summary> for control::EncodedSummary {
    fn from(Summary(epoch, sealed_at, payload): Summary) -> Self {
        Self {
            epoch,
            sealed_at,
            payload,
        }
    }
}
