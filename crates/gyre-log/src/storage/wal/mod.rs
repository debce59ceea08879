//! The write-ahead log that all groups of a node share.
//!
//! The log alternates between two files. A *generation* starts with a checkpoint frame, which
//! describes every replica completely, and continues with one frame per sync. A new generation
//! overwrites the older file, because syncing allocated blocks needs no file system journal commit.

pub(super) mod format;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use gyre_fs::{File, FileSystem, is_corruption};

use self::format::{
    append_generation_frame, compute_next_generation, encode_first_frame, scan_file, split_header,
};
use super::{LogOwner, SECTOR_BYTES, WalRecord, open_or_create_file};
use crate::codec::{decode_prefix, encode_into};

const FILE_NAMES: [&str; 2] = ["wal-0", "wal-1"];

/// The bytes after the checkpoint at which a generation ends, which bounds the work of a restart.
const MAX_GROWTH_BYTES: u64 = 32 << 20;
/// A generation that has reached this age ends much earlier, so that a quiet node's log is small.
const MIN_GENERATION_AGE: Duration = Duration::from_secs(10);
const MIN_GROWTH_BYTES: u64 = 128 << 10;
/// The capacity that the write buffer keeps between syncs.
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Counters of a write-ahead log since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskActivity {
    /// The number of syncs.
    pub sync_count: u64,
    /// The bytes written, including those of the segments.
    pub written_bytes: u64,
}

pub(crate) struct Wal {
    files: [Box<dyn File>; 2],
    directory: PathBuf,
    owner: LogOwner,
    /// The history id that the last checkpoint of this process names.
    checkpoint_history_id: Option<u64>,
    active_file: usize,
    /// Whether each file has an unreadable sector. A write to a part of its page could fail too.
    has_bad_sector: [bool; 2],
    generation: u64,
    random_seed: u64,
    started_at: Duration,
    checkpoint_length: u64,
    length: u64,
    /// The bytes in segments that the records of this generation refer to.
    referenced_bytes: u64,
    /// Whether a replica has changes that it stages just before the sync.
    is_sync_requested: bool,
    /// See [`Groups::set_syncs_stalling`](crate::Groups::set_syncs_stalling).
    pub are_syncs_stalling: bool,
    /// The number of rotations that still overwrite their whole file.
    erased_file_count: usize,
    /// The encoded records that the next sync writes.
    staged: Vec<u8>,
    frame_buffer: Vec<u8>,
    activity: DiskActivity,
}

/// What [`Wal::open`] found.
pub(crate) struct WalContents {
    /// `None` if there is no valid checkpoint.
    pub records: Option<Vec<WalRecord>>,
    /// A file in which a synced frame is corrupt or may be unreadable. `records` can then describe an earlier state.
    pub corrupt_path: Option<PathBuf>,
    /// A file of release 0.1.0 or 0.2.0, which names no owner.
    pub(super) ownerless_path: Option<PathBuf>,
}

/// Returns the bytes of `file` with zeros for each unreadable sector, and whether there is one.
fn read_sectors(file: &dyn File) -> io::Result<(Vec<u8>, bool)> {
    let (mut bytes, mut has_bad_sector) = (vec![0; file.get_length()? as usize], false);
    if file.read_exact_at(&mut bytes, 0).is_err() {
        for (index, sector) in bytes.chunks_mut(SECTOR_BYTES).enumerate() {
            match file.read_exact_at(sector, (index * SECTOR_BYTES) as u64) {
                Err(error) if is_corruption(&error) => {
                    sector.fill(0);
                    has_bad_sector = true;
                }
                result => result?,
            }
        }
    }
    Ok((bytes, has_bad_sector))
}

