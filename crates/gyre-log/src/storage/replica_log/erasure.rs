//! Removes every pruned entry from the segments, although retained ones share its file.

use std::io;
use std::ops::Range;

use super::ReplicaLog;
use crate::storage::segment::{BLOCK_BYTES, Block, find_block_length};
use crate::storage::segment_store::TrimProgress;

impl ReplicaLog {
    /// Moves the pruned entries from the tail to the store, and closes the segment that has any.
    /// Returns `false` if that has to wait for a repair, a checkpoint or another applied entry.
    pub fn isolate_pruned_entries(&mut self, applied_index: u64) -> io::Result<bool> {
        if self.has_stale_references || self.is_repairing() {
            return Ok(false);
        }
        let index = (self.prunable_index.min(applied_index)).max(self.first_index());
        self.write_entries(self.get_first_unwritten_index()..index)?;
        if (self.store.get_written_extent().manifest).has_open_segment_before(index) {
            self.store.close_last_segment();
            self.write_entries(self.get_first_unwritten_index()..applied_index + 1)?;
        }
        self.release_entries(applied_index);
        self.prune(index);
        let manifest = self.store.applied_extent().manifest;
        Ok(self.first_index() == index && !manifest.has_open_segment_before(index))
    }

    /// Appends the entries of `indexes` to the store, even if they end in an incomplete block.
    fn write_entries(&mut self, mut indexes: Range<u64>) -> io::Result<()> {
        let mut blocks = Vec::new();
        while !indexes.is_empty() {
            let iterate_entries = || self.iterate_tail(indexes.start, indexes.end - 1);
            let length = find_block_length(iterate_entries(), BLOCK_BYTES).unwrap_or(usize::MAX);
            let block = Block {
                first_index: indexes.start,
                entries: iterate_entries().take(length).cloned().collect(),
            };
            indexes.start += block.entries.len() as u64;
            blocks.push(block);
        }
        self.store.append_blocks(&blocks)
    }

    /// Starts to remove the isolated entries. A checkpoint must have followed their isolation.
    pub fn start_trimming(&mut self) {
        self.trim_index = Some(self.checkpointed_first_index);
    }

    /// Continues to remove the isolated entries, and returns whether none is left.
    pub fn trim_segments(&mut self) -> io::Result<bool> {
        let Some(index) = self.trim_index else {
            return Ok(true);
        };
        match self.store.trim_before(index, &self.terms)? {
            TrimProgress::Unfinished => {}
            TrimProgress::Finished => self.trim_index = None,
            TrimProgress::Unreadable(index, error) if index >= self.first_index() => {
                self.read_error.replace(Some((index, error)));
            }
            // No repair restores an entry that has been pruned meanwhile.
            TrimProgress::Unreadable(..) => self.start_trimming(),
        }
        Ok(self.trim_index.is_none())
    }
}
