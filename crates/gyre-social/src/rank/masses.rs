//! The masses of one worker's accounts at one iteration.

use std::hint::select_unpredictable;
use std::sync::Arc;

use gyre_dataflow::growth::{assert_array_length, reserve_array};
use gyre_dataflow::prefetch::prefetch_packed;
use gyre_dataflow::{DecodeError, StateWriter, TableDelta};
use hashbrown::HashMap;

use super::changes::{Change, ChangeList, SmallChange, decode_changes, encode_lists};
use super::mass_block::{LARGE, MassBlock};
use super::plan::Slot;
use super::share::Slack;
use crate::state::{Lookahead, PREFETCH_DISTANCE, RollingSnapshot, SnapshotRecord, grow_to};

const MAX_SLACK: u8 = 15;
const BLOCK_LENGTH: usize = 4096;

/// The number of messages whose masses fit in the first-level cache together.
pub(super) const MAX_CHUNK_LENGTH: usize = 1 << u8::BITS;

/// Everything that most messages need, so that they cost one cache miss.
///
/// The total mass is 4 to 16 units per edge, so all but the most followed accounts fit in 16 bits.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
struct Cell {
    /// The mass, or [`LARGE`] if it is in `large_masses`.
    mass: u16,
    /// Lower bounds of [`Slack::down`] in the low 4 bits and of [`Slack::up`] in the high 4 bits.
    /// Zero is always valid, so this is not checkpointed.
    slack: u8,
}

#[derive(Debug, Default)]
struct Cells {
    cells: Vec<Cell>,
    large_masses: HashMap<u32, u64>,
}

impl Cells {
    #[inline]
    fn get(&self, index: u32) -> u64 {
        match self.cells.get(index as usize).map_or(0, |cell| cell.mass) {
            LARGE => self.large_masses[&index],
            mass => mass.into(),
        }
    }

    #[inline]
    fn set(&mut self, index: u32, mass: u64) {
        grow_to(&mut self.cells, index as usize + 1);
        let cell = Cell {
            mass: mass.min(LARGE.into()) as u16,
            slack: 0,
        };
        let previous_cell = std::mem::replace(&mut self.cells[index as usize], cell);
        if mass >= LARGE.into() || previous_cell.mass == LARGE {
            self.set_large(index, mass);
        }
    }

    #[inline(never)]
    fn set_large(&mut self, index: u32, mass: u64) {
        if mass >= LARGE.into() {
            self.large_masses.insert(index, mass);
        } else {
            self.large_masses.remove(&index);
        }
    }

    fn copy_block(&self, number: usize) -> MassBlock {
        let start = number * BLOCK_LENGTH;
        let cells = &self.cells[start..self.cells.len().min(start + BLOCK_LENGTH)];
        let masses: Vec<_> = cells.iter().map(|cell| cell.mass).collect();
        let mut large_masses = Vec::new();
        if masses.contains(&LARGE) {
            let indexes = (start as u32..)
                .zip(&masses)
                .filter(|&(_, &mass)| mass == LARGE);
            large_masses.extend(indexes.map(|(index, _)| self.large_masses[&index]));
        }
        MassBlock {
            masses,
            large_masses,
        }
    }

    fn load_block(&mut self, number: usize, block: &MassBlock) {
        let start = number * BLOCK_LENGTH;
        assert_array_length::<Cell>(start);
        // A block that was never written holds only zeros.
        self.cells.resize(start, Cell::default());
        self.cells
            .extend(block.masses.iter().map(|&mass| Cell { mass, slack: 0 }));
        let indexes = (start as u32..)
            .zip(&block.masses)
            .filter(|&(_, &mass)| mass == LARGE);
        let entries = block.large_masses.iter().zip(indexes);
        self.large_masses
            .extend(entries.map(|(&mass, (index, _))| (index, mass)));
    }
}

