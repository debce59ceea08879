//! The layout that the start of a file fixes, and the check of every line against it.

use std::ops::Range;

use super::declaration::{Declarations, Format};
use super::fields::{
    Row, RowError, Separator, Syntax, describe_invalid_id, is_number, parse_id, parse_integers,
    parse_number, split_rows,
};
use super::preamble::{Preamble, split_names};
use super::spacing::{check_digit_groups, locate_field, may_be_shifted};
use crate::input::columns::{Columns, IdRow, SAMPLE_ROW_COUNT, Schema, could_be_ids};
use crate::input::edge_type::{TypeColumns, is_type_name};
use crate::input::summary_rows::{CountLine, HEADER_REMEDY, is_numbering, is_total_label};
use crate::input::{EdgeListArgs, quote_excerpt};

/// Where the `N` ids of each row are.
pub(super) struct Layout<const N: usize> {
    pub columns: Columns<N>,
    pub args: EdgeListArgs,
    pub declarations: Declarations,
    /// The position of the first data row in the first block.
    pub data_offset: usize,
    /// The positions of the rows that were taken for titles or for a header with unknown names.
    pub skipped_offsets: Vec<usize>,
    /// Whether a line that is no comment names the columns.
    pub has_header: bool,
    /// The first row, if only the number of rows can show whether it is a size line.
    pub count_line: Option<CountLine>,
    pub separator: Separator,
    pub schema: Schema,
    pub indexes: [usize; N],
    pub type_columns: TypeColumns<N>,
    /// The columns that must hold numbers, because text with spaces could make up for a missing id.
    number_indexes: Vec<usize>,
    /// The characters of the first row's ids in such a file.
    id_positions: Vec<Range<usize>>,
}

impl<const N: usize> Layout<N> {
    /// Finds `columns` in the file that starts with the blocks `text` and `next_text`.
    pub fn new(
        [text, next_text]: [&[u8]; 2],
        columns: Columns<N>,
        args: &EdgeListArgs,
    ) -> Result<Self, RowError> {
        let preamble = Preamble::parse(text, &columns, args)?;
        let list_rows = |text| split_rows(text, Syntax::new(args));
        let is_numbered_header = |row: &Row| preamble.numbered_header_offset == Some(row.offset);
        let mut layout = Self {
            indexes: columns.get_default_indexes(&[]),
            columns,
            args: args.clone(),
            declarations: preamble.declarations,
            data_offset: text.len(),
            skipped_offsets: Vec::new(),
            separator: Separator::Whitespace,
            schema: Schema::default(),
            has_header: !preamble.titles.is_empty(),
            count_line: None,
            type_columns: TypeColumns::new(args),
            id_positions: Vec::new(),
            number_indexes: Vec::new(),
        };
        let Some((first_row, separator)) = preamble.first_row else {
            preamble.check_empty_table(&layout.columns)?;
            (list_rows(text).filter(|row| !is_numbered_header(row)))
                .try_for_each(|row| layout.check_row_of_empty_table(row))?;
            return Ok(layout);
        };
        layout.data_offset = first_row.offset;
        let field_count = layout.fix_separator(first_row, separator);
        layout.check_quoted_lines(first_row, 1)?;
        let list_leading_rows = || list_rows(text).take_while(|row| row.offset < first_row.offset);

        // The header is the last title with the rows' field count, preferably one with known names.
        let header = (preamble.titles.iter())
            .map(|row| (split_names(separator, row.text), row.offset))
            .filter(|(names, _)| names.len() == field_count && !is_padded_title(names))
            .max_by_key(|(names, _)| layout.columns.are_named_in(names));
        layout.has_header = header.is_some();
        let (mut names, header_offset) = header.unwrap_or((Vec::new(), first_row.offset));
        let is_known_header = layout.columns.are_named_in(&names);
        let titles = preamble
            .titles
            .iter()
            .filter(|row| !is_numbered_header(row));
        let offsets = titles.map(|row| row.offset);
        layout.skipped_offsets =
            Vec::from_iter(offsets.filter(|&offset| !is_known_header || offset > header_offset));
        if names.is_empty() {
            let parse_comment = |row| layout.parse_commented_header(row, field_count);
            names = (list_leading_rows().filter_map(parse_comment).last()).unwrap_or_default();
        }

        let data_rows = list_rows(&text[first_row.offset..]).chain(list_rows(next_text));
        let sample = Vec::from_iter(
            (data_rows
                .filter(|row| row.has_content())
                .take(SAMPLE_ROW_COUNT))
            .map(|row| Vec::from_iter(layout.separator.split_fields(row.text)))
            .filter(|fields| fields.len() == field_count),
        );
        for index in 0..field_count {
            let values = sample.iter().map(|fields| fields[index]);
            let name = names.get(index).map_or("", String::as_str);
            (layout.type_columns).add_column(index, name, values);
        }
        layout.schema = Schema {
            names,
            could_hold_ids: Vec::from_iter(
                (0..field_count).map(|index| could_hold_ids(&sample, index)),
            ),
            has_declared_columns: N > 1 && layout.declarations.defines_columns(),
            moved_indexes: Vec::new(),
        };
        let refuse = |offset, cause: String| RowError {
            offset,
            reason: layout.columns.suggest_options(&cause),
        };
        layout.indexes = (layout.columns.select_indexes(&layout.schema))
            .map_err(|cause| refuse(header_offset, cause))?;
        (layout.parse_ids(&sample[0])).map_err(|cause| refuse(first_row.offset, cause))?;
        if !layout.number_indexes.is_empty() {
            let locate_id = |index: usize| locate_field(first_row.text, sample[0][index]);
            layout.id_positions = layout.indexes.map(locate_id).into();
        }
        for row in list_leading_rows().filter(|row| !is_numbered_header(row)) {
            if !preamble.declarations.is_size_line(row) {
                layout.check_skipped_row(row, row.offset > header_offset)?;
            }
            layout.check_inline_comment(row, first_row)?;
            if !is_known_header {
                layout.check_column_order(row)?;
            }
            if N > 1 && layout.schema.names.is_empty() && !layout.declarations.defines_columns() {
                layout.check_unused_header(row)?;
            }
        }
        if layout.schema.names.is_empty() && !layout.declarations.defines_columns() {
            check_digit_groups(layout.separator, first_row)?;
        }
        let is_described = layout.has_header || layout.declarations != Declarations::default();
        if N > 1 && !is_described && args.header != Some(false) {
            layout.check_first_row(first_row, &sample[0])?;
        }
        Ok(layout)
    }

