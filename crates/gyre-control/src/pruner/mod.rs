//! The planner that replaces the input of pruned epochs with a snapshot, which lets the log delete it.
//!
//! Every node has a [`Pruner`], and that of the first live metadata replica acts. It is no part of the
//! controller, because it needs answers from the job's executable and from the input log. Its driver
//! carries out one [`PruneAction`] at a time, and passes the result to [`Pruner::handle_reply`].

mod attempt;
mod decision;
mod erasure;
mod progress;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, ClusterView, ControlError, InputSnapshot, NodeStatus, RebuildReport,
};
use gyre_protocol::input::{BatchKind, ReadRequest, SavedBatch};
use gyre_protocol::{Epoch, Instant, NodeId};
use serde::{Deserialize, Serialize};

use self::attempt::Attempt;
pub use self::erasure::{ErasureStep, ErasureTarget, find_snapshot_epoch, plan_erasure};
use self::progress::{SnapshotProgress, Stop};

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

/// The pause after a snapshot has failed for a reason that a retry is unlikely to remove.
const FAILED_SNAPSHOT_DELAY: Duration = Duration::from_secs(600);

/// What the driver of a [`Pruner`] does next.
#[derive(Debug)]
pub enum PruneAction {
    /// Waits, and replies [`PruneReply::Done`].
    Sleep(Duration),
    /// Replies the [`PruneReply::Window`] of this version of the view's job.
    FindWindow(Arc<ClusterView>, usize),
    /// Replies the [`PruneReply::Compatibility`] of this version of the view's job.
    CheckCompatibility(Arc<ClusterView>, usize),
    /// Replies [`PruneReply::SnapshotBytes`].
    EstimateSnapshot,
    /// Replies [`PruneReply::Nodes`].
    GetStatus,
    /// Reads these pages of the log concurrently, and replies [`PruneReply::InputBytes`].
    CountInput(Vec<ReadRequest>),
    /// Replies the [`PruneReply::Rebuild`] with this generation.
    GetRebuildReport(u64),
    /// Commits a command, and replies [`PruneReply::Done`] once the node's view includes it.
    Administer(AdminCommand),
}

/// The result of a [`PruneAction`].
#[derive(Debug)]
pub enum PruneReply {
    /// The action has no result.
    Done,
    /// A version and its `window_epochs`, unless it is the first and no member has its binary.
    Window(usize, Option<Epoch>),
    /// A version, and whether its snapshots are certain to keep the same events as the active one's.
    Compatibility(usize, bool),
    /// The size of a snapshot of the last complete epoch, or 0 if that is unknown.
    SnapshotBytes(u64),
    /// The nodes in the cluster's status.
    Nodes(Vec<NodeStatus>),
    /// The size of each requested page, and the cursor of the page after it.
    InputBytes(Vec<(InputSize, Option<u64>)>),
    /// The merged reports of the rebuild's workers, if there are any.
    Rebuild(Option<RebuildReport>),
}

/// Why an attempt has ended early.
#[derive(Debug)]
pub enum PruneError {
    /// The next attempt may succeed.
    Transient(String),
    /// The next attempt would probably fail in the same way, so it is delayed.
    Persistent(String),
}

impl From<ControlError> for PruneError {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Unavailable(_)
            | ControlError::Postponed(_)
            | ControlError::Overloaded(_)
            | ControlError::Pruned { .. } => Self::Transient(error.to_string()),
            _ => Self::Persistent(error.to_string()),
        }
    }
}

/// The state of the snapshot, with the reason for which it frees no more input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PruneOutcome {
    /// No snapshot is due.
    Idle(Option<String>),
    /// A snapshot is being written or verified.
    Running(Option<String>),
    /// The snapshot continues after an event that the reason names.
    Waiting(String),
    /// The snapshot cannot be written.
    Failed(String),
}

/// Returns the node that commits snapshots. Two nodes that disagree about it share their rebuilds.
pub fn find_pruner(view: &ClusterView) -> Option<NodeId> {
    (view.metadata_replicas.iter().copied()).find(|&node| view.is_live(node))
}

/// The bytes of some batches of the log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct InputSize {
    /// Those that a snapshot would replace.
    event_bytes: u64,
    /// Those of the parts of any snapshots.
    part_bytes: u64,
}

impl InputSize {
    /// Returns the size of `batches`.
    pub fn measure_batches(batches: &[SavedBatch]) -> Self {
        let mut size = Self::default();
        for batch in batches {
            match batch.kind {
                BatchKind::SnapshotPart => size.part_bytes += batch.payload.len() as u64,
                _ => size.event_bytes += batch.payload.len() as u64,
            }
        }
        size
    }

    fn count_bytes(self) -> u64 {
        self.event_bytes + self.part_bytes
    }
}

struct FinishedAttempt {
    /// The first stored epoch at its start.
    first_stored_epoch: Epoch,
    outcome: PruneOutcome,
    end_time: Instant,
    /// The end of the [`FAILED_SNAPSHOT_DELAY`], if the attempt has started one.
    retry_time: Option<Instant>,
}

