//! Raft groups that share a node's disk and its timer.

mod api;
mod directories;
mod disk_space;
mod driver;
mod erasure;
mod import;
mod maintenance;
mod message;
mod pacing;
mod raft_adapter;
mod reconfiguration;
mod recovery;
mod rejoin;
#[cfg(test)]
mod rejoin_model;
mod replica;
mod witnesses;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_fs::FileSystem;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use driver::Groups;
pub use import::{GroupImporter, ImportedLog};
pub use message::GroupMessage;
pub use reconfiguration::Placement;
pub use witnesses::{WitnessAnswer, Witnesses};

use crate::storage::Membership;
use crate::{GroupId, LogOwner, NodeId};

/// The ticks per heartbeat interval. Every timer of a group counts ticks, and a stalled process
/// does not make up for the ticks it missed, so it does not blame its peers for the silence.
const HEARTBEAT_TICKS: usize = 4;

/// The replicated state of a group.
///
/// It lives in memory. [`Groups`] serializes it every few seconds, for a fast restart, and sends it
/// to new members, so it should be small; bulky history belongs in the commands, which
/// [`Groups::read_entries`] reads back.
pub trait StateMachine: Default + Serialize + DeserializeOwned {
    /// What applying a command reports in [`GroupEvent::Applied`].
    type Output;

    /// Applies the committed `command` at `index`. The result must depend on nothing else.
    ///
    /// # Errors
    ///
    /// An error, such as an undecodable command, is returned from [`Groups::poll`].
    fn apply(&mut self, index: u64, command: &Bytes) -> std::io::Result<Self::Output>;

    /// Serializes the state, for the disk and for new members.
    fn encode_state(&self) -> Vec<u8> {
        crate::codec::encode(self)
    }

    /// Reverses [`Self::encode_state`]. A state whose layout has changed also reads earlier layouts.
    fn decode_state(bytes: &[u8]) -> std::io::Result<Self> {
        crate::codec::decode(bytes)
    }
}

/// The parameters of [`Groups::open`].
#[derive(Clone, Debug)]
pub struct GroupsConfig {
    /// The local node.
    pub node: NodeId,
    /// Identifies this run of the node's process in [`GroupStatus::healthy_voters`].
    pub incarnation: u64,
    /// The node's disk.
    pub file_system: Arc<dyn FileSystem>,
    /// A directory that nothing else uses. It is created if necessary.
    pub directory: PathBuf,
    /// Whom the files in `directory` must belong to.
    pub owner: LogOwner,
    /// The first voters and leader of every group, by [`GroupId`]. It must be the same on all nodes
    /// and in every run.
    pub initial_placements: Vec<Placement>,
    /// A leader sends each follower a message at least this often.
    pub heartbeat_interval: Duration,
    /// The silence after which followers elect a new leader.
    pub election_timeout: Duration,
    /// A number that differs for every call, across restarts too.
    pub random_seed: u64,
}

/// Something that happened in a local replica.
#[derive(Debug)]
pub enum GroupEvent<Output> {
    /// A command was applied. A proposal took effect if `index` and `term` are the proposal's.
    ///
    /// After a restart the latest commands are applied again. Earlier ones, and those that a new
    /// member receives as a snapshot, change the state without this event.
    Applied {
        /// The group.
        group: GroupId,
        /// The command's index.
        index: u64,
        /// The term in which the command was proposed.
        term: u64,
        /// The result of [`StateMachine::apply`].
        output: Output,
    },
    /// The state now reflects every command that was committed anywhere before
    /// [`Groups::request_read`] was called with `token`.
    ReadReady {
        /// The group.
        group: GroupId,
        /// The caller's token.
        token: u64,
    },
    /// [`Groups::get_leader_term`] or [`Groups::get_leader`] has changed.
    ///
    /// If the leader term has changed, pending reads are dropped, and pending proposals may or may
    /// not be committed later.
    LeaderChanged {
        /// The group.
        group: GroupId,
    },
}

/// The condition of a local replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    /// The replica's Raft term.
    pub term: u64,
    /// The leader that the replica knows of.
    pub leader: Option<NodeId>,
    /// The members as of the last applied entry.
    pub membership: Membership,
    /// On the leader, the voters that are responsive, caught up and undamaged, each with the incarnation
    /// that responded. Otherwise empty.
    pub healthy_voters: BTreeMap<NodeId, u64>,
    /// On the leader, the voters that have last reported [`Self::is_damaged`], ascending. Otherwise empty.
    pub damaged_voters: Vec<NodeId>,
    /// Whether the replica has found an unreadable entry, and has yet to repair and verify all its segments.
    pub is_damaged: bool,
    /// Whether the replica has started and cannot yet prove that it is up to date.
    pub is_rejoining: bool,
    /// Whether the replica's log is known to reach every entry that it has acknowledged.
    pub is_current: bool,
    /// The members whose answers a rejoining replica still needs.
    pub awaited_members: Vec<NodeId>,
    /// Whether a rejoining replica waits only to learn where its group is placed.
    pub is_awaiting_placement: bool,
    /// The index of the first retained entry.
    pub first_index: u64,
    /// The index of the last applied entry.
    pub applied_index: u64,
    /// The index of the last entry, which may be uncommitted.
    pub last_index: u64,
}

/// The local node is not the group's leader, or not yet ready to act as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is not the leader of the group")]
pub struct NotLeader;

/// Why entries cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The entry precedes the retained log.
    #[error("the entry has been pruned")]
    Pruned,
    /// The node has no replica of the group, or its files are unreadable. In the second case the
    /// replica repairs them from the other members, or [`Groups::poll`] fails if there are none.
    #[error("this node has no readable replica of the group")]
    Unavailable,
}
