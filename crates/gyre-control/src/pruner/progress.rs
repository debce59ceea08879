//! What an attempt of the pruner passes to the next, and why it stops.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use gyre_protocol::control::{ClusterView, InputSnapshot, RebuildError, RebuildGoal, RebuildStage};
use gyre_protocol::{Epoch, Instant};

use super::{InputSize, PruneAction, PruneError, PruneOutcome};

/// The time beyond the seal interval without a complete epoch, after which a snapshot counts as waiting.
const EPOCH_STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Why an attempt cannot advance further.
pub(super) enum Stop {
    /// It needs the reply to this action.
    Action(Box<PruneAction>),
    End(Result<PruneOutcome, PruneError>),
}

impl From<PruneAction> for Stop {
    fn from(action: PruneAction) -> Self {
        Self::Action(Box::new(action))
    }
}

impl From<PruneOutcome> for Stop {
    fn from(outcome: PruneOutcome) -> Self {
        Self::End(Ok(outcome))
    }
}

/// What one attempt passes to the next.
#[derive(Default)]
pub(super) struct SnapshotProgress {
    /// The epochs whose input only a snapshot still needs, as far as they have been measured.
    pub expired_epochs: Range<Epoch>,
    pub expired_size: InputSize,
    /// The input that only earlier epochs need is replaced, however small it is.
    pub forced_epoch: Epoch,
    /// The `next_epoch` of the snapshot that is being written.
    pub requested_epoch: Option<Epoch>,
    /// Kept after a failed verification, so that retries do not fill the disks with copies.
    pub uncommitted_snapshot: Option<InputSnapshot>,
    /// The last complete epoch when an attempt last needed a later one, and since when it has.
    epoch_wait_start: Option<(Option<Epoch>, Instant)>,
}

impl SnapshotProgress {
    /// Continues a snapshot with its `next_epoch` in `next_epochs` that an earlier pruner has requested.
    /// Otherwise each restart of the pruner would append another snapshot to the log, and commit none.
    pub fn adopt_rebuilds(&mut self, view: &ClusterView, next_epochs: &RangeInclusive<Epoch>) {
        for (_, rebuild) in view.rebuilds.range(find_last_obsolete_rebuild(view) + 1..) {
            match rebuild.goal {
                _ if matches!(rebuild.stage, RebuildStage::Failed(_)) => {}
                RebuildGoal::WriteSnapshot {
                    next_epoch,
                    is_for_rollout: false,
                } if next_epochs.contains(&next_epoch) => self.requested_epoch = Some(next_epoch),
                RebuildGoal::VerifySnapshot(snapshot)
                    if next_epochs.contains(&snapshot.next_epoch) =>
                {
                    self.uncommitted_snapshot = Some(snapshot);
                }
                _ => {}
            }
        }
    }

    /// Returns the outcome of an attempt that needs more complete epochs. It is running, with `reason`,
    /// until they have stopped for [`EPOCH_STALL_TIMEOUT`].
    pub fn describe_epoch_wait(
        &mut self,
        now: Instant,
        view: &ClusterView,
        complete_epoch: Option<Epoch>,
        reason: Option<&str>,
    ) -> PruneOutcome {
        self.epoch_wait_start
            .take_if(|(epoch, _)| *epoch != complete_epoch);
        let (_, start_time) = *self.epoch_wait_start.get_or_insert((complete_epoch, now));
        let interval = (view.settings.as_ref())
            .map_or(Duration::ZERO, |settings| settings.get_epoch_interval());
        if (now - start_time).saturating_sub(interval) < EPOCH_STALL_TIMEOUT {
            return PruneOutcome::Running(reason.map(str::to_owned));
        }
        PruneOutcome::Waiting(format!(
            "{}, and no epoch has completed for {EPOCH_STALL_TIMEOUT:?}; see `gyre status`",
            reason.unwrap_or("its snapshot is in an incomplete epoch")
        ))
    }
}

/// Returns the number of the pruner's last rebuild whose outcome no new attempt may reuse, or 0.
///
/// The view keeps an outcome for a minute, in which the cause of a failure may be removed. The id of a
/// snapshot of release 0.2.0 names no version of the job, so that snapshot cannot be committed.
pub(super) fn find_last_obsolete_rebuild(view: &ClusterView) -> u64 {
    let mut rebuilds = view
        .rebuilds
        .iter()
        .filter(|(_, rebuild)| match rebuild.goal {
            RebuildGoal::WriteSnapshot { is_for_rollout, .. } => !is_for_rollout,
            goal => matches!(goal, RebuildGoal::VerifySnapshot(_)),
        });
    let last_rebuild = rebuilds.rfind(|(_, rebuild)| match &rebuild.stage {
        RebuildStage::Failed(error) => !matches!(error, RebuildError::Interrupted(_)),
        RebuildStage::Finished(snapshot) => !view.is_snapshot_of_current_job(snapshot),
        _ => false,
    });
    last_rebuild.map_or(0, |(&number, _)| number)
}
