//! A hash table of the authors in the window.
//!
//! A lookup costs one cache miss, which can be prefetched. The table grows one shard at a time, so
//! no epoch moves all authors.

use std::hash::BuildHasher;
use std::num::NonZeroU64;

use foldhash::quality::RandomState;
use gyre_model::AccountId;

use crate::state::prefetch;

const SHARD_COUNT: usize = 256;

/// An account with a mention in the window, and the label `L` that its mentions count under.
#[derive(Clone, Copy, Debug)]
pub(super) struct Author<L> {
    pub account: AccountId,
    pub label: L,
    pub newest_mention: NonZeroU64,
}

/// An open-addressing table with linear probing, between a sixth and three quarters full.
struct TableShard<L> {
    /// Never empty or full.
    slots: Vec<Option<Author<L>>>,
    author_count: usize,
}

impl<L> TableShard<L> {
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

    /// Returns the slot that holds `account`, or else the empty one in which it belongs.
    #[inline]
    fn find_index(&self, hash: u64, account: AccountId) -> usize {
        let mut index = self.get_home_index(hash);
        while self.slots[index]
            .as_ref()
            .is_some_and(|author| author.account != account)
        {
            index = self.get_next_index(index);
        }
        index
    }

    #[cold]
    fn resize(&mut self, hasher: &RandomState) {
        let slots = (0..2 * self.author_count + 2).map(|_| None).collect();
        for author in std::mem::replace(&mut self.slots, slots)
            .into_iter()
            .flatten()
        {
            let index = self.find_index(hasher.hash_one(author.account), author.account);
            self.slots[index] = Some(author);
        }
    }
}

/// The authors by account. Its hash is keyed per process, so its order must not reach an output.
pub(super) struct AuthorTable<L> {
    shards: Box<[TableShard<L>; SHARD_COUNT]>,
    hasher: RandomState,
}

impl<L> AuthorTable<L> {
    /// Creates a table with capacity for about `author_count` authors.
    pub fn with_capacity(author_count: usize) -> Self {
        let slot_count = author_count / SHARD_COUNT * 7 / 4 + 1;
        let create_shard = |_| TableShard {
            slots: (0..slot_count).map(|_| None).collect(),
            author_count: 0,
        };
        Self {
            shards: Box::new(std::array::from_fn(create_shard)),
            hasher: RandomState::default(),
        }
    }

    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        let hash = self.hasher.hash_one(account);
        let shard = &self.shards[hash as usize % SHARD_COUNT];
        let index = shard.get_home_index(hash);
        prefetch(&shard.slots, index);
        prefetch(&shard.slots, index + 2);
    }

    #[inline]
    pub fn get_mut(&mut self, account: AccountId) -> Option<&mut Author<L>> {
        let hash = self.hasher.hash_one(account);
        let shard = &mut self.shards[hash as usize % SHARD_COUNT];
        let index = shard.find_index(hash, account);
        shard.slots[index].as_mut()
    }

    /// Adds `author`, whose account must be absent.
    #[inline]
    pub fn insert(&mut self, author: Author<L>) {
        let hash = self.hasher.hash_one(author.account);
        let shard = &mut self.shards[hash as usize % SHARD_COUNT];
        shard.author_count += 1;
        if 4 * shard.author_count > 3 * shard.slots.len() {
            shard.resize(&self.hasher);
        }
        let index = shard.find_index(hash, author.account);
        shard.slots[index] = Some(author);
    }

    /// Removes `account`, which must be present.
    pub fn remove(&mut self, account: AccountId) {
        let hash = self.hasher.hash_one(account);
        let shard = &mut self.shards[hash as usize % SHARD_COUNT];
        let mut empty_index = shard.find_index(hash, account);
        let removed = shard.slots[empty_index].take();
        assert!(removed.is_some(), "account {account} is not an author");
        shard.author_count -= 1;
        // Moves back each later author of the cluster whose probe sequence crosses the empty slot.
        let mut index = shard.get_next_index(empty_index);
        while let Some(author) = &shard.slots[index] {
            let home_index = shard.get_home_index(self.hasher.hash_one(author.account));
            if index.wrapping_sub(home_index) >= index.wrapping_sub(empty_index) {
                shard.slots.swap(index, empty_index);
                empty_index = index;
            }
            index = shard.get_next_index(index);
        }
        if 6 * (shard.author_count + 1) < shard.slots.len() {
            shard.resize(&self.hasher);
        }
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
        let (mut table, mut expected) = (AuthorTable::with_capacity(0), BTreeMap::new());
        for step in 0..200_000 {
            let account = random.random_range(0..10_000);
            let label = table.get_mut(account).map(|author| author.label);
            assert_eq!(label, expected.get(&account).copied(), "step {step}");
            let is_present = random.random_bool(if step < 100_000 { 0.8 } else { 0.05 });
            if is_present && label.is_none() {
                table.insert(Author {
                    account,
                    label: step,
                    newest_mention: NonZeroU64::MIN,
                });
                expected.insert(account, step);
            } else if !is_present && expected.remove(&account).is_some() {
                table.remove(account);
            }
        }
        let slots = table.shards.iter().flat_map(|shard| &shard.slots);
        assert_eq!(slots.flatten().count(), expected.len());
        let slot_count: usize = table.shards.iter().map(|shard| shard.slots.len()).sum();
        assert!(slot_count <= 6 * (expected.len() + SHARD_COUNT));
    }
}
