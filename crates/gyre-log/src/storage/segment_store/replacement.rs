//! Replaces a segment by a copy: one with intact entries from other members in place of the unreadable
//! ones (a repair), or one without its pruned entries (trimming).

use std::io;

use super::{SegmentManifest, SegmentStore};
use crate::storage::Entry;
use crate::storage::segment::{BLOCK_BYTES, build_segment_path};
use crate::storage::segment_copy::SegmentCopy;
use crate::storage::terms::TermIndex;

/// A store has at most one unfinished copy.
const COPY_FILE_NAME: &str = "trimmed-segment.tmp";

/// The bytes that one step reads from the segment.
const STEP_BYTES: usize = 512 << 10;

/// The result of [`SegmentStore::trim_before`].
pub(in crate::storage) enum TrimProgress {
    Unfinished,
    Finished,
    /// The entry at this index cannot be read.
    Unreadable(u64, io::Error),
}

pub(super) struct SegmentRepair {
    copy: SegmentCopy,
    /// Whether the next entry of `copy` is unreadable in the segment.
    needs_entries: bool,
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
    pub(in crate::storage) fn discard_copy(&mut self) -> io::Result<()> {
        (self.trimmed_copy, self.repair) = (None, None);
        match (self.file_system).remove_file(&self.directory.join(COPY_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn start_copy(&mut self, segment_index: u64, first_index: u64) -> io::Result<SegmentCopy> {
        self.discard_copy()?;
        self.file_system.create_directory(&self.directory)?;
        let file = (self.file_system).create_file(&self.directory.join(COPY_FILE_NAME))?;
        SegmentCopy::start(segment_index, file, first_index, &self.owner)
    }

    /// Writes `entries` to `copy`, and then about [`STEP_BYTES`] from its segment. Returns the error of the
    /// entry that `copy` needs next, if that is unreadable. A complete copy replaces the segment.
    fn continue_copy(
        &mut self,
        copy: &mut SegmentCopy,
        mut entries: Vec<Entry>,
        terms: &TermIndex,
    ) -> io::Result<TrimProgress> {
        let next_segment = (self.segments.iter()).find(|&&first| first > copy.segment_index);
        let end_index =
            (next_segment.copied()).unwrap_or(self.applied_extent.manifest.last_index + 1);
        let (mut progress, mut byte_count) = (TrimProgress::Unfinished, 0);
        while let next_index = copy.next_index() + entries.len() as u64
            && next_index < end_index
            && byte_count < STEP_BYTES
        {
            match self.read_block(next_index, terms) {
                Ok(block) => {
                    entries.extend_from_slice(block.get_entries_from(next_index).unwrap_or(&[]));
                    byte_count += block.count_data_bytes().max(BLOCK_BYTES);
                }
                Err(error) => {
                    progress = TrimProgress::Unreadable(next_index, error);
                    break;
                }
            }
        }
        if !copy.write_entries(entries, end_index)? {
            return Ok(progress);
        }
        let path = build_segment_path(&self.directory, copy.segment_index);
        (self.file_system).rename_file(&self.directory.join(COPY_FILE_NAME), &path)?;
        self.close_readers();
        if let Some(segment) = &mut self.applied_extent.manifest.last_segment
            && segment.first_index == copy.segment_index
        {
            (segment.length, segment.block_count) = (copy.length, copy.block_count);
            self.applied_extent.last_sector = copy.last_sector.clone();
        }
        self.file_system.sync_directory(&self.directory)?;
        Ok(TrimProgress::Finished)
    }

    /// Starts to repair the segment that holds `index`, without the entries before `first_index`.
    /// No block may be pending during a repair.
    pub fn start_repair(&mut self, index: u64, first_index: u64) -> io::Result<()> {
        let segment_index = self.find_segment(index);
        self.repair = Some(SegmentRepair {
            copy: self.start_copy(segment_index, first_index.max(segment_index))?,
            needs_entries: false,
        });
        Ok(())
    }

    /// Returns the index of the entry that the current repair writes next.
    pub fn get_repair_index(&self) -> Option<u64> {
        Some(self.repair.as_ref()?.copy.next_index())
    }

    /// Returns [`Self::get_repair_index`] if another member has to supply that entry.
    pub fn get_needed_index(&self) -> Option<u64> {
        let repair = self.repair.as_ref()?;
        repair.needs_entries.then(|| repair.copy.next_index())
    }

    /// Continues the repair with `entries`, which start at [`Self::get_repair_index`] and may be empty.
    /// After an error the repair is dropped, and the next failed read starts another.
    pub(in crate::storage) fn continue_repair(
        &mut self,
        entries: Vec<Entry>,
        terms: &TermIndex,
    ) -> io::Result<()> {
        let Some(SegmentRepair { mut copy, .. }) = self.repair.take() else {
            return Ok(());
        };
        match self.continue_copy(&mut copy, entries, terms) {
            Ok(TrimProgress::Finished) => {
                tracing::info!(directory = %self.directory.display(), segment = copy.segment_index, "repaired a segment");
            }
            Ok(progress) => {
                self.repair = Some(SegmentRepair {
                    copy,
                    needs_entries: matches!(progress, TrimProgress::Unreadable(..)),
                });
            }
            Err(error) => return self.discard_copy().and(Err(error)),
        }
        Ok(())
    }

    /// Takes a step toward files without the entries before `index`.
    ///
    /// The last checkpoint must need none of those, and must name a last segment without any.
    pub(in crate::storage) fn trim_before(
        &mut self,
        index: u64,
        terms: &TermIndex,
    ) -> io::Result<TrimProgress> {
        if self.has_segment_before(index) {
            self.remove_first_segment()?;
            return Ok(TrimProgress::Unfinished);
        }
        if self.repair.is_some() {
            return Ok(TrimProgress::Unfinished);
        }
        let segment_index = match self.segments[..] {
            [] => return Ok(TrimProgress::Finished),
            [first, _, ..] if first.max(self.trimmed_index) < index => first,
            _ => {
                self.discard_copy()?;
                self.file_system.sync_directory(&self.directory)?;
                return Ok(TrimProgress::Finished);
            }
        };
        let mut copy = match self.trimmed_copy.take() {
            Some(copy) if (copy.segment_index, copy.first_index) == (segment_index, index) => copy,
            _ => self.start_copy(segment_index, index)?,
        };
        match self.continue_copy(&mut copy, Vec::new(), terms)? {
            TrimProgress::Finished => self.trimmed_index = index,
            TrimProgress::Unfinished => self.trimmed_copy = Some(copy),
            unreadable => return Ok(unreadable),
        }
        Ok(TrimProgress::Unfinished)
    }
}
