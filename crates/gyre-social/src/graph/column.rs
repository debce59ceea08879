//! A sequence of integers in a packet, each at the bit width of the greatest.
//!
//! ```text
//! column = length:varint [base:varint width:u8 (value - base):bits*]
//! ```

use gyre_dataflow::DecodeError;

use crate::state::{Decoder, write_varint};

/// A shorter column has the base 0, because its minimum would cost more than it saves.
const MIN_BASED_LENGTH: usize = 32;

const WORD_BYTES: usize = size_of::<u128>();

/// Appends the column of `values` to `bytes`.
pub(crate) fn write_column<T: Copy + Into<u64>>(values: &[T], bytes: &mut Vec<u8>) {
    write_varint(bytes, values.len() as u64);
    if values.is_empty() {
        return;
    }
    let (min, max) = (values.iter()).fold((u64::MAX, 0), |(min, max), &value| {
        (min.min(value.into()), max.max(value.into()))
    });
    let base = if values.len() < MIN_BASED_LENGTH {
        0
    } else {
        min
    };
    // A width of at least 1 bounds the length by the bytes.
    let width = ((max - base) | 1).ilog2() + 1;
    write_varint(bytes, base);
    bytes.push(width as u8);

    let start = bytes.len();
    let end = start + (values.len() * width as usize).div_ceil(8);
    bytes.resize(end + WORD_BYTES, 0);
    let (buffer, mut offset, mut word, mut bit_count) = (&mut bytes[..], start, 0_u128, 0);
    for &value in values {
        word |= u128::from(value.into() - base) << (bit_count % 8);
        buffer[offset..offset + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
        bit_count = bit_count % 8 + width;
        offset += bit_count as usize / 8;
        word >>= bit_count & !7;
    }
    bytes.truncate(end);
}

/// A column whose values can be read in any order.
pub(crate) struct Column<'a> {
    length: usize,
    base: u64,
    width: usize,
    /// May extend past the column.
    bytes: &'a [u8],
}

impl<'a> Column<'a> {
    #[inline]
    pub fn read(decoder: &mut Decoder<'a>) -> Result<Self, DecodeError> {
        let length = decoder.read_u32()? as usize;
        let (base, width) = match length {
            0 => (0, 1),
            _ => (
                decoder.read_varint()?,
                usize::from(decoder.read_bytes(1)?[0]),
            ),
        };
        if !(1..=u64::BITS as usize).contains(&width) {
            return Err(DecodeError::new(format!(
                "column width {width} is not in 1..=64"
            )));
        }
        let bytes = decoder.remainder();
        decoder.read_bytes((length * width).div_ceil(8))?;
        Ok(Self {
            length,
            base,
            width,
            bytes,
        })
    }

    /// Returns the value at `position`, which must be below the length.
    #[inline]
    pub fn get(&self, position: usize) -> u64 {
        let Self {
            base, width, bytes, ..
        } = *self;
        let mask = u64::MAX >> (u64::BITS as usize - width);
        let remainder = &bytes[position * width / 8..];
        let word = remainder.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; WORD_BYTES];
            padded[..remainder.len()].copy_from_slice(remainder);
            padded
        });
        base.wrapping_add((u128::from_le_bytes(word) >> (position * width % 8)) as u64 & mask)
    }
}

/// Reads a column, and iterates over its values.
#[inline]
pub(crate) fn read_column<'a>(
    decoder: &mut Decoder<'a>,
) -> Result<impl ExactSizeIterator<Item = u64> + use<'a>, DecodeError> {
    let column = Column::read(decoder)?;
    Ok((0..column.length).map(move |position| column.get(position)))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn columns_round_trip_and_truncation_is_detected(
            words in vec(any::<u64>(), 0..80),
            base in prop_oneof![Just(0), any::<u64>()],
            shift in prop_oneof![Just(0), 0..=64_u32],
        ) {
            let get_value = |word: &u64| base.saturating_add(word.unbounded_shr(shift));
            let (values, mut bytes) = (Vec::from_iter(words.iter().map(get_value)), Vec::new());
            write_column(&values, &mut bytes);
            prop_assert!(read_column(&mut Decoder::new(&bytes[..bytes.len() - 1])).is_err());

            write_column(&values, &mut bytes);
            let mut decoder = Decoder::new(&bytes);
            for _ in 0..2 {
                prop_assert_eq!(&Vec::from_iter(read_column(&mut decoder).unwrap()), &values);
            }
            prop_assert!(decoder.is_empty());
        }
    }
}