    /// Refuses the first `row` of a file without a header if its `fields` may be one.
    fn check_first_row(&mut self, row: Row, fields: &[&[u8]]) -> Result<(), RowError> {
        let values = parse_integers(fields.iter().copied());
        self.count_line = CountLine::new(&values);
        // The published edge lists that start with the edge `0 1` have spaces, or comments above it.
        if is_numbering(&values) && row.offset == 0 && !self.separator.matches(b' ') {
            return Err(row.reject(format!(
                "the first row may be the column numbers that pandas writes as a header; {HEADER_REMEDY}"
            )));
        }
        Ok(())
    }

    /// Refuses the comment at the end of `first_row` if `header` names columns that reach into it.
    fn check_inline_comment(&self, header: Row, first_row: Row) -> Result<(), RowError> {
        let names = split_names(self.separator, header.get_comment().unwrap_or(header.text));
        let mut words = first_row.text.split(u8::is_ascii_whitespace);
        let has_comment = self.separator == Separator::Whitespace && words.any(|word| word == b"#");
        let mut other_names = names.iter().skip(self.schema.could_hold_ids.len());
        if has_comment && other_names.any(|name| is_type_name(name)) {
            return Err(first_row.reject(
                "the text after # may be an edge type or a comment; quote the #, or use commas or tabs",
            ));
        }
        Ok(())
    }

    /// Fixes the file's separator, given that of `first_row`, and returns the field count.
    ///
    /// One space can delimit an empty field, and a run of spaces cannot. So runs are accepted
    /// only where a missing id would show otherwise.
    fn fix_separator(&mut self, first_row: Row, separator: Separator) -> usize {
        let split = |separator: Separator| Vec::from_iter(separator.split_fields(first_row.text));
        let fields = split(separator);
        let is_declared = self.declarations.defines_columns();
        self.separator = match separator {
            Separator::Byte(b'\t') if is_declared => Separator::Whitespace,
            Separator::Byte(_) => separator,
            _ if is_declared || fields.iter().all(|field| is_number(field)) => separator,
            _ if fields == split(Separator::Byte(b' ')) => Separator::Byte(b' '),
            _ => {
                (self.number_indexes)
                    .extend((0..fields.len()).filter(|&index| is_number(fields[index])));
                separator
            }
        };
        split(self.separator).len()
    }

    /// Returns the names in the comment `row` if they confirm the default order or include the
    /// selected ones. A comment selects nothing by itself, because it may be prose.
    fn parse_commented_header(&self, row: Row, field_count: usize) -> Option<Vec<String>> {
        let comment = row.get_comment()?;
        let is_header = |names: &Vec<String>| {
            names.len() == field_count
                && self.columns.are_named_in(names)
                && (self.columns.0.iter().zip(self.indexes)).all(|(column, index)| {
                    column.has_selector()
                        || names.get(index).is_some_and(|name| column.has_name(name))
                })
        };
        (Separator::ALL.into_iter())
            .map(|separator| split_names(separator, comment))
            .find(is_header)
    }

