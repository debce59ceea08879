//! The number of mentions of one worker's topics in each group.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use gyre_dataflow::{DecodeError, LargeArray, TableDelta, codec};
use gyre_model::AccountId;
use itertools::Either;

use super::topic::TopicIndex;
use crate::communities::{ClusterId, DEFAULT_GROUP, Group};
use crate::state::prefetch;

/// The entries that one deferred call encodes.
const CHUNK_LENGTH: usize = 2048;

/// A group and a topic, in 16 bytes instead of the 24 of a tuple.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Small(AccountId, TopicIndex),
    Large(ClusterId, TopicIndex),
}

impl Key {
    fn new(group: Group, index: TopicIndex) -> Self {
        match group {
            Group::Small(name) => Self::Small(name, index),
            Group::Large(cluster) => Self::Large(cluster, index),
        }
    }

    fn split(self) -> (Group, TopicIndex) {
        match self {
            Self::Small(name, index) => (Group::Small(name), index),
            Self::Large(cluster, index) => (Group::Large(cluster), index),
        }
    }
}

#[derive(Clone, Copy)]
struct UnsavedCount {
    saved_count: i64,
    count: i64,
}

/// The counts of all groups. Those of [`DEFAULT_GROUP`] can be negative during an epoch, and are not
/// checkpointed.
#[derive(Default)]
pub(super) struct CountTable {
    default_counts: LargeArray<i64>,
    /// One tree for all groups, so that a group with one topic costs one entry.
    other_counts: BTreeMap<Key, i64>,
    /// The entries of `other_counts` that differ from the last checkpoint.
    unsaved_counts: BTreeMap<Key, UnsavedCount>,
}

impl CountTable {
    #[inline]
    pub fn prefetch_default(&self, index: TopicIndex) {
        prefetch(&self.default_counts, index as usize);
    }

    /// Adds `difference` to a count, and returns the sum.
    #[inline]
    pub fn add(&mut self, group: Group, index: TopicIndex, difference: i64) -> i64 {
        if group != DEFAULT_GROUP {
            return self.add_to_other_group(Key::new(group, index), difference);
        }
        self.default_counts.grow_to(index as usize + 1);
        let count = &mut self.default_counts[index as usize];
        *count += difference;
        *count
    }

    fn add_to_other_group(&mut self, key: Key, difference: i64) -> i64 {
        let mut entry = match self.other_counts.entry(key) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(0),
        };
        let count = entry.get() + difference;
        assert!(count >= 0, "the count of {:?} is {count}", key.split());
        let saved_count = if count == 0 {
            entry.remove()
        } else {
            entry.insert(count)
        };
        match self.unsaved_counts.entry(key) {
            Entry::Occupied(entry) if entry.get().saved_count == count => _ = entry.remove(),
            Entry::Occupied(entry) => entry.into_mut().count = count,
            Entry::Vacant(entry) => _ = entry.insert(UnsavedCount { saved_count, count }),
        }
        count
    }

    pub fn get(&self, group: Group, index: TopicIndex) -> u64 {
        let count = match group {
            DEFAULT_GROUP => self.default_counts.get(index as usize),
            _ => self.other_counts.get(&Key::new(group, index)),
        };
        count.map_or(0, |&count| count as u64)
    }

    /// Iterates over the positive counts of `group`. For [`DEFAULT_GROUP`], it scans all topics.
    pub fn iterate_counts(&self, group: Group) -> impl Iterator<Item = (TopicIndex, u64)> {
        if group == DEFAULT_GROUP {
            let counts = (0..).zip(self.default_counts.iter().map(|&count| count as u64));
            return Either::Left(counts.filter(|&(_, count)| count > 0));
        }
        let entries = self.other_counts.range(Key::new(group, 0)..);
        Either::Right(entries.map_while(move |(key, &count)| {
            let (key_group, index) = key.split();
            (key_group == group).then_some((index, count as u64))
        }))
    }

    /// Frees the trailing zeros of the array of [`DEFAULT_GROUP`], if they are most of it.
    pub fn release_memory(&mut self, index_count: usize) {
        let is_unused = |counts: &[i64]| counts.iter().rev().all(|&count| count == 0);
        if self.default_counts.len() > 2 * index_count
            && is_unused(&self.default_counts[index_count..])
        {
            self.default_counts.truncate(index_count);
        }
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        if table.start_rewrite() {
            for (key, count) in &self.other_counts {
                table.set_encoded(&key.split(), Some(count));
            }
        }
        let mut counts = std::mem::take(&mut self.unsaved_counts).into_iter();
        while counts.len() > 0 {
            let chunk = Vec::from_iter(counts.by_ref().take(CHUNK_LENGTH));
            table.defer(move |table| {
                for &(key, UnsavedCount { count, .. }) in &chunk {
                    table.set_encoded(&key.split(), (count > 0).then_some(&count));
                }
            });
        }
    }

    /// Loads one count, subtracts it from [`DEFAULT_GROUP`], and returns it with its key.
    pub fn restore(
        &mut self,
        key: &[u8],
        value: &[u8],
    ) -> Result<(Group, TopicIndex, i64), DecodeError> {
        let ((group, index), count) = (codec::decode(key)?, codec::decode(value)?);
        self.other_counts.insert(Key::new(group, index), count);
        self.add(DEFAULT_GROUP, index, -count);
        Ok((group, index, count))
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::{Iteration, TableId};

    use super::*;

    #[test]
    fn checkpoint_holds_only_the_net_change_of_a_count() {
        let mut counts = CountTable::default();
        let intervals: [(&[i64], &[Option<i64>]); 5] = [
            (&[1, -1, 2, -2], &[]),
            (&[1, -1, 2, 1], &[Some(3)]),
            (&[-3, 3, -3, 3, -3, 4], &[Some(4)]),
            (&[1, -5, 1, -1], &[None]),
            (&[], &[]),
        ];
        for (differences, expected_counts) in intervals {
            for &difference in differences {
                counts.add(Group::Small(1), 7, difference);
            }
            let mut table = TableDelta::new(TableId {
                operator: String::new(),
                iteration: Iteration::default(),
                table: 0,
            });
            counts.checkpoint(&mut table);
            table.write_all_deferred();
            let saved_counts: Vec<Option<i64>> = (table.entries())
                .map(|(_, value)| value.map(|bytes| codec::decode(bytes).unwrap()))
                .collect();
            assert_eq!(saved_counts, expected_counts, "differences {differences:?}");
        }
    }
}
