//! The dense numbering of accounts.

use gyre_model::{AccountId, mix};
use rayon::prelude::*;

const SHARD_COUNT: usize = 64;
/// The number of lookups whose first slots are loaded together.
const LOOKUP_GROUP_SIZE: usize = 256;

/// Numbers accounts in the order of their insertion. An account's number is its vertex.
#[derive(Clone)]
pub(crate) struct Accounts {
    ids: Vec<AccountId>,
    shards: [AccountShard; SHARD_COUNT],
}

impl Accounts {
    pub fn new() -> Self {
        Self {
            ids: Vec::new(),
            shards: std::array::from_fn(|_| AccountShard::new(2)),
        }
    }

    /// Returns the id of each vertex.
    pub fn ids(&self) -> &[AccountId] {
        &self.ids
    }

    #[inline]
    pub fn find_vertex(&self, id: AccountId) -> Option<u32> {
        let shard = &self.shards[choose_shard(id)];
        shard.slots[shard.find_index(id)].get_vertex()
    }

    /// Does [`Self::find_vertex`] for each of `ids`, with overlapping cache misses.
    pub fn find_vertices(&self, ids: &[AccountId]) -> Vec<Option<u32>> {
        let mut vertices = Vec::with_capacity(ids.len());
        let mut first_slots = Vec::<&Slot>::new();
        for group in ids.chunks(LOOKUP_GROUP_SIZE) {
            first_slots.extend(group.iter().map(|&id| {
                let shard = &self.shards[choose_shard(id)];
                &shard.slots[shard.compute_first_index(id)]
            }));
            // This loop has no unpredictable branch, so the core loads many slots at once.
            std::hint::black_box(
                first_slots
                    .drain(..)
                    .fold(0, |bits, slot| bits ^ slot.id ^ u64::from(slot.vertex)),
            );
            vertices.extend(group.iter().map(|&id| self.find_vertex(id)));
        }
        vertices
    }

    /// Numbers `new_ids`, which may repeat but must not have a vertex yet.
    pub fn insert_ids(&mut self, mut new_ids: Vec<AccountId>) {
        new_ids.par_sort_unstable();
        new_ids.dedup();
        let account_count = self.ids.len() + new_ids.len();
        assert!(
            account_count <= u32::MAX as usize,
            "account_count {account_count} must be below 2^32"
        );
        let mut new_slots = vec![Vec::new(); SHARD_COUNT];
        for id in new_ids {
            let vertex = self.ids.len() as u32;
            new_slots[choose_shard(id)].push(Slot { id, vertex });
            self.ids.push(id);
        }
        (self.shards.par_iter_mut().zip(new_slots))
            .for_each(|(shard, slots)| slots.into_iter().for_each(|slot| shard.insert_slot(slot)));
    }
}

fn choose_shard(id: AccountId) -> usize {
    (mix(id) >> 40) as usize % SHARD_COUNT
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    id: AccountId,
    vertex: u32,
}

impl Slot {
    const EMPTY: Self = Self {
        id: 0,
        vertex: u32::MAX,
    };

    fn get_vertex(self) -> Option<u32> {
        (self.vertex != Self::EMPTY.vertex).then_some(self.vertex)
    }
}

/// A hash table with linear probing. Unlike in `HashMap`, a lookup usually reads one cache line,
/// whose address is known beforehand.
#[derive(Clone)]
struct AccountShard {
    /// The length is a power of two, and at least a quarter of the slots are empty.
    slots: Vec<Slot>,
    account_count: usize,
}

impl AccountShard {
    fn new(slot_count: usize) -> Self {
        Self {
            slots: vec![Slot::EMPTY; slot_count],
            account_count: 0,
        }
    }

    fn compute_first_index(&self, id: AccountId) -> usize {
        mix(id) as usize & (self.slots.len() - 1)
    }

    /// Returns the index of the slot that has `id`, or of the empty one that would get it.
    #[inline]
    fn find_index(&self, id: AccountId) -> usize {
        let mut index = self.compute_first_index(id);
        while self.slots[index].id != id && self.slots[index].get_vertex().is_some() {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    fn insert_slot(&mut self, slot: Slot) {
        if 4 * (self.account_count + 1) > 3 * self.slots.len() {
            let old_slots = std::mem::replace(self, Self::new(2 * self.slots.len())).slots;
            (old_slots
                .into_iter()
                .filter(|slot| slot.get_vertex().is_some()))
            .for_each(|slot| self.insert_slot(slot));
        }
        let index = self.find_index(slot.id);
        self.slots[index] = slot;
        self.account_count += 1;
    }
}
