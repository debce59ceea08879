//! Writes the replicas of groups that start with a history instead of empty.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_fs::FileSystem;

use super::directories::Directories;
use crate::storage::{
    Entry, EntryId, HardState, LogOwner, Membership, ReplicaLog, Snapshot, Wal, WalRecord,
};
use crate::{GroupId, NodeId};

/// Creates the directory that [`Groups::open`](super::Groups::open) then recovers.
///
/// All voters of a group must import the same commands and state.
pub struct GroupImporter {
    directories: Directories,
    wal: Wal,
    records: Vec<WalRecord>,
}

/// The commands of one group that have been imported so far.
pub struct ImportedLog {
    group: GroupId,
    log: ReplicaLog,
}

impl ImportedLog {
    /// Appends the committed `command`.
    pub fn append_command(&mut self, command: Bytes) -> io::Result<()> {
        let entry = Entry {
            term: EntryId::INITIAL.term,
            is_membership: false,
            data: command,
        };
        self.log.append(self.log.last_index() + 1, [entry]);
        self.log.trim_cache(0);
        self.log.flush_blocks(self.log.last_index())
    }
}

impl GroupImporter {
    /// Deletes `directory`, which may hold an interrupted import, and creates it again.
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        owner: &LogOwner,
        random_seed: u64,
    ) -> io::Result<Self> {
        file_system.remove_directory(directory)?;
        Ok(Self {
            directories: Directories::open(
                Arc::clone(&file_system),
                directory.to_owned(),
                owner.clone(),
            )?,
            wal: Wal::open(&*file_system, directory, owner, random_seed)?.0,
            records: Vec::new(),
        })
    }

    /// Starts the log of `group`. `is_whole` says that its commands alone produce its state.
    pub fn start_group(&mut self, group: GroupId, is_whole: bool) -> ImportedLog {
        // A member with an empty disk is at the initial position. A gap makes it receive the state.
        let base = EntryId {
            index: EntryId::INITIAL.index + u64::from(!is_whole),
            ..EntryId::INITIAL
        };
        let log = self.directories.create_log(group, base);
        ImportedLog { group, log }
    }

    /// Ends a log with the encoded `state` after its last command.
    pub fn finish_group(
        &mut self,
        ImportedLog { group, log }: ImportedLog,
        mut voters: Vec<NodeId>,
        state: Bytes,
    ) {
        voters.sort_unstable();
        let index = log.last_index();
        let membership = Membership {
            index: EntryId::INITIAL.index,
            voters,
            learners: Vec::new(),
            replacement: None,
        };
        let hard_state = HardState {
            term: EntryId::INITIAL.term,
            vote: 0,
            commit_index: index,
        };
        let snapshot = Snapshot {
            index,
            membership,
            state,
        };
        (self.records).extend(log.build_checkpoint(group, hard_state, index, snapshot));
    }

    /// Makes the finished groups durable.
    pub fn commit(mut self) -> io::Result<()> {
        self.wal.rotate(Duration::ZERO, self.records.into_iter())
    }
}
