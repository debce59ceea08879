//! The replicated state of a partition.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::{Header, Source};
use super::{LogError, ObjectId, ProducerStatus, Receipt, RequestOrigin};
use crate::{Epoch, NodeId, StateMachine};

/// The batches per producer whose retries get the original receipt.
const RETAINED_RECEIPT_COUNT: usize = 64;
/// The process runs per node whose anonymous batches are recognized.
const RETAINED_SESSION_COUNT: usize = 4;
/// The non-empty epochs whose sizes are known to admission control.
const RETAINED_EPOCH_SIZE_COUNT: usize = 256;

/// The idle minutes after which a full partition may forget a producer without a cursor.
const MIN_IDLE_MINUTES: u32 = 60;
/// The same for a producer with a cursor, which may be expected to resume much later.
const MIN_IDLE_MINUTES_WITH_CURSOR: u32 = 30 * 24 * 60;

/// The open epoch, the next offset and the deduplication tables of a partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartitionState {
    open_epoch: Epoch,
    next_offset: u64,
    last_sealed_at: u64,
    producers: BTreeMap<String, Producer>,
    /// Oldest first.
    sessions: BTreeMap<NodeId, VecDeque<Session>>,
    /// The payload bytes of the latest non-empty stream epochs, oldest first.
    epoch_sizes: VecDeque<(Epoch, u64)>,
    archive_head: Option<ObjectId>,
}

/// A [`Receipt`] without its partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BatchPosition {
    epoch: Epoch,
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
struct Producer {
    status: ProducerStatus,
    /// When the last batch was saved, in minutes since the Unix epoch.
    saved_at_minute: u32,
    /// The position and payload hash of the latest batches, oldest first.
    batches: VecDeque<(BatchPosition, u64)>,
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

    pub(super) fn next_offset(&self) -> u64 {
        self.next_offset
    }

    pub(super) fn last_sealed_at(&self) -> u64 {
        self.last_sealed_at
    }

    pub(super) fn count_producers(&self) -> usize {
        self.producers.len()
    }

    pub(super) fn archive_head(&self) -> Option<ObjectId> {
        self.archive_head
    }

    /// Returns the name of the producer whose idle time passed its limit first, if any has.
    pub(super) fn find_expired_producer(&self, current_minute: u32) -> Option<&str> {
        let expiries = self.producers.iter().map(|(name, producer)| {
            let idle_minutes = match producer.status.cursor {
                Some(_) => MIN_IDLE_MINUTES_WITH_CURSOR,
                None => MIN_IDLE_MINUTES,
            };
            (producer.saved_at_minute.saturating_add(idle_minutes), name)
        });
        let (expiry_minute, name) = expiries.min()?;
        (expiry_minute < current_minute).then_some(name)
    }

    pub(super) fn get_producer_status(&self, name: &str) -> ProducerStatus {
        let producer = self.producers.get(name);
        producer.map_or_else(ProducerStatus::default, |producer| producer.status.clone())
    }

    /// Returns the payload bytes of the stream epochs from `epoch` on.
    pub fn count_bytes_from(&self, epoch: Epoch) -> u64 {
        let sizes = self.epoch_sizes.iter().rev();
        let sizes = sizes.take_while(|(size_epoch, _)| *size_epoch >= epoch);
        sizes.map(|(_, byte_count)| byte_count).sum()
    }

    /// Returns the position of the batch from `source` if it is saved, and `None` if it is new.
    pub(super) fn find_batch(&self, source: &Source) -> Result<Option<BatchPosition>, LogError> {
        match source {
            Source::Producer {
                producer,
                payload_hash,
                ..
            } => self.find_producer_batch(&producer.name, producer.sequence, *payload_hash),
            Source::Anonymous(origin) => self.find_anonymous_batch(origin),
        }
    }

    fn find_producer_batch(
        &self,
        name: &str,
        sequence: u64,
        payload_hash: u64,
    ) -> Result<Option<BatchPosition>, LogError> {
        let producer = self.producers.get(name);
        let next_sequence = producer.map_or(0, |producer| producer.status.next_sequence);
        if sequence == next_sequence {
            return Ok(None);
        }
        let Some(producer) = producer.filter(|_| sequence < next_sequence) else {
            return Err(LogError::SequenceGap {
                sequence,
                next_sequence,
            });
        };
        let age = (next_sequence - 1 - sequence) as usize;
        match producer.batches.iter().nth_back(age) {
            Some(&(position, hash)) if hash == payload_hash => Ok(Some(position)),
            Some(_) => Err(LogError::SequenceReused {
                sequence,
                next_sequence,
            }),
            None => Err(LogError::SequenceExpired {
                sequence,
                next_sequence,
            }),
        }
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

    /// Applies a record whose payload has `payload_length` bytes.
    pub(super) fn apply_record(&mut self, header: Header, payload_length: usize) {
        assert_eq!(
            header.epoch(),
            self.open_epoch,
            "a record's epoch must be the open_epoch"
        );
        match header {
            Header::Seal(seal) => {
                self.open_epoch += 1;
                self.last_sealed_at = seal.sealed_at;
            }
            Header::Archived { object, .. } => self.archive_head = Some(object),
            Header::ProducerExpired { name, .. } => drop(self.producers.remove(&name)),
            Header::Batch {
                epoch,
                offset,
                event_count,
                source,
            } => {
                assert_eq!(
                    offset, self.next_offset,
                    "a batch's offset must be the next_offset"
                );
                self.next_offset += u64::from(event_count);
                self.record_size(payload_length as u64);
                let position = BatchPosition {
                    epoch,
                    offset,
                    event_count,
                };
                self.record_source(source, position);
            }
        }
    }

    fn record_size(&mut self, byte_count: u64) {
        match self.epoch_sizes.back_mut() {
            _ if self.open_epoch == 0 => {}
            Some((epoch, size)) if *epoch == self.open_epoch => *size += byte_count,
            _ => {
                let size = (self.open_epoch, byte_count);
                push_bounded(&mut self.epoch_sizes, size, RETAINED_EPOCH_SIZE_COUNT);
            }
        }
    }

    fn record_source(&mut self, source: Source, position: BatchPosition) {
        match source {
            Source::Producer {
                producer,
                payload_hash,
                saved_at_minute,
            } => {
                let entry = self.producers.entry(producer.name).or_default();
                entry.saved_at_minute = saved_at_minute;
                let Producer {
                    status, batches, ..
                } = entry;
                status.next_sequence = producer.sequence + 1;
                status.cursor = producer.cursor.or(status.cursor.take());
                push_bounded(batches, (position, payload_hash), RETAINED_RECEIPT_COUNT);
            }
            Source::Anonymous(origin) => {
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

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(value);
}

impl StateMachine for PartitionState {
    type Output = ();

    fn apply(&mut self, _index: u64, command: &Bytes) -> io::Result<()> {
        let (header, payload) = Header::decode(command)?;
        self.apply_record(header, payload.len());
        Ok(())
    }
}
