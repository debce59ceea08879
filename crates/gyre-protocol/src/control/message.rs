//! Messages that the Control service receives, and its replies to clients.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    ClusterStatus, ControlError, ControlPeerMessage, DeploymentRequest, InputSnapshot, LogReport,
    RebuildGoal, RebuildReport, RequiredHistory, StoreReport, WatchdogReport, WorkerReport,
};
use crate::{Epoch, NodeId, RequestId, Zone};

/// The most summaries that one [`ControlRequest::GetSummaries`] returns.
pub const MAX_SUMMARIES_PER_REPLY: usize = 256;

/// The payload bytes of the summaries in one message or one cache, unless it holds only one.
pub const MAX_SUMMARY_LIST_BYTES: usize = 8 << 20;

/// The longest payload of a summary. It leaves space for a view in the same record of the transport.
pub const MAX_SUMMARY_BYTES: usize = 60 << 20;

/// Returns the first of `summaries`, and the following ones within [`MAX_SUMMARY_LIST_BYTES`].
pub fn limit_summaries<S>(
    summaries: impl IntoIterator<Item = S>,
    get_payload: impl Fn(&S) -> &Bytes,
) -> impl Iterator<Item = S> {
    summaries.into_iter().scan(0, move |byte_count, summary| {
        let is_first = *byte_count == 0;
        *byte_count += get_payload(&summary).len();
        (is_first || *byte_count <= MAX_SUMMARY_LIST_BYTES).then_some(summary)
    })
}

/// A message to the Control service. Other services address only the Control
/// service of their own node, which forwards what the leader needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// A client request, answered with one [`ControlResult`].
    Request {
        /// Identifies the reply.
        request_id: RequestId,
        /// What the client asks for.
        #[serde(with = "crate::tagged")]
        request: ControlRequest,
    },
    /// An instance of worker 0 has finished an epoch. One offer per epoch is
    /// enough: the local Control service retries until the epoch is announced.
    OfferSummary(SummaryOffer),
    /// The Log service of a metadata replica has heard of a seal.
    Sealed {
        /// The last sealed epoch.
        epoch: Epoch,
        /// The node's monotonic clock at that moment.
        since_origin: Duration,
    },
    /// The state of a worker instance on this node.
    WorkerReport(WorkerReport),
    /// The state of this worker of a rebuild.
    RebuildReport(crate::WorkerId, RebuildReport),
    /// The state of this node's threads and disk.
    WatchdogReport(WatchdogReport),
    /// The state of this node's checkpoint store.
    StoreReport(StoreReport),
    /// The state of this node's log replicas.
    LogReport(LogReport),
    /// The keys of a batch that this node has added to the initial load.
    LoadKeys(super::KeySketch),
    /// A message from the Control service of another node.
    Peer(ControlPeerMessage),
}

/// The result of an epoch that is not yet committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryOffer {
    /// The epoch.
    pub epoch: Epoch,
    /// The generation of the workers that have computed it.
    pub generation: u64,
    /// The node whose instance of worker 0 has computed it.
    pub node: NodeId,
    /// The job's output for the epoch.
    pub payload: Bytes,
}

/// The result of one complete epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EncodedSummary {
    /// The epoch.
    pub epoch: Epoch,
    /// When the epoch was sealed, in milliseconds since the Unix epoch, by the
    /// median of the metadata replicas' clocks. It never decreases.
    pub sealed_at: u64,
    /// The job's output for the epoch.
    pub payload: Bytes,
}

/// A client request. Any node accepts all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Returns [`ControlReply::Latest`]. Unless `allow_stale` is set, the
    /// epoch is at least the last one that any node had announced when the
    /// request was made.
    GetLatest {
        /// Answers from this node's own knowledge, without a quorum.
        allow_stale: bool,
    },
    /// Returns [`ControlReply::Summaries`] for epochs `from`, `from + step`,
    /// ... up to `to`. The reply stops early at the last epoch that this node
    /// knows to be complete, at [`MAX_SUMMARIES_PER_REPLY`] and at
    /// [`MAX_SUMMARY_LIST_BYTES`]. To prove an
    /// epoch incomplete, send [`ControlRequest::GetLatest`] first.
    GetSummaries {
        /// The first epoch.
        from: Epoch,
        /// The last epoch, inclusive.
        to: Epoch,
        /// The distance between epochs; at least 1.
        step: u64,
    },
    /// Returns [`ControlReply::Summaries`] with the last complete epoch sealed
    /// at or before `time`, or with none.
    GetSummaryAt {
        /// Milliseconds since the Unix epoch.
        time: u64,
    },
    /// Returns [`ControlReply::Status`], with or without a quorum.
    GetStatus,
    /// Returns [`ControlReply::Settings`], with or without a quorum.
    GetSettings,
    /// Returns [`ControlReply::Rebuild`] for the rebuild with this generation.
    GetRebuildReport(u64),
    /// Submits a command, and returns [`ControlReply::Ticket`]. It changes nothing by itself.
    Administer(AdminCommand),
    /// Runs the command of a ticket, at most once. Returns [`ControlReply::Applied`] once the
    /// change is committed.
    RedeemTicket(CommandTicket),
    /// Returns [`ControlReply::Fence`].
    GetCommandFence,
    /// Like [`Self::GetCommandFence`], but without a quorum it returns a fence of [`CommandFence::OUTAGE_TERM`].
    GetMembershipFence,
    /// Starts to remove the pruned summaries before this epoch from the receiving node's files, and returns
    /// [`ControlReply::Erased`].
    EraseBefore(Epoch),
}

