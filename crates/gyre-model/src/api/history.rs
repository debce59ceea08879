//! Replies about rebuilds, pins and pruning.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Epoch;

/// The reply header that identifies the cluster's history. Epoch numbers and page cursors are
/// comparable only between replies with the same value.
pub const HISTORY_ID_HEADER: &str = "gyre-history-id";

/// The body of a 202 reply: the epoch is being rebuilt, and the request must be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebuildProgress {
    /// Always `rebuilding`.
    pub status: RebuildStatus,
    /// The requested epoch.
    pub epoch: Epoch,
    /// The step that the slowest node has reached.
    pub phase: RebuildPhase,
    /// The last epoch whose input has been read, or replayed if the job is replayed epoch by epoch.
    pub replayed_epoch: Option<Epoch>,
    /// The bytes of input read so far.
    pub replayed_bytes: u64,
    /// Grows with any work of the current attempt, also within one epoch. It has no unit or known end.
    #[serde(default)]
    pub step_count: u64,
}

impl RebuildProgress {
    /// Creates the progress of a queued rebuild of `epoch`.
    pub fn new(epoch: Epoch) -> Self {
        Self {
            status: RebuildStatus::Rebuilding,
            epoch,
            phase: RebuildPhase::Queued,
            replayed_epoch: None,
            replayed_bytes: 0,
            step_count: 0,
        }
    }
}

/// The `status` of a [`RebuildProgress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RebuildStatus {
    /// The epoch is complete, but not ready for queries.
    Rebuilding,
}

/// The steps of a rebuild, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RebuildPhase {
    /// Another rebuild is running.
    Queued,
    /// The snapshot and the input log are being read.
    Reading,
    /// The job is computing the results.
    Computing,
}

/// The history that the cluster keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retention {
    /// Earlier epochs are pruned, unless they are pinned.
    pub oldest_epoch: Epoch,
    /// The pinned epochs, in ascending order.
    pub pins: Vec<Epoch>,
    /// The input of earlier epochs has been replaced by a snapshot.
    pub first_log_epoch: Epoch,
    /// The accounts that were deleted before this epoch are erased. It is absent if all whose deletion
    /// precedes `oldest_epoch` are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_unerased_epoch: Option<Epoch>,
}

/// How far the cluster has got in freeing the input of pruned epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PruneProgress {
    /// What the snapshot that replaces the input is doing.
    pub snapshot: SnapshotState,
    /// The input of earlier epochs has been replaced by a snapshot.
    pub first_log_epoch: Epoch,
    /// Why no more input is freed now, if pruned input is left.
    pub reason: Option<String>,
}

/// The `snapshot` of a [`PruneProgress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotState {
    /// No snapshot is due.
    Idle,
    /// A snapshot is being written or verified.
    Running,
    /// The snapshot continues after an event that `reason` names.
    Waiting,
    /// The snapshot cannot be written. The cluster keeps trying.
    Failed,
}

/// When a snapshot replaces pruned input although that frees little space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotForcing {
    /// Only input that is worth a snapshot is replaced.
    Never,
    /// If the erasure of a deleted account needs it.
    ForErasure,
    /// Any amount is replaced.
    Always,
}

/// How far the members have got in removing pruned input and summaries from their files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErasureProgress {
    /// What the erasure waits for. It is null once it has finished.
    pub waiting_for: Option<String>,
    /// The erasure covers the accounts whose last event is a deletion before this epoch.
    pub before_epoch: Epoch,
    /// Why some files may still hold those accounts afterwards.
    pub exceptions: Vec<String>,
    /// Set if an earlier snapshot in retained epochs may still hold those accounts.
    pub earlier_snapshot: Option<EarlierSnapshot>,
}

/// A snapshot that a later one has replaced, and that is stored in retained epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EarlierSnapshot {
    /// The last of those epochs.
    pub last_part_epoch: Epoch,
    /// The `before_epoch` of the prune, the forced snapshot and the erasure that remove it.
    pub retry_epoch: Epoch,
    /// Whether the epochs before `retry_epoch` are pruned, or will be by `max_age`.
    pub will_expire: bool,
}
