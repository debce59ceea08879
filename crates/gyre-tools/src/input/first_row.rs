//! A first row of integers that may be no data: pandas' column numbers, or the counts of a graph.

use gyre_model::AccountId;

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

    /// Returns whether the line counts the `row_count` other rows, whose ids are at most `max_id`.
    pub fn describes(self, row_count: u64, max_id: AccountId) -> bool {
        self.row_count == row_count
            && (row_count >= MIN_DISTINCTIVE_ROW_COUNT || max_id <= self.vertex_count)
    }
}
