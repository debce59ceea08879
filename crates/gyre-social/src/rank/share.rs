//! The mass that an account passes along each of its edges.

use gyre_model::{AccountId, dither};

/// How far a mass can move without changing its share, at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Slack {
    pub down: u64,
    pub up: u64,
}

impl Slack {
    pub const NONE: Self = Self { down: 0, up: 0 };
    pub const UNBOUNDED: Self = Self {
        down: u64::MAX,
        up: u64::MAX,
    };
}

/// The share of one account at one iteration, as a function of its mass.
#[derive(Clone, Copy, Debug)]
pub(super) struct ShareFunction {
    damping_percent: u64,
    divisor: u64,
    offset: u64,
}

impl ShareFunction {
    #[inline]
    pub fn new(damping_percent: u32, account: AccountId, iteration: u32, out_degree: u32) -> Self {
        let divisor = 100 * u64::from(out_degree);
        let offset = (u128::from(dither(account, iteration.into())) * u128::from(divisor)) >> 32;
        Self {
            damping_percent: damping_percent.into(),
            divisor,
            offset: offset as u64,
        }
    }

    /// Returns the share for `mass`, which is 0 without out-edges, and its slack.
    #[inline]
    pub fn evaluate(&self, mass: u64) -> (u64, Slack) {
        if self.divisor == 0 || self.damping_percent == 0 {
            return (0, Slack::UNBOUNDED);
        }
        if mass >> 56 != 0 {
            return (self.evaluate_wide(mass), Slack::NONE);
        }
        let numerator = self.damping_percent * mass + self.offset;
        let (share, remainder) = (numerator / self.divisor, numerator % self.divisor);
        let [down, up] =
            [remainder, self.divisor - 1 - remainder].map(|it| it / self.damping_percent);
        (share, Slack { down, up })
    }

    #[cold]
    fn evaluate_wide(&self, mass: u64) -> u64 {
        let numerator =
            u128::from(self.damping_percent) * u128::from(mass) + u128::from(self.offset);
        (numerator / u128::from(self.divisor)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_and_wide_arithmetic_agree_at_the_largest_narrow_operands() {
        let function = ShareFunction::new(100, u64::MAX, 200, u32::MAX);
        let mass = (1 << 56) - 1;
        assert_eq!(function.evaluate(mass).0, function.evaluate_wide(mass));
        assert_eq!(
            ShareFunction::new(100, 1, 0, 1).evaluate(u64::MAX).0,
            u64::MAX
        );
    }

    #[test]
    fn slack_ends_exactly_where_the_share_changes() {
        for out_degree in 1..40 {
            let function = ShareFunction::new(85, 7, 3, out_degree);
            for mass in 100..200 {
                let (share, Slack { down, up }) = function.evaluate(mass);
                let masses = [mass - down - 1, mass - down, mass + up, mass + up + 1];
                assert_eq!(
                    masses.map(|it| function.evaluate(it).0),
                    [share - 1, share, share, share + 1]
                );
            }
        }
    }
}
