//! An ordered map that is readable as of any recent epoch.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, Epoch, History, Record, StateWriter, codec};

use crate::accounts::Chunk;

const ENTRY_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;

pub(super) struct VersionedMap<K, V> {
    entries: BTreeMap<K, V>,
    history: History<K, Option<V>>,
    /// They can repeat.
    unsaved_keys: Vec<K>,
}

impl<K: Record + Ord + Copy, V: Record + PartialEq> VersionedMap<K, V> {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            history: History::default(),
            unsaved_keys: Vec::new(),
        }
    }

    /// Applies the last of the `assignments` of each key in `epoch`, and expires old epochs.
    pub fn apply_epoch(&mut self, epoch: Epoch, mut assignments: Vec<(K, Option<V>)>) {
        assignments.reverse();
        assignments.sort_by_key(|assignment| assignment.0);
        assignments.dedup_by_key(|assignment| assignment.0);
        assignments.retain_mut(|(key, value)| {
            let previous_value = match value.clone() {
                Some(value) => self.entries.insert(*key, value),
                None => self.entries.remove(key),
            };
            let is_changed = previous_value != *value;
            *value = previous_value;
            is_changed
        });
        if self.unsaved_keys.len() + assignments.len() > self.unsaved_keys.capacity() {
            self.deduplicate_unsaved_keys();
            (self.unsaved_keys).reserve(self.unsaved_keys.len() + assignments.len());
        }
        (self.unsaved_keys).extend(assignments.iter().map(|assignment| assignment.0));
        self.history.record(epoch, assignments);
    }

    fn deduplicate_unsaved_keys(&mut self) {
        self.unsaved_keys.sort();
        self.unsaved_keys.dedup();
    }

    /// Returns the number of epochs that a lookup at `epoch` searches.
    pub fn count_epochs_after(&self, epoch: Epoch) -> usize {
        self.history.iterate_after(epoch).count()
    }

    pub fn get(&self, epoch: Epoch, key: &K) -> Option<&V> {
        (self.history.get(epoch, key)).map_or_else(|| self.entries.get(key), Option::as_ref)
    }

    /// Returns the keys from `start` on that `epoch` has changed, with their previous values.
    pub fn get_changes(&self, epoch: Epoch, start: K) -> &[(K, Option<V>)] {
        skip_keys(self.history.get_changes(epoch), start)
    }

    /// Returns at most `limit` entries at `epoch` from `start` through `last`, and the `start` of the
    /// next page. A page can be empty before the end.
    pub fn list_page(&self, epoch: Epoch, start: K, last: K, limit: usize) -> Chunk<(K, &V), K> {
        let later_changes =
            (self.history.iterate_after(epoch).rev()).map(|changes| skip_keys(changes, start));
        let later_changes = Vec::from_iter(later_changes);
        let newest_entries = self.entries.range(start..=last);
        // The page ends where the first source has supplied `limit` keys.
        let ends = (later_changes
            .iter()
            .map(|changes| Some(changes.get(limit)?.0)))
        .chain([newest_entries.clone().nth(limit).map(|(&key, _)| key)]);
        let end = ends.flatten().min().filter(|&end| end <= last);
        let is_in_page = |key: K| end.map_or(key <= last, |end| key < end);
        let newest_entries = newest_entries.map(|(&key, value)| (key, Some(value)));
        let mut page = BTreeMap::from_iter(newest_entries.take_while(|entry| is_in_page(entry.0)));
        for changes in later_changes {
            let changes = changes.iter().take_while(|change| is_in_page(change.0));
            page.extend(changes.map(|(key, value)| (*key, value.as_ref())));
        }
        let mut entries = (page.into_iter()).filter_map(|(key, value)| Some((key, value?)));
        let page = Vec::from_iter(entries.by_ref().take(limit));
        (page, entries.next().map(|entry| entry.0).or(end))
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter) {
        self.deduplicate_unsaved_keys();
        for key in std::mem::take(&mut self.unsaved_keys) {
            (writer.table(ENTRY_TABLE)).set_encoded(&key, self.entries.get(&key));
        }
        self.history.checkpoint(writer.table(HISTORY_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        if table == HISTORY_TABLE {
            return self.history.restore(key, value);
        }
        (self.entries).insert(codec::decode(key)?, codec::decode(value)?);
        Ok(())
    }
}

fn skip_keys<K: Ord, V>(entries: &[(K, V)], start: K) -> &[(K, V)] {
    &entries[entries.partition_point(|entry| entry.0 < start)..]
}
