//! Writes rows as CSV or Parquet, in bounded memory.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use parquet::basic::Compression;
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

/// The buffered bytes at which a Parquet row group ends.
const ROW_GROUP_BYTES: usize = if cfg!(test) { 1 << 10 } else { 16 << 20 };

const CSV_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub(super) enum ColumnType {
    Integer,
    Text,
}

/// The name and the type of each column.
pub(super) type Schema = [(&'static str, ColumnType)];

#[derive(Clone, Copy)]
pub(super) enum Cell<'a> {
    Integer(u64),
    /// Untrusted text.
    Text(&'a str),
    /// Compact JSON in a text column. No JSON value is a spreadsheet formula.
    Json(&'a str),
}

pub(super) trait TableWriter {
    /// Appends `row`, whose cells must match the schema.
    fn write_row(&mut self, row: &[Cell]) -> Result<()>;

    /// Writes the buffered rows and any footer.
    fn finish_table(self) -> Result<()>;
}

pub(super) struct CsvWriter<W: Write>(BufWriter<W>);

impl<W: Write> CsvWriter<W> {
    pub fn new(output: W, schema: &Schema) -> Result<Self> {
        let mut output = BufWriter::with_capacity(CSV_BUFFER_BYTES, output);
        let names = Vec::from_iter(schema.iter().map(|(name, _)| *name));
        writeln!(output, "{}", names.join(","))?;
        Ok(Self(output))
    }
}

/// Returns whether a spreadsheet could read `text` as a formula, a number, a date or a Boolean.
/// It is true for a leading apostrophe too, so removing one always restores the text.
fn needs_apostrophe(text: &str) -> bool {
    !text.starts_with(char::is_alphabetic)
        || text.contains(char::is_numeric)
        || (["true", "false"].iter()).any(|literal| text.trim().eq_ignore_ascii_case(literal))
}

/// Returns `text` with an apostrophe wherever a spreadsheet may start a cell that is not text.
///
/// One that separates cells by semicolons or tabs ignores the quotes around `text`, so for it each
/// such character and each line break starts a cell. Removing one apostrophe from each start restores `text`.
fn insert_apostrophes(text: &str) -> String {
    let mut cell = String::from(if needs_apostrophe(text) { "'" } else { "" });
    let mut pieces = text.split_inclusive([';', '\t', '\r', '\n']);
    cell.extend(pieces.next());
    for piece in pieces {
        if piece
            .trim_start()
            .starts_with(|character: char| !character.is_alphanumeric())
        {
            cell.push('\'');
        }
        cell.push_str(piece);
    }
    cell
}

impl<W: Write> TableWriter for CsvWriter<W> {
    fn write_row(&mut self, row: &[Cell]) -> Result<()> {
        let output = &mut self.0;
        for (index, cell) in row.iter().enumerate() {
            if index > 0 {
                output.write_all(b",")?;
            }
            let text = match *cell {
                Cell::Integer(value) => {
                    output.write_all(itoa::Buffer::new().format(value).as_bytes())?;
                    continue;
                }
                Cell::Text(text) => insert_apostrophes(text),
                Cell::Json(json) => json.replace(';', "\\u003b"),
            };
            write!(output, "\"{}\"", text.replace('"', "\"\""))?;
        }
        Ok(output.write_all(b"\n")?)
    }

    fn finish_table(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

/// Replaces a [`ParquetError`] by the I/O error in it, so that callers recognize a closed pipe.
pub(super) fn extract_io_error(error: anyhow::Error) -> anyhow::Error {
    if let Some(ParquetError::External(cause)) = error.downcast_ref()
        && let Some(cause) = cause.downcast_ref::<io::Error>()
    {
        return io::Error::new(cause.kind(), cause.to_string()).into();
    }
    error
}

enum ColumnBuffer {
    /// Parquet stores a `UINT64` as the `i64` with the same bits.
    Integer(Vec<i64>),
    Text(Vec<ByteArray>),
}

pub(super) struct ParquetWriter<W: Write + Send> {
    file: SerializedFileWriter<W>,
    columns: Vec<ColumnBuffer>,
    buffered_bytes: usize,
}

impl<W: Write + Send> ParquetWriter<W> {
    pub fn new(output: W, schema: &Schema) -> Result<Self> {
        let (fields, columns): (String, _) = (schema.iter())
            .map(|(name, column_type)| match column_type {
                ColumnType::Integer => (
                    format!("required int64 {name} (INTEGER(64, false));"),
                    ColumnBuffer::Integer(Vec::new()),
                ),
                ColumnType::Text => (
                    format!("required binary {name} (STRING);"),
                    ColumnBuffer::Text(Vec::new()),
                ),
            })
            .unzip();
        let schema = parse_message_type(&format!("message schema {{ {fields} }}"))?;
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .build();
        Ok(Self {
            file: SerializedFileWriter::new(output, Arc::new(schema), Arc::new(properties))?,
            columns,
            buffered_bytes: 0,
        })
    }

    fn write_row_group(&mut self) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        for buffer in &mut self.columns {
            let mut column = group.next_column()?.context("the schema lacks a column")?;
            match buffer {
                ColumnBuffer::Integer(values) => {
                    (column.typed::<Int64Type>()).write_batch(values, None, None)?;
                    values.clear();
                }
                ColumnBuffer::Text(values) => {
                    (column.typed::<ByteArrayType>()).write_batch(values, None, None)?;
                    values.clear();
                }
            }
            column.close()?;
        }
        group.close()?;
        self.buffered_bytes = 0;
        Ok(())
    }
}

impl<W: Write + Send> TableWriter for ParquetWriter<W> {
    fn write_row(&mut self, row: &[Cell]) -> Result<()> {
        for (buffer, cell) in self.columns.iter_mut().zip(row) {
            self.buffered_bytes += match (buffer, *cell) {
                (ColumnBuffer::Integer(values), Cell::Integer(value)) => {
                    values.push(value.cast_signed());
                    size_of::<i64>()
                }
                (ColumnBuffer::Text(values), Cell::Text(text) | Cell::Json(text)) => {
                    values.push(text.into());
                    size_of::<ByteArray>() + text.len()
                }
                _ => unreachable!("a cell does not have the type of its column"),
            };
        }
        if self.buffered_bytes >= ROW_GROUP_BYTES {
            self.write_row_group()?;
        }
        Ok(())
    }

    fn finish_table(mut self) -> Result<()> {
        if self.buffered_bytes > 0 {
            self.write_row_group()?;
        }
        self.file.close()?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use parquet::file::reader::{FileReader, SerializedFileReader};
    use parquet::record::RowAccessor;

    use super::*;

    const SCHEMA: &Schema = &[("id", ColumnType::Integer), ("text", ColumnType::Text)];

    #[test]
    fn csv_text_stays_text() {
        for (cell, expected) in [
            (Cell::Text("café"), "café"),
            (Cell::Text("a,\"b\"\n"), "a,\"\"b\"\"\n"),
            (Cell::Text("=A"), "'=A"),
            (Cell::Text("\t@A"), "'\t'@A"),
            (Cell::Text("'a"), "''a"),
            (Cell::Text("007"), "'007"),
            (Cell::Text("mar1"), "'mar1"),
            (Cell::Text("True"), "'True"),
            (Cell::Json("-1"), "-1"),
            (Cell::Text("a;b; c\r\nd;"), "a;b; c\r\nd;"),
            (Cell::Text("a;=A;\t @B\n+C\r-D"), "a;'=A;\t' @B\n'+C\r'-D"),
            (Cell::Text("a;\"=A\";'b"), "a;'\"\"=A\"\";''b"),
            (Cell::Json("\"a;=A\""), "\"\"a\\u003b=A\"\""),
        ] {
            let mut output = Vec::new();
            let mut writer = CsvWriter::new(&mut output, SCHEMA).unwrap();
            writer.write_row(&[Cell::Integer(u64::MAX), cell]).unwrap();
            writer.finish_table().unwrap();
            let expected = format!("id,text\n{},\"{expected}\"\n", u64::MAX);
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }

    #[test]
    fn parquet_has_unsigned_ids_in_bounded_row_groups() {
        for row_count in [0, 1, 1000] {
            let rows = Vec::from_iter((0..row_count).map(|index| (!index, format!("={index}"))));
            let file = tempfile::tempfile().unwrap();
            let mut writer = ParquetWriter::new(&file, SCHEMA).unwrap();
            for (id, text) in &rows {
                (writer.write_row(&[Cell::Integer(*id), Cell::Text(text)])).unwrap();
            }
            writer.finish_table().unwrap();
            let reader = SerializedFileReader::new(file).unwrap();
            let groups = reader.metadata().row_groups();
            assert!(groups.iter().all(|group| group.num_rows() < 100));
            let actual = (reader.into_iter().map(Result::unwrap)).map(|row| {
                (
                    row.get_ulong(0).unwrap(),
                    row.get_string(1).unwrap().clone(),
                )
            });
            assert_eq!(Vec::from_iter(actual), rows);
        }
    }
}
