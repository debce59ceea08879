//! The lines before the data, and the first data row, which fixes the separator.

use super::declaration::Declarations;
use super::fields::{
    Row, RowError, Separator, Syntax, is_number, parse_id, parse_integers, split_rows,
};
use super::skipped::check_text;
use crate::input::columns::{Columns, normalize_name};
use crate::input::summary_rows::is_numbering;
use crate::input::{EdgeListArgs, quote_excerpt};

/// Ten titles and a header.
const MAX_TITLE_COUNT: usize = 11;

#[derive(Default)]
pub(super) struct Preamble<'a> {
    pub declarations: Declarations,
    /// The titles and the header.
    pub titles: Vec<Row<'a>>,
    /// The position of the title that has integers for names.
    pub numbered_header_offset: Option<usize>,
    /// The first data row and its separator.
    pub first_row: Option<(Row<'a>, Separator)>,
}

impl<'a> Preamble<'a> {
    /// Reads `text`, the start of a file, up to the first data row.
    pub fn parse<const N: usize>(
        text: &'a [u8],
        columns: &Columns<N>,
        args: &EdgeListArgs,
    ) -> Result<Self, RowError> {
        let mut preamble = Self::default();
        // A row such as `Export 2024` is a title only above a header. Otherwise it is invalid data.
        let mut first_numeric_row = None;
        for row in split_rows(text, Syntax::new(args)) {
            if row.get_comment().is_some() {
                preamble.declarations.add_comment(row)?;
            }
            if row.is_comment || row.is_blank() || is_underline(row) {
                continue;
            } else if preamble.declarations.lacks_size_line() {
                preamble.declarations.add_size_line(row)?;
                continue;
            }
            let header = preamble.titles.last();
            if let Some(separator) =
                header.and_then(|&header| find_common_separator(header, row, columns))
            {
                preamble.first_row = Some((row, separator));
                return Ok(preamble);
            }
            check_file_format(row)?;
            let (separator, number_count) = find_separator(row, columns);
            let mut is_data = number_count > 0 || has_only_numbers(row);
            let count_fields = |row: &Row| separator.split_fields(row.text).count();
            let is_first_line = preamble.declarations.row_count.is_none()
                && first_numeric_row.is_none()
                && (preamble.titles.iter()).all(|title| count_fields(title) != count_fields(&row));
            if is_data && is_first_line && N > 1 && args.header == Some(true) {
                // The option applies to all parts, so the line must also prove that it is no edge.
                let values = parse_integers(
                    separator
                        .split_fields(row.text)
                        .skip_while(|it| it.is_empty()),
                );
                if !is_numbering(&values) {
                    let reason = "--header true expects column numbers from 0, or a size line that ends with the number of rows";
                    let &row_count = values.last().ok_or_else(|| row.reject(reason))?;
                    preamble.declarations.add_row_count(row, row_count)?;
                    continue;
                }
                (preamble.numbered_header_offset, is_data) = (Some(row.offset), false);
            } else if is_data && args.header != Some(false) && is_numbered_header(text, row) {
                (preamble.numbered_header_offset, is_data) = (Some(row.offset), false);
            }
            if is_data {
                first_numeric_row.get_or_insert((row, separator));
            }
            preamble.titles.push(row);
            if is_data && number_count == N || preamble.titles.len() > MAX_TITLE_COUNT {
                break;
            }
        }
        preamble.first_row = first_numeric_row;
        match preamble.first_row {
            Some((row, _)) => preamble.titles.retain(|title| title.offset < row.offset),
            None if preamble.titles.len() > MAX_TITLE_COUNT => {
                return Err(preamble.reject_titles(columns));
            }
            None => {}
        }
        Ok(preamble)
    }

    /// Refuses a file without a data row, unless it is empty or ends with a header. With
    /// selected columns, that may have any names.
    pub fn check_empty_table<const N: usize>(&self, columns: &Columns<N>) -> Result<(), RowError> {
        if self.declarations.lacks_size_line() {
            let reason = "expected the Matrix Market size line, got the end of the file".into();
            return Err(RowError { offset: 0, reason });
        }
        let is_header = |row: &Row| {
            (Separator::ALL.iter())
                .any(|&separator| columns.are_named_in(&split_names(separator, row.text)))
        };
        let has_selected_columns = |row: &Row| {
            let indexes = columns.get_default_indexes(&[]);
            let has_columns = |separator: Separator| {
                let field_count = separator.split_fields(row.text).count();
                indexes.iter().all(|&index| index < field_count)
            };
            columns.0.iter().all(|column| column.has_selector())
                && str::from_utf8(row.text).is_ok()
                && Separator::ALL.into_iter().any(has_columns)
        };
        match self.titles.last().is_none_or(is_header)
            || matches!(&self.titles[..], [row] if has_selected_columns(row))
        {
            true => Ok(()),
            false => Err(self.reject_titles(columns)),
        }
    }

