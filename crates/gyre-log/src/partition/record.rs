//! The commands in a partition's Raft log.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    ObjectId, ProducerSelection, ProducerSequence, RequestOrigin, SavedBatch, SavedRecord, Seal,
};
use crate::Epoch;
use crate::codec::{decode_prefix, encode_into};

/// The start of a command. The rest is a batch's payload, which is read without copying.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Header {
    Batch(BatchHeader),
    Seal(Seal),
    /// The records up to the end of `object` are in the archive.
    Archived {
        epoch: Epoch,
        object: ObjectId,
    },
    /// Deletes the producer `name`. Only releases up to 0.3.0 wrote it.
    ProducerDeleted {
        epoch: Epoch,
        name: String,
    },
    /// Deletes the producers whose names start with `prefix`. Only releases up to 0.3.0 wrote it.
    ProducersDeleted {
        epoch: Epoch,
        prefix: String,
    },
    /// Adds the producer `name`, which may evict a temporary one.
    ProducerRegistered {
        epoch: Epoch,
        name: String,
    },
    /// A batch with a `seal_epoch`. Whichever leader finds it without its seal appends that next.
    FinalBatch(BatchHeader),
    /// Deletes the producers of `selection` that were created in `last_generation` or before.
    GenerationsDeleted {
        epoch: Epoch,
        selection: ProducerSelection,
        last_generation: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BatchHeader {
    pub epoch: Epoch,
    pub offset: u64,
    pub event_count: u32,
    pub source: BatchIdentity,
}

/// What a retry of a batch is recognized by.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum BatchIdentity {
    Producer {
        producer: ProducerSequence,
        /// See [`super::producers::BatchFingerprint`].
        hash: u64,
        /// Release 0.1.0 stored a time here. It is written as 0.
        reserved: u32,
    },
    Anonymous(RequestOrigin),
}

impl Header {
    pub fn encode(&self, payload: &[u8]) -> Bytes {
        let header_length = postcard::serialized_size(self).unwrap_or(0);
        let mut buffer = Vec::with_capacity(header_length + payload.len());
        encode_into(&mut buffer, self);
        buffer.extend_from_slice(payload);
        buffer.into()
    }

    /// Returns the header and the payload of `command`.
    pub fn decode(command: &Bytes) -> io::Result<(Self, Bytes)> {
        let (header, payload) = decode_prefix(command)?;
        Ok((header, command.slice_ref(payload)))
    }

    pub fn epoch(&self) -> Epoch {
        match self {
            Self::Batch(BatchHeader { epoch, .. })
            | Self::FinalBatch(BatchHeader { epoch, .. })
            | Self::Seal(Seal { epoch, .. })
            | Self::Archived { epoch, .. }
            | Self::ProducerDeleted { epoch, .. }
            | Self::ProducersDeleted { epoch, .. }
            | Self::GenerationsDeleted { epoch, .. }
            | Self::ProducerRegistered { epoch, .. } => *epoch,
        }
    }

    pub fn into_saved_record(self, payload: Bytes) -> Option<SavedRecord> {
        match self {
            Self::Batch(batch) | Self::FinalBatch(batch) => Some(SavedRecord::Batch(SavedBatch {
                epoch: batch.epoch,
                offset: batch.offset,
                event_count: batch.event_count,
                payload,
            })),
            Self::Seal(seal) => Some(SavedRecord::Seal(seal)),
            Self::Archived { .. }
            | Self::ProducerDeleted { .. }
            | Self::ProducersDeleted { .. }
            | Self::GenerationsDeleted { .. }
            | Self::ProducerRegistered { .. } => None,
        }
    }
}
