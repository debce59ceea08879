//! Account ids.

use crate::random::Random;

const RANDOM_BIT_COUNT: u32 = 22;
const FIRST_TIMESTAMP_MS: u64 = 1 << 38;
const SIGNUP_INTERVAL_MS: u64 = 256;

/// An injective map from an account's signup ordinal to its id. No scheme uses the ids 0 and
/// 2^64 - 1.
#[derive(Clone, Copy, Debug)]
pub(crate) enum IdScheme {
    /// A timestamp in milliseconds, `start_ms` after the first one, and 22 random bits.
    Timestamp { start_ms: u64 },
    /// The positive multiples of `stride`.
    Multiples { stride: u64 },
}

impl IdScheme {
    pub const STANDARD: Self = Self::Timestamp { start_ms: 0 };

    pub(super) fn build_id(self, ordinal: u64, random: Random) -> u64 {
        match self {
            Self::Timestamp { start_ms } => {
                let timestamp_ms = FIRST_TIMESTAMP_MS + start_ms + ordinal * SIGNUP_INTERVAL_MS;
                let noise_bit_count = RANDOM_BIT_COUNT + SIGNUP_INTERVAL_MS.ilog2();
                (timestamp_ms << RANDOM_BIT_COUNT) + random.get_below(ordinal, 1 << noise_bit_count)
            }
            Self::Multiples { stride } => (ordinal + 1) * stride,
        }
    }
}
