//! The Raft log of one replica: segments on disk, followed by recent entries in memory.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use gyre_storage::FileSystem;
use serde::{Deserialize, Serialize};

use super::segment::{BLOCK_BYTES, BLOCK_ENTRIES, Block, find_block_length};
use super::segment_store::{SegmentManifest, SegmentStore};
use super::{Entry, EntryId, HardState, SegmentOwner, Snapshot, WalRecord};
use crate::GroupId;

/// What a checkpoint records about a log, apart from its unflushed entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogImage {
    /// The name of the segments' directory.
    pub directory_name: String,
    /// The entry before the first retained one.
    base: EntryId,
    /// The first entry of each term after `base`.
    term_starts: Vec<EntryId>,
    pub(super) store: SegmentManifest,
    /// See [`WalRecord::LastSector`], which stores it.
    #[serde(skip)]
    pub(super) last_sector: Bytes,
}

pub(crate) struct ReplicaLog {
    directory_name: String,
    base: EntryId,
    term_starts: Vec<EntryId>,
    /// The first index whose segment a restart from the last checkpoint would expect.
    checkpointed_first_index: u64,
    /// The next entry that [`Self::scrub_block`] verifies.
    scrub_index: u64,
    store: SegmentStore,
    /// The entries after the segments. The write-ahead log makes them durable.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// The index and error of a failed read of a segment, which Raft's interface cannot report.
    read_error: Cell<Option<(u64, io::Error)>>,
}

