//! The state of an arrangement: each key's updates, summed over epochs and kept per iteration.

mod buckets;
mod entries;
mod grouping;

use std::hash::BuildHasher;

use buckets::Buckets;
pub(crate) use entries::Cursor;
use entries::{EntryList, Run};
pub(crate) use grouping::Grouper;
use gyre_dataflow::prefetch::prefetch;
use gyre_dataflow::{DecodeError, TableDelta};
use hashbrown::DefaultHashBuilder;
use smallvec::SmallVec;

use crate::state_codec::{decode_state, encode_state};
use crate::{Data, Diff, Time};

/// How many slots ahead [`Index::prefetch_ahead`] loads entries. It loads slots twice as far ahead.
const ENTRY_PREFETCH_DISTANCE: usize = 8;

/// The number of keys whose cache misses a lookup overlaps.
const LOOKUP_BLOCK_LENGTH: usize = 32;

/// The position of a key in an [`Index`]. It is stable within an epoch. A restore renumbers slots,
/// so their order must never reach an output.
pub(crate) type SlotId = u32;

/// `key` comes first, so that a lookup prefetches one cache line.
#[repr(C)]
struct Slot<K, V, L> {
    key: K,
    entries: EntryList<V, L>,
    is_dirty: bool,
}

/// A hash table from keys to sorted entries, updated in place.
///
/// Its operator runs serially, so no reader needs an earlier epoch, and entries carry no epoch.
pub(crate) struct Index<K, V, L> {
    /// Randomly seeded, so that chosen keys cannot collide.
    hasher: DefaultHashBuilder,
    buckets: Buckets,
    slots: Vec<Slot<K, V, L>>,
    /// The slots created or changed since the last checkpoint.
    dirty_slots: Vec<SlotId>,
    free_slots: Vec<SlotId>,
}

