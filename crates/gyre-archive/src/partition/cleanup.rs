//! Decides which objects of one partition may be deleted, and checks the result of an erasure.
//!
//! Besides the committed chain, the store can have replaced objects, uploads that were abandoned or arrived
//! late, and the objects of other histories with the same cluster id. A listing or a read may be wrong,
//! so an object with retained records is deleted only on proof that committed objects hold those too.

use std::collections::HashSet;

use gyre_log::partition::ObjectId;

use super::{PartitionArchive, is_pruned};
use crate::markers::Markers;
use crate::object::{Directory, MAX_ANCESTOR_COUNT};
use crate::{ArchiveError, UpdateScope, delete_paths};

/// The stored objects that may have pruned records.
#[derive(Default)]
pub(crate) struct Inventory {
    /// This cluster's objects that no read needs, in the order of their deletion.
    pub obsolete_ids: Vec<ObjectId>,
    /// This cluster's objects that a read may need.
    required_ids: Vec<ObjectId>,
    /// The objects that may be the only copy of another history's input.
    foreign_ids: Vec<ObjectId>,
}

/// What a listing shows of the committed chain.
#[derive(Default)]
struct ChainOutline {
    /// The objects that reads need, newest first.
    retained_ids: Vec<ObjectId>,
    /// The hashes of this cluster's objects, and its archive ids.
    own_hashes: HashSet<u64>,
    /// `retained_ids` has every committed object that ends after this index.
    complete_index: u64,
}

impl ChainOutline {
    /// Returns whether the object with `directory` descends from this cluster's.
    fn owns_directory(&self, directory: &Directory) -> bool {
        iterate_lineage(directory).any(|hash| self.own_hashes.contains(&hash))
    }
}

/// Iterates over the hashes of an object's ancestors, and the id of its archive. Up to version 5, that id
/// followed the hashes of a history's first objects.
fn iterate_lineage(directory: &Directory) -> impl Iterator<Item = u64> {
    let hashes = directory.ancestor_hashes.iter().copied();
    // The first object of every history has 0 as its `previous_hash`.
    (hashes.filter(|&hash| hash != 0)).chain(directory.origin.map(|origin| origin.archive_id.0))
}

impl PartitionArchive {
    async fn outline_chain(
        &self,
        scope: UpdateScope,
        stored_ids: &[ObjectId],
    ) -> Result<ChainOutline, ArchiveError> {
        let mut outline = ChainOutline::default();
        outline.own_hashes.insert(scope.archive_id.0);
        let Some(chain) = scope.chain else {
            return Ok(outline);
        };
        let mut ids = self.follow_chain(chain.head, stored_ids.to_vec()).await?;
        let hashes =
            (ids.iter().chain(&chain.replacement)).flat_map(|id| [id.hash, id.previous_hash]);
        outline.own_hashes.extend(hashes.filter(|&hash| hash != 0));
        let is_retained = |id: &ObjectId| !is_pruned(*id, scope.first_epoch);
        let retained_ids = ids.iter();
        let retained_ids =
            retained_ids.take_while(|id| is_retained(id) && !chain.is_replaced(**id));
        ids.truncate(retained_ids.count());
        let mut runs = ids.chunk_by(|id, previous| id.previous_hash == previous.hash);
        let oldest_linked_id = runs.next().and_then(<[_]>::last).copied();
        ids.extend(chain.replacement.filter(is_retained));
        if let Some(id) = oldest_linked_id.or(ids.first().copied()) {
            match self.read_directory(id).await {
                Ok(directory) => {
                    outline.complete_index = directory.entries[0].first_index;
                    outline.own_hashes.extend(iterate_lineage(&directory));
                }
                Err(ArchiveError::Missing(_) | ArchiveError::Corrupt(_)) => {
                    outline.complete_index = chain.head.end.index;
                }
                Err(error) => return Err(error),
            }
        }
        outline.retained_ids = ids;
        Ok(outline)
    }

