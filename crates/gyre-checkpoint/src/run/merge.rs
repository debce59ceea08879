//! Merges one table across consecutive runs.

use std::cmp::Ordering;
use std::sync::Arc;

use gyre_dataflow::TableId;

use super::reader::TableCursor;
use super::{Expiry, RunError, RunReader, RunRecord};

/// Yields each key of a table once, in order, with its record from the newest run that has it.
///
/// The cursors are kept sorted. Consecutive records mostly come from one run, which then costs one
/// comparison.
pub struct TableMerger {
    /// The cursors, oldest run first.
    cursors: Vec<TableCursor>,
    /// The indexes of the cursors that have a record, in ascending order of key. The keys are
    /// distinct, because a cursor skips a record that a newer run overrides.
    order: Vec<usize>,
}

impl TableMerger {
    /// Starts to merge `table` across `runs`, which are ordered oldest first, without reading what
    /// is expired according to `expiry`.
    pub fn new(
        runs: &[Arc<RunReader>],
        table: &TableId,
        expiry: &Expiry,
    ) -> Result<Self, RunError> {
        let cursors: Vec<_> = runs
            .iter()
            .filter(|run| !expiry.is_expired(table, run.directory().id.checkpoint.epoch))
            .filter_map(|run| run.open_table(table))
            .collect();
        let mut merger = Self {
            order: Vec::with_capacity(cursors.len()),
            cursors,
        };
        for cursor_index in 0..merger.cursors.len() {
            merger.order.insert(0, cursor_index);
            merger.advance()?;
        }
        Ok(merger)
    }

    /// Returns the current record, or `None` at the end of the table.
    #[inline]
    pub fn get_record(&self) -> Option<RunRecord<'_>> {
        Some(self.cursors[*self.order.first()?].get_record())
    }

    /// Moves to the next key.
    ///
    /// # Panics
    ///
    /// Panics at the end of the table.
    #[inline]
    pub fn advance(&mut self) -> Result<(), RunError> {
        // The cursor at `rank` belongs there or later; all before it have smaller keys.
        let mut rank = 0;
        while self.cursors[self.order[rank]].advance()? {
            let (moving, later) = (self.order[rank], &self.order[rank + 1..]);
            let compare_cursor =
                |&index: &usize| self.cursors[index].compare_key(&self.cursors[moving]);
            if later
                .first()
                .map(compare_cursor)
                .is_none_or(Ordering::is_gt)
            {
                return Ok(());
            }
            let position = later.binary_search_by(compare_cursor);
            let (Ok(passed_count) | Err(passed_count)) = position;
            self.order[rank..=rank + passed_count].rotate_left(1);
            if position.is_err() {
                return Ok(());
            }
            // The older of the two records with this key is skipped.
            rank += passed_count + 1;
            if moving < self.order[rank] {
                self.order.swap(rank - 1, rank);
            }
        }
        self.order.remove(rank);
        Ok(())
    }
}
