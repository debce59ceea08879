//! The next step toward the erasure of the pruned deletions. It follows from the view alone, so any
//! pruner continues the work of another.
//!
//! ```text
//! erasure_interval ─► snapshot ─► deployment ─► files ─► the prune of earlier snapshots ─► snapshot ─► files
//! ```
//!
//! The last three steps are needed only if retained epochs hold an earlier snapshot.

use std::time::Duration;

use gyre_protocol::Epoch;
use gyre_protocol::control::{
    ClusterView, ErasureAttempt, ErasureCommand, RolloutPhase, compute_erasure_bound,
    get_window_start,
};

/// The attempts whose deployments may be aborted before an operator has to deploy.
pub(super) const MAX_ATTEMPT_COUNT: u32 = 5;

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
    /// Deploys the active layout and job again.
    Deploy,
    /// Waits for the deployment with this number.
    AwaitDeployment(u64),
    /// Erases what only the epochs before this one need from the members' files and the archive.
    EraseFiles(Epoch),
}

/// Returns the step at `time`, in Unix milliseconds. `window_epochs` is the longest of the stored
/// epochs' jobs, and `interval` is the setting `erasure_interval`.
pub fn plan_erasure(
    view: &ClusterView,
    window_epochs: Epoch,
    time: u64,
    interval: Duration,
) -> ErasureStep {
    let Some(erasure) = view.deployments.erasure else {
        return ErasureStep::Idle;
    };
    let first_stored_epoch = view.get_first_stored_epoch();
    let needs_snapshot =
        |epoch| view.get_first_log_epoch() < get_window_start(epoch, window_epochs);
    if let Some(snapshot) = erasure.retained_snapshot {
        let epoch = snapshot.last_part_epoch.saturating_add(window_epochs);
        return match first_stored_epoch >= epoch {
            true if needs_snapshot(epoch) => ErasureStep::ForceSnapshot(epoch),
            true => ErasureStep::EraseFiles(epoch),
            false if view.will_prune_before(epoch) => ErasureStep::Idle,
            false => ErasureStep::Blocked(format!(
                "the log holds an earlier snapshot; prune and unpin the epochs before {epoch}"
            )),
        };
    }
    let covers_deletion =
        |epoch| erasure.deletion_epochs.first < compute_erasure_bound(epoch, window_epochs);
    if !covers_deletion(first_stored_epoch) {
        return ErasureStep::Idle;
    }
    let Some(timer_start) = erasure.timer_start else {
        return ErasureStep::Administer(ErasureCommand::StartTimer(time));
    };
    // A clock that was far ahead must not suspend the erasure.
    let next_attempt = (Duration::from_millis(time.abs_diff(timer_start)) >= interval)
        .then_some(ErasureCommand::StartAttempt { timer_start, time })
        .map(ErasureStep::Administer);
    // A deployment may have extended the window since the attempt has started.
    let Some(attempt) =
        (erasure.attempt).filter(|attempt| covers_deletion(attempt.first_stored_epoch))
    else {
        return next_attempt.unwrap_or(ErasureStep::Idle);
    };
    let epoch = attempt.first_stored_epoch;
    let bound = compute_erasure_bound(epoch, window_epochs).min(erasure.deletion_epochs.last + 1);
    if needs_snapshot(epoch) {
        ErasureStep::ForceSnapshot(epoch)
    } else if view.get_first_seen_epoch() >= bound {
        ErasureStep::EraseFiles(epoch)
    } else if let Some(rollout) = view.get_pending_rollout() {
        ErasureStep::AwaitDeployment(rollout.request.number)
    } else if !attempt.has_deployed {
        ErasureStep::Deploy
    } else {
        (next_attempt.filter(|_| attempt.number < MAX_ATTEMPT_COUNT))
            .unwrap_or_else(|| ErasureStep::Blocked(describe_abort(view, attempt)))
    }
}

fn describe_abort(view: &ClusterView, attempt: ErasureAttempt) -> String {
    let rollout = (view.deployments.rollout.as_ref()).filter(|rollout| rollout.is_automatic);
    let cause = match rollout.map(|rollout| &rollout.phase) {
        Some(RolloutPhase::Aborted(reason)) => reason.to_string(),
        _ => "an operator's has replaced it".to_owned(),
    };
    let remedy = match attempt.number < MAX_ATTEMPT_COUNT {
        true => "the next starts within erasure_interval",
        false => "run `gyre prune --erase`",
    };
    format!(
        "the deployment of attempt {} of {MAX_ATTEMPT_COUNT} was aborted, because {cause}; {remedy}",
        attempt.number
    )
}
