//! The cluster's membership and placement, as committed by the metadata group.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use gyre_dataflow::CheckpointPolicy;
use serde::{Deserialize, Serialize};

use super::{
    ClusterSettings, DeploymentRole, Deployments, InputSnapshot, PastCommands, Rebuild,
    RefusalReason, WitnessRecord,
};
use crate::input::PartitionAssignment;
use crate::tagged::IgnoredField;
use crate::{Epoch, NodeId, Zone};

/// Which nodes exist and what each of them runs and stores.
///
/// Every node receives every view in order of `version`, possibly skipping
/// some. A view is a desired state: services converge to it and report what
/// they have reached. Acting on a stale view costs time but never correctness,
/// because a second instance of a worker sends the same batches as the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterView {
    /// Increases with every change. The initial view has version 0.
    pub version: u64,
    /// Identifies one computation of the workers' state from the input. Batches and checkpoints
    /// of different generations do not fit together. A new one starts with a deployment, or when some
    /// worker's checkpoint is lost on all of its holders. It is numbered with the `version` of that view.
    pub generation: u64,
    /// The layout and the job version, if they have changed, and the attempt to replace them.
    pub deployments: Arc<Deployments>,
    /// The rebuilds of old epochs, by the version of the view that has queued them.
    pub rebuilds: BTreeMap<u64, Arc<Rebuild>>,
    /// The oldest epoch that has not been pruned.
    pub oldest_epoch: Epoch,
    /// The epochs that stay answerable even if they are before `oldest_epoch`.
    pub pins: BTreeSet<Epoch>,
    /// The times that select no epoch.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ambiguous_times: Vec<super::AmbiguousTimes>,
    /// The commands whose repetition must be recognized.
    pub past_commands: Arc<PastCommands>,
    /// What replaces the start of the input log. Without it, the log deletes nothing.
    pub input_snapshot: Option<InputSnapshot>,
    /// The cluster's settings, once enough nodes have proposed theirs.
    pub settings: Option<Arc<ClusterSettings>>,
    /// The id that the next joining node receives. Ids are never reused.
    pub next_node_id: u32,
    /// The members of the cluster.
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// The nodes that should hold a replica of the metadata group.
    pub metadata_replicas: Vec<NodeId>,
    /// The nodes that store `metadata_replicas`. The initial view and those of releases up to 0.3.0 have none.
    pub witness_record: Option<WitnessRecord>,
    /// The placement of each logical worker, by worker index.
    pub workers: Vec<WorkerPlacement>,
    /// The placement of each log partition.
    pub partitions: Vec<PartitionPlacement>,
    /// The checkpoint from which a starting worker restores.
    pub committed_checkpoint: Option<CommittedCheckpoint>,
    /// The first epoch that a copy still needs, if that is not after the committed checkpoint.
    pub replay_epoch: Option<Epoch>,
    /// Views of release 0.4.0 have this field.
    #[serde(skip_serializing)]
    pub checkpoint_schedule: IgnoredField,
    /// The nodes that have failed under a worker since the last completion.
    pub host_failures: Option<HostFailures>,
    /// While this is set, every partition refuses new input.
    pub memory_shortage: Option<MemoryShortage>,
    /// While this is set, every partition refuses new input too.
    pub refusal_reason: Option<RefusalReason>,
    /// The payload bytes of incomplete epochs per partition that the workers' free memory can take,
    /// if that is less than the setting of this name.
    pub max_pending_bytes: Option<u64>,
}

/// The nodes that failed while one epoch was the oldest incomplete one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostFailures {
    /// The epoch.
    pub epoch: Epoch,
    /// The nodes, by the index of the worker whose primary they ran.
    pub nodes: BTreeMap<usize, BTreeSet<NodeId>>,
}

/// A node that is about to exceed its memory limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemoryShortage {
    /// The node.
    pub node: NodeId,
    /// Its resident memory, plus an estimate for the input that is saved but not yet processed.
    pub needed_bytes: u64,
    /// Its memory limit.
    pub limit_bytes: u64,
}

