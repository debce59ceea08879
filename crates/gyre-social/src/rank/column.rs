//! The checkpoints of arrays of masses or ranks.

use std::sync::Mutex;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, StateWriter, TableDelta};

use super::change_sums::ChangeSums;
use super::changes::ListDecoder;
use super::mass_block::MassBlock;
use super::narrow_array::{BLOCK_LENGTH, Cell, NarrowArray};
use super::plan::Slot;
use crate::state::{LargeArray, RollingSnapshot, SnapshotRecord};

/// A higher ratio rewrites fewer blocks, and stores more logs. See `journal/rewriting-masses.md`.
const LOG_BYTES_PER_BLOCK_BYTE: usize = 2;

/// Unused working memory for encoding logs, whose page faults would take as long as the encoding.
/// The threads that encode them are short-lived.
static SPARE_SUMS: Mutex<Vec<ChangeSums>> = Mutex::new(Vec::new());

/// Returns one list with the sums of the lists of `log`.
fn consolidate_log(log: &[Bytes]) -> Bytes {
    let lock_spares = || SPARE_SUMS.lock().expect("no holder of the lock panics");
    let mut sums = lock_spares().pop().unwrap_or_default();
    let list = sums.consolidate_lists(log);
    lock_spares().push(sums);
    list
}

/// A checkpointed [`NarrowArray`].
#[derive(Debug)]
pub(super) struct Column<C: Cell> {
    /// All changes of these must be passed to [`Self::log_changes`].
    pub values: NarrowArray<C>,
    /// The number of leading cells whose derived content the owner has computed. A restore resets it.
    pub prepared_count: usize,
    /// The changes since the last checkpoint, unless `snapshot` has abandoned its log.
    log: Vec<Bytes>,
    snapshot: RollingSnapshot,
    /// The snapshot and the block count before [`Self::clear`], until a checkpoint deletes the records.
    cleared_snapshot: Option<(RollingSnapshot, usize)>,
}

impl<C: Cell> Default for Column<C> {
    fn default() -> Self {
        Self {
            values: NarrowArray::default(),
            prepared_count: 0,
            log: Vec::new(),
            snapshot: RollingSnapshot::new(1).with_short_rewrites(),
            cleared_snapshot: None,
        }
    }
}

/// Returns the size of `lists`.
pub(super) fn count_bytes(lists: &[Bytes]) -> usize {
    lists.iter().map(Bytes::len).sum()
}

impl<C: Cell> Column<C> {
    fn count_blocks(&self) -> usize {
        self.values.len().div_ceil(BLOCK_LENGTH)
    }

    /// Sets all values to 0, and frees their memory.
    fn clear(&mut self) {
        let block_count = self.count_blocks();
        let previous = std::mem::take(self);
        self.cleared_snapshot = (previous.cleared_snapshot)
            .or((block_count > 0).then_some((previous.snapshot, block_count)));
    }

    /// Keeps `lists`, which have been applied to the values, for the next checkpoint.
    pub fn log_changes(&mut self, lists: &[Bytes]) {
        // A change takes about two bytes.
        let change_count = count_bytes(lists) / 2;
        if (self.snapshot).count_changes(change_count, self.values.len()) {
            self.log.extend_from_slice(lists);
        } else if change_count > 0 {
            self.log.clear();
        }
    }

    /// Hands the log and copies of the due blocks to `table`, which encodes them later.
    pub fn write(&mut self, table: &mut TableDelta) {
        if let Some((snapshot, block_count)) = self.cleared_snapshot.take() {
            snapshot.delete_records(table, block_count);
        }
        let (log, block_count) = (std::mem::take(&mut self.log), self.count_blocks());
        // The sizes are estimates: sums take half the bytes of their terms, and a mass four bits.
        let put_log = |table: &mut TableDelta, key: Vec<u8>| {
            let byte_count = count_bytes(&log) / 2 / LOG_BYTES_PER_BLOCK_BYTE;
            table.defer(move |table| table.put(&key, &consolidate_log(&log)));
            byte_count
        };
        let put_block = |table: &mut TableDelta, key: [u8; 9], number| {
            let block = self.values.copy_block(number);
            let byte_count = block.masses.len().div_ceil(2);
            table.defer(move |table| table.put(&key, &block.encode()));
            byte_count
        };
        (self.snapshot).write_records(table, block_count, put_log, put_block);
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let values = &mut self.values;
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(number) => values.append_block(number, MassBlock::decode(value)?),
            SnapshotRecord::Log(scope) => {
                ListDecoder::default().decode_lists(&[value], |changes| {
                    for change in changes.iter() {
                        if scope.contains(change.index as usize / BLOCK_LENGTH) {
                            values.add(change);
                        }
                    }
                })?
            }
        }
        Ok(())
    }
}