    /// Lists the store, and sorts the objects that may have pruned records.
    pub async fn classify_objects(&self, scope: UpdateScope) -> Result<Inventory, ArchiveError> {
        let head = scope.chain.map(|chain| chain.head);
        let mut ids = self.list_all_objects(head).await?;
        ids.sort_by_key(|id| id.end.index);
        let mut outline = self.outline_chain(scope, &ids).await?;
        let is_retained = |id: &&ObjectId| !is_pruned(**id, scope.first_epoch);
        // The successors of these objects start after the pruned records.
        let mut retained_hashes: HashSet<_> = (ids
            .iter()
            .chain(&head)
            .filter(is_retained)
            .map(|id| id.hash))
        .collect();
        let later_ids = outline.retained_ids.iter().rev().skip(1);
        retained_hashes.extend(later_ids.map(|id| id.previous_hash));
        let committed_hashes: HashSet<_> = outline.retained_ids.iter().map(|id| id.hash).collect();
        let (mut inventory, mut foreign_hashes) = (Inventory::default(), HashSet::new());
        inventory.required_ids.extend(outline.retained_ids.last());
        for id in ids
            .into_iter()
            .filter(|id| !committed_hashes.contains(&id.hash))
        {
            let is_pruned = is_pruned(id, scope.first_epoch);
            if !is_pruned && retained_hashes.contains(&id.previous_hash) {
                continue;
            }
            let hashes = [id.hash, id.previous_hash];
            let is_linked = (hashes.iter()).any(|&it| it != 0 && outline.own_hashes.contains(&it));
            let is_known = is_linked && is_pruned || foreign_hashes.contains(&id.previous_hash);
            let directory = match is_known {
                true => None,
                false => match self.retry_read(|| self.fetch_directory(id)).await {
                    Err(ArchiveError::Missing(_) | ArchiveError::Corrupt(_)) => None,
                    result => Some(result?),
                },
            };
            if !is_linked && !(directory.as_ref()).is_some_and(|it| outline.owns_directory(it)) {
                foreign_hashes.insert(id.hash);
                inventory.foreign_ids.push(id);
                continue;
            }
            outline.own_hashes.insert(id.hash);
            // A later leader may have committed the object, and `scope.chain` would not show that.
            let is_settled = directory
                .is_some_and(|it| it.origin.is_none_or(|origin| origin.token < scope.token));
            let is_redundant = id.end.index > outline.complete_index
                || scope.chain.is_some_and(|chain| chain.is_replaced(id));
            if is_pruned {
                inventory.obsolete_ids.push(id);
            } else if !(is_settled && is_redundant) {
                inventory.required_ids.push(id);
            } else if self.may_have_pruned_commands(scope, id).await? {
                inventory.obsolete_ids.push(id);
            }
        }
        Ok(inventory)
    }

    async fn may_have_pruned_commands(
        &self,
        scope: UpdateScope,
        id: ObjectId,
    ) -> Result<bool, ArchiveError> {
        let read_contents = || self.read_retained_contents(id, scope.first_epoch);
        match self.retry_read(read_contents).await {
            Err(ArchiveError::Missing(_) | ArchiveError::Corrupt(_)) => Ok(true),
            result => Ok(result?.has_pruned_commands),
        }
    }

    /// Deletes the obsolete objects, and returns their number.
    pub async fn prune_objects(
        &self,
        scope: UpdateScope,
        markers: Option<&Markers>,
    ) -> Result<u64, ArchiveError> {
        let ids = &self.classify_objects(scope).await?.obsolete_ids;
        if let Some(markers) = markers.filter(|_| !ids.is_empty()) {
            markers.check_exclusive_use().await?;
        }
        // The replacement may have been damaged since its upload, or this store may lack it.
        if let Some(chain) = scope.chain
            && let Some(replacement) = chain.replacement
            && (ids.iter()).any(|&id| chain.is_replaced(id) && !is_pruned(id, scope.first_epoch))
        {
            self.retry_read(|| self.read_retained_contents(replacement, scope.first_epoch))
                .await?;
        }
        self.delete_objects(ids).await?;
        Ok(ids.len() as u64)
    }

    /// Like [`Self::prune_objects`], but then fails if a second listing has an object with a pruned record.
    pub async fn finish_erasure(
        &self,
        scope: UpdateScope,
        markers: Option<&Markers>,
    ) -> Result<u64, ArchiveError> {
        let erase_objects = || async {
            let deleted_count = self.prune_objects(scope, markers).await?;
            self.check_erasure(scope).await.map(|()| deleted_count)
        };
        match erase_objects().await {
            // A listing may have had a corrupt name, or an upload may have arrived late.
            Err(ArchiveError::Unerased(_) | ArchiveError::Missing(_)) => erase_objects().await,
            result => result,
        }
    }

    async fn check_erasure(&self, scope: UpdateScope) -> Result<(), ArchiveError> {
        let inventory = self.classify_objects(scope).await?;
        let groups = [
            (inventory.obsolete_ids, true),
            (inventory.required_ids, true),
            (inventory.foreign_ids, false),
        ];
        for (ids, is_own) in groups {
            for id in ids {
                let read_contents = || self.read_retained_contents(id, scope.first_epoch);
                if is_pruned(id, scope.first_epoch)
                    || self.retry_read(read_contents).await?.has_pruned_commands
                {
                    let name = self.build_path(id).into();
                    return Err(match is_own {
                        true => ArchiveError::Unerased(name),
                        false => ArchiveError::Unowned(name),
                    });
                }
            }
        }
        Ok(())
    }

    /// Deletes `ids` in order, so that a failure leaves no gap that the chain cannot lead past.
    pub async fn delete_objects(&self, ids: &[ObjectId]) -> Result<(), ArchiveError> {
        let (earlier_ids, last_id) = ids.split_at(ids.len().saturating_sub(1));
        for chunk in earlier_ids.chunks(MAX_ANCESTOR_COUNT - 1).chain([last_id]) {
            let paths = Vec::from_iter(chunk.iter().map(|&id| self.build_path(id)));
            delete_paths(&*self.store, &*self.plain_store, &paths).await?;
        }
        Ok(())
    }
}
