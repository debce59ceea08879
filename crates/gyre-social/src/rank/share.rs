//! The mass that an account passes along each of its edges.

use gyre_model::{AccountId, dither};

/// The greatest slack that is recorded.
pub(super) const MAX_SLACK: u8 = 7;

/// The precision of [`Damping::reciprocal`], which makes quotients up to [`MAX_SLACK`] exact.
const RECIPROCAL_BITS: u32 = 32;

/// How far a mass can move without changing its share, up to [`MAX_SLACK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Slack {
    pub down: u8,
    pub up: u8,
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
            ((distance.min(u64::from(MAX_SLACK) * percent) * reciprocal) >> RECIPROCAL_BITS) as u8
        };
        let (down, up) = (count_units(remainder), count_units(divisor - 1 - remainder));
        (share, Slack { down, up })
    }
}

/// Returns the quotient and the remainder.
#[cold]
fn divide_wide(numerator: u128, divisor: u128) -> (u64, u64) {
    ((numerator / divisor) as u64, (numerator % divisor) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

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
                        .count() as u8
                });
                assert_eq!(slack, Slack { down, up });
            }
        }
    }
}
