//! The masses of one worker's accounts at one iteration, with their slack.

use std::hint::select_unpredictable;

use super::changes::Change;
use super::column::{Cell, Column};
use super::share::{MAX_SLACK, Slack};
use crate::state::{Lookahead, PREFETCH_DISTANCE, prefetch};

const SLACK_BITS: u32 = MAX_SLACK.count_ones();
const MAX_LOW_PART: u64 = u16::MAX as u64 >> (2 * SLACK_BITS);

/// Everything that most messages need, so that they cost one cache miss.
///
/// From the highest bits, it holds the low part of the mass, and lower bounds of [`Slack::up`] and
/// [`Slack::down`]. Zero is always a valid bound, so the slack is not checkpointed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct MassCell(u16);

impl Cell for MassCell {
    // The low part of a large mass can move by the whole slack, so its messages need no hash table.
    const MIN_LARGE: u64 = Self::ASSIGNED_LOW_PART - MAX_SLACK as u64;
    const ASSIGNED_LOW_PART: u64 = MAX_LOW_PART - MAX_SLACK as u64;

    fn from_low_part(low_part: u64) -> Self {
        Self::new(low_part, 0, 0)
    }

    fn get_low_part(self) -> u64 {
        u64::from(self.0) >> (2 * SLACK_BITS)
    }
}

pub(super) type MassColumn = Column<MassCell>;

impl MassColumn {
    /// Adds those of `messages` that are within the slack, and appends the others to `exceeding`.
    #[inline(never)]
    pub fn add_within_slack(&mut self, messages: &[Change], exceeding: &mut Vec<Change>) {
        let cells = &mut self.values.cells[..];
        let mut lookahead = Lookahead::with_distance(messages, 2 * PREFETCH_DISTANCE);
        for chunk in messages.chunks(u64::BITS as usize) {
            // Whether a message fits is unpredictable, so this has no branch on it.
            let mut exceeding_bits = 0_u64;
            for message in chunk {
                lookahead.advance(|later| prefetch(cells, later.index as usize));
                let fits = (cells.get_mut(message.index as usize))
                    .is_some_and(|cell| cell.try_add(message.difference));
                exceeding_bits = exceeding_bits << 1 | u64::from(!fits);
            }
            while exceeding_bits != 0 {
                exceeding.push(chunk[chunk.len() - 1 - exceeding_bits.trailing_zeros() as usize]);
                exceeding_bits &= exceeding_bits - 1;
            }
        }
    }

    /// Records how far the mass at `index` can move without changing the share.
    #[inline]
    pub fn set_slack(&mut self, index: u32, Slack { down, up }: Slack) {
        if let Some(cell) = self.values.cells.get_mut(index as usize) {
            let low_part = cell.get_low_part();
            let (min, max) = match low_part < MassCell::MIN_LARGE {
                true => (0, MassCell::MIN_LARGE - 1),
                false => (MassCell::MIN_LARGE, MAX_LOW_PART),
            };
            let (down, up) = (
                (low_part - min).min(down.into()),
                (max - low_part).min(up.into()),
            );
            *cell = MassCell::new(low_part, down, up);
        }
    }
}

impl MassCell {
    #[inline(always)]
    fn new(low_part: u64, down: u64, up: u64) -> Self {
        Self((low_part << (2 * SLACK_BITS) | up << SLACK_BITS | down) as u16)
    }

    /// Adds `difference` if it is within the slack, and returns whether it is.
    #[inline(always)]
    fn try_add(&mut self, difference: i64) -> bool {
        let (bits, max_slack) = (u64::from(self.0), u64::from(MAX_SLACK));
        let down = (bits & max_slack).wrapping_add_signed(difference);
        let up = (bits >> SLACK_BITS & max_slack).wrapping_sub(difference as u64);
        // Unless the difference fits, one of them has wrapped.
        let fits = down | up <= 2 * max_slack + 1;
        let low_part = self.get_low_part().wrapping_add_signed(difference);
        let sum = Self::new(low_part, down.min(max_slack), up.min(max_slack));
        *self = select_unpredictable(fits, sum, *self);
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_never_moves_a_mass_out_of_its_cell() {
        let large = MassCell::MIN_LARGE;
        for mass in [
            0,
            3,
            100,
            large - 3,
            large - 1,
            large,
            MAX_LOW_PART,
            1 << 40,
        ] {
            for difference in (-17..=17).chain([i64::MIN, i64::MAX]) {
                let (mut masses, mut exceeding) = (MassColumn::default(), Vec::new());
                let create_change = |difference| Change {
                    index: 7,
                    difference,
                };
                masses.values.add(create_change(mass as i64));
                masses.set_slack(7, Slack::MAX);
                masses.add_within_slack(&[create_change(difference)], &mut exceeding);
                let sum = mass.wrapping_add_signed(difference);
                let fits =
                    difference.unsigned_abs() <= MAX_SLACK.into() && (mass >= large || sum < large);
                assert_eq!(
                    exceeding.is_empty(),
                    fits,
                    "mass {mass}, difference {difference}"
                );
                assert_eq!(masses.values.get(7), if fits { sum } else { mass });
            }
        }
    }
}
