//! Stores old records of the input log in S3-compatible storage.
//!
//! The objects of a partition form a chain of hashes, whose head is committed in the partition's
//! log. Readers follow that chain, so they never use an object that a deposed leader has left
//! behind, and they detect any changed byte.
//!
//! The archive has the only copy of its records. So a node changes only the store that has the
//! cluster's [`ArchiveId`], and deletes only objects of its own chains that no copy of the cluster needs.
//! No object is ever overwritten: each name is sent in one request, and an erasure writes a replacement.
//!
//! No method blocks: each starts a [`Task`] that a sans-I/O service can poll.

mod error;
#[cfg(feature = "injected-bugs")]
pub mod faulty_store;
#[cfg(feature = "injected-bugs")]
mod in_place_erasure;
mod listing;
mod location;
mod markers;
mod object;
mod partition;
mod s3;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use gyre_log::Epoch;
use gyre_log::partition::{ArchiveChain, ArchivePage, ObjectId, RecordPage, RecordRange};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

pub use self::error::ArchiveError;
use self::listing::PageSource;
pub use self::location::Location;
pub use self::markers::DirectoryMarker;
use self::markers::Markers;
pub use self::object::MAX_OBJECT_BYTES;
use self::partition::PartitionArchive;

/// The time after which a task fails, so that tasks cannot pile up during an outage.
const TASK_TIMEOUT: Duration = Duration::from_secs(120);

/// The partitions whose newest objects are looked up at once.
const MAX_CONCURRENT_CHECKS: usize = 16;

/// Precedes a partition's index in the name of its directory.
const PARTITION_PREFIX: &str = "partition-";

/// Identifies the store that has the archive of one history. The store has an object of this name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveId(pub u64);

/// Orders the updates of one partition. When an update starts, every object with an earlier token is
/// committed or never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    /// The term of the partition's leader.
    pub term: u64,
    /// The leader's monotonic clock.
    pub started_at: Duration,
}

/// What a partition's leader knows when it starts an update of the archive.
#[derive(Clone, Copy, Debug)]
pub struct UpdateScope {
    /// The update fails if the store lacks this id.
    pub archive_id: ArchiveId,
    /// The partition.
    pub partition: usize,
    /// The committed objects. No proposal may be about to change them.
    pub chain: Option<ArchiveChain>,
    /// The epochs before this one are pruned.
    pub first_epoch: Epoch,
    /// Differs in every update.
    pub token: FencingToken,
}

