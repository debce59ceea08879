//! The table by which a partition recognizes the retries of named producers.
//!
//! A batch with sequence 0 creates a permanent producer. If the table dropped one, a retry of that
//! batch would be saved again, so only an operator deletes them. A temporary producer is created
//! only by registration, under a name that is never reused, so evicting it is safe: all its later
//! batches are rejected.

mod deletions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::deletions::ProducerSelection;
use self::deletions::{Deletions, Generation};
use super::state::{BatchPosition, push_bounded};
use super::{AppendRequest, LogError, ProducerSequence, ProducerStatus};
use crate::codec::encode;

/// The start of the name of every temporary producer.
pub const TEMPORARY_PRODUCER_PREFIX: &str = "gyre-temporary-";
/// The most producers in one page of a listing.
pub const PRODUCER_PAGE_LENGTH: usize = 1000;
/// The producers of each kind per partition. See [`super::MAX_PRODUCER_TABLE_BYTES`].
const MAX_PRODUCER_COUNT: usize = 20_000;
/// The batches per producer whose retries get the original receipt.
const RETAINED_RECEIPT_COUNT: usize = 64;

/// Selects one page of producers, in order of name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerRange {
    /// The start of the names.
    pub prefix: String,
    /// The last name of the previous page, or an empty string.
    pub after: String,
}

/// What distinguishes a batch from the others with its producer and sequence.
pub(super) struct BatchFingerprint {
    /// The hash of the payload and the cursor. A `writer_id` is XORed into its lower half.
    pub hash: u64,
    /// The hash without the cursor, which releases up to 0.3.0 stored.
    legacy_hash: u64,
    matches_any_writer: bool,
}

impl BatchFingerprint {
    pub fn new(request: &AppendRequest, cursor: Option<&str>) -> Self {
        let payload_hash = xxh3_64(&request.payload);
        let writer_id = request.writer_id.map_or(0, |id| u64::from(id.get()));
        Self {
            hash: xxh3_64(&encode(&(payload_hash, cursor))) ^ writer_id,
            legacy_hash: payload_hash ^ writer_id,
            matches_any_writer: request.matches_any_writer,
        }
    }

