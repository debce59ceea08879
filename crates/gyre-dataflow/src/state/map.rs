//! A hash map that checkpoints only its changed entries.

use std::hash::Hash;

use hashbrown::Equivalent;

use super::sharded_map::ShardedMap;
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
    slots: ShardedMap<K, Slot<V>>,
    /// Keys written or removed since the last checkpoint. A removed key can repeat.
    dirty_keys: Vec<K>,
}

impl<K, V> Default for StateMap<K, V> {
    fn default() -> Self {
        Self {
            slots: ShardedMap::default(),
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
        self.len() == 0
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
        let slot = self.slots.get_or_insert_with(&key, new_slot);
        Self::mark_dirty(slot, &key, &mut self.dirty_keys)
    }

    /// Sets the value at `key`, and returns the previous one.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let (slot, previous_value) = Self::replace_value(&mut self.slots, &key, value);
        if !std::mem::replace(&mut slot.is_dirty, true) {
            self.dirty_keys.push(key);
        }
        previous_value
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
        if table.start_rewrite() {
            for (key, slot) in self.slots.iter().filter(|(_, slot)| !slot.is_dirty) {
                table.set_encoded(key, Some(&slot.value));
            }
        }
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
        self.slots.shrink_sparse_tables();
    }

    /// Loads one record that [`Self::checkpoint`] wrote.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let (slot, _) = Self::replace_value(&mut self.slots, &decode(key)?, decode(value)?);
        slot.is_dirty = false;
        Ok(())
    }

    /// Stores `value` at `key`, and returns its slot and the previous value.
    fn replace_value<'a>(
        slots: &'a mut ShardedMap<K, Slot<V>>,
        key: &K,
        value: V,
    ) -> (&'a mut Slot<V>, Option<V>) {
        let mut new_value = Some(value);
        let slot = slots.get_or_insert_with(key, || Slot {
            value: new_value.take().expect("the closure runs at most once"),
            is_dirty: false,
        });
        let previous_value = new_value.map(|value| std::mem::replace(&mut slot.value, value));
        (slot, previous_value)
    }

    fn mark_dirty<'a>(slot: &'a mut Slot<V>, key: &K, dirty_keys: &mut Vec<K>) -> &'a mut V {
        if !slot.is_dirty {
            slot.is_dirty = true;
            dirty_keys.push(key.clone());
        }
        &mut slot.value
    }
}
