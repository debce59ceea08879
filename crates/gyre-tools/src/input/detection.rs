//! Detecting a table's layout from its first rows.

use super::columns::{Column, Columns, split_headers};
use super::declaration::Declaration;
use super::edge_type::{DirectionReader, TYPE_HEADERS};
use super::fields::{
    Row, RowError, Separator, describe_invalid_id, is_grouped_integer, is_numeric, parse_id,
    split_rows, starts_with_id_pair,
};
use super::layout::ColumnLayout;

/// The number of title and header rows after which a file is taken to hold no ids.
pub(super) const MAX_PREAMBLE_ROWS: usize = 10;

/// The number of data rows that are examined in a file without a header.
const SAMPLE_ROW_COUNT: usize = 1000;

/// The rows before the data.
#[derive(Default)]
struct Preamble<'a> {
    /// The last row that names all columns, and its separator.
    header: Option<(Row<'a>, Separator)>,
    /// Titles, and a header with unknown names.
    other_rows: Vec<Row<'a>>,
    comments: Vec<Row<'a>>,
}

/// Returns whether `row` of `text` is `,0,1`, which pandas writes above an index and unnamed columns.
fn is_numbered_header(text: &[u8], row: Row) -> bool {
    let next_row = split_rows(&text[row.offset..], false)
        .filter(|row| row.has_content())
        .nth(1);
    [b',', b';', b'\t'].into_iter().any(|byte| {
        let separator = Separator::Byte(byte);
        let numbers = row
            .text
            .strip_prefix(&[byte])
            .map(|rest| separator.split_fields(rest));
        numbers.is_some_and(|numbers| {
            (0..)
                .zip(numbers)
                .all(|(number, field)| parse_id(field) == Some(number))
        }) && next_row.is_some_and(|row| !row.text.starts_with(&[byte]))
    })
}

/// Returns whether two names are adjacent, unlike those in prose such as `from 2019 to 2020`.
fn are_adjacent(indexes: &[usize]) -> bool {
    matches!(indexes, &[first, second] if first.abs_diff(second) == 1)
}

/// Returns whether `row` has a run of dashes for each of the several fields of `header`.
fn is_underline(header: Row, row: Row) -> bool {
    row.list_separators().any(|separator| {
        let fields = Vec::from_iter(separator.split_fields(row.text));
        fields.len() > 1
            // Single dashes may stand for missing values.
            && fields.iter().any(|it| it.len() > 1)
            && fields.len() == separator.split_fields(header.text).count()
            && (fields.iter())
                .all(|it| !it.is_empty() && it.iter().all(|byte| b"-=".contains(byte)))
    })
}

impl<const N: usize> ColumnLayout<N> {
    /// Skips the comments, titles and headers at the start of `text` and finds `columns`.
    pub fn detect(
        text: &[u8],
        columns: Columns<N>,
        quoted_newlines: Option<bool>,
    ) -> Result<Self, RowError> {
        let mut layout = Self {
            separator: Separator::Whitespace,
            indexes: columns.get_default_indexes(),
            may_have_one_column: N == 1 && !columns.are_selected(),
            columns,
            quoted_newlines,
            declaration: Declaration::parse(text)?,
            shape: None,
            direction_reader: None,
            data_offset: text.len(),
            skipped_offsets: Vec::new(),
        };
        let preamble = layout.read_preamble(text)?;
        if let Some(row) = (preamble.other_rows.iter())
            .find(|row| starts_with_id_pair(row.text) && !is_numbered_header(text, **row))
        {
            return Err(row.reject(describe_invalid_id(layout.columns.0[0].name, row.text)));
        }
        let rows = Vec::from_iter(layout.split_data_rows(text, true).take(SAMPLE_ROW_COUNT));
        if rows.is_empty() {
            layout.check_empty_table(&preamble)?;
        } else {
            layout.check_grouped_digits(&rows)?;
            layout.detect_empty_fields(&rows);
            layout.choose_columns(&preamble, &rows)?;
        }
        if N > 1 && layout.indexes[0] == layout.indexes[N - 1] {
            let names = layout.columns.0.map(|column| column.name).join(" and ");
            let reason = format!("{names} both select column {}", layout.indexes[0] + 1);
            return Err(RowError { offset: 0, reason });
        }
        layout.skipped_offsets = preamble.other_rows.iter().map(|row| row.offset).collect();
        Ok(layout)
    }

