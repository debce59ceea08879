//! The Log service, which runs a node's share of the replicated input log.
//!
//! [`gyre_log`] replicates each partition and decides what it holds. This module connects the
//! partitions to the cluster: it routes requests to their leaders, seals epochs on all partitions
//! together, and feeds the sealed epochs to the workers.

mod archive;
mod assignment;
mod clients;
mod feed;
mod health;
mod message;
mod peer;
mod reservations;
mod router;
mod sealer;
mod searches;
mod service;
mod snapshot_part;

pub use assignment::PartitionAssignment;
pub use gyre_log::partition::{
    AppendRequest, LogError, MAX_CURSOR_LENGTH, MAX_PAYLOAD_LENGTH, MAX_PRODUCER_NAME_LENGTH,
    PRODUCER_PAGE_LENGTH, ProducerRange, ProducerSequence, ProducerStatus, Receipt,
    SNAPSHOT_PART_PREFIX, SavedBatch, TEMPORARY_PRODUCER_PREFIX,
};
pub use message::{
    InputDelivery, LogMessage, LogReply, LogRequest, LogResponse, REQUEST_TIMEOUT, ReadPage,
    ReadRequest,
};
pub use peer::PeerMessage;
pub use sealer::list_seal_relays;
pub use service::LogService;
pub use snapshot_part::{SnapshotPartDecoder, encode_snapshot_part};

/// The subdirectory of a data directory that holds the replicas.
pub(crate) const DIRECTORY: &str = "log";
