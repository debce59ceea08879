//! Stores old records of the input log in S3-compatible storage.
//!
//! The objects of a partition form a chain of hashes, whose head is committed in the partition's
//! log. Readers follow that chain, so they never use an object that a deposed leader has left
//! behind, and they detect any changed byte.
//!
//! No method blocks: each starts a [`Task`] that a sans-I/O service can poll.

mod error;
mod location;
mod markers;
mod object;
mod partition;
mod s3;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use gyre_log::Epoch;
use gyre_log::partition::{ArchivePage, ObjectId, RecordPage, RecordRange};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::runtime::Runtime;

pub use self::error::ArchiveError;
pub use self::location::Location;
pub use self::markers::DirectoryMarker;
use self::markers::Markers;
pub use self::object::MAX_OBJECT_BYTES;
use self::partition::PartitionArchive;

/// The time after which a task fails, so that tasks cannot pile up during an outage.
const TASK_TIMEOUT: Duration = Duration::from_secs(120);

/// An operation in progress. Dropping it does not cancel the operation.
pub struct Task<T>(BoxFuture<'static, Result<T, ArchiveError>>);

impl<T> Task<T> {
    /// Returns the result if there is one. After that the task must be dropped.
    pub fn take_result(&mut self) -> Option<Result<T, ArchiveError>> {
        (&mut self.0).now_or_never()
    }
}

/// The archived objects of one cluster.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    root: Path,
    own_marker: Option<DirectoryMarker>,
    partitions: Mutex<BTreeMap<usize, Arc<PartitionArchive>>>,
    /// Without it, a task runs when it is polled.
    runtime: Option<Runtime>,
}

impl Archive {
    /// Returns the archive of `cluster_name` under `url`, which is `s3://BUCKET[/PREFIX]`.
    ///
    /// The endpoint and credentials come from the `AWS_*` environment variables. No request is made.
    ///
    /// # Errors
    ///
    /// Fails if `url` is invalid or no credentials are configured.
    pub fn connect(url: &str, cluster_name: &str) -> Result<Self, ArchiveError> {
        let (store, prefix) = s3::create_store(url)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("archive")
            .enable_all()
            .build()?;
        Ok(Self {
            store: Arc::new(store),
            root: prefix.join(cluster_name),
            own_marker: None,
            partitions: Mutex::default(),
            runtime: Some(runtime),
        })
    }

    /// Returns an empty, deterministic archive in memory, for simulations.
    pub fn create_in_memory() -> Self {
        Self {
            store: Arc::new(InMemory::new()),
            root: Path::default(),
            own_marker: None,
            partitions: Mutex::default(),
            runtime: None,
        }
    }

    /// Records in the store, in the background, that the directory with `marker` uses the archive.
    #[must_use]
    pub fn with_marker(mut self, marker: Option<DirectoryMarker>) -> Self {
        self.own_marker = marker;
        if let Some(runtime) = &self.runtime {
            runtime.spawn(self.create_markers().publish_own_marker());
        }
        self
    }

    /// Stores `pages` as the object after `previous`, and verifies it by reading it back. Returns
    /// its id and its length in bytes.
    ///
    /// The task fails if the store lacks `previous`, unless pruning before `first_epoch` covers it.
    ///
    /// # Panics
    ///
    /// Panics if `pages` is empty.
    pub fn upload_object(
        &self,
        partition: usize,
        previous: Option<ObjectId>,
        first_epoch: Epoch,
        pages: Vec<ArchivePage>,
    ) -> Task<(ObjectId, u64)> {
        assert!(!pages.is_empty(), "pages of partition {partition} is empty");
        let archive = self.get_partition(partition);
        self.start_task(async move { archive.upload_object(previous, first_epoch, pages).await })
    }

    /// Reads the first page of `range` from the chain of objects that ends with `head`.
    pub fn read_page(
        &self,
        partition: usize,
        head: ObjectId,
        range: RecordRange,
    ) -> Task<RecordPage> {
        let archive = self.get_partition(partition);
        self.start_task(async move { archive.read_page(head, range).await })
    }

    /// Deletes the objects that no read from `first_epoch` on needs, and returns their number.
    ///
    /// The task fails if a copy of the cluster has used the archive too.
    pub fn prune_objects(&self, partition: usize, first_epoch: Epoch) -> Task<u64> {
        let archive = self.get_partition(partition);
        let markers = self.create_markers();
        self.start_task(async move {
            markers.check_exclusive_use().await?;
            archive.prune_objects(first_epoch).await
        })
    }

    fn create_markers(&self) -> Markers {
        let store = Arc::clone(&self.store);
        Markers::new(store, self.root.clone(), self.own_marker.clone())
    }

    fn get_partition(&self, partition: usize) -> Arc<PartitionArchive> {
        let create_partition = || {
            let directory = self.root.clone().join(format!("partition-{partition}"));
            Arc::new(PartitionArchive::new(Arc::clone(&self.store), directory))
        };
        let mut partitions = self.partitions.lock();
        Arc::clone(partitions.entry(partition).or_insert_with(create_partition))
    }

    fn start_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T, ArchiveError>> + Send + 'static,
    ) -> Task<T> {
        let Some(runtime) = &self.runtime else {
            return Task(future.boxed());
        };
        let handle = runtime.spawn(async { tokio::time::timeout(TASK_TIMEOUT, future).await });
        Task(Box::pin(async {
            let result = handle.await.map_err(std::io::Error::from)?;
            result.map_err(std::io::Error::from)?
        }))
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        // Dropping a runtime waits for it, which is not allowed inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests;
