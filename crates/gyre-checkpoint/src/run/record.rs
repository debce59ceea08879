//! Keys, records and their prefix-compressed encoding within a block.
//!
//! A record is encoded as:
//!
//! | Field | Encoding |
//! |---|---|
//! | Bytes shared with the previous key (at most 15) | upper 4 bits |
//! | Length of the rest of the key | lower 4 bits; 15 means that a varint with the length follows |
//! | Value length plus 1, or 0 for a deletion | varint |
//! | Rest of the key, then the value | bytes |

use gyre_dataflow::codec::{Decoder, write_varint};

/// The bytes of a key that are held in an integer.
const HEAD_LENGTH: usize = 16;

/// The largest value of a 4-bit length field.
const NIBBLE_MAX: usize = 15;

/// The bytes that must follow a block's records in memory, so that a head is one unaligned load.
pub const BLOCK_PADDING: usize = HEAD_LENGTH;

/// A key, split so that most comparisons are one integer comparison.
///
/// The derived order equals the lexicographic order of the key's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key<'a> {
    /// The first 16 bytes, big-endian and padded with zeros.
    pub head: u128,
    /// The number of key bytes in `head`.
    pub head_length: u8,
    /// The bytes after the first 16.
    pub tail: &'a [u8],
}

impl<'a> Key<'a> {
    /// Splits `bytes`.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let (head, tail) = bytes.split_at(bytes.len().min(HEAD_LENGTH));
        Self {
            head: load_head(head),
            head_length: head.len() as u8,
            tail,
        }
    }

    /// Calls `visit` with the key's bytes, which are assembled in `buffer` if the key has a tail.
    #[inline]
    pub fn with_bytes<T>(&self, buffer: &mut Vec<u8>, visit: impl FnOnce(&[u8]) -> T) -> T {
        let head = self.head.to_be_bytes();
        visit(if self.tail.is_empty() {
            &head[..usize::from(self.head_length)]
        } else {
            buffer.clear();
            buffer.extend_from_slice(&head);
            buffer.extend_from_slice(self.tail);
            buffer
        })
    }
}

/// Returns at most 16 `bytes` as a big-endian integer, padded with zeros.
///
/// Two overlapping loads avoid a call of `memcpy` with a variable length.
#[inline]
fn load_head(bytes: &[u8]) -> u128 {
    let padding_bits = 8 * (HEAD_LENGTH - bytes.len());
    if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let (first, last) = (u64::from_be_bytes(*first), u64::from_be_bytes(*last));
        u128::from(first) << 64 | u128::from(last) << padding_bits
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let (first, last) = (u32::from_be_bytes(*first), u32::from_be_bytes(*last));
        u128::from(first) << 96 | u128::from(last) << padding_bits
    } else {
        let shifted = bytes.iter().zip([120, 112, 104]);
        shifted.fold(0, |head, (&byte, shift)| head | u128::from(byte) << shift)
    }
}

/// `PREFIX_MASKS[n]` selects the first `n` bytes of a head.
static PREFIX_MASKS: [u128; HEAD_LENGTH + 1] = {
    let mut masks = [0; HEAD_LENGTH + 1];
    let mut length = 1;
    while length <= HEAD_LENGTH {
        masks[length] = u128::MAX << (8 * (HEAD_LENGTH - length));
        length += 1;
    }
    masks
};

/// A key with its value, or with `None` if the key was deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunRecord<'a> {
    pub key: Key<'a>,
    pub value: Option<&'a [u8]>,
}

impl RunRecord<'_> {
    /// Appends the record to `block`. `previous_head` is 0 for a block's first record.
    #[inline]
    pub fn encode(&self, previous_head: u128, block: &mut Vec<u8>) {
        let Key {
            head,
            head_length,
            tail,
        } = self.key;
        let head_length = usize::from(head_length);
        let equal_length = (head ^ previous_head).leading_zeros() as usize / 8;
        let shared_length = equal_length.min(head_length).min(NIBBLE_MAX);
        let suffix_length = head_length - shared_length + tail.len();

        block.push((shared_length << 4 | suffix_length.min(NIBBLE_MAX)) as u8);
        if suffix_length >= NIBBLE_MAX {
            write_varint(block, suffix_length as u64);
        }
        write_varint(block, self.value.map_or(0, |value| value.len() as u64 + 1));
        let head_end = block.len() + head_length - shared_length;
        block.extend_from_slice(&(head << (8 * shared_length)).to_be_bytes());
        block.truncate(head_end);
        if !tail.is_empty() {
            block.extend_from_slice(tail);
        }
        if let Some(value) = self.value.filter(|value| !value.is_empty()) {
            block.extend_from_slice(value);
        }
    }
}

