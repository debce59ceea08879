//! A sequence of integers in a packet, each at the bit width of the greatest.
//!
//! ```text
//! column = length:varint [base:varint width:u8 (value - base):bits*]
//! ```

use gyre_dataflow::DecodeError;

use crate::state::{Decoder, prefetch, write_varint};

/// A shorter column has the base 0, because its minimum would cost more than it saves.
const MIN_BASED_LENGTH: usize = 32;

const WORD_BYTES: usize = size_of::<u64>();

/// A value of at most this width lies within the word that starts at its first byte.
const MAX_SINGLE_WORD_WIDTH: usize = 57;

/// Appends the column of `values` to `bytes`.
pub(crate) fn write_column<T: Copy + Ord + Into<u64>>(values: &[T], bytes: &mut Vec<u8>) {
    write_varint(bytes, values.len() as u64);
    let Some(&first) = values.first() else {
        return;
    };
    let (min, max) = (values.iter()).fold((first, first), |(min, max), &value| {
        (min.min(value), max.max(value))
    });
    let base = if values.len() < MIN_BASED_LENGTH {
        0
    } else {
        min.into()
    };
    // A width of at least 1 bounds the length by the bytes.
    let width = ((max.into() - base) | 1).ilog2() as usize + 1;
    write_varint(bytes, base);
    bytes.push(width as u8);

    let start = bytes.len();
    let end = start + (values.len() * width).div_ceil(8);
    bytes.resize(end + WORD_BYTES, 0);
    let (words, _) = bytes[start..].as_chunks_mut::<WORD_BYTES>();
    let (mut position, mut word) = (0, 0_u64);
    for &value in values {
        let (bits, shift) = (value.into() - base, position % 64);
        word |= bits << shift;
        words[position / 64] = word.to_le_bytes();
        word = std::hint::select_unpredictable(shift + width < 64, word, bits >> 1 >> (63 - shift));
        position += width;
    }
    words[position / 64] = word.to_le_bytes();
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

/// The header of a column, for an owner that reads single values without a cache miss for the header.
#[derive(Clone, Copy)]
pub(crate) struct ColumnHeader {
    base: u64,
    length: u32,
    width: u8,
    /// The number of bytes from the first value to the end of the buffer.
    remaining_length: usize,
}

impl ColumnHeader {
    /// Returns the column in the `buffer` from which it was read.
    #[inline]
    pub fn open(self, buffer: &[u8]) -> Column<'_> {
        Column {
            length: self.length as usize,
            base: self.base,
            width: self.width.into(),
            bytes: &buffer[buffer.len() - self.remaining_length..],
        }
    }
}

impl<'a> Column<'a> {
    pub fn get_header(&self) -> ColumnHeader {
        ColumnHeader {
            base: self.base,
            length: self.length as u32,
            width: self.width as u8,
            remaining_length: self.bytes.len(),
        }
    }

    /// Prefetches the value at `position`.
    #[inline]
    pub fn prefetch(&self, position: usize) {
        prefetch(self.bytes, position * self.width / 8);
    }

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
    #[inline(always)]
    pub fn get(&self, position: usize) -> u64 {
        let Self {
            base, width, bytes, ..
        } = *self;
        let (offset, shift) = (position * width / 8, position * width % 8);
        let bits = match bytes.get(offset..offset + WORD_BYTES + 1) {
            Some(&[ref low @ .., high]) => {
                let word = u64::from_le_bytes(low.try_into().expect("low is a word")) >> shift;
                match width {
                    ..=MAX_SINGLE_WORD_WIDTH => word,
                    _ => word | u64::from(high) << 1 << (63 - shift),
                }
            }
            _ => read_last_word(&bytes[offset..]) >> shift,
        };
        base.wrapping_add(bits & u64::MAX >> (u64::BITS as usize - width))
    }
}

/// Returns the value of `bytes`, which must not be longer than a word.
#[inline(never)]
fn read_last_word(bytes: &[u8]) -> u64 {
    (bytes.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// The remaining values of a column.
pub(crate) struct ColumnValues<'a> {
    column: Column<'a>,
    position: usize,
}

impl Iterator for ColumnValues<'_> {
    type Item = u64;

    #[inline(always)]
    fn next(&mut self) -> Option<u64> {
        if self.position == self.column.length {
            return None;
        }
        self.position += 1;
        Some(self.column.get(self.position - 1))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let length = self.column.length - self.position;
        (length, Some(length))
    }
}

impl ExactSizeIterator for ColumnValues<'_> {}

/// Reads a column, and iterates over its values.
#[inline]
pub(crate) fn read_column<'a>(decoder: &mut Decoder<'a>) -> Result<ColumnValues<'a>, DecodeError> {
    let (column, position) = (Column::read(decoder)?, 0);
    Ok(ColumnValues { column, position })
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
