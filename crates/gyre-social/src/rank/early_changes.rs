//! Applies most changes of the oldest epoch in flight before its last report, while the worker is idle.
//!
//! The epoch's summary then waits only for the changes of its last iterations, and no long run delays
//! the other epochs. How much is applied early depends on timing, and affects no result.
//! See `journal/rank-sums-in-slices.md`.

use std::ops::Range;

use super::change_sums::ChangeSums;
use super::changes::Change;
use super::narrow_array::NarrowArray;
use super::results::{FinishedRanks, PendingEpoch, RankTotals};
use crate::graph::Graph;

/// The changes of an epoch with more reported bytes are not copied, which bounds the memory.
const MAX_EARLY_BYTES: usize = 1 << 22;

/// The number of indexes whose sums one step applies. At the full load that takes about 0.1 ms.
const STEP_INDEX_COUNT: usize = 1 << 17;

/// The progress of the oldest epoch in flight.
#[derive(Debug, Default)]
pub(super) struct EarlyChanges {
    /// The number of the epoch's lists that have been added to the sums.
    pub summed_list_count: usize,
    /// The sums below this index have been applied once.
    end_index: usize,
    /// The changes that the array of ranks already has, in ascending order of index.
    pub changes: Vec<Change>,
    /// The effect of `changes` on the totals, which those still lack.
    totals: RankTotals,
    /// The indexes of `changes` that may enter or leave the top candidates, which those still lack.
    candidate_indexes: Vec<u32>,
}

impl EarlyChanges {
    /// Takes the memory of `spare_changes`, unless it has its own.
    pub fn reuse_memory(&mut self, spare_changes: &mut Vec<Change>) {
        if self.changes.capacity() == 0 {
            self.changes = std::mem::take(spare_changes);
            self.changes.shrink_to(2 * self.changes.len());
            self.changes.clear();
        }
    }

    /// Does one step for `pending`, and returns whether there was any. It applies nothing until the
    /// first five sixths of `iteration_count` are reported, which hold about 95% of the messages.
    pub fn advance(
        &mut self,
        pending: &PendingEpoch,
        iteration_count: u32,
        sums: &mut ChangeSums,
        finished: &mut FinishedRanks,
        graph: &Graph,
    ) -> bool {
        if !pending.is_live_only || pending.byte_count > MAX_EARLY_BYTES {
            return false;
        }
        let unsummed_list = pending.lists.get(self.summed_list_count);
        let has_enough_reports = pending.get_reported_iteration() >= Some(iteration_count * 5 / 6);
        let is_applying = self.end_index > 0 || (has_enough_reports && unsummed_list.is_none());
        if is_applying && self.end_index < graph.index_count() {
            self.apply_sums(self.end_index + STEP_INDEX_COUNT, sums, finished, graph);
        } else if let Some(list) = unsummed_list {
            sums.add_lists(std::slice::from_ref(list));
            self.summed_list_count += 1;
        } else {
            return false;
        }
        true
    }

    /// Moves the sums up to `end_index` to the ranks.
    fn apply_sums(
        &mut self,
        end_index: usize,
        sums: &mut ChangeSums,
        finished: &mut FinishedRanks,
        graph: &Graph,
    ) {
        finished.ranks.grow_to(graph.index_count());
        let threshold_units = finished.top_candidates.threshold_units();
        let indexes = std::mem::replace(&mut self.end_index, end_index)..end_index;
        sums.drain_range(indexes, &mut |changes| {
            let ranks = &mut finished.ranks;
            (self.totals).apply_changes(changes, ranks, graph, |index, previous_units, ranked| {
                if previous_units.max(ranked.rank_units) >= threshold_units {
                    self.candidate_indexes.push(index);
                }
            });
            self.changes.extend_from_slice(changes);
        });
    }

    /// Returns the applied changes within `indexes`.
    pub fn find_changes(&self, indexes: Range<usize>) -> &[Change] {
        let find_position =
            |bound| (self.changes).partition_point(|change| (change.index as usize) < bound);
        &self.changes[find_position(indexes.start)..find_position(indexes.end)]
    }

    /// Returns the applied difference at `index`.
    #[inline]
    pub fn get_difference(&self, index: u32) -> i64 {
        let position = (self.changes).binary_search_by_key(&index, |change| change.index);
        position.map_or(0, |position| self.changes[position].difference)
    }

    /// Adds the applied changes to the totals and the top candidates, and returns them.
    pub fn commit(self, finished: &mut FinishedRanks, graph: &Graph) -> Vec<Change> {
        finished.totals.add(self.totals);
        for index in self.candidate_indexes {
            let ranked = finished.get_ranked_account(index, graph);
            finished.top_candidates.update(index, u64::MAX, ranked);
        }
        self.changes
    }
}

/// Adds `factor` times `changes` to `ranks`.
pub(super) fn add_multiple(factor: i64, changes: &[Change], ranks: &mut NarrowArray<u32>) {
    for &Change { index, difference } in changes {
        let difference = difference.wrapping_mul(factor);
        ranks.add(Change { index, difference });
    }
}
