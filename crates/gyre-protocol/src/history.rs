//! The history that a node belongs to, and the messages that it therefore accepts.
//!
//! A history is one metadata log with the input and checkpoints that it describes. Clusters that are
//! founded from the same bundle share their cluster id and certificates, but not their history id.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use gyre_log::LogOwner;
use parking_lot::{Mutex, MutexGuard};

use crate::control::{ClusterView, ControlMessage, ControlPeerMessage, NodeState, Update};
use crate::{Activation, ClusterConfig, Message, NodeId};

/// What the services and the network thread of a node know about its history.
#[derive(Debug)]
pub struct NodeHistory {
    id: Arc<OnceLock<u64>>,
    /// Whether the last known view has another member.
    has_peers: bool,
    /// Only the Control service hears from the nodes with this id or a higher one.
    node_id_limit: AtomicU32,
    activation: Mutex<Activation>,
}

impl Default for NodeHistory {
    fn default() -> Self {
        Self {
            id: Arc::default(),
            has_peers: false,
            node_id_limit: AtomicU32::new(u32::MAX),
            activation: Mutex::default(),
        }
    }
}

impl NodeHistory {
    /// Describes `node`, whose disk holds `history_id` and `view`.
    pub fn new(node: NodeId, history_id: Option<u64>, view: &ClusterView) -> Self {
        let history = Self {
            id: Arc::new(history_id.map_or_else(OnceLock::new, OnceLock::from)),
            has_peers: (view.nodes.iter())
                .any(|(&member, info)| member != node && info.state != NodeState::Removed),
            ..Self::default()
        };
        history.record_view(node, view);
        history
    }

    /// Returns the history id. A node with an empty disk has none until it reaches the metadata group.
    /// It is set before the first [`Notice::View`](crate::Notice::View), and never changes.
    pub fn get_id(&self) -> Option<u64> {
        self.id.get().copied()
    }

    /// Sets the history id to `history_id` unless the node has one, and returns the resulting id.
    pub fn adopt_id(&self, history_id: u64) -> u64 {
        *self.id.get_or_init(|| history_id)
    }

    /// Locks the permission of this process to start or continue a history alone.
    pub fn lock_activation(&self) -> MutexGuard<'_, Activation> {
        self.activation.lock()
    }

    /// Returns the owner of the Raft logs of `node` in `cluster`.
    pub fn build_log_owner(&self, node: NodeId, cluster: &ClusterConfig) -> LogOwner {
        LogOwner {
            cluster_id: cluster.cluster_id.0,
            node: node.0,
            history_id: Arc::clone(&self.id),
            has_peers: self.has_peers,
        }
    }

    /// Records the latest `view` of `node`.
    ///
    /// The only metadata replica has committed every join. A member that it does not know shows that its
    /// disk is old, and so may hold a fork with the same history id.
    pub fn record_view(&self, node: NodeId, view: &ClusterView) {
        let limit = match view.metadata_replicas == [node] {
            true => view.next_node_id,
            false => u32::MAX,
        };
        self.node_id_limit.store(limit, Ordering::Release);
    }

    /// Returns whether a service may receive `message`, which `sender` sent with `sender_history_id`.
    pub fn accepts_message(
        &self,
        sender: NodeId,
        sender_history_id: Option<u64>,
        message: &Message,
    ) -> bool {
        let own_id = self.get_id();
        let is_compatible = sender_history_id.is_none() || sender_history_id == own_id;
        let Message::Control(ControlMessage::Peer(message)) = message else {
            return is_compatible && sender.0 < self.node_id_limit.load(Ordering::Acquire);
        };
        match message {
            // These name their history, so that the Control service can decide which node stops.
            ControlPeerMessage::Ping { .. } | ControlPeerMessage::Pong { .. } => true,
            // A node with an empty disk gets its history id from the metadata log or from a path to its leader.
            // Until then its replica needs the witnesses and the operator's removals.
            ControlPeerMessage::Raft(_)
            | ControlPeerMessage::AskWitness { .. }
            | ControlPeerMessage::WitnessReply(_)
            | ControlPeerMessage::DeclareLost { .. }
            | ControlPeerMessage::Update(Update { root: Some(_), .. }) => {
                is_compatible || own_id.is_none()
            }
            _ => is_compatible,
        }
    }
}
