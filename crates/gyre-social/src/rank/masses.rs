//! The masses of one worker's accounts at one iteration, with their slack.

use super::changes::{Change, Changes};
use super::column::Column;
use super::narrow_array::Cell;
use super::share::{MAX_SLACK, Slack};

const SLACK_BITS: u32 = MAX_SLACK.count_ones();
const MAX_LOW_PART: u64 = u16::MAX as u64 >> (2 * SLACK_BITS);

/// The differences from `-MAX_SLACK` to `MAX_SLACK`, and one that stands for all others.
const DIFFERENCE_COUNT: usize = 2 * MAX_SLACK as usize + 2;

/// By a cell's slack and by a nonzero difference: what it adds to the cell, or 0 if it exceeds the slack.
static INCREMENTS: [[u16; DIFFERENCE_COUNT]; 1 << (2 * SLACK_BITS)] = {
    const fn limit_slack(slack: i64) -> i64 {
        if slack < MAX_SLACK as i64 {
            slack
        } else {
            MAX_SLACK as i64
        }
    }
    let (mut table, mut position) = ([[0; _]; _], 0);
    while position < DIFFERENCE_COUNT << (2 * SLACK_BITS) {
        let (row, column) = (position / DIFFERENCE_COUNT, position % DIFFERENCE_COUNT);
        let (slack, difference) = (row as i64, column as i64 - MAX_SLACK as i64);
        let down = limit_slack((slack & MAX_SLACK as i64) + difference);
        let up = limit_slack((slack >> SLACK_BITS) - difference);
        if down >= 0 && up >= 0 {
            table[row][column] =
                ((difference << (2 * SLACK_BITS) | up << SLACK_BITS | down) - slack) as u16;
        }
        position += 1;
    }
    table
};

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
    pub fn add_within_slack(&mut self, messages: Changes, exceeding: &mut Vec<Change>) {
        messages.visit_groups(
            &mut self.values.cells,
            #[inline(always)]
            |cells, indexes, differences| {
                // Whether a message fits is unpredictable, so this has no branch on it.
                let mut exceeding_bits = 0_u64;
                for (&index, &difference) in indexes.iter().zip(differences) {
                    let fits = (cells.get_mut(index as usize))
                        .is_some_and(|cell| cell.try_add(difference));
                    exceeding_bits = 2 * exceeding_bits + u64::from(!fits);
                }
                while exceeding_bits != 0 {
                    let position = indexes.len() - 1 - exceeding_bits.trailing_zeros() as usize;
                    let (index, difference) = (indexes[position], differences[position]);
                    exceeding.push(Change { index, difference });
                    exceeding_bits &= exceeding_bits - 1;
                }
            },
        );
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

    /// Adds the nonzero `difference` if it is within the slack, and returns whether it is.
    #[inline(always)]
    fn try_add(&mut self, difference: i64) -> bool {
        let column =
            (difference.wrapping_add(MAX_SLACK.into()) as u64).min(DIFFERENCE_COUNT as u64 - 1);
        let increment = INCREMENTS[usize::from(self.0) % INCREMENTS.len()][column as usize];
        self.0 = self.0.wrapping_add(increment);
        increment != 0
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
            for difference in (-17..0).chain(1..=17).chain([i64::MIN, i64::MAX]) {
                let (mut masses, mut exceeding) = (MassColumn::default(), Vec::new());
                let create_change = |difference| Change {
                    index: 7,
                    difference,
                };
                // The first change allocates the cells, even for a mass of 0.
                masses.values.add(create_change(1));
                masses.values.add(create_change(mass as i64 - 1));
                masses.set_slack(7, Slack::MAX);
                let messages = Changes {
                    indexes: &[7],
                    differences: &[difference],
                    later_indexes: &[],
                };
                masses.add_within_slack(messages, &mut exceeding);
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
