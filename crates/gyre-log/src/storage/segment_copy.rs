//! Writes a new file that replaces a segment once it is complete.
//!
//! The segment stays readable meanwhile. Even a damaged one can hold the only intact copy of an entry.

use std::io;

use bytes::Bytes;
use gyre_fs::File;

use super::segment::{
    BLOCK_BYTES, Block, encode_segment_header, extend_last_sector, find_block_length,
};
use super::{Entry, SegmentOwner};

pub(super) struct SegmentCopy {
    /// The index that names the segment.
    pub segment_index: u64,
    /// The index of the first entry that is written.
    pub first_index: u64,
    file: Box<dyn File>,
    /// The entries that do not fill a block yet.
    pending: Block,
    pub length: u64,
    pub block_count: u32,
    /// The written bytes of the partly filled sector.
    pub last_sector: Bytes,
}

impl SegmentCopy {
    /// Starts to fill the empty `file` with the entries from `first_index` on.
    pub fn start(
        segment_index: u64,
        file: Box<dyn File>,
        first_index: u64,
        owner: &SegmentOwner,
    ) -> io::Result<Self> {
        let mut copy = Self {
            segment_index,
            first_index,
            file,
            pending: Block {
                first_index,
                entries: Vec::new(),
            },
            length: 0,
            block_count: 0,
            last_sector: Bytes::new(),
        };
        let mut header = Vec::new();
        encode_segment_header(&mut header, owner);
        copy.append_bytes(&header)?;
        Ok(copy)
    }

    /// Returns the index of the entry that is needed next.
    pub fn next_index(&self) -> u64 {
        self.pending.first_index + self.pending.entries.len() as u64
    }

    /// Adds `entries`, which start at [`Self::next_index`], and returns whether the file is now
    /// durably complete. The segment ends before `end_index`.
    pub fn write_entries(&mut self, mut entries: Vec<Entry>, end_index: u64) -> io::Result<bool> {
        entries.truncate((end_index - self.next_index()) as usize);
        self.pending.entries.extend(entries);
        let is_complete = self.next_index() == end_index;
        while let Some(length) = find_block_length(&self.pending.entries, BLOCK_BYTES)
            .or(Some(self.pending.entries.len()).filter(|&length| is_complete && length > 0))
        {
            let block = Block {
                first_index: self.pending.first_index,
                entries: self.pending.entries.drain(..length).collect(),
            };
            let mut buffer = Vec::new();
            block.encode_into(&mut buffer);
            self.append_bytes(&buffer)?;
            self.pending.first_index += length as u64;
            self.block_count += 1;
        }
        self.file.sync()?;
        Ok(is_complete)
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.length)?;
        self.length += bytes.len() as u64;
        self.last_sector = extend_last_sector(&self.last_sector, bytes);
        Ok(())
    }
}
