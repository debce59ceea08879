//! The assignment of dense local indexes to account ids.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::HashTable;

use super::account_order::AccountOrder;
use crate::state::grow_to;

/// The hash table grows one shard at a time, so that no epoch rehashes all accounts.
const SHARD_COUNT: usize = 32;

/// Returns the shard of `hash`, from bits that a [`HashTable`] does not use.
#[inline]
fn select_shard(hash: u64) -> usize {
    (hash >> u32::BITS) as usize % SHARD_COUNT
}

/// A bijection between the ids of one worker's accounts and their local indexes.
///
/// A new account gets the smallest unassigned index, so the assignment depends only on the order of
/// the calls and can be restored from the (index, id) pairs alone.
#[derive(Debug, Default)]
pub(super) struct AccountDirectory {
    ids: Vec<u64>,
    shards: [HashTable<u32>; SHARD_COUNT],
    /// Keyed per process, so that chosen ids cannot collide. Table order is never observed.
    hasher: RandomState,
    free_indexes: BTreeSet<u32>,
    order: AccountOrder,
}

impl AccountDirectory {
    /// Creates the directory in which each index has the id at that position of `ids`, if any.
    pub fn from_ids(ids: &[Option<u64>]) -> Self {
        let accounts = ids
            .iter()
            .zip(0..)
            .filter_map(|(&id, index)| Some((id?, index)));
        let mut directory = Self {
            order: AccountOrder::from_accounts(accounts.collect()),
            shards: std::array::from_fn(|_| HashTable::with_capacity(ids.len() / SHARD_COUNT)),
            ..Self::default()
        };
        grow_to(&mut directory.ids, ids.len());
        for (index, id) in (0..).zip(ids) {
            match *id {
                Some(id) => directory.insert(index, id),
                None => _ = directory.free_indexes.insert(index),
            }
        }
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

    /// Iterates over the indexes of the ids from `start_id`, in ascending order of id.
    pub fn iterate_by_id(&self, start_id: u64) -> impl Iterator<Item = u32> {
        self.order.iterate_from(start_id, &self.ids)
    }

    pub fn is_assigned(&self, index: u32) -> bool {
        (index as usize) < self.ids.len() && !self.free_indexes.contains(&index)
    }

    #[inline]
    pub fn find_index(&self, id: u64) -> Option<u32> {
        let hash = self.hasher.hash_one(id);
        self.shards[select_shard(hash)]
            .find(hash, |&index| self.ids[index as usize] == id)
            .copied()
    }

    /// Assigns the smallest unassigned index to `id`, which must not have one.
    pub fn assign_index(&mut self, id: u64) -> u32 {
        let index = self
            .free_indexes
            .pop_first()
            .unwrap_or(self.ids.len() as u32);
        grow_to(&mut self.ids, index as usize + 1);
        self.insert(index, id);
        self.order.insert(index, &self.ids);
        index
    }

    fn insert(&mut self, index: u32, id: u64) {
        self.ids[index as usize] = id;
        let hash = self.hasher.hash_one(id);
        let rehash = |&other: &u32| self.hasher.hash_one(self.ids[other as usize]);
        self.shards[select_shard(hash)].insert_unique(hash, index, rehash);
    }

    /// Makes `index`, which must be assigned, available to another account.
    pub fn release_index(&mut self, index: u32) {
        let hash = self.hasher.hash_one(self.ids[index as usize]);
        let entry = self.shards[select_shard(hash)].find_entry(hash, |&other| other == index);
        entry
            .unwrap_or_else(|_| panic!("index {index} is not assigned"))
            .remove();
        self.order.remove(index, &self.ids);
        self.free_indexes.insert(index);
    }
}