/// Schedules one node's attempts to commit a snapshot.
#[derive(Default)]
pub struct Pruner {
    attempt: Option<Attempt>,
    last_attempt: Option<FinishedAttempt>,
    progress: SnapshotProgress,
    /// The active version of the job and the members' builds, as of the last attempt.
    job_version: usize,
    builds: BTreeSet<String>,
    /// The snapshot that was uncommitted at the last persistent error.
    failed_snapshot: Option<InputSnapshot>,
}

impl Pruner {
    /// Returns the next action of `node`, which has adopted `view` and announced `complete_epoch`.
    pub fn poll_action(
        &mut self,
        now: Instant,
        node: NodeId,
        view: &Arc<ClusterView>,
        complete_epoch: Option<Epoch>,
    ) -> PruneAction {
        if find_pruner(view) != Some(node) {
            if self.attempt.take().is_some() {
                self.last_attempt = None;
            }
        } else if self.attempt.is_none() {
            self.start_attempt(now, view);
        }
        if let Some(attempt) = &mut self.attempt {
            match attempt.advance(now, view, complete_epoch, &mut self.progress) {
                Stop::Action(action) => return *action,
                Stop::End(result) => self.finish_attempt(now, result),
            }
        }
        PruneAction::Sleep(ATTEMPT_INTERVAL)
    }

    /// Records the result of the last action.
    pub fn handle_reply(&mut self, now: Instant, reply: Result<PruneReply, PruneError>) {
        match (reply, &mut self.attempt) {
            (Ok(reply), Some(attempt)) => attempt.handle_reply(reply),
            (Ok(_), None) => {}
            (Err(error), _) => self.finish_attempt(now, Err(error)),
        }
    }

    /// Returns the progress in freeing the input that only epochs before `first_stored_epoch` need.
    pub fn get_outcome(&self, first_stored_epoch: Epoch) -> PruneOutcome {
        let stall_cause = (self.attempt.as_ref()).and_then(|attempt| attempt.stall_cause.clone());
        let last_attempt = self.last_attempt.as_ref().filter(|attempt| {
            attempt.first_stored_epoch >= first_stored_epoch || attempt.retry_time.is_some()
        });
        match (stall_cause, last_attempt) {
            (Some(cause), _) => PruneOutcome::Failed(cause),
            (None, Some(attempt)) => attempt.outcome.clone(),
            (None, None) => PruneOutcome::Running(None),
        }
    }

    /// Replaces the input that only epochs before `first_stored_epoch` need, even if that frees little space.
    /// With `max_age`, disks that lack space for an extra snapshot delay it until one is due anyway.
    pub fn force_snapshot(&mut self, first_stored_epoch: Epoch) {
        if first_stored_epoch > self.progress.forced_epoch {
            (self.progress.forced_epoch, self.last_attempt) = (first_stored_epoch, None);
        }
    }

    /// Ends the delay after a failed attempt. Each request to prune calls this.
    pub fn discard_failed_attempt(&mut self) {
        (self.last_attempt).take_if(|attempt| matches!(attempt.outcome, PruneOutcome::Failed(_)));
    }

    /// Starts an attempt, unless the last one delays it.
    fn start_attempt(&mut self, now: Instant, view: &Arc<ClusterView>) {
        if self.job_version != view.get_current_job_version() {
            self.job_version = view.get_current_job_version();
            self.discard_failed_attempt();
            self.progress.requested_epoch = None;
        }
        let is_delayed = |attempt: &FinishedAttempt| {
            now < attempt
                .retry_time
                .unwrap_or(attempt.end_time + ATTEMPT_INTERVAL)
        };
        if self.last_attempt.as_ref().is_some_and(is_delayed) {
            return;
        }
        // A former build may be the reason why its snapshot has failed the verification.
        let builds = view
            .nodes
            .values()
            .filter_map(|node| node.job_build.clone());
        if std::mem::replace(&mut self.builds, builds.collect()) != self.builds {
            (self.progress.uncommitted_snapshot)
                .take_if(|snapshot| Some(*snapshot) == self.failed_snapshot);
        }
        self.attempt = Some(Attempt::new(Arc::clone(view)));
    }

    fn finish_attempt(&mut self, now: Instant, result: Result<PruneOutcome, PruneError>) {
        let Some(attempt) = self.attempt.take() else {
            return;
        };
        if let Err(PruneError::Transient(error) | PruneError::Persistent(error)) = &result {
            tracing::warn!(%error, "cannot write a snapshot, so the log keeps the pruned input");
        }
        let (outcome, retry_time) = match result {
            Ok(outcome) => (outcome, None),
            Err(PruneError::Transient(error)) => (PruneOutcome::Running(Some(error)), None),
            Err(PruneError::Persistent(error)) => {
                self.progress.requested_epoch = None;
                self.failed_snapshot = self.progress.uncommitted_snapshot;
                let reason = format!(
                    "{error}; the next attempt starts within {FAILED_SNAPSHOT_DELAY:?}, or at the next prune"
                );
                (
                    PruneOutcome::Failed(reason),
                    Some(now + FAILED_SNAPSHOT_DELAY),
                )
            }
        };
        self.last_attempt = Some(FinishedAttempt {
            first_stored_epoch: attempt.decision.view.get_first_stored_epoch(),
            outcome,
            end_time: now,
            retry_time,
        });
    }
}
