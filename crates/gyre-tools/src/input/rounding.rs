//! Refusing ids that a spreadsheet has rounded, which merges distinct accounts.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use gyre_model::AccountId;

use super::columns::IdRow;

/// The significant digits that a spreadsheet keeps of a number.
const SPREADSHEET_DIGIT_COUNT: u32 = 15;
/// The evidence of rounding that refuses a file whose first block has no other long id.
const MIN_ZERO_COUNT_AT_START: u32 = 3;
/// The same for one column of any block. A large file has many, so chance must be rarer.
const MIN_ZERO_COUNT_IN_COLUMN: u32 = 12;

/// Fails if the `rows` of the block at `block_index` seem to have rounded ids.
pub(super) fn check_rounding<const N: usize>(
    file_name: &str,
    block_index: u64,
    rows: &[IdRow<N>],
) -> Result<()> {
    let search_column = |column| {
        find_rounded_id(
            rows.iter().map(|row| row.ids[column]),
            MIN_ZERO_COUNT_IN_COLUMN,
        )
    };
    let mut rounded_id = (0..N).find_map(search_column);
    if block_index == 0 {
        let ids = rows.iter().flat_map(|row| row.ids);
        rounded_id = find_rounded_id(ids, MIN_ZERO_COUNT_AT_START).or(rounded_id);
    }
    if let Some(id) = rounded_id {
        bail!(
            "{file_name}: the long ids, such as {id}, end in zeros after 15 digits, as if a spreadsheet \
             had rounded them; export the original ids as text, or pass --accept-round-ids if they are exact"
        );
    }
    Ok(())
}

/// Returns one of `ids` if all that exceed a spreadsheet's precision end in zeros there, at least
/// `min_zero_count` in total. For random ids, that has a probability of 10^-`min_zero_count`.
fn find_rounded_id(ids: impl Iterator<Item = AccountId>, min_zero_count: u32) -> Option<AccountId> {
    let count_excess_digits =
        |id: AccountId| (id.ilog10() + 1).saturating_sub(SPREADSHEET_DIGIT_COUNT);
    let is_rounded = |id: &AccountId| id.is_multiple_of(10_u64.pow(count_excess_digits(*id)));
    let long_ids: BTreeSet<_> = ids
        .filter(|&id| id >= 10_u64.pow(SPREADSHEET_DIGIT_COUNT))
        .map(|id| Some(id).filter(is_rounded))
        .collect::<Option<_>>()?;
    let zero_count: u32 = long_ids.iter().map(|&id| count_excess_digits(id)).sum();
    long_ids
        .first()
        .copied()
        .filter(|_| zero_count >= min_zero_count)
}
