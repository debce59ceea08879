//! Changes to an array of masses or ranks, and their encoding as a list of [chunks](super::chunk).
//!
//! Messages, reports, checkpoint logs and the history are all such lists.

use std::hint::select_unpredictable;

use bytes::Bytes;
use gyre_dataflow::DecodeError;

use super::chunk::{CHUNK_LENGTH, Chunk, ChunkBuffers, PADDED_LENGTH};
use super::processor::{prefer_avx512, run_optimized};
use crate::state::prefetch;

/// About this many changes are passed on together: enough for prefetching, and few enough for the cache.
pub(super) const SLICE_LENGTH: usize = 1024;

/// The least number of changes by which prefetches lead: a miss takes as long as about 100 changes.
pub(super) const PREFETCHED_COUNT: usize = 192;

/// The number of changes whose elements are prefetched in a row.
const BURST_LENGTH: usize = 16;

/// A change of the element at `index`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub(super) struct Change {
    pub index: u32,
    pub difference: i64,
}

// SAFETY: It consists of two integers, and is packed.
unsafe impl bytemuck::Zeroable for Change {}
// SAFETY: It consists of two integers, and is packed.
unsafe impl bytemuck::Pod for Change {}

/// A slice of changes, as two arrays of equal length.
#[derive(Clone, Copy, Debug)]
pub(super) struct Changes<'a> {
    pub indexes: &'a [u32],
    pub differences: &'a [i64],
    /// Those of the next slice, for prefetching.
    pub later_indexes: &'a [u32],
}

impl<'a> Changes<'a> {
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = Change> + Clone + 'a {
        (self.indexes.iter().zip(self.differences))
            .map(|(&index, &difference)| Change { index, difference })
    }

    /// Calls `visit(array, indexes, differences)` with short groups, and meanwhile prefetches the
    /// elements of `array` at `later_indexes`.
    #[inline(always)]
    pub fn visit_groups<T>(self, array: &mut [T], mut visit: impl FnMut(&mut [T], &[u32], &[i64])) {
        let (index_groups, last_indexes) = self.indexes.as_chunks::<BURST_LENGTH>();
        let (difference_groups, last_differences) = self.differences.as_chunks::<BURST_LENGTH>();
        let mut later_indexes = self.later_indexes;
        for (indexes, differences) in index_groups.iter().zip(difference_groups) {
            if let Some((burst, remainder)) = later_indexes.split_first_chunk::<BURST_LENGTH>() {
                burst
                    .iter()
                    .for_each(|&index| prefetch(array, index as usize));
                later_indexes = remainder;
            }
            visit(array, indexes, differences);
        }
        (later_indexes.iter()).for_each(|&index| prefetch(array, index as usize));
        visit(array, last_indexes, last_differences);
    }

    /// Returns the difference at `index`, or 0. The indexes must ascend.
    pub fn find_difference(self, index: u32) -> i64 {
        (self.indexes.binary_search(&index)).map_or(0, |position| self.differences[position])
    }
}

/// Encodes changes. It sums consecutive ones with the same index, and omits sums of 0.
#[derive(Clone, Debug)]
pub(super) struct ChangeEncoder {
    /// The number of low bits in which an index may be lower than the previous one.
    unordered_bit_count: u32,
    /// The number of finished sums. The next element is the sum so far at the newest index.
    length: usize,
    indexes: [u32; PADDED_LENGTH],
    differences: [i64; PADDED_LENGTH],
    buffers: ChunkBuffers,
    bytes: Vec<u8>,
}

impl Default for ChangeEncoder {
    fn default() -> Self {
        Self {
            unordered_bit_count: 0,
            length: 0,
            indexes: [0; _],
            differences: [0; _],
            buffers: ChunkBuffers::default(),
            bytes: Vec::new(),
        }
    }
}

impl ChangeEncoder {
    /// Adds `changes`, whose indexes must not descend from the previous ones.
    pub fn extend(&mut self, changes: impl IntoIterator<Item = Change>) {
        let (mut buffer, mut length) = ([Change::default(); CHUNK_LENGTH], 0);
        for change in changes {
            buffer[length] = change;
            length += 1;
            if length == CHUNK_LENGTH {
                self.extend_from_slice(&buffer[..std::mem::take(&mut length)]);
            }
        }
        self.extend_from_slice(&buffer[..length]);
    }

    /// Like [`Self::extend`], without a copy.
    #[inline(never)]
    pub fn extend_from_slice(&mut self, mut changes: &[Change]) {
        while !changes.is_empty() {
            self.length = self.combine_changes(&mut changes);
            if self.length >= CHUNK_LENGTH {
                self.flush_chunk(CHUNK_LENGTH);
                self.indexes.copy_within(CHUNK_LENGTH.., 0);
                self.differences.copy_within(CHUNK_LENGTH.., 0);
                self.length -= CHUNK_LENGTH;
            }
        }
    }

