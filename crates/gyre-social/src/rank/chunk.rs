//! The encoding of up to [`CHUNK_LENGTH`] changes, in the Elias-Fano representation.
//!
//! A change's `offset` is the distance of its index from the chunk's `base_index`. Its *high part* is
//! `offset >> low_bit_count`. High parts must not descend, whereas the low bits may be in any order.
//!
//! | Section | Content |
//! |---|---|
//! | Header | One byte each: the length minus 1, `2 * low_bit_count + sign_bits`, and the size of the bitmap. Varints: `base_index`, and the size of the magnitudes. |
//! | Bitmap | For change `i`, the bit at `i` plus its high part is set. |
//! | Tags | For each change: its sign, unless all are positive, and the highest `low_bit_count % 8` of its low bits. |
//! | Planes | For each whole byte of the low bits, from the lowest: that byte of every change. |
//! | Magnitudes | Empty, or a byte with two orders of exponential Golomb codes. Then for each magnitude above 1: the number of skipped changes, and its excess over 2. |
//!
//! No position depends on the value of an earlier change, so the compiler vectorizes most passes.

use gyre_dataflow::DecodeError;
use gyre_dataflow::codec::{self, BitReader, BitWriter};

use super::mass_block::select_order;
use super::processor::{pack_high_bits, prefer_avx512};
use crate::state::{Decoder, write_varint};

/// The most changes of one chunk.
pub(super) const CHUNK_LENGTH: usize = 256;

/// The bitmap has at most three bits per change.
const MAX_BITMAP_BYTES: usize = 3 * CHUNK_LENGTH / 8;

/// Vectorized passes process this many changes together, and so run past the end of a chunk.
const LANE_COUNT: usize = 16;

/// The length of an array that a pass over one chunk accesses.
pub(super) const PADDED_LENGTH: usize = CHUNK_LENGTH + LANE_COUNT;

/// The greatest size of the tags and the planes, and their padding.
const PADDED_LOW_BYTES: usize = 5 * CHUNK_LENGTH + LANE_COUNT;

/// For each byte of a bitmap: the number of its set bits, and that of the zeros below each.
static BITMAP_TABLE: [(u8, [u16; 8]); 256] = {
    let (mut table, mut position) = ([(0, [0; 8]); 256], 0);
    while position < 8 * table.len() {
        let (byte, bit) = (position / 8, position % 8);
        let (count, zero_counts) = &mut table[byte];
        if byte >> bit & 1 == 1 {
            zero_counts[*count as usize] = bit as u16 - *count as u16;
            *count += 1;
        }
        position += 1;
    }
    table
};

/// Converts between eight tags in one byte each, and eight tags of `width` bits each.
#[derive(Clone, Copy)]
struct TagPacker {
    gap: u32,
    /// For lanes of 16, 32 and 64 bits, the mask of the packed tags in their lower halves.
    masks: [u64; 3],
}

impl TagPacker {
    #[inline(always)]
    fn new(width: usize) -> Self {
        let create_mask = |count: usize| (1 << (count * width)) - 1;
        Self {
            gap: 8 - width as u32,
            masks: [
                create_mask(1) * 0x0001_0001_0001_0001,
                create_mask(2) * 0x1_0000_0001,
                create_mask(4),
            ],
        }
    }

    #[inline(always)]
    fn pack(self, tags: [u8; 8]) -> [u8; 8] {
        let mut word = u64::from_le_bytes(tags);
        for level in 0..3 {
            let mask = self.masks[level];
            word = word & mask | (word & mask << (8 << level)) >> (self.gap << level);
        }
        word.to_le_bytes()
    }

    #[inline(always)]
    fn unpack(self, bytes: [u8; 8]) -> [u8; 8] {
        let mut word = u64::from_le_bytes(bytes);
        for level in [2, 1, 0] {
            let mask = self.masks[level];
            word = word & mask | word << (self.gap << level) & mask << (8 << level);
        }
        word.to_le_bytes()
    }
}

