//! The graph of one worker, readable as of any recent epoch.

use std::collections::BTreeSet;
use std::rc::Rc;

use gyre_dataflow::{Epoch, EpochMap, HISTORY_EPOCHS, MAX_EPOCHS_IN_FLIGHT, StateMap};
use smallvec::SmallVec;

use super::accounts::AccountDirectory;
use super::changes::{UndoRecord, get_epoch_tag};
use super::idle_accounts::IdleAccounts;
use super::{Direction, GraphChanges, Vertex, VertexSpace};
use crate::export_copy::CopyTable;
use crate::state::{PackedLists, append_toggled, insert_sorted, remove_sorted, seek_vertex};

// The readable epochs have distinct tags.
const _: () =
    assert!(HISTORY_EPOCHS as usize + MAX_EPOCHS_IN_FLIGHT < PackedLists::MAX_TAG as usize);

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
    pub(super) lists: [PackedLists; 2],
    /// By direction, an epoch before which all lists were empty.
    load_epochs: [Epoch; 2],
    pub(super) seeds: StateMap<u32, ()>,
    pub(super) history: EpochMap<Rc<GraphChanges>>,
    pub(super) idle_accounts: IdleAccounts,
    /// The newest epoch whose events have been applied, and its [tag](get_epoch_tag).
    newest_epoch: Epoch,
    newest_tag: u16,
    /// They expire together with `history`.
    pub(crate) export_copies: CopyTable,
}

impl Graph {
    pub(super) fn new(worker: usize, worker_count: usize) -> Self {
        Self {
            space: VertexSpace::new(worker_count),
            worker,
            accounts: AccountDirectory::default(),
            lists: Default::default(),
            load_epochs: [0; 2],
            seeds: StateMap::default(),
            history: EpochMap::default(),
            idle_accounts: IdleAccounts::default(),
            newest_epoch: 0,
            newest_tag: get_epoch_tag(0),
            export_copies: CopyTable::default(),
        }
    }

    pub(super) fn set_newest_epoch(&mut self, epoch: Epoch) {
        (self.newest_epoch, self.newest_tag) = (epoch, get_epoch_tag(epoch));
    }

