//! The next step toward the erasure of the pruned deletions. It follows from the view alone, so any
//! pruner continues the work of another.
//!
//! ```text
//! erasure_interval ─► snapshot ─► files ─► the prune of earlier snapshots ─► snapshot ─► files
//! ```
//!
//! The first snapshot is needed only if the committed one precedes a deletion, and the last three steps
//! only if retained epochs hold an earlier snapshot.

use std::time::Duration;

use gyre_dataflow::{EXPIRY_INTERVAL, HISTORY_EPOCHS};
use gyre_protocol::control::{
    ClusterView, ErasureCommand, MAX_DELTA_BASE_AGE, compute_erasure_bound, get_window_start,
};
use gyre_protocol::{ClusterId, Epoch};

/// What the pruner does next about the deleted accounts.
#[derive(Debug, PartialEq, Eq)]
pub enum ErasureStep {
    /// Nothing is due.
    Idle,
    /// The erasure is overdue, and cannot continue for this reason.
    Blocked(String),
    /// Commits the command.
    Administer(ErasureCommand),
    /// [Forces](super::Pruner::force_snapshot) a snapshot for this first stored epoch.
    ForceSnapshot(Epoch),
    /// Reaches the [`ErasureTarget`] of this first stored epoch.
    EraseFiles(Epoch),
}

/// Returns the step at `time`, in Unix milliseconds. `window_epochs` is the longest of the stored
/// epochs' jobs, and `interval` is the setting `erasure_interval`.
///
/// If the last step `was_blocked`, an attempt for the epochs that were pruned since starts once per
/// `interval`, and erases as much as it can.
pub fn plan_erasure(
    view: &ClusterView,
    window_epochs: Epoch,
    time: u64,
    interval: Duration,
    was_blocked: bool,
) -> ErasureStep {
    let Some(erasure) = view.deployments.erasure else {
        return ErasureStep::Idle;
    };
    let (first_stored_epoch, epochs) = (view.get_first_stored_epoch(), erasure.deletion_epochs);
    let first_epoch = (erasure.retained_snapshot).map_or(epochs.first, |it| it.before_epoch);
    let covers_deletion = |epoch| {
        first_epoch <= epochs.last && first_epoch < compute_erasure_bound(epoch, window_epochs)
    };
    // A deployment may have extended the window since the attempt has started.
    let attempt_epoch = (erasure.attempt.map(|attempt| attempt.first_stored_epoch))
        .filter(|&epoch| covers_deletion(epoch));
    let is_working = attempt_epoch.is_some() || erasure.retained_snapshot.is_some();
    if covers_deletion(first_stored_epoch)
        && attempt_epoch < Some(first_stored_epoch)
        && (was_blocked || !is_working)
    {
        let Some(timer_start) = erasure.timer_start else {
            return ErasureStep::Administer(ErasureCommand::StartTimer(time));
        };
        // A clock that was far ahead must not suspend the erasure.
        if Duration::from_millis(time.abs_diff(timer_start)) >= interval {
            return ErasureStep::Administer(ErasureCommand::StartAttempt { timer_start, time });
        }
    }
    let retry_epoch = (erasure.retained_snapshot)
        .map(|snapshot| snapshot.last_part_epoch.saturating_add(window_epochs));
    let due_retry_epoch = retry_epoch.filter(|&epoch| epoch <= first_stored_epoch);
    let snapshot_epoch = attempt_epoch
        .and_then(|epoch| find_snapshot_epoch(view, epoch, window_epochs))
        .max(due_retry_epoch.filter(|&epoch| needs_snapshot(view, epoch, window_epochs)));
    if let Some(epoch) = snapshot_epoch {
        return ErasureStep::ForceSnapshot(epoch);
    }
    match (attempt_epoch.max(due_retry_epoch), retry_epoch) {
        (Some(epoch), _) => ErasureStep::EraseFiles(epoch),
        (None, Some(epoch)) if !view.will_prune_before(epoch) => ErasureStep::Blocked(format!(
            "the log holds an earlier snapshot; prune and unpin the epochs before {epoch}"
        )),
        (None, _) => ErasureStep::Idle,
    }
}

/// Returns whether the log holds input that only the epochs before `first_stored_epoch` need.
fn needs_snapshot(view: &ClusterView, first_stored_epoch: Epoch, window_epochs: Epoch) -> bool {
    view.get_first_log_epoch() < get_window_start(first_stored_epoch, window_epochs)
}

/// Returns the epoch for which a snapshot must be [forced](super::Pruner::force_snapshot) in order to erase
/// the recorded deletions that are due at `first_stored_epoch`, or `None` if the committed one suffices.
///
/// It is the lowest such epoch, so a snapshot that is being written can still suffice.
pub fn find_snapshot_epoch(
    view: &ClusterView,
    first_stored_epoch: Epoch,
    window_epochs: Epoch,
) -> Option<Epoch> {
    let bound = compute_erasure_bound(first_stored_epoch, window_epochs);
    let epochs = (view.get_unerased_epochs()).filter(|epochs| epochs.first < bound)?;
    let epoch = first_stored_epoch.min(epochs.last + window_epochs + MAX_DELTA_BASE_AGE);
    needs_snapshot(view, epoch, window_epochs).then_some(epoch)
}

