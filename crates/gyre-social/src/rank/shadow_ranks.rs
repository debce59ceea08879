//! The ranks that the masses of each shadow sum to, on one base worker.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, Epoch, StateWriter};

use super::change_sums::ChangeSums;
use super::changes::{Change, SLICE_LENGTH};
use super::column::Columns;
use super::narrow_array::NarrowArray;
use super::plan::{RankPlan, Slot};
use super::results::{FinishedRanks, PendingEpoch};

#[derive(Debug, Default)]
pub(super) struct ShadowRanks {
    /// By local index, as of the newest epoch that has left the loop.
    ranks: Columns<u32>,
    pub pending_epochs: BTreeMap<(Epoch, Slot), PendingEpoch>,
}

impl ShadowRanks {
    /// Applies the changes of `epoch`, and returns the ranks of the shadow that it promotes, if any.
    ///
    /// `live_ranks` are those of the previous epoch, and `sums` is working memory.
    pub fn finish_epoch(
        &mut self,
        epoch: Epoch,
        plan: &RankPlan,
        live_ranks: &NarrowArray<u32>,
        sums: &mut ChangeSums,
    ) -> Option<&NarrowArray<u32>> {
        let slots = || plan.iterate_sets().filter_map(|set| set.get_shadow_slot());
        (self.ranks).retain_slots(slots().filter(|&slot| Some(slot) != plan.copy_slot));
        if let Some(slot) = plan.copy_slot {
            self.ranks.fill_column(slot, live_ranks, Default::default());
        }
        for slot in slots() {
            if let Some(pending) = self.pending_epochs.remove(&(epoch, slot)) {
                let ranks = self.ranks.get_or_create(slot);
                sums.add_lists(&pending.lists);
                sums.drain(&mut |changes| {
                    for &change in changes {
                        ranks.values.add(change);
                    }
                });
                ranks.log_changes(&pending.lists);
            }
        }
        Some(
            &self
                .ranks
                .get_or_create(plan.live.get_shadow_slot()?)
                .values,
        )
    }

    /// Writes the ranks of slot `s` to the table `first_table + s`.
    pub fn write(&mut self, writer: &mut StateWriter, first_table: u8) {
        self.ranks.write(writer, first_table);
    }

    pub fn restore(&mut self, slot: Slot, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.ranks.get_or_create(slot).restore(key, value)
    }
}

/// Passes the changes that turn `finished` into `promoted` to `visit`, in ascending slices.
pub(super) fn visit_differences(
    finished: &mut FinishedRanks,
    promoted: &NarrowArray<u32>,
    mut visit: impl FnMut(&mut FinishedRanks, &[Change]),
) {
    let index_count = finished.ranks.len().max(promoted.len());
    let mut changes = Vec::with_capacity(SLICE_LENGTH);
    for start in (0..index_count).step_by(SLICE_LENGTH) {
        let indexes = (start..index_count.min(start + SLICE_LENGTH)).map(|index| index as u32);
        let differences = indexes.map(|index| Change {
            index,
            difference: promoted.get(index).wrapping_sub(finished.ranks.get(index)) as i64,
        });
        changes.clear();
        changes.extend(differences.filter(|change| change.difference != 0));
        visit(finished, &changes);
    }
}
