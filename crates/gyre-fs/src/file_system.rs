//! The [`FileSystem`] and [`File`] traits.

use std::fmt::{Debug, Display};
use std::io;
use std::ops::Range;
use std::path::Path;

/// The largest unit that a device is assumed to rewrite for a shorter write. A power loss can destroy it.
pub const SECTOR_BYTES: usize = 4096;

/// The step of [`File::evict_passed_pages`], which is the length of the largest cached page.
const EVICTION_LENGTH: u64 = 2 << 20;

/// One node's data directory. Paths are relative to it; the empty path is the directory itself.
///
/// Durability follows POSIX. File contents survive power loss only after [`File::sync`]. A file's
/// creation, rename or removal survives only after [`FileSystem::sync_directory`] on its parent.
pub trait FileSystem: Debug + Send + Sync {
    /// Creates an empty file for reading and writing, replacing any file at `path`.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Removes the file at `path`. Open handles stay valid.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Atomically renames the file `from` to `to`, replacing any file at `to`.
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Durably creates the directory `path` and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Durably removes the directory `path` and its contents. A missing directory is not an error.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the sorted names of the files and directories directly under `path`.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Makes earlier creations, renames and removals of files directly under `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Runs `tasks` at the same time, so that they use several cores and their syncs wait for the
    /// device together. A single task runs on the calling thread.
    fn run_concurrently(&self, tasks: &mut [&mut (dyn FnMut() + Send)]);

    /// Returns the capacity and free space of the underlying device.
    fn get_disk_space(&self) -> io::Result<DiskSpace>;

    /// Fails with [`io::ErrorKind::StorageFull`] unless `required_bytes` can still be written.
    fn check_free_space(&self, required_bytes: u64) -> io::Result<()> {
        let available_bytes = self.get_disk_space()?.available_bytes;
        if available_bytes < required_bytes {
            let message = format!(
                "the disk has {available_bytes} free bytes, but {required_bytes} are required"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Returns the whole contents of the file at `path`.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open_file(path)?;
        file.read_range(0, file.get_length()? as usize)
    }
}

/// An open file with positional I/O.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Writes `bytes` at `offset`, extending the file if necessary.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Returns the file's length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file to `length` bytes, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Makes the contents and length durable.
    ///
    /// # Errors
    ///
    /// After an error the unsynced data may be lost even if a later call succeeds, so the caller
    /// must stop the process instead of retrying. The error's kind is therefore never
    /// [`io::ErrorKind::StorageFull`], which marks a write that can be retried.
    fn sync(&self) -> io::Result<()>;

    /// Advises the system to start writing the dirty pages in `range`, and to free the clean ones.
    ///
    /// A long transfer that evicts what it has passed reuses a few pages. On a virtual machine, that
    /// is several times cheaper than touching new ones. See `journal/checkpoint-cost.md`.
    fn evict_cached_pages(&self, _range: Range<u64>) {}

    /// Evicts the aligned steps of `EVICTION_LENGTH` bytes that a sequential transfer has passed
    /// with `range`. A shorter file stays cached.
    fn evict_passed_pages(&self, range: Range<u64>) {
        let [start, end] = [range.start, range.end].map(|it| it - it % EVICTION_LENGTH);
        if start < end {
            self.evict_cached_pages(start..end);
        }
    }

    /// Returns the `length` bytes at `offset`.
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(buffer)
    }
}

/// The capacity and free space of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// The device's capacity in bytes.
    pub total_bytes: u64,
    /// The bytes that this process can still write.
    pub available_bytes: u64,
}

/// Returns an error, recognized by [`is_corruption`], that reports invalid contents at `path`.
pub fn corruption_error(path: &Path, reason: impl Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("{} is corrupt: {reason}", path.display()),
    )
}

/// Returns whether `error` reports invalid, truncated or unreadable contents.
pub fn is_corruption(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
    )
}
