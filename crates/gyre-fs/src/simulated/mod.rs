//! A deterministic in-memory [`FileSystem`] with fault injection.

mod inode;
mod operations;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[cfg(doc)]
use crate::FileSystem;
use inode::Inode;

type InodeId = u64;

/// An in-memory disk. Clones share the disk, so a test keeps one to inject faults.
///
/// All random choices come from the seed given to [`SimulatedFileSystem::new`].
#[derive(Clone, Debug)]
pub struct SimulatedFileSystem {
    disk: Arc<Mutex<Disk>>,
}

/// A copy of a whole simulated disk. The default value is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, InodeId>,
    /// The directory entries that survive power loss.
    durable_files: BTreeMap<PathBuf, InodeId>,
    /// The changes from `durable_files` to `files`, oldest first.
    unsynced_changes: Vec<DirectoryChange>,
    inodes: BTreeMap<InodeId, Inode>,
}

/// Counters since the creation of a simulated disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskStatistics {
    /// Bytes returned by reads.
    pub read_bytes: u64,
    /// Bytes accepted by writes.
    pub written_bytes: u64,
    /// Successful file and directory syncs. Of concurrent tasks, only the one with the most counts.
    pub sync_count: u64,
}

/// An atomic change of directory entries: a creation, a removal, or both for a rename.
#[derive(Clone, Debug)]
struct DirectoryChange {
    removed: Option<PathBuf>,
    added: Option<(PathBuf, InodeId)>,
}

impl DirectoryChange {
    fn apply(&self, files: &mut BTreeMap<PathBuf, InodeId>) {
        if let Some(path) = &self.removed {
            files.remove(path);
        }
        files.extend(self.added.clone());
    }

    fn iterate_paths(&self) -> impl Iterator<Item = &PathBuf> {
        let added = self.added.iter().map(|(path, _)| path);
        self.removed.iter().chain(added)
    }
}

#[derive(Debug)]
struct Disk {
    image: DiskImage,
    random: SmallRng,
    next_inode_id: InodeId,
    /// The number of open handles per inode.
    handle_counts: BTreeMap<InodeId, usize>,
    /// Incremented when power is lost, which invalidates open handles.
    generation: u64,
    capacity_bytes: u64,
    quota_bytes: u64,
    fail_next_sync: bool,
    /// The files and offsets at which reads fail until the file is emptied.
    unreadable_offsets: Vec<(InodeId, u64)>,
    /// The number of mutations that succeed before the disk rejects all of them.
    remaining_mutation_count: Option<u64>,
    statistics: DiskStatistics,
}

impl Disk {
    /// A removed file's space is free before the removal is durable, as on a real file system.
    fn count_used_bytes(&self) -> u64 {
        let ids: BTreeSet<_> = self
            .image
            .files
            .values()
            .chain(self.handle_counts.keys())
            .collect();
        let inodes = ids.into_iter().map(|id| &self.image.inodes[id]);
        inodes.map(|inode| inode.contents().len() as u64).sum()
    }

    fn remove_unreachable_inodes(&mut self) {
        let image = &mut self.image;
        let changes = image.unsynced_changes.iter();
        let reachable: BTreeSet<InodeId> = changes
            .filter_map(|change| change.added.as_ref().map(|(_, inode_id)| inode_id))
            .chain(image.durable_files.values())
            .chain(image.files.values())
            .chain(self.handle_counts.keys())
            .copied()
            .collect();
        image.inodes.retain(|id, _| reachable.contains(id));
    }

    fn drop_unsynced_state(&mut self) {
        self.generation += 1;
        self.handle_counts.clear();
        self.remaining_mutation_count = None;
        self.image.unsynced_changes.clear();
        self.image.files = self.image.durable_files.clone();
        self.remove_unreachable_inodes();
        self.image.inodes.values_mut().for_each(Inode::drop_cache);
    }
}

impl SimulatedFileSystem {
    /// Creates an empty disk with a capacity of 1 TiB.
    pub fn new(seed: u64) -> Self {
        let disk = Disk {
            image: DiskImage::default(),
            random: SmallRng::seed_from_u64(seed),
            next_inode_id: 0,
            handle_counts: BTreeMap::new(),
            generation: 0,
            capacity_bytes: 1 << 40,
            quota_bytes: u64::MAX,
            fail_next_sync: false,
            unreadable_offsets: Vec::new(),
            remaining_mutation_count: None,
            statistics: DiskStatistics::default(),
        };
        let disk = Arc::new(Mutex::new(disk));
        Self { disk }
    }

