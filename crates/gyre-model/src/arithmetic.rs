//! The integer primitives that define rank and the digests.

use crate::AccountId;

/// Applies one SplitMix64 step to `value`.
#[inline]
pub const fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// Returns the odd multiplier that represents `community` in a digest.
#[inline]
pub const fn weight(community: AccountId) -> u64 {
    mix(mix(community)) | 1
}

/// Returns the rounding offset of `account` at `iteration`, in `0..2^32`.
#[inline]
pub const fn dither(account: AccountId, iteration: u64) -> u64 {
    mix(mix(account).wrapping_add(iteration)) >> 32
}

/// Returns the 64-bit FNV-1a hash of `bytes`.
#[inline]
pub fn fnv1a_64(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xCBF2_9CE4_8422_2325, |hash, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0000_0100_0000_01B3)
    })
}

/// Returns `rank_units / total_rank_units`, or 0 if `total_rank_units` is 0.
#[inline]
pub fn normalize_rank(rank_units: u64, total_rank_units: u64) -> f64 {
    if total_rank_units == 0 {
        0.0
    } else {
        rank_units as f64 / total_rank_units as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum_products(terms: impl IntoIterator<Item = (u64, u64)>) -> u64 {
        terms.into_iter().fold(0, |sum, (left, right)| {
            sum.wrapping_add(left.wrapping_mul(right))
        })
    }

    #[test]
    fn primitives_reproduce_the_documented_digests() {
        let communities = (1..=5).map(|account| (mix(account), weight(1)));
        assert_eq!(sum_products(communities), 0x70fa_18ce_4087_4260);

        let trending = [("café", 1), ("rust", 1), ("rust", 9)]
            .map(|(topic, community)| (fnv1a_64(topic.as_bytes()), weight(community)));
        assert_eq!(sum_products(trending), 0x1ae4_6076_ee19_4e19);
    }
}
