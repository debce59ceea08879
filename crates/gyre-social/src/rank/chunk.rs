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

use super::chunk_passes::{
    ChangeBits, LANE_COUNT, build_bitmap, classify_differences, iterate_words, list_high_parts,
    pack_low_bits, unpack_low_bits, update_elements,
};
use super::mass_block::select_order;
use crate::state::{Decoder, write_varint};

/// The most changes of one chunk.
pub(super) const CHUNK_LENGTH: usize = 256;

/// The bitmap has at most three bits per change.
pub(super) const MAX_BITMAP_BYTES: usize = 3 * CHUNK_LENGTH / 8;

/// The length of an array that a pass over one chunk accesses.
pub(super) const PADDED_LENGTH: usize = CHUNK_LENGTH + LANE_COUNT;

/// The greatest size of the tags and the planes, and their padding.
const PADDED_LOW_BYTES: usize = 5 * CHUNK_LENGTH + LANE_COUNT;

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

/// The working memory of the encoding and the decoding of a chunk.
#[derive(Clone, Debug)]
pub(super) struct ChunkBuffers {
    low_bytes: [u8; PADDED_LOW_BYTES],
    high_parts: [u16; CHUNK_LENGTH + 32],
    magnitude_bytes: Vec<u8>,
}

impl Default for ChunkBuffers {
    fn default() -> Self {
        Self {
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
        let bitmap = build_bitmap(indexes, length, low_bit_count, bitmap_length);
        let [negative_bits, large_bits] = classify_differences(differences, length);
        let layout = Layout {
            length,
            base_index,
            low_bit_count: low_bit_count as usize,
            sign_bits: iterate_words(&negative_bits, length)
                .any(|word| word != 0)
                .into(),
        };
        pack_low_bits(layout, indexes, differences, &mut self.low_bytes);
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
        unpack_low_bits(
            self.layout,
            &buffers.high_parts,
            &buffers.low_bytes,
            indexes,
            differences,
        );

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
