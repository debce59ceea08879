//! Reading the ids of a table's rows, once its layout is known.

use gyre_model::AccountId;

use super::columns::Columns;
use super::declaration::Declaration;
use super::edge_type::DirectionReader;
use super::fields::{
    Row, RowError, Separator, describe_invalid_id, is_formatted_number, is_numeric, parse_id,
    split_rows,
};

/// Where the `N` ids of each row are.
pub(super) struct ColumnLayout<const N: usize> {
    pub columns: Columns<N>,
    pub separator: Separator,
    pub indexes: [usize; N],
    /// Whether a row may be one id alone, so that a comma or a space may be part of a number.
    pub may_have_one_column: bool,
    /// The value of `--quoted-newlines`.
    pub quoted_newlines: Option<bool>,
    pub declaration: Declaration,
    /// Absent if indexes in options or the format define the columns.
    pub shape: Option<Shape>,
    pub direction_reader: Option<DirectionReader>,
    /// The position of the first data row in the first block.
    pub data_offset: usize,
    /// The positions of the rows that were taken for titles or for headers with unknown names.
    pub skipped_offsets: Vec<usize>,
}

/// The fields of the header and the first row, from which the columns were inferred.
pub(super) struct Shape {
    field_count: usize,
    /// For each field of the first row, whether it is an integer that no header explains.
    is_unnamed_integer: Vec<bool>,
    /// Whether a column after the first ones may hold numbers, which pass for ids if they shift.
    may_have_other_numbers: bool,
}

impl<const N: usize> ColumnLayout<N> {
    pub fn expect_shape(&mut self, header_count: usize, sample: &[Vec<&[u8]>]) {
        let first_row = &sample[0];
        let fields = first_row.iter().enumerate();
        self.shape = Some(Shape {
            field_count: header_count.max(first_row.len()),
            is_unnamed_integer: fields
                .map(|(index, field)| index >= header_count && parse_id(field).is_some())
                .collect(),
            may_have_other_numbers: header_count > first_row.len()
                || sample
                    .iter()
                    .flat_map(|row| row.iter().skip(N))
                    .any(|field| is_numeric(field)),
        });
    }

