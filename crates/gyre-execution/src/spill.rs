//! Temporary files for retained batches that do not fit in memory.
//!
//! The files are never synced, because a restarted instance regenerates its batches.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use gyre_protocol::checkpoint::format_origin;
use gyre_protocol::{DiskBudget, Epoch, WorkerId, WriteClass};

use gyre_fs::frame::{FrameError, HEADER_LENGTH, append_frame, split_frame};
use gyre_fs::{File, FileSystem, corruption_error};

const ROOT_DIRECTORY: &str = "batches";

/// The length at which a segment is closed. Space is reclaimed a segment at a time.
const SEGMENT_LENGTH: u64 = 32 << 20;

/// The epochs after which a segment is closed at any length, so that it keeps no old batch for long.
const SEGMENT_EPOCH_COUNT: Epoch = 512;

/// The bytes that are collected for one write call. The worker waits for it, and for its page faults.
const WRITE_LENGTH: usize = 256 << 10;

/// The number of segments that stay in the page cache. Later ones reuse a few pages, because on a
/// virtual machine both the first touch of a page and its release can stall the core.
const CACHED_SEGMENT_COUNT: usize = 8;

/// The bytes between two evictions of a later segment's pages.
const EVICTION_LENGTH: u64 = 4 << 20;

/// Removes the spill files that an earlier process has left.
pub fn remove_spill_files(file_system: &dyn FileSystem) -> io::Result<()> {
    file_system.remove_directory(Path::new(ROOT_DIRECTORY))
}

/// Returns the spill directories of the deployments' workers. The files of a rebuild end with its input.
pub fn list_spill_directories(file_system: &dyn FileSystem) -> io::Result<Vec<PathBuf>> {
    let root = Path::new(ROOT_DIRECTORY);
    let mut names = match file_system.list_directory(root) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    names.retain(|name| {
        let generation = name.split_once('-').and_then(|it| it.0.parse().ok());
        generation.is_some_and(|generation| {
            !WorkerId {
                generation,
                index: 0,
            }
            .is_rebuild()
        })
    });
    Ok(names.iter().map(|name| root.join(name)).collect())
}

/// The consecutive checksummed frames that hold one spilled payload.
#[derive(Clone, Copy, Debug)]
pub struct SpillLocation {
    segment: u32,
    length: u64,
    offset: u64,
}

/// A longer payload has several frames, because a frame's length has 32 bits.
const MAX_FRAME_PAYLOAD_LENGTH: usize = 1 << 30;

/// Appends `payload` to `frames`, in at least one frame and at most `max_length` bytes per frame.
fn append_frames(frames: &mut Vec<u8>, payload: &[u8], max_length: usize) {
    let (first_part, remainder) = payload.split_at(payload.len().min(max_length));
    for part in std::iter::once(first_part).chain(remainder.chunks(max_length)) {
        append_frame(frames, part);
    }
}

/// Verifies the `frames` of [`append_frames`], and joins their payloads in place.
fn join_frames(mut frames: Vec<u8>) -> Result<Bytes, FrameError> {
    let mut end = HEADER_LENGTH + split_frame(&frames)?.0.len();
    let mut offset = end;
    while offset < frames.len() {
        let (start, length) = (
            offset + HEADER_LENGTH,
            split_frame(&frames[offset..])?.0.len(),
        );
        frames.copy_within(start..start + length, end);
        (offset, end) = (start + length, end + length);
    }
    Ok(Bytes::from(frames).slice(HEADER_LENGTH..end))
}

struct Segment {
    file: Box<dyn File>,
    path: PathBuf,
    /// The epoch of the first payload. Later payloads precede it by less than the epochs in flight.
    first_epoch: Epoch,
    length: u64,
    /// The number of payloads that have not been released.
    payload_count: usize,
}

