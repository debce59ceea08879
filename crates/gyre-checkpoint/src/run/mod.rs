//! The file format of a run: key-value records, sorted within each table.
//!
//! A file is a sequence of [checksummed frames](gyre_storage::frame), then 8 bytes:
//!
//! 1. a header with the magic, the format version and, from version 2 on, the [`RunOwner`];
//! 2. for each table in order of id, blocks of [records](record) in order of key;
//! 3. the [`Directory`], encoded with `postcard`;
//! 4. the offset of the directory's frame, little-endian.
//!
//! A block with a long record spans several frames. An empty frame precedes each but the last.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod merge;
mod reader;
mod record;
mod writer;

use gyre_dataflow::TableId;
use gyre_dataflow::codec::encode;
use gyre_service::checkpoint::RunId;
use gyre_storage::FileFormat;
use serde::{Deserialize, Serialize};

pub(super) use merge::TableMerger;
pub(super) use reader::{RunError, RunReader, RunVerifier, list_tables};
pub(super) use record::{Key, RunRecord};
#[cfg(test)]
pub(super) use writer::MAX_FRAME_LENGTH;
pub(super) use writer::{PendingFile, RunWriter};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRE_RUN",
    version: 3,
};

/// The length of the directory offset at the end of a file.
const TRAILER_LENGTH: u64 = 8;

/// The cluster, history, generation and worker whose state a run holds. A run of another owner is corrupt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunOwner {
    pub cluster_id: u64,
    pub generation: u64,
    pub worker: usize,
    /// Absent before version 3.
    pub history_id: u64,
    /// Whether a run of an earlier version belongs to another owner. It is not stored.
    #[serde(skip)]
    pub requires_history_id: bool,
}

impl RunOwner {
    /// Returns whether `stored_owner`, the end of a run's header, names this owner.
    fn matches_header(&self, stored_owner: &[u8]) -> bool {
        let version_2_owner = (self.cluster_id, self.generation, self.worker);
        stored_owner == encode(self)
            || !self.requires_history_id
                && (stored_owner.is_empty() || stored_owner == encode(&version_2_owner))
    }
}

/// The identity and table of contents of a run.
#[derive(Debug, Serialize, Deserialize)]
struct Directory {
    id: RunId,
    /// The tables that have records, in order of id.
    tables: Vec<(TableId, Extent)>,
}

/// The consecutive blocks of one table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Extent {
    start_offset: u64,
    end_offset: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_must_name_the_history_unless_the_cluster_was_upgraded() {
        let create_owner = |history_id, requires_history_id| RunOwner {
            history_id,
            requires_history_id,
            ..RunOwner::default()
        };
        let headers = [
            encode(&create_owner(1, true)),
            encode(&create_owner(2, true)),
            vec![0; 3],
            Vec::new(),
        ];
        let list_matches = |owner: RunOwner| headers.each_ref().map(|it| owner.matches_header(it));
        assert_eq!(
            list_matches(create_owner(1, true)),
            [true, false, false, false]
        );
        assert_eq!(
            list_matches(create_owner(1, false)),
            [true, false, true, true]
        );
    }
}