/// What determines the positions of a chunk's bits.
#[derive(Clone, Copy, Debug)]
pub(super) struct Layout {
    pub length: usize,
    /// The first index, if the indexes ascend, and otherwise a lower bound.
    pub base_index: u32,
    pub low_bit_count: usize,
    pub sign_bits: usize,
}

impl Layout {
    #[inline(always)]
    pub fn get_tag_width(self) -> usize {
        self.low_bit_count % 8 + self.sign_bits
    }

    #[inline(always)]
    pub fn get_plane_count(self) -> usize {
        self.low_bit_count / 8
    }

    /// Returns the size of the tags and of the planes before `plane`.
    #[inline(always)]
    pub fn find_plane(self, plane: usize) -> usize {
        (self.length * self.get_tag_width()).div_ceil(8) + plane * self.length
    }

    /// Returns the size of the tags and the planes.
    #[inline(always)]
    fn count_low_bytes(self) -> usize {
        self.find_plane(self.get_plane_count())
    }
}

/// One bit for each change of a chunk.
type ChangeBits = [u8; CHUNK_LENGTH / 8];

/// Returns which of the first `length` of `differences` are negative, and which have a magnitude above 1.
/// Later bits have any value.
#[inline(always)]
fn classify_differences(differences: &[i64; PADDED_LENGTH], length: usize) -> [ChangeBits; 2] {
    prefer_avx512!(classify_differences(differences, length));
    let (mut flags, mut bits) = ([[0; CHUNK_LENGTH]; 2], [[0; CHUNK_LENGTH / 8]; 2]);
    update_elements(&mut flags[0], differences, length, |flag, difference| {
        *flag = (difference >> 56) as u8;
    });
    update_elements(&mut flags[1], differences, length, |flag, difference| {
        *flag = u8::from(difference.wrapping_add(1) as u64 > 2) << 7;
    });
    pack_flags(flags.as_flattened(), bits.as_flattened_mut());
    bits
}

/// Stores the highest bits of `flags` in `bits`, for as many whole words as both have.
#[inline(always)]
fn pack_flags(flags: &[u8], bits: &mut [u8]) {
    for (word, flags) in bits.as_chunks_mut().0.iter_mut().zip(flags.as_chunks().0) {
        *word = pack_high_bits(flags).to_le_bytes();
    }
}

/// Iterates over the words of the first `length` of `bits`.
#[inline(always)]
fn iterate_words(bits: &ChangeBits, length: usize) -> impl Iterator<Item = u64> {
    ((0..length).step_by(64).zip(bits.as_chunks().0)).map(move |(start, &bytes)| {
        u64::from_le_bytes(bytes) & u64::MAX >> 64_usize.saturating_sub(length - start)
    })
}

/// Stores the number of zeros below each set bit of `bitmap` in `high_parts`, and returns the number of set bits.
#[inline(always)]
fn list_high_parts(bitmap: &[u8], high_parts: &mut [u16; CHUNK_LENGTH + 32]) -> usize {
    prefer_avx512!(list_high_parts(bitmap, high_parts));
    let (mut position, mut zero_count) = (0, 0);
    for &byte in bitmap {
        let (count, zero_counts) = BITMAP_TABLE[usize::from(byte)];
        high_parts[position.min(CHUNK_LENGTH)..][..8]
            .copy_from_slice(&zero_counts.map(|count| count + zero_count));
        position += usize::from(count);
        zero_count += 8 - u16::from(count);
    }
    position
}

/// Returns the vectors of `array` that hold its first `length` elements.
#[inline(always)]
fn get_vectors<T>(array: &[T], length: usize) -> &[[T; LANE_COUNT]] {
    &array.as_chunks().0[..length.div_ceil(LANE_COUNT)]
}

/// Calls `update` with the first `length` elements of both arrays, and with their padding.
#[inline(always)]
fn update_elements<T, U: Copy>(
    targets: &mut [T],
    sources: &[U],
    length: usize,
    update: impl Fn(&mut T, U),
) {
    let targets = targets.as_chunks_mut::<LANE_COUNT>().0;
    for (targets, &sources) in targets.iter_mut().zip(get_vectors(sources, length)) {
        for lane in 0..LANE_COUNT {
            update(&mut targets[lane], sources[lane]);
        }
    }
}

