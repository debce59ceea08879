//! The mass that an account passes along each of its edges.

use gyre_model::{AccountId, dither};

use super::narrow_array::READ_LENGTH;
use super::processor::run_optimized;

/// The greatest slack that is recorded.
pub(super) const MAX_SLACK: u32 = 7;

/// The precision of [`Damping::reciprocal`], which makes quotients up to [`MAX_SLACK`] exact.
const RECIPROCAL_BITS: u32 = 32;

/// The greatest widths of the operands of [`ShareFunction::evaluate_small`].
const SMALL_MASS_BITS: u32 = 44;
const SMALL_DEGREE_BITS: u32 = 25;

/// Adding this to a smaller number rounds that to an integer, which the sum's low bits then hold.
const ROUNDING_OFFSET: f64 = (1_u64 << 52) as f64;

/// Converts a `value` below 2^52. Unlike a cast, this has vector instructions in AVX2.
#[inline(always)]
fn convert_to_float(value: u64) -> f64 {
    f64::from_bits(ROUNDING_OFFSET.to_bits() | value) - ROUNDING_OFFSET
}

/// How far a mass can move without changing its share, up to [`MAX_SLACK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Slack {
    pub down: u32,
    pub up: u32,
}

impl Slack {
    pub const MAX: Self = Self {
        down: MAX_SLACK,
        up: MAX_SLACK,
    };
}

/// The percentage of a mass that is passed on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Damping {
    percent: u64,
    /// Replaces a division by `percent`.
    reciprocal: u64,
}

impl Damping {
    pub fn new(percent: u32) -> Self {
        Self {
            percent: percent.into(),
            reciprocal: (1_u64 << RECIPROCAL_BITS).div_ceil(percent.max(1).into()),
        }
    }

    #[inline]
    pub fn create_function(self, account: AccountId, iteration: u32) -> ShareFunction {
        ShareFunction {
            damping: self,
            dither: dither(account, iteration.into()),
        }
    }
}

/// The share of one account at one iteration.
#[derive(Clone, Copy, Debug)]
pub(super) struct ShareFunction {
    damping: Damping,
    dither: u64,
}

impl ShareFunction {
    /// Returns the share for `mass`, which is 0 if `out_degree` is, and its slack.
    #[inline(always)]
    pub fn evaluate(&self, mass: u64, out_degree: u32) -> (u64, Slack) {
        let Damping {
            percent,
            reciprocal,
        } = self.damping;
        if out_degree == 0 || percent == 0 {
            return (0, Slack::MAX);
        }
        let divisor = 100 * u64::from(out_degree);
        let offset = ((u128::from(self.dither) * u128::from(divisor)) >> 32) as u64;
        let (share, remainder) = if mass >> 56 == 0 {
            let numerator = percent * mass + offset;
            (numerator / divisor, numerator % divisor)
        } else {
            divide_wide(
                u128::from(percent) * u128::from(mass) + u128::from(offset),
                divisor.into(),
            )
        };
        let count_units = |distance: u64| {
            ((distance.min(u64::from(MAX_SLACK) * percent) * reciprocal) >> RECIPROCAL_BITS) as u32
        };
        let (down, up) = (count_units(remainder), count_units(divisor - 1 - remainder));
        (share, Slack { down, up })
    }

    /// Like [`Self::evaluate`] for small operands, without a branch or an integer division.
    ///
    /// All products and differences are integers below 2^52, and therefore exact.
    #[inline(always)]
    fn evaluate_small(&self, mass: u64, out_degree: u32) -> (u64, Slack) {
        let percent = convert_to_float(self.damping.percent);
        let divisor = u64::from(out_degree.wrapping_mul(100));
        let offset = (u64::from(self.dither as u32) * divisor) >> 32;
        let numerator = percent * convert_to_float(mass) + convert_to_float(offset);
        let divisor = convert_to_float(divisor);
        // The nearest integer to the quotient is its floor, or one more.
        let quotient = numerator / divisor + ROUNDING_OFFSET;
        let remainder = numerator - (quotient - ROUNDING_OFFSET) * divisor;
        let is_above = remainder < 0.0;
        let share = (quotient.to_bits() ^ ROUNDING_OFFSET.to_bits()).wrapping_sub(is_above.into());
        let remainder = remainder + if is_above { divisor } else { 0.0 };
        let has_share = (out_degree != 0) & (self.damping.percent != 0);
        let count_units = |distance: f64| {
            // The quotient is at least 1/200 from every integer, so this rounds it down.
            let (count, max) = (
                (distance + 0.5) * (1.0 / percent) - 0.5,
                f64::from(MAX_SLACK),
            );
            let count = if has_share & (count < max) {
                count
            } else {
                max
            };
            (count + 1.5 * ROUNDING_OFFSET).to_bits() as u32
        };
        let (down, up) = (
            count_units(remainder),
            count_units(divisor - 1.0 - remainder),
        );
        (if has_share { share } else { 0 }, Slack { down, up })
    }
}

/// Accounts whose shares are computed together, which the compiler vectorizes.
///
/// The first of each pair of arrays is from before a change, and the second from after it.
pub(super) struct ShareBatch {
    pub ids: [AccountId; READ_LENGTH],
    pub degrees: [[u32; READ_LENGTH]; 2],
    pub masses: [[u64; READ_LENGTH]; 2],
    pub shares: [[u64; READ_LENGTH]; 2],
    /// [`Slack::down`] and [`Slack::up`] after the change.
    slacks: [[u32; READ_LENGTH]; 2],
}

