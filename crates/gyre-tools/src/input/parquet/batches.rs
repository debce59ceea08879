//! Reading some columns of a Parquet file a page at a time, whatever the size of its row groups.

use std::fs::File;

use anyhow::{Context, Result};
use parquet::column::reader::ColumnReader;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::SchemaDescriptor;

use super::values::ColumnValues;
use crate::input::edge_type::{MAX_WORD_BYTES, is_type_value};
use crate::input::quote_excerpt;

/// The rows of a searched column that are decoded at once. Each text keeps its page in memory.
const SEARCH_ROW_COUNT: usize = 64;

/// The bytes of a searched text that are kept, which suffice to quote it and to tell it from a word.
const KEPT_TEXT_BYTES: usize = 8 * MAX_WORD_BYTES;

/// A column that is decoded [`SEARCH_ROW_COUNT`] rows at a time.
#[derive(Clone, Copy)]
pub(super) struct SearchedColumn {
    pub index: usize,
    /// Otherwise, all values but directions and removals count as empty.
    pub keeps_all_values: bool,
}

/// The value of a searched column from one row until the next such value. Each batch starts empty.
pub(super) struct TypeValue {
    /// The index of its row in the batch.
    pub row_offset: usize,
    pub column_index: usize,
    pub text: Vec<u8>,
}

/// Consecutive rows of one row group.
pub(super) struct RowBatch {
    /// The number of the first row in the file, counted from 1.
    pub first_row_number: usize,
    pub row_count: usize,
    pub columns: Vec<ColumnValues>,
    /// Sorted by row.
    pub type_values: Vec<TypeValue>,
}

/// A position in the columns at `column_indexes`, which are returned, and in `searched_columns`, of
/// which only each [`TypeValue`] is.
#[derive(Default)]
pub(super) struct RowCursor {
    column_indexes: Vec<usize>,
    column_readers: Vec<ColumnReader>,
    searched_columns: Vec<SearchedColumn>,
    searched_readers: Vec<ColumnReader>,
    next_group_index: usize,
    remaining_group_row_count: usize,
    read_row_count: usize,
}

impl RowCursor {
    pub fn new(column_indexes: Vec<usize>, searched_columns: Vec<SearchedColumn>) -> Self {
        Self {
            column_indexes,
            searched_columns,
            ..Self::default()
        }
    }

    /// Returns the next `row_count` rows of `file`, or fewer at its end.
    pub fn read_rows(
        &mut self,
        file: &SerializedFileReader<File>,
        row_count: usize,
    ) -> Result<Vec<RowBatch>> {
        let schema = file.metadata().file_metadata().schema_descr();
        let end = self.read_row_count + row_count;
        let mut batches = Vec::new();
        while self.read_row_count < end {
            if self.remaining_group_row_count == 0 {
                if self.next_group_index == file.num_row_groups() {
                    break;
                }
                self.open_next_group(file)?;
                continue;
            }
            let row_count = (end - self.read_row_count).min(self.remaining_group_row_count);
            let group = file.metadata().row_group(self.next_group_index - 1);
            let columns = (self.column_readers.iter_mut().zip(&self.column_indexes))
                .map(|(reader, &index)| {
                    let values = ColumnValues::read(reader, &schema.column(index), row_count)?;
                    values.check_bounds(group.column(index).statistics())?;
                    Ok(values)
                })
                .collect::<Result<_>>()?;
            batches.push(RowBatch {
                first_row_number: self.read_row_count + 1,
                row_count,
                columns,
                type_values: self.search_columns(schema, row_count)?,
            });
            self.read_row_count += row_count;
            self.remaining_group_row_count -= row_count;
        }
        Ok(batches)
    }

    /// Returns the changes of value in the next `row_count` rows of the searched columns.
    fn search_columns(
        &mut self,
        schema: &SchemaDescriptor,
        row_count: usize,
    ) -> Result<Vec<TypeValue>> {
        let mut type_values = Vec::new();
        for (reader, searched) in self.searched_readers.iter_mut().zip(&self.searched_columns) {
            let column = schema.column(searched.index);
            let mut previous_text = Vec::new();
            for start in (0..row_count).step_by(SEARCH_ROW_COUNT) {
                let values = ColumnValues::read(reader, &column, SEARCH_ROW_COUNT.min(row_count - start))
                    .with_context(|| format!(
                        "the column {} may have edge types, and only --directed or --undirected skips it",
                        quote_excerpt(column.path().string().as_bytes())
                    ))?;
                for (row_offset, value) in (start..).zip(values.iter()) {
                    let text = value.to_text();
                    let text = match searched.keeps_all_values || is_type_value(&text) {
                        true => &text[..text.len().min(KEPT_TEXT_BYTES)],
                        false => &[],
                    };
                    if text != previous_text {
                        text.clone_into(&mut previous_text);
                        type_values.push(TypeValue {
                            row_offset,
                            column_index: searched.index,
                            text: text.to_vec(),
                        });
                    }
                }
            }
        }
        type_values.sort_by_key(|value| value.row_offset);
        Ok(type_values)
    }

    fn open_next_group(&mut self, file: &SerializedFileReader<File>) -> Result<()> {
        let group = file.get_row_group(self.next_group_index)?;
        self.next_group_index += 1;
        let open_readers = |indexes: &[usize]| -> Result<_, _> {
            indexes
                .iter()
                .map(|&index| group.get_column_reader(index))
                .collect()
        };
        let searched_indexes = Vec::from_iter(self.searched_columns.iter().map(|it| it.index));
        self.column_readers = open_readers(&self.column_indexes)?;
        self.searched_readers = open_readers(&searched_indexes)?;
        self.remaining_group_row_count = usize::try_from(group.metadata().num_rows())
            .context("a row group has a negative row count")?;
        Ok(())
    }
}
