//! Replaces the first segment by a copy without its pruned entries.

use std::io;

use super::{SegmentManifest, SegmentStore};
use crate::storage::repair::SegmentRepair;
use crate::storage::segment::{BLOCK_BYTES, build_segment_path};

const COPY_FILE_NAME: &str = "trimmed-segment.tmp";

/// The bytes that one step copies.
const STEP_BYTES: usize = 512 << 10;

/// The result of [`SegmentStore::trim_before`].
pub(in crate::storage) enum TrimProgress {
    Unfinished,
    Finished,
    /// The entry at this index cannot be read.
    Unreadable(u64, io::Error),
}

impl SegmentManifest {
    /// Returns whether the last segment starts before `index`.
    pub fn has_open_segment_before(&self, index: u64) -> bool {
        (self.last_segment).is_some_and(|segment| segment.first_index < index)
    }
}

impl SegmentStore {
    pub fn close_last_segment(&mut self) {
        self.is_last_segment_closed = true;
    }

    /// Removes the unfinished copy, or the one that a crash has left.
    fn discard_trimmed_copy(&mut self) -> io::Result<()> {
        self.trimmed_copy = None;
        match (self.file_system).remove_file(&self.directory.join(COPY_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Takes a step toward files without the entries before `index`.
    ///
    /// The last checkpoint must need none of those, and must name a last segment without any.
    pub(in crate::storage) fn trim_before(&mut self, index: u64) -> io::Result<TrimProgress> {
        if self.has_segment_before(index) {
            self.remove_first_segment()?;
            return Ok(TrimProgress::Unfinished);
        }
        let (segment_index, end_index) = match self.segments[..] {
            [] => return Ok(TrimProgress::Finished),
            [first, second, ..] if first.max(self.trimmed_index) < index => (first, second),
            _ => {
                self.discard_trimmed_copy()?;
                self.file_system.sync_directory(&self.directory)?;
                return Ok(TrimProgress::Finished);
            }
        };
        if self.repair.is_some() {
            return Ok(TrimProgress::Unfinished);
        }
        let copy_path = self.directory.join(COPY_FILE_NAME);
        let mut copy = match self.trimmed_copy.take() {
            Some(copy) if (copy.segment_index, copy.first_index) == (segment_index, index) => copy,
            _ => {
                self.discard_trimmed_copy()?;
                let file = self.file_system.create_file(&copy_path)?;
                SegmentRepair::start(segment_index, file, index, &self.owner)?
            }
        };
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        while let next_index = copy.next_index() + entries.len() as u64
            && next_index < end_index
            && byte_count < STEP_BYTES
        {
            let block = match self.read_block(next_index) {
                Ok(block) => block,
                Err(error) => return Ok(TrimProgress::Unreadable(next_index, error)),
            };
            entries.extend_from_slice(block.get_entries_from(next_index).unwrap_or_default());
            byte_count += block.count_data_bytes().max(BLOCK_BYTES);
        }
        if copy.write_entries(entries, end_index)? {
            let path = build_segment_path(&self.directory, segment_index);
            self.file_system.rename_file(&copy_path, &path)?;
            (*self.reader.get_mut(), self.scrub_reader) = (None, None);
            self.trimmed_index = index;
        } else {
            self.trimmed_copy = Some(copy);
        }
        Ok(TrimProgress::Unfinished)
    }
}
