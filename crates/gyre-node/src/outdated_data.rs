//! Moves away the data of a sole member whose cluster has grown without it.
//!
//! Such a disk may have run alone, and Raft cannot tell the entries of that fork from the cluster's. They
//! may include acknowledged input, so nothing is deleted.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use gyre_control::{METADATA_DIRECTORY, OUTDATED_MARKER};

const DATA_ENTRIES: [&str; 4] = [
    gyre_protocol::input::DIRECTORY,
    METADATA_DIRECTORY,
    "checkpoints",
    "view",
];

/// Moves the data in `directory` to a subdirectory if it is marked as outdated. An interrupted call can
/// be repeated.
pub(crate) fn move_outdated_data(directory: &Path) -> io::Result<()> {
    let marker_path = directory.join(OUTDATED_MARKER);
    if !marker_path.try_exists()? {
        return Ok(());
    }
    let temporary_directory = marker_path.with_added_extension("tmp");
    fs::create_dir_all(&temporary_directory)?;
    for name in DATA_ENTRIES {
        if directory.join(name).try_exists()? {
            fs::rename(directory.join(name), temporary_directory.join(name))?;
        }
    }
    File::open(&temporary_directory)?.sync_all()?;
    let target = directory.join(format!("{OUTDATED_MARKER}-{:08x}", rand::random::<u32>()));
    fs::rename(&temporary_directory, &target)?;
    File::open(directory)?.sync_all()?;
    fs::remove_file(marker_path)?;
    tracing::warn!(
        directory = %target.display(),
        "moved outdated data away; the cluster lacks any input that this node acknowledged alone \
         since that data was restored"
    );
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_is_moved_only_if_marked_and_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs::create_dir(path.join("log")).unwrap();
        fs::write(path.join("log/wal-0"), "input").unwrap();
        move_outdated_data(path).unwrap();
        assert!(path.join("log").exists());

        fs::write(path.join(OUTDATED_MARKER), "").unwrap();
        move_outdated_data(path).unwrap();
        let entries = Vec::from_iter(path.read_dir().unwrap().map(|it| it.unwrap().path()));
        assert_eq!(entries.len(), 1, "{entries:?}");
        assert_eq!(fs::read(entries[0].join("log/wal-0")).unwrap(), b"input");
    }
}
