//! The graph of one worker, readable as of any recent epoch.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use gyre_dataflow::{Epoch, EpochMap, StateMap};

use super::accounts::AccountDirectory;
use super::adjacency::Adjacency;
use super::{Direction, GraphChanges, ListChange, Vertex, VertexSpace};
use crate::export_copy::CopyTable;
use crate::state::append_toggled;

/// The most seeds or local indexes that one page of seeds visits.
const SEED_PAGE_LENGTH: usize = 1 << 16;

/// The accounts of one worker, with their neighbors in both directions, and its seeds.
///
/// The store holds the newest version of each list and the changes of recent epochs. A read as of
/// an older epoch undoes the later changes of that one list, and costs nothing extra for a list
/// without any. `epoch` may be any epoch whose changes this worker has applied, from
/// [`HISTORY_EPOCHS`](gyre_dataflow::HISTORY_EPOCHS) before the newest retired epoch.
///
/// [`index_count`](Self::index_count) and [`find_index`](Self::find_index) also reflect later
/// epochs in flight. An account that they report early has no edges as of the earlier epoch, and an
/// operator's output must not distinguish it from an unknown account.
#[derive(Debug)]
pub struct Graph {
    space: VertexSpace,
    worker: usize,
    pub(super) accounts: AccountDirectory,
    pub(super) adjacency: [Adjacency; 2],
    pub(super) seeds: StateMap<u32, ()>,
    pub(super) history: EpochMap<Rc<GraphChanges>>,
    /// Accounts that an epoch left without edges and outside the seed set, oldest epoch first.
    pub(super) idle_accounts: VecDeque<(Epoch, u32)>,
    /// The newest epoch whose events have been applied.
    pub(super) newest_epoch: Epoch,
    /// They expire together with `history`.
    pub(crate) export_copies: CopyTable,
}

impl Graph {
    pub(super) fn new(worker: usize, worker_count: usize) -> Self {
        Self {
            space: VertexSpace::new(worker_count),
            worker,
            accounts: AccountDirectory::default(),
            adjacency: Default::default(),
            seeds: StateMap::default(),
            history: EpochMap::default(),
            idle_accounts: VecDeque::new(),
            newest_epoch: 0,
            export_copies: CopyTable::default(),
        }
    }

    /// Returns the layout of this cluster's handles.
    #[inline]
    pub fn space(&self) -> VertexSpace {
        self.space
    }

    /// Returns the handle of the local account at `index`.
    #[inline]
    pub fn vertex(&self, index: u32) -> Vertex {
        self.space.vertex(self.worker, index)
    }

    /// Returns an upper bound of the local indexes, for sizing arrays.
    #[inline]
    pub fn index_count(&self) -> usize {
        self.accounts.index_count()
    }

    /// Returns the local index of `account_id`. Every account that has an edge or is a seed as of
    /// a readable epoch has one, on the worker that the partitioner gives for its id.
    #[inline]
    pub fn find_index(&self, account_id: u64) -> Option<u32> {
        self.accounts.find_index(account_id)
    }

    /// Returns the id of the account at `index`.
    #[inline]
    pub fn account_id(&self, index: u32) -> u64 {
        self.accounts.ids()[index as usize]
    }

    /// Prefetches what [`Self::account_id`] reads.
    #[inline]
    pub fn prefetch_account_id(&self, index: u32) {
        self.accounts.prefetch_id(index);
    }

    /// Iterates over the local indexes of the ids from `start_id`, in ascending order of id.
    pub fn iterate_by_id(&self, start_id: u64) -> impl Iterator<Item = u32> {
        self.accounts.iterate_by_id(start_id)
    }

    /// Returns the number of neighbors of the account at `index` at the end of `epoch`.
    #[inline]
    pub fn degree(&self, direction: Direction, index: u32, epoch: Epoch) -> u32 {
        let header = self.adjacency[direction as usize].header(index);
        if self
            .widen_epoch_after(header.newest_change.epoch, epoch)
            .is_none()
        {
            return header.degree;
        }
        let oldest_change = self.iterate_changes_after(direction, index, epoch).last();
        oldest_change.map_or(header.degree, |change| change.previous_degree)
    }

    /// Returns whether the account at `index` has an edge in either direction at the end of `epoch`.
    pub fn has_edges(&self, index: u32, epoch: Epoch) -> bool {
        Direction::BOTH
            .iter()
            .any(|&direction| self.degree(direction, index, epoch) > 0)
    }

    /// Passes the neighbors of the account at `index` at the end of `epoch` to `visit`, in ascending order.
    #[inline]
    pub fn for_each_neighbor(
        &self,
        direction: Direction,
        index: u32,
        epoch: Epoch,
        visit: impl FnMut(Vertex),
    ) {
        let adjacency = &self.adjacency[direction as usize];
        let neighbors =
            match self.widen_epoch_after(adjacency.header(index).newest_change.epoch, epoch) {
                None => adjacency.neighbors(index),
                Some(_) => {
                    Cow::Owned(self.list_neighbors(direction, index, epoch, Vertex(0), usize::MAX))
                }
            };
        neighbors.iter().copied().for_each(visit);
    }

    /// Appends the vertices of [`Self::for_each_neighbor`] to `neighbors`.
    #[inline]
    pub fn append_neighbors(
        &self,
        direction: Direction,
        index: u32,
        epoch: Epoch,
        neighbors: &mut Vec<Vertex>,
    ) {
        self.for_each_neighbor(direction, index, epoch, |neighbor| neighbors.push(neighbor));
    }

    /// Returns the vertices of [`Self::for_each_neighbor`].
    pub fn neighbors(&self, direction: Direction, index: u32, epoch: Epoch) -> Vec<Vertex> {
        let mut neighbors = Vec::new();
        self.append_neighbors(direction, index, epoch, &mut neighbors);
        neighbors
    }

