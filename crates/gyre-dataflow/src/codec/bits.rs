//! Streams of exponential Golomb codes, least significant bit first.
//!
//! The code of `value` at `order` is that of `value + 2^order`: one zero for each bit by which that
//! sum is longer than `order + 1` bits, a one, and the sum without its leading bit. A value below
//! `2^order` takes `order + 1` bits, and each doubling beyond that two more.

use super::DecodeError;

/// The number of bits that one unaligned 64-bit access covers at any bit offset.
const WORD_BITS: u32 = 56;

/// Returns the value and the length of the code at the start of `word`. The value is valid if the
/// length is at most [`WORD_BITS`].
#[inline(always)]
fn parse_code(word: u64, order: u32) -> (u64, u32) {
    let zero_count = word.trailing_zeros();
    let leading_bit = 1_u64.wrapping_shl(zero_count + order);
    let suffix = word.wrapping_shr(zero_count + 1) & (leading_bit - 1);
    (
        (suffix | leading_bit).wrapping_sub(1 << order),
        2 * zero_count + 1 + order,
    )
}

/// Returns the bits and the length of a code. The bits are valid if the length is at most [`WORD_BITS`].
#[inline(always)]
fn compute_code(value: u64, order: u32) -> (u64, u32) {
    let sum = value.saturating_add(1 << order);
    let suffix_length = sum.ilog2();
    let zero_count = suffix_length - order;
    let suffix = sum ^ 1 << suffix_length;
    (
        (suffix << 1 | 1) << zero_count,
        zero_count + 1 + suffix_length,
    )
}

/// Appends codes to a byte vector. Dropping it pads the last byte with zeros.
pub struct BitWriter<'a> {
    /// Extends at least a word beyond `length` while a word is written.
    bytes: &'a mut Vec<u8>,
    /// The number of complete bytes.
    length: usize,
    /// The bits of the incomplete byte.
    pending_bits: u64,
    pending_count: u32,
}

impl<'a> BitWriter<'a> {
    /// Starts a stream at the end of `bytes`.
    #[inline]
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self {
            length: bytes.len(),
            bytes,
            pending_bits: 0,
            pending_count: 0,
        }
    }

    /// Appends the code of `value` at `order`, which must be less than 56.
    #[inline(always)]
    pub fn write_code(&mut self, value: u64, order: u32) {
        let (bits, bit_count) = compute_code(value, order);
        if bit_count <= WORD_BITS {
            self.write_bits(bits, bit_count);
        } else {
            std::hint::cold_path();
            let sum = u128::from(value) + (1 << order);
            let zeros = (order..sum.ilog2()).map(|_| 0);
            let suffix = (0..sum.ilog2()).map(|index| (sum >> index) as u64 & 1);
            for bit in zeros.chain([1]).chain(suffix) {
                self.write_bits(bit, 1);
            }
        }
    }

    /// Appends the codes of two pairs of a value and an order, usually with one store.
    #[inline(always)]
    pub fn write_code_pair(&mut self, pairs: [(u64, u32); 2]) {
        let [first, second] = pairs;
        if !self.try_write_word([
            compute_code(first.0, first.1),
            compute_code(second.0, second.1),
        ]) {
            for (value, order) in pairs {
                self.write_code(value, order);
            }
        }
    }

    /// Appends the code of each of `values` at `order`. It is fastest for thousands of small values.
    #[inline]
    pub fn write_codes(&mut self, values: &[u16], order: u32) {
        const TABLE_LIMIT: usize = 255;
        let table: [_; TABLE_LIMIT + 1] = std::array::from_fn(|value| match value {
            TABLE_LIMIT => (0, WORD_BITS + 1),
            _ => compute_code(value as u64, order),
        });
        let (groups, remainder) = values.as_chunks::<4>();
        for group in groups {
            if !self.try_write_word(group.map(|it| table[usize::from(it).min(TABLE_LIMIT)])) {
                for &value in group {
                    self.write_code(value.into(), order);
                }
            }
        }
        for &value in remainder {
            self.write_code(value.into(), order);
        }
    }

    /// Appends the results of [`compute_code`] if they fit in one word, and returns whether they did.
    #[inline(always)]
    fn try_write_word<const COUNT: usize>(&mut self, codes: [(u64, u32); COUNT]) -> bool {
        let (mut word, mut total_count) = (0, 0);
        for (bits, bit_count) in codes {
            word |= bits.wrapping_shl(total_count);
            total_count += bit_count;
        }
        if total_count > WORD_BITS {
            std::hint::cold_path();
            return false;
        }
        self.write_bits(word, total_count);
        true
    }

    #[inline(always)]
    fn write_bits(&mut self, bits: u64, bit_count: u32) {
        const GROWTH_BYTES: usize = 256;
        if self.bytes.len() < self.length + 8 {
            std::hint::cold_path();
            self.bytes.resize(self.length + GROWTH_BYTES, 0);
        }
        let word = self.pending_bits | bits << self.pending_count;
        self.bytes[self.length..self.length + 8].copy_from_slice(&word.to_le_bytes());
        let total_count = self.pending_count + bit_count;
        self.length += total_count as usize / 8;
        self.pending_bits = word >> (total_count & !7);
        self.pending_count = total_count % 8;
    }
}

impl Drop for BitWriter<'_> {
    #[inline]
    fn drop(&mut self) {
        (self.bytes).truncate(self.length + usize::from(self.pending_count > 0));
    }
}

/// Reads the codes of a [`BitWriter`].
#[derive(Clone)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_position: usize,
}

