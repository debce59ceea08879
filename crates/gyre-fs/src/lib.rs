//! The file system interface of Gyre's services, and the checksummed formats built on it.
//!
//! Services do all file I/O through [`FileSystem`], so the same code runs on [`OsFileSystem`] and
//! on [`SimulatedFileSystem`], which injects power loss, torn writes, corruption, failed syncs and
//! a full disk.
//!
//! ```
//! use std::path::Path;
//! use gyre_fs::{FileFormat, SimulatedFileSystem, read_atomic_file, write_atomic_file};
//!
//! const FORMAT: FileFormat = FileFormat { magic: *b"EXAMPLE_", version: 1 };
//! let disk = SimulatedFileSystem::new(7);
//! write_atomic_file(&disk, Path::new("manifest"), FORMAT, b"contents")?;
//! disk.lose_power();
//! assert_eq!(read_atomic_file(&disk, Path::new("manifest"), FORMAT)?.unwrap(), b"contents");
//! # Ok::<(), std::io::Error>(())
//! ```

mod atomic_file;
mod file_system;
pub mod frame;
mod os;
pub mod owner_label;
mod simulated;

pub use atomic_file::{FileFormat, read_atomic_file, write_atomic_file};
pub use file_system::{DiskSpace, File, FileSystem, SECTOR_BYTES, corruption_error, is_corruption};
pub use os::{OsFileSystem, TASK_THREAD_NAME};
pub use simulated::{DiskImage, DiskStatistics, SimulatedFileSystem};
