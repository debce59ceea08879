//! Reading some columns of a Parquet file a page at a time, whatever the size of its row groups.

use std::fs::File;

use anyhow::{Context, Result};
use parquet::column::reader::ColumnReader;
use parquet::file::reader::{FileReader, SerializedFileReader};

use super::values::ColumnValues;

/// Consecutive rows of one row group.
pub(super) struct RowBatch {
    /// The number of the first row in the file, counted from 1.
    pub first_row_number: usize,
    pub row_count: usize,
    pub columns: Vec<ColumnValues>,
}

/// A position in the columns at `column_indexes`.
#[derive(Default)]
pub(super) struct RowCursor {
    column_indexes: Vec<usize>,
    column_readers: Vec<ColumnReader>,
    next_group_index: usize,
    remaining_group_row_count: usize,
    read_row_count: usize,
}

impl RowCursor {
    pub fn new(column_indexes: Vec<usize>) -> Self {
        Self {
            column_indexes,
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
            });
            self.read_row_count += row_count;
            self.remaining_group_row_count -= row_count;
        }
        Ok(batches)
    }

    fn open_next_group(&mut self, file: &SerializedFileReader<File>) -> Result<()> {
        let group = file.get_row_group(self.next_group_index)?;
        self.next_group_index += 1;
        self.column_readers = (self.column_indexes.iter())
            .map(|&index| group.get_column_reader(index))
            .collect::<Result<_, _>>()?;
        self.remaining_group_row_count = usize::try_from(group.metadata().num_rows())
            .context("a row group has a negative row count")?;
        Ok(())
    }
}