    /// Returns the rows of a block's `text` that must hold ids.
    pub fn split_data_rows<'a>(
        &self,
        text: &'a [u8],
        is_first_block: bool,
    ) -> impl Iterator<Item = Row<'a>> {
        let data_offset = if is_first_block { self.data_offset } else { 0 };
        split_rows(text, self.quoted_newlines != Some(false))
            .skip_while(move |row| row.offset < data_offset)
            .filter(|&row| row.has_content() || self.may_hide_ids(row))
    }

    /// Returns whether a comment may be a row that starts with text such as `#rust`, or several rows.
    pub fn may_hide_ids(&self, row: Row) -> bool {
        self.parse_fields(self.separator, row).is_ok() || self.check_quoted_lines(row, 0).is_err()
    }

    /// Returns whether `row` stands for both directions, and refuses it if that is uncertain.
    pub fn is_undirected(&self, row: Row) -> Result<bool, RowError> {
        let is_symmetric = self.declaration.is_symmetric;
        match &self.direction_reader {
            Some(reader) if !is_symmetric && row.text.iter().any(u8::is_ascii_alphabetic) => {
                reader.is_undirected(self.parse_ids(row)?.0, row)
            }
            _ => Ok(is_symmetric),
        }
    }

    /// Returns the ids of a data row.
    pub fn parse_row(&self, row: Row) -> Result<[AccountId; N], RowError> {
        self.check_formatted_number(row)?;
        self.check_quoted_lines(row, 1)?;
        if row.get_comment().is_some() {
            return Err(row.reject(
                "the line may be a comment or a row; delete it, or the # or % at its start",
            ));
        }
        let (separator, ids) = self.parse_ids(row)?;
        if let Some(shape) = &self.shape {
            self.check_shape(shape, separator, row)?;
        }
        if let Some(size) = self.declaration.matrix_size
            && ids
                .iter()
                .zip(size.dimensions)
                .any(|(&id, max_id)| id > max_id)
        {
            return Err(row.reject(format!(
                "entry {ids:?} lies outside the dimensions {:?}; correct the size line",
                size.dimensions
            )));
        }
        Ok(ids)
    }

    /// Refuses a row such as `1,234`, which may be one number.
    pub fn check_formatted_number(&self, row: Row) -> Result<(), RowError> {
        let text = row.text.trim_ascii();
        if self.may_have_one_column && is_formatted_number(text) {
            return Err(row.reject(describe_invalid_id(self.columns.0[0].name, text)));
        }
        Ok(())
    }

    /// Refuses a `row` of which more than `max_row_count` lines are valid rows by themselves. Two
    /// stray quotes in an unused column join all lines between them.
    pub fn check_quoted_lines(&self, row: Row, max_row_count: usize) -> Result<(), RowError> {
        if !row.has_line_break || self.quoted_newlines.is_some() {
            return Ok(());
        }
        let lines = split_rows(row.text, false);
        match lines.filter(|&line| self.parse_ids(line).is_ok()).count() {
            row_count if row_count > max_row_count => Err(row.reject(format!(
                "quotes join several lines here, of which {row_count} are valid rows by themselves; \
                 pass --quoted-newlines false if each line is a row, or true if they are one field"
            ))),
            _ => Ok(()),
        }
    }

    /// Refuses a `row` whose number of fields casts doubt on the inferred columns.
    fn check_shape(&self, shape: &Shape, separator: Separator, row: Row) -> Result<(), RowError> {
        let (field_count, expected_count) =
            (separator.split_fields(row.text).count(), shape.field_count);
        if field_count == expected_count {
            return Ok(());
        }
        if separator == Separator::Whitespace
            && field_count < expected_count
            && shape.may_have_other_numbers
            && self.indexes.iter().all(|&index| index < N)
            && (row.text.split(|&byte| separator.matches(byte)).take(N)).any(<[u8]>::is_empty)
        {
            return Err(row.reject(format!(
                "the row has {field_count} fields instead of {expected_count}, and its spaces may stand for \
                 a missing id; fill in the missing field, or delete the row"
            )));
        }
        let surplus_field = separator.split_fields(row.text).nth(expected_count);
        // Whitespace cannot delimit an empty field.
        let may_be_shifted = separator == Separator::Whitespace
            || surplus_field.is_some_and(|field| !field.is_empty());
        let doubt = if may_be_shifted && self.indexes.iter().any(|&index| index >= N) {
            "so its ids may be in other columns"
        } else if self.columns.are_selected() {
            return Ok(());
        } else if surplus_field.and_then(parse_id).is_some()
            || shape.is_unnamed_integer.get(field_count) == Some(&true)
        {
            match N {
                1 => "so it may list several seeds, which need a row each",
                _ => "as in an adjacency list, which must be converted to one edge per row",
            }
        } else {
            return Ok(());
        };
        let cause =
            format!("the row has {field_count} fields instead of {expected_count}, {doubt}");
        let remedy = if self.columns.are_selected() {
            ", by index"
        } else {
            ""
        };
        Err(row.reject(self.columns.describe_ambiguity(cause) + remedy))
    }

    /// Returns the separator and the ids. A row that lacks the file's separator may use another.
    fn parse_ids(&self, row: Row) -> Result<(Separator, [AccountId; N]), RowError> {
        let (position, field) = match self.parse_fields(self.separator, row) {
            Ok(ids) => return Ok((self.separator, ids)),
            Err(invalid_field) => invalid_field,
        };
        let text = row.text.trim_ascii();
        let parse_with = |separator| Some((separator, self.parse_fields(separator, row).ok()?));
        if !text.iter().any(|&byte| self.separator.matches(byte))
            && let Some(parsed_row) = Separator::ALL.into_iter().find_map(parse_with)
        {
            return Ok(parsed_row);
        }
        let name = self.columns.0[position].name;
        Err(row.reject(match field {
            Some(field) => describe_invalid_id(name, field),
            None => format!(
                "the row has no column {} for {name}",
                self.indexes[position] + 1
            ),
        }))
    }

    /// Returns the ids, or the first column that has none and its field.
    pub fn parse_fields<'a>(
        &self,
        separator: Separator,
        row: Row<'a>,
    ) -> Result<[AccountId; N], (usize, Option<&'a [u8]>)> {
        let mut fields = [None; N];
        let field_count = self.indexes.iter().max().map_or(0, |index| index + 1);
        for (index, field) in separator
            .split_fields(row.text)
            .take(field_count)
            .enumerate()
        {
            if let Some(column) = self.indexes.iter().position(|&selected| selected == index) {
                fields[column] = Some(field);
            }
        }
        let mut ids = [0; N];
        for (column, field) in fields.into_iter().enumerate() {
            ids[column] = field.and_then(parse_id).ok_or((column, field))?;
        }
        Ok(ids)
    }
}