    /// Sets `data_offset` and `separator`, and `indexes` provisionally.
    fn read_preamble<'a>(&mut self, text: &'a [u8]) -> Result<Preamble<'a>, RowError> {
        let mut missing_name = self.columns.0.iter().find_map(Column::get_selected_name);
        let size_offset = self.declaration.matrix_size.map(|size| size.offset);
        let mut preamble = Preamble::default();
        let mut underlined_row = None;
        for row in split_rows(text, self.quoted_newlines != Some(false)) {
            if row.is_blank() || Some(row.offset) == size_offset {
                continue;
            }
            let header = (preamble.header.map(|it| it.0)).or(preamble.other_rows.last().copied());
            if let Some(header) = header.filter(|&header| is_underline(header, row)) {
                underlined_row = Some(header);
                continue;
            }
            let comment = row.get_comment().map(|text| Row { text, ..row });
            let content = comment.unwrap_or(row);
            // A comment serves as the header only for columns that the user has named.
            if (comment.is_none() || missing_name.is_some())
                && let Some((separator, indexes)) = self.match_header(content)
            {
                (self.separator, self.indexes, missing_name) = (separator, indexes, None);
                preamble.header = Some((content, separator));
                preamble.other_rows.clear();
            } else if comment.is_some() && !(preamble.header.is_some() && self.may_hide_ids(row)) {
                preamble.comments.push(content);
            } else if preamble.header.is_none()
                && preamble.other_rows.is_empty()
                && is_numbered_header(text, row)
            {
                preamble.other_rows.push(row);
            } else if let Some(separator) = self.find_data_separator(row, preamble.header.is_some())
            {
                (self.separator, self.data_offset) = (separator, row.offset);
                break;
            } else if preamble.other_rows.len() == MAX_PREAMBLE_ROWS {
                break;
            } else {
                preamble.other_rows.push(row);
            }
            self.check_quoted_lines(row, 0)?;
        }
        if let Some(row) = underlined_row.filter(|_| preamble.header.is_none()) {
            self.check_underlined_row(row)?;
        }
        match missing_name {
            Some(name) => Err(RowError {
                offset: 0,
                reason: format!("no header row has all selected columns, such as {name:?}"),
            }),
            None => Ok(preamble),
        }
    }

    /// Returns the separator and the column indexes if `row` has all selected names or, without
    /// any, the usual name of each column.
    fn match_header(&self, row: Row) -> Option<(Separator, [usize; N])> {
        let columns = &self.columns.0;
        if columns
            .iter()
            .all(|column| column.get_selected_index().is_some())
        {
            return None;
        }
        let has_named_column = columns
            .iter()
            .any(|column| column.get_selected_name().is_some());
        let match_with = |separator: Separator| {
            let headers = split_headers(separator, row.text);
            let mut indexes = [0; N];
            for (position, column) in columns.iter().enumerate() {
                let default_index =
                    (has_named_column && column.selector.is_none()).then_some(position);
                let candidates = column.list_candidates(&headers);
                indexes[position] = candidates.first().copied().or(default_index)?;
            }
            // The words of a title such as `Edges from 2020 to 2024` are not column names.
            let is_title = separator == Separator::Whitespace && indexes.iter().min() != Some(&0);
            (has_named_column || !is_title).then_some((separator, indexes))
        };
        // Without another separator, the whole row may be the name of the only column.
        let is_one_field =
            (row.list_separators()).all(|separator| separator == Separator::Whitespace);
        (row.list_separators())
            .chain(is_one_field.then_some(Separator::ALL[0]))
            .find_map(match_with)
    }

    /// Returns the separator of `row` unless it is a title or a header. A row after the header or
    /// with a malformed number is data, so that it is reported rather than skipped.
    fn find_data_separator(&self, row: Row, has_header: bool) -> Option<Separator> {
        let has_number = |&separator: &Separator| {
            let fields: Vec<_> = separator.split_fields(row.text).collect();
            // A title such as `Export 2024 of followers` has a number as its second word.
            let checked_count = if separator == Separator::Whitespace && fields.len() > N {
                1
            } else {
                N
            };
            let is_number =
                |&index: &usize| fields.get(index).is_some_and(|field| is_numeric(field));
            self.indexes[..checked_count].iter().any(is_number)
        };
        let is_valid = |&separator: &Separator| self.parse_fields(separator, row).is_ok();
        let mut separators: Vec<_> = row.list_separators().collect();
        if separators.is_empty() || has_header && separators.contains(&self.separator) {
            separators = vec![self.separator];
        }
        let separators = separators.into_iter();
        let find_invalid = || {
            separators
                .clone()
                .find(|separator| has_header || has_number(separator))
        };
        separators.clone().find(is_valid).or_else(find_invalid)
    }

    /// Refuses `rows` if all of them also read as ids with grouped digits around another delimiter.
    fn check_grouped_digits(&self, rows: &[Row]) -> Result<(), RowError> {
        let is_valid = |row: &&Row| self.parse_fields(self.separator, **row).is_ok();
        let find_error = |delimiter: &str| {
            let mut error = None;
            for row in rows.iter().filter(is_valid) {
                let text = String::from_utf8_lossy(row.text);
                let fields = text.split(delimiter).map(str::trim);
                let fields = Vec::from_iter(fields.filter(|field| !field.is_empty()));
                // A later row that lacks an id does not contradict the reading.
                if error.is_some() && matches!(fields[..], [field] if is_grouped_integer(field)) {
                    continue;
                }
                for (column, &index) in self.columns.0.iter().zip(&self.indexes) {
                    let field = fields.get(index).filter(|_| fields.len() > 1)?;
                    if is_grouped_integer(field) {
                        error.get_or_insert_with(|| {
                            row.reject(describe_invalid_id(column.name, field.as_bytes()))
                        });
                    } else {
                        parse_id(field.as_bytes())?;
                    }
                }
            }
            error
        };
        let mut delimiters = ["\t", ";", "|", ", ", ",", "  ", " "].into_iter();
        delimiters.find_map(find_error).map_or(Ok(()), Err)
    }

    /// Selects the tab as the separator if adjacent tabs in the first row enclose an empty field. They
    /// are alignment unless a row with as many tabs has its ids in those fields.
    fn detect_empty_fields(&mut self, rows: &[Row]) {
        let tab = Separator::Byte(b'\t');
        let field_count = tab.split_fields(rows[0].text).count();
        let has_all_fields = |&row: &Row| {
            tab.split_fields(row.text).count() == field_count && self.parse_fields(tab, row).is_ok()
        };
        if self.separator == Separator::Whitespace
            && field_count > 1
            && rows.iter().any(has_all_fields)
        {
            self.separator = tab;
        }
    }

    /// Refuses a file without ids, unless it has nothing but comments and a certain header.
    fn check_empty_table(&mut self, preamble: &Preamble) -> Result<(), RowError> {
        let row = match preamble.other_rows[..] {
            [_, row, ..] => row,
            [row] if !self.columns.are_selected() => row,
            _ => return Ok(()),
        };
        self.separator = row.list_separators().next().unwrap_or(self.separator);
        self.parse_row(row).map(drop).map_err(|error| {
            let cause = format!("{}, and no row of ids was found", error.reason);
            row.reject(self.columns.describe_ambiguity(cause))
        })
    }

    /// Sets `indexes` for good, and what later rows are checked against.
    fn choose_columns(&mut self, preamble: &Preamble, rows: &[Row]) -> Result<(), RowError> {
        let separator = self.separator;
        let sample = Vec::from_iter(
            rows.iter()
                .map(|row| Vec::from_iter(separator.split_fields(row.text))),
        );
        let last_other_row = preamble.other_rows.last().map(|&row| (row, separator));
        let header_row = preamble.header.or(last_other_row);
        let mut headers = Vec::new();
        if let Some((row, header_separator)) = header_row {
            headers = split_headers(header_separator, row.text);
            // The words of a title say nothing about the number of columns.
            self.may_have_one_column &= headers.len() == 1
                || preamble.header.is_none() && separator == Separator::Whitespace;
            self.check_formatted_number(rows[0])?;
            if self
                .check_alignment(&headers, header_separator, &sample[0])
                .map_err(|reason| row.reject(reason))?
            {
                let indexes = self.columns.choose_by_header(&headers, &sample[0]);
                self.indexes = indexes.map_err(|reason| row.reject(reason))?;
            } else {
                headers.clear();
            }
        }
        if self.declaration.has_fixed_columns {
            return Ok(());
        }
        if headers.is_empty() {
            self.indexes = self.columns.get_default_indexes();
        }
        if self.columns.find_indexes(&headers).is_none() {
            (preamble.other_rows.iter())
                .try_for_each(|&row| self.check_skipped_row(row, &sample[0]))?;
        }
        if self.columns.find_indexes(&[]).is_none() {
            self.expect_shape(headers.len(), &sample);
        }
        if headers.is_empty() {
            // An invalid row is a more specific cause than the ambiguities below.
            rows.iter()
                .try_for_each(|&row| self.parse_row(row).map(drop))?;
            let mut has_named_columns = false;
            for &comment in &preamble.comments {
                has_named_columns |= self.check_comment(comment, sample[0].len())?;
            }
            if !has_named_columns {
                (self.columns.check_values(&sample)).map_err(|reason| rows[0].reject(reason))?;
            }
            // A header that does not line up with the first row still announces a type.
            headers = (header_row.map(|(row, separator)| split_headers(separator, row.text)))
                .filter(|headers| headers.iter().any(|it| TYPE_HEADERS.contains(&it.as_str())))
                .or_else(|| self.find_commented_headers(preamble))
                .unwrap_or_default();
        }
        self.direction_reader = (N > 1).then(|| DirectionReader::new(&headers, &sample));
        Ok(())
    }

    /// Refuses an underlined `row` that may be prose, because other words lie between the usual names.
    fn check_underlined_row(&self, row: Row) -> Result<(), RowError> {
        let indexes = (self.columns).find_indexes(&split_headers(Separator::Whitespace, row.text));
        match N > 1 && indexes.is_some_and(|it| it != self.indexes && !are_adjacent(&it)) {
            true => Err(self.reject_possible_header(row)),
            false => Ok(()),
        }
    }

    fn reject_possible_header(&self, row: Row) -> RowError {
        let cause = "this row may be a title or a header that selects other columns";
        row.reject(self.columns.describe_ambiguity(cause.to_owned()) + ", by index")
    }

    /// Refuses a skipped `row` that names other columns than `indexes`, if `first_row` has ids in them.
    fn check_skipped_row(&self, row: Row, first_row: &[&[u8]]) -> Result<(), RowError> {
        // A header from a web page may have non-breaking spaces.
        let text = String::from_utf8_lossy(row.text)
            .replace(|it: char| !it.is_ascii() && it.is_whitespace(), " ");
        let headers = split_headers(self.separator, text.as_bytes());
        let indexes = self.columns.find_indexes(&headers);
        let has_id = |&index: &usize| first_row.get(index).copied().and_then(parse_id).is_some();
        if let Some(indexes) = indexes.filter(|it| N > 1 && *it != self.indexes)
            && indexes.iter().all(has_id)
            && (are_adjacent(&indexes) || headers[indexes[0]] != "from")
        {
            return Err(self.reject_possible_header(row));
        }
        Ok(())
    }

    /// Returns the fields of the last comment that has the usual name of each column at its index.
    fn find_commented_headers(&self, preamble: &Preamble) -> Option<Vec<String>> {
        let columns = Columns(self.columns.0.clone().map(|column| Column {
            selector: None,
            ..column
        }));
        preamble.comments.iter().rev().find_map(|comment| {
            (comment.list_separators())
                .map(|separator| split_headers(separator, comment.text))
                .find(|headers| columns.find_indexes(headers) == Some(self.indexes))
        })
    }

    /// Returns whether `headers` line up with the fields of `first_row`, or false if they are a title.
    fn check_alignment(
        &self,
        headers: &[String],
        separator: Separator,
        first_row: &[&[u8]],
    ) -> Result<bool, String> {
        let (header_count, field_count) = (headers.len(), first_row.len());
        let named_indexes = self.columns.find_indexes(headers);
        let is_title = named_indexes.is_none() && headers.iter().skip(1).all(String::is_empty);
        let are_indexed = self.columns.find_indexes(&[]).is_some();
        if is_title || are_indexed || header_count == field_count {
            // A row may omit its last fields, unless the header is the words of a title.
            let is_row_short = header_count > field_count && separator != Separator::Whitespace;
            let has_no_surplus = first_row
                .get(header_count..)
                .is_some_and(|fields| fields.iter().all(|field| field.is_empty()));
            return Ok(!is_title && (has_no_surplus || is_row_short));
        }
        let indexes = named_indexes.unwrap_or(self.indexes);
        let has_id = |index: usize| first_row.get(index).copied().and_then(parse_id).is_some();
        if header_count < field_count {
            // R and pandas write no name for the row index, which comes first.
            if !indexes
                .iter()
                .all(|index| has_id(index + field_count - header_count))
            {
                return Ok(true);
            }
        } else if separator != Separator::Whitespace
            || named_indexes == Some(self.columns.get_default_indexes())
        {
            return Ok(true);
        } else if !has_id(N)
            && indexes.is_sorted()
            && self
                .columns
                .0
                .iter()
                .all(|column| column.selector.is_none())
        {
            // These are the words of a title, or of names with spaces in the default order.
            return Ok(false);
        }
        let cause = format!(
            "this header or title has {header_count} fields and the first row has {field_count}, \
             so the columns are uncertain: the first may be a row index"
        );
        Err(self.columns.describe_ambiguity(cause) + ", by index")
    }

    /// Returns whether `comment` names the columns in their default order, and refuses another order.
    fn check_comment(&self, comment: Row, field_count: usize) -> Result<bool, RowError> {
        let aligned_indexes = (comment.list_separators())
            .map(|separator| split_headers(separator, comment.text))
            .filter(|headers| headers.len() == field_count)
            .find_map(|headers| self.columns.find_indexes(&headers));
        // Adjacent names may also follow a label such as `Columns:`, or surround an arrow.
        let label_length = memchr::memmem::find(comment.text, b": ").map_or(0, |index| index + 1);
        let find_adjacent_indexes = |separator| {
            let mut headers = split_headers(separator, &comment.text[label_length..]);
            headers.retain(|header| separator != Separator::Whitespace || !header.is_empty());
            let may_be_prose = separator == Separator::Whitespace;
            (self.columns.find_indexes(&headers)).filter(|it| {
                (are_adjacent(it)
                    || N > 1 && !may_be_prose && it.iter().all(|&index| index < field_count))
                    && (headers.len() <= field_count || it.contains(&0))
            })
        };
        let indexes =
            aligned_indexes.or_else(|| comment.list_separators().find_map(find_adjacent_indexes));
        if indexes.is_some_and(|indexes| indexes != self.indexes) {
            let cause = "this comment may be a header with an unusual order of columns";
            return Err(comment.reject(self.columns.describe_ambiguity(cause.to_owned())));
        }
        Ok(aligned_indexes.is_some())
    }
}
