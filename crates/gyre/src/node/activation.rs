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
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use gyre_cluster::NodeHandle;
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
            Ok(format_identity(&file)? == io::read_to_string(file)?)
        };
        compare_identity().unwrap_or(false)
    }

    /// Returns whether the node of this data directory may start without hearing from other members.
    pub fn permits_start(&self) -> bool {
        self.is_missing() || self.is_valid()
    }

    /// Durably stores the permission.
    pub fn grant_permission(&self) -> Result<()> {
        let temporary_path = self.0.with_added_extension("new");
        write_text(&temporary_path, "")?;
        let write_identity = || {
            let mut file = File::options().write(true).open(&temporary_path)?;
            file.write_all(format_identity(&file)?.as_bytes())?;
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

    fn sync_directory(&self) -> io::Result<()> {
        File::open(self.0.parent().expect("the path has a directory"))?.sync_all()
    }
}

fn format_identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let birth_time = (metadata.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let (inode, birth_time) = (metadata.ino(), birth_time.unwrap_or_default());
    Ok(format!("inode {inode}, birth_time {birth_time:?}\n"))
}
