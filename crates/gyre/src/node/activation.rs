//! The permission to start a cluster without the confirmation of other members.
//!
//! A reinstalled node has the same files as at its first start, and a restored one the same as before
//! other nodes joined. So the permission is a file that names its own inode and birth time, which a copy
//! does not keep. `gyre init` puts it in the bundle, and the first start moves it to the data directory.
//!
//! A restore over the existing files keeps their inodes. So the node keeps replacing the file, and the
//! restored contents name an earlier one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use gyre_cluster::NodeHandle;
use gyre_server::JoinHook;
use gyre_service::NodeId;

use crate::files::write_text;

/// The time before a failed renewal of the permission is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The path of one node's permission.
#[derive(Clone)]
pub struct ActivationFile(PathBuf);

impl ActivationFile {
    pub fn in_bundle(bundle_path: &Path, node: NodeId) -> Self {
        Self(bundle_path.join(format!("growth/{node}.activation")))
    }

    pub fn in_data_directory(path: &Path) -> Self {
        Self(path.join("activation"))
    }

    /// Returns whether the file is missing. A data directory of `gyre up`, which starts all members
    /// together, has none, and neither has one of release 0.1.0 or 0.2.0.
    pub fn is_missing(&self) -> bool {
        !self.0.exists()
    }

    /// Returns whether the file holds the permission, and is not a copy.
    pub fn is_valid(&self) -> bool {
        let compare_identity = || -> io::Result<bool> {
            let file = File::open(&self.0)?;
            is_identity_of(&file, get_birth_time(&file), &io::read_to_string(&file)?)
        };
        compare_identity().unwrap_or(false)
    }

    /// Returns whether the node of this data directory may start without hearing from other members.
    pub fn permits_start(&self) -> bool {
        self.is_missing() || self.is_valid()
    }

    /// Durably stores the permission.
    pub fn grant_permission(&self) -> Result<()> {
        // A join and a renewal share the temporary file.
        static GRANT_LOCK: Mutex<()> = Mutex::new(());
        let _guard = GRANT_LOCK.lock();
        let temporary_path = self.0.with_added_extension("new");
        write_text(&temporary_path, "")?;
        let write_identity = || {
            let mut file = File::options().write(true).open(&temporary_path)?;
            file.write_all(format_identity(&file, get_birth_time(&file))?.as_bytes())?;
            file.sync_all()?;
            fs::rename(&temporary_path, &self.0)?;
            self.sync_directory()
        };
        write_identity().with_context(|| format!("cannot write {}", self.0.display()))
    }

    /// Moves the permission to `target`, or else stores there that the node has none. A permission that
    /// cannot be removed could be used twice, so it does not count.
    pub fn transfer_permission(&self, target: &Self) -> Result<()> {
        let remove_file = || fs::remove_file(&self.0).and_then(|()| self.sync_directory());
        if self.is_valid() && remove_file().is_ok() {
            target.grant_permission()
        } else {
            write_text(&target.0, "")
        }
    }

    /// Grants the permission once a quorum has confirmed the view of `node`, so that its data is current,
    /// and again whenever a node joins or the metadata replicas change. Each grant replaces the file,
    /// which invalidates the contents of all earlier ones.
    pub async fn renew_permission(self, node: NodeHandle) {
        let mut views = node.watch_view();
        let mut granted_membership = None;
        loop {
            let membership = (views.borrow_and_update().as_ref())
                .map(|view| (view.next_node_id, view.metadata_replicas.clone()));
            if membership.is_some() && membership != granted_membership {
                let file = self.clone();
                let task = tokio::task::spawn_blocking(move || file.grant_permission());
                if let Err(error) = task.await.unwrap_or_else(|error| Err(error.into())) {
                    tracing::warn!("{error:#}");
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
                granted_membership = membership;
            }
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Returns a hook that replaces the file before the only metadata replica admits a node. A crash
    /// can prevent the renewal that follows the join.
    pub fn create_join_hook(&self, node: NodeHandle) -> JoinHook {
        let file = self.clone();
        JoinHook(Arc::new(move || {
            let view = node.watch_view().borrow().clone();
            let may_be_alone = view.is_none_or(|view| view.metadata_replicas == [node.node_id()]);
            if may_be_alone && file.permits_start() {
                file.grant_permission()
                    .map_err(|error| format!("{error:#}"))?;
            }
            Ok(())
        }))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(self.0.parent().expect("the path has a directory"))?.sync_all()
    }
}

fn get_birth_time(file: &File) -> Option<Duration> {
    let birth_time = file.metadata().ok()?.created().ok()?;
    birth_time.duration_since(UNIX_EPOCH).ok()
}

/// Returns a text that no other file has. Without a `birth_time`, only the file handle distinguishes
/// a later file with the same inode number.
fn format_identity(file: &File, birth_time: Option<Duration>) -> io::Result<String> {
    let (inode, birth_time) = (file.metadata()?.ino(), birth_time.unwrap_or_default());
    let mut identity = format!("inode {inode}, birth_time {birth_time:?}\n");
    if birth_time.is_zero()
        && let Some(handle) = get_file_handle(file)
    {
        identity += &format!("handle {handle:02x?}\n");
    }
    Ok(identity)
}

/// Returns whether `text` identifies `file`. It has no second line if no handle was available then.
fn is_identity_of(file: &File, birth_time: Option<Duration>, text: &str) -> io::Result<bool> {
    Ok(text.ends_with('\n') && format_identity(file, birth_time)?.starts_with(text))
}

/// Returns the handle of `file`, which includes the generation of its inode, if the file system has one.
fn get_file_handle(file: &File) -> Option<Vec<u8>> {
    const MAX_HANDLE_BYTES: usize = 128;

    /// The kernel's `struct file_handle`.
    #[repr(C)]
    struct FileHandle {
        byte_count: libc::c_uint,
        handle_type: libc::c_int,
        bytes: [u8; MAX_HANDLE_BYTES],
    }

    let mut handle = FileHandle {
        byte_count: MAX_HANDLE_BYTES as libc::c_uint,
        handle_type: 0,
        bytes: [0; MAX_HANDLE_BYTES],
    };
    let mut mount_id: libc::c_int = 0;
    // SAFETY: The path is a C string, both outputs are writable, and `byte_count` is the length of `bytes`.
    let status = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            file.as_raw_fd(),
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    };
    (status == 0).then(|| handle.bytes[..handle.byte_count as usize].to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reused_inode_without_a_birth_time_has_another_identity() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("activation");
        let mut identities = std::collections::BTreeMap::new();
        for _ in 0..1000 {
            let file = File::create(&path).unwrap();
            let identity = format_identity(&file, None).unwrap();
            assert!(is_identity_of(&file, None, &identity).unwrap());
            let first_line = identity.split_inclusive('\n').next().unwrap();
            assert!(is_identity_of(&file, None, first_line).unwrap());
            if let Some(earlier) = identities.insert(file.metadata().unwrap().ino(), identity)
                && get_file_handle(&file).is_some()
            {
                return assert!(!is_identity_of(&file, None, &earlier).unwrap());
            }
            fs::remove_file(&path).unwrap();
        }
        eprintln!("skipped: the file system has no file handles, or reuses no inode number");
    }
}
