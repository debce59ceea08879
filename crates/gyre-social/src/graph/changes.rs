//! The effective changes of one epoch on one worker.

use std::ops::Range;

use gyre_dataflow::Epoch;

use super::adjacency::Adjacency;
use super::{Direction, Graph, Vertex};

/// The effective changes of one epoch to the accounts of one worker.
///
/// Repeated follows, unfollows of absent edges and changes that cancel within the epoch are absent.
#[derive(Debug, Default)]
pub struct GraphChanges {
    pub(super) edges: [EdgeChanges; 2],
    /// Local indexes of the accounts that became seeds, in ascending order.
    pub added_seeds: Vec<u32>,
    /// Local indexes of the accounts that ceased to be seeds, in ascending order.
    pub removed_seeds: Vec<u32>,
}

impl GraphChanges {
    /// Returns the changes to the neighbor lists of `direction`.
    pub fn edges(&self, direction: Direction) -> &EdgeChanges {
        &self.edges[direction as usize]
    }

    /// Returns whether no edge and no seed changed.
    pub fn is_empty(&self) -> bool {
        self.edges.iter().all(EdgeChanges::is_empty)
            && self.added_seeds.is_empty()
            && self.removed_seeds.is_empty()
    }
}

/// The change of one neighbor list in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListChange<'a> {
    /// Local index of the account that owns the list.
    pub index: u32,
    /// Length of the list at the end of the previous epoch.
    pub previous_degree: u32,
    pub(super) added: &'a [Vertex],
    /// Neighbors that the epoch removed, in ascending order.
    pub removed: &'a [Vertex],
}

impl<'a> ListChange<'a> {
    /// Returns the neighbors that the epoch added, in ascending order. A load keeps no copy of its
    /// edges, so its lists are read from `graph` into `buffer`.
    #[inline]
    pub fn get_added<'b>(&self, _graph: &Graph, _buffer: &'b mut Vec<Vertex>) -> &'b [Vertex]
    where
        'a: 'b,
    {
        self.added
    }

    /// Returns the number of neighbors that the epoch added.
    #[inline]
    pub fn added_count(&self) -> usize {
        self.added.len()
    }

    /// Returns the length of the list at the end of the epoch.
    #[inline]
    pub fn degree(&self) -> u32 {
        self.previous_degree + self.added.len() as u32 - self.removed.len() as u32
    }
}

/// The location of one change to a list. The changes of a list are chained from newest to oldest.
///
/// A link may be stale or the default, and then leads to no change of that list.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ChangeLink {
    /// The low 32 bits of the epoch.
    pub epoch: u32,
    /// The position in that epoch's [`EdgeChanges`].
    pub position: u32,
}

#[derive(Debug)]
struct Entry {
    index: u32,
    previous_degree: u32,
    previous_change: ChangeLink,
    added: Range<u32>,
    removed_end: u32,
}

/// The changes of one epoch to the neighbor lists of one direction, ordered by local index.
#[derive(Debug, Default)]
pub struct EdgeChanges {
    entries: Vec<Entry>,
    neighbors: Vec<Vertex>,
}

impl EdgeChanges {
    pub(super) fn with_capacity(neighbor_count: usize) -> Self {
        Self {
            entries: Vec::new(),
            neighbors: Vec::with_capacity(neighbor_count),
        }
    }

    /// Returns the number of lists that changed.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether no list changed.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the number of neighbors added plus the number removed.
    pub fn neighbor_count(&self) -> usize {
        self.neighbors.len()
    }

    /// Iterates over the changed lists in ascending order of local index.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = ListChange<'_>> + Clone {
        self.entries.iter().map(|entry| self.view_entry(entry))
    }

    /// Iterates over the local indexes of [`Self::iter`].
    pub fn indexes(&self) -> impl ExactSizeIterator<Item = u32> {
        self.entries.iter().map(|entry| entry.index)
    }

    /// Returns the change at `position` in the order of [`Self::iter`].
    #[inline]
    pub fn get(&self, position: usize) -> Option<ListChange<'_>> {
        self.entries
            .get(position)
            .map(|entry| self.view_entry(entry))
    }

    /// Returns the change at `position` and the link to the list's previous change.
    #[inline]
    pub(super) fn get_linked(&self, position: u32) -> Option<(ListChange<'_>, ChangeLink)> {
        let entry = self.entries.get(position as usize)?;
        Some((self.view_entry(entry), entry.previous_change))
    }

    /// Appends `change` of `epoch`, and makes it the newest in its list's chain in `adjacency`. Its
    /// index must exceed that of every earlier change.
    pub(super) fn push(&mut self, change: ListChange<'_>, epoch: Epoch, adjacency: &mut Adjacency) {
        let link = ChangeLink {
            epoch: epoch as u32,
            position: self.entries.len() as u32,
        };
        let previous_change = adjacency.replace_newest_change(change.index, link);
        let mut append = |neighbors: &[Vertex]| {
            let start = self.neighbors.len() as u32;
            self.neighbors.extend_from_slice(neighbors);
            start..u32::try_from(self.neighbors.len()).expect("neighbor_count exceeds 2^32")
        };
        let (added, removed_end) = (append(change.added), append(change.removed).end);
        let ListChange {
            index,
            previous_degree,
            ..
        } = change;
        self.entries.push(Entry {
            index,
            previous_degree,
            previous_change,
            added,
            removed_end,
        });
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.entries.shrink_to_fit();
        self.neighbors.shrink_to_fit();
    }

    #[inline]
    fn view_entry(&self, entry: &Entry) -> ListChange<'_> {
        ListChange {
            index: entry.index,
            previous_degree: entry.previous_degree,
            added: &self.neighbors[entry.added.start as usize..entry.added.end as usize],
            removed: &self.neighbors[entry.added.end as usize..entry.removed_end as usize],
        }
    }
}
