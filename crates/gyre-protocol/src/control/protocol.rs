//! Messages between the Control services of different nodes.

use std::sync::Arc;
use std::time::Duration;

use gyre_log::GroupMessage;
use serde::{Deserialize, Serialize};

use super::{
    ClusterView, ControlMessage, ControlRequest, ControlResult, EncodedSummary, NodeReport,
    SummaryOffer, ViewDelta,
};
use crate::{Address, Epoch, NodeId, Outbox};

/// A message from one Control service to another.
///
/// Views, requests and replies are [tagged](crate::tagged). What each node sends with every heartbeat or
/// epoch is positional, so its types cannot use `skip_serializing_if` or `flatten`. They are never
/// stored, and both ends have the same wire version, so they can gain fields freely.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlPeerMessage {
    /// Asks for a [`ControlPeerMessage::Pong`].
    Ping {
        /// Set by a node without a path to the leader, whose view may name only former members.
        stale_view_version: Option<u64>,
        /// The history that the sender's files belong to, if it has ever seen a leader.
        history_id: Option<u64>,
    },
    /// Proves that the link works in both directions.
    Pong {
        /// The sender's path to the leader, if it has one.
        root: Option<LeaderPath>,
        /// The sender's view, if it lacks the deltas from the `stale_view_version` of the ping.
        #[serde(with = "crate::tagged")]
        view: Option<Arc<ClusterView>>,
        /// Those deltas otherwise, without the ones that a recent pong has carried.
        #[serde(with = "crate::tagged")]
        view_deltas: Vec<Arc<ViewDelta>>,
        /// As in a ping.
        history_id: Option<u64>,
    },
    /// A new leader tells the nodes that attach to it, which may not miss the old one yet. An inner
    /// node tells those that have bypassed it.
    NewLeader(LeaderPath),
    /// Child to parent. It starts or renews the child's subscription.
    Heartbeat {
        /// What the child has received.
        position: FeedPosition,
        /// Reports from the child's subtree, on their way to the leader.
        reports: Vec<NodeReport>,
    },
    /// Parent to child: whatever has been committed since the last update.
    Update(Update),
    /// Child to parent: summaries on their way to the leader.
    Offer(Vec<SummaryOffer>),
    /// Child to parent or relay: asks for a position that is current.
    Read {
        /// Identifies the reply.
        read_id: u64,
        /// The Raft term of the sender, if it votes in the metadata group.
        voter_term: Option<u64>,
    },
    /// Parent to child. `position` covers everything committed before the read was sent.
    ReadReply {
        /// The id of the read.
        read_id: u64,
        /// The leader's position.
        position: FeedPosition,
    },
    /// Child to parent: a client request that the child cannot answer.
    Request {
        /// Identifies the response.
        forward_id: u64,
        /// The request.
        #[serde(with = "crate::tagged")]
        request: ControlRequest,
        /// The answer must cover the epochs before this one.
        next_epoch: Epoch,
    },
    /// Parent to child: the answer to a [`ControlPeerMessage::Request`].
    Response {
        /// The id of the request.
        forward_id: u64,
        /// The answer.
        #[serde(with = "crate::tagged")]
        result: ControlResult,
    },
    /// Child to parent: what a node asks the cluster's settings to be.
    ProposeSettings(
        NodeId,
        #[serde(with = "crate::tagged")] Arc<super::SettingsProposal>,
    ),
    /// To a metadata replica: an operator waits for a removal that no leader can commit.
    DeclareLost {
        /// The node to remove.
        node: NodeId,
        /// Whether the operator accepts the loss of the entries that only `node` holds.
        accepts_data_loss: bool,
        /// Whether a node with an empty disk is joining at the address of `node`.
        is_replaced: bool,
        /// The version of the settings against which the operator's token was checked.
        settings_version: Option<u64>,
    },
    /// Answers a [`ControlPeerMessage::DeclareLost`]: the sender may lack entries that this node holds.
    RefuseLoss(NodeId),
    /// Asks a node to store its view's witness record, and for a [`WitnessReply`].
    AskWitness {
        /// Identifies the reply.
        round_id: u64,
        /// The version of the sender's view.
        view_version: u64,
    },
    /// The answer to a [`ControlPeerMessage::AskWitness`].
    WitnessReply(WitnessReply),
    /// Asks another metadata replica for a [`ControlPeerMessage::ClockReading`].
    ReadClock(ClockRequest),
    /// The answer to a [`ControlPeerMessage::ReadClock`].
    ClockReading {
        /// The request.
        request: ClockRequest,
        /// The sender's wall clock.
        unix_time_micros: i64,
    },
    /// A message between replicas of the metadata group.
    Raft(GroupMessage),
    /// The leader tells the other replicas that it hands over because its commits take up to this long.
    SlowCommits(Duration),
}

/// What a node knows of the metadata group's placement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReply {
    pub round_id: u64,
    /// `None` if the sender's disk is empty.
    pub history_id: Option<u64>,
    /// The version of the view that the sender has synced to its disk.
    pub stored_view_version: u64,
    /// The sender's view, if it is newer than that of the request.
    #[serde(with = "crate::tagged")]
    pub view: Option<Arc<ClusterView>>,
}

/// Identifies a request for a peer's clock. The reply repeats it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockRequest {
    /// The run of the sender's process.
    pub incarnation: u64,
    /// The sender's monotonic clock.
    pub sent_at: Duration,
}

/// A node's path to the metadata leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderPath {
    pub leader: NodeId,
    pub term: u64,
    /// The random number with which the leader's log starts.
    pub history_id: u64,
    /// The number of hops to the leader. Its bound breaks cycles.
    pub depth: u8,
    /// Whether the leader has seen the whole cluster running.
    pub has_started: bool,
}

/// How much of the metadata group's output a node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPosition {
    pub view_version: u64,
    /// The first epoch not known to be complete.
    pub next_epoch: Epoch,
}

impl FeedPosition {
    /// Returns whether this position is at least `other` in both components.
    pub fn covers(self, other: Self) -> bool {
        self.view_version >= other.view_version && self.next_epoch >= other.next_epoch
    }
}

/// What a parent sends to bring a child up to date.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Update {
    pub root: Option<LeaderPath>,
    /// The whole view, if the child is too far behind for `view_deltas`.
    #[serde(with = "crate::tagged")]
    pub view: Option<Arc<ClusterView>>,
    #[serde(with = "crate::tagged")]
    pub view_deltas: Vec<Arc<ViewDelta>>,
    /// The version of the sender's view.
    pub view_version: u64,
    /// Consecutive summaries that end with the latest.
    pub summaries: Vec<EncodedSummary>,
}

/// Queues `message` for the Control service of `node`.
pub fn send_to_peer(outbox: &mut Outbox, node: NodeId, message: ControlPeerMessage) {
    outbox.send(Address::control(node), ControlMessage::Peer(message));
}
