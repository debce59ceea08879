//! Variable-length integers (LEB128) for bulk state.

use super::DecodeError;

/// Appends `value` in 7-bit groups, least significant first.
#[inline]
pub fn write_varint(buffer: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

/// Appends `value` in zigzag encoding, so that a small magnitude takes one byte.
#[inline]
pub fn write_signed(buffer: &mut Vec<u8>, value: i64) {
    write_varint(buffer, ((value << 1) ^ (value >> 63)) as u64);
}

/// Appends the number of `values` and the differences between them. They must be ascending.
pub fn write_ascending(buffer: &mut Vec<u8>, values: impl ExactSizeIterator<Item = u32>) {
    write_varint(buffer, values.len() as u64);
    let mut previous = 0;
    for value in values {
        write_varint(buffer, u64::from(value - previous));
        previous = value;
    }
}

/// Reads what the `write_*` functions for varints appended.
///
/// Every method returns a [`DecodeError`] if the bytes end early or a value is out of range.
#[derive(Clone, Debug)]
pub struct Decoder<'a> {
    bytes: &'a [u8],
}

impl<'a> Decoder<'a> {
    /// Creates a decoder at the start of `bytes`.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes }
    }

    /// Returns whether all bytes have been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns the bytes that have not been read.
    #[inline]
    pub fn remainder(&self) -> &'a [u8] {
        self.bytes
    }

    /// Reads `length` bytes as they are.
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        (self.bytes.split_off(..length)).ok_or_else(|| malformed("a byte string is truncated"))
    }

    /// Reads the result of [`write_varint`].
    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        // Lengths vary unpredictably, so up to four bytes are decoded without a branch on them.
        if let Some(&word) = self.bytes.first_chunk() {
            let word = u32::from_le_bytes(word);
            let last_byte_flags = !word & 0x8080_8080;
            if last_byte_flags != 0 {
                let word = word & (last_byte_flags ^ (last_byte_flags - 1));
                self.bytes = &self.bytes[last_byte_flags.trailing_zeros() as usize / 8 + 1..];
                let groups = word & 0x7f
                    | word >> 1 & 0x7f << 7
                    | word >> 2 & 0x7f << 14
                    | word >> 3 & 0x7f << 21;
                return Ok(groups.into());
            }
        }
        self.read_long_varint()
    }

    fn read_long_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let Some(&byte) = self.bytes.split_off_first() else {
                break;
            };
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(malformed("a varint is truncated or longer than 64 bits"))
    }

    /// Reads the result of [`write_signed`].
    #[inline]
    pub fn read_signed(&mut self) -> Result<i64, DecodeError> {
        self.read_varint()
            .map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads a varint that must fit in 32 bits.
    #[inline]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_gap(0)
    }

    /// Reads a varint and returns its sum with `previous`, which must fit in 32 bits.
    #[inline]
    pub fn read_gap(&mut self, previous: u32) -> Result<u32, DecodeError> {
        let value = self.read_varint()?.saturating_add(previous.into());
        u32::try_from(value).map_err(|_| malformed("an index exceeds 32 bits"))
    }

    /// Reads the result of [`write_ascending`], and passes each value to `visit`.
    #[inline]
    pub fn read_ascending(&mut self, mut visit: impl FnMut(u32)) -> Result<(), DecodeError> {
        let mut value = 0;
        for _ in 0..self.read_varint()? {
            value = self.read_gap(value)?;
            visit(value);
        }
        Ok(())
    }
}

#[cold]
fn malformed(reason: &str) -> DecodeError {
    DecodeError::new(reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extreme_values_round_trip() {
        let mut buffer = Vec::new();
        write_varint(&mut buffer, u64::MAX);
        [i64::MIN, -1, 0, i64::MAX]
            .into_iter()
            .for_each(|value| write_signed(&mut buffer, value));
        write_ascending(&mut buffer, [0, 7, u32::MAX].into_iter());

        let mut decoder = Decoder::new(&buffer);
        assert_eq!(decoder.read_varint().unwrap(), u64::MAX);
        for expected in [i64::MIN, -1, 0, i64::MAX] {
            assert_eq!(decoder.read_signed().unwrap(), expected);
        }
        let mut values = Vec::new();
        decoder.read_ascending(|value| values.push(value)).unwrap();
        assert_eq!(values, [0, 7, u32::MAX]);
        assert!(decoder.is_empty());
    }

    #[test]
    fn every_varint_length_round_trips() {
        let values =
            || (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, 0xa5c3_96e1_5a3c_691e >> bit]);
        let mut buffer = Vec::new();
        values().for_each(|value| write_varint(&mut buffer, value));
        let mut decoder = Decoder::new(&buffer);
        values().for_each(|value| assert_eq!(decoder.read_varint().unwrap(), value));
    }

    #[test]
    fn truncated_and_oversized_values_are_errors() {
        assert!(Decoder::new(&[0x80]).read_varint().is_err());
        assert!(Decoder::new(&[0xff; 11]).read_varint().is_err());
        assert!(Decoder::new(&[1]).read_gap(u32::MAX).is_err());
    }
}
