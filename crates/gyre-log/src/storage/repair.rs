//! Rewrites a damaged segment from entries that another replica supplies.
//!
//! Block boundaries and encoding depend only on the entries, so the rewrite normally reproduces the
//! segment byte for byte. It is done in place, and a crash leaves the segment no worse than before.

use std::io;

use gyre_fs::File;

use super::segment::{Block, find_block_length, get_block_bytes, prepare_rewrite};
use super::{Entry, SegmentOwner};

pub(super) struct SegmentRepair {
    /// The index that names the segment.
    pub segment_index: u64,
    /// The index of the first entry that is written.
    pub first_index: u64,
    file: Box<dyn File>,
    /// The entries that do not fill a block yet.
    pending: Block,
    block_bytes: usize,
    pub length: u64,
    pub block_count: u32,
}

impl SegmentRepair {
    /// Starts rewriting `file` with the entries from `first_index` on.
    pub fn start(
        segment_index: u64,
        file: Box<dyn File>,
        first_index: u64,
        owner: &SegmentOwner,
    ) -> io::Result<Self> {
        let header = prepare_rewrite(&*file, owner)?;
        file.write_all_at(&header, 0)?;
        Ok(Self {
            segment_index,
            first_index,
            file,
            pending: Block {
                first_index,
                entries: Vec::new(),
            },
            block_bytes: get_block_bytes(&header),
            length: header.len() as u64,
            block_count: 0,
        })
    }

    /// Returns the index of the entry that is needed next.
    pub fn next_index(&self) -> u64 {
        self.pending.first_index + self.pending.entries.len() as u64
    }

    /// Adds `entries`, which start at [`Self::next_index`], and returns whether the segment is now
    /// durably complete. The segment ends before `end_index`.
    pub fn write_entries(&mut self, mut entries: Vec<Entry>, end_index: u64) -> io::Result<bool> {
        entries.truncate((end_index - self.next_index()) as usize);
        self.pending.entries.extend(entries);
        let is_complete = self.next_index() == end_index;
        while let Some(length) = find_block_length(&self.pending.entries, self.block_bytes)
            .or(Some(self.pending.entries.len()).filter(|&length| is_complete && length > 0))
        {
            let block = Block {
                first_index: self.pending.first_index,
                entries: self.pending.entries.drain(..length).collect(),
            };
            let mut buffer = Vec::new();
            block.encode_into(&mut buffer);
            self.file.write_all_at(&buffer, self.length)?;
            self.pending.first_index += length as u64;
            self.length += buffer.len() as u64;
            self.block_count += 1;
        }
        if is_complete {
            self.file.set_length(self.length)?;
        }
        self.file.sync()?;
        Ok(is_complete)
    }
}
