//! The owner that every file of a log names.
//!
//! Raft takes entries with an equal term and index for equal, which holds only within one history.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::{GroupId, NodeId};

/// The node, cluster and history whose logs a directory holds.
#[derive(Clone, Debug, Default)]
pub struct LogOwner {
    /// The cluster.
    pub cluster_id: u64,
    /// The node.
    pub node: NodeId,
    /// Empty until the node learns it. Opening a write-ahead log that names a history sets it.
    pub history_id: Arc<OnceLock<u64>>,
    /// Whether the cluster has other members, from which a damaged log may be copied again.
    pub has_peers: bool,
}

/// The owner as a write-ahead log stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WalOwner {
    cluster_id: u64,
    node: NodeId,
    directory: PathBuf,
    pub history_id: Option<u64>,
}

impl fmt::Display for WalOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (directory, node, cluster_id) = (&self.directory, self.node, self.cluster_id);
        write!(
            formatter,
            "{directory:?} of node {node} of cluster {cluster_id:016x}"
        )?;
        (self.history_id).map_or(Ok(()), |id| write!(formatter, " with history_id {id:016x}"))
    }
}

impl LogOwner {
    pub(super) fn build_wal_owner(&self, directory: &Path) -> WalOwner {
        WalOwner {
            cluster_id: self.cluster_id,
            node: self.node,
            directory: directory.to_owned(),
            history_id: self.history_id.get().copied(),
        }
    }

    /// Fails unless the file at `path` of a write-ahead log, which names `stored_owner`, is this owner's.
    pub(super) fn check_wal_owner(
        &self,
        path: &Path,
        stored_owner: Option<WalOwner>,
    ) -> io::Result<()> {
        let mut expected = self.build_wal_owner(path.parent().unwrap_or(path));
        let description = match stored_owner {
            None => "a cluster of an earlier release".to_owned(),
            Some(stored) => {
                let own_id = std::mem::replace(&mut expected.history_id, stored.history_id);
                let adopt_id = |id| *self.history_id.get_or_init(|| id) == id;
                if stored == expected && stored.history_id.is_none_or(adopt_id) {
                    return Ok(());
                }
                expected.history_id = own_id;
                stored.to_string()
            }
        };
        Err(io::Error::other(format!(
            "{} is invalid: it belongs to {description}, but this is {expected}; restore this node's \
             own, or empty its data directory",
            path.display()
        )))
    }
}

/// The owner of the segments of one group.
#[derive(Clone, Debug, Default)]
pub(crate) struct SegmentOwner {
    pub log: LogOwner,
    /// The path of the segments' directory, without the number of the replica.
    pub group_path: PathBuf,
}

impl SegmentOwner {
    /// Returns the owner of the segments of `group` below `parent`.
    pub fn new(log: &LogOwner, parent: &Path, group: GroupId) -> Self {
        Self {
            log: log.clone(),
            group_path: parent.join(format!("group-{group}")),
        }
    }

    /// Returns the bytes that name the owner in a new segment.
    pub(super) fn encode_label(&self) -> [u8; 8] {
        self.compute_label(self.log.history_id.get())
    }

    /// Returns whether a segment with `label` is this owner's. An imported one precedes the history id.
    pub(super) fn matches_label(&self, label: &[u8]) -> bool {
        label == self.encode_label() || label == self.compute_label(None)
    }

    fn compute_label(&self, history_id: Option<&u64>) -> [u8; 8] {
        let bytes = encode(&(self.log.cluster_id, history_id, &self.group_path));
        xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes()
    }
}