    /// Makes the lists empty before `epoch` in each direction in which `changes` are a load.
    pub(super) fn record_load_epoch(&mut self, epoch: Epoch, changes: &GraphChanges) {
        for (load_epoch, edges) in self.load_epochs.iter_mut().zip(&changes.edges) {
            if edges.is_load {
                *load_epoch = epoch;
            }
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

    /// Returns [`Self::find_index`] of each of `account_ids`, with overlapping cache misses.
    pub fn find_indexes(&self, account_ids: &[u64]) -> Vec<Option<u32>> {
        let mut indexes = self.accounts.list_probable_indexes(account_ids);
        (indexes.iter().flatten()).for_each(|&index| self.prefetch_account_id(index));
        for (index, &id) in indexes.iter_mut().zip(account_ids) {
            if index.is_some_and(|index| self.account_id(index) != id) {
                *index = self.find_index(id);
            }
        }
        indexes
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
        if epoch < self.load_epochs[direction as usize] {
            return 0;
        }
        let degree = self.lists[direction as usize].get_length(index);
        if !self.may_change_after(direction, index, epoch) {
            return degree;
        }
        (self.iterate_changes_after(direction, index, epoch)).fold(degree, |degree, change| {
            degree + change.removed.len() as u32 - change.added.len() as u32
        })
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
        if epoch < self.load_epochs[direction as usize]
            || self.may_change_after(direction, index, epoch)
        {
            self.neighbors(direction, index, epoch)
                .into_iter()
                .for_each(visit);
        } else {
            self.lists[direction as usize].for_each(index, visit);
        }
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
        if epoch < self.load_epochs[direction as usize] {
            return;
        }
        let start = neighbors.len();
        self.lists[direction as usize].append_to(index, neighbors);
        if self.may_change_after(direction, index, epoch) {
            undo_changes(
                self.iterate_changes_after(direction, index, epoch),
                neighbors,
                start,
            );
        }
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
        let mut neighbors = Vec::new();
        if epoch < self.load_epochs[direction as usize] {
            return neighbors;
        }
        loop {
            let newest_page =
                self.lists[direction as usize].read_page(index, start, limit.saturating_add(1));
            let iterate_lists = |start: Vertex| {
                let later_changes = (self.iterate_changes_after(direction, index, epoch))
                    .flat_map(|change| [change.added, change.removed]);
                ([&newest_page[..]].into_iter().chain(later_changes))
                    .map(move |list| &list[list.partition_point(|&neighbor| neighbor < start)..])
            };
            // A pass ends where the first list has supplied `limit` elements.
            let end = iterate_lists(start)
                .filter_map(|list| list.get(limit))
                .min();
            let mut lists = iterate_lists(start).map(|list| match end {
                Some(end) => &list[..list.partition_point(|neighbor| neighbor < end)],
                None => list,
            });
            let newest_part = lists.next().unwrap_or_default();
            let mut toggled = Vec::new();
            lists.for_each(|list| toggled.extend_from_slice(list));
            toggled.sort();
            append_toggled(newest_part, &toggled, limit, &mut neighbors);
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

    /// Returns the length of [`Self::seeds`].
    pub fn count_seeds(&self, epoch: Epoch) -> usize {
        (self.history.iterate_after(epoch).rev()).fold(self.seeds.len(), |count, changes| {
            count + changes.removed_seeds.len() - changes.added_seeds.len()
        })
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

    /// Returns the number of changes that a read of one list as of `epoch` undoes.
    #[inline]
    pub fn count_changes_after(&self, direction: Direction, index: u32, epoch: Epoch) -> usize {
        self.iterate_changes_after(direction, index, epoch).count()
    }

    /// Returns the changes of `epoch`, or `None` if it changed nothing on this worker.
    pub fn changes(&self, epoch: Epoch) -> Option<&Rc<GraphChanges>> {
        self.history.get(epoch)
    }

    /// Prefetches what [`Self::degree`] reads.
    #[inline]
    pub fn prefetch_degree(&self, direction: Direction, index: u32) {
        self.lists[direction as usize].prefetch_header(index);
    }

    /// Prefetches the first neighbors. It reads what [`Self::prefetch_degree`] prefetches.
    #[inline]
    pub fn prefetch_neighbors(&self, direction: Direction, index: u32) {
        self.lists[direction as usize].prefetch_list(index);
    }

    /// Returns the epoch in `epoch + 1..=newest_epoch` that has `tag`, if any.
    #[inline]
    fn find_tagged_epoch(&self, tag: u16, epoch: Epoch) -> Option<Epoch> {
        let period = if tag > self.newest_tag {
            PackedLists::MAX_TAG
        } else {
            0
        };
        let age = Epoch::from(self.newest_tag + period - tag);
        ((tag != 0) & (age < self.newest_epoch.saturating_sub(epoch)))
            .then(|| self.newest_epoch - age)
    }

    #[inline]
    fn may_change_after(&self, direction: Direction, index: u32, epoch: Epoch) -> bool {
        self.find_tagged_epoch(self.lists[direction as usize].get_tag(index), epoch)
            .is_some()
    }

    /// Iterates over the changes to one list after `epoch` and after the load, newest first.
    fn iterate_changes_after(
        &self,
        direction: Direction,
        index: u32,
        epoch: Epoch,
    ) -> impl Iterator<Item = UndoRecord<'_>> {
        let (mut tag, mut upper_bound) =
            (self.lists[direction as usize].get_tag(index), Epoch::MAX);
        std::iter::from_fn(move || {
            upper_bound = self
                .find_tagged_epoch(tag, epoch)
                .filter(|&found| found < upper_bound)?;
            let change = self.changes(upper_bound)?.edges(direction).find(index)?;
            tag = change.previous_tag;
            Some(change)
        })
    }
}

/// Undoes `changes` in the list `neighbors[start..]`.
///
/// Effective changes of one edge alternate, so the result is the symmetric difference of the list and all changes.
#[inline(never)]
fn undo_changes<'a>(
    changes: impl Iterator<Item = UndoRecord<'a>>,
    neighbors: &mut Vec<Vertex>,
    start: usize,
) {
    let [mut toggled, mut present, mut absent] =
        [const { SmallVec::<[Vertex; 32]>::new_const() }; 3];
    changes.for_each(|change| toggled.extend(change.added.iter().chain(change.removed).copied()));
    toggled.sort();
    let mut remainder = &neighbors[start..];
    for repeats in toggled
        .chunk_by(PartialEq::eq)
        .filter(|repeats| repeats.len() % 2 == 1)
    {
        if seek_vertex(&mut remainder, repeats[0]) {
            &mut present
        } else {
            &mut absent
        }
        .push(repeats[0]);
    }
    remove_sorted(&mut neighbors[start..], &present);
    neighbors.resize(neighbors.len() - present.len() + absent.len(), Vertex(0));
    insert_sorted(&mut neighbors[start..], &absent);
}