/// The working memory of the encoding and the decoding of a chunk.
#[derive(Clone, Debug)]
pub(super) struct ChunkBuffers {
    tags: [u8; PADDED_LENGTH],
    low_bytes: [u8; PADDED_LOW_BYTES],
    high_parts: [u16; CHUNK_LENGTH + 32],
    magnitude_bytes: Vec<u8>,
}

impl Default for ChunkBuffers {
    fn default() -> Self {
        Self {
            tags: [0; _],
            low_bytes: [0; _],
            high_parts: [0; _],
            magnitude_bytes: Vec::new(),
        }
    }
}

impl ChunkBuffers {
    /// Appends a chunk with the first `length` of `indexes`, which it overwrites, and of `differences`, which must not be 0.
    ///
    /// The indexes must not descend, except in their lowest `unordered_bit_count` bits.
    #[inline(always)]
    pub fn encode(
        &mut self,
        indexes: &mut [u32; PADDED_LENGTH],
        differences: &[i64; PADDED_LENGTH],
        length: usize,
        unordered_bit_count: u32,
        bytes: &mut Vec<u8>,
    ) {
        assert!(
            (1..=CHUNK_LENGTH).contains(&length),
            "length {length} must be in 1..={CHUNK_LENGTH}"
        );
        debug_assert!(indexes[..length].is_sorted_by_key(|index| index >> unordered_bit_count));
        let base_index = indexes[0] >> unordered_bit_count << unordered_bit_count;
        let last_offset = indexes[length - 1] - base_index;
        let mean_gap = last_offset / length as u32;
        let low_bit_count = (mean_gap | 1).ilog2().max(unordered_bit_count);
        let bitmap_length = ((last_offset >> low_bit_count) as usize + length).div_ceil(8);

        update_elements(indexes, differences, length, |index, _| {
            *index = index.wrapping_sub(base_index);
        });
        // One byte per bit of the bitmap, since stores to the same word would wait for each other.
        let (mut flags, mut bitmap) = ([0; 1024], [0; MAX_BITMAP_BYTES]);
        for (start, offsets) in (0..).step_by(LANE_COUNT).zip(get_vectors(indexes, length)) {
            let mut positions = [0; LANE_COUNT];
            for lane in 0..LANE_COUNT {
                let number = start + lane as u32;
                // The padding sets a flag beyond the bitmap.
                let position = (offsets[lane] >> low_bit_count).wrapping_add(number);
                positions[lane] =
                    (position | u32::from(number >= length as u32).wrapping_neg()) % 1024;
            }
            for &position in std::hint::black_box(&positions) {
                flags[position as usize % flags.len()] = u8::MAX;
            }
        }
        pack_flags(&flags, &mut bitmap[..bitmap_length.next_multiple_of(8)]);
        let [negative_bits, large_bits] = classify_differences(differences, length);
        let layout = Layout {
            length,
            base_index,
            low_bit_count: low_bit_count as usize,
            sign_bits: iterate_words(&negative_bits, length)
                .any(|word| word != 0)
                .into(),
        };
        self.pack_low_bits(layout, indexes, differences);
        self.encode_magnitudes(differences, &large_bits, length);
        bytes.extend([
            (length - 1) as u8,
            (2 * layout.low_bit_count + layout.sign_bits) as u8,
            bitmap_length as u8,
        ]);
        write_varint(bytes, base_index.into());
        write_varint(bytes, self.magnitude_bytes.len() as u64);
        bytes.extend_from_slice(&bitmap[..bitmap_length]);
        bytes.extend_from_slice(&self.low_bytes[..layout.count_low_bytes()]);
        bytes.extend_from_slice(&self.magnitude_bytes);
    }

