//! Changes to an array of masses or ranks, and their encoding.
//!
//! Messages, reports, checkpoint logs and the history all use this encoding. A list is a sequence of
//! chunks, each with ascending indexes in the Elias-Fano representation:
//!
//! | Part | Content |
//! |---|---|
//! | Header | One byte each: the length, the number of low bits, and the size of the high part. Varints: the first index, and the size of the magnitudes. |
//! | High part | For change `i`, the bit at `i + (offset >> low_bit_count)` is set, where `offset` is its distance from the first index. |
//! | Low part | For each change: its sign, whether its magnitude exceeds 1, and the low bits of `offset`. |
//! | Magnitudes | A varint for each that exceeds 1. |
//!
//! No position depends on the value of an earlier change, so their decoding overlaps in the processor.

use std::hint::select_unpredictable;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, codec};

use crate::state::{Decoder, write_varint};

/// The most changes of one chunk.
pub(super) const CHUNK_LENGTH: usize = 128;

/// About this many changes are passed on together: enough for prefetching, and few enough for the cache.
pub(super) const SLICE_LENGTH: usize = 1024;

/// The high part has fewer than three bits per change.
const MAX_HIGH_WORD_COUNT: usize = 8;

/// The size of the low part at 34 bits per change, and padding for a 64-bit access.
const PADDED_LOW_BYTES: usize = 34 * CHUNK_LENGTH / 8 + 8;

/// A change of the element at `index`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub(super) struct Change {
    pub index: u32,
    pub difference: i64,
}

/// Sums and encodes changes whose indexes do not descend. It omits sums of 0.
#[derive(Clone, Debug)]
pub(super) struct ChangeEncoder {
    /// The sum so far at the newest index.
    newest: Change,
    length: usize,
    chunk: [Change; CHUNK_LENGTH],
    bytes: Vec<u8>,
}

impl Default for ChangeEncoder {
    fn default() -> Self {
        Self {
            newest: Change::default(),
            length: 0,
            chunk: [Change::default(); _],
            bytes: Vec::new(),
        }
    }
}

impl ChangeEncoder {
    #[inline(always)]
    pub fn push(&mut self, Change { index, difference }: Change) {
        let (newest, is_new) = (self.newest, index != self.newest.index);
        self.chunk[self.length % CHUNK_LENGTH] = newest;
        self.length += usize::from(is_new & (newest.difference != 0));
        let difference =
            difference.wrapping_add(select_unpredictable(is_new, 0, newest.difference));
        self.newest = Change { index, difference };
        if self.length == CHUNK_LENGTH {
            self.flush_chunk();
        }
    }

    pub fn extend(&mut self, changes: &[Change]) {
        changes.iter().for_each(|&change| self.push(change));
    }

    /// Encodes all changes, and returns the size of the list.
    fn finish_list(&mut self) -> usize {
        let newest = std::mem::take(&mut self.newest);
        self.chunk[self.length] = newest;
        self.length += usize::from(newest.difference != 0);
        self.flush_chunk();
        self.bytes.len()
    }

    /// Returns the list, and starts a new one.
    pub fn take_list(&mut self) -> Bytes {
        let list = Self::take_lists(std::slice::from_mut(self)).next();
        list.expect("each encoder has a list")
    }

    /// Iterates over [`Self::take_list`] of each of `encoders`. The lists share one allocation.
    pub fn take_lists(encoders: &mut [Self]) -> impl Iterator<Item = Bytes> {
        let mut bytes = Vec::with_capacity(encoders.iter_mut().map(Self::finish_list).sum());
        (encoders.iter()).for_each(|encoder| bytes.extend_from_slice(&encoder.bytes));
        let mut bytes = Bytes::from(bytes);
        encoders.iter_mut().map(move |encoder| {
            let list = bytes.split_to(encoder.bytes.len());
            gyre_dataflow::clear_buffer(&mut encoder.bytes);
            list
        })
    }