    /// Moves `changes` to the arrays until those have a whole chunk, and returns their new length.
    #[inline]
    fn combine_changes(&mut self, changes: &mut &[Change]) -> usize {
        let (indexes, differences, mut length) =
            (&mut self.indexes, &mut self.differences, self.length);
        prefer_avx512!(combine_changes(changes, indexes, differences, length));
        let (mut newest_index, mut sum) = (indexes[length], differences[length]);
        while length < CHUNK_LENGTH
            && let Some(&Change { index, difference }) = changes.split_off_first()
        {
            let is_new = index != std::mem::replace(&mut newest_index, index);
            length += usize::from(is_new & (sum != 0));
            sum = difference.wrapping_add(select_unpredictable(is_new, 0, sum));
            (indexes[length], differences[length]) = (index, sum);
        }
        length
    }

    #[inline(never)]
    fn flush_chunk(&mut self, length: usize) {
        let Self {
            indexes,
            differences,
            buffers,
            bytes,
            ..
        } = self;
        let unordered_bit_count = self.unordered_bit_count;
        run_optimized(
            #[inline(always)]
            || buffers.encode(indexes, differences, length, unordered_bit_count, bytes),
        );
    }

    /// Ends the current chunk, so that the next index may have any value.
    fn finish_chunk(&mut self) {
        let length = self.length + usize::from(self.differences[self.length] != 0);
        if length > 0 {
            self.flush_chunk(length);
        }
        (self.length, self.differences[0]) = (0, 0);
    }

    /// Appends the chunks of `changes` to `bytes`, apart from the encoder's own list, which must be empty.
    ///
    /// The indexes must not descend, except in their lowest `unordered_bit_count` bits.
    pub fn append_chunks(
        &mut self,
        changes: &[Change],
        unordered_bit_count: u32,
        bytes: &mut Vec<u8>,
    ) {
        std::mem::swap(&mut self.bytes, bytes);
        self.unordered_bit_count = unordered_bit_count;
        self.extend_from_slice(changes);
        self.finish_chunk();
        self.unordered_bit_count = 0;
        std::mem::swap(&mut self.bytes, bytes);
    }

    /// Returns the list, and starts a new one.
    pub fn take_list(&mut self) -> Bytes {
        self.finish_chunk();
        let list = Bytes::copy_from_slice(&self.bytes);
        gyre_dataflow::clear_buffer(&mut self.bytes);
        list
    }
}

/// Collects the changes of chunks, until it has at least `LENGTH - PADDED_LENGTH`.
pub(super) struct ChangeDecoder<const LENGTH: usize = { PADDED_LENGTH + 1 }> {
    length: usize,
    indexes: [u32; LENGTH],
    differences: [i64; LENGTH],
    buffers: ChunkBuffers,
}

impl<const LENGTH: usize> Default for ChangeDecoder<LENGTH> {
    fn default() -> Self {
        Self {
            length: 0,
            indexes: [0; _],
            differences: [0; _],
            buffers: ChunkBuffers::default(),
        }
    }
}

impl<const LENGTH: usize> ChangeDecoder<LENGTH> {
    /// Adds the changes of `chunk`, and returns whether [`Self::take_changes`] must precede the next.
    #[inline(never)]
    fn add_chunk(&mut self, chunk: &Chunk) -> Result<bool, DecodeError> {
        const HAS_SPACE: &str = "a full decoder has been emptied";
        let indexes = self.indexes[self.length..]
            .first_chunk_mut()
            .expect(HAS_SPACE);
        let differences = self.differences[self.length..]
            .first_chunk_mut()
            .expect(HAS_SPACE);
        run_optimized(
            #[inline(always)]
            || chunk.decode(&mut self.buffers, indexes, differences),
        )?;
        self.length += chunk.layout.length;
        Ok(self.length + PADDED_LENGTH >= LENGTH)
    }

    #[inline]
    fn take_changes(&mut self) -> Changes<'_> {
        let length = std::mem::take(&mut self.length);
        Changes {
            indexes: &self.indexes[..length],
            differences: &self.differences[..length],
            later_indexes: &[],
        }
    }

    /// Returns the changes of `chunk`, which this job has encoded.
    pub fn decode_chunk(&mut self, chunk: &Chunk) -> Changes<'_> {
        self.add_chunk(chunk).expect(VALID_LIST);
        self.take_changes()
    }
}

/// The working memory for whole lists: the previous slice, and the one that is being decoded.
#[derive(Default)]
pub(super) struct ListDecoder([ChangeDecoder<{ PREFETCHED_COUNT + PADDED_LENGTH }>; 2]);

impl ListDecoder {
    /// Passes the changes of `lists` to `visit` in slices, of which the first is empty.
    pub fn decode_lists(
        &mut self,
        lists: &[impl AsRef<[u8]>],
        mut visit: impl FnMut(Changes),
    ) -> Result<(), DecodeError> {
        let [previous, current] = &mut self.0;
        let (mut previous, mut current) = (previous, current);
        let mut lists = lists
            .iter()
            .map(AsRef::as_ref)
            .filter(|list| !list.is_empty());
        let mut next_list = lists.next();
        loop {
            let mut is_full = false;
            while !is_full && let Some(list) = &mut next_list {
                is_full = current.add_chunk(&Chunk::split_off(list)?)?;
                if list.is_empty() {
                    next_list = lists.next();
                }
            }
            let later_indexes = &current.indexes[..current.length];
            visit(Changes {
                later_indexes,
                ..previous.take_changes()
            });
            if later_indexes.is_empty() {
                return Ok(());
            }
            std::mem::swap(&mut previous, &mut current);
        }
    }
}