/// The spill files of one worker instance. They are removed when it is dropped.
pub struct SpillFiles {
    file_system: Arc<dyn FileSystem>,
    budget: Arc<DiskBudget>,
    /// The class of the next writes.
    pub write_class: WriteClass,
    /// Returns the further bytes that the node's next checkpoints may need.
    estimate_checkpoint_bytes: Box<dyn Fn() -> u64 + Send>,
    directory: PathBuf,
    segments: BTreeMap<u32, Segment>,
    next_segment: u32,
    /// Files that have been unlinked, and whose space is freed when they are closed.
    removed_files: Vec<Box<dyn File>>,
    has_failed_read: Cell<bool>,
}

impl SpillFiles {
    /// Refers to spill files that may fill `file_system`.
    #[cfg(test)]
    pub fn open_without_reserve(file_system: Arc<dyn FileSystem>) -> Self {
        let budget = Arc::new(DiskBudget::new(&gyre_protocol::Settings {
            min_free_disk_bytes: 0,
            ..Default::default()
        }));
        Self::open(
            file_system,
            budget,
            WriteClass::SpilledBatch,
            WorkerId::default(),
        )
        .unwrap()
    }

    /// Refers to the spill directory of `worker`, and removes what an earlier instance left in it.
    ///
    /// Writing fails once the disk has only the reserve of `write_class` in `budget` left.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        budget: Arc<DiskBudget>,
        write_class: WriteClass,
        worker: WorkerId,
    ) -> io::Result<Self> {
        let name = format!("{}-{}", worker.generation, worker.index);
        let files = Self::new(file_system, budget, write_class, &name);
        files.file_system.remove_directory(&files.directory)?;
        Ok(files)
    }

    /// Like [`Self::open`], for a directory `name` that does not exist yet.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        budget: Arc<DiskBudget>,
        write_class: WriteClass,
        name: &str,
    ) -> Self {
        Self {
            file_system,
            budget,
            write_class,
            estimate_checkpoint_bytes: Box::new(|| 0),
            directory: Path::new(ROOT_DIRECTORY).join(name),
            segments: BTreeMap::new(),
            next_segment: 0,
            removed_files: Vec::new(),
            has_failed_read: Cell::new(false),
        }
    }

    /// Removes all payloads, and the directory if a write has created it.
    pub fn remove_directory(&mut self) -> io::Result<()> {
        self.segments.clear();
        match self.next_segment {
            0 => Ok(()),
            _ => self.file_system.remove_directory(&self.directory),
        }
    }

    /// Starts no segment of [`WriteClass::SpilledBatch`] unless `estimate_bytes` stay free for a first
    /// checkpoint, which the budget cannot know of yet, and which releases the batches.
    pub fn with_checkpoint_reserve(
        mut self,
        estimate_bytes: impl Fn() -> u64 + Send + 'static,
    ) -> Self {
        self.estimate_checkpoint_bytes = Box::new(estimate_bytes);
        self
    }

    /// Returns the length of all segments.
    pub fn count_bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.length).sum()
    }

    /// Writes about [`WRITE_LENGTH`] bytes from the start of `payloads` in one call, and returns
    /// the locations of those that it wrote. Consecutive clones, as for several groups, share one.
    /// `first_epoch` is that of the first payload.
    pub fn write_payloads<'a>(
        &mut self,
        first_epoch: Epoch,
        payloads: impl Iterator<Item = &'a Bytes>,
    ) -> io::Result<Vec<SpillLocation>> {
        (self.file_system).check_free_space(self.budget.get_reserve(self.write_class))?;
        if self.segments.values().next_back().is_none_or(|last| {
            last.length >= SEGMENT_LENGTH || first_epoch >= last.first_epoch + SEGMENT_EPOCH_COUNT
        }) {
            if self.write_class == WriteClass::SpilledBatch {
                let reserve_bytes = self.budget.get_min_reserve(self.write_class);
                let checkpoint_bytes = (self.estimate_checkpoint_bytes)();
                (self.file_system)
                    .check_free_space(reserve_bytes.saturating_add(checkpoint_bytes))?;
            }
            self.file_system.create_directory(&self.directory)?;
            let name = format!("{}{}.spill", self.next_segment, format_origin(first_epoch));
            let path = self.directory.join(name);
            let file = self.file_system.create_file(&path)?;
            self.segments.insert(
                self.next_segment,
                Segment {
                    file,
                    path,
                    first_epoch,
                    length: 0,
                    payload_count: 0,
                },
            );
            self.next_segment += 1;
        }
        let (&index, segment) = self
            .segments
            .iter_mut()
            .next_back()
            .expect("a segment is open");
        let mut frames = Vec::with_capacity(WRITE_LENGTH);
        let (mut locations, mut previous_range) = (Vec::new(), None);
        for payload in payloads {
            if previous_range.replace(payload.as_ptr_range()) == Some(payload.as_ptr_range()) {
                locations.extend_from_within(locations.len() - 1..);
                continue;
            }
            if frames.len() >= WRITE_LENGTH {
                break;
            }
            let start = frames.len();
            append_frames(&mut frames, payload, MAX_FRAME_PAYLOAD_LENGTH);
            let (offset, length) = (segment.length + start as u64, (frames.len() - start) as u64);
            locations.push(SpillLocation {
                segment: index,
                length,
                offset,
            });
        }
        segment.file.write_all_at(&frames, segment.length)?;
        let previous_length = segment.length;
        segment.length += frames.len() as u64;
        segment.payload_count += locations.len();
        if segment.length / EVICTION_LENGTH > previous_length / EVICTION_LENGTH {
            // The end of the previous segment was still dirty at its last eviction.
            let uncached_segments = self.segments.values().skip(CACHED_SEGMENT_COUNT);
            for segment in uncached_segments.rev().take(2) {
                segment.file.evict_cached_pages(0..segment.length);
            }
        }
        Ok(locations)
    }

    /// Reads and verifies the payload at `location`.
    pub fn read_payload(&self, location: SpillLocation) -> io::Result<Bytes> {
        self.read_frames(location)
            .inspect_err(|_| self.has_failed_read.set(true))
    }

    /// Returns whether some payload was corrupt or unreadable.
    pub fn has_failed_read(&self) -> bool {
        self.has_failed_read.get()
    }

    fn read_frames(&self, location: SpillLocation) -> io::Result<Bytes> {
        let Segment { file, path, .. } = &self.segments[&location.segment];
        let frames = file.read_range(location.offset, location.length as usize)?;
        join_frames(frames).map_err(|error| corruption_error(path, error))
    }

    /// Records that the payload at `location` will not be read again.
    pub fn release_payload(&mut self, location: SpillLocation) {
        let segment = self.segments.get_mut(&location.segment);
        segment
            .expect("a segment outlives its payloads")
            .payload_count -= 1;
    }

    /// Removes the segments whose payloads have all been released.
    pub fn remove_released_segments(&mut self) -> io::Result<()> {
        let is_removed = |_: &u32, segment: &mut Segment| segment.payload_count == 0;
        for (_, segment) in Vec::from_iter(self.segments.extract_if(.., is_removed)) {
            self.file_system.remove_file(&segment.path)?;
            self.removed_files.push(segment.file);
        }
        Ok(())
    }

    /// Returns the files of the removed segments, for another thread to close.
    ///
    /// Closing one frees its cached pages, which after a bulk load would stall every worker.
    pub fn take_removed_files(&mut self) -> Vec<Box<dyn File>> {
        std::mem::take(&mut self.removed_files)
    }
}

impl Drop for SpillFiles {
    fn drop(&mut self) {
        (self.segments.values_mut()).for_each(|segment| segment.payload_count = 0);
        // Files that cannot be removed now are removed when the worker next starts on this node.
        let _ = self.remove_released_segments();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_of_several_frames_is_joined_and_verified() {
        for length in [0, 1, 10, 11, 30, 35] {
            let (payload, mut frames) = (Vec::from_iter(0..length), Vec::new());
            append_frames(&mut frames, &payload, 10);
            assert_eq!(join_frames(frames.clone()), Ok(payload.into()));
            *frames.last_mut().unwrap() ^= 1;
            assert_eq!(join_frames(frames), Err(FrameError::ChecksumMismatch));
        }
    }
}
