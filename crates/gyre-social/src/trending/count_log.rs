//! The counts that changed since the last checkpoint.

use std::sync::Arc;

use gyre_dataflow::TableDelta;

use super::authors::CountChange;
use super::topic::Topic;
use crate::communities::Group;

/// The entries that one deferred call encodes.
const CHUNK_LENGTH: usize = 2048;

type Key = (Group, Topic);

/// The number of a count's slot among all slots ever used, above one bit that is set if the last
/// checkpoint holds the count. The default refers to no slot.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CountLogPosition(u64);

/// Appends `key` to `chunks`, which grow without moving earlier chunks.
#[inline]
fn push_key(chunks: &mut Vec<Vec<Key>>, key: Key) {
    match chunks.last_mut() {
        Some(chunk) if chunk.len() < CHUNK_LENGTH => chunk.push(key),
        _ => chunks.push(vec![key]),
    }
}

/// The current value of each changed count. A checkpoint takes them without a lookup.
///
/// A count that comes and goes between two checkpoints frees its slot. The log is therefore never
/// longer than the counts of the last checkpoint plus their peak since, however often they move.
#[derive(Default)]
pub(super) struct CountLog {
    /// The key of each slot.
    keys: Vec<Vec<Key>>,
    /// The count of each slot, or 0 if it is free. An update only stores to it, so it waits for no
    /// cache miss.
    counts: Vec<u64>,
    free_indexes: Vec<usize>,
    /// The counts of the last checkpoint that have reached 0 since.
    deleted_keys: Vec<Vec<Key>>,
    /// The greatest slot number that an earlier checkpoint may have taken.
    saved_number: u64,
}

impl CountLog {
    /// Records that `change` resulted in `count`. The caller keeps `position` with a positive count.
    #[inline]
    pub fn record(&mut self, change: &CountChange, count: u64, position: &mut CountLogPosition) {
        let create_key = || (change.group, change.topic.clone());
        let is_saved = match (position.0 >> 1).checked_sub(self.saved_number + 1) {
            Some(index) => {
                self.counts[index as usize] = count;
                if count == 0 {
                    self.free_indexes.push(index as usize);
                }
                position.0 & 1 == 1
            }
            None => {
                let is_saved = count as i64 != change.difference;
                if count > 0 {
                    let number = self.saved_number + 1 + self.fill_slot(create_key(), count) as u64;
                    position.0 = number << 1 | u64::from(is_saved);
                }
                is_saved
            }
        };
        if count == 0 && is_saved {
            push_key(&mut self.deleted_keys, create_key());
        }
    }

    /// Stores `key` and `count` in a free or new slot, and returns its index.
    #[inline]
    fn fill_slot(&mut self, key: Key, count: u64) -> usize {
        let Some(index) = self.free_indexes.pop() else {
            push_key(&mut self.keys, key);
            self.counts.push(count);
            return self.counts.len() - 1;
        };
        self.keys[index / CHUNK_LENGTH][index % CHUNK_LENGTH] = key;
        self.counts[index] = count;
        index
    }

    /// Hands the entries to `table`. Deletions come first, because their counts may exist again.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        let log = std::mem::take(self);
        self.saved_number = log.saved_number + log.counts.len() as u64;
        for keys in log.deleted_keys {
            table.defer(move |table| {
                keys.iter()
                    .for_each(|key| table.set_encoded(key, None::<&u64>))
            });
        }
        let counts = Arc::new(log.counts);
        for (chunk_index, keys) in log.keys.into_iter().enumerate() {
            let counts = Arc::clone(&counts);
            table.defer(move |table| {
                let entries = keys.iter().zip(&counts[chunk_index * CHUNK_LENGTH..]);
                for (key, count) in entries.filter(|&(_, &count)| count > 0) {
                    table.set_encoded(key, Some(count));
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::{Iteration, TableId, codec};

    use super::*;
    use crate::trending::ranking::Ranking;

    #[test]
    fn count_that_comes_and_goes_leaves_at_most_a_tombstone_and_a_value() {
        let (mut log, mut ranking) = (CountLog::default(), Ranking::default());
        let intervals: [(&[i64], &[Option<u64>]); 5] = [
            (&[1, -1, 2, -2], &[]),
            (&[1, -1, 2, 1], &[Some(3)]),
            (&[-3, 3, -3, 3, -3, 4], &[None, Some(4)]),
            (&[1, -5, 1, -1], &[None]),
            (&[], &[]),
        ];
        for (differences, expected_counts) in intervals {
            for &difference in differences {
                let change = CountChange {
                    group: Group::Small(1),
                    topic: Topic::new(b"topic"),
                    difference,
                };
                ranking.add(&change.topic, difference, |count, position| {
                    log.record(&change, count, position);
                });
            }
            let mut table = TableDelta::new(TableId {
                operator: String::new(),
                iteration: Iteration::default(),
                table: 0,
            });
            log.checkpoint(&mut table);
            table.write_all_deferred();
            let counts: Vec<Option<u64>> = (table.entries())
                .map(|(_, value)| value.map(|bytes| codec::decode(bytes).unwrap()))
                .collect();
            assert_eq!(counts, expected_counts, "differences {differences:?}");
        }
    }
}