/// A position in the sequence of the commands that the leaders have run or refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandFence {
    /// The leader's term.
    pub term: u64,
    /// The operators' commands of that term so far.
    pub command_count: u64,
}

impl CommandFence {
    /// The `term` of a fence whose `command_count` identifies one node's current time without a leader.
    /// No leader has this term, so a removal with such a fence can restore the quorum, but never runs.
    pub const OUTAGE_TERM: u64 = 0;
}

/// Identifies an [`AdminCommand`] that one leader is ready to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandTicket {
    /// The leader's term.
    pub term: u64,
    /// Distinguishes the tickets of a term.
    pub number: u64,
    /// The time from the ticket's issue within which the command may start.
    pub lifetime: Duration,
    /// Set by the client. It rejects the command if one with the same subject may have followed it.
    pub fence: Option<CommandFence>,
}

/// A change that an operator requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Adds a node under an unused id. A member with the same `peer_address`
    /// is removed, which is how a wiped machine returns.
    Join {
        /// A random number. A retry with the same value gets the same id.
        join_token: u64,
        /// The `host:port` for connections from other nodes.
        peer_address: String,
        /// The `host:port` of the HTTP API.
        http_address: String,
        /// Keeps the node free of workers until another node fails.
        is_spare: bool,
        /// The node's failure domain.
        zone: Option<Zone>,
    },
    /// Starts moving everything off a node.
    Drain(NodeId),
    /// Lets a draining node take work again.
    Undrain(NodeId),
    /// Forgets a node that is drained or down, once the other nodes are known to hold its data.
    Remove(NodeId),
    /// Forgets a node that is drained or down, even if acknowledged input is lost with it.
    ForceRemove(NodeId),
    /// Deletes the summaries of the epochs before this one, up to the first pin.
    PruneBefore(Epoch),
    /// Changes one of the cluster's settings.
    ChangeSetting {
        /// The key.
        key: String,
        /// The new value, or an empty one to unset the key.
        value: String,
        /// It must still be current, so that a delayed duplicate cannot undo a later change.
        settings_version: u64,
    },
    /// Exempts a complete epoch from pruning.
    Pin(Epoch),
    /// Ends an epoch's exemption from pruning.
    Unpin(Epoch),
    /// A command whose request had no fence. It is refused if it could be a late copy that deletes data.
    Unfenced(Box<AdminCommand>),
    /// Lets the input log delete the epochs that a stored snapshot covers.
    CommitSnapshot(InputSnapshot),
    /// Starts to replace the active deployment.
    Deploy(DeploymentRequest, RequiredHistory),
    /// Queues a rebuild, unless the view has one that serves `goal`.
    Rebuild {
        /// What it computes.
        goal: RebuildGoal,
        /// The rebuilds up to this number do not count, such as a replay that has moved on.
        after_number: u64,
    },
    /// Aborts the rollout of the request with this number.
    CancelDeployment(u64),
    /// Deletes the summaries of pruned epochs that were kept for the window of a user's job.
    PruneSummaries {
        /// The first epoch whose summary a window needs.
        before_epoch: Epoch,
        /// The last job version whose window the sender knows. With a later one, nothing changes.
        last_job_version: usize,
    },
    /// Advances the erasure of deleted accounts.
    Erasure(super::ErasureCommand),
}

/// The outcome of a [`ControlRequest`].
pub type ControlResult = Result<ControlReply, ControlError>;

/// The reply to a successful [`ControlRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlReply {
    /// The last complete epoch's summary; `None` before epoch 0 is complete.
    Latest(Option<EncodedSummary>),
    /// Summaries by ascending epoch.
    Summaries(Vec<EncodedSummary>),
    /// The cluster's health.
    Status(Box<ClusterStatus>),
    /// The newest settings that this node knows, if the cluster has any yet.
    Settings(
        Option<std::sync::Arc<super::ClusterSettings>>,
        super::SettingsSource,
    ),
    /// The merged reports of a rebuild's workers, if it has any.
    Rebuild(Option<RebuildReport>),
    /// The argument of [`ControlRequest::RedeemTicket`].
    Ticket(CommandTicket),
    /// The current fence, for [`CommandTicket::fence`].
    Fence(CommandFence),
    /// An [`AdminCommand`] has been committed.
    Applied {
        /// The node that the command concerned; for a join, the assigned id.
        node: Option<NodeId>,
        /// A view that includes the change.
        view: std::sync::Arc<super::ClusterView>,
    },
    /// Whether the erasure has finished.
    Erased(bool),
}
