//! Lists of changes to an array of masses, shares or ranks, and their encoding.

use std::hint::select_unpredictable;

use gyre_dataflow::DecodeError;
use gyre_dataflow::codec::{BitReader, BitWriter};

use crate::state::sort_by_radix;

/// The greatest order of a code.
pub(super) const MAX_ORDER: u32 = 32;
const FIRST_INDEX_ORDER: u32 = 16;

/// The number of changes that are passed on or encoded together, which stay in the cache.
pub(super) const CHUNK_LENGTH: usize = 2048;

/// A change of the element at `index`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Change {
    pub index: u32,
    pub difference: i64,
}

/// A [`Change`] in half the memory. Nearly all differences fit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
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
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ChangeList {
    small_changes: Vec<SmallChange>,
    large_changes: Vec<Change>,
}

impl ChangeList {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            small_changes: Vec::with_capacity(capacity),
            large_changes: Vec::new(),
        }
    }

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
pub(super) fn consolidate_lists(lists: &[&ChangeList], visit: impl FnMut(&[Change])) {
    if lists.iter().all(|list| list.large_changes.is_empty()) {
        let small_lists = Vec::from_iter(lists.iter().map(|list| &list.small_changes[..]));
        sum_changes(small_lists.concat(), visit);
    } else {
        sum_changes(lists.iter().flat_map(|list| list.iter()).collect(), visit);
    }
}

#[inline(never)]
fn sum_changes<T: Copy + Into<Change>>(mut changes: Vec<T>, mut visit: impl FnMut(&[Change])) {
    sort_by_radix(&mut changes, |&change| change.into().index);
    let mut sums = vec![Change::default(); changes.len().min(CHUNK_LENGTH)];
    let (mut count, mut difference) = (0, 0_i64);
    for (position, &change) in changes.iter().enumerate() {
        let change: Change = change.into();
        let is_last = (changes.get(position + 1)).is_none_or(|&it| it.into().index != change.index);
        difference = difference.wrapping_add(change.difference);
        sums[count] = Change {
            difference,
            ..change
        };
        count += usize::from(is_last & (difference != 0));
        difference = select_unpredictable(is_last, 0, difference);
        if count == CHUNK_LENGTH {
            visit(&sums[..std::mem::take(&mut count)]);
        }
    }
    visit(&sums[..count]);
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
pub(super) fn encode_lists(lists: &[&ChangeList], bytes: &mut Vec<u8>) {
    bytes.reserve(2 * lists.iter().map(|list| list.len()).sum::<usize>());
    consolidate_lists(lists, |changes| encode_chunk(changes, bytes));
}

/// Appends `changes`, whose indexes must be ascending and whose differences must not be 0.
///
/// A chunk has the codes of its length, an order and its first index, and then, for each change, the
/// codes of the gap before its index and of its difference.
#[inline(never)]
pub(super) fn encode_chunk(changes: &[Change], bytes: &mut Vec<u8>) {
    let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
        return;
    };
    let (mut writer, mut next_index) = (BitWriter::new(bytes), first.index);
    let mean_gap = (last.index - next_index) / changes.len() as u32;
    let gap_order = mean_gap.checked_ilog2().unwrap_or(0);
    writer.write_code_pair([(changes.len() as u64, 0), (gap_order.into(), 0)]);
    writer.write_code(next_index.into(), FIRST_INDEX_ORDER);
    for &Change { index, difference } in changes {
        let gap = index - std::mem::replace(&mut next_index, index.wrapping_add(1));
        let zigzag = ((difference << 1) ^ (difference >> 63)) as u64;
        writer.write_code_pair([(gap.into(), gap_order), (zigzag - 1, 1)]);
    }
}

/// Passes each change that calls of [`encode_chunk`] wrote to `visit`.
#[inline]
pub(super) fn decode_changes(
    bytes: &[u8],
    mut visit: impl FnMut(u32, i64),
) -> Result<(), DecodeError> {
    let mut reader = BitReader::new(bytes);
    while !reader.is_empty() {
        decode_chunk(&mut reader, &mut visit)?;
    }
    Ok(())
}

/// Passes each change that one call of [`encode_chunk`] wrote to `visit`.
#[inline(always)]
pub(super) fn decode_chunk(
    reader: &mut BitReader,
    mut visit: impl FnMut(u32, i64),
) -> Result<(), DecodeError> {
    let length = reader.read_code(0)?;
    let gap_order = read_bounded(reader, MAX_ORDER)?;
    let mut next_index = reader.read_code(FIRST_INDEX_ORDER)?;
    for _ in 0..length {
        let [gap, code] = reader.read_code_pair([gap_order, 1])?;
        let index = u32::try_from(next_index.saturating_add(gap)).map_err(DecodeError::new)?;
        let zigzag = code.wrapping_add(1);
        visit(index, (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        next_index = u64::from(index) + 1;
    }
    reader.skip_padding();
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
        let sizes = [(0, 1), (50, 20), (5000, u32::MAX), (60_000, 100_000)];
        // With the second list of shifts, every difference is small.
        let list_cases = |size| [(size, &[0, 31, 33, 62, 62, 63][..]), (size, &[33, 62, 63])];
        for ((length, max_index), shifts) in sizes.into_iter().flat_map(list_cases) {
            let (mut lists, mut expected) = (<[ChangeList; 2]>::default(), BTreeMap::new());
            for position in 0..length {
                let shift = shifts.choose(&mut random).unwrap();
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