/// The reason why lists in memory decode without an error.
pub(super) const VALID_LIST: &str = "a ChangeEncoder wrote the list";

/// Like [`ListDecoder::decode_lists`], for lists that this job has encoded.
pub(super) fn decode_lists(lists: &[Bytes], visit: impl FnMut(Changes)) {
    if !lists.is_empty() {
        (ListDecoder::default().decode_lists(lists, visit)).expect(VALID_LIST);
    }
}

/// Returns the sum of the changes of `lists` at `index`.
pub(super) fn sum_changes_at(lists: &[Bytes], index: u32) -> i64 {
    let (mut decoder, mut sum) = (<ChangeDecoder>::default(), 0_i64);
    for mut list in lists.iter().map(Bytes::as_ref) {
        while !list.is_empty() {
            let chunk = Chunk::split_off(&mut list).expect(VALID_LIST);
            if chunk.may_contain(index) {
                let changes = decoder.decode_chunk(&chunk).iter();
                for change in changes.filter(|change| change.index == index) {
                    sum = sum.wrapping_add(change.difference);
                }
            }
        }
    }
    sum
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::rank::processor::compare_variants;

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
            (prop::collection::vec(change, 0..1500), any::<bool>()).prop_map(
                |(mut changes, is_positive)| {
                    if is_positive {
                        (changes.iter_mut()).for_each(|change| {
                            change.difference = change.difference.wrapping_abs()
                        });
                    }
                    changes
                },
            )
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
        encoder.extend_from_slice(changes);
        encoder.take_list()
    }

    fn decode_changes(lists: &[Bytes]) -> Vec<Change> {
        compare_variants(|| {
            let mut decoded = Vec::new();
            decode_lists(lists, |changes| decoded.extend(changes.iter()));
            decoded
        })
    }

    proptest! {
        #[test]
        fn bytes_do_not_depend_on_the_slices(mut changes in generate_changes(12), slice_length in 1..40_usize) {
            changes.sort_by_key(|change| change.index);
            let list = compare_variants(|| {
                let mut encoder = ChangeEncoder::default();
                (changes.chunks(slice_length)).for_each(|slice| encoder.extend_from_slice(slice));
                encoder.take_list()
            });
            prop_assert_eq!(list, encode_changes(&changes));
        }

        #[test]
        fn damaged_list_decodes_alike_in_both_variants(mut changes in generate_changes(32), position: usize, byte: u8) {
            changes.sort_by_key(|change| change.index);
            let mut list = encode_changes(&changes).to_vec();
            if let Some(position) = position.checked_rem(list.len().min(120)) {
                list[position] = byte;
            }
            _ = compare_variants(|| {
                let mut decoded = Vec::new();
                let result = ListDecoder::default().decode_lists(&[&list], |changes| decoded.extend(changes.iter()));
                (result, decoded)
            });
        }

        #[test]
        fn list_holds_the_sums_and_truncation_is_detected(mut changes in generate_changes(32)) {
            changes.sort_by_key(|change| change.index);
            let lists = [compare_variants(|| encode_changes(&changes))];
            let actual = decode_changes(&lists);
            prop_assert_eq!(&actual, &sum_changes(&changes));
            for change in actual.iter().step_by(7).chain(actual.last()) {
                prop_assert_eq!(sum_changes_at(&lists, change.index), { change.difference });
            }
            if let Some((_, truncated)) = lists[0].split_last() {
                let result = ListDecoder::default().decode_lists(&[truncated], |_| {});
                prop_assert!(result.is_err());
            }
        }

        #[test]
        fn partly_ordered_changes_keep_their_sums_and_a_reused_encoder_repeats_its_bytes(
            mut changes in generate_changes(32),
            earlier_changes in generate_changes(32),
            unordered_bit_count in 0..32_u32,
        ) {
            changes.sort_by_key(|change| change.index >> unordered_bit_count);
            let (mut encoder, mut lists) = (ChangeEncoder::default(), [Vec::new(), Vec::new()]);
            for list in &mut lists {
                *list = compare_variants(|| {
                    let mut list = Vec::new();
                    encoder.append_chunks(&changes, unordered_bit_count, &mut list);
                    list
                });
                encoder.append_chunks(&sum_changes(&earlier_changes), 0, &mut Vec::new());
            }
            prop_assert_eq!(&lists[0], &lists[1]);
            let lists = [Bytes::copy_from_slice(&lists[0])];
            let actual = decode_changes(&lists);
            let expected = sum_changes(&changes);
            prop_assert_eq!(&sum_changes(&actual), &expected);
            for change in expected.iter().step_by(7) {
                prop_assert_eq!(sum_changes_at(&lists, change.index), { change.difference });
            }
        }
    }
}
