//! What the footer of a Parquet file says, and the check that it describes the whole file.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use serde::Deserialize;

/// The signature, and the Thrift tag with which both a page header and a footer start.
const FILE_START: &[u8] = b"PAR1\x15";
const SIGNATURE_BYTES: u64 = 4;
/// The length of the footer, and the signature.
const TRAILER_BYTES: u64 = 8;
const SEARCH_BYTES: u64 = 1 << 20;

pub(super) fn open_reader(file: File) -> Result<SerializedFileReader<File>> {
    let reader = SerializedFileReader::new(file.try_clone()?)?;
    let declared_count = reader.metadata().file_metadata().num_rows();
    let groups = reader.metadata().row_groups().iter();
    let row_count: i128 = groups.map(|group| i128::from(group.num_rows())).sum();
    ensure!(
        row_count == i128::from(declared_count),
        "it declares {declared_count} rows, but its row groups have {row_count}"
    );
    check_single_file(&file, reader.metadata())?;
    Ok(reader)
}

/// Refuses `file` if its footer, which gave `metadata`, belongs to a file that starts later.
///
/// The offsets of such a footer are too low by that start. So the start is at most the length of the
/// gap before the footer, which in a single file is short.
fn check_single_file(file: &File, metadata: &ParquetMetaData) -> Result<()> {
    let trailer_offset = file.metadata()?.len().saturating_sub(TRAILER_BYTES);
    let mut footer_length = [0; 4];
    file.read_exact_at(&mut footer_length, trailer_offset)?;
    let footer_offset = trailer_offset.saturating_sub(u32::from_le_bytes(footer_length).into());
    let gap_length = (footer_offset.checked_sub(find_content_end(metadata)?))
        .context("its footer describes bytes that the file does not have")?;
    for start in (1..=gap_length).step_by(SEARCH_BYTES as usize) {
        let offset_count = SEARCH_BYTES.min(gap_length + 1 - start) as usize;
        let mut bytes = vec![0; offset_count + FILE_START.len() - 1];
        file.read_exact_at(&mut bytes, start)?;
        if let Some(index) = memchr::memmem::find(&bytes, FILE_START) {
            anyhow::bail!(
                "another file starts at byte {}, and Parquet files cannot be concatenated; pass the \
                 parts or their directory",
                start + index as u64
            );
        }
    }
    Ok(())
}

/// Returns the end of the last column chunk, page index or Bloom filter of `metadata`.
fn find_content_end(metadata: &ParquetMetaData) -> Result<u64> {
    let mut end = SIGNATURE_BYTES;
    for chunk in metadata
        .row_groups()
        .iter()
        .flat_map(|group| group.columns())
    {
        // Some writers give 0 as the offset of a missing page.
        let offsets = [
            chunk.dictionary_page_offset(),
            Some(chunk.data_page_offset()),
        ];
        let chunk_offset = offsets.into_iter().flatten().filter(|&it| it != 0).min();
        for range in [
            chunk_offset.zip(Some(chunk.compressed_size())),
            (chunk.column_index_offset()).zip(chunk.column_index_length().map(i64::from)),
            (chunk.offset_index_offset()).zip(chunk.offset_index_length().map(i64::from)),
            (chunk.bloom_filter_offset()).zip(chunk.bloom_filter_length().map(i64::from)),
        ] {
            let (offset, length) = range.unwrap_or_default();
            ensure!(
                offset >= 0 && length >= 0,
                "its footer has a negative offset or length"
            );
            end = end.max(offset.unsigned_abs() + length.unsigned_abs());
        }
    }
    Ok(end)
}

/// A level of the index of a pandas frame.
#[derive(Deserialize)]
#[serde(untagged)]
pub(super) enum PandasIndex {
    /// The path of a column, which is stored after the frame's columns.
    Column(String),
    /// Evenly spaced integers, which are stored in no column.
    Range {
        name: serde_json::Value,
        start: i64,
        step: i64,
    },
}

/// Returns the levels of the index, if pandas has written the file with `metadata`.
pub(super) fn list_pandas_indexes(metadata: &ParquetMetaData) -> Result<Vec<PandasIndex>> {
    #[derive(Deserialize)]
    struct Frame {
        #[serde(default)]
        index_columns: Vec<PandasIndex>,
    }
    let mut entries = metadata
        .file_metadata()
        .key_value_metadata()
        .into_iter()
        .flatten();
    match entries
        .find(|entry| entry.key == "pandas")
        .and_then(|entry| entry.value.as_ref())
    {
        Some(json) => Ok(
            serde_json::from_str::<Frame>(&replace_non_finite_numbers(json))
                .context("its pandas metadata is invalid")?
                .index_columns,
        ),
        None => Ok(Vec::new()),
    }
}

/// Returns `json` with 0 for each `NaN` and `Infinity`, which Python writes although JSON lacks them.
fn replace_non_finite_numbers(mut json: &str) -> String {
    let mut output = String::with_capacity(json.len());
    let (mut is_in_string, mut is_escaped) = (false, false);
    while let Some(character) = json.chars().next() {
        if !is_in_string
            && let Some(suffix) =
                (json.strip_prefix("NaN")).or_else(|| json.strip_prefix("Infinity"))
        {
            output.push('0');
            json = suffix;
            continue;
        }
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        output.push(character);
        json = &json[character.len_utf8()..];
    }
    output
}