/// What the files of every member must reach for an erasure to succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ErasureTarget {
    /// The erasure covers the deletions before this epoch.
    pub before_epoch: Epoch,
    /// The log and the archive hold no earlier record.
    pub first_log_epoch: Epoch,
    /// The metadata log holds no earlier summary.
    pub first_summary_epoch: Epoch,
    /// No run or spill file has an earlier origin. From this epoch on, no worker knows the accounts.
    pub checkpoint_epoch: Epoch,
}

impl ErasureTarget {
    /// Returns the target that removes what only the pruned epochs before `first_stored_epoch` need.
    pub fn new(view: &ClusterView, first_stored_epoch: Epoch, window_epochs: Epoch) -> Self {
        let first_log_epoch = view.get_first_log_epoch().min(first_stored_epoch);
        let has_user_job = view.iterate_stored_user_jobs().next().is_some();
        let first_summary_epoch = first_stored_epoch.min(match has_user_job {
            true => view.get_first_summary_epoch(),
            false => view.get_first_stored_epoch(),
        });
        let before_epoch = (first_log_epoch.saturating_sub(MAX_DELTA_BASE_AGE))
            .min(compute_erasure_bound(first_summary_epoch, window_epochs));
        let end_epoch = (view.get_unerased_epochs())
            .map_or(before_epoch, |epochs| before_epoch.min(epochs.last + 1));
        // An account keeps its index for twice the history, and its messages enter the history of
        // trending when they leave the window.
        let state_epochs = HISTORY_EPOCHS
            .max(window_epochs)
            .saturating_add(HISTORY_EPOCHS + EXPIRY_INTERVAL);
        Self {
            before_epoch,
            first_log_epoch,
            first_summary_epoch,
            // A user's operators may keep anything, and may be unable to write a full checkpoint.
            checkpoint_epoch: match end_epoch == 0 || has_user_job {
                true => 0,
                false => end_epoch + state_epochs,
            },
        }
    }

    /// Returns the command without which the members cannot reach this target, unless `view` includes it.
    pub fn plan_request(&self, view: &ClusterView) -> Option<ErasureCommand> {
        if view.get_first_summary_epoch() < self.first_summary_epoch {
            return Some(ErasureCommand::PruneSummaries(self.first_summary_epoch));
        }
        (view.deployments.full_checkpoint_epoch < self.checkpoint_epoch).then_some(
            ErasureCommand::RequestFullCheckpoints(self.checkpoint_epoch),
        )
    }

    /// Returns `before_epoch`, raised past the scanned epochs without a deletion that no snapshot has replaced.
    pub fn find_covered_bound(&self, view: &ClusterView, window_epochs: Epoch) -> Epoch {
        let later_epochs = (view.get_unerased_epochs()).filter(|it| it.last >= self.before_epoch);
        compute_erasure_bound(self.first_summary_epoch, window_epochs)
            .min(view.get_first_unscanned_epoch())
            .min(later_epochs.map_or(Epoch::MAX, |epochs| epochs.first))
            .max(self.before_epoch)
    }

    fn covers_deletion(&self, view: &ClusterView) -> bool {
        (view.get_unerased_epochs()).is_some_and(|epochs| epochs.first < self.before_epoch)
    }

    /// Returns the last retained epoch with a part of a snapshot that may hold a covered account, given
    /// the [`snapshot_parts`](gyre_protocol::input::LogErasure::snapshot_parts) of all members.
    ///
    /// Without a pending deletion, only pruned parts count. Release 0.4.0 may have recorded an erasure despite them.
    pub fn find_part_epoch(
        &self,
        view: &ClusterView,
        window_epochs: Epoch,
        cluster_id: ClusterId,
        snapshot_parts: impl IntoIterator<Item = (u64, Epoch)>,
    ) -> Option<Epoch> {
        let next_snapshot_id = (view.find_uncommitted_snapshot(cluster_id))
            .filter(|snapshot| snapshot.next_epoch >= self.before_epoch)
            .and_then(|snapshot| snapshot.id);
        let end_epoch = match self.covers_deletion(view) {
            true => Epoch::MAX,
            false => get_window_start(self.first_summary_epoch, window_epochs),
        };
        (snapshot_parts.into_iter())
            .filter(|&(id, _)| Some(id) != next_snapshot_id)
            .filter(|&(id, _)| !view.is_covered_by_snapshot(id, self.before_epoch))
            .map(|(_, epoch)| epoch)
            .filter(|epoch| (self.first_log_epoch..end_epoch).contains(epoch))
            .max()
    }

    /// Returns the command that records that all members and the archive have reached this target, if it
    /// covers a deletion.
    pub fn plan_record(
        &self,
        view: &ClusterView,
        part_epoch: Option<Epoch>,
    ) -> Option<ErasureCommand> {
        self.covers_deletion(view)
            .then_some(ErasureCommand::RecordErasure {
                first_log_epoch: self.first_log_epoch,
                before_epoch: self.before_epoch,
                part_epoch,
            })
    }
}
