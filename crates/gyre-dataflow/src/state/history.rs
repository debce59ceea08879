//! The previous values that let an operator answer queries about recent epochs.

use crate::{DecodeError, Epoch, EpochMap, MAX_EPOCHS_IN_FLIGHT, Record, TableDelta};

/// How many epochs before the newest epoch in flight a query can ask about: 300 complete epochs,
/// however many are in flight.
pub const HISTORY_EPOCHS: Epoch = 300 + MAX_EPOCHS_IN_FLIGHT as Epoch;

/// The epochs between two runs of an operator that [runs periodically](crate::OperatorBuilder::run_periodically).
pub const EXPIRY_INTERVAL: Epoch = 64;

/// An undo log: for each recent epoch, the values that its changes replaced.
///
/// The operator keeps only its current values. The value of a key as of an earlier epoch is
/// [`Self::get`], or the current value if that is `None`.
#[derive(Clone, Debug)]
pub struct History<K, V> {
    /// Each epoch's entries, sorted by key.
    epochs: EpochMap<Box<[(K, V)]>>,
}

impl<K, V> Default for History<K, V> {
    fn default() -> Self {
        Self {
            epochs: EpochMap::default(),
        }
    }
}

impl<K: Record + Ord, V: Record> History<K, V> {
    /// Records the values that keys had before `epoch` changed them, and expires old epochs.
    ///
    /// If a key repeats within an epoch, in one call or several, its first value is kept.
    pub fn record(&mut self, epoch: Epoch, mut previous_values: Vec<(K, V)>) {
        self.epochs.expire_history(epoch);
        // No query asks about the state before epoch 0.
        if previous_values.is_empty() || epoch == 0 {
            return;
        }
        if let Some(earlier_values) = self.epochs.remove(epoch) {
            previous_values.splice(..0, earlier_values);
        }
        previous_values.sort_by(|left, right| left.0.cmp(&right.0));
        previous_values.dedup_by(|later, first| later.0 == first.0);
        self.epochs.insert(epoch, previous_values.into());
    }

    /// Returns the value of `key` as of `epoch`, or `None` if it has not changed since.
    pub fn get(&self, epoch: Epoch, key: &K) -> Option<&V> {
        self.iterate_after(epoch).find_map(|entries| {
            let index = entries.binary_search_by(|entry| entry.0.cmp(key)).ok()?;
            Some(&entries[index].1)
        })
    }

    /// Returns the keys that the readable `epoch` changed, in ascending order, with their previous
    /// values. Epoch 0 has none.
    pub fn get_changes(&self, epoch: Epoch) -> &[(K, V)] {
        self.epochs.get(epoch).map_or(&[], |entries| entries)
    }

    /// Returns the entries of each epoch after `epoch`, oldest epoch first, each sorted by key.
    /// A key's first entry holds its value as of `epoch`.
    pub fn iterate_after(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &[(K, V)]> {
        self.epochs.iterate_after(epoch).map(|entries| &entries[..])
    }

    /// Writes the epochs that were recorded or expired since the last call.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.epochs.checkpoint(table);
        self.epochs.declare_expiry(table);
    }

    /// Loads one record that [`Self::checkpoint`] wrote.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.epochs.restore(key, value)
    }
}
