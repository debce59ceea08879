//! One attempt of the pruner: it decides on a snapshot, has it written and verified, and commits it.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, ClusterView, InputSnapshot, MAX_PENDING_REBUILDS, RebuildError, RebuildGoal,
    RebuildReport, RebuildStage,
};
use gyre_protocol::{Epoch, Instant};

use super::decision::{Decision, SnapshotChoice};
use super::progress::{SnapshotProgress, Stop, find_last_obsolete_rebuild};
use super::{PruneAction, PruneError, PruneOutcome, PruneReply};

/// The time between two checks of a rebuild or of the last complete epoch.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How long an attempt waits for the epoch that holds its snapshot. The next attempt continues.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(1);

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
