//! A variable-length code for sequences of numbers of similar magnitude.
//!
//! A number is written as the excess of its bit length over an expected length, in unary, and then
//! its bits. A positive excess implies the highest bit, which is omitted.

/// A moving average of the bit lengths of a sequence. It is at least 1.
#[derive(Clone, Copy)]
pub(crate) struct ExpectedLength(pub u32);

impl ExpectedLength {
    #[inline(always)]
    fn record_number(&mut self, number: u64) {
        self.0 = self.0.midpoint((number | 1).ilog2() + 1);
    }
}

#[derive(Default)]
pub(crate) struct NumberWriter {
    words: Vec<u64>,
    last_word: u64,
    bit_count: usize,
}

impl NumberWriter {
    pub fn bit_count(&self) -> usize {
        self.bit_count
    }

    #[inline(always)]
    pub fn write_number(&mut self, number: u64, expected_length: &mut ExpectedLength) {
        let excess = (u64::BITS - number.leading_zeros()).saturating_sub(expected_length.0);
        let length = expected_length.0 + excess.saturating_sub(1);
        self.write_bits(1 << excess, excess + 1);
        self.write_bits(keep_low_bits(number, length), length);
        expected_length.record_number(number);
    }

    #[inline(always)]
    fn write_bits(&mut self, bits: u64, length: u32) {
        let offset = self.bit_count % 64;
        let shifted_bits = u128::from(bits) << offset;
        self.last_word |= shifted_bits as u64;
        self.bit_count += length as usize;
        if offset + length as usize >= 64 {
            self.words.push(self.last_word);
            self.last_word = (shifted_bits >> 64) as u64;
        }
    }

    /// Returns the input of a [`NumberReader`], which reads one word ahead.
    pub fn finish(self) -> Vec<u64> {
        [&self.words[..], &[self.last_word, 0]].concat()
    }
}

pub(crate) struct NumberReader<'a> {
    words: &'a [u64],
    bit_offset: usize,
}

impl<'a> NumberReader<'a> {
    pub fn new(words: &'a [u64], bit_offset: usize) -> Self {
        Self { words, bit_offset }
    }

    /// Reads a number that was written with an equal `expected_length`.
    #[inline(always)]
    pub fn read_number(&mut self, expected_length: &mut ExpectedLength) -> u64 {
        let excess = self.peek_word().trailing_zeros();
        self.bit_offset += excess as usize + 1;
        let length = expected_length.0 + excess.saturating_sub(1);
        let number =
            keep_low_bits(self.peek_word(), length) | u64::from(excess > 0).wrapping_shl(length);
        self.bit_offset += length as usize;
        expected_length.record_number(number);
        number
    }

    #[inline(always)]
    fn peek_word(&self) -> u64 {
        let index = self.bit_offset / 64;
        let bits = u128::from(self.words[index + 1]) << 64 | u128::from(self.words[index]);
        (bits >> (self.bit_offset % 64)) as u64
    }
}

#[inline(always)]
fn keep_low_bits(bits: u64, length: u32) -> u64 {
    bits & (u64::MAX >> (64 - length))
}

/// A compressed sequence that can be read only from its start.
#[derive(Clone)]
pub(crate) struct NumberSequence {
    words: Vec<u64>,
    number_count: usize,
}

impl NumberSequence {
    const INITIAL_LENGTH: ExpectedLength = ExpectedLength(1);

    pub fn encode(numbers: impl ExactSizeIterator<Item = u64>) -> Self {
        let (mut writer, mut length) = (NumberWriter::default(), Self::INITIAL_LENGTH);
        let number_count = numbers.len();
        numbers.for_each(|number| writer.write_number(number, &mut length));
        Self {
            words: writer.finish(),
            number_count,
        }
    }

    pub fn decode(&self) -> Vec<u64> {
        let (mut reader, mut length) = (NumberReader::new(&self.words, 0), Self::INITIAL_LENGTH);
        (0..self.number_count)
            .map(|_| reader.read_number(&mut length))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_round_trip_after_every_other_length() {
        let extremes = (0..64)
            .flat_map(|shift| [1 << shift, u64::MAX >> shift])
            .chain([0]);
        for first in extremes.clone() {
            for second in extremes.clone() {
                let numbers = [[first; 9], [second; 9]].concat();
                assert_eq!(
                    NumberSequence::encode(numbers.iter().copied()).decode(),
                    numbers
                );
            }
        }
    }
}
