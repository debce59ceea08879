//! Requests to the leader of a partition, and its responses.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    AppendRequest, ArchiveChain, CapturedState, LogError, PartSelection, ProducerRange,
    ProducerSelection, ProducerStatus, Receipt, SavedBatch,
};
use crate::{Epoch, NodeId};

/// A request to a partition's leader. Repeating one, to the same or a later leader, is safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartitionRequest {
    /// Returns [`PartitionResponse::Appended`].
    Append(AppendRequest),
    /// Returns [`PartitionResponse::Sealed`] once every epoch up to this one is sealed.
    SealThrough(Epoch),
    /// Asks whether a batch of another partition may end an epoch, and returns
    /// [`PartitionResponse::ClaimDecision`].
    ClaimSeal {
        /// The batch's partition.
        partition: usize,
        /// The batch's `seal_epoch`.
        epoch: Epoch,
    },
    /// Returns [`PartitionResponse::OpenEpoch`].
    GetOpenEpoch,
    /// Returns [`PartitionResponse::Producer`] for the named producer.
    GetProducer(String),
    /// Creates the named producer unless it exists, and returns [`PartitionResponse::Producer`].
    RegisterProducer(String),
    /// Returns [`PartitionResponse::Producers`].
    ListProducers(ProducerRange),
    /// Returns [`PartitionResponse::Generation`].
    GetGeneration,
    /// Returns [`PartitionResponse::Deleted`].
    DeleteProducers {
        /// The producers.
        selection: ProducerSelection,
        /// The last generation to delete. Without it, `selection` can be deleted only once.
        fence: Option<u64>,
    },
    /// Returns [`PartitionResponse::Records`] or [`PartitionResponse::Archived`].
    Read(RecordRange),
    /// Returns [`PartitionResponse::State`].
    CaptureState,
    /// Returns [`PartitionResponse::ArchiveChain`].
    GetArchiveChain {
        /// The number of changes of `archive_url` that the leader's node must have adopted, so that it
        /// commits no further object to an earlier location.
        generation: u64,
    },
    /// Returns [`PartitionResponse::PartCount`].
    CountParts(PartSelection),
}

impl PartitionRequest {
    /// Returns whether the request can change the log.
    pub fn has_effect(&self) -> bool {
        match self {
            Self::Append(_)
            | Self::SealThrough(_)
            | Self::RegisterProducer(_)
            | Self::DeleteProducers { .. } => true,
            Self::ClaimSeal { .. }
            | Self::GetOpenEpoch
            | Self::GetProducer(_)
            | Self::ListProducers(_)
            | Self::GetGeneration
            | Self::Read(_)
            | Self::GetArchiveChain { .. }
            | Self::CountParts(_)
            | Self::CaptureState => false,
        }
    }
}

/// Identifies a request across its retries, which deduplicates anonymous batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOrigin {
    /// The node that received the request from a client.
    pub node: NodeId,
    /// Identifies one run of that node's process.
    pub session: u64,
    /// Increases with each request of the session.
    pub number: u64,
    /// The session has stopped retrying its requests to this partition with lower numbers.
    pub first_pending_number: u64,
}

/// The records of a range of sealed epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordRange {
    /// The first epoch.
    pub from_epoch: Epoch,
    /// The last epoch, inclusive.
    pub to_epoch: Epoch,
    /// Where to continue, from the previous [`RecordPage`]. It is valid on every replica.
    pub cursor: Option<u64>,
    /// Whether to wait for a few seconds if `from_epoch` is not sealed yet.
    pub is_blocking: bool,
    /// Whether to return [`RecordPage::commands`], including the committed ones of the open epoch.
    pub is_raw: bool,
    /// Whether the reader needs no batch, or can take the batches from its own replica.
    pub omits_batches: bool,
}

/// A read whose first page is no longer on the replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedRange {
    /// The partition.
    pub partition: usize,
    /// The partition's committed objects.
    pub chain: ArchiveChain,
    /// The requested range, limited to sealed epochs.
    pub range: RecordRange,
}

/// The record that closes an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The epoch.
    pub epoch: Epoch,
    /// The leader's own clock, in milliseconds since the Unix epoch. It is 0 except in partition 0.
    /// A summary's `sealed_at` does not depend on it.
    pub sealed_at: u64,
    /// Whether workers checkpoint the epoch. It is false except in partition 0.
    pub checkpoint: bool,
}

/// A committed record of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedRecord {
    /// A batch of the epoch that the next seal closes.
    Batch(SavedBatch),
    /// The end of an epoch.
    Seal(Seal),
}

/// Consecutive records of sealed epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    /// The records, in log order.
    pub records: Vec<SavedRecord>,
    /// Replaces `records` in a raw read: every command as it is stored, with its Raft index.
    pub commands: Option<Vec<(u64, Bytes)>>,
    /// The position after the records.
    pub cursor: Option<u64>,
    /// Whether no further sealed record is in the range.
    pub is_last: bool,
    /// If `records` omits batches, the term of the entry before `cursor`.
    pub omitted_term: Option<u64>,
}

/// The result of a successful [`PartitionRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionResponse {
    /// The batch is committed.
    Appended(Receipt),
    /// The seal is committed.
    Sealed,
    /// The answer to [`PartitionRequest::ClaimSeal`].
    ClaimDecision {
        /// Whether this partition has neither claimed nor sealed the epoch.
        is_granted: bool,
    },
    /// An epoch that is at least that of every acknowledged batch.
    OpenEpoch(Epoch),
    /// The producer's position, including every acknowledged batch.
    Producer(ProducerStatus),
    /// One page of producers, by name.
    Producers(BTreeMap<String, ProducerStatus>),
    /// The partition's current generation. No producer has a later one.
    Generation(u64),
    /// The deletion is committed.
    Deleted,
    /// Saved records.
    Records(RecordPage),
    /// The caller must read the page from the archive.
    Archived(ArchivedRange),
    /// The partition's state.
    State(CapturedState),
    /// The partition's committed objects.
    ArchiveChain(Option<ArchiveChain>),
    /// The parts of a snapshot that the partition has committed. A reader must receive at least as many.
    PartCount(usize),
}

/// How a request ended on the node that it was sent to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The leader's answer. An error also proves that the attempts sent in earlier terms had no
    /// effect, because the leader's log holds everything from those terms that can commit.
    Answered(Result<PartitionResponse, LogError>),
    /// The node does not lead in the requested term, or has stopped leading. The request may still
    /// take effect.
    NotLeader,
}
