//! A hash table whose lookups can be prefetched.
//!
//! A lookup costs one cache miss. The table grows one shard at a time, so no epoch moves all elements.

use super::prefetch;

const SHARD_COUNT: usize = 256;

/// An open-addressing table with linear probing, between a sixth and three quarters full.
#[derive(Debug)]
struct TableShard<T> {
    /// Never empty or full.
    slots: Vec<Option<T>>,
    element_count: usize,
}

impl<T> TableShard<T> {
    #[inline]
    fn get_home_index(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.slots.len() {
            0
        } else {
            index + 1
        }
    }

    /// Returns the slot whose element `is_match`, or else the empty one in which it belongs.
    #[inline]
    fn find_index(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> usize {
        let mut index = self.get_home_index(hash);
        while self.slots[index].as_ref().is_some_and(|it| !is_match(it)) {
            index = self.get_next_index(index);
        }
        index
    }

    #[inline]
    fn store_element(&mut self, hash: u64, element: T) {
        let index = self.find_index(hash, |_| false);
        self.slots[index] = Some(element);
    }

    fn remove_element(
        &mut self,
        mut empty_index: usize,
        get_hash: impl Fn(&T) -> u64,
    ) -> Option<T> {
        let removed = self.slots[empty_index].take()?;
        self.element_count -= 1;
        // Moves back each later element of the cluster whose probe sequence crosses the empty slot.
        let mut index = self.get_next_index(empty_index);
        while let Some(element) = &self.slots[index] {
            let home_index = self.get_home_index(get_hash(element));
            if index.wrapping_sub(home_index) >= index.wrapping_sub(empty_index) {
                self.slots.swap(index, empty_index);
                empty_index = index;
            }
            index = self.get_next_index(index);
        }
        Some(removed)
    }

    fn shrink_if_sparse(&mut self, get_hash: impl Fn(&T) -> u64) {
        if 6 * (self.element_count + 1) < self.slots.len() {
            self.resize(get_hash);
        }
    }

    #[cold]
    fn resize(&mut self, get_hash: impl Fn(&T) -> u64) {
        let slots = (0..2 * self.element_count + 2).map(|_| None).collect();
        let previous_slots = std::mem::replace(&mut self.slots, slots);
        // `get_hash` may miss the cache, and those misses overlap only in a loop of their own.
        let elements = Vec::from_iter(previous_slots.into_iter().flatten());
        let hashes = Vec::from_iter(elements.iter().map(get_hash));
        for (hash, element) in hashes.into_iter().zip(elements) {
            self.store_element(hash, element);
        }
    }
}

/// A table of elements that the caller hashes and compares. A `get_hash` parameter must return at
/// least the high 32 bits of an element's hash.
#[derive(Debug)]
pub struct ProbeTable<T> {
    shards: Box<[TableShard<T>; SHARD_COUNT]>,
}

impl<T> Default for ProbeTable<T> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<T> ProbeTable<T> {
    /// The number of independently resized parts.
    pub const SHARD_COUNT: usize = SHARD_COUNT;

    /// Iterates over the elements, in an order that depends on their hashes.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.shards
            .iter()
            .flat_map(|shard| shard.slots.iter().flatten())
    }

    /// Creates a table with room for about `element_count` elements.
    pub fn with_capacity(element_count: usize) -> Self {
        let slot_count = element_count / SHARD_COUNT * 7 / 4 + 1;
        let create_shard = |_| TableShard {
            slots: (0..slot_count).map(|_| None).collect(),
            element_count: 0,
        };
        Self {
            shards: Box::new(std::array::from_fn(create_shard)),
        }
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        let shard = &self.shards[hash as usize % SHARD_COUNT];
        let index = shard.get_home_index(hash);
        prefetch(&shard.slots, index);
        prefetch(&shard.slots, index + 4);
    }

    #[inline]
    pub fn find(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<&T> {
        let shard = &self.shards[hash as usize % SHARD_COUNT];
        shard.slots[shard.find_index(hash, is_match)].as_ref()
    }

    #[inline]
    pub fn find_mut(&mut self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<&mut T> {
        let shard = &mut self.shards[hash as usize % SHARD_COUNT];
        let index = shard.find_index(hash, is_match);
        shard.slots[index].as_mut()
    }

    /// Adds `element`, which must be absent.
    #[inline]
    pub fn insert(&mut self, hash: u64, element: T, get_hash: impl Fn(&T) -> u64) {
        let shard = &mut self.shards[hash as usize % SHARD_COUNT];
        shard.element_count += 1;
        if 4 * shard.element_count > 3 * shard.slots.len() {
            shard.resize(get_hash);
        }
        shard.store_element(hash, element);
    }

    /// Removes and returns the element that `is_match`.
    pub fn remove(
        &mut self,
        hash: u64,
        is_match: impl Fn(&T) -> bool,
        get_hash: impl Fn(&T) -> u64,
    ) -> Option<T> {
        let shard = &mut self.shards[hash as usize % SHARD_COUNT];
        let removed = shard.remove_element(shard.find_index(hash, is_match), &get_hash)?;
        shard.shrink_if_sparse(get_hash);
        Some(removed)
    }

    /// Removes the elements for which `is_retained` is false from one of [`Self::SHARD_COUNT`] shards.
    pub fn retain_in_shard(
        &mut self,
        shard_index: usize,
        is_retained: impl Fn(&T) -> bool,
        get_hash: impl Fn(&T) -> u64,
    ) {
        let shard = &mut self.shards[shard_index];
        for index in 0..shard.slots.len() {
            while !shard.slots[index].as_ref().is_none_or(&is_retained) {
                shard.remove_element(index, &get_hash);
            }
        }
        shard.shrink_if_sparse(get_hash);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn table_matches_a_map_while_it_grows_and_shrinks() {
        let mut random = StdRng::seed_from_u64(1);
        let hashes: Vec<u64> = (0..10_000).map(|_| random.random()).collect();
        let get_hash = |element: &(usize, i32)| hashes[element.0] >> 32 << 32;
        let (mut table, mut expected) = (ProbeTable::default(), BTreeMap::new());
        for step in 0..200_000 {
            let key = random.random_range(0..hashes.len());
            let (hash, is_match) = (hashes[key], |element: &(usize, i32)| element.0 == key);
            let value = table.find(hash, is_match).map(|element| element.1);
            assert_eq!(value, expected.get(&key).copied(), "step {step}");
            let is_present = random.random_bool(if step < 100_000 { 0.8 } else { 0.05 });
            if is_present && value.is_none() {
                table.insert(hash, (key, step), get_hash);
                expected.insert(key, step);
            } else if !is_present {
                let removed = table.remove(hash, is_match, get_hash);
                assert_eq!(removed, expected.remove_entry(&key), "step {step}");
            }
        }
        let slots = table.shards.iter().flat_map(|shard| &shard.slots);
        assert_eq!(slots.flatten().count(), expected.len());
        let slot_count: usize = table.shards.iter().map(|shard| shard.slots.len()).sum();
        assert!(slot_count <= 6 * (expected.len() + SHARD_COUNT));
    }
}
