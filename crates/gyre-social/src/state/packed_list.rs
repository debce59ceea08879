//! The encoding of one ascending list: its length, and then its gaps in groups.
//!
//! A group is one byte with the width of its widest gap, and each gap at that width. That is about
//! as short as varints, and no gap's position depends on the previous gap's value.

use gyre_dataflow::DecodeError;

use super::{Decoder, write_varint};

const GROUP_LENGTH: usize = 32;

/// The number of gaps that are decoded together. They end at a byte boundary at every width.
const LANE_COUNT: usize = 8;
pub(super) const VECTOR_BYTES: usize = LANE_COUNT * size_of::<u32>();

/// The greatest length of a group, and padding for a 64-bit store of its last gap.
const PADDED_GROUP_BYTES: usize = 1 + 4 * GROUP_LENGTH + 8;

/// Appends the ascending `list` to `buffer`. Elements may repeat.
pub fn write_list<T: Copy + Into<u32>>(list: &[T], buffer: &mut Vec<u8>) {
    write_varint(buffer, list.len() as u64);
    write_gaps(list, 0, buffer);
}

/// Appends the gaps of `list`, whose first element is at least `base`, to `buffer`.
pub(super) fn write_gaps<T: Copy + Into<u32>>(list: &[T], mut base: u32, buffer: &mut Vec<u8>) {
    for group in list.chunks(GROUP_LENGTH) {
        let mut gaps = [0; GROUP_LENGTH];
        gaps[0] = group[0].into() - base;
        for ((gap, &element), &previous) in gaps[1..].iter_mut().zip(&group[1..]).zip(group) {
            *gap = element.into() - previous.into();
        }
        base = group[group.len() - 1].into();
        let width = u32::BITS
            - gaps
                .iter()
                .fold(0, |union, gap| union | gap)
                .leading_zeros();

        let start = buffer.len();
        buffer.extend_from_slice(&[0; PADDED_GROUP_BYTES]);
        buffer[start] = width as u8;
        let bytes = &mut buffer[start + 1..];
        if 2 * width < u64::BITS - 7 {
            let pairs = gaps.as_chunks().0[..group.len().div_ceil(2)].iter();
            let values = pairs.map(|&[low, high]| u64::from(low) | u64::from(high) << width);
            pack_bits(values, 2 * width, bytes);
        } else {
            pack_bits(
                gaps[..group.len()].iter().map(|&gap| gap.into()),
                width,
                bytes,
            );
        }
        buffer.truncate(start + 1 + (group.len() * width as usize).div_ceil(8));
    }
}

/// Stores `width` bits, at most 56, of each of `values` in `bytes`.
#[inline(always)]
fn pack_bits(values: impl Iterator<Item = u64>, width: u32, bytes: &mut [u8]) {
    let (mut offset, mut word, mut bit_count) = (0, 0, 0);
    for value in values {
        word |= value << bit_count;
        bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
        bit_count += width;
        offset += bit_count as usize / 8;
        word >>= bit_count & !7;
        bit_count %= 8;
    }
}

/// Reads a whole list, appends it to `elements`, and returns its length.
#[inline]
pub fn append_list<T: From<u32>>(
    decoder: &mut Decoder,
    elements: &mut Vec<T>,
) -> Result<usize, DecodeError> {
    let length = decoder.read_u32()? as usize;
    let gaps = Gaps {
        bytes: decoder.remainder(),
        length,
        base: 0,
    };
    decoder.read_bytes(gaps.count_bytes()?)?;
    gaps.append_to(elements);
    Ok(length)
}

/// The encoded gaps of a list.
#[derive(Clone, Copy)]
pub(super) struct Gaps<'a> {
    /// The groups, and any later bytes. Decoding is faster if there are some.
    pub bytes: &'a [u8],
    pub length: usize,
    pub base: u32,
}

