//! Rebuilds the replicas' durable state from the records of the write-ahead log.

use std::collections::BTreeMap;
use std::io;

use super::{Entry, HardState, LogImage, Snapshot, StoredRange, TermIndex, WalRecord};
use crate::GroupId;

/// A replica as the write-ahead log describes it.
pub(crate) struct RecoveredReplica {
    pub log: LogImage,
    pub applied_index: u64,
    pub snapshot: Snapshot,
    /// The changes since `log`, in order.
    pub updates: Vec<LogUpdate>,
}

/// The content of a [`WalRecord::Append`] or a [`WalRecord::AppendStored`].
pub(crate) enum LogUpdate {
    Append {
        hard_state: HardState,
        first_index: u64,
        entries: Vec<Entry>,
    },
    AppendStored(StoredRange, Option<TermIndex>),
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
                    updates: Vec::new(),
                };
                replicas.insert(group, replica);
            }
            WalRecord::Append {
                group,
                hard_state,
                first_index,
                entries,
            } => {
                let update = LogUpdate::Append {
                    hard_state,
                    first_index,
                    entries,
                };
                find_replica(&mut replicas, group)?.updates.push(update);
            }
            WalRecord::LegacyAppendStored { group, range } => {
                let update = LogUpdate::AppendStored(range, None);
                find_replica(&mut replicas, group)?.updates.push(update);
            }
            WalRecord::AppendStored {
                group,
                range,
                terms,
            } => {
                let update = LogUpdate::AppendStored(range, Some(terms));
                find_replica(&mut replicas, group)?.updates.push(update);
            }
            WalRecord::Scrub { group, state } => {
                find_replica(&mut replicas, group)?.log.scrub = state;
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

fn find_replica(
    replicas: &mut BTreeMap<GroupId, RecoveredReplica>,
    group: GroupId,
) -> io::Result<&mut RecoveredReplica> {
    replicas.get_mut(&group).ok_or_else(|| {
        let message =
            format!("the write-ahead log appends to group {group}, which it has not opened");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}