/// A checkpointed array of masses by local index.
#[derive(Debug)]
pub(super) struct MassColumn {
    cells: Cells,
    /// The changes since the last checkpoint, unless `snapshot` has abandoned its log.
    log: Vec<Arc<ChangeList>>,
    snapshot: RollingSnapshot,
    /// The snapshot and the block count before [`Self::clear`], until a checkpoint deletes the records.
    cleared_snapshot: Option<(RollingSnapshot, usize)>,
}

impl Default for MassColumn {
    fn default() -> Self {
        Self {
            cells: Cells::default(),
            log: Vec::new(),
            snapshot: RollingSnapshot::new(1).allow_skipping(),
            cleared_snapshot: None,
        }
    }
}

impl MassColumn {
    /// Returns an upper bound of the indexes that have a mass.
    pub fn index_count(&self) -> usize {
        self.cells.cells.len()
    }

    /// Sets all masses to 0, and frees their memory.
    fn clear(&mut self) {
        let block_count = self.index_count().div_ceil(BLOCK_LENGTH);
        let previous = std::mem::take(self);
        self.cleared_snapshot = (previous.cleared_snapshot)
            .or((block_count > 0).then_some((previous.snapshot, block_count)));
    }

    #[inline]
    pub fn get(&self, index: u32) -> u64 {
        self.cells.get(index)
    }

    /// Adds `messages` to the masses.
    ///
    /// Those within the slack are appended to `changes`. For each other one, it calls `visit` with the
    /// index and the previous mass, and leaves no slack.
    #[inline]
    pub fn add_messages(
        &mut self,
        messages: &[SmallChange],
        changes: &mut ChangeList,
        mut visit: impl FnMut(u32, u64),
    ) {
        let max_index = messages.iter().fold(0, |max, it| it.index.max(max));
        grow_to(&mut self.cells.cells, max_index as usize + 1);
        let mut lookahead = Lookahead::with_distance(messages, 3 * PREFETCH_DISTANCE);
        let [mut fitting, mut exceeding] = [[SmallChange::default(); MAX_CHUNK_LENGTH]; 2];
        for chunk in messages.chunks(MAX_CHUNK_LENGTH) {
            let (cells, mut exceeding_count) = (&mut self.cells.cells[..], 0);
            // Whether a message fits is unpredictable, so this has no branch on it.
            for (position, &message) in chunk.iter().enumerate() {
                lookahead.advance(|later| prefetch_packed(cells, later.index as usize));
                let cell = &mut cells[message.index as usize];
                let down =
                    i32::from(cell.slack & MAX_SLACK).wrapping_add(message.difference) as u32;
                let up = i32::from(cell.slack >> 4).wrapping_sub(message.difference) as u32;
                // Both are in 0..=30 if the difference fits, and otherwise one of them is negative.
                let fits = down | up <= 31;
                let slack = pack_slack(Slack {
                    down: down.into(),
                    up: up.into(),
                });
                *cell = Cell {
                    mass: cell.mass.wrapping_add(select_unpredictable(
                        fits,
                        message.difference as u16,
                        0,
                    )),
                    slack: select_unpredictable(fits, slack, 0),
                };
                fitting[(position - exceeding_count) % MAX_CHUNK_LENGTH] = message;
                exceeding[exceeding_count % MAX_CHUNK_LENGTH] = message;
                exceeding_count += usize::from(!fits);
            }
            for &SmallChange { index, difference } in &exceeding[..exceeding_count] {
                visit(index, self.add_beyond_slack(index, difference.into()));
            }
            changes.extend_small(&fitting[..chunk.len() - exceeding_count]);
        }
    }

    /// Adds and logs `changes`.
    pub fn add_changes(&mut self, changes: &[Change]) {
        let (mut list, mut lookahead) = (
            ChangeList::with_capacity(changes.len()),
            Lookahead::new(changes),
        );
        for &Change { index, difference } in changes {
            lookahead.advance(|later| self.prefetch(later.index));
            self.add_beyond_slack(index, difference);
            list.push(index, difference);
        }
        self.log_changes(&Arc::new(list));
    }

    /// Adds `difference` to the mass at `index`, leaves it no slack, and returns the previous mass.
    #[inline]
    pub fn add_beyond_slack(&mut self, index: u32, difference: i64) -> u64 {
        let mass = self.cells.get(index);
        self.cells.set(index, mass.wrapping_add_signed(difference));
        mass
    }

