//! Messages that a Worker service receives, and its replies to clients.

use std::collections::VecDeque;

use bytes::Bytes;
use gyre_dataflow::{BatchDigest, Epoch, QueryError};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::checkpoint::StoreEvent;
use crate::input::InputDelivery;
use crate::{Instant, RequestId};

/// A message to a Worker service.
#[derive(Debug, Serialize, Deserialize)]
pub enum WorkerMessage {
    /// A client request, answered with one [`WorkerReply`].
    Query {
        /// Identifies the reply.
        request_id: RequestId,
        /// The epoch to read, or `None` for provisional values. The reply waits until the worker
        /// has retired the epoch.
        epoch: Option<Epoch>,
        /// The request, in the job's encoding.
        #[serde(with = "serde_bytes")]
        request: Vec<u8>,
    },
    /// Sealed epochs of the worker's log partition.
    Input(InputDelivery),
    /// A read of the input has failed. Only the worker of a rebuild is told of a timeout.
    InputFailed(crate::input::LogError),
    /// A message from an instance of a grid neighbor.
    Exchange(ExchangeMessage),
    /// A message from the local checkpoint store.
    Store(StoreEvent),
    /// Asks worker 0 for a [`Self::UncomparedEpoch`].
    GetUncomparedEpoch {
        /// Distinguishes the sender from earlier instances at its address.
        session: u64,
    },
    /// How far worker 0 has compared its outputs with the stored summaries.
    UncomparedEpoch {
        /// That of the request.
        session: u64,
        /// The first epoch that may still differ, or [`Epoch::MAX`] if no stored summary remains.
        epoch: Epoch,
    },
    /// The summary that worker 0 has offered for this epoch differs from the committed one.
    SummaryDiffers(Epoch),
    /// A message between the workers that merge a snapshot with the log.
    Merge(MergeMessage),
}

/// The content of a [`WorkerMessage::Merge`].
///
/// A **stream** carries one shard of one partition. The partition's payloads are numbered in the order of
/// the log, and its totals have the index after the last.
#[derive(Debug, Serialize, Deserialize)]
pub enum MergeMessage {
    /// Opens a stream or acknowledges its sections. It is repeated until the stream ends.
    Request(MergeRequest),
    /// Acknowledges the end of a stream.
    Close {
        /// The stream's partition.
        partition: usize,
    },
    /// Continues a stream.
    Section(MergeSection),
    /// Answers a repeated request.
    Heartbeat {
        /// The stream's partition.
        partition: usize,
    },
}

/// The state of a stream at its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeRequest {
    /// The partition.
    pub partition: usize,
    /// The shard, or `None` for only the totals.
    pub shard: Option<usize>,
    /// The first index that has not arrived.
    pub received_count: u64,
    /// The first index that the receiver has not passed to its merger.
    pub merged_count: u64,
}

/// Input that one worker of a [merge](gyre_dataflow::InputMerging) has read for the keys of another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MergeSection {
    /// That of the [`MergeRequest`].
    pub partition: usize,
    /// That of the [`MergeRequest`].
    pub shard: Option<usize>,
    /// The indexes that it covers.
    pub indexes: std::ops::Range<u64>,
    /// Those of them that have events of the shard.
    pub payloads: VecDeque<MergePayload>,
    /// No later payload has an earlier position.
    pub frontier: u64,
    /// Set in the last section.
    pub totals: Option<PartitionTotals>,
}

/// One shard's events in one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergePayload {
    /// The index in the stream.
    pub index: u64,
    /// The position of the batch.
    pub position: u64,
    /// The events, in the job's encoding.
    pub bytes: Bytes,
}

/// What a merge has read in one partition.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartitionTotals {
    /// The parts of the snapshot.
    pub part_count: u32,
    /// Their digest if they are only hashed, and otherwise 0.
    pub digest: u64,
    /// The deletions among the events.
    pub deletion_epochs: Option<crate::control::DeletionEpochs>,
}

/// The job's answer to a [`WorkerMessage::Query`].
pub type WorkerReply = Result<Vec<u8>, QueryError>;

/// A round of an epoch. A worker sends each grid neighbor one batch per position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoundPosition {
    /// The epoch.
    pub epoch: Epoch,
    /// The round within `epoch`.
    pub round: u32,
}

impl RoundPosition {
    /// Returns the first round of `epoch`.
    pub const fn start_of(epoch: Epoch) -> Self {
        Self { epoch, round: 0 }
    }
}

/// A hop whose batches a worker has sent. The hops of one group are ordered by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SentHop {
    /// The first worker of the group.
    pub group_start: usize,
    /// The hop's epoch and round.
    pub position: RoundPosition,
    /// The grid dimension.
    pub hop: u8,
}

/// A sealed batch, or part of a large one. Its message's addresses name the sender and receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// The batch's epoch and round.
    pub position: RoundPosition,
    /// The grid dimension along which the batch travels.
    pub hop: u8,
    /// The number of payload bytes before `data`.
    pub offset: u64,
    /// Whether `data` ends the payload.
    pub is_last: bool,
    /// Part of the payload.
    pub data: Bytes,
}

/// The fragments of one message. Most messages need no allocation, which another thread would free.
pub type Fragments = SmallVec<[Fragment; 2]>;

/// Consecutive entries of a subscriber's digests. The list grows while no checkpoint is committed.
#[derive(Debug, Serialize, Deserialize)]
pub struct DigestPage {
    /// The number of entries in earlier pages.
    pub offset: usize,
    /// The digest of each epoch.
    pub digests: Vec<(Epoch, BatchDigest)>,
}

/// The protocol by which one worker instance receives the batches of another.
///
/// Batches are deterministic, so any batch from any instance of the same generation is valid, and the
/// protocol only has to ensure delivery. Messages are lost only with a notice to their sender,
/// upon which a publisher forgets the subscription. A subscriber that waits for too long repeats
/// its `Subscribe`, which then starts the subscription again from its current position.
#[derive(Debug, Serialize, Deserialize)]
pub enum ExchangeMessage {
    /// Asks for every batch from `position` on. If the subscription exists, it grants credit.
    Subscribe {
        /// Distinguishes the subscriber from earlier instances at its address.
        session: u64,
        /// The round that the subscriber's oldest epoch in flight has reached.
        position: RoundPosition,
        /// The rounds that its later epochs in flight have reached.
        later_positions: Vec<RoundPosition>,
        /// Whether the subscriber gets the batches from the other instance, and needs none.
        is_standby: bool,
        /// The last page of what the subscriber has received of each epoch that can be replayed,
        /// from any instance. It is absent if the message only grants credit, or repeats a long list.
        digests: Option<DigestPage>,
    },
    /// An earlier page of the digests of the `Subscribe` that follows.
    Digests(DigestPage),
    /// Delivers batches.
    Batches {
        /// The batches. The fragments of one batch are consecutive.
        fragments: Fragments,
        /// Asks for another `Subscribe` once the subscriber's position has advanced.
        needs_credit: bool,
        /// When the message entered the receiver's mailbox, if the runtime records that.
        #[serde(skip)]
        arrival_time: Option<Instant>,
    },
    /// The sender has just been restored, and accepts subscriptions.
    Started,
    /// What the worker's other instance has sent to all of its receivers in an epoch.
    EpochDigest(Epoch, BatchDigest),
}