/// A decoded record that refers to its block by offsets. The default precedes the first record.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordLocation {
    /// The key's head.
    pub head: u128,
    head_length: u8,
    is_deletion: bool,
    tail_offset: usize,
    value_offset: usize,
    /// The offset of the next record.
    pub end_offset: usize,
}

impl RecordLocation {
    /// Decodes the record after this one, or returns `None` if it is malformed.
    ///
    /// `block` ends with [`BLOCK_PADDING`] bytes that belong to no record.
    #[inline]
    pub fn decode_next(&self, block: &[u8]) -> Option<Self> {
        let (&lengths, remainder) = block.get(self.end_offset..)?.split_first()?;
        let (lengths, mut decoder) = (usize::from(lengths), Decoder::new(remainder));
        let shared_length = lengths >> 4;
        // The bound keeps the sums below from overflowing.
        let mut read_length =
            || (decoder.read_varint().ok()).filter(|&length| length <= block.len() as u64);
        let suffix_length = match lengths & NIBBLE_MAX {
            NIBBLE_MAX => read_length()? as usize,
            length => length,
        };
        let value_field = read_length()? as usize;
        let offset = block.len() - decoder.remainder().len();
        let head_length = (shared_length + suffix_length).min(HEAD_LENGTH);
        let suffix = u128::from_be_bytes(*block.get(offset..)?.first_chunk()?);
        let head = self.head & PREFIX_MASKS[shared_length] | suffix >> (8 * shared_length);
        let value_offset = offset + suffix_length;
        let end_offset = value_offset + value_field.saturating_sub(1);
        (end_offset + BLOCK_PADDING <= block.len()).then_some(Self {
            head: head & PREFIX_MASKS[head_length],
            head_length: head_length as u8,
            is_deletion: value_field == 0,
            tail_offset: offset + head_length - shared_length,
            value_offset,
            end_offset,
        })
    }

    /// Returns the record. `block` is the one that it was decoded from.
    #[inline]
    pub fn get_record<'a>(&self, block: &'a [u8]) -> RunRecord<'a> {
        let tail = &block[self.tail_offset..self.value_offset];
        RunRecord {
            key: Key {
                head: self.head,
                head_length: self.head_length,
                tail,
            },
            value: (!self.is_deletion).then(|| &block[self.value_offset..self.end_offset]),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    /// Few distinct bytes, so that keys share prefixes and end in zeros.
    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        vec(
            prop_oneof![8 => Just(0u8), 1 => Just(1), 1 => Just(255)],
            0..24,
        )
    }

    #[test]
    fn lengths_beyond_4_gibibytes_are_decoded() {
        let length = (1 << 32) + 5;
        for (key_length, value_length) in [(length, 0), (NIBBLE_MAX, length)] {
            let mut header = vec![NIBBLE_MAX as u8];
            write_varint(&mut header, key_length as u64);
            write_varint(&mut header, value_length as u64 + 1);
            // Only the first page of this allocation is ever touched.
            let mut block = vec![0; header.len() + key_length + value_length + BLOCK_PADDING];
            block[..header.len()].copy_from_slice(&header);
            let location = RecordLocation::default().decode_next(&block).unwrap();
            let RunRecord { key, value } = location.get_record(&block);
            assert_eq!(usize::from(key.head_length) + key.tail.len(), key_length);
            assert_eq!(value.map(<[u8]>::len), Some(value_length));
        }
    }

    proptest! {
        #[test]
        fn key_order_equals_byte_order(left in generate_key(), right in generate_key()) {
            prop_assert_eq!(Key::new(&left).cmp(&Key::new(&right)), left.cmp(&right));
        }

        #[test]
        fn records_round_trip(
            entries in vec((generate_key(), option::of(vec(any::<u8>(), 0..200))), 0..40),
        ) {
            let mut block = Vec::new();
            let mut previous_head = 0;
            for (key, value) in &entries {
                let record = RunRecord { key: Key::new(key), value: value.as_deref() };
                record.encode(previous_head, &mut block);
                previous_head = record.key.head;
            }
            block.extend([0xff; BLOCK_PADDING]);

            let mut location = RecordLocation::default();
            for (key, value) in &entries {
                location = location.decode_next(&block).unwrap();
                let record = location.get_record(&block);
                prop_assert_eq!(&record.key.with_bytes(&mut Vec::new(), <[u8]>::to_vec), key);
                prop_assert_eq!(record.value, value.as_deref());
            }
            prop_assert_eq!(location.end_offset + BLOCK_PADDING, block.len());
        }

        #[test]
        fn decoding_arbitrary_bytes_stays_in_bounds(block in vec(any::<u8>(), 0..64)) {
            let mut location = RecordLocation::default();
            while let Some(next) = location.decode_next(&block) {
                prop_assert!(next.end_offset > location.end_offset);
                prop_assert!(next.get_record(&block).key.head_length <= 16);
                location = next;
            }
        }
    }
}
