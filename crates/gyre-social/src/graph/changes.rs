//! The effective changes of one epoch on one worker.

use gyre_dataflow::Epoch;

use super::{Direction, Graph, Vertex};
use crate::state::{Assignment, LargeArray, PackedLists};

/// The mean number of lists among which [`EdgeChanges::find`] searches.
const SEARCH_BLOCK_LENGTH: usize = 16;

/// The effective changes of one epoch to the accounts of one worker.
///
/// Repeated follows, unfollows of absent edges and changes that cancel within the epoch are absent.
#[derive(Debug)]
pub struct GraphChanges {
    pub(super) edges: [EdgeChanges; 2],
    /// Local indexes of the accounts that became seeds, in ascending order.
    pub added_seeds: Vec<u32>,
    /// Local indexes of the accounts that ceased to be seeds, in ascending order.
    pub removed_seeds: Vec<u32>,
}

impl GraphChanges {
    pub(super) fn new(epoch: Epoch) -> Self {
        Self {
            edges: Direction::BOTH.map(|direction| EdgeChanges::new(direction, epoch)),
            added_seeds: Vec::new(),
            removed_seeds: Vec::new(),
        }
    }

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
    degree: u32,
    added: AddedNeighbors<'a>,
    /// Neighbors that the epoch removed, in ascending order.
    pub removed: &'a [Vertex],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum AddedNeighbors<'a> {
    Stored(&'a [Vertex]),
    WholeList(Direction, Epoch),
}

impl<'a> ListChange<'a> {
    /// Returns the neighbors that the epoch added, in ascending order. A load keeps no copy of its
    /// edges, so its lists are read from `graph` into `buffer`.
    #[inline]
    pub fn get_added<'b>(&self, graph: &Graph, buffer: &'b mut Vec<Vertex>) -> &'b [Vertex]
    where
        'a: 'b,
    {
        match self.added {
            AddedNeighbors::Stored(added) => added,
            AddedNeighbors::WholeList(direction, epoch) => {
                buffer.clear();
                graph.append_neighbors(direction, self.index, epoch, buffer);
                buffer
            }
        }
    }

    /// Returns the number of neighbors that the epoch added.
    #[inline]
    pub fn added_count(&self) -> usize {
        self.degree as usize + self.removed.len() - self.previous_degree as usize
    }

    /// Returns the length of the list at the end of the epoch.
    #[inline]
    pub fn degree(&self) -> u32 {
        self.degree
    }
}

/// Returns the [tag](PackedLists::get_tag) of a list whose newest change is in `epoch`. It is never 0.
///
/// Each change keeps the previous tag, which chains a list's changes from newest to oldest. Tags
/// repeat, so a stale one leads to an epoch that is not older or has no change of that list.
#[inline]
pub(super) fn get_epoch_tag(epoch: Epoch) -> u16 {
    (epoch % Epoch::from(PackedLists::MAX_TAG)) as u16 + 1
}

/// What undoes the change of one list.
#[derive(Clone, Copy)]
pub(super) struct UndoRecord<'a> {
    pub added: &'a [Vertex],
    pub removed: &'a [Vertex],
    pub previous_tag: u16,
}

/// An entry's added neighbors start at its predecessor's `removed_end`.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(2))]
struct UndoEntry {
    added_end: u32,
    removed_end: u32,
    previous_tag: u16,
}

/// The changes of one epoch to the neighbor lists of one direction, ordered by local index.
#[derive(Debug)]
pub struct EdgeChanges {
    direction: Direction,
    epoch: Epoch,
    /// Whether these are the first edges of the worker in this direction. Nothing needs to undo
    /// them, so only `indexes` and `degrees` have elements.
    pub(super) is_load: bool,
    indexes: LargeArray<u32>,
    /// The degrees at the end of the epoch.
    degrees: LargeArray<u32>,
    entries: LargeArray<UndoEntry>,
    neighbors: LargeArray<Vertex>,
    neighbor_count: usize,
    /// For each value of `index >> block_shift` the first position, and then the number of lists.
    block_starts: Vec<u32>,
    block_shift: u32,
}

impl EdgeChanges {
    fn new(direction: Direction, epoch: Epoch) -> Self {
        Self {
            direction,
            epoch,
            is_load: false,
            indexes: LargeArray::new(),
            degrees: LargeArray::new(),
            entries: LargeArray::new(),
            neighbors: LargeArray::new(),
            neighbor_count: 0,
            block_starts: Vec::new(),
            block_shift: 0,
        }
    }

    /// Returns the number of lists that changed.
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    /// Returns whether no list changed.
    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    /// Returns the number of neighbors added plus the number removed.
    pub fn neighbor_count(&self) -> usize {
        self.neighbor_count
    }

