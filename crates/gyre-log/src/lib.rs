//! The replicated input log, and the Raft groups that it and the metadata group are built on.
//!
//! - [`Groups`] runs any number of Raft groups on one node, with one sync for all of them. It
//!   repairs and moves replicas, and tolerates a node that restarts with an old, empty or corrupt
//!   disk.
//! - [`partition`] defines the input log on top: batches, seals and producer deduplication.
//!
//! The crate has no sockets, threads or clocks. Callers deliver messages and pass the time, and
//! all file I/O goes through [`gyre_storage::FileSystem`].

mod codec;
mod group;
pub mod partition;
#[cfg(feature = "planted-bugs")]
pub mod planted_bugs;
mod storage;

pub use group::{
    GroupEvent, GroupMessage, GroupStatus, Groups, GroupsConfig, NotLeader, Placement, ReadError,
    StateMachine,
};
pub use storage::{DiskActivity, Membership};

/// The number of an input epoch.
pub type Epoch = u64;

/// Identifies a node. A node holds at most one replica of each group.
pub type NodeId = u32;

/// Identifies a Raft group. Groups are numbered from 0.
pub type GroupId = usize;
