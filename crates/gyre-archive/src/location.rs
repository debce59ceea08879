//! Whole files in a directory or below an S3 prefix.

use std::os::unix::fs::DirBuilderExt;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::{ArchiveError, s3};

/// A directory, or `s3://BUCKET[/PREFIX]` with the `AWS_*` environment variables.
pub struct Location {
    name: String,
    store: Box<dyn ObjectStore>,
}

impl Location {
    /// Opens the URL or existing directory `text`. No request is made.
    pub fn open(text: &str) -> Result<Self, ArchiveError> {
        if is_url(text) {
            let (store, prefix) = s3::create_store(text)?;
            let store = Box::new(PrefixStore::new(store, prefix));
            return Ok(Self {
                name: text.to_owned(),
                store,
            });
        }
        let path = std::fs::canonicalize(text)?;
        path.read_dir()?;
        Ok(Self {
            store: Box::new(LocalFileSystem::new_with_prefix(&path)?.with_fsync(true)),
            name: path.display().to_string(),
        })
    }

    /// Like [`Self::open`], but creates a missing directory, which only its owner can read.
    pub fn create(text: &str) -> Result<Self, ArchiveError> {
        if !is_url(text) {
            let path = std::path::absolute(text)?;
            let new_count = path.ancestors().take_while(|path| !path.exists()).count();
            std::fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(text)?;
            for parent in path.ancestors().skip(1).take(new_count.max(1)) {
                std::fs::File::open(parent)?.sync_all()?;
            }
        }
        Self::open(text)
    }

    /// Returns the URL or the absolute path.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the file at the relative `path`, or `None` if there is none.
    pub async fn read_file(&self, path: &str) -> Result<Option<Bytes>, ArchiveError> {
        match self
            .store
            .get(&path.into())
            .await
            .map_err(ArchiveError::from)
        {
            Err(ArchiveError::Missing(_)) => Ok(None),
            result => Ok(Some(result?.bytes().await?)),
        }
    }

    /// Replaces the file at the relative `path`, atomically and durably.
    pub async fn write_file(&self, path: &str, contents: Bytes) -> Result<(), ArchiveError> {
        self.store.put(&path.into(), contents.into()).await?;
        Ok(())
    }
}

fn is_url(text: &str) -> bool {
    text.contains("://")
}
