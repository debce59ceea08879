//! The durable state of a node's replicas.
//!
//! Small appends of all groups go to one write-ahead log ([`wal`]), so one sync covers them all, and are
//! later moved to a [`segment_store`] per replica. A large append goes straight to that store, and the
//! write-ahead log only refers to it. A restart reads a bounded number of bytes.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod membership;
mod migration;
mod owner;
mod recovery;
mod replica_log;
mod segment;
mod segment_copy;
mod segment_store;
mod terms;
mod wal;

use std::io;
use std::path::Path;

use bytes::Bytes;
use gyre_fs::{File, FileSystem, SECTOR_BYTES};
use serde::{Deserialize, Serialize};

pub use membership::Membership;
pub use owner::LogOwner;
pub(crate) use owner::SegmentOwner;
pub(crate) use recovery::{LogUpdate, RecoveredReplica, replay_records};
pub(crate) use replica_log::{LogImage, RecoveredLog, ReplicaLog, ScrubState};
pub(crate) use segment::parse_segment_name;
pub use wal::DiskActivity;
pub(crate) use wal::Wal;

use self::segment_store::SegmentExtent;
use self::terms::TermIndex;
use crate::GroupId;

/// Returns the group and the number in the name of a replica's directory.
pub(crate) fn parse_directory_name(name: &str) -> Option<(GroupId, u64)> {
    let (group, number) = name.strip_prefix("group-")?.split_once('-')?;
    Some((group.parse().ok()?, number.parse().ok()?))
}

fn open_or_create_file(file_system: &dyn FileSystem, path: &Path) -> io::Result<Box<dyn File>> {
    match file_system.open_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => file_system.create_file(path),
        result => result,
    }
}

/// Returns whether the write behind `result` succeeded, or its error unless the disk is just full.
pub(crate) fn tolerate_full_disk(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
        result => result.map(|()| true),
    }
}

/// A Raft log entry. Its index follows from where it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    /// Whether `data` is an encoded [`Membership`] instead of a command.
    pub is_membership: bool,
    /// Empty in the entry with which a leader starts its term.
    pub data: Bytes,
}

impl Entry {
    pub fn is_command(&self) -> bool {
        !self.is_membership && !self.data.is_empty()
    }
}

/// Identifies an entry. The order is Raft's: a greater position ends a more up-to-date log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct EntryId {
    pub term: u64,
    pub index: u64,
}

impl EntryId {
    /// The position after which the log of a new cluster's group starts.
    pub const INITIAL: Self = Self { term: 1, index: 1 };

    /// Returns whether no leader has written to a log that ends here. Such a log is empty or imported,
    /// so a node that has lost its disk has it too.
    pub fn is_blank(self) -> bool {
        self.term <= Self::INITIAL.term
    }
}

/// The part of Raft's state that must be durable before a replica answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    /// The Raft id that this replica voted for in `term`, or 0.
    pub vote: u64,
    pub commit_index: u64,
}

/// A group's replicated state as of the entry at `index`.
///
/// `index` may lie beyond the start of the log that accompanies the snapshot. The receiver then
/// stores the entries up to `index` without applying them, so it gets the retained history and
/// nobody has to keep the state as of the start of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub index: u64,
    pub membership: Membership,
    pub state: Bytes,
}

/// A record of the write-ahead log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WalRecord {
    /// Creates or replaces a replica. An `Append` with its unflushed entries follows.
    Open {
        group: GroupId,
        log: LogImage,
        /// The last index that Raft has handed out for applying.
        applied_index: u64,
        snapshot: Snapshot,
    },
    /// Replaces a replica's hard state, and its entries from `first_index` on.
    Append {
        group: GroupId,
        hard_state: HardState,
        first_index: u64,
        entries: Vec<Entry>,
    },
    /// Deletes a replica.
    Remove { group: GroupId },
    /// A copy of the partly filled sector at the end of a replica's segments, as of its `Open`.
    LastSector { group: GroupId, bytes: Bytes },
    /// An `AppendStored` of release 0.4.0, which recorded only the term of the last entry.
    LegacyAppendStored { group: GroupId, range: StoredRange },
    /// Replaces a replica's entries from `range.first_index` on with those that its segments hold, which
    /// must have `terms`.
    AppendStored {
        group: GroupId,
        range: StoredRange,
        terms: TermIndex,
    },
    /// The progress of a replica's scrub, as of its `Open`.
    Scrub { group: GroupId, state: ScrubState },
}

/// Entries that were written to segments instead of the write-ahead log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredRange {
    first_index: u64,
    end: SegmentExtent,
    /// The term of the last entry. It differs in segments that are newer than the write-ahead log, if
    /// Raft has replaced the entries.
    last_term: u64,
}
