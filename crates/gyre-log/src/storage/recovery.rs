//! Rebuilds the replicas' durable state from the records of the write-ahead log.

use std::collections::BTreeMap;
use std::io;

use super::{Entry, HardState, LogImage, Snapshot, WalRecord};
use crate::GroupId;

/// A replica as the write-ahead log describes it.
pub(crate) struct RecoveredReplica {
    pub log: LogImage,
    pub applied_index: u64,
    pub snapshot: Snapshot,
    pub hard_state: HardState,
    /// The entries that follow the segments.
    pub entries: Vec<Entry>,
}

pub(crate) fn replay_records(
    records: Vec<WalRecord>,
) -> io::Result<BTreeMap<GroupId, RecoveredReplica>> {
    let mut replicas = BTreeMap::new();
    for record in records {
        match record {
            WalRecord::Open {
                group,
                log,
                applied_index,
                snapshot,
            } => {
                let replica = RecoveredReplica {
                    log,
                    applied_index,
                    snapshot,
                    hard_state: HardState::default(),
                    entries: Vec::new(),
                };
                replicas.insert(group, replica);
            }
            WalRecord::Append {
                group,
                hard_state,
                first_index,
                entries,
            } => {
                let create_error = || {
                    let message = format!(
                        "the write-ahead log appends at index {first_index}, which does not continue group {group}"
                    );
                    io::Error::new(io::ErrorKind::InvalidData, message)
                };
                let replica = replicas.get_mut(&group).ok_or_else(create_error)?;
                let kept_count = (first_index.checked_sub(replica.log.store.last_index))
                    .and_then(|distance| distance.checked_sub(1))
                    .filter(|&count| count <= replica.entries.len() as u64)
                    .ok_or_else(create_error)?;
                replica.entries.truncate(kept_count as usize);
                replica.entries.extend(entries);
                replica.hard_state = hard_state;
            }
            WalRecord::LastSector { group, bytes } => {
                if let Some(replica) = replicas.get_mut(&group) {
                    replica.log.last_sector = bytes;
                }
            }
            WalRecord::Remove { group } => {
                replicas.remove(&group);
            }
        }
    }
    Ok(replicas)
}
