//! The entries of one replica, in a directory of segment files.
//!
//! A block is *pending* until its entries are applied. Only pending blocks are ever replaced.

mod replacement;
mod sizes;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use gyre_fs::{File, FileSystem, corruption_error};
use serde::{Deserialize, Serialize};

use self::replacement::SegmentRepair;
pub(super) use self::replacement::TrimProgress;
use super::segment::{
    BLOCK_BYTES, Block, SegmentReader, build_segment_path, encode_segment_header,
    extend_last_sector, parse_segment_name,
};
use super::segment_copy::SegmentCopy;
use super::terms::TermIndex;
use super::{SECTOR_BYTES, SegmentOwner, open_or_create_file};

/// Pruning deletes whole segments, so a short history has short ones: the length at which a segment
/// is closed grows by this step with each segment that the store has, up to the maximum.
const SEGMENT_STEP_BYTES: u64 = 1 << 20;
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// A segment is also closed at this many blocks, which bounds the reads that locate a block.
const MAX_SEGMENT_BLOCKS: u32 = 256;

/// The synced extent of a store. Files or bytes beyond it are left over from a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentManifest {
    pub last_index: u64,
    last_segment: Option<LastSegment>,
}

impl SegmentManifest {
    /// Returns whether the last segment is shorter than a sector.
    pub fn ends_in_first_sector(&self) -> bool {
        (self.last_segment).is_some_and(|segment| segment.length < SECTOR_BYTES as u64)
    }