    /// Stores the tags and the planes in `low_bytes`.
    #[inline(always)]
    fn pack_low_bits(
        &mut self,
        layout: Layout,
        offsets: &[u32; PADDED_LENGTH],
        differences: &[i64; PADDED_LENGTH],
    ) {
        prefer_avx512!(pack_low_bits(
            layout,
            offsets,
            differences,
            &mut self.low_bytes
        ));
        let (length, tag_width, plane_count) = (
            layout.length,
            layout.get_tag_width(),
            layout.get_plane_count(),
        );
        update_elements(&mut self.tags, differences, length, |tag, difference| {
            *tag = u8::from(difference < 0);
        });
        update_elements(&mut self.tags, offsets, length, |tag, offset| {
            *tag |= (offset >> (8 * plane_count) << layout.sign_bits) as u8;
        });
        // The bytes must not depend on what earlier chunks have left in the padding.
        self.tags[length..length + 8].fill(0);
        let packer = TagPacker::new(tag_width);
        for (number, &tags) in (self.tags.as_chunks().0[..length.div_ceil(8)].iter()).enumerate() {
            self.low_bytes[number * tag_width..][..8].copy_from_slice(&packer.pack(tags));
        }
        for plane in 0..plane_count {
            let plane_bytes = &mut self.low_bytes[layout.find_plane(plane)..];
            update_elements(plane_bytes, offsets, length, |byte, offset| {
                *byte = (offset >> (8 * plane)) as u8;
            });
        }
    }

    /// Computes `indexes`, and `differences` of magnitude 1, from `high_parts` and `low_bytes`.
    #[inline(always)]
    fn unpack_low_bits(
        &mut self,
        layout: Layout,
        indexes: &mut [u32; PADDED_LENGTH],
        differences: &mut [i64; PADDED_LENGTH],
    ) {
        prefer_avx512!(unpack_low_bits(
            layout,
            &self.high_parts,
            &self.low_bytes,
            indexes,
            differences
        ));
        let (length, tag_width, plane_count) = (
            layout.length,
            layout.get_tag_width(),
            layout.get_plane_count(),
        );
        let packer = TagPacker::new(tag_width);
        let tag_groups = &mut self.tags.as_chunks_mut().0[..length.div_ceil(8)];
        for (number, tags) in tag_groups.iter_mut().enumerate() {
            let bytes = self.low_bytes[number * tag_width..].first_chunk();
            *tags = packer.unpack(*bytes.expect("low_bytes is padded"));
        }
        update_elements(indexes, &self.high_parts, length, |index, high_part| {
            *index = (u32::from(high_part) << layout.low_bit_count).wrapping_add(layout.base_index);
        });
        update_elements(indexes, &self.tags, length, |index, tag| {
            *index = index.wrapping_add(u32::from(tag) >> layout.sign_bits << (8 * plane_count));
        });
        for plane in 0..plane_count {
            let plane_bytes = &self.low_bytes[layout.find_plane(plane)..];
            update_elements(indexes, plane_bytes, length, |index, byte| {
                *index = index.wrapping_add(u32::from(byte) << (8 * plane));
            });
        }
        update_elements(differences, &self.tags, length, |difference, tag| {
            *difference = 1 - 2 * i64::from(tag & layout.sign_bits as u8);
        });
    }

    /// Sets `magnitude_bytes` to the section for the first `length` of `differences`.
    #[inline(always)]
    fn encode_magnitudes(
        &mut self,
        differences: &[i64; PADDED_LENGTH],
        large_bits: &ChangeBits,
        length: usize,
    ) {
        let (mut positions, mut count) = ([0; CHUNK_LENGTH], 0);
        for (number, mut word) in iterate_words(large_bits, length).enumerate() {
            while word != 0 {
                positions[count % CHUNK_LENGTH] = 64 * number as u8 + word.trailing_zeros() as u8;
                (word, count) = (word & (word - 1), count + 1);
            }
        }
        self.magnitude_bytes.clear();
        if count == 0 {
            return;
        }
        let positions = positions[..count]
            .iter()
            .map(|&position| usize::from(position));
        let get_excess = |position: usize| differences[position].unsigned_abs() - 2;
        let gap_order = (((length - count) / count) | 1).ilog2();
        let excess_order = select_order(positions.clone().step_by(4).map(get_excess)).min(31);
        self.magnitude_bytes
            .push((excess_order << 3 | gap_order) as u8);
        let (mut writer, mut next_position) = (BitWriter::new(&mut self.magnitude_bytes), 0);
        for position in positions {
            let gap = position - std::mem::replace(&mut next_position, position + 1);
            writer.write_code_pair([
                (gap as u64, gap_order),
                (get_excess(position), excess_order),
            ]);
        }
    }
}

