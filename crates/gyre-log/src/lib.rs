//! The replicated input log, and the Raft groups that it and the metadata group are built on.
//!
//! - [`Groups`] runs any number of Raft groups on one node, with one sync for all of them. It
//!   repairs and moves replicas, and tolerates a node that restarts with an old, empty or corrupt
//!   disk.
//! - [`partition`] defines the input log on top: batches, seals and producer deduplication.
//!
//! The crate has no sockets, threads or clocks. Callers deliver messages and pass the time, and
//! all file I/O goes through [`gyre_fs::FileSystem`].
//!
//! # Example
//!
//! A group with one member counts the bytes of its commands:
//!
//! ```
//! use std::{io, sync::Arc, time::Duration};
//! use gyre_log::{Groups, GroupsConfig, Placement, StateMachine};
//!
//! #[derive(Default, serde::Serialize, serde::Deserialize)]
//! struct ByteCount(usize);
//!
//! impl StateMachine for ByteCount {
//!     type Output = ();
//!     fn apply(&mut self, _index: u64, command: &bytes::Bytes) -> io::Result<()> {
//!         self.0 += command.len();
//!         Ok(())
//!     }
//! }
//!
//! let placement = Placement { replicas: vec![0], preferred_leader: 0 };
//! let config = GroupsConfig {
//!     node: 0,
//!     incarnation: 1,
//!     file_system: Arc::new(gyre_fs::SimulatedFileSystem::new(0)),
//!     directory: "log".into(),
//!     owner: Default::default(),
//!     initial_placements: vec![placement.clone()],
//!     heartbeat_interval: Duration::from_millis(200),
//!     election_timeout: Duration::from_millis(800),
//!     random_seed: 1,
//! };
//! let now = Duration::ZERO;
//! let mut groups = Groups::<ByteCount>::open(config, now)?;
//! groups.set_placement(0, placement);
//! while groups.propose(0, "hello".into()).is_err() {
//!     groups.poll(now)?;
//! }
//! while groups.get_deadline() <= now {
//!     groups.poll(now)?;
//! }
//! assert_eq!(groups.get_state(0).unwrap().0, 5);
//! # Ok::<(), io::Error>(())
//! ```

mod codec;
mod copy_budget;
mod group;
#[cfg(feature = "injected-bugs")]
pub mod injected_bugs;
pub mod partition;
mod storage;

pub use copy_budget::{CopyBudget, CopyDirection, CopyStream};
pub use group::{
    GroupEvent, GroupImporter, GroupMessage, GroupStatus, Groups, GroupsConfig, ImportedLog,
    NotLeader, Placement, ReadError, StateMachine, WitnessAnswer, Witnesses,
};
#[cfg(feature = "fuzzing")]
pub use storage::fuzzing;
pub use storage::{DiskActivity, LogOwner, Membership};

/// The number of an input epoch.
pub type Epoch = u64;

/// Identifies a node. A node holds at most one replica of each group.
pub type NodeId = u32;

/// Identifies a Raft group. Groups are numbered from 0.
pub type GroupId = usize;
