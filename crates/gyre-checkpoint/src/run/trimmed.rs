//! A run without its expired tables, whose bytes are read from the whole run's file.

use std::ops::Range;

use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo, RunKind};

use super::{Directory, Expiry, Extent, RunError};

/// The run that a merge of only `source` would write.
pub struct TrimmedRun {
    pub source: RunId,
    pub info: RunInfo,
    /// The ranges of the source's file with the header and the live tables.
    source_ranges: Vec<Range<u64>>,
    /// The directory and the trailer.
    suffix: Vec<u8>,
}

impl TrimmedRun {
    /// Drops the tables of the run `source` that are dead in the later `checkpoint`, which has `expiry`.
    /// Returns `None` if there are none.
    pub fn new(source: &Directory, checkpoint: CheckpointId, expiry: &Expiry) -> Option<Self> {
        let epoch = source.id.checkpoint.epoch;
        let mut directory = Directory {
            id: RunId {
                kind: RunKind::Trimmed(checkpoint),
                ..source.id
            },
            tables: Vec::new(),
            declared_expiry: source.declared_expiry.clone(),
            applied_expiry: source.applied_expiry.clone(),
        };
        let mut length = source.tables.first()?.1.start_offset;
        let mut source_ranges = Vec::from_iter(Some(0..length));
        for (table, extent) in &source.tables {
            if expiry.is_expired(table, epoch) {
                directory.applied_expiry.raise_epoch(table, epoch + 1);
                continue;
            }
            source_ranges.push(extent.start_offset..extent.end_offset);
            let start_offset = length;
            length += extent.end_offset.checked_sub(extent.start_offset)?;
            let extent = Extent {
                start_offset,
                end_offset: length,
            };
            directory.tables.push((table.clone(), extent));
        }
        let mut suffix = Vec::new();
        directory.append_with_trailer(length, &mut suffix);
        (directory.tables.len() < source.tables.len()).then_some(Self {
            source: source.id,
            info: RunInfo {
                id: directory.id,
                byte_count: length + suffix.len() as u64,
            },
            source_ranges,
            suffix,
        })
    }

    /// Returns up to `length` bytes at `offset`. `read_source` returns a range of the source's file.
    pub fn read_range(
        &self,
        mut offset: u64,
        length: usize,
        read_source: impl Fn(u64, usize) -> Result<Vec<u8>, RunError>,
    ) -> Result<Vec<u8>, RunError> {
        let mut bytes = Vec::new();
        for range in &self.source_ranges {
            let skipped_length = offset.min(range.end - range.start);
            let start = range.start + skipped_length;
            let part_length = (range.end - start).min((length - bytes.len()) as u64);
            if part_length > 0 {
                bytes.append(&mut read_source(start, part_length as usize)?);
            }
            offset -= skipped_length;
        }
        bytes.extend((self.suffix.iter().skip(offset as usize)).take(length - bytes.len()));
        Ok(bytes)
    }
}
