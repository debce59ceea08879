//! An ordered index of the keys that a map has had in any retained epoch.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;

use gyre_dataflow::{Epoch, HISTORY_EPOCHS};

/// A superset of a map's keys at each retained epoch, from which a page of the map is read without
/// a scan. It is derived from the map after a restore.
#[derive(Debug)]
pub struct KeyIndex<K> {
    /// The epoch that last removed each key, or `Epoch::MAX` if the key is present.
    end_epochs: BTreeMap<K, Epoch>,
    /// The removals of the retained epochs, oldest first.
    removals: VecDeque<(Epoch, K)>,
}

impl<K> Default for KeyIndex<K> {
    fn default() -> Self {
        Self {
            end_epochs: BTreeMap::new(),
            removals: VecDeque::new(),
        }
    }
}

impl<K: Copy + Ord> KeyIndex<K> {
    /// Creates the index of a map that has `current_keys` at `epoch`, and had `earlier_keys`.
    pub fn from_keys(
        epoch: Epoch,
        current_keys: impl Iterator<Item = K>,
        earlier_keys: impl Iterator<Item = K>,
    ) -> Self {
        let mut index = Self {
            end_epochs: current_keys.map(|key| (key, Epoch::MAX)).collect(),
            removals: VecDeque::new(),
        };
        for key in earlier_keys {
            if !index.end_epochs.contains_key(&key) {
                index.remove(key, epoch);
            }
        }
        index
    }

    /// Records that `key` is present.
    pub fn insert(&mut self, key: K) {
        self.end_epochs.insert(key, Epoch::MAX);
    }

    /// Records that `key` was present until `epoch`, which must not precede that of an earlier call.
    pub fn remove(&mut self, key: K, epoch: Epoch) {
        self.end_epochs.insert(key, epoch);
        self.removals.push_back((epoch, key));
    }

    /// Drops the keys that no query needs once `epoch` has started. The changes of the oldest
    /// readable epoch also need the epoch before it.
    pub fn expire_keys(&mut self, epoch: Epoch) {
        while let Some((end_epoch, key)) =
            (self.removals).pop_front_if(|removal| removal.0 + HISTORY_EPOCHS < epoch)
        {
            if self.end_epochs.get(&key) == Some(&end_epoch) {
                self.end_epochs.remove(&key);
            }
        }
        if self.removals.capacity() / 4 > self.removals.len() {
            self.removals.shrink_to_fit();
        }
    }

    /// Iterates in ascending order over the keys in `range` of all retained epochs.
    pub fn iterate_keys(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = K> {
        self.end_epochs.range(range).map(|(&key, _)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_expires_with_the_last_epoch_that_had_it() {
        let mut index = KeyIndex::from_keys(10, [1, 2].into_iter(), [2, 3, 4, 5].into_iter());
        index.insert(4);
        index.insert(5);
        index.remove(5, 11);
        for (oldest_epoch, expected) in [
            (9, &[1, 2, 3, 4, 5][..]),
            (10, &[1, 2, 4, 5]),
            (11, &[1, 2, 4]),
        ] {
            index.expire_keys(oldest_epoch + 1 + HISTORY_EPOCHS);
            assert_eq!(Vec::from_iter(index.iterate_keys(..)), expected);
        }
    }
}
