//! Stateless randomness: every value is a function of a key and an index.

/// A keyed hash function, used as a random sequence with random access.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Random {
    key: u64,
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Self {
            key: scramble(seed),
        }
    }

    /// Returns an independent sequence for the purpose that `label` names.
    pub fn derive(self, label: &str) -> Self {
        label
            .bytes()
            .fold(self, |random, byte| random.derive_indexed(byte.into()))
    }

    /// Returns the `index`-th of a family of independent sequences.
    pub fn derive_indexed(self, index: u64) -> Self {
        Self {
            key: self.get(index),
        }
    }

    /// Returns the `index`-th value, uniform over `u64`.
    pub fn get(self, index: u64) -> u64 {
        scramble(
            self.key
                .wrapping_add(index.wrapping_mul(0x9E37_79B9_7F4A_7C15)),
        )
    }

    /// Returns the `index`-th value, uniform over `0..bound`.
    pub fn get_below(self, index: u64, bound: u64) -> u64 {
        ((u128::from(self.get(index)) * u128::from(bound)) >> 64) as u64
    }

    /// Returns the `index`-th value, uniform over `[0, 1)`.
    pub fn get_fraction(self, index: u64) -> f64 {
        (self.get(index) >> 11) as f64 / (1u64 << 53) as f64
    }
}

/// The finalizer of MurmurHash3. It differs from the `mix` of the digests and the rank dither,
/// so that generated ids are not correlated with either.
fn scramble(mut value: u64) -> u64 {
    value = (value ^ value >> 33).wrapping_mul(0xFF51_AFD7_ED55_8CCD);
    value = (value ^ value >> 33).wrapping_mul(0xC4CE_B9FE_1A85_EC53);
    value ^ value >> 33
}

/// A pseudorandom bijection of `0..size`, evaluated in expected constant time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Permutation {
    size: u64,
    bit_count: u32,
    key: u64,
}

impl Permutation {
    pub fn new(size: u64, random: Random) -> Self {
        let bit_count = size.next_power_of_two().trailing_zeros().max(1);
        Self {
            size,
            bit_count,
            key: random.get(0),
        }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Applies a bijection of the enclosing power-of-two range until the value is below `size`
    /// (cycle walking), which takes fewer than two steps on average.
    pub fn apply(&self, index: u64) -> u64 {
        assert!(
            index < self.size,
            "index {index} must be below size {}",
            self.size
        );
        let mask = u64::MAX >> (64 - self.bit_count);
        let shift = self.bit_count.div_ceil(2);
        let mut value = index;
        loop {
            for round in 0..3 {
                value = value.wrapping_add(self.key.rotate_left(21 * round));
                value = value.wrapping_mul(0xD6E8_FEB8_6659_FD93) & mask;
                value ^= value >> shift;
            }
            if value < self.size {
                return value;
            }
        }
    }
}

/// The side of an [`Interleaving`] that an index falls on, with its ordinal on that side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Selected(u64),
    Remaining(u64),
}

/// Splits a sequence into two evenly interleaved subsequences in an exact ratio.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interleaving {
    selected_count: u64,
    period: u64,
}

impl Interleaving {
    /// Selects `selected_count` of every `period` indexes.
    pub const fn new(selected_count: u64, period: u64) -> Self {
        Self {
            selected_count,
            period: if period == 0 { 1 } else { period },
        }
    }

    /// Returns how many of the indexes `0..length` are selected.
    pub fn count_selected(self, length: u64) -> u64 {
        length * self.selected_count / self.period
    }

    pub fn split(self, index: u64) -> Side {
        let ordinal = self.count_selected(index);
        if self.count_selected(index + 1) > ordinal {
            Side::Selected(ordinal)
        } else {
            Side::Remaining(index - ordinal)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permutation_is_a_bijection() {
        for size in [1, 2, 3, 64, 65, 1000] {
            let permutation = Permutation::new(size, Random::new(size));
            let mut values: Vec<_> = (0..size).map(|index| permutation.apply(index)).collect();
            values.sort_unstable();
            assert!(values.into_iter().eq(0..size), "size {size}");
        }
    }

    #[test]
    fn interleaving_numbers_both_sides_consecutively() {
        use Side::{Remaining, Selected};
        let sides = [0, 1, 2, 3, 4].map(|index| Interleaving::new(2, 5).split(index));
        assert_eq!(
            sides,
            [
                Remaining(0),
                Remaining(1),
                Selected(0),
                Remaining(2),
                Selected(1)
            ]
        );
    }
}