impl fmt::Display for MemoryShortage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "node {} is near its memory limit: it needs {} MiB of {} MiB; \
             raise memory_limit_bytes, add memory or nodes, or remove data",
            self.node,
            self.needed_bytes >> 20,
            self.limit_bytes >> 20
        )
    }
}

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    /// The `host:port` on which the node accepts connections from other nodes.
    pub peer_address: String,
    /// The `host:port` of the node's HTTP API.
    pub http_address: String,
    /// Whether the node has returned at other addresses than those with which it became a member.
    #[serde(default)]
    pub has_changed_address: bool,
    /// The version of the view in which the node has joined or changed `peer_address`, or 0.
    #[serde(default)]
    pub address_version: u64,
    /// The previous `peer_address`, and the witnesses that its change needs: half of the members at that time.
    /// A witness runs at an address that precedes `address_version`, so the first nodes of a copied cluster get none.
    #[serde(default)]
    pub unwitnessed_move: Option<(String, usize)>,
    /// The previous `peer_address` and `address_version`, once the change has those witnesses.
    #[serde(default)]
    pub former_address: Option<(String, u64)>,
    /// Whether the node may be given work.
    pub state: NodeState,
    /// Whether the node is kept free of workers until another node fails.
    pub is_spare: bool,
    /// The node's failure domain.
    pub zone: Option<Zone>,
    /// The token of the request that added the node; `None` for an initial member.
    pub join_token: Option<u64>,
    /// The run of the node's process that was asked to drain. A restart ends the drain.
    pub drained_incarnation: Option<u64>,
    /// The build that the node has last reported, if its executable contains a user's job.
    pub job_build: Option<String>,
}

/// The controller's classification of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node is reachable and may be given work.
    Up,
    /// The node is a straggler. It receives work only if no other node can.
    Slow,
    /// An operator asked to move everything off the node.
    Draining,
    /// The node is unreachable.
    Down,
    /// An operator declared the node lost for good. It leaves the view once nothing is placed on it.
    Removed,
}

impl NodeState {
    /// Returns whether the node is considered reachable.
    pub fn is_live(self) -> bool {
        !matches!(self, Self::Down | Self::Removed)
    }
}

/// Where one logical worker runs and where its checkpoints are stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerPlacement {
    /// The node of the only instance, of the source of a move, or of the healthier of two copies.
    pub primary: NodeId,
    /// A second instance: the target of a move, or the other permanent copy.
    pub copy: Option<NodeId>,
    /// A third instance, which replaces a permanent `copy` once it has caught up. No worker reads its batches.
    pub successor: Option<NodeId>,
    /// The nodes that should store this worker's checkpoints, `primary` and
    /// `copy` included. A node that is listed here but not among the holders
    /// of the committed checkpoint fetches that checkpoint from one of them.
    pub checkpoint_holders: Vec<NodeId>,
    /// Has no effect. Views of releases up to 0.3.0 have this field.
    pub mirror: Option<NodeId>,
}

/// Where one partition of the input log is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartitionPlacement {
    /// The nodes that should hold a replica. The partition's leader changes
    /// the Raft membership until it matches, adding before it removes.
    pub replicas: Vec<NodeId>,
    /// The replica that should lead whenever it is caught up.
    pub preferred_leader: NodeId,
    /// Whether the partition has saved events before the first epoch was complete. No seal proves until
    /// then that its replicas have not all lost their disks.
    #[serde(default)]
    pub has_initial_input: bool,
}

/// An epoch that every worker has checkpointed durably.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommittedCheckpoint {
    /// The checkpoint holds the state at all timestamps up to this epoch.
    pub epoch: Epoch,
    /// The nodes that have reported storing the checkpoint, by worker index.
    pub holders: Vec<Vec<NodeId>>,
}

impl ClusterView {
    /// Returns the epoch of the committed checkpoint.
    pub fn checkpoint_epoch(&self) -> Option<Epoch> {
        self.committed_checkpoint
            .as_ref()
            .map(|checkpoint| checkpoint.epoch)
    }

