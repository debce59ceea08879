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

/// Returns the byte whose bits are `flags`, each of which is 0 or 1.
#[inline(always)]
fn pack_flags(flags: [u8; 8]) -> u8 {
    (u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}

/// Like [`pack_flags`], for a word.
#[inline(always)]
pub(super) fn pack_flag_word(flags: &[u8; 64]) -> u64 {
    let mut word = 0;
    for (number, &flags) in flags.as_chunks().0.iter().enumerate() {
        word |= u64::from(pack_flags(flags)) << (8 * number);
    }
    word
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
    high_parts: [u16; PADDED_LENGTH],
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
        differences: &[i64; CHUNK_LENGTH],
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
        let mut bits = [0; 1024];
        for (position, &offset) in indexes[..length].iter().enumerate() {
            bits[((offset >> low_bit_count) as usize + position) % bits.len()] = 1;
        }
        let has_signs = differences[..length]
            .iter()
            .fold(0, |union, difference| union | difference)
            < 0;
        let (plane_count, sign_bits) = (low_bit_count as usize / 8, u32::from(has_signs));
        self.encode_magnitudes(differences, length);
        bytes.extend([
            (length - 1) as u8,
            (2 * low_bit_count + sign_bits) as u8,
            bitmap_length as u8,
        ]);
        write_varint(bytes, base_index.into());
        write_varint(bytes, self.magnitude_bytes.len() as u64);
        bytes.extend((bits.as_chunks().0[..bitmap_length].iter()).map(|&bits| pack_flags(bits)));

        update_elements(&mut self.tags, differences, length, |tag, difference| {
            *tag = u8::from(difference < 0);
        });
        update_elements(&mut self.tags, indexes, length, |tag, offset| {
            *tag |= (offset >> (8 * plane_count) << sign_bits) as u8;
        });
        // The bytes must not depend on what earlier chunks have left in the padding.
        self.tags[length..length + 8].fill(0);
        let tag_width = (low_bit_count % 8 + sign_bits) as usize;
        let packer = TagPacker::new(tag_width);
        for (number, &tags) in (self.tags.as_chunks().0[..length.div_ceil(8)].iter()).enumerate() {
            self.low_bytes[number * tag_width..][..8].copy_from_slice(&packer.pack(tags));
        }
        let mut low_length = (length * tag_width).div_ceil(8);
        for plane in 0..plane_count {
            let plane_bytes = &mut self.low_bytes[low_length..];
            update_elements(plane_bytes, indexes, length, |byte, offset| {
                *byte = (offset >> (8 * plane)) as u8;
            });
            low_length += length;
        }
        bytes.extend_from_slice(&self.low_bytes[..low_length]);
        bytes.extend_from_slice(&self.magnitude_bytes);
    }

    /// Sets `magnitude_bytes` to the section for the first `length` of `differences`.
    #[inline(always)]
    fn encode_magnitudes(&mut self, differences: &[i64; CHUNK_LENGTH], length: usize) {
        let (mut flags, mut positions, mut count) = ([0; CHUNK_LENGTH], [0; CHUNK_LENGTH], 0);
        update_elements(&mut flags, differences, length, |flag, difference| {
            *flag = u8::from(difference.wrapping_add(1) as u64 > 2);
        });
        for (start, flags) in (0..length).step_by(64).zip(flags.as_chunks().0) {
            let padding_count = 64_usize.saturating_sub(length - start);
            let mut word = pack_flag_word(flags) & u64::MAX >> padding_count;
            while word != 0 {
                positions[count % CHUNK_LENGTH] = start as u8 + word.trailing_zeros() as u8;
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
    pub length: usize,
    low_bit_count: usize,
    sign_bits: usize,
    /// The first index, if the indexes ascend, and otherwise a lower bound.
    pub base_index: u32,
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
        let chunk = Self {
            length,
            low_bit_count,
            sign_bits,
            base_index,
            bitmap: decoder.read_bytes(bitmap_length)?,
            low_bytes: decoder.read_bytes((length * (low_bit_count + sign_bits)).div_ceil(8))?,
            magnitudes: decoder.read_bytes(magnitude_length as usize)?,
        };
        *list = decoder.remainder();
        Ok(chunk)
    }

    pub fn may_contain(&self, index: u32) -> bool {
        let high_part = index.wrapping_sub(self.base_index) >> self.low_bit_count;
        high_part as usize + self.length <= 8 * self.bitmap.len()
    }

    /// Decodes the changes into the start of `indexes` and `differences`.
    #[inline(always)]
    pub fn decode(
        &self,
        buffers: &mut ChunkBuffers,
        indexes: &mut [u32; PADDED_LENGTH],
        differences: &mut [i64; PADDED_LENGTH],
    ) -> Result<(), DecodeError> {
        let (length, tag_width) = (self.length, self.low_bit_count % 8 + self.sign_bits);
        let (mut position, mut zero_count) = (0, 0);
        for &byte in self.bitmap {
            let (count, zero_counts) = BITMAP_TABLE[usize::from(byte)];
            buffers.high_parts[position % CHUNK_LENGTH..][..8]
                .copy_from_slice(&zero_counts.map(|count| count + zero_count));
            position += usize::from(count);
            zero_count += 8 - u16::from(count);
        }
        if position != length {
            let message = format!("a chunk of length {length} has {position} indexes");
            return Err(DecodeError::new(message));
        }

        buffers.low_bytes[..self.low_bytes.len()].copy_from_slice(self.low_bytes);
        let packer = TagPacker::new(tag_width);
        let tag_groups = &mut buffers.tags.as_chunks_mut().0[..length.div_ceil(8)];
        for (number, tags) in tag_groups.iter_mut().enumerate() {
            let bytes = buffers.low_bytes[number * tag_width..].first_chunk();
            *tags = packer.unpack(*bytes.expect("low_bytes is padded"));
        }
        let plane_count = self.low_bit_count / 8;
        update_elements(indexes, &buffers.high_parts, length, |index, high_part| {
            *index = (u32::from(high_part) << self.low_bit_count).wrapping_add(self.base_index);
        });
        update_elements(indexes, &buffers.tags, length, |index, tag| {
            *index = index.wrapping_add(u32::from(tag) >> self.sign_bits << (8 * plane_count));
        });
        for plane in 0..plane_count {
            let start = (length * tag_width).div_ceil(8) + plane * length;
            update_elements(
                indexes,
                &buffers.low_bytes[start..],
                length,
                |index, byte| {
                    *index = index.wrapping_add(u32::from(byte) << (8 * plane));
                },
            );
        }
        update_elements(differences, &buffers.tags, length, |difference, tag| {
            *difference = 1 - 2 * i64::from(tag & self.sign_bits as u8);
        });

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
