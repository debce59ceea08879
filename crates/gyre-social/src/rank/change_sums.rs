//! Sums of changes by index, without sorting.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashMap;

use super::changes::{
    Change, ChangeEncoder, Changes, PREFETCHED_COUNT, SLICE_LENGTH, decode_lists,
};
use super::processor::{pack_high_bits, prefer_avx512, run_optimized};
use crate::state::{LargeArray, prefetch};

/// The number of sums per flag, and of flags that are read together.
const GROUP_LENGTH: usize = u64::BITS as usize;

/// Wrapping sums by index. Two bytes per index keep much of the array in the cache.
#[derive(Debug, Default)]
pub(super) struct ChangeSums {
    sums: LargeArray<i16>,
    /// For each group of sums, `u8::MAX` if it may have a nonzero one. Unlike a bit, a byte is set without a load.
    flags: Vec<u8>,
    /// The parts of the sums that did not fit in `sums`.
    overflows: HashMap<u32, i64>,
    /// The working memory of a drain.
    slice: Vec<Change>,
}

/// The nonzero sums of [`GROUP_LENGTH`] consecutive groups.
struct Window {
    offsets: [u16; GROUP_LENGTH * GROUP_LENGTH],
    values: [i16; GROUP_LENGTH * GROUP_LENGTH],
}

impl Window {
    /// Moves the nonzero `sums` of the groups in `flag_bits` here, and returns their number.
    #[inline(always)]
    fn take_sums(&mut self, sums: &mut [i16], mut flag_bits: u64) -> usize {
        prefer_avx512!(take_sums(
            sums,
            flag_bits,
            &mut self.offsets,
            &mut self.values
        ));
        let mut length = 0;
        while flag_bits != 0 {
            let start = flag_bits.trailing_zeros() as usize * GROUP_LENGTH;
            flag_bits &= flag_bits - 1;
            prefetch_later_group(sums, start);
            let mut zero_flags = [0; GROUP_LENGTH];
            for (flag, &sum) in zero_flags.iter_mut().zip(&sums[start..][..GROUP_LENGTH]) {
                *flag = u8::from(sum == 0).wrapping_neg();
            }
            let mut bits = !pack_high_bits(&zero_flags);
            let offsets = &mut self.offsets[length..][..GROUP_LENGTH];
            length += bits.count_ones() as usize;
            // Storing four offsets at a time spares most groups an unpredictable branch.
            for offsets in offsets.as_chunks_mut::<4>().0 {
                for offset in offsets {
                    *offset = start as u16 + bits.trailing_zeros() as u16;
                    bits &= bits.wrapping_sub(1);
                }
                if bits == 0 {
                    break;
                }
            }
        }
        for (value, &offset) in self.values.iter_mut().zip(&self.offsets[..length]) {
            *value = std::mem::take(&mut sums[usize::from(offset)]);
        }
        length
    }
}

/// Prefetches a group of `sums` that a drain reaches some time after the one at `start`.
#[inline(always)]
pub(super) fn prefetch_later_group(sums: &[i16], start: usize) {
    prefetch(sums, start + 32 * GROUP_LENGTH);
    prefetch(sums, start + 32 * GROUP_LENGTH + GROUP_LENGTH / 2);
}

impl ChangeSums {
    /// Allocates at least `index_count` sums.
    pub fn grow_to(&mut self, index_count: usize) {
        if index_count > self.sums.len() {
            let group_count = index_count.div_ceil(GROUP_LENGTH);
            self.sums.grow_to(group_count * GROUP_LENGTH);
            (self.flags).resize(group_count.next_multiple_of(GROUP_LENGTH), 0);
        }
    }

    /// Adds each of `differences` to the sum at the corresponding element of `indexes`.
    pub fn add_changes(&mut self, indexes: &[u32], differences: &[i64]) {
        let mut previous = (&[][..], &[][..]);
        let slices = (indexes.chunks(PREFETCHED_COUNT)).zip(differences.chunks(PREFETCHED_COUNT));
        for slice in slices.chain([previous]) {
            let (indexes, differences) = std::mem::replace(&mut previous, slice);
            self.add_slice(Changes {
                indexes,
                differences,
                later_indexes: slice.0,
            });
        }
    }

