//! Rows in which spaces or commas may lie within a value, and so shift the columns.

use std::ops::Range;

use super::fields::{Row, RowError, Separator, has_grouped_digits};

/// Refuses `row` if its wider separators divide it into numbers with grouped digits, as in
/// `1,234, 5,678` and `1 234  5 678`.
pub(super) fn check_digit_groups(separator: Separator, row: Row) -> Result<(), RowError> {
    let text = String::from_utf8_lossy(row.text.trim_ascii());
    let wide_separator = match separator {
        Separator::Byte(b',') => ", ",
        Separator::Whitespace | Separator::Byte(b' ') => "  ",
        Separator::Byte(_) => return Ok(()),
    };
    let is_grouped = |value: &str| {
        value.trim().bytes().any(|byte| separator.matches(byte))
            && has_grouped_digits(value.trim().as_bytes())
    };
    if text.contains(wide_separator) && text.split(wide_separator).any(is_grouped) {
        return Err(row.reject(
            "the separators differ in width, so the narrow ones may be digit grouping; export the \
             ids without it, or add a header with a name for each column",
        ));
    }
    Ok(())
}

/// Returns the characters that `field`, a part of `row`, occupies on its line.
pub(super) fn locate_field(row: &[u8], field: &[u8]) -> Range<usize> {
    let offset = field.as_ptr().addr() - row.as_ptr().addr();
    let start = String::from_utf8_lossy(&row[..offset]).chars().count();
    start..start + field.len()
}

/// Returns whether `field` of `row` may have come from another column than the one at `expected`:
/// it is aligned with neither end, and a single space may have split a value into two fields.
pub(super) fn may_be_shifted(row: &[u8], field: &[u8], expected: &Range<usize>) -> bool {
    let actual = locate_field(row, field);
    let is_single_space = |bytes: &[u8]| bytes[1] == b' ' && bytes[0] != b' ' && bytes[2] != b' ';
    actual.start != expected.start
        && actual.end != expected.end
        && row.windows(3).any(is_single_space)
}
