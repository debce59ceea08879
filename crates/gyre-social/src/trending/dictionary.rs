//! The assignment of dense indexes to the topics that one worker owns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::num::NonZeroU32;

use foldhash::quality::RandomState;
use gyre_dataflow::growth::assert_array_length;
use gyre_dataflow::prefetch::prefetch_packed;
use gyre_dataflow::{DecodeError, Epoch, TableDelta, codec};
use gyre_model::fnv1a_64;
use hashbrown::HashMap;
use smallvec::SmallVec;

use super::topic::{Topic, TopicIndex};
use crate::state::ProbeTable;

/// The entries per allocation. Growth copies at most one chunk.
const CHUNK_LENGTH: usize = 1 << 12;

/// The number of lookups whose cache misses overlap.
const LOOKUP_BATCH_LENGTH: usize = 128;

#[derive(Clone)]
struct Entry {
    topic: Topic,
    /// The epoch of the topic's last mention.
    last_epoch: Epoch,
    /// The `fnv1a_64` of `topic`.
    digest_hash: u64,
}

/// An element of the hash table. It holds enough of the hash to be moved without reading the topic.
struct Slot {
    tag: NonZeroU32,
    index: TopicIndex,
}

impl Slot {
    fn get_hash(&self) -> u64 {
        u64::from(self.tag.get()) << u32::BITS
    }
}

#[inline]
fn get_tag(hash: u64) -> NonZeroU32 {
    NonZeroU32::new((hash >> u32::BITS) as u32).expect("hash_topic sets a bit of the tag")
}

/// The entries by index. A new entry gets the smallest free index, so a restore changes no later
/// assignment.
#[derive(Default)]
struct EntryArray {
    chunks: Vec<Vec<Option<Entry>>>,
    /// One more than the highest index in use.
    index_count: TopicIndex,
    free_indexes: BTreeSet<TopicIndex>,
}

impl EntryArray {
    #[inline]
    fn prefetch(&self, index: TopicIndex) {
        if let Some(chunk) = self.chunks.get(index as usize / CHUNK_LENGTH) {
            prefetch_packed(chunk, index as usize % CHUNK_LENGTH);
        }
    }

    #[inline]
    fn get(&self, index: TopicIndex) -> &Entry {
        let entry = &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH];
        entry.as_ref().expect("the topic index is assigned")
    }

    #[inline]
    fn get_cell(&mut self, index: TopicIndex) -> &mut Option<Entry> {
        &mut self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }

    fn get_free_index(&self) -> TopicIndex {
        *self.free_indexes.first().unwrap_or(&self.index_count)
    }

    fn insert(&mut self, index: TopicIndex, entry: Entry) {
        assert_array_length::<Entry>(index as usize);
        self.free_indexes.remove(&index);
        self.free_indexes.extend(self.index_count..index);
        while self.index_count <= index {
            match self.chunks.last_mut() {
                Some(chunk) if chunk.len() < CHUNK_LENGTH => chunk.push(None),
                _ => self.chunks.push(vec![None]),
            }
            self.index_count = self.index_count.strict_add(1);
        }
        *self.get_cell(index) = Some(entry);
    }

    fn remove(&mut self, index: TopicIndex) -> Entry {
        let entry = self.get_cell(index).take();
        self.free_indexes.insert(index);
        while self.index_count > 0 && self.free_indexes.remove(&(self.index_count - 1)) {
            self.index_count -= 1;
            self.chunks.pop_if(|chunk| {
                chunk.pop();
                chunk.is_empty()
            });
        }
        entry.expect("the topic index is assigned")
    }
}

/// A bijection between one worker's topics in the window and their indexes.
///
/// It can be several epochs ahead of the counts, so [`Self::get_topic`] takes an epoch.
#[derive(Default)]
pub(super) struct Dictionary {
    entries: EntryArray,
    slots: ProbeTable<Slot>,
    /// Keyed per process, so that chosen topics cannot collide. Table order is never observed.
    hasher: RandomState,
    /// For each index, the recent epochs that freed it, in ascending order, with their topics.
    freed_topics: HashMap<TopicIndex, SmallVec<[(Epoch, Topic); 1]>>,
    /// The indexes and epochs of `freed_topics`, oldest first.
    freed_keys: VecDeque<(TopicIndex, Epoch)>,
    /// The indexes that were assigned or freed since the last checkpoint.
    unsaved_topics: BTreeMap<TopicIndex, Option<Topic>>,
}

