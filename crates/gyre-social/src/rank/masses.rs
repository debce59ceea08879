//! The masses of one worker's accounts at one iteration.

use gyre_dataflow::{DecodeError, TableDelta};
use hashbrown::HashMap;

use super::share::Slack;
use crate::state::{Decoder, RollingSnapshot, SnapshotRecord, grow_to, prefetch, write_varint};

/// The mass that means "look in `large_masses`", and the mask of the mass in a cell.
const LARGE: u16 = 0x7fff;
/// Marks a mass that was written since the last checkpoint.
const DIRTY: u16 = 0x8000;
const MAX_SLACK: u8 = 15;
const BLOCK_LENGTH: usize = 4096;

/// Everything that most messages need, so that they cost one cache miss.
///
/// The total mass is 4 to 16 units per edge, so all but the most followed accounts fit in 15 bits.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
struct Cell {
    /// The mass or [`LARGE`], and the [`DIRTY`] bit.
    bits: u16,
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
        match self
            .cells
            .get(index as usize)
            .map_or(0, |cell| cell.bits & LARGE)
        {
            LARGE => self.large_masses[&index],
            mass => mass.into(),
        }
    }

    #[inline]
    fn set(&mut self, index: u32, mass: u64, dirty_bit: u16) {
        grow_to(&mut self.cells, index as usize + 1);
        let cell = Cell {
            bits: mass.min(LARGE.into()) as u16 | dirty_bit,
            slack: 0,
        };
        let previous_cell = std::mem::replace(&mut self.cells[index as usize], cell);
        if mass >= LARGE.into() || previous_cell.bits & LARGE == LARGE {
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

    /// Clears the dirty bits, and returns the indexes that had one.
    fn take_dirty_indexes(&mut self) -> Vec<u32> {
        // Writing every index and counting only the dirty ones avoids an unpredictable branch.
        let (mut indexes, mut count) = (vec![0; self.cells.len()], 0);
        for (index, cell) in (0..).zip(&mut self.cells) {
            indexes[count] = index;
            count += usize::from(cell.bits & DIRTY != 0);
            cell.bits &= !DIRTY;
        }
        indexes.truncate(count);
        indexes
    }
}

/// A checkpointed array of masses by local index.
#[derive(Debug)]
pub(super) struct MassColumn {
    cells: Cells,
    snapshot: RollingSnapshot,
}

impl Default for MassColumn {
    fn default() -> Self {
        Self {
            cells: Cells::default(),
            snapshot: RollingSnapshot::new(1),
        }
    }
}

impl MassColumn {
    #[inline]
    pub fn get(&self, index: u32) -> u64 {
        self.cells.get(index)
    }

    /// Sets the mass at `index`, and forgets its slack.
    #[inline]
    pub fn set(&mut self, index: u32, mass: u64) {
        self.cells.set(index, mass, DIRTY);
    }

    /// Adds `difference` to the mass at `index` if the recorded slack proves that the share stays
    /// the same, and returns whether it did.
    #[inline]
    pub fn add_within_slack(&mut self, index: u32, difference: i64) -> bool {
        let Some(cell) = self.cells.cells.get_mut(index as usize) else {
            return false;
        };
        let down = i64::from(cell.slack & MAX_SLACK).wrapping_add(difference) as u64;
        let up = i64::from(cell.slack >> 4).wrapping_sub(difference) as u64;
        // Both are in 0..=30 if `difference` fits, and otherwise one of them is negative.
        if down | up > 31 {
            return false;
        }
        let bits = cell.bits.wrapping_add(difference as u16) | DIRTY;
        *cell = Cell {
            bits,
            slack: pack_slack(Slack { down, up }),
        };
        true
    }

    /// Records how far the mass at `index` can move without changing the share.
    #[inline]
    pub fn set_slack(&mut self, index: u32, slack: Slack) {
        if let Some(cell) = self.cells.cells.get_mut(index as usize) {
            let mass = cell.bits & LARGE;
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
        prefetch(&self.cells.cells, index as usize);
    }

    /// Iterates over the masses from index 0. Those beyond its end are 0.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = u64> {
        (0..self.cells.cells.len() as u32).map(|index| self.get(index))
    }

    pub fn write(&mut self, table: &mut TableDelta) {
        let Self { cells, snapshot } = self;
        let (length, indexes) = (cells.cells.len(), cells.take_dirty_indexes());
        snapshot.record_changes(indexes.len(), length, |log| {
            let mut previous_index = 0;
            for &index in &indexes {
                write_varint(log, (index - previous_index).into());
                write_varint(log, cells.get(index));
                previous_index = index;
            }
        });
        snapshot.write(table, length.div_ceil(BLOCK_LENGTH), |block, buffer| {
            for index in (block * BLOCK_LENGTH..length).take(BLOCK_LENGTH) {
                write_varint(buffer, cells.get(index as u32));
            }
        });
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let mut decoder = Decoder::new(value);
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(block) => {
                let mut index = (block * BLOCK_LENGTH) as u32;
                // The array grows once per block. Only a varint's last byte is below 0x80.
                let mass_count = value.iter().filter(|&&byte| byte < 0x80).count();
                grow_to(&mut self.cells.cells, index as usize + mass_count);
                while !decoder.is_empty() {
                    self.cells.set(index, decoder.read_varint()?, 0);
                    index += 1;
                }
            }
            SnapshotRecord::Log => {
                let mut index = 0;
                while !decoder.is_empty() {
                    index = decoder.read_gap(index)?;
                    self.cells.set(index, decoder.read_varint()?, 0);
                }
            }
        }
        Ok(())
    }
}

#[inline]
fn pack_slack(slack: Slack) -> u8 {
    let [down, up] = [slack.down, slack.up].map(|value| value.min(MAX_SLACK.into()) as u8);
    down | up << 4
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_never_moves_a_mass_out_of_its_cell() {
        let large = u64::from(LARGE);
        for mass in [0, 3, 100, large - 3, large - 1, large, 1 << 40] {
            for difference in (-17..=17).chain([i64::MIN, i64::MAX]) {
                let mut masses = MassColumn::default();
                masses.set(7, mass);
                masses.set_slack(7, Slack::UNBOUNDED);
                let sum = mass.wrapping_add_signed(difference);
                let is_added = masses.add_within_slack(7, difference);
                let fits = difference.unsigned_abs() <= 15 && mass.max(sum) < large;
                assert_eq!(
                    is_added,
                    fits || difference == 0,
                    "mass {mass}, difference {difference}"
                );
                assert_eq!(masses.get(7), if is_added { sum } else { mass });
            }
        }
    }
}
