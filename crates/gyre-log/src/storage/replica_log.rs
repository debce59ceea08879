//! The Raft log of one replica: segments on disk, followed by recent entries in memory.

mod erasure;
mod integrity;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use gyre_fs::FileSystem;
use serde::{Deserialize, Serialize};

pub(crate) use self::integrity::ScrubState;
use super::recovery::LogUpdate;
use super::segment::{BLOCK_BYTES, BLOCK_ENTRIES, Block, find_block_length};
use super::segment_store::{SegmentExtent, SegmentManifest, SegmentStore};
use super::terms::TermIndex;
use super::{
    Entry, EntryId, HardState, SegmentOwner, Snapshot, StoredRange, Wal, WalRecord,
    tolerate_full_disk,
};
use crate::GroupId;

/// The new bytes in complete blocks from which a sync writes those blocks at once. Fewer do not pay for
/// the second sync, which also updates the file's length.
const MIN_DIRECT_BYTES: usize = 24 << 10;
/// The same while syncs stall. One poll would otherwise wait for a sync per replica.
const MIN_STALLED_DIRECT_BYTES: usize = FLUSH_BYTES;
/// The bytes that are moved from the write-ahead log to the segments together.
const FLUSH_BYTES: usize = 512 << 10;

/// What a checkpoint records about a log, apart from its unflushed entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogImage {
    /// The name of the segments' directory.
    pub directory_name: String,
    terms: TermIndex,
    pub(super) store: SegmentManifest,
    /// See [`WalRecord::LastSector`], which stores it.
    #[serde(skip)]
    pub(super) last_sector: Bytes,
    /// See [`WalRecord::Scrub`], which stores it.
    #[serde(skip)]
    pub(super) scrub: ScrubState,
}

pub(crate) struct ReplicaLog {
    directory_name: String,
    terms: TermIndex,
    /// The first index whose segment a restart from the last checkpoint would expect.
    checkpointed_first_index: u64,
    /// The greatest argument of [`Self::prune`].
    prunable_index: u64,
    /// The index before which [`Self::trim_segments`] removes all entries.
    trim_index: Option<u64>,
    scrub: ScrubState,
    store: SegmentStore,
    /// The entries after the applied blocks. The write-ahead log holds them or refers to them.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// The entries just before `tail`.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
    /// The first index that has been appended since the last [`Self::stage_changes`].
    unstaged_index: Option<u64>,
    /// Whether the write-ahead log describes the segments wrongly: it refers to discarded blocks, or a repair
    /// has started or changed the extent. No segment may be written until the next checkpoint.
    has_stale_references: bool,
    /// The index and error of a failed read of a segment, which Raft's interface cannot report.
    read_error: RefCell<Option<(u64, io::Error)>>,
}

