//! The state of an arrangement: each key's updates, summed over epochs and kept per iteration.

mod entries;
mod grouping;

pub(crate) use entries::Cursor;
use entries::{EntryList, Run};
pub(crate) use grouping::Grouper;
use gyre_dataflow::codec::decode;
use gyre_dataflow::prefetch::prefetch;
use gyre_dataflow::{DecodeError, TableDelta};
use hashbrown::HashMap;

use crate::{Data, Diff, Time};

/// How many slots ahead [`Index::prefetch_ahead`] loads entries. It loads slots twice as far ahead.
const ENTRY_PREFETCH_DISTANCE: usize = 8;

/// The position of a key in an [`Index`]. It is stable within an epoch. A restore renumbers slots,
/// so their order must never reach an output.
pub(crate) type SlotId = u32;

struct Slot<K, V, L> {
    key: K,
    entries: EntryList<V, L>,
    is_dirty: bool,
}

/// A hash table from keys to sorted entries, updated in place.
///
/// Its operator runs serially, so no reader needs an earlier epoch, and entries carry no epoch.
pub(crate) struct Index<K, V, L> {
    slot_ids: HashMap<K, SlotId>,
    slots: Vec<Slot<K, V, L>>,
    /// The slots created or changed since the last checkpoint.
    dirty_slots: Vec<SlotId>,
    free_slots: Vec<SlotId>,
}

impl<K: Data, V: Data, L: Time> Index<K, V, L> {
    pub(crate) fn new() -> Self {
        Self {
            slot_ids: HashMap::new(),
            slots: Vec::new(),
            dirty_slots: Vec::new(),
            free_slots: Vec::new(),
        }
    }

    /// Returns a bound on the slot ids.
    pub(crate) fn slot_count(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub(crate) fn find_slot(&self, key: &K) -> Option<SlotId> {
        self.slot_ids.get(key).copied()
    }

    /// Returns the slot of `key`, which is created if it is absent.
    #[inline]
    pub(crate) fn ensure_slot(&mut self, key: &K) -> SlotId {
        self.find_slot(key).unwrap_or_else(|| {
            // Dirty, so that the next checkpoint frees it if it stays empty.
            let slot = self.create_slot(key, true);
            self.dirty_slots.push(slot);
            slot
        })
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
    pub(crate) fn update(&mut self, slot: SlotId, time: L, changes: &[(V, Diff)]) {
        let stored = &mut self.slots[slot as usize];
        stored.entries.update(time, changes);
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
        let dirty_slots = std::mem::take(&mut self.dirty_slots);
        for (position, &slot) in dirty_slots.iter().enumerate() {
            self.prefetch_ahead(&dirty_slots, position);
            let Slot {
                key,
                entries,
                is_dirty,
            } = &mut self.slots[slot as usize];
            *is_dirty = false;
            entries.checkpoint(|chunk_id, run| table.set_encoded(&(&*key, chunk_id), run));
            if entries.is_empty() {
                *entries = EntryList::new();
                self.slot_ids.remove(key);
                self.free_slots.push(slot);
            }
        }
    }

    /// Loads one record that [`Self::checkpoint`] wrote, and returns its key.
    pub(crate) fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<K, DecodeError> {
        let (key, chunk_id): (K, u32) = decode(key)?;
        let entries: Run<V, L> = decode(value)?;
        if entries.is_empty() {
            return Err(DecodeError::new(format!("chunk {chunk_id} has no entries")));
        }
        let slot = (self.find_slot(&key)).unwrap_or_else(|| self.create_slot(&key, false));
        self.slots[slot as usize].entries.restore(chunk_id, entries);
        Ok(key)
    }

    pub(crate) fn finish_restore(&mut self) {
        (self.slots.iter_mut()).for_each(|slot| slot.entries.finish_restore());
    }

    #[inline]
    fn prefetch_slot(&self, slot: SlotId) {
        // A slot can span two cache lines.
        prefetch(&self.slots, slot as usize);
        prefetch(&self.slots, slot as usize + 1);
    }

    #[inline(never)]
    fn create_slot(&mut self, key: &K, is_dirty: bool) -> SlotId {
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
            SlotId::try_from(self.slots.len() - 1).expect("an index has under 2^32 keys per worker")
        };
        self.slot_ids.insert(key.clone(), slot);
        slot
    }
}