impl Dictionary {
    /// Returns one more than the highest assigned index.
    pub fn index_count(&self) -> usize {
        self.entries.index_count as usize
    }

    #[inline]
    fn hash_topic(&self, topic: &Topic) -> u64 {
        self.hasher.hash_one(topic) | 1 << u32::BITS
    }

    /// Returns the index of each of `topics`, which are mentioned in `epoch`.
    pub fn intern_topics(&mut self, topics: &[Topic], epoch: Epoch) -> Vec<TopicIndex> {
        let mut indexes = Vec::with_capacity(topics.len());
        let mut hashes = [0; LOOKUP_BATCH_LENGTH];
        for topics in topics.chunks(LOOKUP_BATCH_LENGTH) {
            for (hash, topic) in hashes.iter_mut().zip(topics) {
                *hash = self.hash_topic(topic);
                self.slots.prefetch(*hash);
            }
            for &hash in &hashes[..topics.len()] {
                if let Some(slot) = self.slots.find(hash, |slot| slot.tag == get_tag(hash)) {
                    self.entries.prefetch(slot.index);
                }
            }
            for (&hash, topic) in hashes.iter().zip(topics) {
                let is_match = |slot: &Slot| {
                    slot.tag == get_tag(hash) && self.entries.get(slot.index).topic == *topic
                };
                let index = self.slots.find(hash, is_match).map(|slot| slot.index);
                let index = index.unwrap_or_else(|| self.assign_index(topic));
                self.record_mention(index, epoch);
                indexes.push(index);
            }
        }
        indexes
    }

    fn assign_index(&mut self, topic: &Topic) -> TopicIndex {
        let index = self.entries.get_free_index();
        self.insert_topic(index, topic.clone());
        self.unsaved_topics.insert(index, Some(topic.clone()));
        index
    }

    fn insert_topic(&mut self, index: TopicIndex, topic: Topic) {
        let hash = self.hash_topic(&topic);
        let (tag, last_epoch) = (get_tag(hash), 0);
        self.slots.insert(hash, Slot { tag, index }, Slot::get_hash);
        let digest_hash = fnv1a_64(topic.as_bytes());
        self.entries.insert(
            index,
            Entry {
                topic,
                last_epoch,
                digest_hash,
            },
        );
    }

    /// Makes `epoch` that of the last mention of the assigned `index`.
    #[inline]
    pub fn record_mention(&mut self, index: TopicIndex, epoch: Epoch) {
        let entry = self.entries.get_cell(index).as_mut();
        entry.expect("the topic index is assigned").last_epoch = epoch;
    }

    #[inline]
    pub fn prefetch_topic(&self, index: TopicIndex) {
        self.entries.prefetch(index);
    }

    /// Returns [`Topic::compute_checksum`] of the topic that `index` is assigned to now.
    #[inline]
    pub fn compute_checksum(&self, index: TopicIndex, count: i64) -> u64 {
        (self.entries.get(index).digest_hash).wrapping_mul(count as u64)
    }

    /// Returns the topic that `index` was assigned to during `epoch`, which must not be retired.
    pub fn get_topic(&self, index: TopicIndex, epoch: Epoch) -> &Topic {
        (self.find_topic_at(index, epoch)).expect("the topic index is assigned")
    }

    /// Like [`Self::get_topic`], but the result is arbitrary if `index` was free during `epoch`, or its
    /// topic has been [dropped](Self::drop_freed_topics).
    pub fn find_topic_at(&self, index: TopicIndex, epoch: Epoch) -> Option<&Topic> {
        let freed_topics = self.freed_topics.get(&index).map_or(&[][..], |it| it);
        match freed_topics.get(freed_topics.partition_point(|it| it.0 < epoch)) {
            Some((_, topic)) => Some(topic),
            None => self.find_topic(index),
        }
    }

