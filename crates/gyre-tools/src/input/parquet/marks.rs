//! Checking a [`RowMark`] in a column of booleans or times.

use std::fs::File;

use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::Result;
use parquet::file::reader::{FileReader, SerializedFileReader};

use crate::input::row_marks::RowMark;

const BATCH_ROW_COUNT: usize = 1 << 16;

/// Returns whether the `mark` in the column at `index` is known to delete no row.
pub(super) fn are_rows_live(
    file: &SerializedFileReader<File>,
    index: usize,
    mark: RowMark,
) -> Result<bool> {
    for group_index in 0..file.num_row_groups() {
        let is_live = match file.get_row_group(group_index)?.get_column_reader(index)? {
            ColumnReader::BoolColumnReader(reader) => {
                test_all_values(reader, |&value| value == mark.live_value)
            }
            ColumnReader::Int32ColumnReader(reader) => test_all_values(reader, |_| false),
            ColumnReader::Int64ColumnReader(reader) => test_all_values(reader, |_| false),
            ColumnReader::Int96ColumnReader(reader) => test_all_values(reader, |_| false),
            _ => Ok(false),
        };
        if !is_live? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether `predicate` holds for each value that is not null.
fn test_all_values<T: DataType>(
    mut reader: ColumnReaderImpl<T>,
    predicate: impl Fn(&T::T) -> bool,
) -> Result<bool> {
    loop {
        let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
        let levels = (Some(&mut definitions), Some(&mut repetitions));
        let (row_count, ..) =
            reader.read_records(BATCH_ROW_COUNT, levels.0, levels.1, &mut values)?;
        if row_count == 0 || !values.iter().all(&predicate) {
            return Ok(row_count == 0);
        }
    }
}
