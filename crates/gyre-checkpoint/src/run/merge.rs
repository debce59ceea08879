//! Merges one table across consecutive runs.

use std::cmp::Ordering;
use std::sync::Arc;

use gyre_dataflow::TableId;

use super::reader::TableCursor;
use super::{RunError, RunReader, RunRecord};

/// Yields each key of a table once, in order, with its record from the newest run that has it.
///
/// The cursors are kept sorted by insertion from the front. There are few of them and the oldest
/// run supplies most records, so that takes fewer comparisons than a heap.
pub struct TableMerger {
    /// The cursors, oldest run first.
    cursors: Vec<TableCursor>,
    /// The indexes of the cursors that have a record, in ascending order of key. The keys are
    /// distinct, because a cursor skips a record that a newer run overrides.
    order: Vec<usize>,
}

impl TableMerger {
    /// Starts to merge `table` across `runs`, which are ordered oldest first.
    pub fn new(runs: &[Arc<RunReader>], table: &TableId) -> Result<Self, RunError> {
        let cursors: Vec<_> = runs
            .iter()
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
        // `moving` belongs in `order[rank]` or later; all entries before it have smaller keys.
        let mut moving = self.order[0];
        let mut rank = 0;
        while self.cursors[moving].advance()? {
            loop {
                let ordering = self.order.get(rank + 1).map_or(Ordering::Less, |&next| {
                    self.cursors[moving].compare_key(&self.cursors[next])
                });
                if ordering == Ordering::Less {
                    self.order[rank] = moving;
                    return Ok(());
                }
                let next = self.order[rank + 1];
                rank += 1;
                if ordering == Ordering::Equal {
                    self.order[rank - 1] = moving.max(next);
                    moving = moving.min(next);
                    break;
                }
                self.order[rank - 1] = next;
            }
        }
        self.order.remove(rank);
        Ok(())
    }
}