    /// Extends the column with masses of 0 to at least `index_count`.
    pub fn grow_to(&mut self, index_count: usize) {
        grow_to(&mut self.cells.cells, index_count);
    }

    /// Keeps all `changes` of one epoch for the next checkpoint.
    pub fn log_changes(&mut self, changes: &Arc<ChangeList>) {
        if self.count_changes(changes.len()) {
            self.append_to_log(changes.clone());
        }
    }

    /// Counts the changes of one epoch, and returns whether [`Self::append_to_log`] must follow.
    pub fn count_changes(&mut self, change_count: usize) -> bool {
        let is_logged = (self.snapshot).count_changes(change_count, self.cells.cells.len());
        if !is_logged && change_count > 0 {
            self.log.clear();
        }
        is_logged
    }

    pub fn append_to_log(&mut self, changes: Arc<ChangeList>) {
        self.log.push(changes);
    }

    /// Records how far the mass at `index` can move without changing the share.
    #[inline]
    pub fn set_slack(&mut self, index: u32, slack: Slack) {
        if let Some(cell) = self.cells.cells.get_mut(index as usize) {
            let mass = cell.mass;
            let down = if mass == LARGE {
                0
            } else {
                slack.down.min(mass.into())
            };
            let up = slack.up.min((LARGE - 1).saturating_sub(mass).into());
            cell.slack = pack_slack(Slack { down, up });
        }
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch_packed(&self.cells.cells, index as usize);
    }

    /// Hands the log and copies of the due blocks to `table`, which encodes them later.
    pub fn write(&mut self, table: &mut TableDelta) {
        if let Some((snapshot, block_count)) = self.cleared_snapshot.take() {
            snapshot.delete_records(table, block_count);
        }
        let (log, cells) = (std::mem::take(&mut self.log), &self.cells);
        let put_log = |table: &mut TableDelta, key: Vec<u8>| {
            let change_count = log.iter().map(|list| list.len()).sum();
            table.defer(move |table| {
                let mut bytes = Vec::new();
                encode_lists(&Vec::from_iter(log.iter().map(Arc::as_ref)), &mut bytes);
                table.put(&key, &bytes);
            });
            change_count
        };
        let put_block = |table: &mut TableDelta, key: [u8; 9], number| {
            let block = cells.copy_block(number);
            table.defer(move |table| table.put(&key, &block.encode()));
            BLOCK_LENGTH
        };
        let block_count = cells.cells.len().div_ceil(BLOCK_LENGTH);
        self.snapshot
            .write_records(table, block_count, put_log, put_block);
    }

    /// Loads one record. `index_count` is an upper bound of the indexes that have a mass.
    pub fn restore(
        &mut self,
        key: &[u8],
        value: &[u8],
        index_count: usize,
    ) -> Result<(), DecodeError> {
        let cells = &mut self.cells;
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {
                reserve_array(&mut cells.cells, index_count + index_count / 8)
            }
            SnapshotRecord::Block(number) => cells.load_block(number, &MassBlock::decode(value)?),
            SnapshotRecord::Log(scope) => decode_changes(value, |index, difference| {
                if scope.contains(index as usize / BLOCK_LENGTH) {
                    cells.set(index, cells.get(index).wrapping_add_signed(difference));
                }
            })?,
        }
        Ok(())
    }
}

/// One column for each slot.
#[derive(Debug, Default)]
pub(super) struct MassColumns(Vec<MassColumn>);

impl MassColumns {
    pub fn get_or_create(&mut self, slot: Slot) -> &mut MassColumn {
        let column_count = self.0.len().max(usize::from(slot) + 1);
        self.0.resize_with(column_count, MassColumn::default);
        &mut self.0[usize::from(slot)]
    }

