//! The dense numbering of accounts.

use std::hint::black_box;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use gyre_model::{AccountId, mix};
use rayon::prelude::*;

/// The number of lookups whose first slots are loaded together.
const LOOKUP_GROUP_SIZE: usize = 256;
/// The content of an empty slot. It is not a valid index into `ids`.
const NO_VERTEX: u32 = u32::MAX;

/// Numbers accounts in the order of their insertion. An account's number is its vertex.
pub(crate) struct Accounts {
    ids: Vec<AccountId>,
    /// A hash table of vertices with linear probing, a third to a half of which is empty. Unlike in
    /// `HashMap`, threads can insert concurrently, and a lookup's address is known beforehand.
    slots: Vec<AtomicU32>,
}

impl Accounts {
    pub fn new() -> Self {
        Self {
            ids: Vec::new(),
            slots: vec![NO_VERTEX.into()],
        }
    }

    /// Returns the id of each vertex.
    pub fn ids(&self) -> &[AccountId] {
        &self.ids
    }

    #[inline]
    pub fn find_vertex(&self, id: AccountId) -> Option<u32> {
        self.probe_slots(id)
            .map(|slot| slot.load(Relaxed))
            .take_while(|&vertex| vertex != NO_VERTEX)
            .find(|&vertex| self.ids[vertex as usize] == id)
    }

    /// Does [`Self::find_vertex`] for each of `ids`, with overlapping cache misses.
    pub fn find_vertices(&self, ids: &[AccountId]) -> Vec<Option<u32>> {
        let mut vertices = Vec::with_capacity(ids.len());
        for group in ids.chunks(LOOKUP_GROUP_SIZE) {
            let first_vertices = self.load_first_slots(group).into_iter();
            let first_ids = first_vertices.filter_map(|vertex| self.ids.get(vertex as usize));
            black_box(first_ids.fold(0, |bits, id| bits ^ id));
            vertices.extend(group.iter().map(|&id| self.find_vertex(id)));
        }
        vertices
    }

    /// Numbers `new_ids`, which may repeat but must not have a vertex yet.
    pub fn insert_ids(&mut self, mut new_ids: Vec<AccountId>) {
        new_ids.par_sort_unstable();
        new_ids.dedup();
        let indexed_count = self.ids.len();
        let account_count = indexed_count + new_ids.len();
        assert!(
            account_count <= NO_VERTEX as usize,
            "account_count {account_count} must be below 2^32"
        );
        if 3 * account_count <= 2 * self.slots.len() {
            self.ids.extend(new_ids);
            self.index_vertices(indexed_count);
        } else {
            // `ids` is copied only while the table is freed, which bounds the peak memory.
            self.free_index();
            self.ids
                .reserve_exact(new_ids.len() + account_count / 3 + 1);
            self.ids.extend(new_ids);
            self.rebuild_index();
        }
    }

    /// Frees the hash table. No lookup is allowed until [`Self::rebuild_index`].
    pub fn free_index(&mut self) {
        self.slots = Vec::new();
    }

    /// Reverses [`Self::free_index`].
    pub fn rebuild_index(&mut self) {
        self.slots = (0..=2 * self.ids.len()).map(|_| NO_VERTEX.into()).collect();
        self.index_vertices(0);
    }

    /// Adds all vertices but the first `indexed_count` to the hash table.
    fn index_vertices(&self, indexed_count: usize) {
        let groups = self.ids[indexed_count..].par_chunks(LOOKUP_GROUP_SIZE);
        groups.enumerate().for_each(|(group_index, group)| {
            black_box(self.load_first_slots(group));
            for (vertex, &id) in (indexed_count + group_index * LOOKUP_GROUP_SIZE..).zip(group) {
                self.probe_slots(id).find(|slot| {
                    slot.compare_exchange(NO_VERTEX, vertex as u32, Relaxed, Relaxed)
                        .is_ok()
                });
            }
        });
    }

    /// This loop has no unpredictable branch, so the core loads many slots at once.
    fn load_first_slots(&self, ids: &[AccountId]) -> Vec<u32> {
        (ids.iter())
            .map(|&id| self.slots[self.compute_first_index(id)].load(Relaxed))
            .collect()
    }

    #[inline]
    fn compute_first_index(&self, id: AccountId) -> usize {
        ((u128::from(mix(id)) * self.slots.len() as u128) >> 64) as usize
    }

    /// Returns all slots, in the order in which `id` tries them.
    #[inline]
    fn probe_slots(&self, id: AccountId) -> impl Iterator<Item = &AtomicU32> {
        let (earlier_slots, later_slots) = self.slots.split_at(self.compute_first_index(id));
        later_slots.iter().chain(earlier_slots)
    }
}

impl Clone for Accounts {
    fn clone(&self) -> Self {
        Self {
            ids: self.ids.clone(),
            slots: self
                .slots
                .iter()
                .map(|slot| slot.load(Relaxed).into())
                .collect(),
        }
    }
}
