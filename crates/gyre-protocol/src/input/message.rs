//! Messages that the Log service receives, and what it sends to clients and workers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use gyre_log::partition::{CapturedState, RecordPage};
use serde::{Deserialize, Serialize};

use super::{
    AppendRequest, LogError, LogPeerMessage, ProducerRange, ProducerSelection, ProducerStatus,
    Receipt, SavedBatch,
};
use crate::control::InputSnapshot;
use crate::{Epoch, RequestId};

/// The time after which the Log service answers a [`LogRequest`] with an error.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

/// A message to the Log service. Other services address only the Log service of their own node,
/// which finds the partition's leader and retries.
#[derive(Debug, Serialize, Deserialize)]
pub enum LogMessage {
    /// A client request, answered with one [`LogReply`] within [`REQUEST_TIMEOUT`].
    Request {
        /// Identifies the reply.
        request_id: RequestId,
        /// What the client asks for.
        request: LogRequest,
    },
    /// Starts sending the sealed epochs of `partitions` to the sender, a worker, as
    /// [`InputDelivery`]s. It replaces the sender's previous subscription.
    ///
    /// Each partition delivers every epoch exactly once and in order, across failures of other nodes.
    Subscribe {
        /// If the range is empty, the partition before it delivers its seals without batches.
        partitions: Range<usize>,
        /// Returned in each delivery, so that those of a replaced subscription can be dropped.
        subscription_id: u64,
        /// The first epoch to deliver.
        from_epoch: Epoch,
        /// The last epoch to deliver until a [`LogMessage::Credit`] raises it.
        through_epoch: Epoch,
        /// A snapshot that ends with `from_epoch`. Its parts in the partition replace the batches
        /// of that epoch.
        snapshot: Option<InputSnapshot>,
    },
    /// Raises the limits of the sender's subscription.
    Credit {
        /// The first epoch that counts toward [`LogMessage::READ_AHEAD_BYTES`]. It is delivered
        /// whatever its size, and starts as `from_epoch`.
        required_epoch: Epoch,
        /// The last epoch to deliver.
        through_epoch: Epoch,
    },
    /// Ends the sender's subscription.
    Unsubscribe,
    /// A message from another node's Log service.
    Peer(LogPeerMessage),
    /// The expected bytes of the next snapshot. Events must leave space for the node's share of them.
    SnapshotEstimate(u64),
    /// The metadata leader's request to seal less often, so that a candidate can catch up.
    ThrottleSeals {
        /// The number of epoch intervals between two seals of the timer.
        interval_factor: u32,
        /// The time after which the request expires, unless it is repeated.
        lifetime: Duration,
    },
    /// The duration of the sync in the latest probe of the node's disk, or `None` if that has failed.
    ProbeSyncTime(Option<Duration>),
}

impl LogMessage {
    /// A subscription reads no further epoch of a partition once it has delivered this many payload
    /// bytes from its `required_epoch` on.
    pub const READ_AHEAD_BYTES: usize = 4 << 20;
}

/// A client request. Any node accepts all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRequest {
    /// Saves a batch. Returns [`LogResponse::Appended`] once a quorum has synced it.
    Append(AppendRequest),
    /// Seals an epoch on every partition. Returns [`LogResponse::Sealed`].
    Seal {
        /// The epoch, which must be open or already sealed. `None` means the open epoch.
        epoch: Option<Epoch>,
    },
    /// Returns [`LogResponse::Producer`], which reflects every acknowledged batch.
    GetProducer {
        /// The producer's name.
        name: String,
    },
    /// Creates a producer unless it exists. Returns [`LogResponse::Producer`].
    RegisterProducer {
        /// The producer's name. That of a temporary producer must never have been used.
        name: String,
    },
    /// Returns [`LogResponse::Producers`].
    ListProducers(ProducerRange),
    /// Returns [`LogResponse::Generation`].
    GetGeneration {
        /// Selects the partition of this producer. `None` selects all.
        name: Option<String>,
    },
    /// Returns [`LogResponse::Deleted`].
    DeleteProducers {
        /// The producers.
        selection: ProducerSelection,
        /// The last generation to delete. Without it, `selection` can be deleted only once.
        fence: Option<u64>,
    },
    /// Returns [`LogResponse::OpenEpoch`].
    GetOpenEpoch,
    /// Returns [`LogResponse::Page`].
    Read(ReadRequest),
    /// Returns [`LogResponse::SealedEpochCount`].
    CountSealedEpochs,
    /// Returns [`LogResponse::State`].
    CaptureState {
        /// The partition.
        partition: usize,
    },
    /// Returns [`LogResponse::PartCount`].
    CountParts {
        /// The partition.
        partition: usize,
        /// The parts.
        selection: super::PartSelection,
    },
    /// Returns [`LogResponse::Commands`]. The read may include the open epoch.
    ReadCommands(ReadRequest),
    /// Starts to remove the records before this pruned epoch from the receiving node's files, and returns
    /// [`LogResponse::Erasure`].
    EraseBefore(Epoch),
}

