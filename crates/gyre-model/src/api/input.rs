//! Replies about the input log.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Epoch, Event};

/// Ends an export of edges with `end_line=true`. In an edge list, it is a comment.
pub const EDGE_LIST_END_LINE: &[u8] = b"# end\n";

/// The header of a receipt that has the `host:port` of the partition's leader, if that is another node.
pub const LEADER_HEADER: &str = "gyre-leader";

/// The reply to `POST /v1/events`: where a batch was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The epoch that holds the whole batch.
    pub epoch: Epoch,
    /// The log partition.
    pub partition: u32,
    /// The number of events that precede the batch in its partition.
    pub offset: u64,
    /// The number of events in the batch.
    pub event_count: u32,
}

/// The reply to `POST /v1/events/validate`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidationReply {
    /// The invalid lines, in order.
    pub invalid_lines: Vec<InvalidLine>,
}

/// A line that `POST /v1/events` would reject.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InvalidLine {
    /// The line's number, counted from 1, blank lines included.
    pub line: usize,
    /// What is wrong.
    pub reason: String,
}

/// The reply to `GET /v1/producers/{name}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProducerReply {
    /// The sequence of the producer's next batch; 0 for an unknown producer.
    pub next_sequence: u64,
    /// The most recently saved cursor.
    pub cursor: Option<String>,
    /// The `generation` parameter of the producer's batches. It is absent, which means 0, until the
    /// name is deleted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// The reply to `POST /v1/producers`, and an entry of a [`ProducerList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedProducer {
    /// The producer's name.
    pub name: String,
    /// The producer's position.
    #[serde(flatten)]
    pub position: ProducerReply,
}

/// The reply to `GET /v1/producers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProducerList {
    /// The producers, in order of name.
    pub producers: Vec<NamedProducer>,
    /// The `after` parameter of the next page, or null on the last page.
    pub next_after: Option<String>,
}

/// The reply to `GET /v1/producer-fence` and `GET /v1/command-fence`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FenceReply {
    /// The opaque `fence` parameter of a deletion or a command.
    pub fence: String,
}

/// The reply to `GET /v1/log`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEpochs {
    /// No batch that was acknowledged before the request has a later epoch.
    pub open_epoch: Epoch,
    /// The number of epochs that every partition has sealed. No later batch is saved in them.
    pub sealed_epoch_count: u64,
}

/// The reply to `POST /v1/epochs/seal`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealReply {
    /// The epoch that was sealed.
    pub epoch: Epoch,
}

/// One line of the reply to `GET /v1/events`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedEvent {
    /// The epoch.
    pub epoch: Epoch,
    /// The log partition.
    pub partition: u32,
    /// The number of events that precede this one in its partition.
    pub offset: u64,
    /// The event.
    #[serde(flatten)]
    pub event: Event,
}

/// The header of each batch in the reply to `GET /v1/events?format=batches`.
///
/// The encoded batch follows its header. A header with `byte_count` 0 ends the reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedBatchHeader {
    /// The epoch.
    pub epoch: Epoch,
    /// The log partition.
    pub partition: u32,
    /// The number of events that precede the batch in its partition.
    pub offset: u64,
    /// The length of the encoded batch.
    pub byte_count: u32,
}

impl SavedBatchHeader {
    /// The length of an encoded header.
    pub const ENCODED_BYTES: usize = 24;

    /// Returns `epoch`, `offset`, `partition` and `byte_count` as little-endian integers.
    pub fn encode(&self) -> [u8; Self::ENCODED_BYTES] {
        let last_word = u64::from(self.partition) | u64::from(self.byte_count) << 32;
        let words = [self.epoch, self.offset, last_word].map(u64::to_le_bytes);
        std::array::from_fn(|index| words.as_flattened()[index])
    }

    /// Decodes the result of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8; Self::ENCODED_BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        let [epoch, offset, last_word] =
            std::array::from_fn(|index| u64::from_le_bytes(words[index]));
        Self {
            epoch,
            partition: last_word as u32,
            offset,
            byte_count: (last_word >> 32) as u32,
        }
    }
}
