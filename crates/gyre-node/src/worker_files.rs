//! Checks what the files of a node's workers may still hold.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use gyre_fs::FileSystem;
use gyre_protocol::Epoch;
use gyre_protocol::checkpoint::parse_origin;

/// Returns a checkpoint run, a temporary file or a spill file that may hold what its worker had dropped
/// before `epoch`. Without one, no such file returns after a power loss.
pub fn find_worker_file_before(
    file_system: &dyn FileSystem,
    epoch: Epoch,
) -> io::Result<Option<PathBuf>> {
    let directories = [
        gyre_checkpoint::list_run_directories(file_system)?,
        gyre_execution::list_spill_directories(file_system)?,
    ];
    let directories = directories.concat();
    for directory in &directories {
        let names = ignore_missing(file_system.list_directory(directory))?;
        if let Some(name) = names.iter().find(|name| parse_origin(name) < epoch) {
            return Ok(Some(directory.join(name)));
        }
    }
    // The removals have not been synced.
    let paths = BTreeSet::from_iter(directories.iter().flat_map(|path| path.ancestors()));
    for path in paths.into_iter().filter(|path| path.parent().is_some()) {
        ignore_missing(file_system.sync_directory(path))?;
    }
    Ok(None)
}

/// Treats a directory that has just been removed as empty.
fn ignore_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