impl<K: Data, V: Data, L: Time> Index<K, V, L> {
    pub(crate) fn new() -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            buckets: Buckets::new(),
            slots: Vec::new(),
            dirty_slots: Vec::new(),
            free_slots: Vec::new(),
        }
    }

    /// Returns a bound on the slot ids.
    pub(crate) fn slot_count(&self) -> usize {
        self.slots.len()
    }

    /// Passes each of `items` whose key has a slot to `visit`, with that slot.
    pub(crate) fn find_slots<'a, T: Copy>(
        &self,
        mut items: impl Iterator<Item = (&'a K, T)>,
        mut visit: impl FnMut(T, SlotId),
    ) {
        let mut block = SmallVec::<[_; LOOKUP_BLOCK_LENGTH]>::new();
        loop {
            block.clear();
            block.extend(items.by_ref().take(LOOKUP_BLOCK_LENGTH));
            for (&(key, item), hash) in block.iter().zip(self.prefetch_keys(&block, |it| it.0)) {
                if let Some(slot) = self.find_slot(key, hash) {
                    visit(item, slot);
                }
            }
            if block.len() < LOOKUP_BLOCK_LENGTH {
                return;
            }
        }
    }

    /// Returns the slot of the key of each of `items`, and creates the missing ones.
    pub(crate) fn ensure_slots<'a, T>(
        &mut self,
        items: &'a [T],
        get_key: impl Fn(&'a T) -> &'a K,
    ) -> Vec<SlotId> {
        let mut slots = Vec::with_capacity(items.len());
        for block in items.chunks(LOOKUP_BLOCK_LENGTH) {
            for (item, hash) in block.iter().zip(self.prefetch_keys(block, &get_key)) {
                let key = get_key(item);
                // A new slot is dirty, so that the next checkpoint frees it if it stays empty.
                let slot = self.find_slot(key, hash);
                slots.push(slot.unwrap_or_else(|| self.create_slot(key, hash, true)));
            }
        }
        slots
    }

    #[inline]
    pub(crate) fn get_key(&self, slot: SlotId) -> &K {
        &self.slots[slot as usize].key
    }

    #[inline]
    pub(crate) fn get_cursor(&self, slot: SlotId) -> Cursor<'_, V, L> {
        self.slots[slot as usize].entries.cursor()
    }

    /// Adds the consolidated `changes` at `time` to the key in `slot`.
    #[inline]
    pub(crate) fn apply_changes(&mut self, slot: SlotId, time: L, changes: &[(V, Diff)]) {
        let stored = &mut self.slots[slot as usize];
        stored.entries.apply_changes(time, changes);
        if !std::mem::replace(&mut stored.is_dirty, true) {
            self.dirty_slots.push(slot);
        }
    }

    /// Prefetches for a loop over `slots` that has reached `position`.
    #[inline]
    pub(crate) fn prefetch_ahead(&self, slots: &[SlotId], position: usize) {
        // Most lists of an epoch are short, so their first slots need prefetching too.
        if position == 0 {
            (slots.iter().take(2 * ENTRY_PREFETCH_DISTANCE)).for_each(|&it| self.prefetch_slot(it));
            for &slot in slots.iter().take(ENTRY_PREFETCH_DISTANCE) {
                self.slots[slot as usize].entries.prefetch();
            }
        }
        if let Some(&slot) = slots.get(position + 2 * ENTRY_PREFETCH_DISTANCE) {
            self.prefetch_slot(slot);
        }
        if let Some(&slot) = slots.get(position + ENTRY_PREFETCH_DISTANCE) {
            self.slots[slot as usize].entries.prefetch();
        }
    }

    /// Writes the changed chunks, one record each, and frees the slots without entries.
    pub(crate) fn checkpoint(&mut self, table: &mut TableDelta) {
        if table.start_rewrite() {
            for (id, slot) in (0..).zip(&mut self.slots) {
                slot.entries.mark_all_dirty();
                if !slot.entries.is_empty() && !std::mem::replace(&mut slot.is_dirty, true) {
                    self.dirty_slots.push(id);
                }
            }
        }
        let dirty_slots = std::mem::take(&mut self.dirty_slots);
        let mut buffer = Vec::new();
        for (position, &slot) in dirty_slots.iter().enumerate() {
            self.prefetch_ahead(&dirty_slots, position);
            let Slot {
                key,
                entries,
                is_dirty,
            } = &mut self.slots[slot as usize];
            *is_dirty = false;
            entries.checkpoint(|chunk_id, run| {
                buffer.clear();
                encode_state(&(key.clone(), chunk_id), &mut buffer);
                let Some(run) = run else {
                    return table.delete(&buffer);
                };
                let key_length = buffer.len();
                encode_state(run, &mut buffer);
                table.put(&buffer[..key_length], &buffer[key_length..]);
            });
            if entries.is_empty() {
                *entries = EntryList::new();
                self.buckets.remove(hash_key(&self.hasher, key), slot);
                self.free_slots.push(slot);
            }
        }
    }

    /// Loads one record that [`Self::checkpoint`] wrote, and returns its key.
    pub(crate) fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<K, DecodeError> {
        let (key, chunk_id): (K, u32) = decode_state(key)?;
        let entries: Run<V, L> = decode_state(value)?;
        if entries.is_empty() {
            return Err(DecodeError::new(format!("chunk {chunk_id} has no entries")));
        }
        let hash = hash_key(&self.hasher, &key);
        let slot = self.find_slot(&key, hash);
        let slot = slot.unwrap_or_else(|| self.create_slot(&key, hash, false));
        self.slots[slot as usize].entries.restore(chunk_id, entries);
        Ok(key)
    }

    pub(crate) fn finish_restore(&mut self) {
        (self.slots.iter_mut()).for_each(|slot| slot.entries.finish_restore());
    }

    /// Prefetches the buckets and then the slots of the keys of `block`, and returns their hashes.
    #[inline]
    fn prefetch_keys<'a, T>(
        &self,
        block: &'a [T],
        get_key: impl Fn(&'a T) -> &'a K,
    ) -> [u32; LOOKUP_BLOCK_LENGTH] {
        let mut hashes = [0; LOOKUP_BLOCK_LENGTH];
        for (item, hash) in block.iter().zip(&mut hashes) {
            *hash = hash_key(&self.hasher, get_key(item));
            self.buckets.prefetch(*hash);
        }
        for &hash in &hashes[..block.len()] {
            prefetch(&self.slots, self.buckets.guess_slot(hash) as usize);
        }
        hashes
    }

    #[inline]
    fn find_slot(&self, key: &K, hash: u32) -> Option<SlotId> {
        self.buckets.find(hash, |slot| self.get_key(slot) == key)
    }

    #[inline]
    fn prefetch_slot(&self, slot: SlotId) {
        // A slot can span two cache lines.
        prefetch(&self.slots, slot as usize);
        prefetch(&self.slots, slot as usize + 1);
    }

    #[inline]
    fn create_slot(&mut self, key: &K, hash: u32, is_dirty: bool) -> SlotId {
        let created = Slot {
            key: key.clone(),
            entries: EntryList::new(),
            is_dirty,
        };
        let slot = if let Some(slot) = self.free_slots.pop() {
            self.slots[slot as usize] = created;
            slot
        } else {
            self.slots.push(created);
            (self.slots.len() - 1) as SlotId
        };
        self.buckets.insert(hash, slot);
        if is_dirty {
            self.dirty_slots.push(slot);
        }
        slot
    }
}

#[inline]
fn hash_key(hasher: &DefaultHashBuilder, key: &impl Data) -> u32 {
    (hasher.hash_one(key) >> u32::BITS) as u32
}
