//! Rows of integers that describe a table: column numbers or counts above it, and sums below it.

use gyre_model::AccountId;

use super::columns::IdRow;

/// From this count on, the agreement of a value with the number of rows is unlikely to be chance.
const MIN_DISTINCTIVE_ROW_COUNT: u64 = 100;

/// The remedy for a first row with two readings.
pub(super) const HEADER_REMEDY: &str =
    "pass --header true to skip it, or --header false to load it";

/// Returns whether `values` are 0, 1 and so on, as pandas names the columns of an array.
pub(super) fn is_numbering(values: &[u64]) -> bool {
    values.len() > 1 && values.iter().copied().eq(0..values.len() as u64)
}

/// The values of a first row that has the form of `VERTICES ROWS` or `VERTICES VERTICES ROWS`.
#[derive(Clone, Copy)]
pub(super) struct CountLine {
    vertex_count: u64,
    row_count: u64,
}

impl CountLine {
    pub fn new(values: &[u64]) -> Option<Self> {
        let ([vertex_count, row_count] | [vertex_count, _, row_count]) = *values else {
            return None;
        };
        let max_edge_count = vertex_count.saturating_mul(vertex_count);
        (2..=max_edge_count).contains(&row_count).then_some(Self {
            vertex_count,
            row_count,
        })
    }

    /// Returns whether the line, the first of the rows with `totals`, counts the others.
    pub fn describes<const N: usize>(self, totals: &RowTotals<N>) -> bool {
        Some(self.row_count) == totals.row_count.checked_sub(1)
            && (self.row_count >= MIN_DISTINCTIVE_ROW_COUNT || totals.max_id <= self.vertex_count)
    }
}

pub(super) fn is_total_label(field: &[u8]) -> bool {
    (["total", "totals", "grand total", "sum"].iter())
        .any(|label| field.eq_ignore_ascii_case(label.as_bytes()))
}

/// What consecutive rows add up to.
#[derive(Default)]
pub(super) struct RowTotals<const N: usize> {
    pub row_count: u64,
    /// The largest id, apart from those of the file's first row.
    max_id: AccountId,
    id_sum: u64,
    last_row: Option<IdRow<N>>,
}

impl<const N: usize> RowTotals<N> {
    pub fn new(rows: &[IdRow<N>], is_first_block: bool) -> Self {
        let (mut max_id, mut id_sum) = (0, 0_u64);
        for (index, row) in rows.iter().enumerate() {
            for id in row.ids {
                id_sum = id_sum.wrapping_add(id);
                if index > 0 || !is_first_block {
                    max_id = max_id.max(id);
                }
            }
        }
        Self {
            row_count: rows.len() as u64,
            max_id,
            id_sum,
            last_row: rows.last().copied(),
        }
    }

    pub fn append(&mut self, next: Self) {
        self.row_count += next.row_count;
        self.max_id = self.max_id.max(next.max_id);
        self.id_sum = self.id_sum.wrapping_add(next.id_sum);
        self.last_row = next.last_row.or(self.last_row);
    }

    /// Returns whether the last row has the label of a total, and the sums of the other rows' ids.
    pub fn ends_with_sums(&self) -> bool {
        self.last_row.is_some_and(|row| {
            let last_sum = row.ids.into_iter().fold(0, u64::wrapping_add);
            row.has_total_label && self.id_sum.wrapping_sub(last_sum) == last_sum
        })
    }
}
