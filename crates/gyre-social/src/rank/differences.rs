//! The ranks that one epoch changed on one worker, derived from the query history.

use gyre_dataflow::Epoch;

use super::RankResults;
use crate::accounts::Chunk;

/// The most changes that one page decodes.
const MAX_VISITED_CHANGE_COUNT: usize = 1 << 17;

/// The most ranks that are looked up together.
const MAX_LOOKUP_COUNT: usize = 1 << 14;

/// Bounds the product of a page's rows and the epochs that each must undo.
const MAX_UNDO_COUNT: usize = 1 << 18;

/// The rank of the account at a local `index` before and after an epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RankDifference {
    pub index: u32,
    pub previous_units: u64,
    pub units: u64,
}

impl RankResults {
    /// Passes the ascending local indexes whose ranks `epoch` changed to `visit`, with their new ranks.
    pub(crate) fn visit_changed_ranks(&self, epoch: Epoch, mut visit: impl FnMut(&[(u32, u64)])) {
        let mut indexes = Vec::new();
        let mut flush =
            |indexes: &mut Vec<u32>| visit(&self.look_up_ranks(epoch, indexes.drain(..)));
        if let Some(changes) = self.history.get(epoch) {
            changes.iterate_from(0).for_each(|change| {
                indexes.push(change.index);
                if indexes.len() == MAX_LOOKUP_COUNT {
                    flush(&mut indexes);
                }
            });
            flush(&mut indexes);
        }
    }

    /// Returns some of the changes of `epoch` by at least `min_change` units, in ascending order from
    /// `start_index`, and the `start_index` of the next page. A retired epoch 0 has none.
    pub(crate) fn list_differences(
        &self,
        epoch: Epoch,
        min_change: u64,
        start_index: u32,
    ) -> Chunk<RankDifference, u32> {
        let Some(changes) = self.history.get(epoch) else {
            return Chunk::default();
        };
        let mut changes = changes.iterate_from(start_index);
        let max_length = MAX_UNDO_COUNT / (1 + self.history.count_epochs_after(epoch));
        let mut selected: Vec<_> = (changes.by_ref().take(MAX_VISITED_CHANGE_COUNT))
            .filter(|change| change.difference.unsigned_abs() >= min_change)
            .take(max_length.min(MAX_LOOKUP_COUNT))
            .collect();
        let length = self.limit_lookups(epoch, &selected, |change| Some(change.index));
        let next_change = selected.get(length).copied().or_else(|| changes.next());
        selected.truncate(length);
        let ranks = self.look_up_ranks(epoch, selected.iter().map(|change| change.index));
        let rows = (selected.iter().zip(ranks)).map(|(change, (index, units))| RankDifference {
            index,
            previous_units: units.wrapping_sub(change.difference as u64),
            units,
        });
        (rows.collect(), next_change.map(|change| change.index))
    }
}
