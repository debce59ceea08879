//! Rebuilds the replicas' durable state from the records of the write-ahead log.

use std::collections::BTreeMap;

use super::{Entry, HardState, LogImage, Record, Snapshot};
use crate::GroupId;

/// A replica as the write-ahead log describes it.
pub(crate) struct RecoveredReplica {
    pub log: LogImage,
    pub applied_index: u64,
    pub snapshot: Snapshot,
    pub hard_state: HardState,
    /// The entries that follow the archive.
    pub entries: Vec<Entry>,
}

pub(crate) fn replay_records(records: Vec<Record>) -> BTreeMap<GroupId, RecoveredReplica> {
    let mut replicas = BTreeMap::new();
    for record in records {
        match record {
            Record::Open {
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
            Record::Append {
                group,
                hard_state,
                first_index,
                entries,
            } => {
                let replica = replicas
                    .get_mut(&group)
                    .unwrap_or_else(|| panic!("group {group} has an Append but no Open record"));
                let kept_count = first_index - replica.log.archive.last_index - 1;
                replica.entries.truncate(kept_count as usize);
                replica.entries.extend(entries);
                replica.hard_state = hard_state;
            }
            Record::Remove { group } => {
                replicas.remove(&group);
            }
        }
    }
    replicas
}
