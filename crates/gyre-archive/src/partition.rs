//! The objects of one partition.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use gyre_log::Epoch;
use gyre_log::partition::{ArchivePage, ObjectId, RecordPage, RecordRange};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::listing::{Listing, PageSource};
use crate::object::{
    Directory, MAX_ANCESTOR_COUNT, MAX_DIRECTORY_BYTES, decode_directory, encode_object,
    erase_pruned_commands, format_name, parse_name,
};
use crate::{ArchiveError, ArchiveId, MAX_OBJECT_BYTES, detect_missing_object};

pub(crate) struct PartitionArchive {
    store: Arc<dyn ObjectStore>,
    pages: Arc<dyn PageSource>,
    prefix: Path,
    /// The known objects of the committed chain, oldest first. Concurrent readers share one listing.
    chain: futures::lock::Mutex<Vec<ObjectId>>,
    /// The directory of the object that was read last. Reads are mostly sequential.
    last_directory: Mutex<Option<(ObjectId, Arc<Directory>)>>,
    /// An unfinished listing, with the newest committed object at its start.
    full_listing: futures::lock::Mutex<Option<(ObjectId, Listing)>>,
}

impl PartitionArchive {
    pub fn new(store: Arc<dyn ObjectStore>, pages: Arc<dyn PageSource>, prefix: Path) -> Self {
        Self {
            store,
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

    /// Returns the hashes that the successor of `head` names, newest first. Fails if the store lacks
    /// `head`, which is the sign of an incomplete copy, unless pruning before `first_epoch` covers it.
    pub async fn list_ancestors(
        &self,
        head: ObjectId,
        first_epoch: Epoch,
    ) -> Result<Vec<u64>, ArchiveError> {
        let mut hashes = vec![head.hash];
        if !is_pruned(head, first_epoch) {
            match self.fetch_directory(head).await {
                Err(ArchiveError::Corrupt(_)) => hashes.push(head.previous_hash),
                Err(ArchiveError::Missing(name)) => return Err(ArchiveError::MissingHead(name)),
                result => hashes.extend(result?.ancestor_hashes),
            }
        }
        Ok(hashes)
    }

    pub async fn upload_object(
        &self,
        archive_id: ArchiveId,
        previous: Option<ObjectId>,
        first_epoch: Epoch,
        pages: Vec<ArchivePage>,
    ) -> Result<(ObjectId, u64), ArchiveError> {
        let ancestor_hashes = match previous {
            Some(previous) => self.list_ancestors(previous, first_epoch).await?,
            // With `archive_id` in the first hash, two histories with equal records share no object.
            None => vec![0, archive_id.0],
        };
        let (id, bytes) = encode_object(ancestor_hashes, pages);
        let byte_count = bytes.len() as u64;
        self.put_object(id, bytes).await?;
        Ok((id, byte_count))
    }

    /// Stores `bytes` as the object `id`, and reads them back.
    pub async fn put_object(&self, id: ObjectId, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        let (path, payload) = (self.build_path(id), object_store::PutPayload::from(bytes));
        self.store.put(&path, payload.clone()).await?;
        let stored_bytes = self.store.get(&path).await?.bytes().await?;
        if payload.as_ref() != [stored_bytes] {
            return Err(ArchiveError::Corrupt(path.into()));
        }
        Ok(())
    }

    pub async fn find_uploaded_object(&self, id: ObjectId) -> Result<(), ArchiveError> {
        let path = self.build_path(id);
        let result = self.store.get_range(&path, 0..1).await;
        detect_missing_object(&*self.store, &path, result).await?;
        Ok(())
    }

    pub async fn read_page(
        &self,
        head: ObjectId,
        range: RecordRange,
    ) -> Result<RecordPage, ArchiveError> {
        match self.read_from_chain(head, range).await {
            Err(ArchiveError::Missing(_)) => {
                // The operator may have restored the object since the cached listing.
                self.chain.lock().await.clear();
                self.read_from_chain(head, range).await
            }
            result => result,
        }
    }

    async fn read_from_chain(
        &self,
        head: ObjectId,
        range: RecordRange,
    ) -> Result<RecordPage, ArchiveError> {
        let id = self.find_object(head, range).await?;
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

    /// Returns the first stored object of the chain that ends after the start of `range`, or `head`.
    async fn find_object(
        &self,
        head: ObjectId,
        range: RecordRange,
    ) -> Result<ObjectId, ArchiveError> {
        let mut chain = self.chain.lock().await;
        let last_known = chain.last().copied();
        if last_known.is_none_or(|id| !range.starts_before(id.end) && id.end.index < head.end.index)
        {
            let stored_ids = match last_known {
                Some(id) => self.list_objects(id).await?,
                None => self.list_all_objects(head).await?,
            };
            chain.extend(self.follow_chain(head, stored_ids).await?.into_iter().rev());
        }
        let index = chain.partition_point(|id| !range.starts_before(id.end));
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
    async fn list_all_objects(&self, head: ObjectId) -> Result<Vec<ObjectId>, ArchiveError> {
        let mut full_listing = self.full_listing.lock().await;
        let (listed_head, listing) = full_listing.get_or_insert((head, Listing::default()));
        let mut ids = listing.read_to_end(&*self.pages, &self.prefix).await?;
        let listed_head = *listed_head;
        *full_listing = None;
        if listed_head.end.index < head.end.index {
            let last_name = format_name(listed_head);
            ids.retain(|&id| format_name(id) <= last_name);
            ids.extend(self.list_objects(listed_head).await?);
        }
        Ok(ids)
    }

    /// Returns the objects that belong to the chain of `head`, and the others, both oldest first.
    ///
    /// The former include the branches that deposed leaders have left. Any other object may be the only copy
    /// of the input of another history with the same cluster id.
    pub async fn classify_objects(
        &self,
        head: ObjectId,
    ) -> Result<(Vec<ObjectId>, Vec<ObjectId>), ArchiveError> {
        let mut ids = self.list_all_objects(head).await?;
        let chain = self.follow_chain(head, ids.clone()).await?;
        let mut own_hashes: HashSet<_> = chain
            .iter()
            .flat_map(|id| [id.hash, id.previous_hash])
            .collect();
        // The first object of every history has this `previous_hash`.
        own_hashes.remove(&0);
        ids.sort_by_key(|id| id.end.index);
        Ok(ids.into_iter().partition(|id| {
            if own_hashes.contains(&id.previous_hash) {
                own_hashes.insert(id.hash);
            }
            own_hashes.contains(&id.hash)
        }))
    }

    /// Returns the objects of the chain of `head` that no read from `first_epoch` on needs, oldest first.
    pub async fn list_pruned_objects(
        &self,
        head: ObjectId,
        first_epoch: Epoch,
    ) -> Result<Vec<ObjectId>, ArchiveError> {
        let (mut ids, _) = self.classify_objects(head).await?;
        ids.retain(|&id| is_pruned(id, first_epoch));
        Ok(ids)
    }

    /// Returns the contents of the object `id` without the commands that only epochs before `first_epoch`
    /// need, if it has any.
    pub async fn read_erased_object(
        &self,
        id: ObjectId,
        first_epoch: Epoch,
    ) -> Result<Option<Vec<u8>>, ArchiveError> {
        let mut object = Vec::from(self.store.get(&self.build_path(id)).await?.bytes().await?);
        Ok(erase_pruned_commands(id, &mut object, first_epoch)?.then_some(object))
    }

    /// Deletes `ids` in order, so that a failure leaves no gap that the chain cannot lead past.
    pub async fn delete_objects(&self, ids: &[ObjectId]) -> Result<(), ArchiveError> {
        let (earlier_ids, last_id) = ids.split_at(ids.len().saturating_sub(1));
        for chunk in earlier_ids.chunks(MAX_ANCESTOR_COUNT - 1).chain([last_id]) {
            let paths = Vec::from_iter(chunk.iter().map(|&id| Ok(self.build_path(id))));
            let mut results = self
                .store
                .delete_stream(futures::stream::iter(paths).boxed());
            while results.try_next().await?.is_some() {}
        }
        Ok(())
    }
}

/// The seal before `first_epoch` stays, as proof that `first_epoch` is retained in full.
pub(crate) fn is_pruned(id: ObjectId, first_epoch: Epoch) -> bool {
    id.end.epoch < first_epoch
}
