//! A directory in shared memory for each node, which outlives its process but not a reboot.
//!
//! It holds the witnesses of the node's Raft replicas. Deleting it at any time is safe.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gyre_storage::{FileSystem, OsFileSystem};

use crate::DataDirectory;

const SHARED_MEMORY_PATH: &str = "/dev/shm";

/// The symbolic link to the data directory that the witnesses describe.
const LINK_NAME: &str = "data";

/// Returns the volatile directory of the node in `directory`, or logs why it has none.
pub(crate) fn open_volatile_directory(directory: &DataDirectory) -> Option<Arc<dyn FileSystem>> {
    // SAFETY: `geteuid` has no preconditions.
    let user_id = unsafe { libc::geteuid() };
    let root = Path::new(SHARED_MEMORY_PATH).join(format!("gyre-{user_id}"));
    let config = directory.config();
    let name = format!("{}-{}", config.cluster.cluster_id, config.node.id);
    let result = create_private_directory(&root, user_id)
        .and_then(|()| prepare_node_directory(&root, &name, directory.path()))
        .and_then(OsFileSystem::new);
    match result {
        Ok(file_system) => Some(Arc::new(file_system)),
        Err(error) => {
            tracing::warn!(
                %error,
                "cannot use {}; after a restart, the replicas will wait for all other members",
                root.display()
            );
            None
        }
    }
}

fn create_private_directory(path: &Path, user_id: u32) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let metadata = fs::symlink_metadata(path)?;
    if !metadata.is_dir() || metadata.uid() != user_id || metadata.mode() & 0o077 != 0 {
        let message = format!("it is not a directory that only user {user_id} can access");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

/// Returns the subdirectory `name` of `root`. It is empty unless `data_path` has used it last.
fn prepare_node_directory(root: &Path, name: &str, data_path: &Path) -> io::Result<PathBuf> {
    let (path, data_path) = (root.join(name), fs::canonicalize(data_path)?);
    if !fs::read_link(path.join(LINK_NAME)).is_ok_and(|target| target == data_path) {
        OsFileSystem::new(root)?.remove_directory(Path::new(name))?;
        fs::create_dir(&path)?;
        symlink(data_path, path.join(LINK_NAME))?;
    }
    remove_orphaned_directories(root)?;
    Ok(path)
}

/// Removes the subdirectories of `root` whose data directories have been deleted.
fn remove_orphaned_directories(root: &Path) -> io::Result<()> {
    for entry in fs::read_dir(root)?.flatten() {
        let link = entry.path().join(LINK_NAME);
        if link.is_symlink() && matches!(link.try_exists(), Ok(false)) {
            // Another node may be removing it too.
            _ = fs::remove_dir_all(entry.path());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn witness_is_discarded_once_the_node_has_run_from_a_copy() {
        let [root, original, copy] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let prepare_directory =
            |data: &Path| prepare_node_directory(root.path(), "a", data).unwrap();
        fs::write(prepare_directory(original.path()).join("log"), "").unwrap();
        assert!(prepare_directory(original.path()).join("log").exists());
        prepare_directory(copy.path());
        assert!(!prepare_directory(original.path()).join("log").exists());
    }

    #[test]
    fn directory_of_a_deleted_node_is_removed() {
        let [root, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let path = prepare_node_directory(root.path(), "a", first.path()).unwrap();
        prepare_node_directory(root.path(), "b", second.path()).unwrap();
        assert!(path.exists());
        drop(first);
        prepare_node_directory(root.path(), "b", second.path()).unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn directory_that_another_user_can_write_is_refused() {
        let parent = tempfile::tempdir().unwrap();
        let user_id = fs::metadata(&parent).unwrap().uid();
        let path = parent.path().join("root");
        create_private_directory(&path, user_id).unwrap();
        assert!(create_private_directory(&path, user_id + 1).is_err());
        fs::set_permissions(&path, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(create_private_directory(&path, user_id).is_err());
    }
}
