//! The replicated state of a partition.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::admission::count_charged_bytes;
use super::epoch_sizes::push_epoch_size;
use super::producers::{BatchFingerprint, ProducerTable};
use super::record::{BatchHeader, BatchIdentity, Header};
use super::saved_parts::SavedParts;
use super::{
    AppendRequest, ArchiveChain, BatchKind, LogError, ObjectId, ProducerSelection, Receipt,
    RequestOrigin,
};
use crate::codec::{decode_prefix, encode, encode_into};
use crate::{Epoch, NodeId, StateMachine};

/// The process runs per node whose anonymous batches are recognized.
const RETAINED_SESSION_COUNT: usize = 4;

/// The open epoch, the next offset and the deduplication tables of a partition.
///
/// The skipped fields and the producers' generations are suffixes of the encoding, which earlier
/// releases lack in part. `archive_replacement` comes last, and only if it is set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartitionState {
    open_epoch: Epoch,
    next_offset: u64,
    last_sealed_at: u64,
    producers: ProducerTable,
    /// Oldest first.
    sessions: BTreeMap<NodeId, VecDeque<Session>>,
    /// The charged bytes of the non-empty stream epochs, oldest first.
    epoch_sizes: VecDeque<(Epoch, u64)>,
    archive_head: Option<ObjectId>,
    /// Whether the open epoch has its final batch.
    #[serde(skip)]
    is_seal_due: bool,
    #[serde(skip)]
    pub(super) saved_parts: SavedParts,
    #[serde(skip)]
    archive_replacement: Option<ObjectId>,
}

/// A [`Receipt`] without its partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BatchPosition {
    pub epoch: Epoch,
    offset: u64,
    event_count: u32,
}