    fn reject_titles<const N: usize>(&self, columns: &Columns<N>) -> RowError {
        if let Err(error) = self.titles.iter().try_for_each(|&row| check_text(row)) {
            return error;
        }
        let row = self.titles[1.min(self.titles.len() - 1)];
        row.reject(columns.suggest_options(&format!(
            "no row of ids was found: expected unsigned integers, separated by spaces, tabs, commas, \
             semicolons or |, got {}",
            quote_excerpt(row.text)
        )))
    }
}

/// Returns the column names in `text`, or none for prose such as `Edges from 2020 to 2024`.
pub(super) fn split_names(separator: Separator, text: &[u8]) -> Vec<String> {
    if separator == Separator::Whitespace && separator.split_fields(text).any(is_number) {
        return Vec::new();
    }
    separator.split_fields(text).map(normalize_name).collect()
}

/// Returns the separator with which `header` names `columns` and has as many fields as the data `row`.
fn find_common_separator<const N: usize>(
    header: Row,
    row: Row,
    columns: &Columns<N>,
) -> Option<Separator> {
    let count_fields = |separator: Separator| separator.split_fields(row.text).count();
    let is_common = |&separator: &Separator| {
        let names = split_names(separator, header.text);
        let is_second_header = !separator.split_fields(row.text).any(is_number)
            && columns.are_named_in(&split_names(separator, row.text));
        columns.are_named_in(&names) && names.len() == count_fields(separator) && !is_second_header
    };
    (Separator::ALL.into_iter().filter(is_common))
        .min_by_key(|&separator| count_fields(separator) == 1)
}

/// Returns the separator that puts most numbers in the default columns of `row`, and their count.
/// Longer numbers win, so that `1,234` is refused instead of being cut into smaller ids.
fn find_separator<const N: usize>(row: Row, columns: &Columns<N>) -> (Separator, usize) {
    let measure_numbers = |separator: Separator| {
        let fields = Vec::from_iter(separator.split_fields(row.text));
        let numbers = (columns.get_default_indexes(&[]))
            .map(|index| fields.get(index).filter(|field| is_number(field)));
        // A title may have a number among its words.
        if separator == Separator::Whitespace && fields.len() > N && numbers[0].is_none() {
            return (0, 0);
        }
        let lengths = numbers.iter().flatten().map(|number| number.len());
        // With `--seed-column 1`, `5,100` is two columns.
        let is_preferred = fields.len() > 1 || !columns.0[0].has_selector();
        (
            lengths.clone().count(),
            usize::from(is_preferred) * lengths.sum::<usize>(),
        )
    };
    let separators = Separator::ALL.into_iter().rev();
    let separator = (separators.max_by_key(|&separator| measure_numbers(separator)))
        .expect("Separator::ALL is not empty");
    (separator, measure_numbers(separator).0)
}

/// Returns whether `row` has digits, but neither a letter nor a date, as `1->2` does.
fn has_only_numbers(row: Row) -> bool {
    let text = String::from_utf8_lossy(row.text);
    let is_date = (['-', '/', '.'].into_iter()).any(|mark| text.matches(mark).count() >= 2);
    text.contains(char::is_numeric) && !text.contains(char::is_alphabetic) && !is_date
}

/// A single dash may stand for a missing value, so an underline has a longer run.
fn is_underline(row: Row) -> bool {
    row.text.iter().all(|byte| b"-=+|,; \t".contains(byte))
        && (row.text.windows(2)).any(|pair| matches!(pair, b"--" | b"=="))
}

/// Returns whether `row` of `text` is `,0,1`, which pandas writes above an index and unnamed columns.
fn is_numbered_header(text: &[u8], row: Row) -> bool {
    let [byte @ (b',' | b';' | b'|' | b'\t'), names @ ..] = row.text else {
        return false;
    };
    let mut rows = split_rows(&text[row.offset..], Syntax::LINES).filter(|row| row.has_content());
    (Separator::Byte(*byte).split_fields(names).zip(0..))
        .all(|(name, number)| parse_id(name) == Some(number))
        && rows.nth(1).is_none_or(|next_row| next_row.text[0] != *byte)
}

/// Refuses a file in which `row` is the mark of a format that is not a table.
fn check_file_format(row: Row) -> Result<(), RowError> {
    let text = row.text.trim_ascii().to_ascii_lowercase();
    match text[..] {
        [b'{' | b'['] | [b'{' | b'[', b'{' | b'[' | b'"' | b' ', ..] => Err(row
            .reject("the file is JSON; convert it to CSV, or use `gyre send` if it holds events")),
        _ if text.starts_with(b"*vertices") => Err(row.reject(
            "this is a Pajek file, which also lists vertices; keep only the rows after *Arcs, or \
             those after *Edges with --undirected",
        )),
        _ => Ok(()),
    }
}
