//! The applied entries of one replica, in a directory of append-only segment files.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use gyre_storage::{File, FileSystem, corruption_error};
use serde::{Deserialize, Serialize};

use super::repair::SegmentRepair;
use super::segment::{
    Block, SegmentReader, build_segment_path, encode_segment_header, parse_segment_name,
};
use super::{Entry, SECTOR_BYTES, SegmentOwner, open_or_create_file};

/// Pruning deletes whole segments, so a short history has short ones: the length at which a segment
/// is closed grows by this step with each segment that the store has, up to the maximum.
const SEGMENT_STEP_BYTES: u64 = 1 << 20;
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// A segment is also closed at this many blocks, which bounds the reads that locate a block.
const MAX_SEGMENT_BLOCKS: u32 = 256;
/// A block that has just been written is cached unless it is larger than this.
const MAX_CACHED_BLOCK_BYTES: usize = 2 << 20;

/// The synced extent of a store. Files or bytes beyond it are left over from a crash.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LastSegment {
    first_index: u64,
    length: u64,
    block_count: u32,
}

pub(super) struct SegmentStore {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    owner: SegmentOwner,
    manifest: SegmentManifest,
    /// The synced bytes that the next append rewrites. A power loss during it can destroy them.
    last_sector: Bytes,
    /// The first index of each segment, ascending.
    segments: Vec<u64>,
    /// The segment and the block that were used last. Reads are mostly sequential.
    reader: RefCell<Option<SegmentReader>>,
    cached_block: RefCell<Option<Rc<Block>>>,
    repair: Option<SegmentRepair>,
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
            manifest: SegmentManifest::new(last_index),
            last_sector: Bytes::new(),
            segments: Vec::new(),
            reader: RefCell::default(),
            cached_block: RefCell::default(),
            repair: None,
        }
    }

    /// Cuts the files back to `manifest`. They should hold the entries from `first_index` on.
    ///
    /// If they evidently do not, this returns a missing index and the damage, and the store is
    /// usable apart from those entries.
    pub fn recover(
        &mut self,
        manifest: SegmentManifest,
        last_sector: &Bytes,
        first_index: u64,
    ) -> io::Result<Option<(u64, io::Error)>> {
        self.manifest = manifest;
        let Some(last_segment) = manifest.last_segment else {
            self.file_system.remove_directory(&self.directory)?;
            return Ok(None);
        };
        self.file_system.create_directory(&self.directory)?;
        for name in self.file_system.list_directory(&self.directory)? {
            match parse_segment_name(&name)
                .map(|index| (index, index.cmp(&last_segment.first_index)))
            {
                Some((index, Ordering::Less)) => self.segments.push(index),
                Some((_, Ordering::Greater)) => {
                    self.file_system.remove_file(&self.directory.join(name))?
                }
                _ => {}
            }
        }
        self.segments.push(last_segment.first_index);
        let file = self.open_or_create_segment(last_segment.first_index)?;
        let mut missing_index =
            (file.get_length()? < last_segment.length).then_some(manifest.last_index);
        file.set_length(last_segment.length)?;
        self.load_last_sector();
        if !last_sector.is_empty() && self.last_sector != last_sector {
            let offset = last_segment.length.saturating_sub(last_sector.len() as u64);
            file.write_all_at(last_sector, offset)?;
            self.last_sector = last_sector.clone();
        }
        file.sync()?;
        if first_index < self.segments[0] {
            self.open_or_create_segment(first_index)?;
            self.segments.insert(0, first_index);
            missing_index = Some(first_index);
        }
        let create_error =
            |index| corruption_error(&self.directory, format_args!("entry {index} is missing"));
        Ok(missing_index.map(|index| (index, create_error(index))))
    }

    /// Also makes the changes to the directory durable.
    fn open_or_create_segment(&self, first_index: u64) -> io::Result<Box<dyn File>> {
        self.file_system.create_directory(&self.directory)?;
        let path = build_segment_path(&self.directory, first_index);
        let file = open_or_create_file(&*self.file_system, &path)?;
        self.file_system.sync_directory(&self.directory)?;
        Ok(file)
    }

    /// Reads the partly filled sector at the end of the last segment. If that fails, so does the next
    /// read of its block, which starts a repair.
    fn load_last_sector(&mut self) {
        let read_sector = |segment: LastSegment| {
            let path = build_segment_path(&self.directory, segment.first_index);
            let length = segment.length % SECTOR_BYTES as u64;
            let file = self.file_system.open_file(&path).ok()?;
            file.read_range(segment.length - length, length as usize)
                .ok()
        };
        let bytes = self.manifest.last_segment.and_then(read_sector);
        self.last_sector = bytes.unwrap_or_default().into();
    }

    pub fn last_sector(&self) -> Bytes {
        self.last_sector.clone()
    }

    pub fn manifest(&self) -> SegmentManifest {
        self.manifest
    }

    /// Durably appends `block`, which must directly follow the last entry. If the disk is full, the
    /// store stays as it was.
    pub fn append_block(&mut self, block: Block) -> io::Result<()> {
        assert_eq!(
            block.first_index,
            self.manifest.last_index + 1,
            "first_index of a block must follow the segments's last_index"
        );
        let max_length = MAX_SEGMENT_BYTES.min(SEGMENT_STEP_BYTES * self.segments.len() as u64);
        let open_segment = self.manifest.last_segment.filter(|segment| {
            segment.length < max_length && segment.block_count < MAX_SEGMENT_BLOCKS
        });
        let mut segment = open_segment.unwrap_or(LastSegment {
            first_index: block.first_index,
            length: 0,
            block_count: 0,
        });
        let mut buffer = Vec::new();
        if open_segment.is_none() {
            encode_segment_header(&mut buffer, &self.owner);
        }
        let path = build_segment_path(&self.directory, segment.first_index);
        let file = match self.file_system.open_file(&path) {
            Ok(file) if open_segment.is_some() => file,
            // If the open segment has disappeared, the first read of an earlier block repairs it.
            _ => self.open_or_create_segment(segment.first_index)?,
        };
        block.encode_into(&mut buffer);
        file.write_all_at(&buffer, segment.length)?;
        file.sync()?;
        file.evict_passed_pages(segment.length..segment.length + buffer.len() as u64);

        self.segments
            .extend(open_segment.is_none().then_some(segment.first_index));
        segment.length += buffer.len() as u64;
        segment.block_count += 1;
        self.manifest.last_segment = Some(segment);
        self.load_last_sector();
        self.manifest.last_index += block.entries.len() as u64;
        let is_small = block.count_data_bytes() <= MAX_CACHED_BLOCK_BYTES;
        *self.cached_block.get_mut() = is_small.then(|| Rc::new(block));
        Ok(())
    }

    /// Returns the block that holds `index`, which must be retained and flushed.
    pub fn read_block(&self, index: u64) -> io::Result<Rc<Block>> {
        let mut cached_block = self.cached_block.borrow_mut();
        if let Some(block) = &*cached_block
            && block.get_entries_from(index).is_some()
        {
            return Ok(Rc::clone(block));
        }
        let block = Rc::new(self.load_block(index)?);
        *cached_block = Some(Rc::clone(&block));
        Ok(block)
    }

    /// Returns the first index of the segment that holds `index`.
    fn find_segment(&self, index: u64) -> u64 {
        self.segments[self.segments.partition_point(|&first| first <= index) - 1]
    }

    fn load_block(&self, index: u64) -> io::Result<Block> {
        let segment_index = self.find_segment(index);
        let last_segment = self
            .manifest
            .last_segment
            .filter(|last| last.first_index == segment_index);
        let end_offset = last_segment.map_or(u64::MAX, |segment| segment.length);
        let path = build_segment_path(&self.directory, segment_index);
        let mut slot = self.reader.borrow_mut();
        let reader = match slot.take() {
            Some(reader) if reader.path() == path => reader,
            _ => SegmentReader::open(&*self.file_system, path, &self.owner)?,
        };
        slot.insert(reader).read_block(index, end_offset)
    }

    /// Returns whether all entries of the first segment precede `index`. The last segment stays.
    pub fn has_segment_before(&self, index: u64) -> bool {
        self.segments
            .get(1)
            .is_some_and(|&second_start| second_start <= index)
    }

    pub fn remove_first_segment(&mut self) -> io::Result<()> {
        *self.reader.get_mut() = None;
        let path = build_segment_path(&self.directory, self.segments.remove(0));
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Starts rewriting the segment that holds `index`, without the entries before `first_index`.
    pub fn start_repair(&mut self, index: u64, first_index: u64) -> io::Result<()> {
        let segment_index = self.find_segment(index);
        let file = self.open_or_create_segment(segment_index)?;
        self.repair = Some(SegmentRepair::start(
            segment_index,
            file,
            first_index.max(segment_index),
            &self.owner,
        )?);
        Ok(())
    }

    pub fn get_needed_index(&self) -> Option<u64> {
        self.repair.as_ref().map(SegmentRepair::next_index)
    }

    pub fn continue_repair(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        // After an error the repair is dropped, and the next failed read starts another.
        let Some(mut repair) = self.repair.take() else {
            return Ok(());
        };
        *self.reader.get_mut() = None;
        let next_segment = self
            .segments
            .iter()
            .find(|&&first| first > repair.segment_index);
        let end_index = next_segment
            .copied()
            .unwrap_or(self.manifest.last_index + 1);
        if repair.write_entries(entries, end_index)? {
            tracing::info!(directory = %self.directory.display(), segment = repair.segment_index, "repaired a segment");
            if let (None, Some(segment)) = (next_segment, &mut self.manifest.last_segment) {
                (segment.length, segment.block_count) = (repair.length, repair.block_count);
                self.load_last_sector();
            }
        } else {
            self.repair = Some(repair);
        }
        Ok(())
    }

    pub fn cancel_repair(&mut self) {
        self.repair = None;
    }

    /// Reads the block that holds `index` from its file, and returns the index that follows it.
    pub fn verify_block(&mut self, index: u64) -> io::Result<u64> {
        *self.reader.get_mut() = None;
        let block = self.load_block(index)?;
        Ok(block.first_index + block.entries.len() as u64)
    }
}