impl BatchPosition {
    pub fn into_receipt(self, partition: usize) -> Receipt {
        Receipt {
            epoch: self.epoch,
            partition,
            offset: self.offset,
            event_count: self.event_count,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Session {
    id: u64,
    first_pending_number: u64,
    /// The saved batches that the session may still retry, by request number.
    batches: BTreeMap<u64, BatchPosition>,
}

impl PartitionState {
    /// Returns the epoch that new batches go to. All earlier ones are sealed.
    pub fn open_epoch(&self) -> Epoch {
        self.open_epoch
    }

    /// Returns whether the partition has ever saved an event.
    pub fn has_input(&self) -> bool {
        self.next_offset > 0
    }

    pub(super) fn is_seal_due(&self) -> bool {
        self.is_seal_due
    }

    pub(super) fn next_offset(&self) -> u64 {
        self.next_offset
    }

    pub(super) fn last_sealed_at(&self) -> u64 {
        self.last_sealed_at
    }

    pub(super) fn producers(&self) -> &ProducerTable {
        &self.producers
    }

    pub(super) fn archive_head(&self) -> Option<ObjectId> {
        self.archive_head
    }

    pub(super) fn get_archive_chain(&self) -> Option<ArchiveChain> {
        self.archive_head.map(|head| ArchiveChain {
            head,
            replacement: self.archive_replacement,
        })
    }

    pub(super) fn without_archive(self) -> Self {
        Self {
            archive_head: None,
            archive_replacement: None,
            ..self
        }
    }

    /// Returns the charged bytes of the stream epochs from `epoch` on.
    pub fn count_bytes_from(&self, epoch: Epoch) -> u64 {
        let sizes = self.epoch_sizes.iter().rev();
        let sizes = sizes.take_while(|(size_epoch, _)| *size_epoch >= epoch);
        sizes.map(|(_, byte_count)| byte_count).sum()
    }

    /// Returns the identity of the batch of `request`, and its position if it is saved.
    pub(super) fn find_batch(
        &self,
        origin: RequestOrigin,
        request: &AppendRequest,
    ) -> Result<(BatchIdentity, Option<BatchPosition>), LogError> {
        let Some(producer) = &request.producer else {
            return Ok((
                BatchIdentity::Anonymous(origin),
                self.find_anonymous_batch(&origin)?,
            ));
        };
        self.producers
            .check_generation(&producer.name, request.generation)?;
        let fingerprint = BatchFingerprint::new(request, producer.cursor.as_deref());
        let identity = BatchIdentity::Producer {
            producer: producer.clone(),
            hash: fingerprint.hash,
            reserved: 0,
        };
        Ok((identity, self.producers.find_batch(producer, &fingerprint)?))
    }

    fn find_anonymous_batch(
        &self,
        origin: &RequestOrigin,
    ) -> Result<Option<BatchPosition>, LogError> {
        let mut sessions = self.sessions.get(&origin.node).into_iter().flatten();
        match sessions.find(|session| session.id == origin.session) {
            Some(session) if origin.number < session.first_pending_number => {
                let message = format!("request {} has already timed out", origin.number);
                Err(LogError::OutcomeUnknown(message))
            }
            session => Ok(session.and_then(|session| session.batches.get(&origin.number).copied())),
        }
    }

    /// Applies the record with `header` and `payload`.
    pub(super) fn apply_record(&mut self, header: Header, payload: &[u8]) {
        assert_eq!(
            header.epoch(),
            self.open_epoch,
            "a record's epoch must be the open_epoch"
        );
        self.is_seal_due |= matches!(header, Header::FinalBatch(_));
        match header {
            Header::Seal(seal) => {
                self.is_seal_due = false;
                self.open_epoch += 1;
                self.last_sealed_at = seal.sealed_at;
            }
            Header::Archived { object, .. } => self.archive_head = Some(object),
            Header::ArchiveErased { object, .. } => self.archive_replacement = Some(object),
            // These two must leave no trace, because another replica may have applied them before
            // its upgrade.
            Header::ProducerDeleted { name, .. } => {
                self.producers
                    .remove_producers(&ProducerSelection::Name(name), 0);
            }
            Header::ProducersDeleted { prefix, .. } => {
                self.producers
                    .remove_producers(&ProducerSelection::Prefix(prefix), 0);
            }
            Header::GenerationsDeleted {
                selection,
                last_generation,
                ..
            } => self
                .producers
                .delete_generations(&selection, last_generation),
            Header::ProducerRegistered { name, .. } => self.producers.register(name),
            Header::Batch(batch) | Header::FinalBatch(batch) => {
                self.apply_batch(BatchKind::Events, batch, payload)
            }
            Header::AuxiliaryBatch(kind, batch) => self.apply_batch(kind, batch, payload),
        }
    }

    fn apply_batch(&mut self, kind: BatchKind, batch: BatchHeader, payload: &[u8]) {
        let BatchHeader {
            epoch,
            offset,
            event_count,
            source,
        } = batch;
        assert_eq!(
            offset, self.next_offset,
            "a batch's offset must be the next_offset"
        );
        self.next_offset += u64::from(event_count);
        self.record_size(count_charged_bytes(payload.len(), event_count));
        let position = BatchPosition {
            epoch,
            offset,
            event_count,
        };
        self.saved_parts.record_batch(kind, payload, position);
        self.record_source(source, position);
    }

    fn record_size(&mut self, byte_count: u64) {
        match self.epoch_sizes.back_mut() {
            _ if self.open_epoch == 0 => {}
            Some((epoch, size)) if *epoch == self.open_epoch => *size += byte_count,
            _ => push_epoch_size(&mut self.epoch_sizes, (self.open_epoch, byte_count)),
        }
    }

    fn record_source(&mut self, source: BatchIdentity, position: BatchPosition) {
        match source {
            BatchIdentity::Producer { producer, hash, .. } => {
                (self.producers).record_batch(producer, position, hash)
            }
            BatchIdentity::Anonymous(origin) => {
                let sessions = self.sessions.entry(origin.node).or_default();
                let index = sessions
                    .iter()
                    .position(|session| session.id == origin.session);
                let mut session = index
                    .and_then(|index| sessions.remove(index))
                    .unwrap_or_default();
                session.id = origin.session;
                session.first_pending_number = session
                    .first_pending_number
                    .max(origin.first_pending_number);
                session.batches = session.batches.split_off(&session.first_pending_number);
                session.batches.insert(origin.number, position);
                push_bounded(sessions, session, RETAINED_SESSION_COUNT);
            }
        }
    }
}

pub(super) fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(value);
}

impl StateMachine for PartitionState {
    type Output = ();

    fn apply(&mut self, _index: u64, command: &Bytes) -> io::Result<()> {
        let (header, payload) = Header::decode(command)?;
        self.apply_record(header, &payload);
        Ok(())
    }

    fn encode_state(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        encode_into(&mut bytes, &(self.is_seal_due, &self.saved_parts));
        encode_into(&mut bytes, &self.producers.export_generations());
        if self.archive_replacement.is_some() {
            encode_into(&mut bytes, &self.archive_replacement);
        }
        bytes
    }

    fn decode_state(bytes: &[u8]) -> io::Result<Self> {
        let (mut state, mut suffix): (Self, _) = decode_prefix(bytes)?;
        state.is_seal_due = decode_optional_field(&mut suffix)?;
        state.saved_parts = decode_optional_field(&mut suffix)?;
        state
            .producers
            .import_generations(decode_optional_field(&mut suffix)?);
        state.archive_replacement = decode_optional_field(&mut suffix)?;
        Ok(state)
    }
}

/// Consumes a value from the start of `suffix`, or returns the default if `suffix` is empty.
fn decode_optional_field<T: Default + DeserializeOwned>(suffix: &mut &[u8]) -> io::Result<T> {
    let mut value = T::default();
    if !suffix.is_empty() {
        (value, *suffix) = decode_prefix(suffix)?;
    }
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn due_seal_survives_encoding() {
        for is_seal_due in [false, true] {
            let state = PartitionState {
                is_seal_due,
                ..PartitionState::default()
            };
            let decoded = PartitionState::decode_state(&state.encode_state()).unwrap();
            assert_eq!(decoded.is_seal_due, is_seal_due);
        }
    }
}