    /// Drops all unsynced data and directory changes, and invalidates open files.
    pub fn lose_power(&self) {
        self.lock_disk().drop_unsynced_state();
    }

    /// Like [`Self::lose_power`], but keeps a random subset of the unsynced 512-byte sectors and
    /// a random prefix of the unsynced directory changes.
    pub fn lose_power_with_torn_writes(&self) {
        let disk = &mut *self.lock_disk();
        let image = &mut disk.image;
        let kept_count = disk.random.random_range(0..=image.unsynced_changes.len());
        for change in &image.unsynced_changes[..kept_count] {
            change.apply(&mut image.durable_files);
        }
        for inode in image.inodes.values_mut() {
            inode.write_back_partially(&mut disk.random);
        }
        disk.drop_unsynced_state();
    }

    /// Lets `mutation_count` more writes, syncs and directory changes succeed, and fails the rest
    /// until power is lost. This puts a power loss in the middle of a multi-step operation.
    pub fn fail_after_mutations(&self, mutation_count: u64) {
        self.lock_disk().remaining_mutation_count = Some(mutation_count);
    }

    /// Fails the next file sync. As on Linux, the file's dirty data stays readable until power is
    /// lost, and no later sync writes it.
    pub fn fail_next_sync(&self) {
        self.lock_disk().fail_next_sync = true;
    }

    /// Sets the capacity. Writes that exceed it fail with [`std::io::ErrorKind::StorageFull`].
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock_disk().capacity_bytes = capacity_bytes;
    }

    /// Limits writes like [`Self::set_capacity`], without changing the reported free space.
    pub fn set_quota(&self, quota_bytes: u64) {
        self.lock_disk().quota_bytes = quota_bytes;
    }

    /// Flips a random bit of a random non-empty file under `directory`, and returns its path.
    pub fn corrupt_random_file(&self, directory: &Path) -> Option<PathBuf> {
        let mut candidates = self.list_files();
        candidates.retain(|(path, length)| path.starts_with(directory) && *length > 0);
        if candidates.is_empty() {
            return None;
        }
        let index = self.lock_disk().random.random_range(0..candidates.len());
        let (path, length) = candidates.swap_remove(index);
        let offset = self.lock_disk().random.random_range(0..length);
        self.corrupt_file(&path, offset);
        Some(path)
    }

    /// Flips a random bit of the byte at `offset` of the file at `path`.
    ///
    /// # Panics
    ///
    /// Panics if there is no file at `path`.
    pub fn corrupt_file(&self, path: &Path, offset: u64) {
        let disk = &mut *self.lock_disk();
        let inode_id = disk.image.files.get(path);
        let inode = inode_id.and_then(|inode_id| disk.image.inodes.get_mut(inode_id));
        let inode = inode.unwrap_or_else(|| panic!("path {} is not a file", path.display()));
        inode.flip_bit(offset as usize, disk.random.random_range(0..8));
    }

    /// Makes every read of the byte at `offset` of the file at `path` fail until the file is emptied.
    ///
    /// # Panics
    ///
    /// Panics if there is no file at `path`.
    pub fn make_unreadable(&self, path: &Path, offset: u64) {
        let disk = &mut *self.lock_disk();
        (disk.unreadable_offsets).push((disk.image.files[path], offset));
    }

    /// Returns a copy of the disk, as a block-level snapshot would take it.
    pub fn capture_image(&self) -> DiskImage {
        self.lock_disk().image.clone()
    }

    /// Replaces the disk with the synced part of `image`, and invalidates open files.
    pub fn restore_image(&self, image: &DiskImage) {
        let mut disk = self.lock_disk();
        disk.image = image.clone();
        let last_inode_id = image.inodes.keys().next_back();
        disk.next_inode_id = last_inode_id.map_or(0, |inode_id| inode_id + 1);
        disk.drop_unsynced_state();
    }

    /// Returns the path and length of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let image = &self.lock_disk().image;
        let files = image.files.iter();
        files
            .map(|(path, id)| (path.clone(), image.inodes[id].contents().len() as u64))
            .collect()
    }

    /// Returns the total length of all files.
    pub fn count_used_bytes(&self) -> u64 {
        self.lock_disk().count_used_bytes()
    }

    /// Returns the I/O counters.
    pub fn statistics(&self) -> DiskStatistics {
        self.lock_disk().statistics
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        // A failed assertion in a test must not cause a second panic when its files are dropped.
        self.disk
            .lock()
            .unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}
