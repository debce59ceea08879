//! Recognizes the parts of a snapshot that an interrupted attempt has already saved.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::state::{BatchPosition, push_bounded};
use super::{AppendRequest, BatchKind, LogError, SNAPSHOT_PART_PREFIX};
use crate::Epoch;

/// The snapshots whose parts are recognized. Attempts on different numbers of hosts differ.
const RETAINED_SNAPSHOT_COUNT: usize = 4;

/// The header of a part.
struct PartId {
    snapshot_id: u64,
    shard: u32,
    index: u32,
}

impl PartId {
    /// Returns the id of the batch with `kind` and `payload`, if that is a part.
    fn parse_batch(kind: BatchKind, payload: &[u8]) -> Option<Self> {
        // A version byte follows the prefix.
        let bytes = (payload.get(SNAPSHOT_PART_PREFIX.len() + 1..))
            .filter(|_| kind == BatchKind::SnapshotPart)?;
        let (snapshot_id, bytes) = bytes.split_first_chunk()?;
        let (shard, bytes) = bytes.split_first_chunk()?;
        Some(Self {
            snapshot_id: u64::from_be_bytes(*snapshot_id),
            shard: u32::from_be_bytes(*shard),
            index: u32::from_be_bytes(*bytes.first_chunk()?),
        })
    }
}

impl AppendRequest {
    /// Returns the partition of a snapshot part. It is the same in every attempt, and spreads the
    /// snapshot evenly.
    pub fn find_part_partition(&self, partition_count: usize) -> Option<usize> {
        let id = PartId::parse_batch(self.kind, &self.payload)?;
        Some((id.shard as usize + id.index as usize) % partition_count)
    }
}

/// The payload's hash and the position of each part, by shard and index.
type PartTable = BTreeMap<(u32, u32), (u64, BatchPosition)>;

/// The parts in one partition, by snapshot id. The snapshot that was written last is at the back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SavedParts(VecDeque<(u64, PartTable)>);

impl SavedParts {
    /// Records the batch with `kind` and `payload`, if it is a part.
    pub fn record_batch(&mut self, kind: BatchKind, payload: &[u8], position: BatchPosition) {
        let Some(id) = PartId::parse_batch(kind, payload) else {
            return;
        };
        let index = self.0.iter().position(|it| it.0 == id.snapshot_id);
        let (_, mut parts) = index.and_then(|it| self.0.remove(it)).unwrap_or_default();
        parts.insert((id.shard, id.index), (xxh3_64(payload), position));
        push_bounded(
            &mut self.0,
            (id.snapshot_id, parts),
            RETAINED_SNAPSHOT_COUNT,
        );
    }

    /// Returns the last epoch with a part of a snapshot other than `snapshot_id`, among those that
    /// have a part by `last_start_epoch`.
    pub fn find_last_other_epoch(
        &self,
        snapshot_id: u64,
        last_start_epoch: Epoch,
    ) -> Option<Epoch> {
        let snapshots = self.0.iter().filter(|(id, _)| *id != snapshot_id);
        let last_epochs = snapshots.filter_map(|(_, parts)| {
            let epochs = parts.values().map(|(_, position)| position.epoch);
            (epochs.clone().max()).filter(|_| epochs.min() <= Some(last_start_epoch))
        });
        last_epochs.max()
    }

    /// Returns the position of `request` if it is a saved part. It fails if their payloads differ.
    pub fn find_part(&self, request: &AppendRequest) -> Result<Option<BatchPosition>, LogError> {
        let part = PartId::parse_batch(request.kind, &request.payload).and_then(|id| {
            let (_, parts) = self.0.iter().find(|it| it.0 == id.snapshot_id)?;
            parts.get(&(id.shard, id.index))
        });
        match part {
            Some(&(hash, _)) if hash != xxh3_64(&request.payload) => Err(LogError::Invalid(
                "the snapshot differs from an earlier attempt; check that the job's snapshot \
                 function is deterministic, and prune a further epoch"
                    .to_owned(),
            )),
            _ => Ok(part.map(|&(_, position)| position)),
        }
    }
}
