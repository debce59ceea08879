//! Arrays of 64-bit values that are nearly all small, and their checkpoints.

use std::cell::RefCell;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, StateWriter, TableDelta};
use hashbrown::HashMap;

use super::change_sums::ChangeSums;
use super::changes::{Change, ListDecoder};
use super::mass_block::{LARGE, MassBlock};
use super::plan::Slot;
use crate::state::{LargeArray, RollingSnapshot, SnapshotRecord, prefetch};

pub(super) const BLOCK_LENGTH: usize = 1 << 15;

thread_local! {
    /// The working memory for encoding logs. Its page faults would take as long as the encoding.
    static LOG_SUMS: RefCell<ChangeSums> = RefCell::default();
}

/// The most indexes of one [`NarrowArray::read_values`].
pub(super) const READ_LENGTH: usize = 256;

/// An element of a [`NarrowArray`], which holds the *low part* of a value.
pub(super) trait Cell: Copy + Default {
    /// A value is *large* from here on, and so is its low part. A smaller value equals its low part.
    const MIN_LARGE: u64;
    /// The low part that a large value gets when it is assigned.
    const ASSIGNED_LOW_PART: u64;

    fn from_low_part(low_part: u64) -> Self;
    fn get_low_part(self) -> u64;
}

impl Cell for u32 {
    const MIN_LARGE: u64 = u32::MAX as u64;
    const ASSIGNED_LOW_PART: u64 = Self::MIN_LARGE;

    fn from_low_part(low_part: u64) -> Self {
        low_part as u32
    }

    fn get_low_part(self) -> u64 {
        self.into()
    }
}

/// Values by index, which are 0 beyond `cells`.
#[derive(Debug, Default)]
pub(super) struct NarrowArray<C: Cell> {
    pub cells: LargeArray<C>,
    /// Each large value minus its low part.
    remainders: HashMap<u32, u64>,
}

impl<C: Cell> NarrowArray<C> {
    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch(&self.cells, index as usize);
    }

    #[inline]
    pub fn get(&self, index: u32) -> u64 {
        let low_part = (self.cells.get(index as usize)).map_or(0, |cell| cell.get_low_part());
        if low_part < C::MIN_LARGE {
            return low_part;
        }
        low_part.wrapping_add(self.remainders[&index])
    }

    /// Replaces `values` by those at up to [`READ_LENGTH`] `indexes`. Separate passes overlap the cache misses of the
    /// cells, and then those of the remainders.
    #[inline]
    pub fn read_values(&self, indexes: impl Iterator<Item = u32> + Clone, values: &mut Vec<u64>) {
        indexes.clone().for_each(|index| self.prefetch(index));
        let get_low_part =
            |index| (self.cells.get(index as usize)).map_or(0, |cell: &C| cell.get_low_part());
        values.clear();
        values.extend(indexes.clone().map(get_low_part));
        let (mut large_cells, mut large_count) = ([(0, 0); READ_LENGTH], 0);
        for ((position, index), &low_part) in (0_u32..).zip(indexes).zip(&*values) {
            large_cells[large_count % READ_LENGTH] = (position, index);
            large_count += usize::from(low_part >= C::MIN_LARGE);
        }
        for (position, index) in &large_cells[..large_count] {
            let value = &mut values[*position as usize];
            *value = value.wrapping_add(self.remainders[index]);
        }
    }

    /// Applies `change`, and returns the previous value.
    #[inline]
    pub fn add(&mut self, change: Change) -> u64 {
        self.cells.grow_to(change.index as usize + 1);
        let cell = &mut self.cells[change.index as usize];
        let low_part = cell.get_low_part();
        let sum = low_part.wrapping_add_signed(change.difference);
        if low_part.max(sum) >= C::MIN_LARGE {
            return self.add_large(change);
        }
        *cell = C::from_low_part(sum);
        low_part
    }

    #[inline(never)]
    fn add_large(&mut self, Change { index, difference }: Change) -> u64 {
        let cell = &mut self.cells[index as usize];
        let remainder = self.remainders.entry(index).or_default();
        let previous_value = cell.get_low_part().wrapping_add(*remainder);
        let value = previous_value.wrapping_add_signed(difference);
        if value >= C::MIN_LARGE {
            *cell = C::from_low_part(C::ASSIGNED_LOW_PART);
            *remainder = value.wrapping_sub(C::ASSIGNED_LOW_PART);
        } else {
            *cell = C::from_low_part(value);
            self.remainders.remove(&index);
            if self.remainders.len() < self.remainders.capacity() / 8 {
                self.remainders.shrink_to_fit();
            }
        }
        previous_value
    }

    pub fn copy_block(&self, number: usize) -> MassBlock {
        let start = number * BLOCK_LENGTH;
        let cells = self
            .cells
            .chunks(BLOCK_LENGTH)
            .nth(number)
            .unwrap_or_default();
        let narrow = |value: u64| value.min(LARGE.into()) as u16;
        let mut masses = Vec::from_iter(cells.iter().map(|cell| narrow(cell.get_low_part())));
        let mut large_masses = Vec::new();
        for (index, mass) in (start as u32..).zip(&mut masses) {
            if *mass >= narrow(C::MIN_LARGE) {
                let value = self.get(index);
                *mass = narrow(value);
                large_masses.extend((*mass == LARGE).then_some(value));
            }
        }
        MassBlock {
            masses,
            large_masses,
        }
    }

    /// Appends `block`, after zeros for the blocks before `number` that were never written.
    fn append_block(&mut self, number: usize, block: MassBlock) {
        let start = number * BLOCK_LENGTH;
        self.cells.grow_to(start + block.masses.len());
        for (index, mass) in (start as u32..).zip(block.iterate_masses()) {
            let difference = mass as i64;
            self.add(Change { index, difference });
        }
    }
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
            snapshot: RollingSnapshot::new(1).allow_skipping(),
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
        self.values.cells.len().div_ceil(BLOCK_LENGTH)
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
        if (self.snapshot).count_changes(change_count, self.values.cells.len()) {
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
            let byte_count = count_bytes(&log) / 2;
            table.defer(move |table| {
                let list = LOG_SUMS.with_borrow_mut(|sums| sums.consolidate_lists(&log));
                table.put(&key, &list);
            });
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
    pub fn fill_column(&mut self, target: Slot, source: &NarrowArray<C>, mut cells: LargeArray<C>) {
        cells.resize(source.cells.len(), C::default());
        cells.copy_from_slice(&source.cells);
        let (target, length) = (self.get_or_create(target), cells.len());
        let remainders = source.remainders.clone();
        target.values = NarrowArray { cells, remainders };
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