/// One column for each slot.
#[derive(Debug, Default)]
pub(super) struct Columns<C: Cell>(Vec<Column<C>>);

impl<C: Cell> Columns<C> {
    pub fn get_or_create(&mut self, slot: Slot) -> &mut Column<C> {
        let column_count = self.0.len().max(usize::from(slot) + 1);
        self.0.resize_with(column_count, Column::default);
        &mut self.0[usize::from(slot)]
    }

    /// Copies `source` to the empty column `target`, in the memory of `cells`.
    pub fn fill_column(&mut self, target: Slot, source: &NarrowArray<C>, cells: LargeArray<C>) {
        let (target, length) = (self.get_or_create(target), source.len());
        target.values = source.copy_into(cells);
        // The next checkpoint then writes the whole column.
        target.snapshot.count_changes(length, length);
    }

    /// Like [`Self::fill_column`], from the column of the slot `source`.
    pub fn copy_column(&mut self, target: Slot, source: Slot, cells: LargeArray<C>) {
        let column = std::mem::take(self.get_or_create(source));
        self.fill_column(target, &column.values, cells);
        self.get_or_create(target).prepared_count = column.prepared_count;
        *self.get_or_create(source) = column;
    }

    /// Clears the columns that are not in `slots`.
    pub fn retain_slots(&mut self, slots: impl Iterator<Item = Slot> + Clone) {
        for (slot, column) in (0..).zip(&mut self.0) {
            if !slots.clone().any(|retained| retained == slot) {
                column.clear();
            }
        }
    }

    /// Writes the column of slot `s` to the table `first_table + s`.
    pub fn write(&mut self, writer: &mut StateWriter, first_table: u8) {
        for (table, column) in (first_table..).zip(&mut self.0) {
            column.write(writer.table(table));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gyre_dataflow::{Iteration, TableId};
    use rand::prelude::*;

    use super::*;
    use crate::rank::changes::Change;
    use crate::rank::changes::tests::{encode_changes, sum_changes};
    use crate::rank::masses::MassColumn;

    /// Adds a checkpoint of `masses` to `records`, and returns the column that they restore.
    fn restore_column(
        masses: &mut MassColumn,
        records: &mut BTreeMap<Vec<u8>, Vec<u8>>,
    ) -> MassColumn {
        let mut table = TableDelta::new(TableId {
            operator: String::new(),
            iteration: Iteration::ROOT,
            table: 0,
        });
        masses.write(&mut table);
        table.write_all_deferred();
        for (key, value) in table.entries() {
            match value {
                Some(value) => records.insert(key.to_vec(), value.to_vec()),
                None => records.remove(key),
            };
        }
        let mut restored = MassColumn::default();
        for (key, value) in records {
            restored.restore(key, value).unwrap();
        }
        restored
    }

    /// Every checkpoint is restored, and the run continues from every seventh restored column.
    #[test]
    fn every_checkpoint_of_a_growing_column_restores_exactly() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut masses, mut records) = (MassColumn::default(), BTreeMap::new());
        let mut expected = Vec::new();
        for step in 0..300 {
            expected.resize(50_000 + 300 * step, 0_u64);
            let change_count = match step % 100 {
                0 => 15_000,
                _ => random.random_range(0..4_000),
            };
            let mut changes = Vec::new();
            for _ in 0..change_count {
                let index = random.random_range(0..expected.len() as u32);
                let shift = [0, 47, 48, 54, 54, 62, 62, 63].choose(&mut random).unwrap();
                let mass = random.random::<u64>() >> shift;
                let previous_mass = std::mem::replace(&mut expected[index as usize], mass);
                let difference = mass.wrapping_sub(previous_mass) as i64;
                assert_eq!(
                    masses.values.add(Change { index, difference }),
                    previous_mass
                );
                changes.push(Change { index, difference });
            }
            masses.log_changes(&[encode_changes(&sum_changes(&changes))]);
            let restored = restore_column(&mut masses, &mut records);
            assert!(
                records.len() < 60,
                "step {step} leaves {} records",
                records.len()
            );

            let actual = (0..expected.len() as u32).map(|index| restored.values.get(index));
            assert!(actual.eq(expected.iter().copied()), "step {step}");
            if step % 7 == 0 {
                masses = restored;
            }
        }
    }
}
