//! A hash map that checkpoints only its changed entries.

use std::hash::Hash;

use hashbrown::hash_map::Entry;
use hashbrown::{Equivalent, HashMap};

use crate::codec::{DecodeError, decode};
use crate::{Record, TableDelta};

#[derive(Clone, Debug)]
struct Slot<V> {
    value: V,
    is_dirty: bool,
}

/// A hash map that tracks its changes for [`Operator::checkpoint`](crate::Operator::checkpoint).
///
/// Its hash function is randomly seeded, so chosen keys cannot degrade it, and its iteration
/// order must never reach an output.
#[derive(Clone, Debug)]
pub struct StateMap<K, V> {
    slots: HashMap<K, Slot<V>>,
    /// Keys written or removed since the last checkpoint. A removed key can repeat.
    dirty_keys: Vec<K>,
}

impl<K, V> Default for StateMap<K, V> {
    fn default() -> Self {
        Self {
            slots: HashMap::default(),
            dirty_keys: Vec::new(),
        }
    }
}

impl<K: Record + Eq + Hash, V: Record> StateMap<K, V> {
    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// Returns whether the map has no entries.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns the value at `key`.
    pub fn get<Q: Hash + Equivalent<K> + ?Sized>(&self, key: &Q) -> Option<&V> {
        self.slots.get(key).map(|slot| &slot.value)
    }

    /// Returns the value at `key` for modification, and marks it as changed.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let slot = self.slots.get_mut(key)?;
        Some(Self::mark_dirty(slot, key, &mut self.dirty_keys))
    }

    /// Like [`Self::get_mut`], but first inserts the default value if `key` is absent.
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let new_slot = || Slot {
            value: V::default(),
            is_dirty: false,
        };
        let slot = self.slots.entry(key.clone()).or_insert_with(new_slot);
        Self::mark_dirty(slot, &key, &mut self.dirty_keys)
    }

    /// Sets the value at `key`, and returns the previous one.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.slots.entry(key.clone()) {
            Entry::Occupied(entry) => {
                let stored = Self::mark_dirty(entry.into_mut(), &key, &mut self.dirty_keys);
                Some(std::mem::replace(stored, value))
            }
            Entry::Vacant(entry) => {
                entry.insert(Slot {
                    value,
                    is_dirty: true,
                });
                self.dirty_keys.push(key);
                None
            }
        }
    }

    /// Removes and returns the value at `key`.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let mut slot = self.slots.remove(key)?;
        Self::mark_dirty(&mut slot, key, &mut self.dirty_keys);
        Some(slot.value)
    }

    /// Returns the entries in an arbitrary order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().map(|(key, slot)| (key, &slot.value))
    }

    /// Writes the entries that changed since the last call, and releases unused memory.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        for key in std::mem::take(&mut self.dirty_keys) {
            match self.slots.get_mut(&key) {
                Some(slot) if slot.is_dirty => {
                    slot.is_dirty = false;
                    table.set_encoded(&key, Some(&slot.value));
                }
                Some(_) => {}
                None => table.set_encoded(&key, None::<&V>),
            }
        }
        if self.slots.capacity() / 4 > self.slots.len() {
            self.slots.shrink_to_fit();
        }
    }

    /// Loads one record that [`Self::checkpoint`] wrote.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.slots.insert(
            decode(key)?,
            Slot {
                value: decode(value)?,
                is_dirty: false,
            },
        );
        Ok(())
    }

    fn mark_dirty<'a>(slot: &'a mut Slot<V>, key: &K, dirty_keys: &mut Vec<K>) -> &'a mut V {
        if !slot.is_dirty {
            slot.is_dirty = true;
            dirty_keys.push(key.clone());
        }
        &mut slot.value
    }
}