    pub fn describe_columns(&self) -> String {
        let is_undirected = self.args.undirected
            || self.declarations.is_undirected
            || self.args.partition_direction == Some(true);
        let type_index = self.type_columns.indexes.first().copied();
        self.columns.describe_selection(
            &self.schema,
            self.indexes,
            is_undirected && !self.args.directed,
            type_index.filter(|_| !self.args.directed),
        )
    }

    /// Returns the rows of the block `text`.
    pub fn parse_block(
        &self,
        text: &[u8],
        is_first_block: bool,
    ) -> Result<Vec<IdRow<N>>, RowError> {
        let data_offset = if is_first_block { self.data_offset } else { 0 };
        let (mut id_rows, mut fields) = (Vec::new(), Vec::new());
        for row in split_rows(text, Syntax::new(&self.args)) {
            if row.offset < data_offset || row.is_blank() {
                continue;
            } else if row.is_comment {
                self.declarations.check_later_comment(row)?;
                self.check_skipped_row(row, true)?;
                self.check_column_order(row)?;
                continue;
            }
            self.check_quoted_lines(row, 1)?;
            fields.clear();
            fields.extend(self.separator.split_fields(row.text));
            id_rows.push(self.parse_row(&fields).map_err(|cause| row.reject(cause))?);
            for (&index, position) in self.indexes.iter().zip(&self.id_positions) {
                if may_be_shifted(row.text, fields[index], position) {
                    return Err(row.reject(format!(
                        "{} is not aligned with the first row, so the spaces may hide a missing id; \
                         use commas or tabs",
                        self.schema.describe_column(index)
                    )));
                }
            }
        }
        Ok(id_rows)
    }

    fn parse_row(&self, fields: &[&[u8]]) -> Result<IdRow<N>, String> {
        let ids = self.parse_ids(fields)?;
        if let Some(dimensions) = self.declarations.dimensions
            && (ids.iter().zip(self.indexes))
                .any(|(id, index)| dimensions.get(index).is_some_and(|max_id| id > max_id))
        {
            return Err(format!(
                "entry {ids:?} lies outside the dimensions {dimensions:?}; correct the size line"
            ));
        }
        let mut is_undirected = self.args.undirected;
        let direction = self.type_columns.read_direction(fields)?;
        if self.type_columns.reads_directions {
            is_undirected = direction.unwrap_or(self.declarations.is_undirected);
            if self.declarations.format.is_some()
                && is_undirected != self.declarations.is_undirected
            {
                return Err(
                    "the edge type contradicts the file's declaration; delete one of them".into(),
                );
            }
        }
        Ok(IdRow {
            ids,
            is_undirected,
            has_total_label: is_total_label(fields[0]),
        })
    }

    pub fn parse_ids(&self, fields: &[&[u8]]) -> Result<[u64; N], String> {
        let (field_count, expected_count) = (fields.len(), self.schema.could_hold_ids.len());
        // KONECT defines the weight and the time as optional in each row.
        if field_count != expected_count
            && !(self.declarations.format == Some(Format::Konect) && field_count <= 4)
        {
            return Err(format!(
                "the row has {field_count} fields instead of the first row's {expected_count}; use one \
                 separator, quote text that contains it, fill in missing fields, or convert an adjacency list"
            ));
        }
        let mut ids = [0; N];
        for (position, id) in ids.iter_mut().enumerate() {
            let field = fields
                .get(self.indexes[position])
                .copied()
                .unwrap_or_default();
            *id = parse_id(field)
                .ok_or_else(|| describe_invalid_id(self.columns.0[position].role, field))?;
        }
        let is_shifted =
            |index: &&usize| !self.indexes.contains(index) && !is_number(fields[**index]);
        match self.number_indexes.iter().find(is_shifted) {
            Some(&index) => Err(format!(
                "{} has {} instead of a number, so the spaces may hide a missing id; use commas or tabs",
                self.schema.describe_column(index),
                quote_excerpt(fields[index])
            )),
            None => Ok(ids),
        }
    }
}

/// A spreadsheet pads a title with empty fields.
fn is_padded_title(names: &[String]) -> bool {
    names.len() > 1 && names[1..].iter().all(String::is_empty)
}

fn could_hold_ids(sample: &[Vec<&[u8]>], index: usize) -> bool {
    could_be_ids((sample.iter()).filter_map(|fields| parse_number(fields[index])))
}
