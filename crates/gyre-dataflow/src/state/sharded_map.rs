//! A hash map whose memory grows in proportion to its entries.
//!
//! A single table doubles in one allocation. That can exceed the memory that is free when a node
//! starts to refuse input, so an accepted event would stop the worker.

use std::hash::{BuildHasher, Hash};

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, Equivalent, HashTable};

const SHARD_COUNT: usize = 48;

/// The capacity of a table with 8,192 buckets.
const MAX_UNSHARDED_ENTRY_COUNT: usize = 7 << 10;

/// Returns an index below [`SHARD_COUNT`], from bits of `hash` that the tables do not use.
///
/// The first shard gets twice the share of the last, so the shards double at different map sizes.
#[inline]
fn select_shard(hash: u64) -> usize {
    let fraction = (hash >> 40) & 0xffff;
    // This is `x * (4 - x) / 3` for `x` in `0..1`, with 16 fractional bits.
    ((fraction * ((4 << 16) - fraction) * (SHARD_COUNT as u64 / 3)) >> 32) as usize
}

#[derive(Clone, Debug)]
pub(super) struct ShardedMap<K, V> {
    /// Holds all entries while `shards` is empty, and none afterwards.
    unsharded_table: HashTable<(K, V)>,
    shards: Box<[HashTable<(K, V)>]>,
    entry_count: usize,
    hasher: DefaultHashBuilder,
}

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        Self {
            unsharded_table: HashTable::new(),
            shards: Box::default(),
            entry_count: 0,
            hasher: DefaultHashBuilder::default(),
        }
    }
}

impl<K: Eq + Hash, V> ShardedMap<K, V> {
    pub fn len(&self) -> usize {
        self.entry_count
    }

    #[inline]
    pub fn get<Q: Hash + Equivalent<K> + ?Sized>(&self, key: &Q) -> Option<&V> {
        if self.entry_count == 0 {
            return None;
        }
        let hash = self.hasher.hash_one(key);
        let table = (self.shards.get(select_shard(hash))).unwrap_or(&self.unsharded_table);
        Some(&table.find(hash, |entry| key.equivalent(&entry.0))?.1)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let hash = self.hasher.hash_one(key);
        let table = (self.shards.get_mut(select_shard(hash))).unwrap_or(&mut self.unsharded_table);
        Some(&mut table.find_mut(hash, |entry| entry.0 == *key)?.1)
    }

    /// Returns the value at `key`, after inserting the result of `create_value` if there is none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: &K, create_value: impl FnOnce() -> V) -> &mut V
    where
        K: Clone,
    {
        if self.unsharded_table.len() >= MAX_UNSHARDED_ENTRY_COUNT {
            self.create_shards();
        }
        let hash = self.hasher.hash_one(key);
        let table = (self.shards.get_mut(select_shard(hash))).unwrap_or(&mut self.unsharded_table);
        let hash_entry = |entry: &(K, V)| self.hasher.hash_one(&entry.0);
        let entry = match table.entry(hash, |entry| entry.0 == *key, hash_entry) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => {
                let entry = entry.insert((key.clone(), create_value()));
                self.entry_count += 1;
                entry
            }
        };
        &mut entry.into_mut().1
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let hash = self.hasher.hash_one(key);
        let table = (self.shards.get_mut(select_shard(hash))).unwrap_or(&mut self.unsharded_table);
        let entry = table.find_entry(hash, |entry| entry.0 == *key).ok()?;
        let ((_, value), _) = entry.remove();
        self.entry_count -= 1;
        Some(value)
    }

    /// Returns the entries in an arbitrary order.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        let mut entries = (self.unsharded_table.iter()).chain(self.shards.iter().flatten());
        // The range provides an exact `size_hint`, so that `collect` allocates once.
        (0..self.entry_count).map(move |_| entries.next().expect("entry_count is exact"))
    }

    /// Shrinks each table that is less than a quarter full.
    pub fn shrink_sparse_tables(&mut self) {
        for table in self.shards.iter_mut().chain([&mut self.unsharded_table]) {
            if table.capacity() / 4 > table.len() {
                table.shrink_to_fit(|entry| self.hasher.hash_one(&entry.0));
            }
        }
    }

    #[cold]
    fn create_shards(&mut self) {
        self.shards = (0..SHARD_COUNT).map(|_| HashTable::new()).collect();
        let hash_entry = |entry: &(K, V)| self.hasher.hash_one(&entry.0);
        for entry in std::mem::take(&mut self.unsharded_table) {
            let hash = hash_entry(&entry);
            self.shards[select_shard(hash)].insert_unique(hash, entry, hash_entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    #[test]
    fn hashes_span_all_shards() {
        assert_eq!([0, u64::MAX].map(select_shard), [0, SHARD_COUNT - 1]);
    }

    #[test]
    fn entries_match_a_sorted_map_while_it_grows_and_shrinks() {
        let (mut map, mut expected) = (ShardedMap::default(), BTreeMap::new());
        for (seed, insert_percent) in (0..).zip([10, 90, 5, 0, 0, 80]) {
            for step in 0..60_000_u32 {
                let random = xxh3_64_with_seed(&step.to_le_bytes(), seed);
                let key = (random % 20_000).to_string();
                assert_eq!(map.get(key.as_str()), expected.get(&key));
                assert_eq!(map.get_mut(&key), expected.get_mut(&key));
                if (random >> 32) % 100 < insert_percent {
                    *map.get_or_insert_with(&key, || step) += 1;
                    *expected.entry(key).or_insert(step) += 1;
                } else {
                    assert_eq!(map.remove(&key), expected.remove(&key));
                }
            }
            map.shrink_sparse_tables();
            map = map.clone();
            assert_eq!(map.len(), expected.len());
            assert_eq!(BTreeMap::from_iter(map.iter().cloned()), expected);
        }
    }

    #[test]
    fn memory_grows_in_small_steps() {
        let (mut map, mut previous_bytes) = (ShardedMap::default(), 0);
        for key in 0..500_000_u32 {
            map.get_or_insert_with(&key, || ());
            if key % 1_000 == 0 {
                let tables = map.shards.iter().chain([&map.unsharded_table]);
                let allocated_bytes = tables.map(HashTable::allocation_size).sum();
                assert!(
                    key < 100_000 || allocated_bytes < previous_bytes / 4 * 5,
                    "allocated_bytes rose from {previous_bytes} to {allocated_bytes} at key {key}"
                );
                previous_bytes = allocated_bytes;
            }
        }
    }
}