    #[inline(never)]
    fn flush_chunk(&mut self) {
        let changes = &self.chunk[..std::mem::take(&mut self.length)];
        let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
            return;
        };
        debug_assert!(changes.is_sorted_by_key(|change| change.index));
        let mean_gap = (last.index - first.index) / changes.len() as u32;
        let low_bit_count = mean_gap.checked_ilog2().unwrap_or(0);
        let (mut high_words, mut low_bytes) = ([0_u64; MAX_HIGH_WORD_COUNT], [0; PADDED_LOW_BYTES]);
        let (mut large_positions, mut large_count) = ([0_u8; CHUNK_LENGTH], 0);
        let (mut word, mut bit_count, mut low_length) = (0, 0, 0);
        // The current word stays in a register, since reading it back would wait for each store.
        let (mut high_word, mut word_number) = (0, 0);
        for (position, change) in changes.iter().enumerate() {
            let offset = u64::from(change.index - first.index);
            let high_bit = (offset >> low_bit_count) as usize + position;
            let is_same_word = std::mem::replace(&mut word_number, high_bit / 64) == high_bit / 64;
            high_word = select_unpredictable(is_same_word, high_word, 0) | 1 << (high_bit % 64);
            high_words[word_number % MAX_HIGH_WORD_COUNT] = high_word;
            let is_large = change.difference.wrapping_add(1) as u64 > 2;
            large_positions[large_count % CHUNK_LENGTH] = position as u8;
            large_count += usize::from(is_large);
            let low_bits = offset & ((1 << low_bit_count) - 1);
            let code = low_bits << 2 | u64::from(is_large) << 1 | u64::from(change.difference < 0);
            word |= code << bit_count;
            low_bytes[low_length..low_length + 8].copy_from_slice(&word.to_le_bytes());
            bit_count += low_bit_count + 2;
            low_length += bit_count as usize / 8;
            word >>= bit_count & !7;
            bit_count %= 8;
        }
        let magnitudes = (large_positions[..large_count].iter())
            .map(|&position| changes[usize::from(position)].difference.unsigned_abs());
        let count_varint_bytes = |magnitude: u64| match magnitude {
            ..0x80 => 1,
            _ => u64::from(magnitude.ilog2() / 7 + 1),
        };
        let high_length =
            (((last.index - first.index) >> low_bit_count) as usize + changes.len()).div_ceil(8);
        let bytes = &mut self.bytes;
        bytes.extend([changes.len() as u8, low_bit_count as u8, high_length as u8]);
        write_varint(bytes, first.index.into());
        write_varint(bytes, magnitudes.clone().map(count_varint_bytes).sum());
        bytes.extend_from_slice(&high_words.map(u64::to_le_bytes).as_flattened()[..high_length]);
        bytes.extend_from_slice(&low_bytes[..low_length + usize::from(bit_count > 0)]);
        magnitudes.for_each(|magnitude| write_varint(bytes, magnitude));
    }
}

/// A chunk of which only the header has been decoded.
pub(super) struct Chunk<'a> {
    length: usize,
    low_bit_count: usize,
    pub first_index: u32,
    high_bytes: &'a [u8],
    low_bytes: &'a [u8],
    magnitudes: &'a [u8],
}

impl<'a> Chunk<'a> {
    /// Removes the first chunk from `list`.
    #[inline]
    pub fn split_off(list: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let [length, low_bit_count, high_length] = codec::take_array(list)?.map(usize::from);
        if length > CHUNK_LENGTH || low_bit_count > 32 || high_length > 8 * MAX_HIGH_WORD_COUNT {
            return Err(DecodeError::new(format!(
                "no chunk has length {length}, low_bit_count {low_bit_count} and high_length {high_length}"
            )));
        }
        let mut decoder = Decoder::new(list);
        let (first_index, magnitude_length) = (decoder.read_u32()?, decoder.read_u32()?);
        let chunk = Self {
            length,
            low_bit_count,
            first_index,
            high_bytes: decoder.read_bytes(high_length)?,
            low_bytes: decoder.read_bytes((length * (low_bit_count + 2)).div_ceil(8))?,
            magnitudes: decoder.read_bytes(magnitude_length as usize)?,
        };
        *list = decoder.remainder();
        Ok(chunk)
    }

    fn may_contain(&self, index: u32) -> bool {
        let high_part = u64::from(index.wrapping_sub(self.first_index)) >> self.low_bit_count;
        high_part as usize + self.length <= 8 * self.high_bytes.len()
    }

    /// Decodes the changes into the start of `buffer`, and returns them.
    #[inline(never)]
    pub fn decode<'b>(
        &self,
        buffer: &'b mut [Change; CHUNK_LENGTH],
    ) -> Result<&'b [Change], DecodeError> {
        let (mut high_bytes, mut low_bytes) =
            ([[0; 8]; MAX_HIGH_WORD_COUNT], [0; PADDED_LOW_BYTES]);
        high_bytes.as_flattened_mut()[..self.high_bytes.len()].copy_from_slice(self.high_bytes);
        low_bytes[..self.low_bytes.len()].copy_from_slice(self.low_bytes);
        let (mut large_positions, mut large_count) = ([0_u8; CHUNK_LENGTH], 0);
        let (high_unit, mut position, mut low_bit) = (1_u64 << self.low_bit_count, 0, 0);
        for (number, mut high_word) in high_bytes.map(u64::from_le_bytes).into_iter().enumerate() {
            while high_word != 0 && position < self.length {
                let high_part = 64 * number + high_word.trailing_zeros() as usize - position;
                high_word &= high_word - 1;
                let word = low_bytes[low_bit / 8..].first_chunk();
                let code = u64::from_le_bytes(*word.expect("low_bytes is padded")) >> (low_bit % 8);
                let offset = high_part as u64 * high_unit + (code >> 2 & (high_unit - 1));
                buffer[position % CHUNK_LENGTH] = Change {
                    index: self.first_index.wrapping_add(offset as u32),
                    difference: 1 - 2 * (code & 1) as i64,
                };
                large_positions[large_count % CHUNK_LENGTH] = position as u8;
                large_count += (code >> 1 & 1) as usize;
                position += 1;
                low_bit += self.low_bit_count + 2;
            }
        }
        let mut magnitudes = Decoder::new(self.magnitudes);
        for &position in &large_positions[..large_count] {
            let change = &mut buffer[usize::from(position) % CHUNK_LENGTH];
            change.difference = change
                .difference
                .wrapping_mul(magnitudes.read_varint()? as i64);
        }
        if position < self.length {
            let message = format!("a chunk has {position} of {} indexes", self.length);
            return Err(DecodeError::new(message));
        }
        Ok(&buffer[..position])
    }
}

