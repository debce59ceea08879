//! Keeps a node's files from being mixed into a cluster that was founded anew.

use gyre_service::{Fatal, ServiceContext};

use crate::history_file::{load_history_id, store_history_id};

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
        Ok(Self {
            history_id: load_history_id(&*context.file_system)?,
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
        Ok(store_history_id(
            &*context.file_system,
            !context.random_seed,
        )?)
    }

    /// Stores the leader's `history_id` the first time, and fails if a later one differs.
    pub fn check_history(
        &mut self,
        context: &ServiceContext,
        history_id: u64,
    ) -> Result<(), Fatal> {
        match self.history_id.replace(history_id) {
            None => Ok(store_history_id(
                &*context.file_system,
                context.history.adopt_id(history_id),
            )?),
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
