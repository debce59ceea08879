//! The encoding of one ascending list: its length, and then its gaps in groups.
//!
//! A group is one byte with the width of its widest gap, and each gap at that width. That is about
//! as short as varints, and no gap's position depends on the previous gap's value.

use gyre_dataflow::DecodeError;

use super::{Decoder, write_varint};

const GROUP_LENGTH: usize = 32;

/// The greatest length of a group's gaps, and padding for a 64-bit access to the last one.
const PADDED_GROUP_BYTES: usize = 4 * GROUP_LENGTH + 8;

/// Appends the ascending `list` to `buffer`.
pub fn write_list<T: Copy + Into<u32>>(list: &[T], buffer: &mut Vec<u8>) {
    write_varint(buffer, list.len() as u64);
    let (mut previous, mut gaps) = (0, [0; GROUP_LENGTH]);
    for group in list.chunks(GROUP_LENGTH) {
        let mut gap_bits = 0;
        for (gap, &element) in gaps.iter_mut().zip(group) {
            *gap = element.into() - std::mem::replace(&mut previous, element.into());
            gap_bits |= *gap;
        }
        let width = u32::BITS - gap_bits.leading_zeros();
        buffer.push(width as u8);

        let start = buffer.len();
        buffer.extend_from_slice(&[0; PADDED_GROUP_BYTES]);
        let (mut offset, mut word, mut bit_count) = (start, 0_u64, 0);
        for &gap in &gaps[..group.len()] {
            word |= u64::from(gap) << bit_count;
            buffer[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
            bit_count += width;
            offset += bit_count as usize / 8;
            word >>= bit_count & !7;
            bit_count %= 8;
        }
        buffer.truncate(offset + usize::from(bit_count > 0));
    }
}

/// Reads a whole list, appends it to `elements`, and returns its length.
#[inline]
pub fn append_list<T: Clone + From<u32>>(
    decoder: &mut Decoder,
    elements: &mut Vec<T>,
) -> Result<usize, DecodeError> {
    let (start, length) = (elements.len(), decoder.read_u32()? as usize);
    if length.div_ceil(GROUP_LENGTH) > decoder.remainder().len() {
        return Err(DecodeError::new(format!(
            "list length {length} exceeds its bytes"
        )));
    }
    elements.resize(start + length, 0.into());
    read_gaps(decoder, &mut elements[start..])?;
    Ok(length)
}

/// Reads the gaps of a list, whose length has been read already, and fills `list`.
#[inline]
pub fn read_gaps<T: From<u32>>(decoder: &mut Decoder, list: &mut [T]) -> Result<(), DecodeError> {
    let mut previous = 0_u32;
    for group in list.chunks_mut(GROUP_LENGTH) {
        let width = usize::from(decoder.read_bytes(1)?[0]);
        if width > u32::BITS as usize {
            return Err(DecodeError::new(format!("gap width {width} exceeds 32")));
        }
        let following_bytes = decoder.remainder().first_chunk::<PADDED_GROUP_BYTES>();
        let bytes = decoder.read_bytes((width * group.len()).div_ceil(8))?;
        let mut padded;
        let bytes = match following_bytes {
            Some(bytes) => bytes,
            None => {
                padded = [0; PADDED_GROUP_BYTES];
                padded[..bytes.len()].copy_from_slice(bytes);
                &padded
            }
        };
        let mask = ((1_u64 << width) - 1) as u32;
        for (position, element) in group.iter_mut().enumerate() {
            let (offset, shift) = (position * width / 8, position * width % 8);
            let word = bytes[offset..].first_chunk().expect("the group is padded");
            previous = previous.wrapping_add((u64::from_le_bytes(*word) >> shift) as u32 & mask);
            *element = previous.into();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::graph::Vertex;

    fn read_list(decoder: &mut Decoder) -> Result<Vec<Vertex>, DecodeError> {
        let mut list = vec![Vertex(0); decoder.read_u32()? as usize];
        read_gaps(decoder, &mut list).map(|()| list)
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
