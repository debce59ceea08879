//! The ranks that the admitted masses of each shadow sum to, on one base worker.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, Epoch, StateWriter};
use itertools::Itertools;

use super::changes::{CHUNK_LENGTH, Change};
use super::masses::{MassColumn, MassColumns};
use super::plan::{RankPlan, Slot};
use super::results::{FinishedRanks, PendingEpoch};

#[derive(Debug, Default)]
pub(super) struct ShadowRanks {
    /// By local index, as of the newest epoch that has left the loop.
    ranks: MassColumns,
    pub pending_epochs: BTreeMap<(Epoch, Slot), PendingEpoch>,
}

impl ShadowRanks {
    /// Applies the changes of `epoch`, and returns the ranks of the shadow that it promotes, if any.
    ///
    /// `finished` holds the live ranks of the previous epoch.
    pub fn finish_epoch(
        &mut self,
        epoch: Epoch,
        plan: &RankPlan,
        finished: &FinishedRanks,
    ) -> Option<&MassColumn> {
        let slots = || plan.iterate_sets().filter_map(|set| set.get_shadow_slot());
        (self.ranks).retain_slots(slots().filter(|&slot| Some(slot) != plan.copy_slot));
        if let Some(slot) = plan.copy_slot {
            let ranks = self.ranks.get_or_create(slot);
            ranks.grow_to(finished.index_count());
            for indexes in &(0..finished.index_count() as u32).chunks(CHUNK_LENGTH) {
                let copy_rank = |index| Change {
                    index,
                    difference: finished.get(index) as i64,
                };
                ranks.add_changes(&Vec::from_iter(indexes.map(copy_rank)));
            }
        }
        for slot in slots() {
            if let Some(pending) = self.pending_epochs.remove(&(epoch, slot)) {
                let ranks = self.ranks.get_or_create(slot);
                pending.consolidate(|changes| ranks.add_changes(changes));
            }
        }
        Some(self.ranks.get_or_create(plan.live.get_shadow_slot()?))
    }

    /// Writes the ranks of slot `s` to the table `first_table + s`.
    pub fn write(&mut self, writer: &mut StateWriter, first_table: u8) {
        self.ranks.write(writer, first_table);
    }

    pub fn restore(&mut self, slot: Slot, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.ranks.get_or_create(slot).restore(key, value, 0)
    }
}

/// Passes the changes that turn `finished` into `promoted` to `visit`, in ascending chunks.
pub(super) fn visit_differences(
    finished: &mut FinishedRanks,
    promoted: &MassColumn,
    mut visit: impl FnMut(&mut FinishedRanks, &[Change]),
) {
    let index_count = finished.index_count().max(promoted.index_count());
    let mut changes = Vec::with_capacity(CHUNK_LENGTH);
    for start in (0..index_count).step_by(CHUNK_LENGTH) {
        let indexes = (start..index_count.min(start + CHUNK_LENGTH)).map(|index| index as u32);
        let differences = indexes.map(|index| Change {
            index,
            difference: promoted.get(index).wrapping_sub(finished.get(index)) as i64,
        });
        changes.clear();
        changes.extend(differences.filter(|change| change.difference != 0));
        visit(finished, &changes);
    }
}
