//! Detects that a copy of the cluster uses the same objects.
//!
//! A copy has the same id and the same files as the original, so only properties that copying does
//! not preserve tell them apart. Every node stores a marker with its directory's id and such
//! properties. Two markers with one id prove a copy, and then no node deletes an object.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use xxhash_rust::xxh3::xxh3_64;

use crate::ArchiveError;

const RETRY_DELAY: Duration = Duration::from_secs(3);

/// Identifies one instance of a node's data directory.
#[derive(Clone, Debug)]
pub struct DirectoryMarker {
    /// The same in all copies of the directory, and different in all other directories.
    pub directory_id: u64,
    /// Text that differs between the copies.
    pub instance: String,
}

#[derive(Clone)]
pub(crate) struct Markers {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
    own_marker: Option<DirectoryMarker>,
}

impl Markers {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        root: Path,
        own_marker: Option<DirectoryMarker>,
    ) -> Self {
        Self {
            store,
            prefix: root.join("directories"),
            own_marker,
        }
    }

    /// Retries until the store has this node's marker.
    pub async fn publish_own_marker(self) {
        while self.put_own_marker().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn put_own_marker(&self) -> Result<(), ArchiveError> {
        if let Some(marker) = &self.own_marker {
            let instance_hash = xxh3_64(marker.instance.as_bytes());
            let name = format!("{:016x}-{instance_hash:016x}", marker.directory_id);
            let path = self.prefix.clone().join(name);
            (self.store.put(&path, marker.instance.clone().into())).await?;
        }
        Ok(())
    }

    /// Fails if two copies of any data directory have used the archive.
    pub async fn check_exclusive_use(&self) -> Result<(), ArchiveError> {
        self.put_own_marker().await?;
        let (mut objects, mut directory_ids) =
            (self.store.list(Some(&self.prefix)), HashSet::new());
        while let Some(object) = objects.try_next().await? {
            let name = object.location.filename().unwrap_or_default();
            if let Some((directory_id, _)) = name.split_once('-')
                && !directory_ids.insert(directory_id.to_owned())
            {
                return Err(ArchiveError::Shared(self.prefix.to_string()));
            }
        }
        Ok(())
    }
}
