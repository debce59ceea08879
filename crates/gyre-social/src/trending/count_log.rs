//! The counts that changed since the last checkpoint.

use gyre_dataflow::TableDelta;

use super::authors::CountChange;
use super::topic::Topic;
use crate::communities::Group;

/// The entries that one deferred call encodes.
const CHUNK_LENGTH: usize = 2048;

/// The number of a count's slot among all slots ever used. The default refers to none.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogPosition(u64);

struct Entry {
    key: (Group, Topic),
    /// 0 deletes the record.
    count: u64,
    /// Whether deleting the count takes a tombstone, because a checkpoint holds it.
    needs_tombstone: bool,
}

/// A list that grows without moving its entries.
#[derive(Default)]
struct Slots(Vec<Vec<Option<Entry>>>);

impl Slots {
    /// Appends `entry`, and returns its index.
    #[inline]
    fn push(&mut self, entry: Option<Entry>) -> usize {
        if (self.0.last()).is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
            self.0.push(Vec::new());
        }
        let chunk_index = self.0.len() - 1;
        self.0[chunk_index].push(entry);
        chunk_index * CHUNK_LENGTH + self.0[chunk_index].len() - 1
    }

    #[inline]
    fn get_mut(&mut self, index: usize) -> &mut Option<Entry> {
        &mut self.0[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

/// The current value of each changed count. A checkpoint takes them without a lookup.
///
/// A count that comes and goes between two checkpoints leaves no entry. The log is therefore never
/// longer than the counts of the last checkpoint plus the current ones, however often they move.
#[derive(Default)]
pub(super) struct CountLog {
    counts: Slots,
    free_indexes: Vec<usize>,
    tombstones: Slots,
    /// The greatest position that an earlier checkpoint may have taken.
    saved_position: u64,
}

impl CountLog {
    /// Records that `change` resulted in `count`. The caller keeps `position` with a positive count.
    #[inline]
    pub fn record(&mut self, change: &CountChange, count: u64, position: &mut LogPosition) {
        let create_entry = || {
            Some(Entry {
                key: (change.group, change.topic.clone()),
                count,
                needs_tombstone: count as i64 != change.difference,
            })
        };
        if let Some(index) = position.0.checked_sub(self.saved_position + 1) {
            let slot = self.counts.get_mut(index as usize);
            slot.as_mut().expect("position refers to an entry").count = count;
            if count == 0 {
                self.free_indexes.push(index as usize);
                if let Some(entry) = slot.take().filter(|entry| entry.needs_tombstone) {
                    self.tombstones.push(Some(entry));
                }
            }
        } else if count == 0 {
            self.tombstones.push(create_entry());
        } else {
            let index = (self.free_indexes.pop()).unwrap_or_else(|| self.counts.push(None));
            *self.counts.get_mut(index) = create_entry();
            position.0 = self.saved_position + 1 + index as u64;
        }
    }

    /// Hands the entries to `table`. Tombstones come first, because their counts may exist again.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.free_indexes = Vec::new();
        for chunk in self.tombstones.0.drain(..).chain(self.counts.0.drain(..)) {
            self.saved_position += chunk.len() as u64;
            table.defer(move |table| {
                for Entry { key, count, .. } in chunk.iter().flatten() {
                    table.set_encoded(key, (*count > 0).then_some(count));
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