    fn matches_hash(&self, saved_hash: u64) -> bool {
        let ignored_bit_count = if self.matches_any_writer {
            u32::BITS
        } else {
            0
        };
        ([self.hash, self.legacy_hash].iter())
            .any(|hash| (hash ^ saved_hash) >> ignored_bit_count == 0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Producer {
    next_sequence: u64,
    cursor: Option<String>,
    /// Orders temporary producers by their last use. It has no meaning for permanent ones.
    use_number: u64,
    /// The position and [`BatchFingerprint::hash`] of the latest batches, oldest first.
    batches: VecDeque<(BatchPosition, u64)>,
    #[serde(skip)]
    generation: Generation,
}

impl Producer {
    fn new(generation: Generation) -> Self {
        Self {
            generation,
            ..Self::default()
        }
    }

    fn get_status(&self) -> ProducerStatus {
        ProducerStatus {
            next_sequence: self.next_sequence,
            cursor: self.cursor.clone(),
            generation: self.generation.get_batch_generation(),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<String, Producer>")]
pub(super) struct ProducerTable {
    producers: BTreeMap<String, Producer>,
    /// The `use_number` and name of each temporary producer.
    #[serde(skip)]
    eviction_order: BTreeSet<(u64, String)>,
    #[serde(skip)]
    deletions: Deletions,
}

impl From<BTreeMap<String, Producer>> for ProducerTable {
    fn from(producers: BTreeMap<String, Producer>) -> Self {
        let eviction_order = (producers.iter())
            .filter(|(name, _)| is_temporary(name))
            .map(|(name, producer)| (producer.use_number, name.clone()))
            .collect();
        Self {
            producers,
            eviction_order,
            deletions: Deletions::default(),
        }
    }
}

impl ProducerTable {
    /// Returns the status of the producer `name`, or else the one that it would be created with.
    pub fn get_status(&self, name: &str) -> ProducerStatus {
        match self.producers.get(name) {
            Some(producer) => producer.get_status(),
            None => Producer::new(self.get_generation(name)).get_status(),
        }
    }

    pub fn list_page(&self, range: &ProducerRange) -> BTreeMap<String, ProducerStatus> {
        let start = match range.after < range.prefix {
            true => Bound::Included(range.prefix.as_str()),
            false => Bound::Excluded(range.after.as_str()),
        };
        (self.producers.range::<str, _>((start, Bound::Unbounded)))
            .take_while(|(name, _)| name.starts_with(&range.prefix))
            .take(PRODUCER_PAGE_LENGTH)
            .map(|(name, producer)| (name.clone(), producer.get_status()))
            .collect()
    }

    /// Fails if the producer `name` is new and the table is full.
    pub fn check_capacity(&self, name: &str) -> Result<(), LogError> {
        let producer_count = self.producers.len() - self.eviction_order.len();
        let is_below_limit = producer_count < MAX_PRODUCER_COUNT || is_temporary(name);
        if is_below_limit || self.producers.contains_key(name) {
            return Ok(());
        }
        Err(LogError::TooManyProducers {
            name: name.to_owned(),
            producer_count,
        })
    }

    /// Returns the position of `batch` if it is saved, and `None` if it is the next one.
    pub fn find_batch(
        &self,
        batch: &ProducerSequence,
        fingerprint: &BatchFingerprint,
    ) -> Result<Option<BatchPosition>, LogError> {
        let (producer, sequence) = (self.producers.get(&batch.name), batch.sequence);
        if producer.is_none() && is_temporary(&batch.name) {
            let name = batch.name.clone();
            return Err(LogError::ProducerExpired { name });
        }
        let next_sequence = producer.map_or(0, |producer| producer.next_sequence);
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
            Some(&(position, hash)) if fingerprint.matches_hash(hash) => Ok(Some(position)),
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

    /// Adds the producer `name` if it is new, and marks it as the most recently used.
    pub fn register(&mut self, name: String) {
        self.use_producer(name);
        if self.eviction_order.len() > MAX_PRODUCER_COUNT
            && let Some((_, name)) = self.eviction_order.pop_first()
        {
            self.producers.remove(&name);
        }
    }

    pub fn record_batch(&mut self, batch: ProducerSequence, position: BatchPosition, hash: u64) {
        let producer = self.use_producer(batch.name);
        producer.next_sequence = batch.sequence + 1;
        producer.cursor = batch.cursor.or(producer.cursor.take());
        push_bounded(
            &mut producer.batches,
            (position, hash),
            RETAINED_RECEIPT_COUNT,
        );
    }

    fn use_producer(&mut self, name: String) -> &mut Producer {
        let create_producer = |name: &String| Producer::new(self.deletions.assign_generation(name));
        if !is_temporary(&name) {
            return self
                .producers
                .entry(name)
                .or_insert_with_key(create_producer);
        }
        let use_number = (self.eviction_order.last()).map_or(0, |(number, _)| number + 1);
        let producer = self
            .producers
            .entry(name.clone())
            .or_insert_with_key(create_producer);
        let previous_key = (producer.use_number, name);
        self.eviction_order.remove(&previous_key);
        self.eviction_order.insert((use_number, previous_key.1));
        producer.use_number = use_number;
        producer
    }
}

fn is_temporary(name: &str) -> bool {
    name.starts_with(TEMPORARY_PRODUCER_PREFIX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::decode;
    use crate::partition::{MAX_CURSOR_LENGTH, MAX_PRODUCER_NAME_LENGTH, MAX_PRODUCER_TABLE_BYTES};

    #[test]
    fn full_table_stays_within_its_declared_size() {
        let mut table = ProducerTable::default();
        let position = decode(&encode(&(u64::MAX, u64::MAX, u32::MAX))).unwrap();
        for _ in 0..2 * RETAINED_RECEIPT_COUNT {
            let batch = ProducerSequence {
                name: "n".repeat(MAX_PRODUCER_NAME_LENGTH),
                sequence: u64::MAX - 1,
                cursor: Some("c".repeat(MAX_CURSOR_LENGTH)),
            };
            table.record_batch(batch, position, u64::MAX);
        }
        (table.producers.values_mut()).for_each(|producer| producer.use_number = u64::MAX);
        let (generation_bytes, filter_bytes) = (encode(&(u64::MAX, true)).len(), 2 << 20);
        let byte_count =
            (encode(&table).len() + generation_bytes) * 2 * MAX_PRODUCER_COUNT + filter_bytes;
        assert!(byte_count <= MAX_PRODUCER_TABLE_BYTES, "{byte_count}");
    }
}