    /// Describes a store without entries whose first entry will follow `last_index`.
    pub fn new(last_index: u64) -> Self {
        Self {
            last_index,
            last_segment: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LastSegment {
    first_index: u64,
    length: u64,
    block_count: u32,
}

/// Where the segments end after a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SegmentExtent {
    pub manifest: SegmentManifest,
    /// The synced bytes that the next append rewrites. A power loss during it can destroy them.
    pub last_sector: Bytes,
}

pub(super) struct SegmentStore {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    owner: SegmentOwner,
    applied_extent: SegmentExtent,
    /// The end of each write with pending blocks, oldest first.
    pending_extents: VecDeque<SegmentExtent>,
    /// Whether the files may hold discarded blocks, or those of a failed write.
    has_stale_blocks: bool,
    written_bytes: u64,
    /// The bytes that have been appended since [`Self::take_unscrubbed_bytes`].
    unscrubbed_bytes: u64,
    /// The length of the segment that has been scrubbed last.
    sampled_length: u64,
    /// The first index of each segment, ascending.
    segments: Vec<u64>,
    sizes: sizes::SegmentSizes,
    /// The segment and the block that were used last. Reads are mostly sequential.
    reader: RefCell<Option<SegmentReader>>,
    cached_block: RefCell<Option<Rc<Block>>>,
    scrub_reader: Option<SegmentReader>,
    repair: Option<SegmentRepair>,
    /// Whether the next block starts a segment.
    is_last_segment_closed: bool,
    /// The unfinished copy of the first segment without its pruned entries.
    trimmed_copy: Option<SegmentCopy>,
    /// No file has an entry before this index.
    trimmed_index: u64,
}

impl SegmentStore {
    /// Returns a store without entries. Its directory is created with the first block.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        directory: PathBuf,
        owner: SegmentOwner,
        last_index: u64,
    ) -> Self {
        Self {
            file_system,
            directory,
            owner,
            applied_extent: SegmentExtent {
                manifest: SegmentManifest::new(last_index),
                last_sector: Bytes::new(),
            },
            pending_extents: VecDeque::new(),
            has_stale_blocks: false,
            written_bytes: 0,
            unscrubbed_bytes: 0,
            sampled_length: 0,
            segments: Vec::new(),
            sizes: Default::default(),
            reader: RefCell::default(),
            cached_block: RefCell::default(),
            scrub_reader: None,
            repair: None,
            is_last_segment_closed: false,
            trimmed_copy: None,
            trimmed_index: 0,
        }
    }

    /// Cuts the files back to `pending_extent`, or else to `applied_extent`. They should hold the entries
    /// from `first_index` on.
    ///
    /// If applied entries are evidently missing, this returns the index of one and the damage, and the
    /// store is usable apart from those entries.
    pub fn recover(
        &mut self,
        applied_extent: SegmentExtent,
        pending_extent: Option<SegmentExtent>,
        first_index: u64,
    ) -> io::Result<Option<(u64, io::Error)>> {
        let manifest = applied_extent.manifest;
        self.applied_extent = applied_extent;
        self.pending_extents.extend(pending_extent);
        let extent = self.get_written_extent().clone();
        self.check_versions(
            manifest
                .last_segment
                .map_or(0, |segment| segment.first_index),
        )?;
        let Some(last_segment) = extent.manifest.last_segment else {
            self.file_system.remove_directory(&self.directory)?;
            return Ok(None);
        };
        let mut missing_index = None;
        if let Some(segment) = manifest.last_segment {
            let length = self
                .open_or_create_segment(segment.first_index)?
                .get_length()?;
            missing_index = (length < segment.length).then_some(manifest.last_index);
        }
        self.remove_stale_blocks()?;
        self.discard_copy()?;
        let file = self.open_or_create_segment(last_segment.first_index)?;
        let offset = (last_segment.length).saturating_sub(extent.last_sector.len() as u64);
        if !(file.read_range(offset, extent.last_sector.len()))
            .is_ok_and(|bytes| bytes == extent.last_sector)
        {
            file.write_all_at(&extent.last_sector, offset)?;
            file.sync()?;
        }
        self.segments = self.list_segments()?;
        if first_index < self.segments[0] {
            self.open_or_create_segment(first_index)?;
            self.segments.insert(0, first_index);
            missing_index = Some(first_index).filter(|&index| index <= manifest.last_index);
        }
        Ok(missing_index.map(|index| (index, self.create_missing_error(index))))
    }

    /// Fails if a later release has written a segment from `first_index` on, which must not be cut or deleted.
    fn check_versions(&self, first_index: u64) -> io::Result<()> {
        // The directory does not exist before the first block.
        let indexes = self.list_segments().unwrap_or_default();
        for index in indexes.into_iter().filter(|&index| index >= first_index) {
            let path = build_segment_path(&self.directory, index);
            if let Err(error) = SegmentReader::open(&*self.file_system, path, &self.owner)
                && error.kind() == io::ErrorKind::Unsupported
            {
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn create_missing_error(&self, index: u64) -> io::Error {
        corruption_error(&self.directory, format_args!("entry {index} is missing"))
    }

    /// Returns the first index of each file, ascending.
    fn list_segments(&self) -> io::Result<Vec<u64>> {
        let names = self.file_system.list_directory(&self.directory)?;
        Ok(names
            .iter()
            .filter_map(|name| parse_segment_name(name))
            .collect())
    }

    /// Durably deletes everything after the written extent. A reader of a closed segment would
    /// mistake it for valid blocks.
    fn remove_stale_blocks(&mut self) -> io::Result<()> {
        let last_segment = self.get_written_extent().manifest.last_segment;
        self.file_system.create_directory(&self.directory)?;
        for index in self.list_segments()? {
            if last_segment.is_none_or(|segment| index > segment.first_index) {
                (self.file_system).remove_file(&build_segment_path(&self.directory, index))?;
            }
        }
        if let Some(segment) = last_segment {
            let file = self.open_or_create_segment(segment.first_index)?;
            file.set_length(segment.length)?;
            file.sync()?;
        }
        self.has_stale_blocks = false;
        Ok(())
    }

    /// Also makes the changes to the directory durable.
    fn open_or_create_segment(&self, first_index: u64) -> io::Result<Box<dyn File>> {
        self.file_system.create_directory(&self.directory)?;
        let path = build_segment_path(&self.directory, first_index);
        let file = open_or_create_file(&*self.file_system, &path)?;
        self.file_system.sync_directory(&self.directory)?;
        Ok(file)
    }

    pub fn applied_extent(&self) -> &SegmentExtent {
        &self.applied_extent
    }

    /// Returns the extent that includes the pending blocks.
    pub fn get_written_extent(&self) -> &SegmentExtent {
        self.pending_extents.back().unwrap_or(&self.applied_extent)
    }

    /// Durably appends `blocks`, which must directly follow the last entry, as pending ones. If the disk
    /// is full, the store gets only a prefix of them.
    pub fn append_blocks(&mut self, mut blocks: &[Block]) -> io::Result<()> {
        while !blocks.is_empty() {
            if self.has_stale_blocks {
                self.remove_stale_blocks()?;
            }
            let result = self.fill_segment(blocks);
            self.has_stale_blocks = result.is_err();
            blocks = result?;
        }
        Ok(())
    }

    /// Appends as many `blocks` as one segment takes, with one sync, and returns the others.
    fn fill_segment<'a>(&mut self, mut blocks: &'a [Block]) -> io::Result<&'a [Block]> {
        let mut manifest = self.get_written_extent().manifest;
        assert_eq!(
            blocks[0].first_index,
            manifest.last_index + 1,
            "first_index of a block must follow the segments' last_index"
        );
        let has_space = |segment: &LastSegment, segment_count: usize| {
            let max_length = MAX_SEGMENT_BYTES.min(SEGMENT_STEP_BYTES * segment_count as u64);
            segment.length < max_length && segment.block_count < MAX_SEGMENT_BLOCKS
        };
        // A segment whose last sector has no copy, as in releases up to 0.2.0, is never written again.
        let last_sector = self.get_written_extent().last_sector.clone();
        let open_segment = (manifest.last_segment).filter(|segment| {
            !self.is_last_segment_closed
                && segment.length as usize % SECTOR_BYTES == last_sector.len()
                && has_space(segment, self.segments.len())
        });
        let segment_count = self.segments.len() + usize::from(open_segment.is_none());
        let mut segment = open_segment.unwrap_or(LastSegment {
            first_index: blocks[0].first_index,
            length: 0,
            block_count: 0,
        });
        let (offset, mut buffer) = (segment.length, Vec::new());
        if open_segment.is_none() {
            encode_segment_header(&mut buffer, &self.owner);
        }
        while has_space(&segment, segment_count)
            && let Some(block) = blocks.split_off_first()
        {
            block.encode_into(&mut buffer);
            segment.length = offset + buffer.len() as u64;
            segment.block_count += 1;
            manifest.last_index += block.entries.len() as u64;
        }
        let path = build_segment_path(&self.directory, segment.first_index);
        let file = match self.file_system.open_file(&path) {
            Ok(file) if open_segment.is_some() => file,
            // If the open segment has disappeared, the first read of an earlier block repairs it.
            _ => self.open_or_create_segment(segment.first_index)?,
        };
        file.write_all_at(&buffer, offset)?;
        file.sync()?;
        file.evict_passed_pages(offset..segment.length);

        (self.segments).extend(open_segment.is_none().then_some(segment.first_index));
        (manifest.last_segment, self.is_last_segment_closed) = (Some(segment), false);
        let last_sector =
            extend_last_sector(&last_sector[..offset as usize % SECTOR_BYTES], &buffer);
        self.pending_extents.push_back(SegmentExtent {
            manifest,
            last_sector,
        });
        self.written_bytes += buffer.len() as u64;
        self.unscrubbed_bytes += buffer.len() as u64;
        Ok(blocks)
    }

    /// Returns the bytes that have been appended since the last call.
    pub fn take_written_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.written_bytes)
    }