impl<'a> BitReader<'a> {
    /// Starts reading at the first bit of `bytes`.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            bit_position: 0,
        }
    }

    /// Returns whether only padding remains. Every code contains a one.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.bit_position + 8 > 8 * self.bytes.len() && self.peek_word() == 0
    }

    /// Skips the padding of a stream, so that the reader continues with the stream appended to it.
    #[inline]
    pub fn skip_padding(&mut self) {
        self.bit_position = self.bit_position.next_multiple_of(8);
    }

    /// Reads a code that was written at `order`.
    #[inline(always)]
    pub fn read_code(&mut self, order: u32) -> Result<u64, DecodeError> {
        let (value, bit_count) = parse_code(self.peek_word(), order);
        let end_position = self.bit_position + bit_count as usize;
        if bit_count > WORD_BITS || end_position > 8 * self.bytes.len() {
            let value;
            (value, self.bit_position) = read_long_code(self.bytes, self.bit_position, order)?;
            return Ok(value);
        }
        self.bit_position = end_position;
        Ok(value)
    }

    /// Reads two codes that were written at `orders`, usually with one load.
    #[inline(always)]
    pub fn read_code_pair(&mut self, orders: [u32; 2]) -> Result<[u64; 2], DecodeError> {
        let word = self.peek_word();
        let (first, first_count) = parse_code(word, orders[0]);
        let (second, second_count) = parse_code(word.wrapping_shr(first_count), orders[1]);
        let bit_count = first_count + second_count;
        let end_position = self.bit_position + bit_count as usize;
        if bit_count > WORD_BITS || end_position > 8 * self.bytes.len() {
            std::hint::cold_path();
            return Ok([self.read_code(orders[0])?, self.read_code(orders[1])?]);
        }
        self.bit_position = end_position;
        Ok([first, second])
    }

    /// Returns at least the next [`WORD_BITS`] bits, with zeros beyond the end.
    #[inline(always)]
    fn peek_word(&self) -> u64 {
        let remainder = &self.bytes[self.bit_position / 8..];
        let word = match (remainder.first_chunk(), self.bytes.last_chunk()) {
            (Some(&chunk), _) => u64::from_le_bytes(chunk),
            (_, Some(&chunk)) => {
                u64::from_le_bytes(chunk).unbounded_shr(64 - 8 * remainder.len() as u32)
            }
            _ => (remainder.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.bit_position % 8)
    }
}

/// Reads the code at `bit_position` bit by bit, and returns its value and the position after it.
#[cold]
fn read_long_code(
    bytes: &[u8],
    bit_position: usize,
    order: u32,
) -> Result<(u64, usize), DecodeError> {
    let read_bit = |position: usize| Some(bytes.get(position / 8)? >> (position % 8) & 1);
    let read_code = || {
        let zero_count = (0..=u64::BITS as usize - order as usize)
            .find(|index| read_bit(bit_position + index) == Some(1))?;
        let (suffix_start, suffix_length) =
            (bit_position + zero_count + 1, zero_count + order as usize);
        let mut sum = 1_u128 << suffix_length;
        for index in 0..suffix_length {
            sum |= u128::from(read_bit(suffix_start + index)?) << index;
        }
        let value = u64::try_from(sum - (1 << order)).ok()?;
        Some((value, suffix_start + suffix_length))
    };
    read_code().ok_or_else(|| {
        DecodeError::new(format!(
            "the code at bit_position {bit_position} is truncated or exceeds 64 bits"
        ))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_code() -> impl Strategy<Value = (u64, u32)> {
        let value = (any::<u64>(), 0..64_u32).prop_map(|(bits, shift)| bits >> shift);
        (prop_oneof![value, Just(0), Just(u64::MAX)], 0..WORD_BITS)
    }

    proptest! {
        #[test]
        fn joined_codes_equal_single_codes(
            pair in [generate_code(), generate_code()],
            values in prop::collection::vec((any::<u16>(), 0..16).prop_map(|(bits, shift)| bits >> shift), 0..80),
            order in 0..WORD_BITS,
        ) {
            let (mut actual, mut expected) = (Vec::new(), Vec::new());
            let mut writer = BitWriter::new(&mut actual);
            writer.write_code_pair(pair);
            writer.write_codes(&values, order);
            drop(writer);
            let mut writer = BitWriter::new(&mut expected);
            pair.iter().for_each(|&(value, order)| writer.write_code(value, order));
            values.iter().for_each(|&value| writer.write_code(value.into(), order));
            drop(writer);
            let orders = pair.map(|(_, order)| order);
            prop_assert_eq!(BitReader::new(&actual).read_code_pair(orders), Ok(pair.map(|(value, _)| value)));
            prop_assert_eq!(actual, expected);
        }

        #[test]
        fn codes_round_trip_and_truncation_is_detected(
            codes in prop::collection::vec(generate_code(), 1..80),
        ) {
            let mut bytes = vec![7];
            let mut writer = BitWriter::new(&mut bytes);
            codes.iter().for_each(|&(value, order)| writer.write_code(value, order));
            drop(writer);

            let mut reader = BitReader::new(&bytes[1..]);
            for &(value, order) in &codes {
                prop_assert!(!reader.is_empty());
                prop_assert_eq!(reader.read_code(order), Ok(value));
            }
            prop_assert!(reader.is_empty());

            let mut reader = BitReader::new(&bytes[1..bytes.len() - 1]);
            prop_assert!(codes.iter().any(|&(_, order)| reader.read_code(order).is_err()));
        }
    }
}
