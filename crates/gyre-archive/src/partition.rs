//! The objects of one partition.

mod cleanup;
mod upload;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use gyre_log::Epoch;
use gyre_log::partition::{ArchiveChain, ObjectId, RecordPage, RecordRange};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::listing::{Listing, PageSource};
use crate::object::{
    Directory, MAX_DIRECTORY_BYTES, RetainedContents, decode_directory, decode_retained_contents,
    format_name, parse_name,
};
use crate::{ArchiveError, MAX_OBJECT_BYTES, detect_missing_object, read_object};

pub(crate) struct PartitionArchive {
    store: Arc<dyn ObjectStore>,
    /// The same store, without retries or bulk requests.
    plain_store: Arc<dyn ObjectStore>,
    pages: Arc<dyn PageSource>,
    prefix: Path,
    /// The known objects of the committed chain, oldest first. Concurrent readers share one listing.
    chain: futures::lock::Mutex<Vec<ObjectId>>,
    /// The directory of the object that was read last. Reads are mostly sequential.
    last_directory: Mutex<Option<(ObjectId, Arc<Directory>)>>,
    /// An unfinished listing, with the newest committed object at its start.
    full_listing: futures::lock::Mutex<Option<(Option<ObjectId>, Listing)>>,
}

impl PartitionArchive {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        plain_store: Arc<dyn ObjectStore>,
        pages: Arc<dyn PageSource>,
        prefix: Path,
    ) -> Self {
        Self {
            store,
            plain_store,
            pages,
            prefix,
            chain: Default::default(),
            last_directory: Mutex::default(),
            full_listing: Default::default(),
        }
    }

    pub fn build_path(&self, id: ObjectId) -> Path {
        self.prefix.clone().join(format_name(id))
    }

    pub async fn find_uploaded_object(&self, id: ObjectId) -> Result<(), ArchiveError> {
        let path = self.build_path(id);
        let result = self.store.get_range(&path, 0..1).await;
        detect_missing_object(&*self.store, &path, result).await?;
        Ok(())
    }

    pub async fn read_page(
        &self,
        chain: ArchiveChain,
        range: RecordRange,
    ) -> Result<RecordPage, ArchiveError> {
        self.retry_read(|| self.read_from_chain(chain, range)).await
    }

    /// Repeats `read` once if it finds an object missing or corrupt. The reply may have been corrupt, or
    /// the operator may have restored the object since the cached listing.
    async fn retry_read<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, ArchiveError> {
        match read().await {
            Err(ArchiveError::Missing(_)) => self.chain.lock().await.clear(),
            Err(ArchiveError::Corrupt(_)) => {}
            result => return result,
        }
        read().await
    }

    /// Reads the whole object `id`, and returns what the reads from `first_epoch` on need of it.
    async fn read_retained_contents(
        &self,
        id: ObjectId,
        first_epoch: Epoch,
    ) -> Result<RetainedContents, ArchiveError> {
        let path = self.build_path(id);
        let object = read_object(&*self.store, &path).await?;
        let object = object.ok_or_else(|| ArchiveError::Missing(path.into()))?;
        decode_retained_contents(id, &object, first_epoch)
    }

    async fn read_from_chain(
        &self,
        chain: ArchiveChain,
        range: RecordRange,
    ) -> Result<RecordPage, ArchiveError> {
        let id = (self.find_object(chain, |id| range.starts_before(id.end))).await?;
        // If the object lacks the start of `range`, its predecessor is missing.
        let create_error =
            || ArchiveError::Missing(format!("{}/*-*-{:016x}-*", self.prefix, id.previous_hash));
        let directory = self.read_directory(id).await?;
        let entry = (directory.entries.iter()).find(|entry| range.starts_before(entry.end));
        let entry = entry.ok_or_else(create_error)?;
        let path = self.build_path(id);
        let bytes = self.read_range(&path, entry.byte_range.clone()).await?;
        let page = match entry.decode_page(&bytes) {
            Some(page) => page,
            None => {
                let offset = directory.get_end_offset();
                let bytes = self
                    .read_range(&path, offset..2 * offset + MAX_OBJECT_BYTES)
                    .await?;
                let page = directory.decode_remainder(&bytes);
                // A later page lacks the start of `range`.
                (page.filter(|page| page.end.index >= entry.end.index))
                    .ok_or_else(|| ArchiveError::Corrupt(path.into()))?
            }
        };
        page.read_records(range)?.ok_or_else(create_error)
    }

    /// Returns the first stored object of `committed` that `is_needed`, or its head. That predicate must
    /// hold for all later objects too.
    async fn find_object(
        &self,
        committed: ArchiveChain,
        is_needed: impl Fn(ObjectId) -> bool,
    ) -> Result<ObjectId, ArchiveError> {
        if let Some(id) = committed.replacement.filter(|&id| is_needed(id)) {
            return Ok(id);
        }
        let (head, mut chain) = (committed.head, self.chain.lock().await);
        let last_known = chain.last().copied();
        if last_known.is_none_or(|id| !is_needed(id) && id.end.index < head.end.index) {
            let stored_ids = match last_known {
                Some(id) => self.list_objects(id).await?,
                None => self.list_all_objects(Some(head)).await?,
            };
            chain.extend(self.follow_chain(head, stored_ids).await?.into_iter().rev());
        }
        let index = chain.partition_point(|&id| !is_needed(id));
        Ok(chain.get(index).copied().unwrap_or(head))
    }

    /// Returns `head` and its ancestors among `stored_ids`, newest first.
    async fn follow_chain(
        &self,
        head: ObjectId,
        stored_ids: Vec<ObjectId>,
    ) -> Result<Vec<ObjectId>, ArchiveError> {
        let mut ids_by_hash: HashMap<_, _> =
            stored_ids.into_iter().map(|id| (id.hash, id)).collect();
        let (mut chain, mut next_id) = (Vec::new(), Some(head));
        while let Some(id) = next_id {
            chain.push(id);
            next_id = ids_by_hash.remove(&id.previous_hash);
            if next_id.is_none() {
                next_id = match self.read_directory(id).await {
                    Err(ArchiveError::Missing(_) | ArchiveError::Corrupt(_)) => None,
                    result => {
                        (result?.ancestor_hashes.iter()).find_map(|hash| ids_by_hash.remove(hash))
                    }
                };
            }
        }
        Ok(chain)
    }

    async fn read_directory(&self, id: ObjectId) -> Result<Arc<Directory>, ArchiveError> {
        if let Some((cached_id, directory)) = &*self.last_directory.lock()
            && *cached_id == id
        {
            return Ok(Arc::clone(directory));
        }
        let directory = Arc::new(self.fetch_directory(id).await?);
        *self.last_directory.lock() = Some((id, Arc::clone(&directory)));
        Ok(directory)
    }

    async fn fetch_directory(&self, id: ObjectId) -> Result<Directory, ArchiveError> {
        let path = self.build_path(id);
        decode_directory(id, &self.read_range(&path, 0..MAX_DIRECTORY_BYTES).await?)
    }

    async fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        let result = self.store.get_range(path, range.clone()).await;
        // The client's error for a range after the object's end is of the same kind as for an outage.
        if let Err(object_store::Error::Generic { .. }) = result
            && (self.store.head(path).await).is_ok_and(|object| object.size <= range.start)
        {
            return Err(ArchiveError::Corrupt(path.to_string()));
        }
        detect_missing_object(&*self.store, path, result).await
    }

    /// Returns the stored objects whose names follow that of `after_id`, including those that were
    /// never committed.
    async fn list_objects(&self, after_id: ObjectId) -> object_store::Result<Vec<ObjectId>> {
        let objects = (self.store).list_with_offset(Some(&self.prefix), &self.build_path(after_id));
        let ids = objects
            .try_filter_map(async |object| Ok(object.location.filename().and_then(parse_name)));
        ids.try_collect().await
    }

    /// Returns at least the stored objects up to `head`. It continues the listing of a failed or dropped call.
    async fn list_all_objects(
        &self,
        head: Option<ObjectId>,
    ) -> Result<Vec<ObjectId>, ArchiveError> {
        let mut full_listing = self.full_listing.lock().await;
        full_listing.take_if(|(listed_head, _)| listed_head.is_none() && head.is_some());
        let (listed_head, listing) = full_listing.get_or_insert((head, Listing::default()));
        let mut ids = listing.read_to_end(&*self.pages, &self.prefix).await?;
        let listed_head = *listed_head;
        *full_listing = None;
        if let Some((listed_head, head)) = listed_head.zip(head)
            && listed_head.end.index < head.end.index
        {
            let last_name = format_name(listed_head);
            ids.retain(|&id| format_name(id) <= last_name);
            ids.extend(self.list_objects(listed_head).await?);
        }
        Ok(ids)
    }
}

/// The seal before `first_epoch` stays, as proof that `first_epoch` is retained in full.
pub(crate) fn is_pruned(id: ObjectId, first_epoch: Epoch) -> bool {
    id.end.epoch < first_epoch
}
