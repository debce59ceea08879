//! A map from recent epochs to values, checkpointed as one record per epoch.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::{DecodeError, decode, encode_into};
use crate::{Epoch, HISTORY_EPOCHS, TableDelta};

/// One value per epoch, for a window or an undo log. A checkpoint writes only the epochs that were
/// inserted or removed.
#[derive(Clone, Debug)]
pub struct EpochMap<T> {
    values: BTreeMap<Epoch, T>,
    /// The epochs changed since the last checkpoint. They can repeat.
    dirty_epochs: Vec<Epoch>,
}

impl<T> Default for EpochMap<T> {
    fn default() -> Self {
        Self {
            values: BTreeMap::new(),
            dirty_epochs: Vec::new(),
        }
    }
}

impl<T> EpochMap<T> {
    /// Returns the value of `epoch`.
    pub fn get(&self, epoch: Epoch) -> Option<&T> {
        self.values.get(&epoch)
    }

    /// Sets the value of `epoch`.
    pub fn insert(&mut self, epoch: Epoch, value: T) {
        self.values.insert(epoch, value);
        self.dirty_epochs.push(epoch);
    }

    /// Removes and returns the value of `epoch`.
    pub fn remove(&mut self, epoch: Epoch) -> Option<T> {
        let value = self.values.remove(&epoch)?;
        self.dirty_epochs.push(epoch);
        Some(value)
    }

    /// Removes and returns the oldest value, if its epoch is at least `age` before `epoch`.
    pub fn remove_expired(&mut self, epoch: Epoch, age: Epoch) -> Option<T> {
        let (&oldest_epoch, _) = self.values.first_key_value()?;
        (oldest_epoch <= epoch.checked_sub(age)?).then(|| self.remove(oldest_epoch))?
    }

    /// Removes the entries of an undo log that no query reads once `epoch` has started.
    pub fn expire_history(&mut self, epoch: Epoch) {
        // The changes of the oldest readable epoch are never undone, but can be listed.
        while self.remove_expired(epoch, HISTORY_EPOCHS + 1).is_some() {}
    }

    /// Returns the values of the epochs after `epoch`, oldest first.
    pub fn iterate_after(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &T> {
        let later_epochs = (Bound::Excluded(epoch), Bound::Unbounded);
        self.values.range(later_epochs).map(|(_, value)| value)
    }

    /// Writes the epochs that changed since the last call.
    pub fn checkpoint(&mut self, table: &mut TableDelta)
    where
        T: Serialize,
    {
        self.checkpoint_with(table, encode_into);
    }

    /// Like [`Self::checkpoint`], with a function `encode` that appends one value to a buffer.
    pub fn checkpoint_with(
        &mut self,
        table: &mut TableDelta,
        mut encode: impl FnMut(&T, &mut Vec<u8>),
    ) {
        if table.start_rewrite() {
            self.dirty_epochs.extend(self.values.keys());
        }
        self.dirty_epochs.sort_unstable();
        self.dirty_epochs.dedup();
        let mut buffer = Vec::new();
        for epoch in self.dirty_epochs.drain(..) {
            let Some(value) = self.values.get(&epoch) else {
                table.delete(&epoch.to_be_bytes());
                continue;
            };
            buffer.clear();
            encode(value, &mut buffer);
            table.put(&epoch.to_be_bytes(), &buffer);
        }
    }

    /// Lets the store drop the removed values from `table` without a merge. Call it with each
    /// checkpoint, but only if no value is ever inserted for an epoch that has not started.
    pub fn declare_expiry(&self, table: &mut TableDelta) {
        table.expire_before(self.values.keys().next().copied().unwrap_or(Epoch::MAX));
    }

    /// Loads one record that [`Self::checkpoint`] wrote.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError>
    where
        T: DeserializeOwned,
    {
        self.restore_with(key, |_| decode(value))
    }

    /// Loads the record with `key`, whose value `decode_value` returns given its epoch.
    pub fn restore_with(
        &mut self,
        key: &[u8],
        decode_value: impl FnOnce(Epoch) -> Result<T, DecodeError>,
    ) -> Result<(), DecodeError> {
        let epoch = Epoch::from_be_bytes(decode(key)?);
        self.values.insert(epoch, decode_value(epoch)?);
        Ok(())
    }
}
