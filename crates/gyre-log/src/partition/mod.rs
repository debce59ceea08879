//! The input log: partitions of batches, divided into epochs by seal records.
//!
//! Each partition is a Raft group. Its leader decides a batch's epoch and offset, and whether it is
//! a duplicate, against the state that the partition will have at the end of its log. Raft commits
//! an entry only on top of the log that it was proposed after, so the decision holds under every
//! later leader. The log therefore contains only accepted batches, each with its own position, and
//! can be read from anywhere without replaying the deduplication.

mod admission;
mod copy;
mod epoch_sizes;
mod fair_shares;
mod group_commit;
mod leader;
mod offload;
mod offsets;
mod partitions;
mod pending_time;
mod producers;
mod protocol;
mod reader;
mod record;
mod saved_parts;
mod state;
mod types;

pub use admission::{
    DiskShortage, MIN_EVENT_BYTES, MemoryBudget, PartitionEnvironment, PartitionsConfig,
    validate_producer_name,
};
pub use copy::{CapturedState, PartitionCopy};
pub use leader::SealClaim;
pub use offload::{ArchiveChain, ArchivePage, LedArchive, LogPosition, ObjectBuilder, ObjectId};
pub use offsets::OffsetVerifier;
pub use partitions::{Partitions, SnapshotSpace};
pub use producers::{
    PRODUCER_PAGE_LENGTH, ProducerRange, ProducerSelection, TEMPORARY_PRODUCER_PREFIX,
};
pub use protocol::{
    ArchivedRange, Outcome, PartitionRequest, PartitionResponse, RecordPage, RecordRange,
    RequestOrigin, SavedRecord, Seal,
};
pub use saved_parts::PartSelection;
pub use state::PartitionState;
pub use types::*;

/// The Raft index from which a log that was never pruned holds its records.
const FIRST_RECORD_INDEX: u64 = crate::storage::EntryId::INITIAL.index + 1;
