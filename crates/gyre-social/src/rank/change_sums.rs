//! Sums of changes by index, without sorting.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashMap;

use super::changes::{Change, ChangeEncoder, SLICE_LENGTH, decode_lists};
use super::chunk::pack_flag_word;
use crate::state::{LargeArray, Lookahead, PREFETCH_DISTANCE, prefetch};

/// The number of sums per word of the bitmap.
const GROUP_LENGTH: usize = u64::BITS as usize;

/// Wrapping sums by index. Two bytes per index keep much of the array in the cache.
///
/// A bitmap leads [`Self::drain`] to the changed sums. With `IS_DENSE` it scans all sums instead.
#[derive(Debug, Default)]
pub(super) struct ChangeSums<const IS_DENSE: bool = false> {
    sums: LargeArray<i16>,
    changed_bits: Vec<u64>,
    /// The parts of the sums that did not fit in `sums`.
    overflows: HashMap<u32, i64>,
}

impl<const IS_DENSE: bool> ChangeSums<IS_DENSE> {
    /// Allocates at least `index_count` sums.
    pub fn grow_to(&mut self, index_count: usize) {
        let group_count = index_count.div_ceil(GROUP_LENGTH);
        self.sums.grow_to(group_count * GROUP_LENGTH);
        if !IS_DENSE && self.changed_bits.len() < group_count {
            self.changed_bits.resize(group_count, 0);
        }
    }

    /// Adds each of `differences` to the sum at the corresponding element of `indexes`.
    #[inline(never)]
    pub fn add_changes<I: Copy + Into<u32>>(&mut self, indexes: &[I], differences: &[i64]) {
        let max_index = (indexes.iter()).fold(0, |max, &index| index.into().max(max));
        self.grow_to(max_index as usize + 1);
        let (sums, changed_bits) = (&mut self.sums[..], &mut self.changed_bits[..]);
        let mut lookahead = Lookahead::with_distance(indexes, 2 * PREFETCH_DISTANCE);
        for (&index, &difference) in indexes.iter().zip(differences) {
            lookahead.advance(|&later| prefetch(sums, later.into() as usize));
            let index = index.into();
            if !IS_DENSE {
                changed_bits[index as usize / GROUP_LENGTH] |= 1 << (index % u64::BITS);
            }
            let sum = difference.wrapping_add(sums[index as usize].into());
            sums[index as usize] = sum.try_into().unwrap_or_else(|_| {
                add_overflow(&mut self.overflows, index, sum);
                0
            });
        }
    }

    pub fn add_lists(&mut self, lists: &[Bytes]) {
        decode_lists(lists, |changes| {
            self.add_changes(changes.indexes, changes.differences)
        });
    }

    /// Resets the sums, and passes the nonzero ones to `visit`, in slices, in ascending order of index.
    pub fn drain(&mut self, visit: &mut dyn FnMut(&[Change])) {
        self.drain_range(0..self.sums.len(), visit);
        self.overflows.shrink_to_fit();
    }

    /// Like [`Self::drain`], for `indexes`, whose bounds must be multiples of 64.
    #[inline(never)]
    pub fn drain_range(&mut self, indexes: Range<usize>, visit: &mut dyn FnMut(&[Change])) {
        let is_in_range = |&index: &u32, _: &mut i64| indexes.contains(&(index as usize));
        let mut overflows = Vec::from_iter(self.overflows.extract_if(is_in_range));
        overflows.sort_unstable();
        // The whole sum moves to `overflows`, and 1 marks it.
        overflows.retain_mut(|(index, overflow)| {
            let sum = &mut self.sums[*index as usize];
            *overflow = overflow.wrapping_add((*sum).into());
            *sum = (*overflow != 0).into();
            *overflow != 0
        });
        let mut overflows = overflows.into_iter().peekable();
        let mut visit_slice = |changes: &mut [Change]| {
            while let Some((index, difference)) = overflows.peek().copied()
                && let Ok(position) = changes.binary_search_by_key(&index, |change| change.index)
            {
                changes[position].difference = difference;
                overflows.next();
            }
            visit(changes);
        };
        let (mut buffer, mut length) = ([Change::default(); SLICE_LENGTH + GROUP_LENGTH], 0);
        let (groups, _) = self.sums.as_chunks_mut::<GROUP_LENGTH>();
        let groups = (groups
            .iter_mut()
            .enumerate()
            .take(indexes.end / GROUP_LENGTH))
        .skip(indexes.start / GROUP_LENGTH);
        for (number, group) in groups {
            let mut bits = match IS_DENSE {
                true => pack_flag_word(&std::array::from_fn(|offset| u8::from(group[offset] != 0))),
                false => std::mem::take(&mut self.changed_bits[number]),
            };
            if bits == 0 {
                continue;
            }
            prefetch(group, 16 * GROUP_LENGTH);
            prefetch(group, 16 * GROUP_LENGTH + GROUP_LENGTH / 2);
            while bits != 0 {
                let offset = bits.trailing_zeros() as usize;
                let index = (number * GROUP_LENGTH + offset) as u32;
                let difference = std::mem::take(&mut group[offset]).into();
                buffer[length] = Change { index, difference };
                length += usize::from(difference != 0);
                bits &= bits - 1;
            }
            if length >= SLICE_LENGTH {
                visit_slice(&mut buffer[..std::mem::take(&mut length)]);
            }
        }
        visit_slice(&mut buffer[..length]);
    }

    /// Returns one list with the sums of `lists`. All sums must be 0, as they are afterwards.
    pub fn consolidate_lists(&mut self, lists: &[Bytes]) -> Bytes {
        let mut encoder = ChangeEncoder::default();
        self.add_lists(lists);
        self.drain(&mut |changes| encoder.extend(changes.iter().copied()));
        encoder.take_list()
    }
}

#[cold]
fn add_overflow(overflows: &mut HashMap<u32, i64>, index: u32, difference: i64) {
    let overflow = overflows.entry(index).or_default();
    *overflow = overflow.wrapping_add(difference);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::rank::changes::tests::{generate_changes, sum_changes};

    fn assert_sums<const IS_DENSE: bool>(rounds: &[Vec<Change>]) {
        let mut sums = ChangeSums::<IS_DENSE>::default();
        for changes in rounds {
            let mut actual = Vec::new();
            for change in changes {
                sums.add_changes(&[change.index], &[change.difference]);
            }
            sums.drain(&mut |changes| actual.extend_from_slice(changes));
            assert_eq!(actual, sum_changes(changes));
        }
    }

    proptest! {
        #[test]
        fn each_drain_returns_the_sums_since_the_previous_one(
            rounds in prop::collection::vec(generate_changes(14), 2),
        ) {
            assert_sums::<false>(&rounds);
            assert_sums::<true>(&rounds);
        }
    }
}
