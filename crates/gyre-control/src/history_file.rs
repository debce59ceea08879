//! The files that record which history a node's data belongs to.

use std::io;
use std::path::Path;

use gyre_fs::{FileFormat, FileSystem, is_corruption, read_atomic_file, write_atomic_file};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYREHIST",
    version: 1,
};
const FILE_NAME: &str = "history-id";

/// The name of an empty file that marks the data as that of a second cluster.
pub(crate) const DIVERGED_MARKER: &str = "diverged";

/// The name of an empty file that marks the data as that of a sole member whose cluster has since grown.
/// The next process must move the data away before it starts the services.
pub const OUTDATED_MARKER: &str = "outdated";

/// Returns the stored id. A corrupt file counts as none, since the write-ahead logs hold the id too.
pub(crate) fn load_history_id(file_system: &dyn FileSystem) -> io::Result<Option<u64>> {
    let bytes = match read_atomic_file(file_system, Path::new(FILE_NAME), FORMAT) {
        Err(error) if is_corruption(&error) => {
            tracing::warn!(%error, "ignoring the stored history id");
            None
        }
        result => result?,
    };
    Ok((bytes.and_then(|bytes| bytes.try_into().ok())).map(u64::from_le_bytes))
}

pub(crate) fn store_history_id(file_system: &dyn FileSystem, history_id: u64) -> io::Result<()> {
    let bytes = history_id.to_le_bytes();
    write_atomic_file(file_system, Path::new(FILE_NAME), FORMAT, &bytes)
}

/// Durably creates the empty file `name`.
pub fn create_marker(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    file_system.create_file(Path::new(name))?.sync()?;
    file_system.sync_directory(Path::new(""))
}
