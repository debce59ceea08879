//! Refusing ids that a spreadsheet or a floating-point type has rounded, which merges distinct accounts.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use gyre_model::AccountId;

use super::columns::IdRow;

/// The significant digits that a spreadsheet keeps of a number.
const SPREADSHEET_DIGIT_COUNT: u32 = 15;
/// An id with this many trailing zero bits was constructed, as 2^63 is, and not rounded.
const CONSTRUCTED_ZERO_BITS: u32 = 32;

/// A way to lose the last digits of long ids.
struct Rounding {
    /// The smallest id that can lose a digit.
    min_id: AccountId,
    /// Returns the number of zeros in place of the digits that a long id would lose, if all are zeros.
    count_zeros: fn(AccountId) -> Option<u32>,
    /// The evidence of rounding that refuses a file whose first block has no other long id.
    min_zero_count_at_start: u32,
    /// The same for one column of any block. A large file has many, so chance must be rarer.
    min_zero_count_in_column: u32,
    description: &'static str,
}

const ROUNDINGS: [Rounding; 2] = [
    Rounding {
        min_id: 10_u64.pow(SPREADSHEET_DIGIT_COUNT),
        count_zeros: |id| {
            let digit_count = id.ilog10() + 1 - SPREADSHEET_DIGIT_COUNT;
            (id.is_multiple_of(10_u64.pow(digit_count))).then_some(digit_count)
        },
        min_zero_count_at_start: 3,
        min_zero_count_in_column: 12,
        description: "after 15 digits, as if a spreadsheet",
    },
    Rounding {
        min_id: 1 << f64::MANTISSA_DIGITS,
        count_zeros: |id| {
            let bit_count = id.ilog2() + 1 - f64::MANTISSA_DIGITS;
            match id.trailing_zeros() {
                CONSTRUCTED_ZERO_BITS.. => Some(0),
                zero_count => (zero_count >= bit_count).then_some(bit_count),
            }
        },
        min_zero_count_at_start: 16,
        min_zero_count_in_column: 40,
        description: "after 53 bits, as if a floating-point type",
    },
];

/// Fails if the `rows` of the block at `block_index` seem to have rounded ids.
pub(super) fn check_rounding<const N: usize>(
    file_name: &str,
    block_index: u64,
    rows: &[IdRow<N>],
) -> Result<()> {
    for rounding in &ROUNDINGS {
        let search_column = |column| {
            let ids = rows.iter().map(|row| row.ids[column]);
            rounding.find_rounded_id(ids, rounding.min_zero_count_in_column)
        };
        let mut rounded_id = (0..N).find_map(search_column);
        if block_index == 0 {
            let ids = rows.iter().flat_map(|row| row.ids);
            rounded_id =
                (rounding.find_rounded_id(ids, rounding.min_zero_count_at_start)).or(rounded_id);
        }
        if let Some(id) = rounded_id {
            bail!(
                "{file_name}: the long ids, such as {id}, end in zeros {} had rounded them; export the \
                 original ids as text, or pass --accept-round-ids if they are exact",
                rounding.description
            );
        }
    }
    Ok(())
}

impl Rounding {
    /// Returns one of `ids` if all that exceed the precision end in zeros there, at least
    /// `min_zero_count` in total. For random ids, that has a probability of radix^-`min_zero_count`.
    fn find_rounded_id(
        &self,
        ids: impl Iterator<Item = AccountId>,
        min_zero_count: u32,
    ) -> Option<AccountId> {
        let zero_counts: BTreeMap<_, _> = ids
            .filter(|&id| id >= self.min_id)
            .map(|id| Some((id, (self.count_zeros)(id)?)))
            .collect::<Option<_>>()?;
        let has_evidence = zero_counts.values().sum::<u32>() >= min_zero_count;
        zero_counts.into_keys().next().filter(|_| has_evidence)
    }
}
