//! A checkpointed map that can be read as of recent epochs.

use std::hash::Hash;

use gyre_dataflow::{DecodeError, Epoch, History, Record, StateMap, StateWriter};

use crate::state::KeyIndex;

/// A value by whose bucket a [`VersionedMap`] indexes its keys.
pub(super) trait Bucketed: Record + Copy + PartialEq {
    type Bucket: Copy + Ord;

    fn get_bucket(self) -> Self::Bucket;
}

/// The newest entries, and the values that recent epochs replaced. It takes two checkpoint tables.
pub(super) struct VersionedMap<K, V: Bucketed> {
    newest: StateMap<K, V>,
    history: History<K, Option<V>>,
    /// The values replaced since the last [`Self::commit`].
    replaced_values: Vec<(K, Option<V>)>,
    bucket_index: KeyIndex<(V::Bucket, K)>,
    /// Has a key until its last change, so that reads of other keys need not search `history`.
    changed_keys: KeyIndex<K>,
    last_changed_epoch: Epoch,
}

impl<K, V: Bucketed> Default for VersionedMap<K, V> {
    fn default() -> Self {
        Self {
            newest: StateMap::default(),
            history: History::default(),
            replaced_values: Vec::new(),
            bucket_index: KeyIndex::default(),
            changed_keys: KeyIndex::default(),
            last_changed_epoch: 0,
        }
    }
}

impl<K: Record + Copy + Ord + Hash, V: Bucketed> VersionedMap<K, V> {
    /// Returns the value at `key` at the end of `epoch`.
    pub fn get(&self, key: K, epoch: Epoch) -> Option<V> {
        if epoch < self.last_changed_epoch
            && self.changed_keys.may_contain(key, epoch)
            && let Some(&value) = self.history.get(epoch, &key)
        {
            return value;
        }
        self.newest.get(&key).copied()
    }

    /// Returns the keys that `epoch` changed, in ascending order, with their previous values.
    pub fn get_changes(&self, epoch: Epoch) -> &[(K, Option<V>)] {
        self.history.get_changes(epoch)
    }

    /// Iterates over the newest entries, in an arbitrary order.
    pub fn iterate_newest(&self) -> impl Iterator<Item = (K, V)> {
        self.newest.iter().map(|(&key, &value)| (key, value))
    }

    /// Iterates in ascending order over the keys from `first_key` through `last_key` whose value
    /// was in `bucket` in any retained epoch.
    pub fn iterate_bucket(
        &self,
        bucket: V::Bucket,
        first_key: K,
        last_key: K,
    ) -> impl Iterator<Item = K> {
        let range = (bucket, first_key)..=(bucket, last_key);
        self.bucket_index.iterate_keys(range).map(|(_, key)| key)
    }

    /// Sets or removes the value at `key` in the newest `epoch`, and returns the previous one.
    pub fn set(&mut self, key: K, value: Option<V>, epoch: Epoch) -> Option<V> {
        let previous = self.newest.get(&key).copied();
        if previous == value {
            return previous;
        }
        // No query asks about the state before epoch 0.
        if epoch > 0 {
            self.replaced_values.push((key, previous));
            self.changed_keys.remove(key, epoch);
            self.last_changed_epoch = epoch;
        }
        let [old_bucket, new_bucket] = [previous, value].map(|it| it.map(V::get_bucket));
        if old_bucket != new_bucket {
            old_bucket.inspect(|&bucket| self.bucket_index.remove((bucket, key), epoch));
            new_bucket.inspect(|&bucket| self.bucket_index.insert((bucket, key)));
        }
        match value {
            Some(value) => self.newest.insert(key, value),
            None => self.newest.remove(&key),
        }
    }

    /// Ends the changes of `epoch`.
    pub fn commit(&mut self, epoch: Epoch) {
        self.history
            .record(epoch, std::mem::take(&mut self.replaced_values));
        self.bucket_index.expire_keys(epoch);
        self.changed_keys.expire_keys(epoch);
    }

    /// Derives the indexes from the records of the checkpoint of `epoch`.
    pub fn finish_restore(&mut self, epoch: Epoch) {
        let iterate_replaced = || self.history.iterate_after(0).flatten();
        self.bucket_index = KeyIndex::from_keys(
            epoch,
            self.iterate_newest()
                .map(|(key, value)| (value.get_bucket(), key)),
            iterate_replaced().filter_map(|&(key, value)| Some((value?.get_bucket(), key))),
        );
        let changed_keys = iterate_replaced().map(|entry| entry.0);
        self.changed_keys = KeyIndex::from_keys(epoch, std::iter::empty(), changed_keys);
        self.last_changed_epoch = epoch;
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