impl Gaps<'_> {
    /// Returns the size of the groups. If that fails, the other methods may panic.
    #[inline]
    pub fn count_bytes(self) -> Result<usize, DecodeError> {
        let mut end = 0;
        for position in (0..self.length).step_by(GROUP_LENGTH) {
            let width = self.bytes.get(end).map_or(0, |&width| usize::from(width));
            end += 1 + (width * GROUP_LENGTH.min(self.length - position)).div_ceil(8);
            if width > u32::BITS as usize || end > self.bytes.len() {
                return Err(DecodeError::new(format!(
                    "a list of length {} has the gap width {width}, or exceeds its {} bytes",
                    self.length,
                    self.bytes.len(),
                )));
            }
        }
        Ok(end)
    }

    #[inline]
    pub fn append_to<T: From<u32>>(self, elements: &mut Vec<T>) {
        let end = elements.len() + self.length;
        elements.reserve(self.length.next_multiple_of(LANE_COUNT));
        self.decode_vectors(|vector, _| elements.extend(vector.map(T::from)));
        elements.truncate(end);
    }

    #[inline]
    pub fn for_each(self, mut visit: impl FnMut(u32)) {
        self.decode_vectors(|vector, count| vector.into_iter().take(count).for_each(&mut visit));
    }

    /// Passes each vector of elements to `visit`, with the number of elements from its first to the list's end.
    #[inline]
    fn decode_vectors(self, visit: impl FnMut([u32; LANE_COUNT], usize)) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: The processor has AVX2.
            return unsafe { self.decode_with_avx2(visit) };
        }
        self.decode_portably(visit);
    }

    fn decode_portably(self, mut visit: impl FnMut([u32; LANE_COUNT], usize)) {
        let mut element = self.base;
        self.split_vectors(|bytes, width, count| {
            let vector = std::array::from_fn(|lane| {
                let offset = (lane * width / 8).min(VECTOR_BYTES - 8);
                let word = bytes[offset..]
                    .first_chunk()
                    .expect("offset leaves 8 bytes");
                let gap = u64::from_le_bytes(*word) >> (lane * width - 8 * offset);
                element = element.wrapping_add((gap & ((1 << width) - 1)) as u32);
                element
            });
            visit(vector, count);
        });
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn decode_with_avx2(self, mut visit: impl FnMut([u32; LANE_COUNT], usize)) {
        use std::arch::x86_64::*;

        use bytemuck::cast;

        let splat = |value: u32| _mm256_set1_epi32(value as i32);
        let mut bases = splat(self.base);
        self.split_vectors(|bytes, width, count| {
            let (words, widths) = (cast(*bytes), splat(width as u32));
            let positions = _mm256_mullo_epi16(widths, cast([0_u32, 1, 2, 3, 4, 5, 6, 7]));
            let indexes = _mm256_srli_epi32::<5>(positions);
            let shifts = _mm256_and_si256(positions, splat(31));
            let low = _mm256_permutevar8x32_epi32(words, indexes);
            let high = _mm256_permutevar8x32_epi32(words, _mm256_add_epi32(indexes, splat(1)));
            let bits = _mm256_or_si256(
                _mm256_srlv_epi32(low, shifts),
                _mm256_sllv_epi32(high, _mm256_sub_epi32(splat(32), shifts)),
            );
            let gaps = _mm256_andnot_si256(_mm256_sllv_epi32(splat(u32::MAX), widths), bits);

            // The prefix sums of each half, and then the total of the lower half in the upper one.
            let sums = _mm256_add_epi32(gaps, _mm256_slli_si256::<4>(gaps));
            let sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(sums));
            let totals = _mm256_shuffle_epi32::<0xff>(sums);
            let sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256::<0x08>(totals, totals));
            visit(cast(_mm256_add_epi32(sums, bases)), count);
            bases = _mm256_add_epi32(bases, _mm256_permutevar8x32_epi32(sums, splat(7)));
        });
    }

    /// Calls `visit` with the padded bytes of each vector, its width and the remaining element count.
    #[inline(always)]
    fn split_vectors(self, mut visit: impl FnMut(&[u8; VECTOR_BYTES], usize, usize)) {
        let (mut offset, mut width) = (0, 0);
        for position in (0..self.length).step_by(LANE_COUNT) {
            if position % GROUP_LENGTH == 0 {
                width = usize::from(self.bytes[offset]);
                offset += 1;
            }
            let (bytes, mut padded_bytes);
            bytes = &self.bytes[offset..];
            let bytes = match bytes.first_chunk() {
                Some(bytes) => bytes,
                None => {
                    padded_bytes = [0; VECTOR_BYTES];
                    padded_bytes[..bytes.len()].copy_from_slice(bytes);
                    &padded_bytes
                }
            };
            visit(bytes, width, self.length - position);
            offset += width;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::graph::Vertex;

    fn read_list(decoder: &mut Decoder) -> Result<Vec<Vertex>, DecodeError> {
        let (mut list, mut portable_list) = (Vec::new(), Vec::new());
        let mut gap_decoder = Decoder::new(decoder.remainder());
        append_list(decoder, &mut list)?;
        let length = gap_decoder.read_u32()? as usize;
        let gaps = Gaps {
            bytes: gap_decoder.remainder(),
            length,
            base: 0,
        };
        gaps.decode_portably(|vector, count| {
            portable_list.extend(vector.into_iter().take(count).map(Vertex))
        });
        assert_eq!(list, portable_list);
        Ok(list)
    }

    proptest! {
        #[test]
        fn lists_round_trip_and_truncation_is_detected(
            sets in vec(btree_set((any::<u32>(), 0..32_u32).prop_map(|(bits, shift)| bits >> shift), 0..80), 1..4),
        ) {
            let lists: Vec<Vec<_>> = sets.into_iter().map(|set| set.into_iter().map(Vertex).collect()).collect();
            let mut bytes = Vec::new();
            lists.iter().for_each(|list| write_list(list, &mut bytes));

            let mut decoder = Decoder::new(&bytes);
            for list in &lists {
                prop_assert_eq!(&read_list(&mut decoder).unwrap(), list);
            }
            prop_assert!(decoder.is_empty());

            let mut decoder = Decoder::new(&bytes[..bytes.len() - 1]);
            prop_assert!(lists.iter().any(|_| read_list(&mut decoder).is_err()));
        }
    }
}
