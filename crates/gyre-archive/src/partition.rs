//! The objects of one partition.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use gyre_log::Epoch;
use gyre_log::partition::{ArchivePage, ObjectId, RecordPage, RecordRange};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::ArchiveError;
use crate::object::{
    MAX_DIRECTORY_BYTES, PageEntry, decode_directory, encode_object, format_name, parse_name,
};

pub(crate) struct PartitionArchive {
    store: Arc<dyn ObjectStore>,
    directory: Path,
    /// A part of the committed chain, oldest first. Concurrent readers share one listing.
    chain: futures::lock::Mutex<Vec<ObjectId>>,
    /// The directory of the object that was read last. Reads are mostly sequential.
    last_directory: Mutex<Option<(ObjectId, Vec<PageEntry>)>>,
}

impl PartitionArchive {
    pub fn new(store: Arc<dyn ObjectStore>, directory: Path) -> Self {
        Self {
            store,
            directory,
            chain: Default::default(),
            last_directory: Mutex::default(),
        }
    }

    pub fn build_path(&self, id: ObjectId) -> Path {
        self.directory.clone().join(format_name(id))
    }

    pub async fn upload_object(
        &self,
        previous: Option<ObjectId>,
        first_epoch: Epoch,
        pages: Vec<ArchivePage>,
    ) -> Result<(ObjectId, u64), ArchiveError> {
        // A leader with another archive_url must not split the chain between two stores.
        if let Some(previous) = previous.filter(|&id| !is_pruned(id, first_epoch)) {
            self.store.head(&self.build_path(previous)).await?;
        }
        let (id, bytes) = encode_object(previous.map_or(0, |id| id.hash), pages);
        let (path, payload) = (self.build_path(id), object_store::PutPayload::from(bytes));
        self.store.put(&path, payload.clone()).await?;
        let stored_bytes = self.store.get(&path).await?.bytes().await?;
        if payload.as_ref() != [stored_bytes] {
            return Err(ArchiveError::Corrupt(path.into()));
        }
        Ok((id, payload.content_length() as u64))
    }

    pub async fn read_page(
        &self,
        head: ObjectId,
        range: RecordRange,
    ) -> Result<RecordPage, ArchiveError> {
        let result = self.read_from_chain(head, range).await;
        if let Err(ArchiveError::Missing(_)) = result {
            // The operator may restore the object, so the next read lists again.
            self.chain.lock().await.clear();
        }
        result
    }

    async fn read_from_chain(
        &self,
        head: ObjectId,
        range: RecordRange,
    ) -> Result<RecordPage, ArchiveError> {
        let create_error = || ArchiveError::Missing(self.directory.to_string());
        let id = self
            .find_object(head, range)
            .await?
            .ok_or_else(create_error)?;
        let mut entries = self.read_directory(id).await?.into_iter();
        let entry = entries.find(|entry| range.starts_before(entry.end));
        let entry = entry.ok_or_else(create_error)?;
        let path = self.build_path(id);
        let bytes = self
            .store
            .get_range(&path, entry.byte_range.clone())
            .await?;
        let page = entry.decode_page(&bytes);
        let page = page.ok_or_else(|| ArchiveError::Corrupt(path.into()))?;
        page.read_records(range)?.ok_or_else(create_error)
    }

    /// Returns the first object of the chain that ends after the start of `range`.
    async fn find_object(
        &self,
        head: ObjectId,
        range: RecordRange,
    ) -> Result<Option<ObjectId>, ArchiveError> {
        let mut chain = self.chain.lock().await;
        if chain
            .last()
            .is_none_or(|last| !range.starts_before(last.end))
        {
            let listed_ids = self.list_objects().await?.into_iter();
            let mut ids_by_hash: HashMap<_, _> = listed_ids.map(|id| (id.hash, id)).collect();
            let take_previous = |id: &ObjectId| ids_by_hash.remove(&id.previous_hash);
            *chain = std::iter::successors(Some(head), take_previous).collect();
            chain.reverse();
        }
        let index = chain.partition_point(|id| !range.starts_before(id.end));
        Ok(chain.get(index).copied())
    }

    async fn read_directory(&self, id: ObjectId) -> Result<Vec<PageEntry>, ArchiveError> {
        if let Some((cached_id, entries)) = &*self.last_directory.lock()
            && *cached_id == id
        {
            return Ok(entries.clone());
        }
        let path = self.build_path(id);
        let prefix = self.store.get_range(&path, 0..MAX_DIRECTORY_BYTES).await?;
        let entries = decode_directory(id, &prefix)?;
        *self.last_directory.lock() = Some((id, entries.clone()));
        Ok(entries)
    }

    /// Returns all stored objects, including those that were never committed.
    async fn list_objects(&self) -> Result<Vec<ObjectId>, ArchiveError> {
        let objects = self.store.list(Some(&self.directory));
        let ids = objects
            .try_filter_map(async |object| Ok(object.location.filename().and_then(parse_name)));
        Ok(ids.try_collect().await?)
    }

    pub async fn prune_objects(&self, first_epoch: Epoch) -> Result<u64, ArchiveError> {
        let ids = self.list_objects().await?.into_iter();
        let pruned_ids = ids.filter(|&id| is_pruned(id, first_epoch));
        let paths: Vec<_> = pruned_ids.map(|id| Ok(self.build_path(id))).collect();
        let mut results = self
            .store
            .delete_stream(futures::stream::iter(paths).boxed());
        let mut deleted_count = 0;
        while results.try_next().await?.is_some() {
            deleted_count += 1;
        }
        Ok(deleted_count)
    }
}

/// The seal before `first_epoch` stays, as proof that `first_epoch` is retained in full.
fn is_pruned(id: ObjectId, first_epoch: Epoch) -> bool {
    id.end.epoch < first_epoch
}
