//! Lists of changes to an array of masses, shares or ranks, and their encoding.

use gyre_dataflow::codec::{BitReader, BitWriter};
use gyre_dataflow::{DecodeError, consolidate_by};

/// The greatest order of a code.
pub(super) const MAX_ORDER: u32 = 32;

/// A list is summed in buckets of `1 << OFFSET_BITS` indexes, which fit in the second-level cache.
const OFFSET_BITS: u32 = 14;
const BUCKET_LENGTH: usize = 1 << OFFSET_BITS;

/// A list with fewer changes, in all or per bucket, is sorted instead.
const MIN_BUCKETED_LENGTH: usize = 4096;
const MIN_CHANGES_PER_BUCKET: usize = 16;

/// A change of the element at `index`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Change {
    pub index: u32,
    pub difference: i64,
}

/// A [`Change`] in half the memory. Nearly all differences fit.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SmallChange {
    pub index: u32,
    pub difference: i32,
}

impl From<SmallChange> for Change {
    #[inline]
    fn from(SmallChange { index, difference }: SmallChange) -> Self {
        let difference = difference.into();
        Self { index, difference }
    }
}

/// Changes in any order, in which an index may repeat. Adding one is a sequential write.
#[derive(Clone, Debug, Default)]
pub(super) struct ChangeList {
    small_changes: Vec<SmallChange>,
    large_changes: Vec<Change>,
}

impl ChangeList {
    pub fn len(&self) -> usize {
        self.small_changes.len() + self.large_changes.len()
    }

    #[inline]
    pub fn push(&mut self, index: u32, difference: i64) {
        match i32::try_from(difference) {
            Ok(difference) => self.small_changes.push(SmallChange { index, difference }),
            Err(_) => self.large_changes.push(Change { index, difference }),
        }
    }

    #[inline]
    pub fn extend_small(&mut self, changes: &[SmallChange]) {
        self.small_changes.extend_from_slice(changes);
    }

    /// Removes all changes, and keeps the memory that an ordinary iteration needs.
    pub fn clear(&mut self) {
        self.small_changes.clear();
        self.small_changes.shrink_to(1 << 18);
        self.large_changes = Vec::new();
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Change> {
        let small_changes = self.small_changes.iter().map(|&change| change.into());
        small_changes.chain(self.large_changes.iter().copied())
    }
}

/// Passes the nonzero sums of `lists` to `visit`, in chunks, in ascending order of index.
pub(super) fn consolidate_lists(lists: &[&ChangeList], mut visit: impl FnMut(&[Change])) {
    let small_lists = || lists.iter().map(|list| &list.small_changes[..]);
    let length: usize = small_lists().map(<[_]>::len).sum();
    let find_max = |list: &[SmallChange]| list.iter().fold(0, |max, it| it.index.max(max));
    let bucket_count = (small_lists().map(find_max).fold(0, u32::max) >> OFFSET_BITS) as usize + 1;
    if length < MIN_BUCKETED_LENGTH.max(bucket_count * MIN_CHANGES_PER_BUCKET) {
        let mut changes = Vec::with_capacity(length);
        lists.iter().for_each(|list| changes.extend(list.iter()));
        return visit(&sum_by_sorting(changes));
    }

    let mut bucket_ends = vec![0; bucket_count];
    for list in small_lists() {
        for change in list {
            bucket_ends[(change.index >> OFFSET_BITS) as usize] += 1;
        }
    }
    let mut start = 0;
    for count in &mut bucket_ends {
        start += std::mem::replace(count, start);
    }
    let mut partitioned = vec![SmallChange::default(); length];
    for list in small_lists() {
        for &change in list {
            let end = &mut bucket_ends[(change.index >> OFFSET_BITS) as usize];
            partitioned[*end] = change;
            *end += 1;
        }
    }

    let large_changes = lists.iter().flat_map(|list| &list.large_changes);
    let large_changes = sum_by_sorting(large_changes.copied().collect());
    let (mut large_changes, mut start) = (&large_changes[..], 0);
    let mut accumulator = Accumulator::new();
    for (bucket, end) in (0..).zip(bucket_ends) {
        for &change in &partitioned[std::mem::replace(&mut start, end)..end] {
            accumulator.add_change(change.into());
        }
        while let [change, remainder @ ..] = large_changes
            && change.index >> OFFSET_BITS == bucket
        {
            accumulator.add_change(*change);
            large_changes = remainder;
        }
        visit(accumulator.drain_sums(bucket));
    }
    visit(large_changes);
}

fn sum_by_sorting(mut changes: Vec<Change>) -> Vec<Change> {
    let compare = |left: &Change, right: &Change| left.index.cmp(&right.index);
    let length = consolidate_by(&mut changes, compare, |change| &mut change.difference);
    changes.truncate(length);
    changes
}

/// The sums of one bucket, by offset.
struct Accumulator {
    sums: Box<[i64; BUCKET_LENGTH]>,
    touched_offsets: [u64; BUCKET_LENGTH / 64],
    changes: Vec<Change>,
}

impl Accumulator {
    fn new() -> Self {
        Self {
            sums: (vec![0; BUCKET_LENGTH].try_into()).expect("the length is BUCKET_LENGTH"),
            touched_offsets: [0; _],
            changes: Vec::new(),
        }
    }

