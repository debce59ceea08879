//! The mass that an account passes along each of its edges.

use gyre_model::{AccountId, dither};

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

    /// Returns the share for `mass`, or 0 if the account has no out-edge.
    #[inline]
    pub fn evaluate(&self, mass: u64) -> u64 {
        if mass >> 56 == 0 {
            (self.damping_percent * mass + self.offset)
                .checked_div(self.divisor)
                .unwrap_or(0)
        } else {
            self.evaluate_wide(mass)
        }
    }

    #[cold]
    fn evaluate_wide(&self, mass: u64) -> u64 {
        let numerator =
            u128::from(self.damping_percent) * u128::from(mass) + u128::from(self.offset);
        numerator.checked_div(self.divisor.into()).unwrap_or(0) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_and_wide_arithmetic_agree_at_the_largest_narrow_operands() {
        let function = ShareFunction::new(100, u64::MAX, 200, u32::MAX);
        let mass = (1 << 56) - 1;
        assert_eq!(function.evaluate(mass), function.evaluate_wide(mass));
        assert_eq!(
            ShareFunction::new(100, 1, 0, 1).evaluate(u64::MAX),
            u64::MAX
        );
    }
}