    pub fn add_lists(&mut self, lists: &[Bytes]) {
        decode_lists(lists, |changes| self.add_slice(changes));
    }

    #[inline(never)]
    fn add_slice(&mut self, changes: Changes) {
        let max_index = run_optimized(
            #[inline(always)]
            || (changes.indexes.iter()).fold(0, |max, &index| index.max(max)),
        );
        self.grow_to(max_index as usize + 1);
        let (flags, overflows) = (&mut self.flags[..], &mut self.overflows);
        changes.visit_groups(
            &mut self.sums,
            #[inline(always)]
            |sums, indexes, differences| {
                for (&index, &difference) in indexes.iter().zip(differences) {
                    flags[index as usize / GROUP_LENGTH] = u8::MAX;
                    let sum = difference.wrapping_add(sums[index as usize].into());
                    sums[index as usize] = sum.try_into().unwrap_or_else(|_| {
                        add_overflow(overflows, index, sum);
                        0
                    });
                }
            },
        );
    }

    /// Resets the sums, and passes the nonzero ones to `visit`, in slices, in ascending order of index.
    pub fn drain(&mut self, visit: &mut dyn FnMut(&[Change])) {
        self.drain_range(0..usize::MAX, visit);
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
        let mut visit_slice = |changes: &mut Vec<Change>| {
            while let Some((index, difference)) = overflows.peek().copied()
                && let Ok(position) = changes.binary_search_by_key(&index, |change| change.index)
            {
                changes[position].difference = difference;
                overflows.next();
            }
            visit(changes);
            changes.clear();
        };
        let groups = indexes.start / GROUP_LENGTH..indexes.end.min(self.sums.len()) / GROUP_LENGTH;
        let mut window = Window {
            offsets: [0; _],
            values: [0; _],
        };
        for start in groups.clone().step_by(GROUP_LENGTH) {
            let (flags, mut window_flags) = (
                &mut self.flags[start..groups.end.min(start + GROUP_LENGTH)],
                [0; GROUP_LENGTH],
            );
            match flags.first_chunk_mut() {
                Some(flags) => std::mem::swap(flags, &mut window_flags),
                None => flags.swap_with_slice(&mut window_flags[..flags.len()]),
            }
            let flag_bits = pack_high_bits(&window_flags);
            if flag_bits == 0 {
                continue;
            }
            let first_index = start * GROUP_LENGTH;
            let length = run_optimized(
                #[inline(always)]
                || window.take_sums(&mut self.sums[first_index..], flag_bits),
            );
            let pairs = window.offsets[..length].iter().zip(&window.values);
            self.slice.extend(pairs.map(|(&offset, &value)| Change {
                index: first_index as u32 + u32::from(offset),
                difference: value.into(),
            }));
            if self.slice.len() >= SLICE_LENGTH {
                visit_slice(&mut self.slice);
            }
        }
        visit_slice(&mut self.slice);
    }

    /// Returns one list with the sums of `lists`. All sums must be 0, as they are afterwards.
    pub fn consolidate_lists(&mut self, lists: &[Bytes]) -> Bytes {
        let mut encoder = ChangeEncoder::default();
        self.add_lists(lists);
        self.drain(&mut |changes| encoder.extend_from_slice(changes));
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
    use crate::rank::processor::compare_variants;

    proptest! {
        #[test]
        fn each_drain_returns_the_sums_since_the_previous_one(
            rounds in prop::collection::vec(generate_changes(14), 2),
            group_count in 0..300_usize,
        ) {
            let mut sums = ChangeSums::default();
            for changes in &rounds {
                let actual = compare_variants(|| {
                    for slice in changes.chunks(300) {
                        let pairs = slice.iter().map(|change| (change.index, change.difference));
                        let (indexes, differences): (Vec<_>, Vec<_>) = pairs.unzip();
                        sums.add_changes(&indexes, &differences);
                    }
                    let (end_index, mut actual) = (group_count * GROUP_LENGTH, Vec::new());
                    sums.drain_range(0..end_index, &mut |changes| actual.extend_from_slice(changes));
                    assert!(actual.iter().all(|change| (change.index as usize) < end_index));
                    sums.drain(&mut |changes| actual.extend_from_slice(changes));
                    actual
                });
                prop_assert_eq!(actual, sum_changes(changes));
            }
        }
    }
}
