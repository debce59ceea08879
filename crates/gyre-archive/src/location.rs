//! Whole files in a directory or below an S3 prefix.

use std::os::unix::fs::DirBuilderExt;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryError};
use reqwest::StatusCode;

use crate::{ArchiveError, read_object, s3};

/// A directory, or `s3://BUCKET[/PREFIX]` with the `AWS_*` environment variables.
pub struct Location {
    name: String,
    store: Box<dyn ObjectStore>,
}

/// What a store does with a write that must not replace a file.
#[derive(PartialEq)]
enum CreationOutcome {
    Written,
    AlreadyExists,
    Unsupported,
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
            store: Box::new(
                LocalFileSystem::new_with_prefix(&path)?
                    .with_fsync(true)
                    .with_automatic_cleanup(true),
            ),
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
        read_object(&*self.store, &path.into()).await
    }

    /// Writes the file at the relative `path` unless there is one, and returns whether it then holds
    /// `contents`. So a call can be repeated after an error.
    pub async fn create_file(&self, path: &str, contents: Bytes) -> Result<bool, ArchiveError> {
        // The two reads narrow the race on a store that ignores or refuses the condition.
        match self.read_file(path).await {
            Ok(Some(_)) => {}
            Ok(None) => {
                if self.write_if_absent(path, &contents).await? == CreationOutcome::Unsupported {
                    self.write_file(path, contents.clone()).await?;
                }
            }
            // The file may exist, so only the condition protects it. The second write tests that.
            Err(ArchiveError::Denied(message)) => {
                self.write_if_absent(path, &contents).await?;
                if self.write_if_absent(path, &contents).await? != CreationOutcome::AlreadyExists {
                    return Err(ArchiveError::Denied(format!(
                        "{message}; a store without conditional writes needs the permission to list {}",
                        self.name
                    )));
                }
            }
            Err(error) => return Err(error),
        }
        Ok(self.read_file(path).await? == Some(contents))
    }

    async fn write_if_absent(
        &self,
        path: &str,
        contents: &Bytes,
    ) -> Result<CreationOutcome, ArchiveError> {
        let (key, payload) = (path.into(), contents.clone().into());
        let request = self.store.put_opts(&key, payload, PutMode::Create.into());
        match request.await {
            Ok(_) => Ok(CreationOutcome::Written),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(CreationOutcome::AlreadyExists),
            // In a directory, the condition needs a file system with hard links.
            Err(error) if !is_url(&self.name) || is_not_implemented(&error) => {
                Ok(CreationOutcome::Unsupported)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Deletes all files below the relative `path`.
    pub async fn delete_directory(&self, path: &str) -> Result<(), ArchiveError> {
        let paths = self
            .store
            .list(Some(&path.into()))
            .map_ok(|file| file.location);
        let mut results = self.store.delete_stream(paths.boxed());
        while results.try_next().await?.is_some() {}
        Ok(())
    }

    /// Replaces the file at the relative `path`, atomically and durably.
    pub async fn write_file(&self, path: &str, contents: Bytes) -> Result<(), ArchiveError> {
        self.store.put(&path.into(), contents.into()).await?;
        Ok(())
    }
}

/// Returns whether the client's configuration or the store has refused a request as not implemented.
fn is_not_implemented(error: &object_store::Error) -> bool {
    let object_store::Error::Generic { source, .. } = error else {
        return matches!(error, object_store::Error::NotImplemented { .. });
    };
    source.downcast_ref::<RetryError>().is_some_and(|reply| {
        reply.status() == Some(StatusCode::NOT_IMPLEMENTED)
            || (reply.body()).is_some_and(|body| body.contains("<Code>NotImplemented</Code>"))
    })
}

fn is_url(text: &str) -> bool {
    text.contains("://")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn exactly_one_of_concurrent_creations_succeeds() {
        use object_store::throttle::{ThrottleConfig, ThrottledStore};

        let config = ThrottleConfig {
            wait_put_per_call: std::time::Duration::from_millis(5),
            ..ThrottleConfig::default()
        };
        let location = Location {
            name: "s3://bucket".to_owned(),
            store: Box::new(ThrottledStore::new(
                object_store::memory::InMemory::new(),
                config,
            )),
        };
        let create =
            async |text: &'static str| location.create_file("a/b", text.into()).await.unwrap();
        let results = tokio::join!(create("first"), create("second"));
        assert_ne!(results.0, results.1);
        assert_eq!((create("first").await, create("second").await), results);

        location.write_file("ab/c", Bytes::new()).await.unwrap();
        location.delete_directory("a/").await.unwrap();
        assert!(create("third").await && location.read_file("ab/c").await.unwrap().is_some());
    }
}
