//! Recognizes the parts of a snapshot that an interrupted attempt has already saved.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::state::BatchPosition;
use super::{AppendRequest, BatchKind, LogError, SNAPSHOT_PART_PREFIX};
use crate::Epoch;

/// The snapshots whose parts are recognized. Attempts on different numbers of hosts differ.
const RETAINED_SNAPSHOT_COUNT: usize = 4;

/// The snapshots whose first and last epoch are known, because an erasure must find them.
const TRACKED_SNAPSHOT_COUNT: usize = 32;

/// The id under which the epochs of all earlier snapshots are merged.
const MERGED_SNAPSHOT_ID: u64 = u64::MAX;

/// The shard under which a table keeps those two epochs. No worker has this index.
const BOUNDARY_SHARD: u32 = u32::MAX;

/// Selects the parts of one snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSelection {
    /// The id in the header of the parts.
    pub snapshot_id: u64,
    /// The epochs that hold them.
    pub epochs: RangeInclusive<Epoch>,
}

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

/// Returns a table that recognizes no part, and has the first and the last position of `tables`.
fn reduce_to_boundaries(tables: &[&PartTable]) -> PartTable {
    let parts = (tables.iter()).flat_map(|table| table.values().copied());
    let get_epoch = |(_, position): &(u64, BatchPosition)| position.epoch;
    let boundaries = [
        parts.clone().min_by_key(get_epoch),
        parts.max_by_key(get_epoch),
    ];
    let keys = (0..).map(|index| (BOUNDARY_SHARD, index));
    keys.zip(boundaries.into_iter().flatten()).collect()
}

/// The parts in one partition, by snapshot id. The snapshot that was written last is at the back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct SavedParts {
    tables: VecDeque<(u64, PartTable)>,
    /// The id of the last snapshot, and the bytes of its parts since the state was decoded.
    #[serde(skip)]
    last_size: (u64, u64),
}

impl SavedParts {
    /// Records the batch with `kind` and `payload`, if it is a part.
    pub fn record_batch(&mut self, kind: BatchKind, payload: &[u8], position: BatchPosition) {
        let Some(id) = PartId::parse_batch(kind, payload) else {
            return;
        };
        self.last_size = (
            id.snapshot_id,
            self.count_bytes(id.snapshot_id) + payload.len() as u64,
        );
        let index = self.tables.iter().position(|it| it.0 == id.snapshot_id);
        let (_, mut parts) = index
            .and_then(|it| self.tables.remove(it))
            .unwrap_or_default();
        parts.insert((id.shard, id.index), (xxh3_64(payload), position));
        self.tables.push_back((id.snapshot_id, parts));
        if let Some((_, parts)) = self.tables.iter_mut().nth_back(RETAINED_SNAPSHOT_COUNT) {
            *parts = reduce_to_boundaries(&[parts]);
        }
        if self.tables.len() > TRACKED_SNAPSHOT_COUNT {
            self.tables[1] = (
                MERGED_SNAPSHOT_ID,
                reduce_to_boundaries(&[&self.tables[0].1, &self.tables[1].1]),
            );
            self.tables.pop_front();
        }
    }

    /// Returns a lower bound on the bytes of the parts of the snapshot `snapshot_id`.
    pub fn count_bytes(&self, snapshot_id: u64) -> u64 {
        match self.last_size {
            (id, byte_count) if id == snapshot_id => byte_count,
            _ => 0,
        }
    }

    /// Iterates over the id of each snapshot and the last epoch with a part of it.
    pub fn iterate_last_epochs(&self) -> impl Iterator<Item = (u64, Epoch)> {
        self.tables.iter().filter_map(|(id, parts)| {
            let epochs = parts.values().map(|(_, position)| position.epoch);
            Some((*id, epochs.max()?))
        })
    }

    /// Counts the distinct parts in `selection`. It misses those of a snapshot that
    /// [`RETAINED_SNAPSHOT_COUNT`] others have followed.
    pub fn count_parts(&self, selection: &PartSelection) -> usize {
        let tables = (self.tables.iter()).filter(|(id, _)| *id == selection.snapshot_id);
        (tables.flat_map(|(_, parts)| parts))
            .filter(|&(&(shard, _), (_, position))| {
                shard != BOUNDARY_SHARD && selection.epochs.contains(&position.epoch)
            })
            .count()
    }

    /// Returns the position of `request` if it is a saved part. It fails if their payloads differ.
    pub fn find_part(&self, request: &AppendRequest) -> Result<Option<BatchPosition>, LogError> {
        let part = PartId::parse_batch(request.kind, &request.payload).and_then(|id| {
            let (_, parts) = self.tables.iter().find(|it| it.0 == id.snapshot_id)?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    fn create_part(snapshot_id: u64, index: u32) -> AppendRequest {
        let (id, index) = (snapshot_id.to_be_bytes(), index.to_be_bytes());
        AppendRequest {
            kind: BatchKind::SnapshotPart,
            payload: [SNAPSHOT_PART_PREFIX, &[2], &id, &[0; 4], &index]
                .concat()
                .into(),
            ..AppendRequest::default()
        }
    }

    #[test]
    fn earlier_snapshot_is_found_after_any_number_of_later_ones() {
        let mut saved_parts = SavedParts::default();
        // Snapshot N has its parts in the epochs 10 N to 10 N + 2.
        for snapshot_id in 1..100 {
            for index in 0..3 {
                let epoch = 10 * snapshot_id + Epoch::from(index);
                let position = decode(&encode(&(epoch, 0_u64, 0_u32))).unwrap();
                let part = create_part(snapshot_id, index);
                saved_parts.record_batch(part.kind, &part.payload, position);
            }
            let epoch = saved_parts.iterate_last_epochs().next().map(|it| it.1);
            match snapshot_id as usize <= TRACKED_SNAPSHOT_COUNT {
                true => assert_eq!(epoch, Some(12), "after snapshot {snapshot_id}"),
                false => assert!(epoch >= Some(12), "after snapshot {snapshot_id}"),
            }
            let is_recognized = saved_parts.find_part(&create_part(1, 0)).unwrap().is_some();
            assert_eq!(
                is_recognized,
                snapshot_id as usize <= RETAINED_SNAPSHOT_COUNT
            );
        }
        assert_eq!(saved_parts.tables.len(), TRACKED_SNAPSHOT_COUNT);
    }
}
