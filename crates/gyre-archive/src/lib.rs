//! Stores old records of the input log in S3-compatible storage.
//!
//! The objects of a partition form a chain of hashes, whose head is committed in the partition's
//! log. Readers follow that chain, so they never use an object that a deposed leader has left
//! behind, and they detect any changed byte.
//!
//! The archive has the only copy of its records. So a node changes only the store that has the
//! cluster's [`ArchiveId`], and deletes only objects of its own chains that no copy of the cluster needs.
//!
//! No method blocks: each starts a [`Task`] that a sans-I/O service can poll.

mod error;
mod listing;
mod location;
mod markers;
mod object;
mod partition;
mod s3;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use gyre_log::Epoch;
use gyre_log::partition::{ArchivePage, ObjectId, RecordPage, RecordRange};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

pub use self::error::ArchiveError;
use self::listing::PageSource;
pub use self::location::Location;
pub use self::markers::DirectoryMarker;
use self::markers::Markers;
pub use self::object::MAX_OBJECT_BYTES;
use self::partition::{PartitionArchive, is_pruned};

/// The time after which a task fails, so that tasks cannot pile up during an outage.
const TASK_TIMEOUT: Duration = Duration::from_secs(120);

/// Precedes a partition's index in the name of its directory.
const PARTITION_PREFIX: &str = "partition-";