    /// Iterates over the changed lists in ascending order of local index.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = ListChange<'_>> + Clone {
        (0..self.len()).map(|position| self.view_change(position))
    }

    /// Iterates over the local indexes of [`Self::iter`].
    pub fn indexes(&self) -> impl ExactSizeIterator<Item = u32> {
        self.indexes.iter().copied()
    }

    /// Returns the change at `position` in the order of [`Self::iter`].
    #[inline]
    pub fn get(&self, position: usize) -> Option<ListChange<'_>> {
        (position < self.len()).then(|| self.view_change(position))
    }

    /// Iterates over the added and then the removed neighbors of each list. A load has none.
    pub(super) fn iterate_assignments(&self) -> impl Iterator<Item = Assignment> {
        (0..self.entries.len()).flat_map(move |position| {
            let (index, record) = (self.indexes[position], self.get_undo_record(position));
            let create = move |is_present| {
                move |&element| Assignment {
                    index,
                    element,
                    is_present,
                }
            };
            (record.added.iter().map(create(true))).chain(record.removed.iter().map(create(false)))
        })
    }

    /// Returns what undoes the change to the list at `index`. It requires [`Self::finish`].
    #[inline]
    pub(super) fn find(&self, index: u32) -> Option<UndoRecord<'_>> {
        let starts = self
            .block_starts
            .get(index as usize >> self.block_shift..)?;
        let [start, end] = starts.first_chunk()?.map(|position| position as usize);
        Some(self.get_undo_record(start + self.indexes[start..end].binary_search(&index).ok()?))
    }

    /// Appends a change that `lists` already reflects, and makes it the newest in its list's chain.
    /// `index` must exceed that of every earlier change.
    #[inline]
    pub(super) fn push(
        &mut self,
        lists: &mut PackedLists,
        index: u32,
        added: &[Vertex],
        removed: &[Vertex],
    ) {
        self.indexes.push(index);
        self.degrees.push(lists.get_length(index));
        self.neighbor_count += added.len() + removed.len();
        if self.is_load {
            return;
        }
        let [added_end, removed_end] = [added, removed].map(|neighbors| {
            self.neighbors.extend(neighbors.iter().copied());
            u32::try_from(self.neighbors.len()).expect("neighbor_count exceeds 2^32")
        });
        let previous_tag = lists.replace_tag(index, get_epoch_tag(self.epoch));
        self.entries.push(UndoEntry {
            added_end,
            removed_end,
            previous_tag,
        });
    }

    /// Releases spare capacity and builds the search index, after the last [`Self::push`].
    pub(super) fn finish(&mut self) {
        self.indexes.shrink_to_fit();
        self.degrees.shrink_to_fit();
        self.entries.shrink_to_fit();
        self.neighbors.shrink_to_fit();
        let Some(&last_index) = self.indexes.last().filter(|_| !self.is_load) else {
            return;
        };
        self.block_shift = ((last_index as usize + 1) * SEARCH_BLOCK_LENGTH / self.len()).ilog2();
        self.block_starts = vec![0; (last_index as usize >> self.block_shift) + 2];
        for &index in self.indexes.iter() {
            self.block_starts[index as usize >> self.block_shift] += 1;
        }
        let mut start = 0;
        for count in &mut self.block_starts {
            start += std::mem::replace(count, start);
        }
    }

    /// Completes restored changes from the `degrees` of all lists at the end of their epoch, and sets
    /// those to the degrees before it.
    pub(super) fn derive_degrees(&mut self, degrees: &mut [u32]) {
        if self.is_load {
            for (index, &degree) in (0..).zip(&*degrees).filter(|(_, degree)| **degree > 0) {
                self.indexes.push(index);
                self.degrees.push(degree);
                self.neighbor_count += degree as usize;
            }
        }
        for position in 0..self.entries.len() {
            let degree = &mut degrees[self.indexes[position] as usize];
            self.degrees[position] = *degree;
            *degree = self.view_change(position).previous_degree;
        }
        self.finish();
    }

    #[inline]
    fn get_undo_record(&self, position: usize) -> UndoRecord<'_> {
        let entry = self.entries[position];
        let start =
            (self.entries.get(position.wrapping_sub(1))).map_or(0, |entry| entry.removed_end);
        UndoRecord {
            added: &self.neighbors[start as usize..entry.added_end as usize],
            removed: &self.neighbors[entry.added_end as usize..entry.removed_end as usize],
            previous_tag: entry.previous_tag,
        }
    }

    #[inline]
    fn view_change(&self, position: usize) -> ListChange<'_> {
        let mut change = ListChange {
            index: self.indexes[position],
            previous_degree: 0,
            degree: self.degrees[position],
            added: AddedNeighbors::WholeList(self.direction, self.epoch),
            removed: &[],
        };
        if !self.is_load {
            let UndoRecord { added, removed, .. } = self.get_undo_record(position);
            change.previous_degree = change.degree + removed.len() as u32 - added.len() as u32;
            (change.added, change.removed) = (AddedNeighbors::Stored(added), removed);
        }
        change
    }
}
