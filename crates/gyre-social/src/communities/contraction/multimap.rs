//! A checkpointed multiset of items for each vertex.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Record, TableDelta};

use crate::graph::Vertex;

/// `T::default()` must be the least item. A change takes the same time for a vertex of any degree.
#[derive(Default)]
pub(super) struct Multimap<T> {
    counts: BTreeMap<(Vertex, T), i32>,
    /// The keys changed since the last checkpoint. A key can repeat.
    dirty_keys: Vec<(Vertex, T)>,
}

impl<T: Record + Copy + Default + Ord> Multimap<T> {
    /// Adds `difference` copies of `item`. Returns 1 if the item appears, -1 if it disappears, and
    /// otherwise `None`.
    pub fn add_item(&mut self, vertex: Vertex, item: T, difference: i64) -> Option<i64> {
        let difference = i32::try_from(difference).expect("an item has fewer than 2^31 copies");
        self.dirty_keys.push((vertex, item));
        match self.counts.entry((vertex, item)) {
            Entry::Vacant(entry) => {
                entry.insert(difference);
                Some(1)
            }
            Entry::Occupied(entry) if *entry.get() == -difference => {
                entry.remove();
                Some(-1)
            }
            Entry::Occupied(entry) => {
                *entry.into_mut() += difference;
                None
            }
        }
    }

    /// Iterates in ascending order over the items of `vertex`, with their counts.
    pub fn iterate_items(&self, vertex: Vertex) -> impl Iterator<Item = (T, i64)> {
        (self.counts.range((vertex, T::default())..))
            .map_while(move |(key, &count)| (key.0 == vertex).then_some((key.1, count.into())))
    }

    pub fn find_first_item(&self, vertex: Vertex) -> Option<T> {
        self.iterate_items(vertex).next().map(|(item, _)| item)
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        let mut keys = std::mem::take(&mut self.dirty_keys);
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            table.set_encoded(&key, self.counts.get(&key));
        }
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.counts.insert(decode(key)?, decode(value)?);
        Ok(())
    }
}
