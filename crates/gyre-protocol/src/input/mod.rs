//! The messages of the Log service, and the assignment of its partitions.

mod assignment;
mod message;
#[allow(missing_docs, reason = "the other fields are described by their names")]
mod peer;
mod seal_relays;
mod snapshot_part;

pub use assignment::PartitionAssignment;
pub use gyre_log::partition::{
    AppendRequest, BatchKind, LogError, MAX_CURSOR_LENGTH, MAX_PAYLOAD_LENGTH,
    MAX_PRODUCER_NAME_LENGTH, MAX_PRODUCER_TABLE_BYTES, OffsetVerifier, PRODUCER_PAGE_LENGTH,
    PartSelection, ProducerRange, ProducerSelection, ProducerSequence, ProducerStatus, Receipt,
    SNAPSHOT_PART_PREFIX, SavedBatch, TEMPORARY_PRODUCER_PREFIX,
};
pub use message::{
    InputDelivery, LogErasure, LogMessage, LogReply, LogRequest, LogResponse, REQUEST_TIMEOUT,
    ReadPage, ReadRequest,
};
pub use peer::{
    Attempt, ClientKey, LogPeerMessage, PeerBody, PeerQueue, ReservationMessage, ReservationStep,
};
pub use seal_relays::{list_seal_branches, list_seal_relays};
pub use snapshot_part::{SnapshotPartDecoder, encode_snapshot_part};

/// The subdirectory of a data directory that holds the replicas.
pub const DIRECTORY: &str = "log";
