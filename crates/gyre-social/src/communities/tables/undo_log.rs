//! The rows that recent epochs replaced.

use gyre_dataflow::{DecodeError, Epoch, EpochMap, HISTORY_EPOCHS, TableDelta};

use super::block::Block;
use super::row_map::RowMap;

/// For each recent epoch, the previous row of each key that the epoch changed. The key is the first
/// column.
#[derive(Default)]
pub(in crate::communities) struct UndoLog<const N: usize> {
    epochs: EpochMap<(Epoch, Block<N>)>,
    /// The key and the epoch of each row.
    changed_keys: RowMap<2, 2>,
    last_changed_epoch: Epoch,
}

impl<const N: usize> UndoLog<N> {
    /// Records the ascending `previous_rows` of the keys that `epoch` changed, and passes each row
    /// that no query needs any more to `expire_row`.
    pub fn record_epoch(
        &mut self,
        epoch: Epoch,
        previous_rows: &[[u64; N]],
        mut expire_row: impl FnMut([u64; N]),
    ) {
        // The changes of the oldest readable epoch are never undone, but can be listed.
        while let Some((old_epoch, block)) = self.epochs.remove_expired(epoch, HISTORY_EPOCHS + 1) {
            let rows = block.iterate_from(0).inspect(|&row| expire_row(row));
            (self.changed_keys).assign_rows(rows.map(|row| [row[0], old_epoch]), false);
        }
        // No query asks about the state before epoch 0.
        if epoch > 0 && !previous_rows.is_empty() {
            (self.changed_keys).assign_rows(previous_rows.iter().map(|row| [row[0], epoch]), true);
            (self.epochs).insert(epoch, (epoch, Block::from_rows(previous_rows)));
            self.last_changed_epoch = epoch;
        }
    }

    /// Returns the row of `key` at the end of `epoch`, or `None` if `key` has not changed since.
    #[inline]
    pub fn find_row(&self, key: u64, epoch: Epoch) -> Option<[u64; N]> {
        if epoch >= self.last_changed_epoch {
            return None;
        }
        let next_change = self.changed_keys.iterate_from([key, epoch + 1]).next();
        let [_, next_epoch] = next_change.filter(|change| change[0] == key)?;
        let (_, block) = self.epochs.get(next_epoch)?;
        Some(block.get_row(block.search_key(&[key]).ok()?))
    }

    /// Prefetches what [`Self::find_row`] reads first.
    pub fn prefetch_rows(&self, keys: impl Iterator<Item = u64>, epoch: Epoch) {
        if epoch < self.last_changed_epoch {
            (self.changed_keys).prefetch_rows(keys.map(|key| [key, epoch + 1]));
        }
    }

    /// Returns the number of keys that `epoch` changed.
    pub fn count_changes(&self, epoch: Epoch) -> usize {
        self.epochs.get(epoch).map_or(0, |(_, block)| block.len())
    }

    /// Iterates over the rows that `epoch` replaced, without the first `start`.
    pub fn iterate_changes(&self, epoch: Epoch, start: usize) -> impl Iterator<Item = [u64; N]> {
        (self.epochs.get(epoch).into_iter()).flat_map(move |(_, block)| block.iterate_from(start))
    }

    /// Iterates over the rows of all epochs.
    pub fn iterate_rows(&self) -> impl Iterator<Item = [u64; N]> {
        (self.epochs.iterate_after(0)).flat_map(|(_, block)| block.iterate_from(0))
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        (self.epochs).checkpoint_with(table, |(_, block), buffer| block.encode(buffer));
        self.epochs.declare_expiry(table);
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.epochs.restore_with(key, |epoch| {
            let block = Block::decode(value)?;
            (self.changed_keys).assign_rows(block.iterate_from(0).map(|row| [row[0], epoch]), true);
            self.last_changed_epoch = epoch;
            Ok((epoch, block))
        })
    }
}
