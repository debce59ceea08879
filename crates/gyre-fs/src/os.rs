//! [`FileSystem`] on the operating system's files.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::io::Errno;

use crate::{DiskSpace, File, FileSystem};

/// The most threads of [`FileSystem::run_concurrently`].
const MAX_THREAD_COUNT: usize = 32;

/// The name of the threads that [`FileSystem::run_concurrently`] starts.
pub const TASK_THREAD_NAME: &str = "store-task";

/// A directory of the operating system's file system.
#[derive(Clone, Debug)]
pub struct OsFileSystem {
    root: PathBuf,
}

impl OsFileSystem {
    /// Opens the directory `root`, creating it if necessary.
    pub fn new(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        create_directory_durably(&root).map_err(add_context("create directory", &root))?;
        Ok(Self { root })
    }

    /// Runs `operation` on the absolute form of `path`, and names both in any error.
    fn run_operation<T>(
        &self,
        name: &'static str,
        path: &Path,
        operation: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = self.root.join(path);
        operation(&path).map_err(add_context(name, &path))
    }
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.run_operation("create", path, |path| OsFile::open(path, true))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.run_operation("open", path, |path| OsFile::open(path, false))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.run_operation("remove", path, |path| fs::remove_file(path))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.run_operation("rename", from, |from| fs::rename(from, self.root.join(to)))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation("create directory", path, create_directory_durably)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation("remove directory", path, |path| {
            match fs::remove_dir_all(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.and_then(|()| sync_parent(path)),
            }
        })
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.run_operation("list", path, |path| {
            let mut names = fs::read_dir(path)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<io::Result<Vec<_>>>()?;
            names.sort_unstable();
            Ok(names)
        })
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation("sync", path, sync_path)
    }

    fn run_concurrently(&self, tasks: &mut [&mut (dyn FnMut() + Send)]) {
        let (thread_count, queue) = (
            tasks.len().min(MAX_THREAD_COUNT),
            Mutex::new(tasks.iter_mut()),
        );
        let take_task = || queue.lock().expect("no holder of the lock panics").next();
        let run_tasks = || std::iter::from_fn(take_task).for_each(|task| task());
        std::thread::scope(|scope| {
            // The other threads run the tasks of one that cannot be started.
            for _ in 1..thread_count {
                let builder = std::thread::Builder::new().name(TASK_THREAD_NAME.to_owned());
                _ = builder.spawn_scoped(scope, run_tasks);
            }
            run_tasks();
        });
    }

    fn get_disk_space(&self) -> io::Result<DiskSpace> {
        self.run_operation("measure free space of", Path::new(""), |path| {
            let statistics = rustix::fs::statvfs(path)?;
            // A file system without a limit on inodes reports none at all.
            let has_free_inode = statistics.f_files == 0 || statistics.f_favail > 0;
            let block_count = if has_free_inode {
                statistics.f_bavail
            } else {
                0
            };
            Ok(DiskSpace {
                total_bytes: statistics.f_blocks * statistics.f_frsize,
                available_bytes: block_count * statistics.f_frsize,
            })
        })
    }
}

#[derive(Debug)]
struct OsFile {
    file: fs::File,
    path: PathBuf,
}

impl OsFile {
    fn open(path: &Path, create: bool) -> io::Result<Box<dyn File>> {
        let file = fs::OpenOptions::new()
            .read(true)
            .write(true)
            .create(create)
            .truncate(create)
            .mode(0o600)
            .open(path)?;
        let path = path.to_owned();
        Ok(Box::new(Self { file, path }))
    }
}

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let result = self.file.read_exact_at(buffer, offset);
        result
            .map_err(classify_read_error)
            .map_err(add_context("read", &self.path))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let result = self.file.write_all_at(bytes, offset);
        result.map_err(add_context("write", &self.path))
    }

    fn get_length(&self) -> io::Result<u64> {
        let metadata = self.file.metadata();
        Ok(metadata.map_err(add_context("stat", &self.path))?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let result = self.file.set_len(length);
        result.map_err(add_context("resize", &self.path))
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self, range: std::ops::Range<u64>) {
        let length = std::num::NonZero::new(range.end - range.start);
        _ = rustix::fs::fadvise(
            &self.file,
            range.start,
            length,
            rustix::fs::Advice::DontNeed,
        );
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.file.sync_data().map_err(io::Error::other);
        result.map_err(add_context("sync", &self.path))
    }
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    if let Some(parent) = path.parent() {
        create_directory_durably(parent)?;
    }
    // Unlike `create_dir`, this succeeds if another thread has just created `path`.
    fs::create_dir_all(path)?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), sync_path)
}

fn sync_path(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all().map_err(io::Error::other)
}

/// Reports unreadable contents as corruption. A bad sector gives `EIO`, and so does a checksum
/// mismatch on btrfs, which does not return the damaged bytes.
fn classify_read_error(error: io::Error) -> io::Error {
    match Errno::from_io_error(&error) {
        Some(Errno::IO) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}

fn add_context(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let kind = match error.kind() {
            io::ErrorKind::QuotaExceeded => io::ErrorKind::StorageFull,
            kind => kind,
        };
        io::Error::new(
            kind,
            format!("cannot {operation} {}: {error}", path.display()),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::is_corruption;

    #[test]
    fn unreadable_contents_are_corruption() {
        assert!(is_corruption(&classify_read_error(Errno::IO.into())));
        assert!(!is_corruption(&classify_read_error(Errno::NOMEM.into())));
    }

    #[test]
    fn exhausted_quota_is_a_full_disk() {
        let error = add_context("write", Path::new("file"))(Errno::DQUOT.into());
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }
}
