//! Which snapshot a candidate starts from.
//!
//! The named results of a new job version have no stored summary to be compared with, so a false
//! `enable_snapshots` declaration would go unnoticed. The running job therefore first reproduces its own
//! summary from the candidate's snapshot. See `journal/snapshot-declarations.md`.

use super::{ClusterView, InputSnapshot, RebuildGoal, RebuildStage, RolloutPhase, SnapshotStart};
use crate::Epoch;

impl ClusterView {
    /// Returns the `next_epoch` of the snapshot that a rollout waits for.
    fn get_rollout_snapshot_epoch(&self) -> Option<Epoch> {
        match self.get_pending_rollout()?.phase {
            RolloutPhase::Snapshotting { next_epoch } => Some(next_epoch),
            _ => None,
        }
    }

    /// Returns the rebuild that writes the snapshot that a rollout waits for, unless that is the one of
    /// the pruned input.
    pub fn get_rollout_write_goal(&self) -> Option<RebuildGoal> {
        let next_epoch = self.get_rollout_snapshot_epoch()?;
        (next_epoch > self.get_first_log_epoch()).then_some(RebuildGoal::WriteSnapshot {
            next_epoch,
            is_for_rollout: true,
        })
    }

    /// Returns the snapshot that a rollout waits for, once it is written.
    pub fn find_rollout_snapshot(&self) -> Option<InputSnapshot> {
        let Some(goal) = self.get_rollout_write_goal() else {
            return self.get_rollout_snapshot_epoch().and(self.input_snapshot);
        };
        match self.find_rebuild(goal, 0)?.stage {
            RebuildStage::Finished(snapshot) => Some(snapshot),
            _ => None,
        }
    }

    /// Returns whether the pending rollout deploys another version of a job that a user has written.
    pub(super) fn is_user_job_pending(&self) -> bool {
        self.is_job_change_pending()
            && !(self.list_job_builds(self.deployments.job_versions.len())).is_empty()
    }

    /// Returns the epoch whose summary must follow from the candidate's snapshot. It is `None` if the
    /// rollout needs no check, or if the candidate's binary has not computed that epoch.
    pub fn get_rollout_check_epoch(&self) -> Option<Epoch> {
        let (deployments, epoch) = (
            &self.deployments,
            self.get_pending_rollout()?.first_exact_epoch,
        );
        let has_same_binary = deployments.get_binary_index(self.find_job_version(epoch))
            == deployments.get_binary_index(deployments.job_versions.len());
        (self.is_user_job_pending() && has_same_binary).then_some(epoch)
    }

    /// Makes the candidate replay the retained log, after any check of the pruned input's snapshot.
    pub(super) fn replay_retained_log(&mut self) {
        match self.get_rollout_check_epoch().and(self.input_snapshot) {
            Some(InputSnapshot { next_epoch, .. }) => {
                self.get_rollout_mut().phase = RolloutPhase::Snapshotting { next_epoch };
            }
            None => self.start_candidate(self.input_snapshot),
        }
    }

    /// Stops waiting for a rebuild of the rollout that cannot finish. A new snapshot is not used then.
    /// That of the pruned input is, because it has reproduced a summary before it was committed.
    pub fn skip_rollout_rebuild(&mut self) {
        match self.get_rollout_write_goal() {
            Some(_) => self.replay_retained_log(),
            None => self.start_candidate(self.input_snapshot),
        }
    }

    /// Starts the candidate that waits for a snapshot from `snapshot`, or else from epoch 0.
    pub fn start_candidate(&mut self, snapshot: Option<InputSnapshot>) {
        if self.get_rollout_snapshot_epoch().is_some() {
            let rollout = self.get_rollout_mut();
            rollout.phase = RolloutPhase::Placing(snapshot.map(|snapshot| SnapshotStart {
                snapshot,
                first_exact_epoch: rollout.first_exact_epoch,
            }));
        }
    }
}
