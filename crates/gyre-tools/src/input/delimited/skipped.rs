//! The check of every line that yields no edge: it must not hide one, or change what the rows mean.

use super::fields::{Row, RowError, Separator, Syntax, parse_id, split_rows};
use super::layout::Layout;
use super::preamble::split_names;
use crate::input::columns::Schema;
use crate::input::row_marks::RowMark;

/// A byte order mark that was read as Latin-1 and saved as UTF-8.
const REENCODED_BYTE_ORDER_MARK: &str = "\u{ef}\u{bb}\u{bf}";

const COMMENT_OR_ROW: &str = "the line may be a comment or a row; pass --comments true to skip such \
                              lines, or --comments false to load them";

/// Refuses a skipped `row` with control characters. It may be the compressed or binary form of rows.
pub(super) fn check_text(row: Row) -> Result<(), RowError> {
    let is_control = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    if row.text.iter().any(is_control) && !row.is_blank() {
        return Err(row.reject(
            "the file is binary, or UTF-16 without a byte order mark; export it as Parquet or as \
             text, which may be compressed with gzip or zstd",
        ));
    }
    Ok(())
}

impl<const N: usize> Layout<N> {
    /// Refuses the skipped `row` of a file in which no data row was found, if it could be one.
    pub fn check_row_of_empty_table(&self, row: Row) -> Result<(), RowError> {
        check_text(row)?;
        let is_settled =
            self.declarations.row_count.is_some() || row.is_comment && self.args.comments.is_some();
        let has_ids = |separator| count_ids(separator, row) >= N;
        match !is_settled && Separator::ALL.into_iter().any(has_ids) {
            true => Err(reject_skipped_row(row)),
            false => Ok(()),
        }
    }

    /// Refuses a comment or a title that also reads as data, as `#rust,3,4` can.
    ///
    /// A marker or a word in an id column shows that a line is no row. In another column it does not,
    /// so there a comment `is_among_rows` must not have enough integers for an edge in any fields.
    pub fn check_skipped_row(&self, row: Row, is_among_rows: bool) -> Result<(), RowError> {
        check_text(row)?;
        self.check_quoted_lines(row, 0)?;
        if row.has_line_break || row.is_comment && self.args.comments.is_some() {
            return Ok(());
        }
        let fields = Vec::from_iter(self.separator.split_fields(row.text));
        let is_row = match (row.is_comment, is_among_rows && !self.indexes.contains(&0)) {
            (true, true) => count_ids(self.separator, row) >= N,
            (true, false) => self.parse_ids(&fields).is_ok(),
            (false, _) => {
                let text = row.text.strip_prefix(REENCODED_BYTE_ORDER_MARK.as_bytes());
                self.has_ids(text.map_or(row, |text| Row { text, ..row }))
            }
        };
        if is_row {
            return Err(reject_skipped_row(row));
        }
        let is_one_id = |comment: &[u8]| parse_id(comment.trim_ascii()).is_some();
        if N > 1
            && !self.has_header
            && self.declarations.format.is_none()
            && self.separator == Separator::Whitespace
            && row.text.starts_with(b"#")
            && row.get_comment().is_some_and(is_one_id)
        {
            return Err(row.reject(
                "the line may be a comment, or the source of the next rows as in the LGL format; convert \
                 the file to an edge list, or pass --comments true to skip such lines",
            ));
        }
        Ok(())
    }

    /// Returns whether `line` has an id in each id column.
    fn has_ids(&self, line: Row) -> bool {
        let find_id = |index| {
            self.separator
                .split_fields(line.text)
                .nth(index)
                .and_then(parse_id)
        };
        self.indexes.iter().all(|&index| find_id(index).is_some())
    }

    pub fn check_column_order(&self, row: Row) -> Result<(), RowError> {
        let may_be_prose = self.separator.matches(b' ');
        let names = split_names(
            self.separator,
            row.get_comment().map_or(row.text, <[u8]>::trim_ascii),
        );
        if self.columns.are_reversed_in(row.text, self.indexes)
            || !may_be_prose && self.columns.are_elsewhere_in(&names, self.indexes)
        {
            let cause = "this line may be a header with another order of columns";
            return Err(row.reject(self.columns.suggest_options(cause)));
        }
        Ok(())
    }

    /// Refuses a title or a comment above a table without a header, if it lists names that would be
    /// refused as the header, would select other columns, or include a deletion mark.
    pub fn check_unused_header(&self, row: Row) -> Result<(), RowError> {
        let text = row.get_comment().unwrap_or(row.text).trim_ascii();
        let field_count = self.schema.could_hold_ids.len();
        for separator in Separator::ALL {
            let mut names = split_names(separator, text);
            while names.pop_if(|name| name.is_empty()).is_some() {}
            let is_id_name = |name: &String| self.columns.is_id_name(name);
            let Some(first_names) = names.get(..2) else {
                continue;
            };
            let has_any = |bytes: &[u8]| {
                (separator.split_fields(text))
                    .any(|field| field.trim_ascii().iter().any(|it| bytes.contains(it)))
            };
            // Spaces also separate the words of prose, and those of one name.
            let is_header = if separator.matches(b' ') {
                let is_id = |name: &String| is_id_name(name) && name.ends_with("id");
                names.len() <= field_count
                    && (names.iter().all(is_id_name) || first_names.iter().all(is_id))
            } else {
                first_names.iter().all(is_id_name) || names.iter().any(is_id_name) && !has_any(b" ")
            };
            if !is_header || has_any(b":<>") {
                continue;
            } else if (names.iter().take(field_count))
                .any(|name| RowMark::from_name(name).is_some())
            {
                return Err(row.reject(
                    "this line may be a header with a column that marks rows as deleted; give it the rows' \
                     separator and number of fields and no comment marker, or delete it",
                ));
            }
            names.resize(names.len().max(field_count), String::new());
            let schema = Schema {
                names,
                ..self.schema.clone()
            };
            if self.columns.select_indexes(&schema) != Ok(self.indexes) {
                let cause = "this line may be a header, by whose names the ids may be elsewhere";
                return Err(row.reject(self.columns.suggest_options(cause)));
            }
        }
        Ok(())
    }

    /// Refuses a `row` of which more than `max_row_count` lines have ids by themselves. Two stray
    /// quotes in an unused column join all lines between them.
    pub fn check_quoted_lines(&self, row: Row, max_row_count: usize) -> Result<(), RowError> {
        if !row.has_line_break || self.args.quoted_newlines.is_some() {
            return Ok(());
        }
        match split_rows(row.text, Syntax::LINES).filter(|&line| self.has_ids(line)).count() {
            row_count if row_count > max_row_count => Err(row.reject(format!(
                "quotes join several lines here, of which {row_count} are valid rows by themselves; \
                 pass --quoted-newlines false if each line is a row, or true if they are one field"
            ))),
            _ => Ok(()),
        }
    }
}

fn count_ids(separator: Separator, row: Row) -> usize {
    separator
        .split_fields(row.text)
        .filter_map(parse_id)
        .count()
}

fn reject_skipped_row(row: Row) -> RowError {
    row.reject(match row.is_comment {
        true => COMMENT_OR_ROW,
        false => "the line may be a title or a row; delete it, or move it below the header",
    })
}