/// Passes the changes of `lists` to `visit` in slices.
pub(super) fn try_decode_lists(
    lists: &[impl AsRef<[u8]>],
    mut visit: impl FnMut(&[Change]),
) -> Result<(), DecodeError> {
    let (mut buffer, mut length) = ([Change::default(); SLICE_LENGTH + CHUNK_LENGTH], 0);
    for mut list in lists.iter().map(AsRef::as_ref) {
        while !list.is_empty() {
            let space = (buffer[length..].first_chunk_mut()).expect("length < SLICE_LENGTH");
            length += Chunk::split_off(&mut list)?.decode(space)?.len();
            if length >= SLICE_LENGTH {
                visit(&buffer[..std::mem::take(&mut length)]);
            }
        }
    }
    visit(&buffer[..length]);
    Ok(())
}

/// The reason why lists in memory decode without an error.
pub(super) const VALID_LIST: &str = "a ChangeEncoder wrote the list";

/// Like [`try_decode_lists`], for lists that this job has encoded.
pub(super) fn decode_lists(lists: &[Bytes], visit: impl FnMut(&[Change])) {
    try_decode_lists(lists, visit).expect(VALID_LIST);
}

/// Returns the sum of the changes of `lists` at `index`.
pub(super) fn sum_changes_at(lists: &[Bytes], index: u32) -> i64 {
    let (mut buffer, mut sum) = ([Change::default(); _], 0_i64);
    for mut list in lists.iter().map(Bytes::as_ref) {
        while !list.is_empty() {
            let chunk = Chunk::split_off(&mut list).expect(VALID_LIST);
            if chunk.may_contain(index) {
                let changes = chunk.decode(&mut buffer).expect(VALID_LIST);
                sum = sum.wrapping_add(find_difference(changes, index));
            }
        }
    }
    sum
}

/// Returns the difference at `index` in the ascending `changes`, or 0.
pub(super) fn find_difference(changes: &[Change], index: u32) -> i64 {
    (changes.binary_search_by_key(&index, |change| change.index))
        .map_or(0, |position| changes[position].difference)
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// Generates changes with indexes of up to `index_bits` bits, and differences of every magnitude.
    pub fn generate_changes(index_bits: u32) -> impl Strategy<Value = Vec<Change>> {
        (32 - index_bits..32).prop_flat_map(|index_shift| {
            let shift = prop_oneof![0..64, Just(49), Just(62)];
            let difference = (prop_oneof![any::<i64>(), Just(i64::MIN)], shift);
            let index = prop_oneof![9 => any::<u32>(), 1 => Just(u32::MAX)];
            let change = (index, difference).prop_map(move |(index, (bits, shift))| Change {
                index: index >> index_shift,
                difference: bits >> shift,
            });
            prop::collection::vec(change, 0..1500)
        })
    }

    /// Returns the nonzero sums of `changes`, in ascending order of index.
    pub fn sum_changes(changes: &[Change]) -> Vec<Change> {
        let mut sums = BTreeMap::<u32, i64>::new();
        for change in changes {
            let sum = sums.entry(change.index).or_default();
            *sum = sum.wrapping_add(change.difference);
        }
        sums.retain(|_, sum| *sum != 0);
        Vec::from_iter((sums.into_iter()).map(|(index, difference)| Change { index, difference }))
    }

    pub fn encode_changes(changes: &[Change]) -> Bytes {
        let mut encoder = ChangeEncoder::default();
        encoder.extend(changes);
        encoder.take_list()
    }

    proptest! {
        #[test]
        fn list_holds_the_sums_and_truncation_is_detected(mut changes in generate_changes(32)) {
            changes.sort_by_key(|change| change.index);
            let (lists, mut actual) = ([encode_changes(&changes)], Vec::new());
            decode_lists(&lists, |changes| actual.extend_from_slice(changes));
            prop_assert_eq!(&actual, &sum_changes(&changes));
            for change in actual.iter().step_by(7).chain(actual.last()) {
                prop_assert_eq!(sum_changes_at(&lists, change.index), { change.difference });
            }
            if let Some((_, truncated)) = lists[0].split_last() {
                let result = try_decode_lists(&[truncated], |_| {});
                prop_assert!(result.is_err());
            }
        }
    }
}
