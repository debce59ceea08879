//! Arrays of 64-bit values that are nearly all small, or nearly all 0.

use hashbrown::HashMap;

use super::changes::Change;
use super::mass_block::{LARGE, MassBlock};
use crate::state::{LargeArray, prefetch};

pub(super) const BLOCK_LENGTH: usize = 1 << 15;

/// An array has no cells until one in this many of its values is not 0. In a graph without a giant
/// community, the seeds reach few accounts.
const MAX_INDEXES_PER_VALUE: usize = 512;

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

/// Values by index, which are 0 beyond its length.
#[derive(Debug, Default)]
pub(super) struct NarrowArray<C: Cell> {
    length: usize,
    /// Empty, or one for each index.
    pub cells: LargeArray<C>,
    /// The nonzero values, while there are no cells.
    sparse_values: HashMap<u32, u64>,
    /// Each large value minus its low part.
    remainders: HashMap<u32, u64>,
}

impl<C: Cell> NarrowArray<C> {
    pub fn len(&self) -> usize {
        self.length
    }

    /// Appends zeros to reach at least `length`.
    pub fn grow_to(&mut self, length: usize) {
        self.length = self.length.max(length);
        if !self.cells.is_empty() {
            self.cells.grow_to(length);
        }
    }

    /// Returns a copy of the array, in the memory of `cells`.
    pub fn copy_into(&self, mut cells: LargeArray<C>) -> Self {
        cells.resize(self.cells.len(), C::default());
        cells.copy_from_slice(&self.cells);
        Self {
            length: self.length,
            cells,
            sparse_values: self.sparse_values.clone(),
            remainders: self.remainders.clone(),
        }
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch(&self.cells, index as usize);
    }

    #[inline]
    pub fn get(&self, index: u32) -> u64 {
        let Some(cell) = self.cells.get(index as usize) else {
            return self.sparse_values.get(&index).copied().unwrap_or(0);
        };
        let low_part = cell.get_low_part();
        if low_part < C::MIN_LARGE {
            return low_part;
        }
        low_part.wrapping_add(self.remainders[&index])
    }

    /// Stores the values at `indexes` in the start of `values`. A separate pass overlaps the cache
    /// misses of the remainders.
    #[inline]
    pub fn read_values(&self, indexes: impl Iterator<Item = u32>, values: &mut [u64; READ_LENGTH]) {
        let cells = &self.cells[..];
        if cells.is_empty() {
            return (values.iter_mut().zip(indexes))
                .for_each(|(value, index)| *value = self.get(index));
        }
        let (mut large_cells, mut large_count) = ([(0, 0); READ_LENGTH], 0);
        for (position, index) in (0..READ_LENGTH as u32).zip(indexes) {
            let low_part = cells
                .get(index as usize)
                .map_or(0, |cell| cell.get_low_part());
            values[position as usize] = low_part;
            large_cells[large_count % READ_LENGTH] = (position, index);
            large_count += usize::from(low_part >= C::MIN_LARGE);
        }
        for (position, index) in &large_cells[..large_count] {
            let value = &mut values[*position as usize];
            *value = value.wrapping_add(self.remainders[index]);
        }
    }

    /// Applies `change`, and returns the previous value.
    #[inline(always)]
    pub fn add(&mut self, change: Change) -> u64 {
        let Some(cell) = self.cells.get_mut(change.index as usize) else {
            return self.add_without_cell(change);
        };
        let low_part = cell.get_low_part();
        let sum = low_part.wrapping_add_signed(change.difference);
        if low_part.max(sum) >= C::MIN_LARGE {
            return self.add_large(change);
        }
        *cell = C::from_low_part(sum);
        low_part
    }

    #[inline(never)]
    fn add_without_cell(&mut self, change: Change) -> u64 {
        self.grow_to(change.index as usize + 1);
        if !self.cells.is_empty() {
            return self.add(change);
        }
        let previous_value = self.sparse_values.remove(&{ change.index }).unwrap_or(0);
        let value = previous_value.wrapping_add_signed(change.difference);
        if value != 0 {
            self.sparse_values.insert(change.index, value);
        }
        if self.sparse_values.len() > self.length / MAX_INDEXES_PER_VALUE {
            self.cells.grow_to(self.length);
            for (index, value) in std::mem::take(&mut self.sparse_values) {
                let difference = value as i64;
                self.add(Change { index, difference });
            }
        }
        previous_value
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
        if self.cells.is_empty() {
            masses.resize(self.length.saturating_sub(start).min(BLOCK_LENGTH), 0);
            let indexes = self.sparse_values.keys().map(|&index| index as usize);
            for index in indexes.filter(|&index| index / BLOCK_LENGTH == number) {
                masses[index - start] = narrow(C::MIN_LARGE);
            }
        }
        let mut large_masses = Vec::new();
        // Few groups have a large value, and the search for one is vectorized.
        const GROUP_LENGTH: usize = 32;
        let (starts, min_large) = ((start..).step_by(GROUP_LENGTH), narrow(C::MIN_LARGE));
        for (group, start) in masses.chunks_mut(GROUP_LENGTH).zip(starts) {
            if !(group.iter()).fold(false, |has_large, &mass| has_large | (mass >= min_large)) {
                continue;
            }
            for (mass, index) in group.iter_mut().zip(start..) {
                if *mass >= min_large {
                    let value = self.get(index as u32);
                    *mass = narrow(value);
                    large_masses.extend((*mass == LARGE).then_some(value));
                }
            }
        }
        MassBlock {
            masses,
            large_masses,
        }
    }

    /// Appends `block`, after zeros for the blocks before `number` that were never written.
    pub fn append_block(&mut self, number: usize, block: MassBlock) {
        let start = number * BLOCK_LENGTH;
        self.grow_to(start + block.masses.len());
        for (index, mass) in (start as u32..).zip(block.iterate_masses()) {
            if mass != 0 || !self.cells.is_empty() {
                let difference = mass as i64;
                self.add(Change { index, difference });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rank::masses::MassCell;

    #[test]
    fn cells_are_allocated_only_for_many_values_and_blocks_restore_both_forms() {
        const LENGTH: usize = 3 * BLOCK_LENGTH + 5;
        let (mut array, mut expected) = (NarrowArray::<MassCell>::default(), vec![0; LENGTH]);
        array.grow_to(LENGTH);
        for (value_count, has_cells) in [(100, false), (150, false), (1000, true)] {
            for number in 0..value_count {
                let (index, value) = (
                    number * 7919 % LENGTH,
                    (value_count as u64) << (number % 50),
                );
                let previous_value = std::mem::replace(&mut expected[index], value);
                let (index, difference) = (index as u32, value.wrapping_sub(previous_value) as i64);
                assert_eq!(array.add(Change { index, difference }), previous_value);
            }
            let mut restored = NarrowArray::<MassCell>::default();
            restored.grow_to(LENGTH);
            (0..4).for_each(|number| restored.append_block(number, array.copy_block(number)));
            for array in [&array, &restored, &array.copy_into(LargeArray::new())] {
                assert_eq!(!array.cells.is_empty(), has_cells, "{value_count} values");
                assert!(
                    (0..LENGTH as u32)
                        .map(|index| array.get(index))
                        .eq(expected.iter().copied())
                );
                let mut values = [0; READ_LENGTH];
                array.read_values([7919, 1, u32::MAX].into_iter(), &mut values);
                assert_eq!(values[..3], [expected[7919], expected[1], 0]);
            }
        }
    }
}
