//! The assignment of dense local indexes to account ids.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::num::NonZeroU8;

use foldhash::quality::RandomState;

use super::account_order::AccountOrder;
use crate::state::{LargeArray, Lookahead, PREFETCH_DISTANCE, ProbeTable, prefetch};

/// The order of ids is rebuilt by a sort if more than one in this many accounts is new.
const MAX_ACCOUNTS_PER_REBUILT_ACCOUNT: usize = 8;

/// An element of the hash table, in five bytes. The tag avoids most reads of other accounts' ids.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed)]
struct Entry {
    tag: NonZeroU8,
    index: u32,
}

/// Returns bits of `hash` that select neither the shard nor the slot.
#[inline]
fn get_tag(hash: u64) -> NonZeroU8 {
    NonZeroU8::new((hash >> 16) as u8).unwrap_or(NonZeroU8::MIN)
}

/// A bijection between the ids of one worker's accounts and their local indexes.
///
/// A new account gets the smallest unassigned index, so the assignment depends only on the order of
/// the calls and can be restored from the (index, id) pairs alone.
#[derive(Debug, Default)]
pub(super) struct AccountDirectory {
    ids: LargeArray<u64>,
    entries: ProbeTable<Entry>,
    /// Keyed per process, so that chosen ids cannot collide. Table order is never observed.
    hasher: RandomState,
    free_indexes: BTreeSet<u32>,
    order: AccountOrder,
    /// The assigned indexes that `order` lacks.
    unordered_indexes: Vec<u32>,
}

impl AccountDirectory {
    /// Creates the directory in which each index has the id at that position of `ids`, if any.
    pub fn from_ids(ids: &[Option<u64>]) -> Self {
        let mut directory = Self {
            entries: ProbeTable::with_capacity(ids.len()),
            ..Self::default()
        };
        directory.ids.grow_to(ids.len());
        for (index, id) in (0..).zip(ids) {
            match *id {
                Some(id) => directory.insert(index, id),
                None => _ = directory.free_indexes.insert(index),
            }
        }
        directory.rebuild_order();
        directory
    }

    /// Returns one more than the highest index ever assigned.
    pub fn index_count(&self) -> usize {
        self.ids.len()
    }

    /// Returns the number of assigned indexes.
    pub fn account_count(&self) -> usize {
        self.ids.len() - self.free_indexes.len()
    }

    /// Returns the ids by index. The element of an unassigned index is unspecified.
    #[inline]
    pub fn ids(&self) -> &[u64] {
        &self.ids
    }

    /// Iterates over the indexes of the ids from `start_id`, in ascending order of id. It omits
    /// those assigned since [`Self::update_order`].
    pub fn iterate_by_id(&self, start_id: u64) -> impl Iterator<Item = u32> {
        self.order.iterate_from(start_id, &self.ids)
    }

    pub fn is_assigned(&self, index: u32) -> bool {
        (index as usize) < self.ids.len() && !self.free_indexes.contains(&index)
    }

    #[inline]
    fn hash_id(&self, id: u64) -> u64 {
        self.hasher.hash_one(id)
    }

    #[inline]
    pub fn find_index(&self, id: u64) -> Option<u32> {
        let hash = self.hash_id(id);
        let is_match = |it: &Entry| it.tag == get_tag(hash) && self.has_id(it.index, id);
        self.entries.find(hash, is_match).map(|entry| entry.index)
    }

    /// Returns the probable index of each of `ids`, which [`Self::has_id`] must confirm.
    /// Unlike [`Self::find_index`], it waits for no cache miss.
    #[inline(never)]
    pub fn list_probable_indexes(&self, ids: &[u64]) -> Vec<Option<u32>> {
        let hashes = Vec::from_iter(ids.iter().map(|&id| self.hash_id(id)));
        let mut lookahead = Lookahead::with_distance(&hashes, 2 * PREFETCH_DISTANCE);
        let find_index = |&hash| {
            lookahead.advance(|&later| self.entries.prefetch(later));
            let entry = self.entries.find(hash, |entry| entry.tag == get_tag(hash));
            entry.map(|entry| entry.index)
        };
        hashes.iter().map(find_index).collect()
    }

    #[inline]
    pub fn prefetch_id(&self, index: u32) {
        prefetch(&self.ids, index as usize);
    }

    /// Returns whether the assigned `index` belongs to `id`.
    #[inline]
    pub fn has_id(&self, index: u32, id: u64) -> bool {
        self.ids[index as usize] == id
    }

    /// Assigns the smallest unassigned index to `id`, which must not have one.
    pub fn assign_index(&mut self, id: u64) -> u32 {
        let index = self
            .free_indexes
            .pop_first()
            .unwrap_or(self.ids.len() as u32);
        self.ids.grow_to(index as usize + 1);
        self.insert(index, id);
        self.unordered_indexes.push(index);
        index
    }

    /// Adds the indexes that were assigned since the last call to [`Self::iterate_by_id`].
    pub fn update_order(&mut self) {
        let indexes = std::mem::take(&mut self.unordered_indexes);
        if indexes.len() > self.ids.len() / MAX_ACCOUNTS_PER_REBUILT_ACCOUNT {
            self.rebuild_order();
        } else {
            (indexes.into_iter()).for_each(|index| self.order.insert(index, &self.ids));
        }
    }

    fn rebuild_order(&mut self) {
        let mut accounts = LargeArray::new();
        let all_accounts = self.ids.iter().copied().zip(0..);
        accounts.extend(all_accounts.filter(|account| self.is_assigned(account.1)));
        self.order = AccountOrder::from_accounts(&mut accounts);
    }

    fn insert(&mut self, index: u32, id: u64) {
        self.ids[index as usize] = id;
        let hash = self.hash_id(id);
        let tag = get_tag(hash);
        let get_hash = |entry: &Entry| self.hasher.hash_one(self.ids[entry.index as usize]);
        self.entries.insert(hash, Entry { tag, index }, get_hash);
    }

    /// Makes `index`, which must be assigned, available to another account.
    pub fn release_index(&mut self, index: u32) {
        self.update_order();
        let hash = self.hash_id(self.ids[index as usize]);
        let get_hash = |entry: &Entry| self.hasher.hash_one(self.ids[entry.index as usize]);
        let entry = (self.entries).remove(hash, |entry| entry.index == index, get_hash);
        assert!(entry.is_some(), "index {index} is not assigned");
        self.order.remove(index, &self.ids);
        self.free_indexes.insert(index);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn lookups_and_order_match_a_sorted_map_after_small_and_large_changes() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut directory, mut expected) = (AccountDirectory::default(), BTreeMap::new());
        for change_count in [5_000, 10, 0, 300, 20_000, 50, 20_000] {
            let ids = Vec::from_iter((0..change_count).map(|_| random.random_range(0..10_000)));
            for &id in &ids {
                match expected.remove(&id) {
                    Some(index) => directory.release_index(index),
                    None => _ = expected.insert(id, directory.assign_index(id)),
                }
            }
            directory.update_order();
            assert!(directory.iterate_by_id(0).eq(expected.values().copied()));
            for (id, index) in ids.iter().zip(directory.list_probable_indexes(&ids)) {
                assert_eq!(directory.find_index(*id), expected.get(id).copied());
                assert!(index.is_some() || !expected.contains_key(id));
            }
        }
    }
}