    /// Like [`Self::take_written_bytes`], for the scrub.
    pub fn take_unscrubbed_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.unscrubbed_bytes)
    }

    /// Returns the length of all segments if they are like the one that has been scrubbed last.
    pub fn estimate_length(&self) -> u64 {
        self.sampled_length * self.segments.len() as u64
    }

    /// Makes the writes permanent that end by `applied_index`.
    pub fn advance_applied_extent(&mut self, applied_index: u64) {
        let is_applied = |extent: &mut SegmentExtent| extent.manifest.last_index <= applied_index;
        while let Some(extent) = self.pending_extents.pop_front_if(is_applied) {
            self.applied_extent = extent;
        }
    }

    /// Forgets the pending blocks, and returns whether there were any. The next append deletes them.
    pub fn discard_pending_blocks(&mut self) -> bool {
        if std::mem::take(&mut self.pending_extents).is_empty() {
            return false;
        }
        let last_index = self.applied_extent.manifest.last_index;
        self.segments
            .retain(|&first_index| first_index <= last_index);
        self.close_readers();
        self.has_stale_blocks = true;
        true
    }

    fn close_readers(&mut self) {
        (*self.reader.get_mut(), self.scrub_reader) = (None, None);
        *self.cached_block.get_mut() = None;
    }

    /// Returns the block that holds `index`, which must be retained and flushed, if its entries have `terms`.
    pub fn read_block(&self, index: u64, terms: &TermIndex) -> io::Result<Rc<Block>> {
        let block = self.read_unverified_block(index)?;
        self.verify_terms(&block, terms)?;
        Ok(block)
    }

    fn verify_terms(&self, block: &Block, terms: &TermIndex) -> io::Result<()> {
        (terms.verify_entries(block.first_index, &block.entries))
            .map_err(|mismatch| corruption_error(&self.directory, mismatch))
    }

    /// Like [`Self::read_block`], for entries whose terms release 0.4.0 has not recorded.
    pub fn read_unverified_block(&self, index: u64) -> io::Result<Rc<Block>> {
        let mut cached_block = self.cached_block.borrow_mut();
        if let Some(block) = &*cached_block
            && block.get_entries_from(index).is_some()
        {
            return Ok(Rc::clone(block));
        }
        let block = Rc::new(self.load_block(&mut self.reader.borrow_mut(), index)?);
        *cached_block = Some(Rc::clone(&block));
        Ok(block)
    }

    /// Returns the first index of the segment that holds `index`.
    fn find_segment(&self, index: u64) -> u64 {
        self.segments[self.segments.partition_point(|&first| first <= index) - 1]
    }

    fn load_block(&self, slot: &mut Option<SegmentReader>, index: u64) -> io::Result<Block> {
        let segment_index = self.find_segment(index);
        let last_segment = (self.get_written_extent().manifest.last_segment)
            .filter(|last| last.first_index == segment_index);
        let end_offset = last_segment.map_or(u64::MAX, |segment| segment.length);
        let path = build_segment_path(&self.directory, segment_index);
        let reader = match slot.take() {
            Some(reader) if reader.path() == path => reader,
            _ => SegmentReader::open(&*self.file_system, path, &self.owner)?,
        };
        slot.insert(reader).read_block(index, end_offset)
    }

    /// Returns whether all entries of the first segment precede `index`. The last applied one stays.
    pub fn has_segment_before(&self, index: u64) -> bool {
        self.segments.get(1).is_some_and(|&second_start| {
            second_start <= index.min(self.applied_extent.manifest.last_index)
        })
    }

    pub fn remove_first_segment(&mut self) -> io::Result<()> {
        self.close_readers();
        let path = build_segment_path(&self.directory, self.segments.remove(0));
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Reads applied blocks from their files, from the one that holds the first of `indexes` until about
    /// `max_bytes`, and returns the index that follows them.
    pub fn verify_blocks(
        &mut self,
        indexes: Range<u64>,
        max_bytes: u64,
        terms: &TermIndex,
    ) -> Result<u64, (u64, io::Error)> {
        let mut index = indexes.start;
        // An open file outlasts its deletion.
        let path = build_segment_path(&self.directory, self.find_segment(index));
        let length = (self.file_system.open_file(&path)).and_then(|file| file.get_length());
        self.sampled_length = length.map_err(|error| (index, error))?;
        let (mut reader, mut byte_count) = (self.scrub_reader.take(), 0);
        while index < indexes.end {
            if byte_count >= max_bytes {
                self.scrub_reader = reader;
                break;
            }
            let block = (self.load_block(&mut reader, index)).map_err(|error| (index, error))?;
            (self.verify_terms(&block, terms)).map_err(|error| (index, error))?;
            byte_count += block.count_data_bytes().max(BLOCK_BYTES) as u64;
            index = block.first_index + block.entries.len() as u64;
        }
        Ok(index)
    }
}