    /// Returns the last epoch whose batches and input no instance needs any more. That is the
    /// committed checkpoint, unless a copy that started from an earlier one is still catching up.
    pub fn get_released_epoch(&self) -> Option<Epoch> {
        match self.replay_epoch {
            Some(epoch) => epoch.checked_sub(1),
            None => self.checkpoint_epoch(),
        }
    }

    /// Returns what the workers' checkpoints may omit.
    ///
    /// A checkpoint is spread only if later ones are certain to follow, and no deployment or
    /// recomputation waits for that of a particular epoch.
    pub fn get_checkpoint_policy(&self) -> CheckpointPolicy {
        CheckpointPolicy {
            allows_spreading: self.has_seal_timer()
                && self.get_role() == DeploymentRole::Active
                && self.get_resume_epoch().is_none(),
            committed_epoch: self.checkpoint_epoch(),
        }
    }

    /// Returns the nodes that store the committed checkpoint of `worker`.
    pub fn committed_holders(&self, worker: usize) -> &[NodeId] {
        self.committed_checkpoint
            .as_ref()
            .map_or(&[], |checkpoint| &checkpoint.holders[worker])
    }

    /// Returns the workers of which `node` runs an instance of the worker.
    pub fn hosted_workers(&self, node: NodeId) -> impl Iterator<Item = usize> {
        (0..self.workers.len()).filter(move |&worker| self.workers[worker].is_hosted_on(node))
    }

    /// Returns which worker reads which partitions.
    pub fn get_partition_assignment(&self) -> PartitionAssignment {
        PartitionAssignment {
            partition_count: self.partitions.len(),
            base_worker_count: self.count_base_workers(),
        }
    }

    /// Returns the replicas of the first partition that `worker` reads, if it reads any.
    pub fn get_input_replicas(&self, worker: usize) -> &[NodeId] {
        let partitions = &self.partitions[self.get_partition_assignment().get_partitions(worker)];
        partitions.first().map_or(&[], |it| &it.replicas)
    }

    /// Returns the partitions of which `node` should hold a replica.
    pub fn hosted_partitions(&self, node: NodeId) -> impl Iterator<Item = usize> {
        (0..self.partitions.len())
            .filter(move |&partition| self.partitions[partition].replicas.contains(&node))
    }

    /// Returns the nodes that have been removed, whether or not the view still lists them.
    pub fn removed_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.next_node_id).map(NodeId).filter(|node| {
            self.nodes
                .get(node)
                .is_none_or(|info| info.state == NodeState::Removed)
        })
    }

    /// Returns whether `node` is a member that has not been declared down.
    pub fn is_live(&self, node: NodeId) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|info| info.state.is_live())
    }

    /// Returns whether `node` is a member that may be given work.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|info| info.state == NodeState::Up)
    }

    /// Returns whether the view places a worker, a checkpoint or a replica on `node`.
    pub fn has_placement_on(&self, node: NodeId) -> bool {
        self.metadata_replicas.contains(&node)
            || self.hosted_partitions(node).next().is_some()
            || self
                .iterate_placements()
                .any(|worker| worker.is_stored_on(node))
    }
}

impl WorkerPlacement {
    /// Returns the nodes that run an instance of the worker, primary first.
    pub fn instances(&self) -> impl Iterator<Item = NodeId> + use<> {
        std::iter::once(self.primary)
            .chain(self.copy)
            .chain(self.successor)
    }

    /// Returns the node of the first instance that is not on `node`.
    pub fn find_twin(&self, node: NodeId) -> Option<NodeId> {
        self.instances().find(|&twin| twin != node)
    }

    /// Returns whether `node` is a checkpoint holder.
    pub fn is_stored_on(&self, node: NodeId) -> bool {
        self.checkpoint_holders.contains(&node)
    }

    /// Returns whether `node` runs the primary or the copy.
    pub fn is_hosted_on(&self, node: NodeId) -> bool {
        self.instances().any(|host| host == node)
    }
}
