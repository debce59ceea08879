//! Evidence outside the disk that a restarted replica has forgotten nothing.
//!
//! The witness is a file in memory that outlives the process, but not the machine. It lists the
//! term, the vote and the last position of each current replica. A state is listed before it is
//! written to the disk, and its predecessor is deleted before any message vouches for the new one.
//! A recovered replica whose state is listed therefore holds all of its votes and acknowledgements.

use std::io;
use std::path::Path;

use gyre_storage::frame::{append_frame_with, split_frame};
use gyre_storage::{File, FileFormat, FileSystem};
use serde::{Deserialize, Serialize};

use crate::GroupId;
use crate::codec::{decode, encode_into};
use crate::storage::EntryId;

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYREWITN",
    version: 1,
};

/// What a replica must remember for Raft to be safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DurableState {
    pub group: GroupId,
    pub term: u64,
    pub vote: u64,
    pub last_position: EntryId,
}

/// The witness of one write-ahead log. The default one records nothing.
#[derive(Default)]
pub(super) struct Witness {
    file: Option<Box<dyn File>>,
    states: Vec<DurableState>,
}

impl Witness {
    /// Reads the file `path`, and replaces it with a new one that no other process has open.
    ///
    /// # Errors
    ///
    /// Fails if an existing file cannot be removed, because it would vouch for an outdated state.
    pub fn open(file_system: &dyn FileSystem, path: &Path) -> io::Result<Self> {
        let read_states = || {
            let bytes = file_system.read_file(path).ok()?;
            let (payload, _) = split_frame(&bytes).ok()?;
            decode(FORMAT.strip_header(path, payload).ok()?).ok()
        };
        let states = read_states().unwrap_or_default();
        match file_system.remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let mut witness = Self {
            file: file_system.create_file(path).inspect_err(log_failure).ok(),
            states: Vec::new(),
        };
        witness.replace_states(states)?;
        Ok(witness)
    }

    pub fn contains_state(&self, state: &DurableState) -> bool {
        self.states.contains(state)
    }

    /// Also vouches for `states`, which are about to be written to the disk.
    pub fn add_states(&mut self, mut states: Vec<DurableState>) -> io::Result<()> {
        // The disk holds the first state of each group. Later ones are from writes that have failed.
        let mut synced_states = self.states.clone();
        synced_states.sort_by_key(|state| state.group);
        synced_states.dedup_by_key(|state| state.group);
        synced_states.append(&mut states);
        self.replace_states(synced_states)
    }

    /// Vouches for `states` alone.
    ///
    /// # Errors
    ///
    /// Fails if the file can be neither written nor emptied.
    pub fn replace_states(&mut self, states: Vec<DurableState>) -> io::Result<()> {
        if let Some(file) = self.file.as_ref().filter(|_| states != self.states) {
            let mut frame = Vec::new();
            append_frame_with(&mut frame, |buffer| {
                FORMAT.append_header(buffer);
                encode_into(buffer, &states);
            });
            if let Err(error) = file.write_all_at(&frame, 0) {
                log_failure(&error);
                file.set_length(0)?;
                self.file = None;
            }
        }
        self.states = states;
        Ok(())
    }
}

fn log_failure(error: &io::Error) {
    tracing::warn!(
        %error,
        "cannot write the witness; after a restart, the replicas will wait for all other members"
    );
}
