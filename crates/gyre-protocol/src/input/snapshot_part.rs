//! The batches that hold a snapshot of the input in the log.
//!
//! A part is a batch of [`BatchKind::SnapshotPart`]. Its integers are big-endian:
//!
//! ```text
//! SNAPSHOT_PART_PREFIX, version: u8, snapshot id: u64, shard: u32, index: u32, the job's payload
//! ```

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{BatchKind, PartSelection, SNAPSHOT_PART_PREFIX, SavedBatch};
use crate::control::InputSnapshot;

const FORMAT_VERSION: u8 = 2;

/// The bytes of a part's shard and index.
const PART_NUMBER_BYTES: usize = 8;

/// Encodes the job's `payload` as part `index` of `shard` in the snapshot `snapshot_id`.
pub fn encode_snapshot_part(snapshot_id: u64, shard: u32, index: u32, payload: &[u8]) -> Bytes {
    let (id, number) = (
        snapshot_id.to_be_bytes(),
        [shard, index].map(u32::to_be_bytes),
    );
    let fields = [
        SNAPSHOT_PART_PREFIX,
        &[FORMAT_VERSION],
        &id,
        number.as_flattened(),
        payload,
    ];
    fields.concat().into()
}

/// Selects the parts of one snapshot, each once, from the batches of one partition.
pub struct SnapshotPartDecoder {
    selection: PartSelection,
    /// The parts that the partition has committed, once its leader has counted them.
    expected_count: Option<usize>,
    part_numbers: BTreeSet<[u8; PART_NUMBER_BYTES]>,
}

impl SnapshotPartDecoder {
    /// Creates a decoder for the parts of `snapshot`.
    pub fn new(snapshot: &InputSnapshot) -> Self {
        Self {
            selection: PartSelection {
                snapshot_id: snapshot.id,
                epochs: snapshot.get_part_epochs(),
            },
            expected_count: None,
            part_numbers: BTreeSet::new(),
        }
    }

    /// Returns the parts that the leader has to count for [`Self::set_expected_count`], unless it has.
    pub fn get_uncounted_parts(&self) -> Option<PartSelection> {
        (self.expected_count.is_none()).then(|| self.selection.clone())
    }

    /// Records that the partition has committed `part_count` parts.
    pub fn set_expected_count(&mut self, part_count: usize) {
        self.expected_count = Some(part_count);
    }

    /// Ends the snapshot after the last batch of its epochs.
    ///
    /// # Errors
    ///
    /// Returns a message if a committed part has not been decoded.
    ///
    /// # Panics
    ///
    /// Panics unless [`Self::set_expected_count`] has been called.
    pub fn verify_completeness(&self) -> Result<(), String> {
        let expected_count = self.expected_count.expect("expected_count must be set");
        let (count, epochs) = (self.part_numbers.len(), &self.selection.epochs);
        if count < expected_count {
            return Err(format!(
                "the input snapshot is incomplete: the epochs {epochs:?} of a partition have {count} \
                 of its {expected_count} parts"
            ));
        }
        Ok(())
    }

    /// Returns the job's payload in `batch`, if that is a part of the snapshot and no duplicate.
    ///
    /// # Errors
    ///
    /// Returns a message if the part has an unknown format version.
    pub fn decode_part(&mut self, batch: &SavedBatch) -> Result<Option<Bytes>, String> {
        let part = (batch.payload.strip_prefix(SNAPSHOT_PART_PREFIX))
            .filter(|_| batch.kind == BatchKind::SnapshotPart);
        let Some([version, rest @ ..]) = part else {
            return Ok(None);
        };
        let rest = rest.strip_prefix(&self.selection.snapshot_id.to_be_bytes());
        if rest.is_some() && *version != FORMAT_VERSION {
            return Err(format!(
                "the input snapshot has format version {version}, but this release reads version {FORMAT_VERSION}"
            ));
        }
        Ok((rest.and_then(<[u8]>::split_first_chunk))
            .filter(|(number, _)| self.part_numbers.insert(**number))
            .map(|(_, payload)| batch.payload.slice_ref(payload)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_decoder(id: u64) -> SnapshotPartDecoder {
        SnapshotPartDecoder::new(&InputSnapshot {
            id,
            ..InputSnapshot::default()
        })
    }

    fn create_batch(payload: Bytes) -> SavedBatch {
        SavedBatch {
            epoch: 0,
            offset: 0,
            kind: BatchKind::SnapshotPart,
            event_count: 0,
            payload,
        }
    }

    #[test]
    fn duplicates_and_parts_of_other_snapshots_are_skipped() {
        let mut decoder = create_decoder(7);
        let parts = [(7, 0, "a"), (8, 1, "b"), (7, 0, "a"), (7, 1, "c")];
        let payloads = parts.iter().filter_map(|&(id, index, payload)| {
            let part = encode_snapshot_part(id, 0, index, payload.as_bytes());
            decoder.decode_part(&create_batch(part)).unwrap()
        });
        assert_eq!(Vec::from_iter(payloads), ["a", "c"]);
    }

    #[test]
    fn unknown_version_fails_only_the_snapshot_of_the_part() {
        let mut part = encode_snapshot_part(7, 0, 0, &[]).to_vec();
        part[SNAPSHOT_PART_PREFIX.len()] = 99;
        let batch = create_batch(part.into());
        let decode_part = |snapshot_id| create_decoder(snapshot_id).decode_part(&batch);
        let message = decode_part(7).unwrap_err().to_string();
        assert!(message.contains("format version 99"), "{message}");
        assert_eq!(decode_part(8), Ok(None));
    }
}