/// A chunk of which only the header has been decoded.
pub(super) struct Chunk<'a> {
    pub layout: Layout,
    bitmap: &'a [u8],
    /// The tags and the planes.
    low_bytes: &'a [u8],
    magnitudes: &'a [u8],
}

impl<'a> Chunk<'a> {
    /// Removes the first chunk from `list`.
    #[inline]
    pub fn split_off(list: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let [last_position, widths, bitmap_length] = codec::take_array(list)?.map(usize::from);
        let (low_bit_count, sign_bits) = (widths / 2, widths % 2);
        if low_bit_count >= u32::BITS as usize || bitmap_length > MAX_BITMAP_BYTES {
            return Err(DecodeError::new(format!(
                "no chunk has low_bit_count {low_bit_count} and bitmap_length {bitmap_length}"
            )));
        }
        let (mut decoder, length) = (Decoder::new(list), last_position + 1);
        let (base_index, magnitude_length) = (decoder.read_u32()?, decoder.read_u32()?);
        let layout = Layout {
            length,
            base_index,
            low_bit_count,
            sign_bits,
        };
        let chunk = Self {
            layout,
            bitmap: decoder.read_bytes(bitmap_length)?,
            low_bytes: decoder.read_bytes(layout.count_low_bytes())?,
            magnitudes: decoder.read_bytes(magnitude_length as usize)?,
        };
        *list = decoder.remainder();
        Ok(chunk)
    }

    pub fn may_contain(&self, index: u32) -> bool {
        let high_part = index.wrapping_sub(self.layout.base_index) >> self.layout.low_bit_count;
        high_part as usize + self.layout.length <= 8 * self.bitmap.len()
    }

    /// Decodes the changes into the start of `indexes` and `differences`.
    #[inline(always)]
    pub fn decode(
        &self,
        buffers: &mut ChunkBuffers,
        indexes: &mut [u32; PADDED_LENGTH],
        differences: &mut [i64; PADDED_LENGTH],
    ) -> Result<(), DecodeError> {
        let (length, mut bitmap) = (self.layout.length, [0; MAX_BITMAP_BYTES]);
        bitmap[..self.bitmap.len()].copy_from_slice(self.bitmap);
        let bitmap = &bitmap[..self.bitmap.len().next_multiple_of(4)];
        let count = list_high_parts(bitmap, &mut buffers.high_parts);
        if count != length {
            let message = format!("a chunk of length {length} has {count} indexes");
            return Err(DecodeError::new(message));
        }
        buffers.low_bytes[..self.low_bytes.len()].copy_from_slice(self.low_bytes);
        buffers.unpack_low_bits(self.layout, indexes, differences);

        if let Some((&orders, codes)) = self.magnitudes.split_first() {
            let orders = [orders & 7, orders >> 3].map(u32::from);
            let (mut reader, mut remainder) = (BitReader::new(codes), &mut differences[..length]);
            while !reader.is_empty() {
                let [gap, excess] = reader.read_code_pair(orders)?;
                let Some([difference, later @ ..]) = remainder.get_mut(gap as usize..) else {
                    let message = format!("gap {gap} leaves a chunk of length {length}");
                    return Err(DecodeError::new(message));
                };
                *difference = difference.wrapping_mul(excess.wrapping_add(2) as i64);
                remainder = later;
            }
        }
        Ok(())
    }
}
