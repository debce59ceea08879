//! The commands in a partition's Raft log.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    BatchKind, ObjectId, ProducerSelection, ProducerSequence, RequestOrigin, SNAPSHOT_PART_PREFIX,
    SavedBatch, SavedRecord, Seal,
};
use crate::Epoch;
use crate::codec::{decode_prefix, encode_into};

/// The start of a command. The rest is a batch's payload, which is read without copying.
///
/// Variants are stored by index, so a new one goes last.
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
    /// A batch of another kind than [`BatchKind::Events`].
    AuxiliaryBatch(BatchKind, BatchHeader),
    /// `object` holds all retained records up to its end, so the other objects with those may be deleted.
    ArchiveErased {
        epoch: Epoch,
        object: ObjectId,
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

/// Recognizes the `payload` of an auxiliary batch that a release up to 0.3.0 stored as one without events.
fn infer_legacy_kind(payload: &[u8]) -> Option<BatchKind> {
    /// An empty event batch of the social job, and the version of its seed hint.
    const SEED_HINT_PREFIX: &[u8] = b"\x01\0\0\0\0\0\0\0\0\0\0\0\0\x01";
    if payload.starts_with(SNAPSHOT_PART_PREFIX) {
        Some(BatchKind::SnapshotPart)
    } else {
        payload
            .starts_with(SEED_HINT_PREFIX)
            .then_some(BatchKind::Hint)
    }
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
        let header = match header {
            Self::Batch(batch) if batch.event_count == 0 => match infer_legacy_kind(payload) {
                Some(kind) => Self::AuxiliaryBatch(kind, batch),
                None => Self::Batch(batch),
            },
            header => header,
        };
        Ok((header, command.slice_ref(payload)))
    }

    pub fn epoch(&self) -> Epoch {
        match self {
            Self::Batch(BatchHeader { epoch, .. })
            | Self::FinalBatch(BatchHeader { epoch, .. })
            | Self::AuxiliaryBatch(_, BatchHeader { epoch, .. })
            | Self::Seal(Seal { epoch, .. })
            | Self::Archived { epoch, .. }
            | Self::ArchiveErased { epoch, .. }
            | Self::ProducerDeleted { epoch, .. }
            | Self::ProducersDeleted { epoch, .. }
            | Self::GenerationsDeleted { epoch, .. }
            | Self::ProducerRegistered { epoch, .. } => *epoch,
        }
    }

    pub fn into_saved_record(self, payload: Bytes) -> Option<SavedRecord> {
        let create_record = |kind, batch: BatchHeader| {
            SavedRecord::Batch(SavedBatch {
                epoch: batch.epoch,
                offset: batch.offset,
                kind,
                event_count: batch.event_count,
                payload,
            })
        };
        match self {
            Self::Batch(batch) | Self::FinalBatch(batch) => {
                Some(create_record(BatchKind::Events, batch))
            }
            Self::AuxiliaryBatch(kind, batch) => Some(create_record(kind, batch)),
            Self::Seal(seal) => Some(SavedRecord::Seal(seal)),
            Self::Archived { .. }
            | Self::ArchiveErased { .. }
            | Self::ProducerDeleted { .. }
            | Self::ProducersDeleted { .. }
            | Self::GenerationsDeleted { .. }
            | Self::ProducerRegistered { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_release_0_3_get_their_kind() {
        let empty_batch = [&[1][..], &[0; 12]].concat();
        let seed_hint = [&empty_batch[..], &[1, 1, 7, 1, 9]].concat();
        for (event_count, payload, expected_kind) in [
            (0, &b"gyre-snapshot\x02"[..], BatchKind::SnapshotPart),
            (0, &seed_hint, BatchKind::Hint),
            (0, &empty_batch, BatchKind::Events),
            (0, &[], BatchKind::Events),
            (1, b"gyre-snapshot\x02", BatchKind::Events),
        ] {
            // The variant, `epoch`, `offset`, `event_count`, and the first batch of the producer "p".
            let header = [0, 5, 9, event_count, 0, 1, b'p', 0, 0, 0, 0];
            let (header, body) = Header::decode(&[&header, payload].concat().into()).unwrap();
            let Some(SavedRecord::Batch(batch)) = header.into_saved_record(body) else {
                panic!("expected a batch");
            };
            assert_eq!((batch.kind, &batch.payload[..]), (expected_kind, payload));
        }
    }
}
