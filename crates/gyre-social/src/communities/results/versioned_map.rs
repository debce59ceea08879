//! A checkpointed map that can be read as of recent epochs.

use std::hash::Hash;

use gyre_dataflow::{DecodeError, Epoch, History, Record, StateMap, StateWriter};
use hashbrown::HashMap;

/// The newest entries, and the values that recent epochs replaced. It takes two checkpoint tables.
pub(super) struct VersionedMap<K, V> {
    newest: StateMap<K, V>,
    history: History<K, Option<V>>,
    /// The values replaced since the last [`Self::commit`].
    replaced_values: Vec<(K, Option<V>)>,
}

impl<K, V> Default for VersionedMap<K, V> {
    fn default() -> Self {
        Self {
            newest: StateMap::default(),
            history: History::default(),
            replaced_values: Vec::new(),
        }
    }
}

impl<K: Record + Copy + Ord + Hash, V: Record + Copy + PartialEq> VersionedMap<K, V> {
    /// Returns the value at `key` at the end of `epoch`.
    pub fn get(&self, key: K, epoch: Epoch) -> Option<V> {
        self.history
            .get(epoch, &key)
            .map_or_else(|| self.newest.get(&key).copied(), |value| *value)
    }

    /// Returns the number of newest entries.
    pub fn len(&self) -> usize {
        self.newest.len()
    }

    /// Returns the keys that `epoch` changed, in ascending order, with their previous values.
    pub fn get_changes(&self, epoch: Epoch) -> &[(K, Option<V>)] {
        self.history.get_changes(epoch)
    }

    /// Iterates over the entries at the end of `epoch`, in an arbitrary order.
    pub fn iter(&self, epoch: Epoch) -> impl Iterator<Item = (K, V)> {
        // Collecting from the newest epoch to the oldest keeps each key's oldest value.
        let changed: HashMap<K, Option<V>> = self
            .history
            .iterate_after(epoch)
            .rev()
            .flatten()
            .copied()
            .collect();
        let changed_entries: Vec<(K, V)> = changed
            .iter()
            .filter_map(|(&key, &value)| Some((key, value?)))
            .collect();
        (self.newest.iter())
            .filter(move |(key, _)| !changed.contains_key(*key))
            .map(|(&key, &value)| (key, value))
            .chain(changed_entries)
    }

    /// Sets or removes the newest value at `key`, and returns the previous one.
    pub fn set(&mut self, key: K, value: Option<V>) -> Option<V> {
        let previous = self.newest.get(&key).copied();
        if previous != value {
            self.replaced_values.push((key, previous));
            match value {
                Some(value) => self.newest.insert(key, value),
                None => self.newest.remove(&key),
            };
        }
        previous
    }

    /// Attributes the changes since the last call to `epoch`.
    pub fn commit(&mut self, epoch: Epoch) {
        self.history
            .record(epoch, std::mem::take(&mut self.replaced_values));
    }

    /// Writes the tables `first_table` and `first_table + 1`.
    pub fn checkpoint(&mut self, first_table: u8, writer: &mut StateWriter<'_>) {
        self.newest.checkpoint(writer.table(first_table));
        self.history.checkpoint(writer.table(first_table + 1));
    }

    /// Loads a record of the table at `table_offset`, 0 or 1, from the first table.
    pub fn restore(
        &mut self,
        table_offset: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table_offset {
            0 => self.newest.restore(key, value),
            _ => self.history.restore(key, value),
        }
    }
}
