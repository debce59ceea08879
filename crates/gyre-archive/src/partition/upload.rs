//! Writes the objects of one partition.

use gyre_log::Epoch;
use gyre_log::partition::{ArchiveChain, ArchivePage, ObjectId};
use object_store::{ObjectStoreExt, PutPayload};

use super::{PartitionArchive, is_pruned};
use crate::object::{Origin, encode_object};
use crate::{ArchiveError, UpdateScope};

/// The requests with which one update tries to store an object, each under another name.
const ATTEMPT_COUNT: u8 = 2;

impl PartitionArchive {
    /// Returns the hashes of the ancestors of the object `id`, newest first. Fails if the store lacks it,
    /// which is the sign of an incomplete copy, unless pruning before `first_epoch` covers it.
    async fn list_ancestors(
        &self,
        id: ObjectId,
        first_epoch: Epoch,
    ) -> Result<Vec<u64>, ArchiveError> {
        if is_pruned(id, first_epoch) {
            return Ok(Vec::new());
        }
        match self.fetch_directory(id).await {
            Err(ArchiveError::Corrupt(_)) => Ok(vec![id.previous_hash]),
            Err(ArchiveError::Missing(name)) => Err(ArchiveError::MissingHead(name)),
            result => Ok(result?.ancestor_hashes),
        }
    }

    /// Fails if the store lacks the last object of `chain` or its replacement. One of them is the newest.
    pub async fn check_newest_objects(
        &self,
        chain: ArchiveChain,
        first_epoch: Epoch,
    ) -> Result<(), ArchiveError> {
        for id in chain
            .replacement
            .into_iter()
            .chain([chain.get_last_object()])
        {
            self.list_ancestors(id, first_epoch).await?;
        }
        Ok(())
    }

    /// Stores `pages` as the successor of the head, and returns its id and its length in bytes.
    pub async fn upload_head(
        &self,
        scope: UpdateScope,
        pages: &[ArchivePage],
    ) -> Result<(ObjectId, u64), ArchiveError> {
        let mut ancestor_hashes = Vec::new();
        if let Some(chain) = scope.chain {
            ancestor_hashes.push(chain.head.hash);
            let last_id = chain.get_last_object();
            ancestor_hashes.extend(self.list_ancestors(last_id, scope.first_epoch).await?);
        }
        self.create_object(scope, &ancestor_hashes, pages).await
    }

    /// If the first retained object also has pruned records, stores a copy without those, and returns its
    /// id and its length in bytes.
    pub async fn upload_replacement(
        &self,
        scope: UpdateScope,
    ) -> Result<Option<(ObjectId, u64)>, ArchiveError> {
        let is_retained = |id| !is_pruned(id, scope.first_epoch);
        let Some(chain) = scope.chain.filter(|chain| is_retained(chain.head)) else {
            return Ok(None);
        };
        #[cfg(feature = "injected-bugs")]
        if gyre_log::injected_bugs::is_injected(
            gyre_log::injected_bugs::InjectedBug::OverwriteArchivedObject,
        ) {
            let erase_first_object = || async {
                let id = self.find_object(chain, is_retained).await?;
                let path = self.build_path(id);
                crate::in_place_erasure::erase_in_place(&*self.store, &path, id, scope.first_epoch)
                    .await
            };
            return self.retry_read(erase_first_object).await.map(|()| None);
        }
        let read_first_object = || async {
            let id = self.find_object(chain, is_retained).await?;
            self.read_retained_contents(id, scope.first_epoch).await
        };
        let contents = self.retry_read(read_first_object).await?;
        if !contents.has_pruned_commands {
            return Ok(None);
        }
        let upload = self.create_object(scope, &contents.ancestor_hashes, &contents.pages);
        upload.await.map(Some)
    }

    /// Stores `pages` under a name that no other request uses, so that a late or corrupt request cannot
    /// change a committed object.
    async fn create_object(
        &self,
        scope: UpdateScope,
        ancestor_hashes: &[u64],
        pages: &[ArchivePage],
    ) -> Result<(ObjectId, u64), ArchiveError> {
        let mut origin = Origin {
            archive_id: scope.archive_id,
            token: scope.token,
            attempt_index: 0,
        };
        loop {
            let (id, bytes) = encode_object(Some(origin), ancestor_hashes, pages);
            let byte_count = bytes.len() as u64;
            let Err(error) = self.put_object(id, bytes.into()).await else {
                return Ok((id, byte_count));
            };
            // If this fails or the object arrives later, pruning deletes it.
            _ = self.delete_objects(&[id]).await;
            origin.attempt_index += 1;
            if origin.attempt_index == ATTEMPT_COUNT {
                return Err(error);
            }
        }
    }

    /// Stores `payload` as the object `id`, and reads it back.
    async fn put_object(&self, id: ObjectId, payload: PutPayload) -> Result<(), ArchiveError> {
        let path = self.build_path(id);
        self.plain_store.put(&path, payload.clone()).await?;
        let stored_bytes = self.store.get(&path).await?.bytes().await?;
        if payload.as_ref() != [stored_bytes] {
            return Err(ArchiveError::Corrupt(path.into()));
        }
        Ok(())
    }
}