impl Default for ShareBatch {
    fn default() -> Self {
        Self {
            ids: [0; _],
            degrees: [[0; _]; 2],
            masses: [[0; _]; 2],
            shares: [[0; _]; 2],
            slacks: [[0; _]; 2],
        }
    }
}

impl ShareBatch {
    /// Computes the shares and the slack of the first `length` accounts.
    #[inline(never)]
    pub fn evaluate(&mut self, length: usize, damping: Damping, iteration: u32) {
        let length = length.min(READ_LENGTH);
        let excess_bits = run_optimized(
            #[inline(always)]
            || self.evaluate_with(length, damping, iteration, ShareFunction::evaluate_small),
        );
        if excess_bits != 0 {
            self.evaluate_with(length, damping, iteration, ShareFunction::evaluate);
        }
    }

    /// Returns 0 if all operands suit [`ShareFunction::evaluate_small`].
    #[inline(always)]
    fn evaluate_with(
        &mut self,
        length: usize,
        damping: Damping,
        iteration: u32,
        evaluate: impl Fn(&ShareFunction, u64, u32) -> (u64, Slack),
    ) -> u64 {
        let mut excess_bits = 0;
        for position in 0..length {
            let function = damping.create_function(self.ids[position], iteration);
            let (previous_mass, mass) = (self.masses[0][position], self.masses[1][position]);
            let (previous_degree, degree) = (self.degrees[0][position], self.degrees[1][position]);
            excess_bits |= (previous_mass | mass) >> SMALL_MASS_BITS;
            excess_bits |= u64::from(previous_degree | degree) >> SMALL_DEGREE_BITS;
            let (share, slack) = evaluate(&function, mass, degree);
            self.shares[0][position] = evaluate(&function, previous_mass, previous_degree).0;
            self.shares[1][position] = share;
            (self.slacks[0][position], self.slacks[1][position]) = (slack.down, slack.up);
        }
        excess_bits
    }

    #[inline(always)]
    pub fn get_slack(&self, position: usize) -> Slack {
        Slack {
            down: self.slacks[0][position],
            up: self.slacks[1][position],
        }
    }

    /// Returns by how much the share at `position` has changed.
    #[inline(always)]
    pub fn get_difference(&self, position: usize) -> i64 {
        self.shares[1][position].wrapping_sub(self.shares[0][position]) as i64
    }
}

/// Returns the quotient and the remainder.
#[cold]
fn divide_wide(numerator: u128, divisor: u128) -> (u64, u64) {
    ((numerator / divisor) as u64, (numerator % divisor) as u64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn batch_equals_the_integer_arithmetic(
            percent in prop_oneof![0..=100_u32, Just(0), Just(1), Just(100)],
            mass_bits in prop_oneof![1..=64_u32, 43..=45_u32],
            degree_bits in prop_oneof![1..=32_u32, 1..6_u32, 24..=26_u32],
            accounts in prop::collection::vec(any::<(u64, [u64; 2], [u32; 2])>(), 0..=READ_LENGTH),
        ) {
            let (damping, mut batch) = (Damping::new(percent), ShareBatch::default());
            for (position, &(id, masses, degrees)) in accounts.iter().enumerate() {
                batch.ids[position] = id;
                for side in 0..2 {
                    batch.masses[side][position] = masses[side] >> (64 - mass_bits);
                    batch.degrees[side][position] = degrees[side] >> (32 - degree_bits);
                }
            }
            batch.evaluate(accounts.len(), damping, 3);
            for position in 0..accounts.len() {
                let function = damping.create_function(batch.ids[position], 3);
                let [previous, expected] = [0, 1].map(|side| function.evaluate(batch.masses[side][position], batch.degrees[side][position]));
                prop_assert_eq!(batch.shares[0][position], previous.0);
                prop_assert_eq!((batch.shares[1][position], batch.get_slack(position)), expected);
            }
        }
    }

    #[test]
    fn largest_operands_do_not_overflow() {
        let function = Damping::new(100).create_function(u64::MAX, 200);
        for mass in [(1 << 56) - 1, 1 << 56, u64::MAX] {
            assert_eq!(function.evaluate(mass, 1).0, mass);
            let divisor = 100 * u128::from(u32::MAX);
            let offset = (u128::from(dither(u64::MAX, 200)) * divisor) >> 32;
            let expected_share = (100 * u128::from(mass) + offset) / divisor;
            assert_eq!(function.evaluate(mass, u32::MAX).0, expected_share as u64);
        }
    }

    #[test]
    fn slack_ends_exactly_where_the_share_changes() {
        for (percent, out_degree) in itertools::iproduct!(1..=100, 1..40) {
            let function = Damping::new(percent).create_function(7, 3);
            for mass in 100..150_u64 {
                let (share, slack) = function.evaluate(mass, out_degree);
                let [down, up] = [-1, 1].map(|sign| {
                    let masses = (1..=MAX_SLACK.into())
                        .map(|step: i64| mass.wrapping_add_signed(sign * step));
                    masses
                        .filter(|&mass| function.evaluate(mass, out_degree).0 == share)
                        .count() as u32
                });
                assert_eq!(slack, Slack { down, up });
                assert_eq!(function.evaluate_small(mass, out_degree), (share, slack));
            }
        }
    }
}