/// Identifies the store that has the archive of one history. The store has an object of this name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveId(pub u64);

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
    /// The same store.
    pages: Arc<dyn PageSource>,
    root: Path,
    /// Only an archive in memory has none.
    markers: Option<Arc<Markers>>,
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
        let (store, root) = (Arc::new(store), prefix.join(cluster_name));
        Ok(Self {
            markers: Some(Arc::new(Markers::new(store.clone(), root.clone(), None, 0))),
            pages: store.clone(),
            store,
            root,
            partitions: Mutex::default(),
            runtime: Some(runtime),
        })
    }

    /// Returns an empty, deterministic archive in memory, for simulations.
    pub fn create_in_memory() -> Self {
        let store = Arc::new(InMemory::new());
        Self {
            pages: store.clone(),
            store,
            root: Path::default(),
            markers: None,
            partitions: Mutex::default(),
            runtime: None,
        }
    }

    /// Records in the store, in the background, that the directory with `marker` uses the archive
    /// after `generation` changes of its URL.
    #[must_use]
    pub fn with_marker(mut self, marker: Option<DirectoryMarker>, generation: u64) -> Self {
        let markers = Arc::new(Markers::new(
            Arc::clone(&self.store),
            self.root.clone(),
            marker,
            generation,
        ));
        if let Some(runtime) = &self.runtime {
            runtime.spawn(Arc::clone(&markers).publish_own_marker());
        }
        self.markers = Some(markers);
        self
    }

    /// Returns the id of an archive in memory. All nodes share that value, so no id is stored in it.
    pub fn get_fixed_id(&self) -> Option<ArchiveId> {
        self.markers.is_none().then_some(ArchiveId(0))
    }

    /// Stores `id`, so that the cluster can commit it.
    ///
    /// The task fails unless most of the `member_count` nodes use this store, and it has `previous_id`
    /// and those of the partitions' `heads` that are not pruned before `first_epoch`.
    pub fn store_id(
        &self,
        id: ArchiveId,
        previous_id: Option<ArchiveId>,
        member_count: usize,
        heads: impl IntoIterator<Item = (usize, ObjectId)>,
        first_epoch: Epoch,
    ) -> Task<()> {
        let heads = heads.into_iter();
        let heads =
            Vec::from_iter(heads.map(|(partition, head)| (self.get_partition(partition), head)));
        let (store, markers) = (Arc::clone(&self.store), self.markers.clone());
        let path = self.build_id_path(id);
        let update = async move {
            for (archive, head) in heads {
                archive.list_ancestors(head, first_epoch).await?;
            }
            if let Some(markers) = markers {
                markers.check_majority(member_count).await?;
            }
            store
                .put(&path, "the id of a Gyre archive\n".into())
                .await?;
            Ok(())
        };
        match previous_id {
            Some(previous_id) => self.start_update(previous_id, update),
            None => self.start_task(update),
        }
    }

    /// Stores `pages` as the object after `previous`, and verifies it by reading it back. Returns
    /// its id and its length in bytes.
    ///
    /// The task fails if the store lacks `archive_id`, or a `previous` that pruning before `first_epoch`
    /// does not cover.
    ///
    /// # Panics
    ///
    /// Panics if `pages` is empty.
    pub fn upload_object(
        &self,
        archive_id: ArchiveId,
        partition: usize,
        previous: Option<ObjectId>,
        first_epoch: Epoch,
        pages: Vec<ArchivePage>,
    ) -> Task<(ObjectId, u64)> {
        assert!(!pages.is_empty(), "pages of partition {partition} is empty");
        let archive = self.get_partition(partition);
        self.start_update(archive_id, async move {
            archive
                .upload_object(archive_id, previous, first_epoch, pages)
                .await
        })
    }

    /// Returns a task that fails unless the store has the object `id`, which any node may have uploaded.
    pub fn find_uploaded_object(&self, partition: usize, id: ObjectId) -> Task<()> {
        let archive = self.get_partition(partition);
        self.start_task(async move { archive.find_uploaded_object(id).await })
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

    /// Deletes the objects of the chain of `head` that no read from `first_epoch` on needs, and returns
    /// their number.
    ///
    /// The task fails if the store lacks `archive_id`, or a copy of the cluster has used it too.
    pub fn prune_objects(
        &self,
        archive_id: ArchiveId,
        partition: usize,
        head: ObjectId,
        first_epoch: Epoch,
    ) -> Task<u64> {
        let (archive, markers) = (self.get_partition(partition), self.markers.clone());
        self.start_update(archive_id, async move {
            let ids = archive.list_pruned_objects(head, first_epoch).await?;
            if let Some(markers) = markers.filter(|_| !ids.is_empty()) {
                markers.check_exclusive_use().await?;
            }
            archive.delete_objects(&ids).await?;
            Ok(ids.len() as u64)
        })
    }

    /// Like [`Self::prune_objects`], but also rewrites the objects that mix pruned and retained records.
    ///
    /// The task also fails if an object outside the chain of `head` has pruned records.
    pub fn erase_records(
        &self,
        archive_id: ArchiveId,
        partition: usize,
        head: ObjectId,
        first_epoch: Epoch,
    ) -> Task<u64> {
        let (archive, markers) = (self.get_partition(partition), self.markers.clone());
        self.start_update(archive_id, async move {
            if let Some(markers) = markers {
                markers.check_exclusive_use().await?;
            }
            let (own_ids, other_ids) = archive.classify_objects(head).await?;
            let list_first_objects = |ids: &[ObjectId]| {
                let retained_ids = ids.iter().filter(|&&id| !is_pruned(id, first_epoch));
                let hashes: HashSet<_> = retained_ids.map(|id| id.hash).collect();
                Vec::from_iter(
                    (ids.iter().copied()).filter(|id| !hashes.contains(&id.previous_hash)),
                )
            };
            let (pruned_ids, mixed_ids): (Vec<_>, _) = (list_first_objects(&own_ids).into_iter())
                .partition(|&id| is_pruned(id, first_epoch));
            archive.delete_objects(&pruned_ids).await?;
            for id in mixed_ids {
                if let Some(object) = archive.read_erased_object(id, first_epoch).await? {
                    archive.put_object(id, object).await?;
                }
            }
            for id in list_first_objects(&other_ids) {
                if is_pruned(id, first_epoch)
                    || archive.read_erased_object(id, first_epoch).await?.is_some()
                {
                    return Err(ArchiveError::Unowned(archive.build_path(id).into()));
                }
            }
            Ok(pruned_ids.len() as u64)
        })
    }

    fn build_id_path(&self, id: ArchiveId) -> Path {
        self.root.clone().join("ids").join(format!("{:016x}", id.0))
    }

    /// Runs `update` if the store has `id`.
    fn start_update<T: Send + 'static>(
        &self,
        id: ArchiveId,
        update: impl Future<Output = Result<T, ArchiveError>> + Send + 'static,
    ) -> Task<T> {
        let (store, path) = (Arc::clone(&self.store), self.build_id_path(id));
        let is_fixed = self.get_fixed_id() == Some(id);
        self.start_task(async move {
            if !is_fixed && read_object(&*store, &path).await?.is_none() {
                return Err(ArchiveError::WrongLocation(path.into()));
            }
            update.await
        })
    }

    fn get_partition(&self, partition: usize) -> Arc<PartitionArchive> {
        let create_partition = || {
            let directory = self
                .root
                .clone()
                .join(format!("{PARTITION_PREFIX}{partition}"));
            Arc::new(PartitionArchive::new(
                Arc::clone(&self.store),
                Arc::clone(&self.pages),
                directory,
            ))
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

/// Returns the object at `path`, or `None` if there is none.
async fn read_object(store: &dyn ObjectStore, path: &Path) -> Result<Option<Bytes>, ArchiveError> {
    match detect_missing_object(store, path, store.get(path).await).await {
        Err(ArchiveError::Missing(_)) => Ok(None),
        result => Ok(Some(result?.bytes().await?)),
    }
}

/// Converts the `result` of reading `path`. A denial counts as [`ArchiveError::Missing`] only if a
/// listing proves that there is no such object.
async fn detect_missing_object<T>(
    store: &dyn ObjectStore,
    path: &Path,
    result: object_store::Result<T>,
) -> Result<T, ArchiveError> {
    if matches!(result, Err(object_store::Error::PermissionDenied { .. }))
        && let Ok(listing) = store.list_with_delimiter(path.parent().as_ref()).await
        && listing
            .objects
            .iter()
            .all(|object| object.location != *path)
    {
        return Err(ArchiveError::Missing(path.to_string()));
    }
    Ok(result?)
}

#[cfg(test)]
mod tests;
