//! The passes over the arrays of one [chunk](super::chunk), written so that the compiler vectorizes them.

use super::chunk::{CHUNK_LENGTH, Layout, MAX_BITMAP_BYTES, PADDED_LENGTH};
use super::processor::{pack_high_bits, prefer_avx512};

/// Vectorized passes process this many changes together, and so run past the end of a chunk.
pub(super) const LANE_COUNT: usize = 16;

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

/// One bit for each change of a chunk.
pub(super) type ChangeBits = [u8; CHUNK_LENGTH / 8];

/// Returns which of the first `length` of `differences` are negative, and which have a magnitude above 1.
/// Later bits have any value.
#[inline(always)]
pub(super) fn classify_differences(
    differences: &[i64; PADDED_LENGTH],
    length: usize,
) -> [ChangeBits; 2] {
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
pub(super) fn iterate_words(bits: &ChangeBits, length: usize) -> impl Iterator<Item = u64> {
    ((0..length).step_by(64).zip(bits.as_chunks().0)).map(move |(start, &bytes)| {
        u64::from_le_bytes(bytes) & u64::MAX >> 64_usize.saturating_sub(length - start)
    })
}

/// Stores the number of zeros below each set bit of `bitmap` in `high_parts`, and returns the number of set bits.
#[inline(always)]
pub(super) fn list_high_parts(bitmap: &[u8], high_parts: &mut [u16; CHUNK_LENGTH + 32]) -> usize {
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
pub(super) fn update_elements<T, U: Copy>(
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

/// Returns the bitmap of the first `length` of `offsets`, of which `bitmap_length` bytes are valid.
#[inline(always)]
pub(super) fn build_bitmap(
    offsets: &[u32; PADDED_LENGTH],
    length: usize,
    low_bit_count: u32,
    bitmap_length: usize,
) -> [u8; MAX_BITMAP_BYTES] {
    // One byte per bit of the bitmap, since stores to the same word would wait for each other.
    let (mut flags, mut bitmap) = ([0; 1024], [0; MAX_BITMAP_BYTES]);
    for (start, offsets) in (0..).step_by(LANE_COUNT).zip(get_vectors(offsets, length)) {
        let mut positions = [0; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            let number = start + lane as u32;
            // The padding sets a flag beyond the bitmap.
            let position = (offsets[lane] >> low_bit_count).wrapping_add(number);
            positions[lane] = (position | u32::from(number >= length as u32).wrapping_neg()) % 1024;
        }
        // Loading the positions from memory is cheaper than extracting them from a vector.
        for &position in std::hint::black_box(&positions) {
            flags[position as usize % flags.len()] = u8::MAX;
        }
    }
    pack_flags(&flags, &mut bitmap[..bitmap_length.next_multiple_of(8)]);
    bitmap
}

/// Stores the tags and the planes in `low_bytes`, which is padded.
#[inline(always)]
pub(super) fn pack_low_bits(
    layout: Layout,
    offsets: &[u32; PADDED_LENGTH],
    differences: &[i64; PADDED_LENGTH],
    low_bytes: &mut [u8],
) {
    prefer_avx512!(pack_low_bits(layout, offsets, differences, low_bytes));
    let mut all_tags = [0; PADDED_LENGTH];
    let (length, tag_width, plane_count) = (
        layout.length,
        layout.get_tag_width(),
        layout.get_plane_count(),
    );
    update_elements(&mut all_tags, differences, length, |tag, difference| {
        *tag = u8::from(difference < 0);
    });
    update_elements(&mut all_tags, offsets, length, |tag, offset| {
        *tag |= (offset >> (8 * plane_count) << layout.sign_bits) as u8;
    });
    // The bytes must not depend on the padding of `offsets` and `differences`.
    all_tags[length..length + 8].fill(0);
    let packer = TagPacker::new(tag_width);
    for (number, &tags) in (all_tags.as_chunks().0[..length.div_ceil(8)].iter()).enumerate() {
        low_bytes[number * tag_width..][..8].copy_from_slice(&packer.pack(tags));
    }
    for plane in 0..plane_count {
        let plane_bytes = &mut low_bytes[layout.find_plane(plane)..];
        update_elements(plane_bytes, offsets, length, |byte, offset| {
            *byte = (offset >> (8 * plane)) as u8;
        });
    }
}

/// Computes `indexes`, and `differences` of magnitude 1, from `high_parts` and `low_bytes`.
#[inline(always)]
pub(super) fn unpack_low_bits(
    layout: Layout,
    high_parts: &[u16; CHUNK_LENGTH + 32],
    low_bytes: &[u8],
    indexes: &mut [u32; PADDED_LENGTH],
    differences: &mut [i64; PADDED_LENGTH],
) {
    prefer_avx512!(unpack_low_bits(
        layout,
        high_parts,
        low_bytes,
        indexes,
        differences
    ));
    let mut all_tags = [0; PADDED_LENGTH];
    let (length, tag_width, plane_count) = (
        layout.length,
        layout.get_tag_width(),
        layout.get_plane_count(),
    );
    let packer = TagPacker::new(tag_width);
    let tag_groups = &mut all_tags.as_chunks_mut().0[..length.div_ceil(8)];
    for (number, tags) in tag_groups.iter_mut().enumerate() {
        let bytes = low_bytes[number * tag_width..].first_chunk();
        *tags = packer.unpack(*bytes.expect("low_bytes is padded"));
    }
    update_elements(indexes, high_parts, length, |index, high_part| {
        *index = (u32::from(high_part) << layout.low_bit_count).wrapping_add(layout.base_index);
    });
    update_elements(indexes, &all_tags, length, |index, tag| {
        *index = index.wrapping_add(u32::from(tag) >> layout.sign_bits << (8 * plane_count));
    });
    for plane in 0..plane_count {
        let plane_bytes = &low_bytes[layout.find_plane(plane)..];
        update_elements(indexes, plane_bytes, length, |index, byte| {
            *index = index.wrapping_add(u32::from(byte) << (8 * plane));
        });
    }
    update_elements(differences, &all_tags, length, |difference, tag| {
        *difference = 1 - 2 * i64::from(tag & layout.sign_bits as u8);
    });
}