    #[inline]
    fn add_change(&mut self, change: Change) {
        let offset = change.index as usize % BUCKET_LENGTH;
        self.sums[offset] = self.sums[offset].wrapping_add(change.difference);
        self.touched_offsets[offset / 64] |= 1 << (offset % 64);
    }

    fn drain_sums(&mut self, bucket: u32) -> &[Change] {
        self.changes.clear();
        for (position, word) in self.touched_offsets.iter_mut().enumerate() {
            while *word != 0 {
                let offset = position * 64 + word.trailing_zeros() as usize;
                *word &= *word - 1;
                let difference = std::mem::take(&mut self.sums[offset]);
                if difference != 0 {
                    let index = bucket << OFFSET_BITS | offset as u32;
                    self.changes.push(Change { index, difference });
                }
            }
        }
        &self.changes
    }
}

pub(super) fn read_bounded(reader: &mut BitReader, max_value: u32) -> Result<u32, DecodeError> {
    match reader.read_code(0)? {
        value if value <= max_value.into() => Ok(value as u32),
        value => Err(DecodeError::new(format!(
            "header field {value} exceeds {max_value}"
        ))),
    }
}

/// Appends the nonzero sums of `lists`, which do not depend on the order of the changes.
///
/// Each chunk has the codes of its length and of an order, and then, for each index, the codes of
/// the gap before the index and of the sum.
pub(super) fn encode_lists(lists: &[&ChangeList], bytes: &mut Vec<u8>) {
    bytes.reserve(2 * lists.iter().map(|list| list.len()).sum::<usize>());
    let (mut writer, mut next_index) = (BitWriter::new(bytes), 0_u32);
    consolidate_lists(lists, |changes| {
        let Some(last) = changes.last() else {
            return;
        };
        let mean_gap = (last.index - next_index) / changes.len() as u32;
        let gap_order = mean_gap.checked_ilog2().unwrap_or(0);
        writer.write_code(changes.len() as u64, 0);
        writer.write_code(gap_order.into(), 0);
        for &Change { index, difference } in changes {
            let gap = index - std::mem::replace(&mut next_index, index.wrapping_add(1));
            writer.write_code(gap.into(), gap_order);
            writer.write_code(((difference << 1) ^ (difference >> 63)) as u64 - 1, 1);
        }
    });
}

/// Passes each change that [`encode_lists`] wrote to `visit`.
#[inline]
pub(super) fn decode_changes(
    bytes: &[u8],
    mut visit: impl FnMut(u32, i64),
) -> Result<(), DecodeError> {
    let (mut reader, mut next_index) = (BitReader::new(bytes), 0_u64);
    while !reader.is_empty() {
        let length = reader.read_code(0)?;
        let gap_order = read_bounded(&mut reader, MAX_ORDER)?;
        for _ in 0..length {
            let index = next_index.saturating_add(reader.read_code(gap_order)?);
            let index = u32::try_from(index).map_err(DecodeError::new)?;
            let zigzag = reader.read_code(1)?.wrapping_add(1);
            visit(index, (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
            next_index = u64::from(index) + 1;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn encoding_holds_the_sums_of_short_long_sparse_and_dense_lists() {
        let mut random = StdRng::seed_from_u64(1);
        for (length, max_index) in [(0, 1), (50, 20), (5000, u32::MAX), (60_000, 100_000)] {
            let (mut lists, mut expected) = (<[ChangeList; 2]>::default(), BTreeMap::new());
            for position in 0..length {
                let shift = [0, 31, 33, 62, 62, 63].choose(&mut random).unwrap();
                let difference = random.random::<i64>() >> shift;
                let index = random.random_range(0..=max_index) | (u32::from(*shift == 0) << 20);
                lists[position % 2].push(index, difference);
                let sum: &mut i64 = expected.entry(index).or_default();
                *sum = sum.wrapping_add(difference);
            }
            expected.retain(|_, sum| *sum != 0);
            let (mut bytes, mut actual) = (Vec::new(), Vec::new());
            encode_lists(&lists.each_ref(), &mut bytes);
            decode_changes(&bytes, |index, sum| actual.push((index, sum))).unwrap();
            assert!(actual == Vec::from_iter(expected), "length {length}");
        }
    }
}
