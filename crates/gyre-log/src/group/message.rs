//! The messages between the replicas of a group.

use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use super::raft_adapter::{convert_from_raft_entry, convert_to_raft_entry, to_raft_id};
use crate::storage::{Entry, EntryId, Membership, Snapshot};
use crate::{GroupId, NodeId};

/// A message from one node's [`Groups`](super::Groups) to another's.
///
/// It may be lost, duplicated or delayed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupMessage {
    pub(super) group: GroupId,
    pub(super) body: Body,
    pub(super) is_bulk: bool,
}

impl GroupMessage {
    /// Returns whether this message copies history to a new member. No commit waits for
    /// it, so the transport may let other traffic overtake it.
    pub fn is_bulk(&self) -> bool {
        self.is_bulk
    }

    /// Returns whether this message is an answer on which a starting replica can be admitted.
    pub fn is_probe_reply(&self) -> bool {
        matches!(self.body, Body::ProbeReply(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Raft(RaftMessage),
    /// Replaces the receiver's log with an empty one after `base`, and its state with `snapshot`.
    Snapshot {
        term: u64,
        base: EntryId,
        snapshot: Snapshot,
    },
    /// Asks for a [`ProbeReply`].
    Probe {
        /// Differs for each start of a replica.
        nonce: u64,
        /// Whether the sender may have forgotten entries that it acknowledged.
        is_rejoining: bool,
    },
    ProbeReply(ProbeReply),
    /// Asks for [`Body::Entries`], to repair a segment.
    FetchEntries {
        first_index: u64,
    },
    Entries {
        first_index: u64,
        entries: Vec<Entry>,
    },
    /// Answers [`Body::FetchEntries`] if the sender's log starts later, at `first_index`.
    Pruned {
        first_index: u64,
    },
    /// The leader of `term` has lost its quorum, so its followers need not wait for a timeout.
    Resign {
        term: u64,
    },
    Synced(SyncNotice),
}

/// The leader of `term` has synced its entry at `index`, and forms a quorum with the receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SyncNotice {
    pub term: u64,
    pub index: u64,
    /// The receiver's last [`FollowerState::notice_token`].
    pub token: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ProbeReply {
    pub nonce: u64,
    /// `None` if the sender has no replica of the group.
    pub replica: Option<ReplicaSummary>,
}

/// What a replica reports to one that is rejoining.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(super) struct ReplicaSummary {
    pub term: u64,
    pub last_position: EntryId,
    /// An entry that the sender knows to be committed, whether or not it holds it.
    pub committed_position: EntryId,
    pub membership: Membership,
    pub is_leader: bool,
    /// Whether a quorum confirmed the sender's leadership after the probe arrived, which proves
    /// that `membership` is current.
    pub is_confirmed: bool,
}

/// The wire types, in the order of their codes. Other types never leave a node.
const MESSAGE_TYPES: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// The fields of [`eraftpb::Message`] that Gyre uses, so that no peer's bytes reach `protobuf`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RaftMessage {
    type_code: u8,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    /// Present in a rejection.
    reject_hint: Option<u64>,
    context: Vec<u8>,
    /// The entries that follow `index`.
    entries: Vec<Entry>,
    /// Present in a response to an append or a heartbeat.
    pub follower: Option<FollowerState>,
}

/// What a follower tells its leader about its node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct FollowerState {
    pub incarnation: u64,
    /// The rate of a copy to the node, or 0 if it states none.
    pub copy_bytes_per_second: u64,
    /// See [`GroupStatus::is_damaged`](super::GroupStatus::is_damaged).
    pub is_damaged: bool,
    /// Present if the follower asks for each [`SyncNotice`].
    pub notice_token: Option<u64>,
}

impl RaftMessage {
    pub fn count_entry_bytes(&self) -> u64 {
        self.entries.iter().map(|it| it.data.len() as u64).sum()
    }

    pub fn from_raft(message: eraftpb::Message, follower: FollowerState) -> Self {
        let message_type = message.msg_type;
        let is_follower_response = matches!(
            message_type,
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse
        );
        let type_code = (MESSAGE_TYPES
            .iter()
            .position(|&known| known == message_type))
        .unwrap_or_else(|| panic!("message_type {message_type:?} has no wire encoding"));
        Self {
            type_code: type_code as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context.to_vec(),
            entries: message
                .entries
                .iter()
                .map(convert_from_raft_entry)
                .collect(),
            follower: is_follower_response.then_some(follower),
        }
    }

    pub fn message_type(&self) -> Option<MessageType> {
        MESSAGE_TYPES.get(usize::from(self.type_code)).copied()
    }

    /// Returns `None` if the type code is unknown.
    pub fn into_raft(self, from: NodeId, to: NodeId) -> Option<eraftpb::Message> {
        let msg_type = self.message_type()?;
        let entries = (self.index.checked_add(1)?..).zip(self.entries);
        Some(eraftpb::Message {
            msg_type,
            from: to_raft_id(from),
            to: to_raft_id(to),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context.into(),
            entries: entries
                .map(|(index, entry)| convert_to_raft_entry(index, entry))
                .collect(),
            ..Default::default()
        })
    }
}
