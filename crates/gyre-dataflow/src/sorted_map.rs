//! An ordered map for the bookkeeping of rounds.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::{Bound, Range, RangeBounds};

/// A map whose entries lie in key order in one ring buffer, which it keeps when it becomes empty.
///
/// An insertion or removal moves the entries between its key and the nearer end. That beats a
/// B-tree for maps that are small or change near their ends, such as those keyed by time.
#[derive(Clone, Debug)]
pub struct SortedMap<K, V> {
    entries: VecDeque<(K, V)>,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
        }
    }
}

impl<K: Ord, V> SortedMap<K, V> {
    /// Creates a map with capacity for `capacity` entries.
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            entries: VecDeque::with_capacity(capacity),
        }
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether the map has no entry.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the value of `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries[self.find_index(key).ok()?].1)
    }

    /// Returns the value of `key`.
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let index = self.find_index(key).ok()?;
        Some(&mut self.entries[index].1)
    }

    /// Returns whether `key` has a value.
    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.find_index(key).is_ok()
    }

    /// Returns the value of `key`, after inserting the result of `create` if it has none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, create: impl FnOnce() -> V) -> &mut V {
        let index = self.find_index(&key).unwrap_or_else(|index| {
            self.insert_at(index, key, create());
            index
        });
        &mut self.entries[index].1
    }

    /// Sets the value of `key`, and returns its previous one.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.find_index(&key) {
            Ok(index) => return Some(std::mem::replace(&mut self.entries[index].1, value)),
            Err(index) => self.insert_at(index, key, value),
        }
        None
    }

    /// Removes and returns the value of `key`.
    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let entry = match self.find_index(key).ok()? {
            0 => self.entries.pop_front(),
            index => self.entries.remove(index),
        };
        entry.map(|(_, value)| value)
    }

    /// Removes and returns the entry with the least key.
    #[inline]
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        self.entries.pop_front()
    }

    /// Iterates over the keys in ascending order.
    #[inline]
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().map(|(key, _)| key)
    }

    /// Iterates over the values in the order of their keys.
    #[inline]
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    /// Iterates over the entries in ascending order.
    #[inline]
    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        self.entries.iter_mut().map(|(key, value)| (&*key, value))
    }

    /// Removes the entries for which `is_kept` returns `false`. It visits them in ascending order.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &V) -> bool) {
        self.entries.retain(|(key, value)| is_kept(key, value));
    }

    /// Iterates over the entries in `keys`, in ascending order.
    #[inline]
    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = &(K, V)> {
        self.entries.range(self.find_indexes(keys))
    }

    /// Removes the entries in `keys`, and iterates over them in ascending order.
    #[inline]
    pub fn drain(&mut self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (K, V)> {
        self.entries.drain(self.find_indexes(keys))
    }

    #[inline]
    fn insert_at(&mut self, index: usize, key: K, value: V) {
        if index == self.entries.len() {
            self.entries.push_back((key, value));
        } else {
            self.entries.insert(index, (key, value));
        }
    }

    #[inline]
    fn find_index(&self, key: &K) -> Result<usize, usize> {
        let length = self.entries.len();
        match self.entries.back().map(|entry| entry.0.cmp(key)) {
            None | Some(Ordering::Less) => return Err(length),
            Some(Ordering::Equal) => return Ok(length - 1),
            Some(Ordering::Greater) => {}
        }
        // Most keys lie near the end, and the older entries are not in the cache.
        let (mut start, mut count) = (length - 1, 0);
        while start > 0 && (count == 0 || self.entries[start].0 > *key) {
            count = (2 * count + 1).min(start);
            start -= count;
        }
        // Epochs in flight advance in no fixed order, so a branch on a key would be mispredicted.
        while count > 1 {
            let middle = start + count / 2;
            start = std::hint::select_unpredictable(self.entries[middle].0 > *key, start, middle);
            count -= count / 2;
        }
        match self.entries[start].0.cmp(key) {
            Ordering::Equal => Ok(start),
            ordering => Err(start + usize::from(ordering.is_lt())),
        }
    }

    #[inline]
    fn find_indexes(&self, keys: impl RangeBounds<K>) -> Range<usize> {
        let count_before = |key| self.find_index(key).unwrap_or_else(|index| index);
        let count_through = |key| self.find_index(key).map_or_else(|it| it, |it| it + 1);
        let start = match keys.start_bound() {
            Bound::Included(key) => count_before(key),
            Bound::Excluded(key) => count_through(key),
            Bound::Unbounded => 0,
        };
        let end = match keys.end_bound() {
            Bound::Included(key) => count_through(key),
            Bound::Excluded(key) => count_before(key),
            Bound::Unbounded => self.entries.len(),
        };
        start..end
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn operations_match_a_btree_map(
            steps in prop::collection::vec((0..8_u8, 0..24_u8, 0..4_u8), 0..200),
        ) {
            let (mut map, mut expected) = (SortedMap::default(), BTreeMap::new());
            for (operation, key, value) in steps {
                match operation {
                    0..3 => prop_assert_eq!(map.insert(key, value), expected.insert(key, value)),
                    3..5 => prop_assert_eq!(
                        map.get_or_insert_with(key, || value),
                        expected.entry(key).or_insert(value)
                    ),
                    5 => prop_assert_eq!(map.remove(&key), expected.remove(&key)),
                    6 => prop_assert_eq!(map.get(&key), expected.get(&key)),
                    _ => {
                        let keys = (Bound::Excluded(key), Bound::Included(key + value));
                        prop_assert!(map.drain(keys).eq(expected.extract_if(keys, |_, _| true)));
                    }
                }
                let entries = map.range(key..key + 9).map(|(key, value)| (key, value));
                prop_assert!(entries.eq(expected.range(key..key + 9)));
                prop_assert!(map.keys().eq(expected.keys()));
            }
        }
    }
}