/// An object that a leader has just written, so that only the leader's store can have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FreshObject {
    /// The next head of the chain.
    Head(ObjectId),
    /// The chain's next replacement.
    Replacement(ObjectId),
    /// Holds only the token of an erasure that needs no replacement.
    Probe(FencingToken),
}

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
    /// The same store, without retries or bulk requests.
    plain_store: Arc<dyn ObjectStore>,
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
        let plain_store = Arc::new(s3::create_plain_store(url)?);
        let markers = Markers::new(store.clone(), root.clone(), None, 0);
        Ok(Self {
            markers: Some(Arc::new(markers)),
            plain_store,
            pages: store.clone(),
            store,
            root,
            partitions: Mutex::default(),
            runtime: Some(runtime),
        })
    }

    /// Returns an empty, deterministic archive in memory, for simulations.
    pub fn create_in_memory() -> Self {
        Self::wrap_store(Arc::new(InMemory::new()))
    }

    fn wrap_store(store: Arc<impl ObjectStore + PageSource>) -> Self {
        Self {
            plain_store: store.clone(),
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

    /// Records that the cluster has confirmed the move `move_id` of this node from `former_address` to
    /// `address`. The marker of the former is then deleted in the background.
    pub fn record_move(&self, former_address: &str, address: &str, move_id: u64) {
        if let Some(markers) = &self.markers {
            markers.record_move(former_address, address, move_id);
        }
    }

    /// Returns the id of an archive in memory. All nodes share that value, so no id is stored in it.
    pub fn get_fixed_id(&self) -> Option<ArchiveId> {
        self.markers.is_none().then_some(ArchiveId(0))
    }

    /// Returns a task that fails unless this store has `previous_id`, and most of the `members` use it.
    pub fn check_location(&self, previous_id: Option<ArchiveId>, members: Vec<u32>) -> Task<()> {
        let markers = self.markers.clone();
        let check = async move {
            match markers {
                Some(markers) => markers.check_majority(&members).await,
                None => Ok(()),
            }
        };
        match previous_id {
            Some(previous_id) => self.start_update(previous_id, check),
            None => self.start_task(check),
        }
    }

    /// Returns a task that fails if the store lacks `id`, or the head or the replacement of any partition in
    /// `chains`, unless pruning before `first_epoch` covers that object.
    pub fn check_completeness(
        &self,
        id: ArchiveId,
        chains: impl IntoIterator<Item = (usize, ArchiveChain)>,
        first_epoch: Epoch,
    ) -> Task<()> {
        self.start_update(
            id,
            self.check_chains(chains.into_iter().collect(), first_epoch),
        )
    }

    /// Stores `id`, so that the cluster can commit it. The task first checks `chains` as
    /// [`Self::check_completeness`] does.
    pub fn store_id(
        &self,
        id: ArchiveId,
        chains: impl IntoIterator<Item = (usize, ArchiveChain)>,
        first_epoch: Epoch,
    ) -> Task<()> {
        let check = self.check_chains(chains.into_iter().collect(), first_epoch);
        let (store, path) = (Arc::clone(&self.store), self.build_id_path(id));
        self.start_task(async move {
            check.await?;
            store
                .put(&path, "the id of a Gyre archive\n".into())
                .await?;
            Ok(())
        })
    }

    fn check_chains(
        &self,
        chains: Vec<(usize, ArchiveChain)>,
        first_epoch: Epoch,
    ) -> BoxFuture<'static, Result<(), ArchiveError>> {
        let create_check = |(partition, chain)| {
            let archive = self.get_partition(partition);
            async move { archive.check_newest_objects(chain, first_epoch).await }.boxed()
        };
        let checks = futures::stream::iter(Vec::from_iter(chains.into_iter().map(create_check)));
        checks.buffered(MAX_CONCURRENT_CHECKS).try_collect().boxed()
    }

    /// Stores `pages` as the object after the head, and verifies it by reading it back. Returns it with its
    /// length in bytes.
    ///
    /// The task fails if the store lacks a head that is not pruned.
    ///
    /// # Panics
    ///
    /// Panics if `pages` is empty.
    pub fn upload_object(
        &self,
        scope: UpdateScope,
        pages: Vec<ArchivePage>,
    ) -> Task<(FreshObject, u64)> {
        let partition = scope.partition;
        assert!(!pages.is_empty(), "pages of partition {partition} is empty");
        let archive = self.get_partition(partition);
        self.start_update(scope.archive_id, async move {
            let (id, byte_count) = archive.upload_head(scope, &pages).await?;
            Ok((FreshObject::Head(id), byte_count))
        })
    }

    /// Stores the retained records of the object that also has pruned ones as a new, verified object.
    /// Without such an object, it stores a probe. Returns either with its length in bytes.
    ///
    /// The task fails if a copy of the cluster has used the store too.
    pub fn prepare_erasure(&self, scope: UpdateScope) -> Task<(FreshObject, u64)> {
        let (archive, markers) = (self.get_partition(scope.partition), self.markers.clone());
        let (store, path) = (
            Arc::clone(&self.store),
            self.build_probe_path(scope.partition),
        );
        self.start_update(scope.archive_id, async move {
            if let Some(markers) = markers.filter(|_| scope.chain.is_some()) {
                markers.check_exclusive_use().await?;
            }
            if let Some((id, byte_count)) = archive.upload_replacement(scope).await? {
                return Ok((FreshObject::Replacement(id), byte_count));
            }
            store.put(&path, format_probe(scope.token).into()).await?;
            Ok((FreshObject::Probe(scope.token), 0))
        })
    }

    /// Returns a task that fails unless the store has `object`, which any node may have written.
    pub fn find_fresh_object(&self, partition: usize, object: FreshObject) -> Task<()> {
        let archive = self.get_partition(partition);
        let (store, path) = (Arc::clone(&self.store), self.build_probe_path(partition));
        self.start_task(async move {
            match object {
                FreshObject::Head(id) | FreshObject::Replacement(id) => {
                    archive.find_uploaded_object(id).await
                }
                FreshObject::Probe(token) => match read_object(&*store, &path).await? {
                    Some(contents) if contents == format_probe(token) => Ok(()),
                    _ => Err(ArchiveError::Missing(path.into())),
                },
            }
        })
    }

    /// Tries, in the background, to delete `object`, which this node has written and will never propose.
    pub fn discard_fresh_object(&self, partition: usize, object: FreshObject) {
        if let FreshObject::Head(id) | FreshObject::Replacement(id) = object {
            let archive = self.get_partition(partition);
            let mut task = self.start_task(async move { archive.delete_objects(&[id]).await });
            // A task in memory runs when it is polled. After a failure, pruning deletes the object.
            _ = task.take_result();
        }
    }

    /// Reads the first page of `range` from the objects of `chain`.
    pub fn read_page(
        &self,
        partition: usize,
        chain: ArchiveChain,
        range: RecordRange,
    ) -> Task<RecordPage> {
        let archive = self.get_partition(partition);
        self.start_task(async move { archive.read_page(chain, range).await })
    }

    /// Deletes this cluster's objects that have pruned records and that no read needs, and returns their
    /// number.
    ///
    /// The task fails if a copy of the cluster has used the store too.
    pub fn prune_objects(&self, scope: UpdateScope) -> Task<u64> {
        let (archive, markers) = (self.get_partition(scope.partition), self.markers.clone());
        self.start_update(scope.archive_id, async move {
            archive.prune_objects(scope, markers.as_deref()).await
        })
    }

    /// Like [`Self::prune_objects`], but the task then fails if any stored object has a pruned record.
    /// The replacement from [`Self::prepare_erasure`] must be committed.
    pub fn finish_erasure(&self, scope: UpdateScope) -> Task<u64> {
        let (archive, markers) = (self.get_partition(scope.partition), self.markers.clone());
        self.start_update(scope.archive_id, async move {
            archive.finish_erasure(scope, markers.as_deref()).await
        })
    }

    fn build_probe_path(&self, partition: usize) -> Path {
        self.root.clone().join("probes").join(partition.to_string())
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
                Arc::clone(&self.plain_store),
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

fn format_probe(FencingToken { term, started_at }: FencingToken) -> String {
    format!("an erasure in term {term} at {started_at:?}\n")
}

/// Deletes `paths` through `store`, or else one at a time through `plain_store`, which is the same store.
async fn delete_paths(
    store: &dyn ObjectStore,
    plain_store: &dyn ObjectStore,
    paths: &[Path],
) -> Result<(), ArchiveError> {
    let send_requests = |store: &dyn ObjectStore| {
        let paths = futures::stream::iter(Vec::from_iter(paths.iter().cloned().map(Ok)));
        store.delete_stream(paths.boxed()).collect::<Vec<_>>()
    };
    if send_requests(store).await.iter().all(Result::is_ok) {
        return Ok(());
    }
    // Some stores lack the bulk request, and their errors for it vary.
    for result in send_requests(plain_store).await {
        match result.map_err(ArchiveError::from) {
            Ok(_) | Err(ArchiveError::Missing(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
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