impl ReplicaLog {
    /// Returns a log that is empty after `base`, with its segments in `parent/directory_name`.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        parent: &Path,
        owner: SegmentOwner,
        directory_name: String,
        base: EntryId,
    ) -> Self {
        Self {
            store: SegmentStore::new(file_system, parent.join(&directory_name), owner, base.index),
            directory_name,
            base,
            term_starts: Vec::new(),
            checkpointed_first_index: base.index + 1,
            scrub_index: 0,
            tail: VecDeque::new(),
            tail_bytes: 0,
            read_error: Cell::new(None),
        }
    }

    /// Opens the log that `image` and its unflushed `entries` describe.
    pub fn recover(
        file_system: Arc<dyn FileSystem>,
        parent: &Path,
        owner: SegmentOwner,
        image: LogImage,
        entries: Vec<Entry>,
    ) -> io::Result<Self> {
        let mut log = Self::new(file_system, parent, owner, image.directory_name, image.base);
        log.term_starts = image.term_starts;
        let damage = log
            .store
            .recover(image.store, &image.last_sector, log.first_index())?;
        log.read_error.set(damage);
        log.complete_checkpoint();
        log.append(log.first_tail_index(), entries);
        Ok(log)
    }

    pub fn capture_image(&self) -> LogImage {
        LogImage {
            directory_name: self.directory_name.clone(),
            base: self.base,
            term_starts: self.term_starts.clone(),
            store: self.store.manifest(),
            last_sector: self.store.last_sector(),
        }
    }

    /// Returns the records that describe the replica of `group` that has this log.
    pub fn build_checkpoint(
        &self,
        group: GroupId,
        hard_state: HardState,
        applied_index: u64,
        snapshot: Snapshot,
    ) -> [WalRecord; 3] {
        [
            WalRecord::Open {
                group,
                log: self.capture_image(),
                applied_index: applied_index.max(self.base.index),
                snapshot,
            },
            WalRecord::Append {
                group,
                hard_state,
                first_index: self.first_tail_index(),
                entries: self.tail().iter().cloned().collect(),
            },
            WalRecord::LastSector {
                group,
                bytes: self.store.last_sector(),
            },
        ]
    }

    pub fn directory_name(&self) -> &str {
        &self.directory_name
    }

    pub fn base(&self) -> EntryId {
        self.base
    }

    pub fn first_index(&self) -> u64 {
        self.base.index + 1
    }

    pub fn first_tail_index(&self) -> u64 {
        self.store.manifest().last_index + 1
    }

    pub fn last_index(&self) -> u64 {
        self.store.manifest().last_index + self.tail.len() as u64
    }

    pub fn tail(&self) -> &VecDeque<Entry> {
        &self.tail
    }

    /// Returns the term of the entry at `index`, which must be in `base.index..=last_index`.
    pub fn get_term(&self, index: u64) -> u64 {
        let count = self
            .term_starts
            .partition_point(|start| start.index <= index);
        self.term_starts[..count].last().unwrap_or(&self.base).term
    }

    /// Replaces the entries from `first_index` on with `entries`.
    pub fn append(&mut self, first_index: u64, entries: impl IntoIterator<Item = Entry>) {
        assert!(
            (self.first_tail_index()..=self.last_index() + 1).contains(&first_index),
            "first_index {first_index} must be in {}..={}",
            self.first_tail_index(),
            self.last_index() + 1,
        );
        let kept_count = (first_index - self.first_tail_index()) as usize;
        let removed = self.tail.drain(kept_count..);
        self.tail_bytes -= removed.map(|entry| entry.data.len()).sum::<usize>();
        let count = (self.term_starts).partition_point(|start| start.index < first_index);
        self.term_starts.truncate(count);
        for (index, entry) in (first_index..).zip(entries) {
            let term = entry.term;
            if self.term_starts.last().unwrap_or(&self.base).term != term {
                self.term_starts.push(EntryId { term, index });
            }
            self.tail_bytes += entry.data.len();
            self.tail.push_back(entry);
        }
    }

    /// Returns a prefix of the retained entries `first_index..end_index`, which stops before the
    /// entry that would exceed `max_bytes` but is not empty unless the range is.
    ///
    /// Returns `None` if a segment cannot be read; [`Self::take_read_error`] has the cause.
    pub fn read_entries(
        &self,
        first_index: u64,
        end_index: u64,
        max_bytes: u64,
    ) -> Option<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut byte_count = 0;
        let mut index = first_index;
        while index < end_index && (entries.is_empty() || byte_count < max_bytes) {
            let block;
            let available = match index.checked_sub(self.first_tail_index()) {
                Some(offset) => std::slice::from_ref(&self.tail[offset as usize]),
                None => {
                    let result = self.store.read_block(index);
                    block = result
                        .map_err(|error| self.read_error.set(Some((index, error))))
                        .ok()?;
                    block.get_entries_from(index)?
                }
            };
            for entry in available.iter().take((end_index - index) as usize) {
                byte_count += (size_of::<Entry>() + entry.data.len()) as u64;
                if byte_count > max_bytes && !entries.is_empty() {
                    return Some(entries);
                }
                entries.push(entry.clone());
                index += 1;
            }
        }
        Some(entries)
    }

    pub fn take_read_error(&self) -> Option<(u64, io::Error)> {
        self.read_error.take()
    }

    /// Starts rewriting the segment that holds `index`, unless that entry has been pruned.
    pub fn start_repair(&mut self, index: u64) -> io::Result<()> {
        if index < self.first_index() {
            return Ok(());
        }
        self.store.start_repair(index, self.first_index())
    }

    /// Returns the index of the entry that the current repair needs next.
    pub fn get_needed_index(&self) -> Option<u64> {
        self.store.get_needed_index()
    }

    /// Continues the repair with `entries`, which start at [`Self::get_needed_index`].
    pub fn continue_repair(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        self.store.continue_repair(entries)?;
        // Reads that failed before this may succeed now.
        self.read_error.set(None);
        Ok(())
    }

    /// Returns the number of entries in the next block, if those up to `applied_index` fill one.
    fn find_block_length(&self, applied_index: u64) -> Option<usize> {
        if self.tail_bytes < BLOCK_BYTES && self.tail.len() < BLOCK_ENTRIES {
            return None;
        }
        let applied_count = (applied_index + 1).saturating_sub(self.first_tail_index()) as usize;
        find_block_length(self.tail.iter().take(applied_count))
    }

    /// Returns the bytes in memory if [`Self::flush_blocks`] has work to do.
    pub fn get_flush_backlog(&self, applied_index: u64) -> Option<usize> {
        self.find_block_length(applied_index)
            .map(|_| self.tail_bytes)
    }

    /// Moves the full blocks among the entries up to `applied_index` to the store.
    pub fn flush_blocks(&mut self, applied_index: u64) -> io::Result<()> {
        while let Some(length) = self.find_block_length(applied_index) {
            let block = Block {
                first_index: self.first_tail_index(),
                entries: self.tail.range(..length).cloned().collect(),
            };
            let byte_count = block.count_data_bytes();
            self.store.append_block(block)?;
            self.tail.drain(..length);
            self.tail_bytes -= byte_count;
        }
        Ok(())
    }

    /// Stops retaining the flushed entries before `index`.
    pub fn prune(&mut self, index: u64) {
        let index = index.min(self.first_tail_index()).saturating_sub(1);
        if index > self.base.index {
            let term = self.get_term(index);
            self.base = EntryId { term, index };
            self.term_starts.retain(|start| start.index > index);
            // The other members prune too, so the repair has to start over after the new base.
            if self
                .get_needed_index()
                .is_some_and(|needed_index| needed_index <= index)
            {
                self.store.cancel_repair();
            }
        }
    }

    /// Returns whether a pruned segment can be deleted only after another checkpoint.
    pub fn needs_checkpoint(&self) -> bool {
        self.store.has_segment_before(self.first_index())
            && !self.store.has_segment_before(self.checkpointed_first_index)
    }

    /// Reports that a checkpoint with the current [`Self::capture_image`] is durable.
    pub fn complete_checkpoint(&mut self) {
        // The image names the last segment even if all of its entries are pruned.
        self.checkpointed_first_index = self.first_index().min(self.first_tail_index() - 1);
    }

    /// Deletes one pruned segment, if there is any.
    pub fn remove_pruned_segment(&mut self) -> io::Result<()> {
        if self.store.has_segment_before(self.checkpointed_first_index) {
            self.store.remove_first_segment()?;
        }
        Ok(())
    }

    /// Verifies the next block, so that corruption is found while other copies exist.
    /// A failure goes to [`Self::take_read_error`].
    pub fn scrub_block(&mut self) {
        let flushed_range = self.first_index()..self.first_tail_index();
        if !flushed_range.contains(&self.scrub_index) {
            self.scrub_index = flushed_range.start;
        }
        if !flushed_range.is_empty() {
            match self.store.verify_block(self.scrub_index) {
                Ok(next_index) => self.scrub_index = next_index,
                Err(error) => self.read_error.set(Some((self.scrub_index, error))),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_storage::SimulatedFileSystem;

    use super::*;
    use crate::codec::{decode, encode};
    use crate::storage::segment::build_segment_path;
    use crate::storage::{SECTOR_BYTES, replay_records};

    #[test]
    fn sector_that_an_append_destroys_is_restored_from_the_checkpoint() {
        let disk: Arc<dyn FileSystem> = Arc::new(SimulatedFileSystem::new(0));
        let (parent, owner) = (Path::new(""), SegmentOwner::default());
        let mut log = ReplicaLog::new(
            disk.clone(),
            parent,
            owner.clone(),
            "group".into(),
            EntryId::INITIAL,
        );
        let entry = Entry {
            term: 1,
            is_membership: false,
            data: vec![1; BLOCK_BYTES].into(),
        };
        log.append(2, [entry.clone()]);
        log.flush_blocks(2).unwrap();
        for _ in 0..2 {
            let snapshot = Snapshot {
                index: 2,
                membership: Default::default(),
                state: Bytes::new(),
            };
            let records = (log.build_checkpoint(0, HardState::default(), 2, snapshot))
                .map(|record| decode(&encode(&record)).unwrap());
            let path = build_segment_path(Path::new("group"), 2);
            let file = disk.open_file(&path).unwrap();
            let offset = file.get_length().unwrap() / SECTOR_BYTES as u64 * SECTOR_BYTES as u64;
            file.write_all_at(&[0xff; SECTOR_BYTES], offset).unwrap();

            let replica = replay_records(records.into()).unwrap().remove(&0).unwrap();
            log = ReplicaLog::recover(
                disk.clone(),
                parent,
                owner.clone(),
                replica.log,
                replica.entries,
            )
            .unwrap();
            assert!(log.read_entries(2, 3, u64::MAX) == Some(vec![entry.clone()]));
        }
    }

    #[test]
    fn last_segment_of_a_checkpoint_is_deleted_only_after_the_next_checkpoint() {
        let disk: Arc<dyn FileSystem> = Arc::new(SimulatedFileSystem::new(0));
        let parent = Path::new("");
        let mut log = ReplicaLog::new(
            disk.clone(),
            parent,
            SegmentOwner::default(),
            "group".into(),
            EntryId::INITIAL,
        );
        let append_segment = |log: &mut ReplicaLog| {
            let entry = Entry {
                term: 1,
                is_membership: false,
                data: vec![0; 1 << 20].into(),
            };
            log.append(log.last_index() + 1, [entry]);
            log.flush_blocks(log.last_index()).unwrap();
        };
        let count_kept_segments = |log: &mut ReplicaLog| {
            log.remove_pruned_segment().unwrap();
            disk.list_directory(Path::new("group")).unwrap().len()
        };
        append_segment(&mut log);
        log.prune(u64::MAX);
        log.complete_checkpoint();
        append_segment(&mut log);

        // A restart would report a missing first segment as corruption.
        assert_eq!(count_kept_segments(&mut log), 2);
        assert!(log.needs_checkpoint());
        log.complete_checkpoint();
        assert_eq!(count_kept_segments(&mut log), 1);
    }
}
