//! Keeps a node's files from being mixed into a cluster that was founded anew.

use std::path::Path;

use gyre_service::{Fatal, ServiceContext};
use gyre_storage::{FileFormat, is_corruption, read_atomic_file, write_atomic_file};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYREHIST",
    version: 1,
};
const FILE_NAME: &str = "history-id";

/// Remembers which metadata log this node's files belong to.
///
/// If all metadata replicas restart with empty disks while no other member can reach them, they
/// found the cluster again under the same cluster id. The logs and checkpoints on the other nodes
/// then describe another history.
pub(super) struct HistoryGuard {
    history_id: Option<u64>,
}

impl HistoryGuard {
    pub fn open(context: &ServiceContext) -> Result<Self, Fatal> {
        let bytes = match read_atomic_file(&*context.file_system, Path::new(FILE_NAME), FORMAT) {
            Err(error) if is_corruption(&error) => {
                tracing::warn!(%error, "ignoring the stored history id");
                None
            }
            result => result?,
        };
        let bytes = bytes.and_then(|bytes| bytes.try_into().ok());
        Ok(Self {
            history_id: bytes.map(u64::from_le_bytes),
        })
    }

    pub fn history_id(&self) -> Option<u64> {
        self.history_id
    }

    /// Returns whether this node's files belong to a history other than `history_id`.
    pub fn is_foreign(&self, history_id: u64) -> bool {
        self.history_id.is_some_and(|own_id| own_id != history_id)
    }

    /// Durably assigns this node's files to a history that no leader has.
    pub fn mark_diverged(context: &ServiceContext) -> Result<(), Fatal> {
        store_history_id(context, !context.random_seed)
    }

    /// Stores the leader's `history_id` the first time, and fails if a later one differs.
    pub fn check_history(
        &mut self,
        context: &ServiceContext,
        history_id: u64,
    ) -> Result<(), Fatal> {
        match self.history_id.replace(history_id) {
            None => store_history_id(context, history_id),
            Some(stored_id) if stored_id == history_id => Ok(()),
            Some(stored_id) => Err(Fatal::new(format_args!(
                "node {} has history_id {stored_id:016x}, but the metadata group has {history_id:016x}: \
                 all of its replicas were restarted with empty disks; restore their data directories, \
                 or empty every node's to start over",
                context.node_id
            ))),
        }
    }
}

fn store_history_id(context: &ServiceContext, history_id: u64) -> Result<(), Fatal> {
    let (path, bytes) = (Path::new(FILE_NAME), history_id.to_le_bytes());
    Ok(write_atomic_file(
        &*context.file_system,
        path,
        FORMAT,
        &bytes,
    )?)
}
