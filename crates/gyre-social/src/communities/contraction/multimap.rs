//! The ordered, checkpointed relation in which a level stores its edges and members.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Record, TableDelta};

use super::names::Name;
use crate::communities::change::Change;

/// A type with a least and a greatest value.
pub(in crate::communities) trait Bounded: Record + Copy + Ord {
    const MIN: Self;
    const MAX: Self;
}

impl Bounded for u64 {
    const MIN: Self = u64::MIN;
    const MAX: Self = u64::MAX;
}

/// An ordered set of values for each vertex, with a payload `P` for each value.
///
/// It is one flat tree, so a vertex with millions of values costs no more per change than any other.
pub(super) struct MultiMap<T, P = ()> {
    entries: BTreeMap<(Name, T), P>,
    /// The entries that changed since the last checkpoint, possibly repeated.
    dirty_keys: Vec<(Name, T)>,
}

impl<T, P> Default for MultiMap<T, P> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            dirty_keys: Vec::new(),
        }
    }
}

impl<T: Bounded, P: Record + Copy> MultiMap<T, P> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Iterates over the values of `vertex` in ascending order.
    pub fn values(&self, vertex: Name) -> impl DoubleEndedIterator<Item = T> + Clone {
        self.entries
            .range((vertex, T::MIN)..=(vertex, T::MAX))
            .map(|(&(_, value), _)| value)
    }

    /// Replaces the payload of `value` at `vertex` by `replace` of it; `None` stands for absence.
    pub fn update(&mut self, vertex: Name, value: T, replace: impl FnOnce(Option<P>) -> Option<P>) {
        self.dirty_keys.push((vertex, value));
        match self.entries.entry((vertex, value)) {
            Entry::Vacant(entry) => {
                if let Some(payload) = replace(None) {
                    entry.insert(payload);
                }
            }
            Entry::Occupied(mut entry) => {
                match replace(Some(*entry.get())) {
                    Some(payload) => entry.insert(payload),
                    None => entry.remove(),
                };
            }
        }
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        let mut dirty_keys = std::mem::take(&mut self.dirty_keys);
        dirty_keys.sort_unstable();
        dirty_keys.dedup();
        for key in &dirty_keys {
            table.set_encoded(key, self.entries.get(key));
        }
        // Sorted insertions leave the tree's nodes half empty, and a rebuild fills them.
        if dirty_keys.len() > self.entries.len() / 4 {
            self.entries = std::mem::take(&mut self.entries).into_iter().collect();
        }
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.entries.insert(decode(key)?, decode(value)?);
        Ok(())
    }
}

impl<T: Bounded> MultiMap<T> {
    /// Adds and removes values as the consolidated `changes` say.
    pub fn apply_changes(&mut self, changes: &[Change<T>]) {
        for &Change {
            key,
            value,
            difference,
        } in changes
        {
            self.update(key, value, |payload| {
                let expected_difference = if payload.is_some() { -1 } else { 1 };
                assert_eq!(
                    difference, expected_difference,
                    "vertex {key} must hold a set"
                );
                (difference > 0).then_some(())
            });
        }
    }
}