    /// Copies the masses and the slack of `source` to the empty column `target`, in the memory of `spare`.
    pub fn copy_column(&mut self, source: Slot, target: Slot, spare: MassColumn) {
        let source = &self.get_or_create(source).cells;
        let (mut cells, large_masses) = (spare.cells.cells, source.large_masses.clone());
        cells.clear();
        reserve_array(&mut cells, source.cells.len());
        cells.extend_from_slice(&source.cells);
        let target = self.get_or_create(target);
        target.cells = Cells {
            cells,
            large_masses,
        };
        // The next checkpoint then writes the whole column.
        target.count_changes(target.index_count());
    }

    /// Clears the columns that are not in `slots`.
    pub fn retain_slots(&mut self, slots: impl Iterator<Item = Slot> + Clone) {
        for (slot, column) in (0..).zip(&mut self.0) {
            if !slots.clone().any(|it| it == slot) {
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

#[inline]
fn pack_slack(slack: Slack) -> u8 {
    let [down, up] = [slack.down, slack.up].map(|value| value.min(MAX_SLACK.into()) as u8);
    down | up << 4
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;

    use gyre_dataflow::{Iteration, TableId};
    use rand::prelude::*;

    use super::*;

    /// Adds `difference` to the mass at `index`, and returns whether it was within the slack.
    fn add_mass(masses: &mut MassColumn, index: u32, difference: i64) -> bool {
        let (mut changes, mut fits) = (ChangeList::default(), false);
        if let Ok(difference) = i32::try_from(difference) {
            masses.add_messages(
                &[SmallChange { index, difference }],
                &mut changes,
                |_, _| {},
            );
            fits = changes.len() == 1;
        } else {
            masses.add_beyond_slack(index, difference);
        }
        if !fits {
            changes.push(index, difference);
        }
        masses.log_changes(&Arc::new(changes));
        fits
    }

    /// Adds a checkpoint of `masses` to `records`, and returns the column that they restore.
    pub fn restore_column(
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
            restored
                .restore(key, value, masses.cells.cells.len())
                .unwrap();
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
            expected.resize(20_000 + 100 * step, 0_u64);
            let change_count = if step % 100 == 0 {
                15_000
            } else {
                random.random_range(0..4_000)
            };
            for _ in 0..change_count {
                let index = random.random_range(0..expected.len());
                let shift = [0, 47, 48, 62, 62, 63].choose(&mut random).unwrap();
                let mass = random.random::<u64>() >> shift;
                let difference = mass.wrapping_sub(std::mem::replace(&mut expected[index], mass));
                add_mass(&mut masses, index as u32, difference as i64);
            }
            let restored = restore_column(&mut masses, &mut records);
            assert!(
                records.len() < 60,
                "step {step} leaves {} records",
                records.len()
            );

            let actual =
                Vec::from_iter((0..expected.len()).map(|index| restored.get(index as u32)));
            assert!(actual == expected, "step {step}");
            if step % 7 == 0 {
                masses = restored;
            }
        }
    }

    #[test]
    fn messages_of_a_load_add_no_changes() {
        let (mut masses, mut changes) = (MassColumn::default(), ChangeList::default());
        masses.add_messages(
            &[SmallChange {
                index: 7,
                difference: 1,
            }; 1000],
            &mut changes,
            |_, _| {},
        );
        assert_eq!((masses.get(7), changes.len()), (1000, 0));
    }

    #[test]
    fn slack_never_moves_a_mass_out_of_its_cell() {
        let large = u64::from(LARGE);
        for mass in [0, 3, 100, large - 3, large - 1, large, 1 << 40] {
            for difference in (-17..=17).chain([i64::MIN, i64::MAX]) {
                let mut masses = MassColumn::default();
                add_mass(&mut masses, 7, mass as i64);
                masses.set_slack(7, Slack::UNBOUNDED);
                let sum = mass.wrapping_add_signed(difference);
                let is_within_slack = add_mass(&mut masses, 7, difference);
                let fits = difference.unsigned_abs() <= 15 && mass.max(sum) < large;
                assert_eq!(
                    is_within_slack,
                    fits || difference == 0,
                    "mass {mass}, difference {difference}"
                );
                assert_eq!(masses.get(7), sum);
            }
        }
    }
}
