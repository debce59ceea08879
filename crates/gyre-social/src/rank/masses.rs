//! The masses of one worker's accounts at one iteration.

use gyre_dataflow::{DecodeError, TableDelta};
use hashbrown::HashMap;

use crate::state::{
    Bitmap, Decoder, RollingSnapshot, SnapshotRecord, grow_to, prefetch, write_varint,
};

/// The cell value that means "look in `large_masses`".
const LARGE: u16 = u16::MAX;
const BLOCK_LENGTH: usize = 4096;

/// A checkpointed array of masses by local index.
///
/// The total mass is 4 to 16 units per edge, so all but the most followed accounts fit in 16 bits.
#[derive(Debug)]
pub(super) struct MassColumn {
    cells: Cells,
    changed_indexes: Bitmap,
    snapshot: RollingSnapshot,
}

#[derive(Debug, Default)]
struct Cells {
    small_masses: Vec<u16>,
    large_masses: HashMap<u32, u64>,
}

impl Cells {
    #[inline]
    fn get(&self, index: u32) -> u64 {
        match self.small_masses.get(index as usize) {
            Some(&LARGE) => self.large_masses[&index],
            cell => cell.copied().unwrap_or(0).into(),
        }
    }

    #[inline]
    fn set(&mut self, index: u32, mass: u64) {
        grow_to(&mut self.small_masses, index as usize + 1);
        let cell = &mut self.small_masses[index as usize];
        if mass < LARGE.into() && *cell != LARGE {
            *cell = mass as u16;
        } else {
            self.set_large(index, mass);
        }
    }

    #[inline(never)]
    fn set_large(&mut self, index: u32, mass: u64) {
        self.small_masses[index as usize] = mass.min(LARGE.into()) as u16;
        if mass < LARGE.into() {
            self.large_masses.remove(&index);
        } else {
            self.large_masses.insert(index, mass);
        }
    }
}

impl Default for MassColumn {
    fn default() -> Self {
        let snapshot = RollingSnapshot::new(1);
        Self {
            cells: Cells::default(),
            changed_indexes: Bitmap::default(),
            snapshot,
        }
    }
}

impl MassColumn {
    #[inline]
    pub fn get(&self, index: u32) -> u64 {
        self.cells.get(index)
    }

    #[inline]
    pub fn set(&mut self, index: u32, mass: u64) {
        self.cells.set(index, mass);
        self.changed_indexes.insert(index);
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch(&self.cells.small_masses, index as usize);
    }

    /// Iterates over the masses from index 0. Those beyond its end are 0.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = u64> {
        (0..self.cells.small_masses.len() as u32).map(|index| self.get(index))
    }

    pub fn write(&mut self, table: &mut TableDelta) {
        let Self {
            cells,
            changed_indexes,
            snapshot,
        } = self;
        let length = cells.small_masses.len();
        let mut indexes = Vec::new();
        changed_indexes.drain_into(&mut indexes);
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
                while !decoder.is_empty() {
                    self.cells.set(index, decoder.read_varint()?);
                    index += 1;
                }
            }
            SnapshotRecord::Log => {
                let mut index = 0;
                while !decoder.is_empty() {
                    index = decoder.read_gap(index)?;
                    self.cells.set(index, decoder.read_varint()?);
                }
            }
        }
        Ok(())
    }
}