    /// Returns the first `limit` elements of [`Self::neighbors`] that are at least `start`,
    /// without copying the rest.
    pub fn list_neighbors(
        &self,
        direction: Direction,
        index: u32,
        epoch: Epoch,
        mut start: Vertex,
        limit: usize,
    ) -> Vec<Vertex> {
        let (slot, deferred) = self.adjacency[direction as usize].neighbor_parts(index);
        // Effective changes of one edge alternate, so the list at `epoch` is the symmetric
        // difference of the newest list and all later changes.
        let iterate_lists = |start: Vertex| {
            let later_changes = (self.iterate_changes_after(direction, index, epoch))
                .flat_map(|change| [change.added, change.removed]);
            ([slot, deferred].into_iter().chain(later_changes))
                .map(move |list| &list[list.partition_point(|&neighbor| neighbor < start)..])
        };
        let mut neighbors = Vec::with_capacity(limit.min(slot.len()));
        loop {
            // A pass ends where the first list has supplied `limit` elements.
            let end = (limit < usize::MAX)
                .then(|| {
                    iterate_lists(start)
                        .filter_map(|list| list.get(limit))
                        .min()
                })
                .flatten();
            let mut lists = iterate_lists(start).map(|list| match end {
                Some(end) => &list[..list.partition_point(|neighbor| neighbor < end)],
                None => list,
            });
            let slot_part = lists.next().unwrap_or_default();
            let mut toggled = Vec::new();
            lists.for_each(|list| toggled.extend_from_slice(list));
            toggled.sort();
            append_toggled(slot_part, &toggled, limit, &mut neighbors);
            match end {
                Some(&end) if neighbors.len() < limit => start = end,
                _ => return neighbors,
            }
        }
    }

    /// Returns the local indexes of the seeds at the end of `epoch`.
    pub fn seeds(&self, epoch: Epoch) -> BTreeSet<u32> {
        let seeds = self.seeds.iter().map(|(&index, ())| index).collect();
        self.undo_seed_changes(seeds, epoch, 0..u32::MAX)
    }

    /// Returns some of [`Self::seeds`] from `start_index` on, and the `start_index` of the next page.
    pub fn list_seed_page(&self, epoch: Epoch, start_index: u32) -> (BTreeSet<u32>, Option<u32>) {
        let removals = (self.history.iterate_after(epoch)).map(|it| it.removed_seeds.len());
        if self.seeds.len() + removals.sum::<usize>() <= SEED_PAGE_LENGTH {
            return (self.seeds(epoch).split_off(&start_index), None);
        }
        let end_index = (start_index as usize + SEED_PAGE_LENGTH).min(self.index_count()) as u32;
        let indexes = start_index..end_index;
        let seeds = (indexes.clone()).filter(|index| self.seeds.get(index).is_some());
        (
            self.undo_seed_changes(seeds.collect(), epoch, indexes),
            ((end_index as usize) < self.index_count()).then_some(end_index),
        )
    }

    /// Converts `seeds`, the newest seeds among `indexes`, to those at the end of `epoch`.
    fn undo_seed_changes(
        &self,
        mut seeds: BTreeSet<u32>,
        epoch: Epoch,
        indexes: std::ops::Range<u32>,
    ) -> BTreeSet<u32> {
        for changes in self.history.iterate_after(epoch).rev() {
            let [removed, added] = [&changes.removed_seeds, &changes.added_seeds].map(|list| {
                let find_position = |bound| list.partition_point(|&index| index < bound);
                &list[find_position(indexes.start)..find_position(indexes.end)]
            });
            seeds.extend(removed);
            for index in added {
                seeds.remove(index);
            }
        }
        seeds
    }

    /// Returns the changes of `epoch`, or `None` if it changed nothing on this worker.
    pub fn changes(&self, epoch: Epoch) -> Option<&Rc<GraphChanges>> {
        self.history.get(epoch)
    }

    /// Prefetches what [`Self::degree`] reads.
    #[inline]
    pub fn prefetch_degree(&self, direction: Direction, index: u32) {
        self.adjacency[direction as usize].prefetch_header(index);
    }

    /// Prefetches the first neighbors. It reads what [`Self::prefetch_degree`] prefetches.
    #[inline]
    pub fn prefetch_neighbors(&self, direction: Direction, index: u32) {
        self.adjacency[direction as usize].prefetch_neighbors(index);
    }

    /// Returns the epoch in `epoch + 1..=newest_epoch` whose low 32 bits are `low_bits`, if any.
    #[inline]
    fn widen_epoch_after(&self, low_bits: u32, epoch: Epoch) -> Option<Epoch> {
        let age = u64::from((self.newest_epoch as u32).wrapping_sub(low_bits));
        (age < self.newest_epoch.saturating_sub(epoch)).then(|| self.newest_epoch - age)
    }

    /// Iterates over the changes to one list after `epoch`, newest first.
    fn iterate_changes_after(
        &self,
        direction: Direction,
        index: u32,
        epoch: Epoch,
    ) -> impl Iterator<Item = ListChange<'_>> {
        let mut link = self.adjacency[direction as usize]
            .header(index)
            .newest_change;
        let mut upper_bound = Epoch::MAX;
        // A link from 2^32 epochs ago, or of a list that never changed, leads to an epoch that has
        // no entry for the list or is not older, and ends the chain.
        std::iter::from_fn(move || {
            upper_bound = self
                .widen_epoch_after(link.epoch, epoch)
                .filter(|&it| it < upper_bound)?;
            let change;
            (change, link) = self
                .changes(upper_bound)?
                .edges(direction)
                .get_linked(link.position)?;
            (change.index == index).then_some(change)
        })
    }
}