/// Asks for one page of the batches in a range of sealed epochs of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    /// The partition, which is less than the cluster's partition count.
    pub partition: usize,
    /// The first epoch.
    pub from_epoch: Epoch,
    /// The last epoch, inclusive. The read ends earlier at the last sealed epoch.
    pub to_epoch: Epoch,
    /// `None` for the first page, and then the previous page's [`ReadPage::next_cursor`].
    pub cursor: Option<u64>,
}

/// About 1 MiB of batches. A page can be empty without being the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPage {
    /// The batches, in order of offset.
    pub batches: Vec<SavedBatch>,
    /// The cursor of the next page, or `None` on the last page.
    pub next_cursor: Option<u64>,
}

/// The outcome of a [`LogRequest`].
pub type LogReply = Result<LogResponse, LogError>;

/// The reply to a successful [`LogRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogResponse {
    /// The batch is saved, by this request or by an earlier one with the same sequence.
    Appended(Receipt),
    /// The epoch is sealed on every partition.
    Sealed(Epoch),
    /// The producer's position.
    Producer(ProducerStatus),
    /// One page of the producers of all partitions, by name.
    Producers(BTreeMap<String, ProducerStatus>),
    /// The highest current generation of the selected partitions. No producer has a later one.
    Generation(u64),
    /// The deletion is committed.
    Deleted,
    /// The highest open epoch. No acknowledged batch has a later one.
    OpenEpoch(Epoch),
    /// Saved batches.
    Page(ReadPage),
    /// The number of epochs that every partition has sealed.
    SealedEpochCount(u64),
    /// A partition's state.
    State(CapturedState),
    /// The parts of a snapshot that a partition has committed.
    PartCount(usize),
    /// A page with [`RecordPage::commands`].
    Commands(RecordPage),
    /// The progress of an erasure.
    Erasure(LogErasure),
}

/// What the local replicas of one node know about the records before an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogErasure {
    /// Whether the node's files hold none.
    pub is_finished: bool,
    /// The id of each snapshot in each local partition, and the last epoch with a part of it.
    pub snapshot_parts: Vec<(u64, Epoch)>,
    /// Each partition that the node leads and whose archive holds none, or why they cannot be erased.
    pub archive_results: Vec<(usize, Result<(), String>)>,
}

/// One committed, sealed epoch of a partition, for a worker that has subscribed to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputDelivery {
    /// The id given in [`LogMessage::Subscribe`].
    pub subscription_id: u64,
    /// The partition, or `None` for a worker that reads none.
    pub partition: Option<usize>,
    /// The epoch.
    pub epoch: Epoch,
    /// Whether workers checkpoint this epoch. Only partition 0 sets it.
    pub checkpoint: bool,
    /// The epoch's batches, in order of offset.
    pub batches: Vec<SavedBatch>,
}

impl InputDelivery {
    /// Returns the length of all payloads.
    pub fn count_payload_bytes(&self) -> usize {
        self.batches.iter().map(|it| it.payload.len()).sum()
    }
}
