//! The file format of a run: key-value records, sorted within each table.
//!
//! A file is a sequence of [checksummed frames](gyre_fs::frame), then 8 bytes:
//!
//! 1. a header with the magic, the format version and the [`RunOwner`], or before version 3
//!    [a label](gyre_fs::owner_label) in its place;
//! 2. for each table in order of id, blocks of [records](record) in order of key;
//! 3. the [`Directory`], encoded with `postcard`;
//! 4. the offset of the directory's frame, little-endian.
//!
//! A block with a long record spans several frames. An empty frame precedes each but the last.

mod expiry;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod merge;
mod reader;
mod record;
mod trimmed;
mod writer;

use std::io;
use std::path::Path;

use gyre_dataflow::TableId;
use gyre_dataflow::codec::{DecodeError, decode, encode};
use gyre_fs::FileFormat;
use gyre_fs::frame::append_frame;
use gyre_fs::owner_label::{FileLabeler, OwnerLabel, parse_label};
use gyre_protocol::checkpoint::RunId;
use serde::{Deserialize, Serialize};

pub(super) use expiry::Expiry;
pub(super) use merge::TableMerger;
pub(super) use reader::{RunError, RunReader, RunVerifier, list_tables};
pub(super) use record::{Key, RunRecord};
pub(super) use trimmed::TrimmedRun;
#[cfg(test)]
pub(super) use writer::MAX_FRAME_LENGTH;
pub(super) use writer::{PendingFile, RunWriter, SYNC_LENGTH, SealedRun};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRE_RUN",
    version: 5,
};

/// The length of the directory offset at the end of a file.
const TRAILER_LENGTH: u64 = 8;

/// The cluster, history, generation and worker whose state a run holds. A run of another owner is corrupt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunOwner {
    pub cluster_id: u64,
    pub generation: u64,
    pub worker: usize,
    pub history_id: u64,
}

impl RunOwner {
    /// Returns whether the `header` of the run at `path` names this owner.
    fn matches_header(&self, path: &Path, header: &[u8]) -> io::Result<bool> {
        Ok(match parse_label(header) {
            Some(label) => label == self.compute_label(),
            None => FORMAT.strip_compatible_header(1, path, header)? == encode(self),
        })
    }

    /// Makes the run at `path` name this owner, if its header is from before version 3 and fits it.
    pub(crate) fn claim_ownerless_run(
        &self,
        labeler: &mut FileLabeler,
        path: &Path,
    ) -> io::Result<()> {
        let version_2_owner = encode(&(self.cluster_id, self.generation, self.worker));
        labeler.label_file(path, self.compute_label(), |header| {
            (FORMAT.strip_compatible_header(1, path, header)).is_ok_and(|stored_owner| {
                stored_owner.is_empty() || stored_owner == version_2_owner
            })
        })
    }

    fn compute_label(&self) -> OwnerLabel {
        xxhash_rust::xxh3::xxh3_64(&encode(self)).to_le_bytes()
    }
}

/// The identity and table of contents of a run.
#[derive(Debug)]
pub struct Directory {
    pub id: RunId,
    /// The tables that have records, in order of id.
    tables: Vec<(TableId, Extent)>,
    /// What the run's deltas have declared.
    pub declared_expiry: Expiry,
    /// What merges have dropped from the run. A checkpoint that uses the run must include it.
    pub applied_expiry: Expiry,
}

impl Directory {
    /// Returns each table with the length of its blocks.
    pub fn iterate_table_lengths(&self) -> impl Iterator<Item = (&TableId, u64)> {
        (self.tables.iter())
            .map(|(id, extent)| (id, extent.end_offset.saturating_sub(extent.start_offset)))
    }

    /// Appends the end of a file to `buffer`. It starts at `offset` in the file.
    fn append_with_trailer(&self, offset: u64, buffer: &mut Vec<u8>) {
        append_frame(buffer, &self.encode());
        buffer.extend_from_slice(&offset.to_le_bytes());
    }

    fn encode(&self) -> Vec<u8> {
        let suffix = (self.id.kind, &self.declared_expiry, &self.applied_expiry);
        let id = self.id;
        encode(&(
            id.checkpoint,
            id.parent,
            &self.tables,
            suffix,
            id.origin_epoch,
        ))
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((checkpoint, parent, tables), suffix) = postcard::take_from_bytes(bytes)
            .map_err(|error| DecodeError::new(error.to_string()))?;
        // Before version 4 there is no suffix, and before version 5 no origin.
        let ((kind, declared_expiry, applied_expiry), origin) = match suffix {
            [] => Default::default(),
            _ => postcard::take_from_bytes(suffix)
                .map_err(|error| DecodeError::new(error.to_string()))?,
        };
        let origin_epoch = match origin {
            [] => 0,
            _ => decode(origin)?,
        };
        Ok(Self {
            id: RunId {
                checkpoint,
                parent,
                kind,
                origin_epoch,
            },
            tables,
            declared_expiry,
            applied_expiry,
        })
    }
}

/// The consecutive blocks of one table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Extent {
    start_offset: u64,
    end_offset: u64,
}

#[cfg(test)]
mod tests {
    use gyre_fs::frame::split_frame;
    use gyre_fs::{FileSystem, SimulatedFileSystem};

    use super::*;

    #[test]
    fn header_without_a_history_matches_only_the_owner_that_has_claimed_it() {
        let owners = [1, 2].map(|history_id| RunOwner {
            history_id,
            ..RunOwner::default()
        });
        for (version, stored_owner, expected_before, expected_after) in [
            (3, encode(&owners[0]), [true, false], [true, false]),
            (3, encode(&owners[1]), [false, true], [false, true]),
            (2, vec![0; 3], [false; 2], [true, false]),
            (2, vec![1, 0, 0], [false; 2], [false; 2]),
            (1, Vec::new(), [false; 2], [true, false]),
        ] {
            let (disk, path) = (SimulatedFileSystem::new(0), Path::new("run"));
            let (mut header, mut frame) = (Vec::new(), Vec::new());
            FileFormat { version, ..FORMAT }.append_header(&mut header);
            append_frame(&mut frame, &[header, stored_owner].concat());
            (disk.create_file(path).unwrap().write_all_at(&frame, 0)).unwrap();
            let list_matches = || {
                let bytes = disk.read_file(path).unwrap();
                let header = split_frame(&bytes).unwrap().0;
                owners.map(|owner| owner.matches_header(path, header).unwrap())
            };
            assert_eq!(list_matches(), expected_before);
            let mut labeler = FileLabeler::open(&disk).unwrap();
            owners[0].claim_ownerless_run(&mut labeler, path).unwrap();
            labeler.flush().unwrap();
            assert_eq!(list_matches(), expected_after);
        }
    }
}