/// The result of [`ReplicaLog::recover`].
pub(crate) struct RecoveredLog {
    pub log: ReplicaLog,
    pub hard_state: HardState,
    /// Why entries that only the segments held are lost. The other fields then describe an earlier state.
    pub rollback_error: Option<io::Error>,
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
            terms: TermIndex::new(base),
            checkpointed_first_index: base.index + 1,
            prunable_index: 0,
            trim_index: None,
            scrub: ScrubState::default(),
            tail: VecDeque::new(),
            tail_bytes: 0,
            cache: VecDeque::new(),
            cache_bytes: 0,
            unstaged_index: None,
            has_stale_references: false,
            read_error: RefCell::new(None),
        }
    }

    /// Opens the log that `image` and its `updates` describe.
    pub fn recover(
        file_system: Arc<dyn FileSystem>,
        parent: &Path,
        owner: SegmentOwner,
        image: LogImage,
        updates: Vec<LogUpdate>,
    ) -> io::Result<RecoveredLog> {
        let base = image.terms.base();
        let mut log = Self::new(file_system, parent, owner, image.directory_name, base);
        (log.terms, log.scrub) = (image.terms, image.scrub);
        let applied_extent = SegmentExtent {
            manifest: image.store,
            last_sector: image.last_sector,
        };
        let pending_extent = updates.iter().rev().find_map(|update| match update {
            LogUpdate::AppendStored(range, _) => Some(range.end.clone()),
            LogUpdate::Append { .. } => None,
        });
        let damage = (log.store).recover(applied_extent, pending_extent, log.first_index())?;
        log.read_error.replace(damage);
        log.complete_checkpoint();

        let (mut last_hard_state, mut rollback_error) = (HardState::default(), None);
        for update in updates {
            match update {
                LogUpdate::Append {
                    hard_state,
                    first_index,
                    entries,
                } => {
                    log.replace_tail(first_index, entries)?;
                    last_hard_state = hard_state;
                }
                LogUpdate::AppendStored(range, terms) => {
                    log.check_continuation(range.first_index)?;
                    match log.read_stored_range(&range, terms.as_ref()) {
                        Ok(entries) => log.replace_tail(range.first_index, entries)?,
                        Err(error) => {
                            log.discard_pending_blocks();
                            rollback_error = Some(error);
                            break;
                        }
                    }
                }
            }
        }
        Ok(RecoveredLog {
            log,
            hard_state: last_hard_state,
            rollback_error,
        })
    }

    /// Fails unless entries can be appended at `first_index`.
    fn check_continuation(&self, first_index: u64) -> io::Result<()> {
        let valid_indexes = self.first_tail_index()..=self.last_index() + 1;
        if valid_indexes.contains(&first_index) {
            return Ok(());
        }
        let message = format!(
            "first_index {first_index} of an append to {} must be in {valid_indexes:?}",
            self.directory_name
        );
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    fn read_stored_range(
        &self,
        range: &StoredRange,
        terms: Option<&TermIndex>,
    ) -> io::Result<Vec<Entry>> {
        let (mut entries, mut index) = (Vec::new(), range.first_index);
        let last_index = range.end.manifest.last_index;
        while index <= last_index {
            let block = match terms {
                Some(terms) => self.store.read_block(index, terms)?,
                None => self.store.read_unverified_block(index)?,
            };
            entries.extend_from_slice(block.get_entries_from(index).unwrap_or_default());
            index = range.first_index + entries.len() as u64;
        }
        if index - 1 != last_index
            || entries.last().map(|entry| entry.term) != Some(range.last_term)
        {
            return Err(self.store.create_missing_error(last_index));
        }
        Ok(entries)
    }

    pub fn capture_image(&self) -> LogImage {
        LogImage {
            directory_name: self.directory_name.clone(),
            terms: self.terms.clone(),
            store: self.store.applied_extent().manifest,
            last_sector: self.store.applied_extent().last_sector.clone(),
            scrub: self.scrub.clone(),
        }
    }

    /// Returns the records that describe the replica of `group` that has this log.
    pub fn build_checkpoint(
        &self,
        group: GroupId,
        hard_state: HardState,
        applied_index: u64,
        snapshot: Snapshot,
    ) -> [WalRecord; 4] {
        [
            WalRecord::Open {
                group,
                log: self.capture_image(),
                applied_index: applied_index.max(self.base().index),
                snapshot,
            },
            WalRecord::Append {
                group,
                hard_state,
                first_index: self.first_tail_index(),
                entries: self.tail.iter().cloned().collect(),
            },
            WalRecord::LastSector {
                group,
                bytes: self.store.applied_extent().last_sector.clone(),
            },
            WalRecord::Scrub {
                group,
                state: self.scrub.clone(),
            },
        ]
    }

    pub fn directory_name(&self) -> &str {
        &self.directory_name
    }

    /// Returns the disk space of the segments.
    pub fn measure_bytes(&mut self) -> u64 {
        self.store.measure_bytes()
    }

    pub fn count_bytes_before(&self, index: u64) -> u64 {
        self.store.count_bytes_before(index)
    }

    pub fn base(&self) -> EntryId {
        self.terms.base()
    }

    pub fn first_index(&self) -> u64 {
        self.base().index + 1
    }

    pub fn first_tail_index(&self) -> u64 {
        self.store.applied_extent().manifest.last_index + 1
    }

    pub fn last_index(&self) -> u64 {
        self.store.applied_extent().manifest.last_index + self.tail.len() as u64
    }

    /// Returns the term of the entry at `index`, which must be in `base.index..=last_index`.
    pub fn get_term(&self, index: u64) -> u64 {
        self.terms.get_term(index)
    }

    /// Replaces the entries from `first_index` on with `entries`.
    pub fn append(&mut self, first_index: u64, entries: impl IntoIterator<Item = Entry>) {
        if first_index < self.get_first_unwritten_index() {
            self.discard_pending_blocks();
        }
        self.unstaged_index = Some(first_index.min(self.unstaged_index.unwrap_or(u64::MAX)));
        if let Err(error) = self.replace_tail(first_index, entries) {
            panic!("{error}");
        }
    }

    fn replace_tail(
        &mut self,
        first_index: u64,
        entries: impl IntoIterator<Item = Entry>,
    ) -> io::Result<()> {
        self.check_continuation(first_index)?;
        let kept_count = (first_index - self.first_tail_index()) as usize;
        let removed = self.tail.drain(kept_count..);
        self.tail_bytes -= removed.map(|entry| entry.data.len()).sum::<usize>();
        self.terms.truncate(first_index);
        for (index, entry) in (first_index..).zip(entries) {
            let term = entry.term;
            self.terms.push(EntryId { term, index });
            self.tail_bytes += entry.data.len();
            self.tail.push_back(entry);
        }
        Ok(())
    }

    /// Returns a prefix of the retained entries `first_index..end_index`, which stops before the
    /// entry that would exceed `max_bytes` or is unreadable, but is not empty unless the range is.
    ///
    /// Returns `None` if the first entry is unreadable; [`Self::take_read_error`] has the cause.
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
            let available = match self.find_resident_entry(index) {
                Some(entry) => std::slice::from_ref(entry),
                None => {
                    block = match self.store.read_block(index, &self.terms) {
                        Ok(block) => block,
                        Err(error) => {
                            self.read_error.replace(Some((index, error)));
                            return Some(entries).filter(|entries| !entries.is_empty());
                        }
                    };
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

    fn find_resident_entry(&self, index: u64) -> Option<&Entry> {
        let offset = index.checked_sub(self.first_tail_index() - self.cache.len() as u64)? as usize;
        (self.cache.get(offset)).or_else(|| self.tail.get(offset - self.cache.len()))
    }

    fn discard_pending_blocks(&mut self) {
        self.has_stale_references |= self.store.discard_pending_blocks();
    }

    /// Returns whether the next sync must be a checkpoint.
    pub fn has_stale_references(&self) -> bool {
        self.has_stale_references
    }

    fn get_first_unwritten_index(&self) -> u64 {
        self.store.get_written_extent().manifest.last_index + 1
    }

    /// Iterates over the entries from `first_index`, which must not precede the tail, up to `last_index`.
    fn iterate_tail(&self, first_index: u64, last_index: u64) -> impl Iterator<Item = &Entry> {
        let entries = self
            .tail
            .range((first_index - self.first_tail_index()) as usize..);
        entries.take((last_index + 1).saturating_sub(first_index) as usize)
    }

    fn count_tail_bytes(&self, first_index: u64, last_index: u64) -> usize {
        let entries = self.iterate_tail(first_index, last_index);
        entries.map(|entry| entry.data.len()).sum()
    }

    /// Iterates over the first and last indexes of the unwritten blocks that end by `last_index`.
    fn iterate_complete_blocks(&self, last_index: u64) -> impl Iterator<Item = (u64, u64)> {
        let mut end_index = self.get_first_unwritten_index();
        std::iter::from_fn(move || {
            let first_index = end_index;
            end_index +=
                find_block_length(self.iterate_tail(first_index, last_index), BLOCK_BYTES)? as u64;
            Some((first_index, end_index - 1))
        })
    }

    fn write_complete_blocks(&mut self, last_index: u64) -> io::Result<()> {
        let build_block = |(first_index, last_index)| Block {
            first_index,
            entries: self
                .iterate_tail(first_index, last_index)
                .cloned()
                .collect(),
        };
        let blocks = Vec::from_iter(self.iterate_complete_blocks(last_index).map(build_block));
        self.store.append_blocks(&blocks)
    }

    /// Adds `hard_state` and the new entries to the next sync of `wal`, if [`Self::append`] has been called.
    /// It first writes them to the segments if they are long enough.
    pub fn stage_changes(
        &mut self,
        group: GroupId,
        hard_state: HardState,
        wal: &mut Wal,
    ) -> io::Result<()> {
        assert!(
            !self.has_stale_references,
            "group {group} needs a checkpoint"
        );
        let Some(mut first_index) = self.unstaged_index.take() else {
            return Ok(());
        };
        let last_index = self.last_index();
        let min_byte_count = match wal.are_syncs_stalling {
            true => MIN_STALLED_DIRECT_BYTES,
            false => MIN_DIRECT_BYTES,
        };
        if !self.is_repairing()
            && self.count_tail_bytes(first_index, last_index) >= min_byte_count
            && let Some((_, block_end)) = self.iterate_complete_blocks(last_index).last()
            && let byte_count @ MIN_DIRECT_BYTES.. = self.count_tail_bytes(first_index, block_end)
        {
            // The write-ahead log overwrites its files, so it may still have space.
            tolerate_full_disk(self.write_complete_blocks(last_index))?;
            let end = self.store.get_written_extent().clone();
            if end.manifest.last_index >= first_index {
                let last_term = self.get_term(end.manifest.last_index);
                let range = StoredRange {
                    first_index,
                    end,
                    last_term,
                };
                let terms = self.terms.copy_suffix(first_index);
                wal.stage(&WalRecord::AppendStored {
                    group,
                    range,
                    terms,
                });
                wal.record_referenced_bytes(byte_count as u64);
                first_index = self.get_first_unwritten_index();
            }
        }
        wal.record_segment_bytes(self.store.take_written_bytes());
        wal.stage(&WalRecord::Append {
            group,
            hard_state,
            first_index,
            entries: self
                .iterate_tail(first_index, last_index)
                .cloned()
                .collect(),
        });
        Ok(())
    }

    /// Returns the bytes in memory if [`Self::flush_blocks`] has work to do.
    pub fn get_flush_backlog(&self, applied_index: u64) -> Option<usize> {
        if self.has_stale_references
            || self.tail_bytes < FLUSH_BYTES && self.tail.len() < BLOCK_ENTRIES
        {
            return None;
        }
        let entries = self.iterate_tail(self.get_first_unwritten_index(), applied_index);
        find_block_length(entries, FLUSH_BYTES).map(|_| self.tail_bytes)
    }

    /// Moves the complete blocks among the entries up to `applied_index` to the store, if they are enough.
    pub fn flush_blocks(&mut self, applied_index: u64) -> io::Result<()> {
        if self.get_flush_backlog(applied_index).is_none() {
            return Ok(());
        }
        let result = self.write_complete_blocks(applied_index);
        self.release_entries(applied_index);
        result
    }

    /// Moves the written entries up to `applied_index` from the tail to the cache.
    pub fn release_entries(&mut self, applied_index: u64) {
        let first_index = self.first_tail_index();
        self.store.advance_applied_extent(applied_index);
        for entry in self
            .tail
            .drain(..(self.first_tail_index() - first_index) as usize)
        {
            self.tail_bytes -= entry.data.len();
            self.cache_bytes += count_cached_bytes(&entry);
            self.cache.push_back(entry);
        }
    }

    /// Evicts the oldest entries from the cache until it has at most `max_bytes`.
    pub fn trim_cache(&mut self, max_bytes: usize) {
        while let Some(entry) = self.cache.pop_front_if(|_| self.cache_bytes > max_bytes) {
            self.cache_bytes -= count_cached_bytes(&entry);
        }
    }

    /// Stops retaining the flushed entries before `index`.
    pub fn prune(&mut self, index: u64) {
        self.prunable_index = self.prunable_index.max(index);
        let index = index.min(self.first_tail_index()).saturating_sub(1);
        if index > self.base().index {
            self.terms.advance_base(index);
            self.cancel_pruned_repair();
        }
    }

    /// Returns whether a pruned segment or a discarded block can be deleted only after another checkpoint.
    pub fn needs_checkpoint(&self) -> bool {
        self.has_stale_references
            || self.store.has_segment_before(self.first_index())
                && !self.store.has_segment_before(self.checkpointed_first_index)
    }

    /// Reports that a checkpoint with the current [`Self::capture_image`] is durable.
    pub fn complete_checkpoint(&mut self) {
        (self.unstaged_index, self.has_stale_references) = (None, false);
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
}

/// A short entry counts as 1 KiB, so that a cache of seals stays small.
fn count_cached_bytes(entry: &Entry) -> usize {
    entry.data.len().max(1 << 10)
}

#[cfg(test)]
mod tests;