impl Wal {
    /// Reads the log in `directory`. The caller must [`Wal::rotate`] it before the first
    /// [`Wal::sync`], which discards a torn frame.
    pub fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        owner: &LogOwner,
        random_seed: u64,
    ) -> io::Result<(Self, WalContents)> {
        let (wal, contents) = Self::open_for_migration(file_system, directory, owner, random_seed)?;
        if let Some(path) = &contents.ownerless_path {
            owner.check_wal_owner(path, None)?;
        }
        Ok((wal, contents))
    }

    /// Like [`Self::open`], but also reads files that name no owner.
    pub(super) fn open_for_migration(
        file_system: &dyn FileSystem,
        directory: &Path,
        owner: &LogOwner,
        random_seed: u64,
    ) -> io::Result<(Self, WalContents)> {
        let paths = FILE_NAMES.map(|name| directory.join(name));
        let open_file = |path| open_or_create_file(file_system, path);
        let files = [open_file(&paths[0])?, open_file(&paths[1])?];
        file_system.sync_directory(directory)?;

        let contents = [read_sectors(&*files[0])?, read_sectors(&*files[1])?];
        let has_bad_sector = contents
            .each_ref()
            .map(|(_, has_bad_sector)| *has_bad_sector);
        let scans = contents.each_ref().map(|(bytes, _)| scan_file(bytes));
        let mut ownerless_path = None;
        for (scan, path) in scans.iter().zip(&paths) {
            if let Some(payload) = scan.payloads.first() {
                match split_header(path, payload)?.0 {
                    None => ownerless_path = Some(path.clone()),
                    stored_owner => owner.check_wal_owner(path, stored_owner)?,
                }
            }
        }
        let active_file = usize::from(scans[1].generation > scans[0].generation);
        let generation = scans[active_file].generation;
        let later_generations = scans
            .each_ref()
            .map(|scan| scan.find_frame_after_end(generation));
        let corrupt_file =
            (0..2).find(|&index| later_generations[index].is_some() || has_bad_sector[index]);

        let mut records = Vec::new();
        for (frame_index, &payload) in scans[active_file].payloads.iter().enumerate() {
            let mut remaining = match frame_index {
                0 => split_header(&paths[active_file], payload)?.1,
                _ => payload,
            };
            while !remaining.is_empty() {
                let (record, rest) = decode_prefix(remaining)?;
                records.push(record);
                remaining = rest;
            }
        }
        // The previous process may have crashed between a write and its sync.
        files[active_file].sync()?;
        let wal = Self {
            files,
            directory: directory.to_owned(),
            owner: owner.clone(),
            checkpoint_history_id: None,
            active_file,
            has_bad_sector,
            // An id is never reused while frames with it remain.
            generation: later_generations
                .into_iter()
                .flatten()
                .fold(generation, u64::max),
            random_seed,
            started_at: Duration::ZERO,
            checkpoint_length: 0,
            length: 0,
            referenced_bytes: 0,
            is_sync_requested: false,
            are_syncs_stalling: false,
            erased_file_count: 0,
            staged: Vec::new(),
            frame_buffer: Vec::new(),
            activity: DiskActivity::default(),
        };
        let corrupt_path = corrupt_file.map(|index| paths[index].clone());
        let contents = WalContents {
            records: (generation > 0).then_some(records),
            corrupt_path,
            ownerless_path,
        };
        Ok((wal, contents))
    }

    pub fn activity(&self) -> DiskActivity {
        self.activity
    }

    /// Adds `record` to the next sync.
    pub fn stage(&mut self, record: &WalRecord) {
        encode_into(&mut self.staged, record);
    }

    pub fn request_sync(&mut self) {
        self.is_sync_requested = true;
    }

    pub fn needs_sync(&self) -> bool {
        self.is_sync_requested || !self.staged.is_empty()
    }

    /// Counts `byte_count` bytes of segments, which a restart must read, toward the end of the generation.
    pub fn record_referenced_bytes(&mut self, byte_count: u64) {
        self.referenced_bytes += byte_count;
    }

    pub fn record_segment_bytes(&mut self, byte_count: u64) {
        self.activity.written_bytes += byte_count;
    }

    /// Makes the staged records durable, all or none. If the disk is full they stay staged.
    pub fn sync(&mut self) -> io::Result<()> {
        self.write_staged_frame()?;
        #[cfg(feature = "injected-bugs")]
        if crate::injected_bugs::is_injected(
            crate::injected_bugs::InjectedBug::AcknowledgeBeforeSync,
        ) {
            return Ok(());
        }
        self.sync_active_file()
    }

    /// Returns whether this process has written a checkpoint that names the current owner.
    pub fn has_rotated(&self) -> bool {
        self.checkpoint_length > 0
            && self.checkpoint_history_id.as_ref() == self.owner.history_id.get()
    }

    pub fn is_rotation_due(&self, now: Duration) -> bool {
        let growth = self.length - self.checkpoint_length + self.referenced_bytes;
        let is_old = now.saturating_sub(self.started_at) >= MIN_GENERATION_AGE;
        let limit = if is_old {
            MIN_GROWTH_BYTES
        } else {
            MAX_GROWTH_BYTES
        };
        // The first generation has no predecessor to identify its frames.
        let is_first_generation = self.generation >> 32 == 1;
        !self.has_rotated()
            || is_first_generation
            || growth >= limit.max(2 * self.checkpoint_length)
    }

    /// Makes the next two rotations overwrite all frames of earlier generations.
    pub fn erase_files(&mut self) {
        self.erased_file_count = FILE_NAMES.len();
    }

    /// Durably starts a generation with `checkpoint`, which supersedes all earlier records,
    /// including the staged ones.
    pub fn rotate(
        &mut self,
        now: Duration,
        checkpoint: impl Iterator<Item = WalRecord>,
    ) -> io::Result<()> {
        let generation = compute_next_generation(match self.generation {
            0 => (self.random_seed ^ self.random_seed >> 32) & u64::from(u32::MAX),
            generation => generation,
        });
        let owner = self.owner.build_wal_owner(&self.directory);
        let frame = encode_first_frame(generation, &owner, |buffer| {
            checkpoint.for_each(|record| encode_into(buffer, &record));
        });

        // Release the space that a past burst of input needed.
        let file = &self.files[1 - self.active_file];
        if std::mem::take(&mut self.has_bad_sector[1 - self.active_file]) {
            file.set_length(0)?;
        } else if file.get_length()? > 4 * self.length.max(MIN_GROWTH_BYTES) {
            file.set_length(self.length)?;
        }
        if self.erased_file_count > 0 {
            let mut content = frame.clone();
            content.resize(frame.len().max(file.get_length()? as usize), 0);
            file.write_all_at(&content, 0)?;
            self.erased_file_count -= 1;
        } else {
            file.write_all_at(&frame, 0)?;
        }

        self.active_file = 1 - self.active_file;
        self.generation = generation;
        self.started_at = now;
        (self.length, self.referenced_bytes) = (0, 0);
        self.finish_write(frame.len());
        self.checkpoint_length = self.length;
        self.checkpoint_history_id = owner.history_id;
        self.sync_active_file()
    }

    fn write_staged_frame(&mut self) -> io::Result<()> {
        self.frame_buffer.clear();
        append_generation_frame(&mut self.frame_buffer, self.generation, |buffer| {
            buffer.extend_from_slice(&self.staged);
        });
        self.files[self.active_file].write_all_at(&self.frame_buffer, self.length)?;
        self.finish_write(self.frame_buffer.len());
        Ok(())
    }

    fn finish_write(&mut self, frame_length: usize) {
        self.length += frame_length.next_multiple_of(SECTOR_BYTES) as u64;
        self.activity.written_bytes += frame_length as u64;
        self.is_sync_requested = false;
        for buffer in [&mut self.staged, &mut self.frame_buffer] {
            buffer.clear();
            buffer.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }

    fn sync_active_file(&mut self) -> io::Result<()> {
        self.activity.sync_count += 1;
        self.files[self.active_file].sync()
    }
}
