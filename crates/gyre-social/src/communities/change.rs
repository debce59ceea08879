//! Keyed changes to multisets, the record type of most streams of this module.

use gyre_dataflow::{Record, Stream, consolidate_by};
use serde::{Deserialize, Serialize};

use crate::graph::{Vertex, VertexSpace};

/// Adds `difference` copies of `(key, value)` to a multiset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Change<T> {
    // Keys are hashes or sparse ids, for which a varint is longer than 8 bytes.
    #[serde(with = "postcard::fixint::le")]
    pub key: u64,
    pub value: T,
    pub difference: i64,
}

impl<T> Change<T> {
    pub fn new(key: u64, value: T, difference: i64) -> Self {
        Self {
            key,
            value,
            difference,
        }
    }

    pub fn for_vertex(vertex: Vertex, value: T, difference: i64) -> Self {
        Self::new(vertex.0.into(), value, difference)
    }

    /// Returns the key of a change that is keyed by vertex.
    pub fn get_vertex(&self) -> Vertex {
        Vertex(self.key as u32)
    }
}

/// Sorts `changes` by key and value, sums the differences of equal pairs and drops zero sums.
pub(super) fn consolidate<T: Ord>(changes: &mut Vec<Change<T>>) {
    let length = consolidate_by(
        changes,
        |left, right| (left.key, &left.value).cmp(&(right.key, &right.value)),
        |change| &mut change.difference,
    );
    changes.truncate(length);
}

/// Sends each change to the worker of its key. Changes that cancel or repeat are combined on the way.
pub(super) fn exchange_changes<T: Record + Ord>(changes: &Stream<Change<T>>) -> Stream<Change<T>> {
    changes.exchange_combined(|change| change.key, consolidate)
}

/// Like [`exchange_changes`], for changes that are keyed by vertex.
pub(super) fn send_changes_to_vertex<T: Record + Ord>(
    changes: &Stream<Change<T>>,
    space: VertexSpace,
) -> Stream<Change<T>> {
    changes.send_to_combined(move |change| space.worker(change.get_vertex()), consolidate)
}

/// Iterates over `(key, old_value, new_value)`, given consolidated changes to a multiset that
/// holds at most one value per key.
pub(super) fn iterate_replacements<T: Copy>(
    changes: &[Change<T>],
) -> impl Iterator<Item = (u64, Option<T>, Option<T>)> {
    changes
        .chunk_by(|left, right| left.key == right.key)
        .map(|changes| {
            let key = changes[0].key;
            let find_value = |difference| {
                changes
                    .iter()
                    .find(|change| change.difference == difference)
                    .map(|change| change.value)
            };
            let (old_value, new_value) = (find_value(-1), find_value(1));
            assert_eq!(
                changes.len(),
                old_value.iter().chain(&new_value).count(),
                "key {key} has more than one value",
            );
            (key, old_value, new_value)
        })
}