    /// Returns the topic that `index` is assigned to now, if any.
    fn find_topic(&self, index: TopicIndex) -> Option<&Topic> {
        let chunk = self.entries.chunks.get(index as usize / CHUNK_LENGTH)?;
        Some(&chunk.get(index as usize % CHUNK_LENGTH)?.as_ref()?.topic)
    }

    /// Frees `index` at the end of `epoch`, unless it has a mention after `expired_epoch`.
    #[inline]
    pub fn free_if_expired(&mut self, index: TopicIndex, expired_epoch: Epoch, epoch: Epoch) {
        if self.entries.get(index).last_epoch <= expired_epoch {
            let topic = self.entries.remove(index).topic;
            let hash = self.hash_topic(&topic);
            (self.slots).remove(hash, |slot| slot.index == index, Slot::get_hash);
            (self.freed_topics.entry(index).or_default()).push((epoch, topic));
            self.freed_keys.push_back((index, epoch));
            self.unsaved_topics.insert(index, None);
        }
    }

    /// Drops the topics that only epochs up to `epoch` can read.
    pub fn drop_freed_topics(&mut self, epoch: Epoch) {
        while let Some((index, _)) = self.freed_keys.pop_front_if(|key| key.1 <= epoch) {
            self.freed_topics
                .entry(index)
                .and_replace_entry_with(|_, mut topics| {
                    topics.remove(0);
                    (!topics.is_empty()).then_some(topics)
                });
        }
        if self.freed_keys.capacity() / 4 > self.freed_keys.len().max(CHUNK_LENGTH) {
            self.freed_keys.shrink_to_fit();
            self.freed_topics.shrink_to_fit();
        }
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        if table.start_rewrite() {
            for index in 0..self.entries.index_count {
                if let Some(topic) = self.find_topic(index) {
                    table.put(&index.to_be_bytes(), topic.as_bytes());
                }
            }
        }
        let mut topics = std::mem::take(&mut self.unsaved_topics).into_iter();
        while topics.len() > 0 {
            let chunk = Vec::from_iter(topics.by_ref().take(CHUNK_LENGTH));
            table.defer(move |table| {
                for (index, topic) in &chunk {
                    match topic {
                        Some(topic) => table.put(&index.to_be_bytes(), topic.as_bytes()),
                        None => table.delete(&index.to_be_bytes()),
                    }
                }
            });
        }
    }

    /// Loads one topic. [`Self::record_mention`] must follow.
    pub fn restore(&mut self, mut key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let index = TopicIndex::from_be_bytes(codec::take_array(&mut key)?);
        self.insert_topic(index, Topic::new(value));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn intern_numbers(
        dictionary: &mut Dictionary,
        numbers: &[u32],
        epoch: Epoch,
    ) -> Vec<TopicIndex> {
        let topics = Vec::from_iter(
            numbers
                .iter()
                .map(|number| Topic::new(&number.to_le_bytes())),
        );
        dictionary.intern_topics(&topics, epoch)
    }

    #[test]
    fn reused_index_has_the_topic_of_each_unretired_epoch() {
        let mut dictionary = Dictionary::default();
        for number in 0..3 {
            let epoch = Epoch::from(2 * number);
            assert_eq!(
                intern_numbers(&mut dictionary, &[number, 9, number], epoch),
                [0, 1, 0]
            );
            intern_numbers(&mut dictionary, &[9], epoch + 1);
            (0..2).for_each(|index| dictionary.free_if_expired(index, epoch, epoch + 1));
        }
        for epoch in 0..6 {
            assert_eq!(
                dictionary.get_topic(0, epoch).as_bytes()[0],
                epoch as u8 / 2
            );
            assert_eq!(dictionary.get_topic(1, epoch).as_bytes()[0], 9);
            dictionary.drop_freed_topics(epoch);
        }
        assert!(dictionary.freed_topics.is_empty());
    }

    #[test]
    fn entries_are_deallocated_when_all_topics_expire() {
        let mut dictionary = Dictionary::default();
        for index in intern_numbers(&mut dictionary, &Vec::from_iter(0..10_000), 1) {
            dictionary.free_if_expired(index, 1, 2);
        }
        assert!(dictionary.entries.chunks.is_empty() && dictionary.entries.free_indexes.is_empty());
    }
}
