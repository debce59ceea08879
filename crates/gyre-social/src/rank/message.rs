//! The records of the rank loop, their wire format and their combination at relays.
//!
//! A message is a little-endian 32-bit word with a code in its low 4 bits and the low 28 bits of
//! the target above. Nearly all differences are in the code; the others follow as varints.

use std::hint::select_unpredictable;

use gyre_dataflow::{DecodeError, Message, codec};

use crate::graph::Vertex;

const CODE_BITS: u32 = 4;
/// A code below [`WIDE_DIFFERENCE`] is the difference plus this bias.
const BIAS: i64 = 5;
/// The difference follows.
const WIDE_DIFFERENCE: u32 = 14;
/// The target's high 4 bits and the difference follow. This occurs only above 2^28 accounts.
const WIDE_TARGET: u32 = 15;

/// The largest table that [`combine_messages`] uses.
const MAX_TABLE_LENGTH: usize = 1 << 14;

/// A change of the share that one or more edges carry to `target`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct MassMessage {
    pub target: Vertex,
    pub difference: i64,
}

impl MassMessage {
    #[inline(never)]
    fn encode_wide(self, bytes: &mut Vec<u8>) {
        if self.target.0.leading_zeros() >= CODE_BITS {
            bytes.extend_from_slice(&(self.target.0 << CODE_BITS | WIDE_DIFFERENCE).to_le_bytes());
        } else {
            bytes.extend_from_slice(&(self.target.0 << CODE_BITS | WIDE_TARGET).to_le_bytes());
            bytes.push((self.target.0 >> (u32::BITS - CODE_BITS)) as u8);
        }
        codec::encode_into(&self.difference, bytes);
    }
}

impl Message for MassMessage {
    #[inline]
    fn encode(&self, bytes: &mut Vec<u8>) {
        let code = self.difference.wrapping_add(BIAS) as u64;
        if code < WIDE_DIFFERENCE.into() && self.target.0.leading_zeros() >= CODE_BITS {
            bytes.extend_from_slice(&(self.target.0 << CODE_BITS | code as u32).to_le_bytes());
        } else {
            self.encode_wide(bytes);
        }
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let word = u32::from_le_bytes(codec::take_array(bytes)?);
        let (mut target, code) = (Vertex(word >> CODE_BITS), word & ((1 << CODE_BITS) - 1));
        if code < WIDE_DIFFERENCE {
            return Ok(Self {
                target,
                difference: i64::from(code) - BIAS,
            });
        }
        if code == WIDE_TARGET {
            let [high_bits] = codec::take_array(bytes)?;
            target.0 |= u32::from(high_bits) << (u32::BITS - CODE_BITS);
        }
        Ok(Self {
            target,
            difference: codec::decode_next(bytes)?,
        })
    }
}

/// Adds most messages to an earlier one with the same target, in one pass.
///
/// A direct-mapped table remembers the last target of each slot. A popular target stays in the
/// table, so its worker receives about one message per neighbor rather than one per follower.
pub(super) fn combine_messages(messages: &mut Vec<MassMessage>) {
    let table_length = messages
        .len()
        .next_power_of_two()
        .clamp(2, MAX_TABLE_LENGTH);
    let shift = u32::BITS - table_length.trailing_zeros();
    let mut positions = vec![0_u32; table_length];
    let mut kept_count = messages.len().min(1);
    for position in 1..messages.len() {
        let message = messages[position];
        let slot = &mut positions[(message.target.0.wrapping_mul(0x9E37_79B9) >> shift) as usize];
        let earlier = &mut messages[*slot as usize];
        // Repeats are unpredictable, so both outcomes are computed without a branch.
        let is_repeated = earlier.target == message.target;
        earlier.difference = earlier.difference.wrapping_add(select_unpredictable(
            is_repeated,
            message.difference,
            0,
        ));
        *slot = select_unpredictable(is_repeated, *slot, kept_count as u32);
        messages[kept_count] = message;
        kept_count += usize::from(!is_repeated);
    }
    messages.truncate(kept_count);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn messages_round_trip_at_the_limits_of_each_form() {
        for target in [0, (1 << 28) - 1, 1 << 28, u32::MAX].map(Vertex) {
            for difference in (-8..12).chain([i64::MIN, i64::MAX]) {
                let (message, mut bytes) = (MassMessage { target, difference }, Vec::new());
                message.encode(&mut bytes);
                assert_eq!(
                    bytes.len() == 4,
                    target.0 < 1 << 28 && (-5..=8).contains(&difference)
                );
                assert!(MassMessage::decode(&mut &bytes[..bytes.len() - 1]).is_err());
                let mut remainder = &bytes[..];
                assert_eq!(
                    (MassMessage::decode(&mut remainder), remainder),
                    (Ok(message), &[][..])
                );
            }
        }
    }

    #[test]
    fn combining_keeps_every_sum_and_absorbs_a_popular_target() {
        let sum_by_target = |messages: &[MassMessage]| {
            let mut sums = BTreeMap::new();
            messages
                .iter()
                .for_each(|it| *sums.entry(it.target).or_insert(0) += it.difference);
            sums
        };
        let mut random = StdRng::seed_from_u64(1);
        for message_count in [0, 1, 2, 600, 100_000] {
            let mut generate_message = |_| MassMessage {
                target: Vertex(if random.random_bool(0.05) {
                    7
                } else {
                    random.random()
                }),
                difference: random.random_range(-3..=3),
            };
            let mut messages: Vec<_> = (0..message_count).map(&mut generate_message).collect();
            let expected_sums = sum_by_target(&messages);
            combine_messages(&mut messages);
            assert_eq!(sum_by_target(&messages), expected_sums);
            assert!(
                messages
                    .iter()
                    .filter(|message| message.target == Vertex(7))
                    .count()
                    < 20
            );
        }
    }
}
