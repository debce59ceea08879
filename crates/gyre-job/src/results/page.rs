//! The limits in bytes of a worker's reply.

use gyre_dataflow::{QueryError, codec};
use serde::Serialize;

/// The most encoded bytes of the rows in one page, unless it has a single row.
pub(super) const MAX_PAGE_BYTES: usize = 4 << 20;

/// The most encoded bytes of a row that can be read.
const MAX_ROW_BYTES: usize = 64 << 20;

/// Returns the first of `rows`, and as many more as fit in `max_count` and `max_bytes`. The flag is
/// whether any are left.
pub(super) fn take_page<Row: Serialize>(
    rows: impl Iterator<Item = Row>,
    max_count: usize,
    max_bytes: usize,
) -> Result<(Vec<Row>, bool), QueryError> {
    let (mut page, mut byte_count) = (Vec::new(), 0);
    for row in rows {
        if page.len() == max_count {
            return Ok((page, true));
        }
        byte_count += codec::measure_encoding(&row);
        if byte_count > max_bytes && !page.is_empty() {
            return Ok((page, true));
        }
        if byte_count > MAX_ROW_BYTES {
            return Err(QueryError::Invalid(format!(
                "a row has {byte_count} encoded bytes, and a readable one has at most {MAX_ROW_BYTES}"
            )));
        }
        page.push(row);
    }
    Ok((page, false))
}
