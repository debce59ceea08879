//! The first half of a level: each vertex selects a parent and announces it to its neighbors.

use gyre_dataflow::{DecodeError, StateWriter};
use serde::{Deserialize, Serialize};

use super::multimap::{Bounded, MultiMap};
use super::names::Name;
use crate::communities::change::{Change, consolidate, emit_differences};

/// Where a vertex with at least one neighbor goes at the next level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Choice {
    /// The vertex has one neighbor and goes wherever that neighbor goes, so that a star contracts
    /// in one level.
    Leaf,
    /// The greatest name among the vertex and its neighbors.
    Parent(#[serde(with = "postcard::fixint::le")] Name),
}

impl Choice {
    /// Returns the choice of `vertex`, given its `neighbors` in ascending order.
    pub fn select(
        vertex: Name,
        mut neighbors: impl DoubleEndedIterator<Item = Name>,
    ) -> Option<Self> {
        let greatest = neighbors.next_back()?;
        Some(
            neighbors
                .next()
                .map_or(Self::Leaf, |_| Self::Parent(greatest.max(vertex))),
        )
    }
}

/// A neighbor and its choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Announcement {
    #[serde(with = "postcard::fixint::le")]
    pub neighbor: Name,
    pub choice: Choice,
}

impl Bounded for Announcement {
    const MIN: Self = Self {
        neighbor: Name::MIN,
        choice: Choice::Leaf,
    };
    const MAX: Self = Self {
        neighbor: Name::MAX,
        choice: Choice::Parent(Name::MAX),
    };
}

const EDGE_TABLE: u8 = 0;

/// One worker's part of a level's edges.
#[derive(Default)]
pub(super) struct Selection {
    /// For each vertex and neighbor, the number of edges of the previous level that map to them.
    edges: MultiMap<Name, u64>,
}

impl Selection {
    pub fn has_edges(&self) -> bool {
        !self.edges.is_empty()
    }

    /// Applies `edge_changes` and appends the resulting changes to `announcements`.
    pub fn apply_changes(
        &mut self,
        mut edge_changes: Vec<Change<Name>>,
        announcements: &mut Vec<Change<Announcement>>,
    ) {
        consolidate(&mut edge_changes);
        let mut neighbor_changes = Vec::new();
        for changes in edge_changes.chunk_by(|left, right| left.key == right.key) {
            let vertex = changes[0].key;
            let old_choice = Choice::select(vertex, self.edges.values(vertex));
            neighbor_changes.clear();
            neighbor_changes.extend(changes.iter().filter_map(|change| self.count_edge(change)));
            let new_choice = Choice::select(vertex, self.edges.values(vertex));

            let announce = |neighbor, difference| {
                let choice = if difference < 0 {
                    old_choice
                } else {
                    new_choice
                };
                let choice = choice.expect("a vertex with a neighbor has a choice");
                let announcement = Announcement {
                    neighbor: vertex,
                    choice,
                };
                announcements.push(Change::new(neighbor, announcement, difference));
            };
            let neighbors = || self.edges.values(vertex);
            emit_differences(
                &neighbor_changes,
                old_choice != new_choice,
                neighbors,
                announce,
            );
        }
    }

    /// Updates the multiplicity of an edge, and returns a change if it appeared or disappeared.
    fn count_edge(&mut self, change: &Change<Name>) -> Option<Change<Name>> {
        let mut presence_difference = 0;
        self.edges.update(change.key, change.value, |old_count| {
            let count = old_count.unwrap_or(0).strict_add_signed(change.difference);
            presence_difference = i64::from(count > 0) - i64::from(old_count.is_some());
            (count > 0).then_some(count)
        });
        (presence_difference != 0).then_some(Change {
            difference: presence_difference,
            ..*change
        })
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.edges.checkpoint(writer.table(EDGE_TABLE));
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.edges.restore(key, value)
    }
}
