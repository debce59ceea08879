//! The values that clients of a partition send and receive.

use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The longest producer name, in bytes.
pub const MAX_PRODUCER_NAME_LENGTH: usize = 256;

/// The longest producer cursor, in bytes.
pub const MAX_CURSOR_LENGTH: usize = 1024;

/// The most bytes of a partition's encoded producers. A new replica receives them in one message.
pub const MAX_PRODUCER_TABLE_BYTES: usize = 144 << 20;

/// The longest batch payload, in bytes.
pub const MAX_PAYLOAD_LENGTH: usize = 24 << 20;

/// What the payload of a batch holds. It is stored by index, so a new kind goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchKind {
    /// Events that a client has sent. Only this kind has an `event_count`.
    #[default]
    Events,
    /// A compacted copy of older input, which workers do not receive in the batch's epoch.
    SnapshotPart,
    /// Advice from the server to the job, which affects no result.
    Hint,
    /// Settings of the job that take effect with the batch's epoch, such as its views.
    Definitions,
}

/// Events to save atomically, in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendRequest {
    /// The batch's position in its producer's stream, or `None` for an anonymous batch.
    pub producer: Option<ProducerSequence>,
    /// Distinguishes the writers of one producer. Only a batch that was saved with the same value
    /// counts as an earlier attempt.
    pub writer_id: Option<NonZeroU32>,
    /// Whether an equal batch with another `writer_id` counts as an earlier attempt too.
    pub matches_any_writer: bool,
    /// Whether the producer is known to have used the sequence. The batch will then not be saved, so
    /// it passes no admission check on its way to the partition.
    pub is_sequence_used: bool,
    /// The [`ProducerStatus::generation`] that the batch belongs to. It may be omitted if that is 0.
    pub generation: Option<u64>,
    /// Whether the batch belongs to epoch 0.
    pub is_initial: bool,
    /// The epoch that the batch ends. The batch waits until that epoch is open in its partition,
    /// and the epoch's seal follows it.
    pub seal_epoch: Option<Epoch>,
    /// Whether every event removes data. Such a batch is accepted while memory is short.
    pub is_removal: bool,
    /// What `payload` holds.
    pub kind: BatchKind,
    /// The number of events in `payload`.
    pub event_count: u32,
    /// The encoded events. The log does not interpret them.
    pub payload: Bytes,
}

/// Identifies a batch of a named producer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerSequence {
    /// The producer's name.
    pub name: String,
    /// The number of batches that the producer saved before this one.
    pub sequence: u64,
    /// Replaces the producer's cursor atomically with the batch. `None` keeps the cursor.
    pub cursor: Option<String>,
}

/// The position of a saved batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The epoch that holds the batch.
    pub epoch: Epoch,
    /// The partition that holds the batch.
    pub partition: usize,
    /// The number of events that precede the batch in its partition.
    pub offset: u64,
    /// The number of events in the batch.
    pub event_count: u32,
}

/// How far a producer has got. An unknown producer has `next_sequence` 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerStatus {
    /// The sequence that the producer's next batch must have.
    pub next_sequence: u64,
    /// The last cursor that was saved with a batch.
    pub cursor: Option<String>,
    /// The generation that the producer's batches must carry. It is 0 until the name is deleted.
    pub generation: u64,
}

/// A batch as it is read back from the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBatch {
    /// The epoch that holds the batch.
    pub epoch: Epoch,
    /// The number of events that precede the batch in its partition.
    pub offset: u64,
    /// What `payload` holds.
    pub kind: BatchKind,
    /// The number of events in `payload`.
    pub event_count: u32,
    /// The encoded events.
    pub payload: Bytes,
}

/// The first bytes of a batch that is part of a snapshot.
pub const SNAPSHOT_PART_PREFIX: &[u8] = b"gyre-snapshot";

