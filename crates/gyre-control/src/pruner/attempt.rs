//! One attempt of the pruner: it decides on a snapshot, has it written and verified, and commits it.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, ClusterView, InputSnapshot, MAX_PENDING_REBUILDS, RebuildError, RebuildGoal,
    RebuildReport, RebuildStage,
};
use gyre_protocol::{Epoch, Instant};

use super::decision::{Decision, SnapshotChoice};
use super::{PruneAction, PruneError, PruneOutcome, PruneReply};

/// The time between two checks of a rebuild or of the last complete epoch.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How long an attempt waits for the epoch that holds its snapshot. The next attempt continues.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(1);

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
    pub expired_bytes: u64,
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
    fn describe_epoch_wait(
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

enum Stage {
    Deciding,
    Writing(AwaitedRebuild),
    /// The snapshot can be read once its last part's epoch is complete. The wait ends at this time.
    AwaitingEpoch(InputSnapshot, Instant),
    Verifying(AwaitedRebuild),
    Committing(InputSnapshot),
}

pub(super) struct Attempt {
    pub decision: Decision,
    stage: Stage,
    /// Why the log refuses the snapshot that is being written.
    pub stall_cause: Option<String>,
}

impl Attempt {
    pub fn new(view: Arc<ClusterView>) -> Self {
        Self {
            decision: Decision::new(view),
            stage: Stage::Deciding,
            stall_cause: None,
        }
    }

    pub fn handle_reply(&mut self, reply: PruneReply) {
        match reply {
            PruneReply::Rebuild(Some(RebuildReport::Stalled(cause))) => {
                self.stall_cause = Some(cause)
            }
            PruneReply::Rebuild(_) => self.stall_cause = None,
            reply => self.decision.handle_reply(reply),
        }
    }

    /// Passes through all stages that need no further reply. `view` is the node's current one.
    pub fn advance(
        &mut self,
        now: Instant,
        view: &ClusterView,
        complete_epoch: Option<Epoch>,
        progress: &mut SnapshotProgress,
    ) -> Stop {
        loop {
            match self.finish_stage(now, view, complete_epoch, progress) {
                Ok(stage) => self.stage = stage,
                Err(stop) => return stop,
            }
        }
    }

    fn finish_stage(
        &mut self,
        now: Instant,
        view: &ClusterView,
        complete_epoch: Option<Epoch>,
        progress: &mut SnapshotProgress,
    ) -> Result<Stage, Stop> {
        let outcome = match &mut self.stage {
            Stage::Deciding => match self.decision.choose_snapshot(complete_epoch, progress)? {
                SnapshotChoice::New { next_epoch } => {
                    let goal = RebuildGoal::WriteSnapshot {
                        next_epoch,
                        is_for_rollout: false,
                    };
                    return Ok(Stage::Writing(AwaitedRebuild::new(goal, view)));
                }
                SnapshotChoice::Written(snapshot) => {
                    return Ok(Stage::AwaitingEpoch(snapshot, now + EPOCH_TIMEOUT));
                }
                SnapshotChoice::AwaitCheckpoint => {
                    let reason = Some("the workers have no checkpoint yet");
                    progress.describe_epoch_wait(now, view, complete_epoch, reason)
                }
            },
            Stage::Writing(rebuild) => {
                let snapshot = rebuild.poll_snapshot(view, &mut self.stall_cause)?;
                progress.uncommitted_snapshot = Some(snapshot);
                // The decision holds for the version of its view, which a deployment may have replaced.
                if self.decision.view.is_snapshot_of_current_job(&snapshot) {
                    return Ok(Stage::AwaitingEpoch(snapshot, now + EPOCH_TIMEOUT));
                }
                PruneOutcome::Running(Some("the job's version has changed".to_owned()))
            }
            &mut Stage::AwaitingEpoch(snapshot, deadline) => {
                let first_binary_epoch = self.decision.view.get_first_binary_epoch();
                if complete_epoch >= Some(snapshot.last_part_epoch.max(first_binary_epoch)) {
                    let goal = RebuildGoal::VerifySnapshot(snapshot);
                    return Ok(Stage::Verifying(AwaitedRebuild::new(goal, view)));
                } else if !view.has_seal_timer() {
                    PruneOutcome::Waiting(
                        "its snapshot takes effect after the next seal".to_owned(),
                    )
                } else if now < deadline {
                    return Err(PruneAction::Sleep(POLL_INTERVAL).into());
                } else {
                    progress.describe_epoch_wait(now, view, complete_epoch, None)
                }
            }
            Stage::Verifying(rebuild) => {
                let snapshot = rebuild.poll_snapshot(view, &mut self.stall_cause)?;
                self.stage = Stage::Committing(snapshot);
                return Err(PruneAction::Administer(AdminCommand::CommitSnapshot(snapshot)).into());
            }
            // An error of the command would have ended the attempt.
            &mut Stage::Committing(InputSnapshot {
                next_epoch,
                byte_count,
                ..
            }) => {
                tracing::info!(next_epoch, byte_count, "committed a snapshot of the input");
                // An adopted snapshot may cover fewer epochs than this attempt can free.
                match next_epoch == self.decision.max_next_epoch {
                    true => PruneOutcome::Idle(None),
                    false => PruneOutcome::Running(None),
                }
            }
        };
        Err(outcome.into())
    }
}

/// A rebuild that writes or verifies the attempt's snapshot.
struct AwaitedRebuild {
    goal: RebuildGoal,
    after_number: u64,
    /// Whether the last action was a request, so that a pause precedes the next one.
    has_sent_request: bool,
}

impl AwaitedRebuild {
    fn new(goal: RebuildGoal, view: &ClusterView) -> Self {
        Self {
            goal,
            after_number: find_last_obsolete_rebuild(view),
            has_sent_request: false,
        }
    }

    /// Returns the snapshot once the rebuild has finished, and requests the rebuild if `view` lacks it.
    /// Clears `stall_cause` unless the rebuild has workers.
    fn poll_snapshot(
        &mut self,
        view: &ClusterView,
        stall_cause: &mut Option<String>,
    ) -> Result<InputSnapshot, Stop> {
        let (goal, after_number) = (self.goal, self.after_number);
        let rebuild = view.find_rebuild(goal, after_number);
        let attempt = rebuild.and_then(|rebuild| rebuild.attempt.as_ref());
        stall_cause.take_if(|_| attempt.is_none());
        let request = match rebuild.map(|rebuild| &rebuild.stage) {
            Some(&RebuildStage::Finished(snapshot)) => return Ok(snapshot),
            Some(RebuildStage::Failed(error)) => {
                return Err(Stop::End(Err(match error {
                    RebuildError::Interrupted(_) => PruneError::Transient(error.to_string()),
                    _ => PruneError::Persistent(error.to_string()),
                })));
            }
            Some(_) => attempt.map(|attempt| PruneAction::GetRebuildReport(attempt.generation)),
            None if view.is_rebuild_queue_full() => {
                let message = format!("{MAX_PENDING_REBUILDS} epochs already wait for a rebuild");
                return Err(Stop::End(Err(PruneError::Transient(message))));
            }
            None => Some(PruneAction::Administer(AdminCommand::Rebuild {
                goal,
                after_number,
            })),
        };
        let request = request.filter(|_| !self.has_sent_request);
        self.has_sent_request = request.is_some();
        Err(request.unwrap_or(PruneAction::Sleep(POLL_INTERVAL)).into())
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