/// Why a request to the input log failed.
///
/// Except after [`LogError::OutcomeUnknown`], the request saved nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LogError {
    /// A parameter is out of range.
    #[error("{0}")]
    Invalid(String),
    /// The producer skipped a sequence.
    #[error(
        "sequence {sequence} is ahead of the producer's next_sequence {next_sequence}; send the missing batches first"
    )]
    SequenceGap {
        /// The batch's sequence.
        sequence: u64,
        /// The sequence that the log expects.
        next_sequence: u64,
    },
    /// The sequence was saved with different events or another cursor, or by another writer.
    #[error(
        "sequence {sequence} was already saved with a different body, cursor or writer_id; the producer's next_sequence is {next_sequence}"
    )]
    SequenceReused {
        /// The batch's sequence.
        sequence: u64,
        /// The sequence that the log expects.
        next_sequence: u64,
    },
    /// The sequence was saved so long ago that its receipt is no longer retained.
    #[error(
        "sequence {sequence} was already saved and its receipt has expired; the producer's next_sequence is {next_sequence}"
    )]
    SequenceExpired {
        /// The batch's sequence.
        sequence: u64,
        /// The sequence that the log expects.
        next_sequence: u64,
    },
    /// A batch named a temporary producer that the partition does not have.
    #[error(
        "temporary producer {name:?} has been evicted or deleted, together with its receipts; create another producer"
    )]
    ProducerExpired {
        /// The producer's name.
        name: String,
    },
    /// The partition has the maximum number of permanent producers.
    #[error(
        "cannot create producer {name:?}: its partition has reached the limit of {producer_count} permanent producers; reuse a name, use a temporary producer, or remove unused names with `gyre producers delete`"
    )]
    TooManyProducers {
        /// The producer's name.
        name: String,
        /// The partition's permanent producers.
        producer_count: usize,
    },
    /// A batch without a generation named a producer that has been deleted before.
    #[error(
        "producer {name:?} has been deleted before, so this batch could be a late copy; to use the name again, pass the generation that PUT /v1/producers/{{name}} returns"
    )]
    GenerationRequired {
        /// The producer's name.
        name: String,
    },
    /// A batch has another generation than its producer.
    #[error(
        "generation {generation} of producer {name:?} has been deleted, together with its receipts, or was never created; open the producer again"
    )]
    GenerationMismatch {
        /// The producer's name.
        name: String,
        /// The batch's generation.
        generation: u64,
    },
    /// A deletion without a fence repeats an earlier one of this name or prefix.
    #[error(
        "{0:?} has been deleted before, so this request could be a late copy; pass the fence that GET /v1/producer-fence returns, or use `gyre producers delete`"
    )]
    FenceRequired(String),
    /// An initial batch arrived after epoch 0 was sealed.
    #[error("epoch 0 is already sealed; send the batch as stream input instead")]
    InitialLoadFinished,
    /// A seal named an epoch that has not been opened.
    #[error("epoch {epoch} cannot be sealed: open_epoch is {open_epoch}")]
    EpochNotOpen {
        /// The requested epoch.
        epoch: Epoch,
        /// The highest epoch that is open.
        open_epoch: Epoch,
    },
    /// A batch named an epoch that was sealed without it.
    #[error("seal_epoch {epoch} is already sealed: open_epoch is {open_epoch}")]
    EpochSealed {
        /// The requested epoch.
        epoch: Epoch,
        /// The epoch that is open in the batch's partition.
        open_epoch: Epoch,
    },
    /// A read starts before the retained part of the log.
    #[error("epoch {epoch} has been pruned from the input log; request a later epoch")]
    Pruned {
        /// The requested epoch.
        epoch: Epoch,
    },
    /// Too much input is waiting to be replicated or processed.
    #[error("batch rejected: {reason}; no events were accepted; retry after {} ms", retry_after.as_millis())]
    Overloaded {
        /// The limit that was reached.
        reason: String,
        /// The suggested delay before a retry.
        retry_after: Duration,
    },
    /// The log cannot serve the request now: it has no leader, a disk is nearly full, or epoch 0
    /// is still open.
    #[error("{0}")]
    Refused(String),
    /// The request timed out after it may have reached the leader. It may still take effect.
    #[error("{0}")]
    OutcomeUnknown(String),
    /// A read needs an archived object that is missing or corrupt.
    #[error("{0}")]
    Lost(String),
}
