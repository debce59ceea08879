//! Which epochs are retained, and how much of the input log they need.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    ClusterView, ControlError, DeletionEpochs, DeploymentRole, count_epochs, get_window_start,
};
use crate::{ClusterId, Epoch};

/// The most epochs by which a stored summary follows a different one that it needs. Pruning keeps that one.
pub const MAX_DELTA_BASE_AGE: Epoch = 128;

/// The most epochs that can be pinned at once.
pub const MAX_PIN_COUNT: usize = 16;

/// The bits of [`InputSnapshot::id`] that name the job version that has written the snapshot.
const JOB_VERSION_MASK: u64 = 0xffff;

/// The location of a compacted copy of the input before `next_epoch`.
///
/// Its parts are batches in any partitions of the input log; see
/// [`BatchKind::SnapshotPart`](crate::input::BatchKind::SnapshotPart).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InputSnapshot {
    /// The first epoch that the snapshot does not cover. The log deletes the earlier ones.
    pub next_epoch: Epoch,
    /// A [hash](Self::derive_id) that distinguishes the parts from those of other snapshots.
    pub id: u64,
    /// The epoch that holds the first part.
    pub first_part_epoch: Epoch,
    /// The epoch that holds the last part.
    pub last_part_epoch: Epoch,
    /// The number of parts.
    pub part_count: u32,
    /// The total size of the parts.
    pub byte_count: u64,
    /// The deletions of accounts in the input that it replaces, besides that of the previous snapshot.
    pub deletion_epochs: Option<DeletionEpochs>,
}

impl InputSnapshot {
    /// Returns the `id` that every worker gives to a snapshot. Equal `writer_hash`es yield equal parts.
    ///
    /// A restored cluster repeats the snapshots of the original, whose parts are in its log.
    /// The low bits hold the `job_version` whose rule selects the events.
    pub fn derive_id(
        cluster_id: ClusterId,
        writer_hash: u64,
        next_epoch: Epoch,
        job_version: usize,
    ) -> u64 {
        let fields = [cluster_id.0, writer_hash, next_epoch].map(u64::to_le_bytes);
        xxh3_64(fields.as_flattened()) & !JOB_VERSION_MASK | job_version as u64 & JOB_VERSION_MASK
    }

    /// Combines two disjoint sets of parts of one snapshot.
    #[must_use]
    pub fn merge_parts(self, other: Self) -> Self {
        let deletion_epochs =
            DeletionEpochs::merge_ranges([self.deletion_epochs, other.deletion_epochs]);
        let parts = match (self.part_count, other.part_count) {
            (0, _) => other,
            (_, 0) => self,
            _ => Self {
                first_part_epoch: self.first_part_epoch.min(other.first_part_epoch),
                last_part_epoch: self.last_part_epoch.max(other.last_part_epoch),
                part_count: self.part_count + other.part_count,
                byte_count: self.byte_count + other.byte_count,
                ..self
            },
        };
        Self {
            deletion_epochs,
            ..parts
        }
    }

    /// Returns sealed epochs that the log retains, and that hold all parts.
    pub fn get_part_epochs(&self) -> RangeInclusive<Epoch> {
        match self.part_count {
            0 => self.next_epoch..=self.next_epoch,
            _ => self.first_part_epoch..=self.last_part_epoch,
        }
    }
}

/// Where the workers of a pruned cluster start if they have no checkpoint.
///
/// It determines their batches, so it does not change until a checkpoint is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SnapshotStart {
    /// The input of their first epoch.
    pub snapshot: InputSnapshot,
    /// The epoch from which their results are exact. The workers refuse queries of earlier epochs.
    pub first_exact_epoch: Epoch,
}

impl ClusterView {
    /// Returns where a worker starts, unless that is the committed checkpoint or epoch 0.
    pub fn get_snapshot_start(&self) -> Option<SnapshotStart> {
        if self.committed_checkpoint.is_some() {
            return None;
        }
        if self.get_role() == DeploymentRole::Candidate {
            return self.deployments.current.as_ref()?.start;
        }
        Some(SnapshotStart {
            snapshot: self.input_snapshot?,
            first_exact_epoch: self.get_first_exact_epoch(),
        })
    }

    /// Returns the epoch at which a starting worker's job [resumes](gyre_dataflow::Job::resume_from_snapshot),
    /// unless it computes every epoch exactly.
    pub fn get_resume_epoch(&self) -> Option<Epoch> {
        (self.get_snapshot_start().map(|it| it.first_exact_epoch))
            .or((self.get_last_coalesced_epoch()).filter(|&it| self.checkpoint_epoch() < Some(it)))
    }

    /// Returns whether other workers have computed earlier epochs: those before a deployment, a lost
    /// checkpoint or a restore from a backup.
    pub fn is_state_recomputed(&self) -> bool {
        self.generation > 0 || self.deployments.current.is_some()
    }

    /// Returns the first epoch that the workers must compute exactly. It is complete unless it is 0.
    /// The earlier ones are pruned, or are left to rebuilds.
    pub fn get_first_exact_epoch(&self) -> Epoch {
        let first_epoch = (self.deployments.current.as_ref()).map_or(0, |it| it.first_exact_epoch);
        first_epoch.max(self.get_first_stored_epoch())
    }

    /// Fails if a command has changed this view into `next` in a way that moves the start of workers
    /// without a checkpoint.
    pub fn check_snapshot_start(&self, next: &Self) -> Result<(), ControlError> {
        let start = self.get_snapshot_start();
        // The first summary bounds `find_resumed_epoch`, even before `first_exact_epoch`.
        let are_summaries_pruned = next.get_first_summary_epoch() != self.get_first_summary_epoch();
        if start != next.get_snapshot_start() || start.is_some() && are_summaries_pruned {
            let message = "the workers are recomputing their state from the retained history, so \
                           nothing was pruned; retry once the status has a checkpoint_epoch";
            return Err(ControlError::Postponed(message.to_owned()));
        }
        if let Some(rollout) = self.get_pending_rollout()
            && let resumed_epoch =
                self.find_resumed_epoch(rollout.first_exact_epoch, rollout.request.get_window())
            && (next.input_snapshot != self.input_snapshot
                || next.get_first_stored_epoch() > rollout.first_exact_epoch
                || next.get_first_summary_epoch() > resumed_epoch)
            && (rollout.is_coalescing
                || self.project_other().is_none_or(|it| {
                    it.committed_checkpoint.is_none() || it.get_resume_epoch().is_some()
                }))
        {
            let message = "a deployment is loading the retained history, so nothing was pruned; \
                           retry once it is active";
            return Err(ControlError::Postponed(message.to_owned()));
        }
        Ok(())
    }

    /// Returns the first epoch whose input a rebuild or a restored worker may read. Without a
    /// committed checkpoint, nothing further may be deleted.
    pub fn get_first_required_input_epoch(&self) -> Epoch {
        let other_epoch = self.get_other_computation().map_or(Epoch::MAX, |other| {
            let checkpoint_epoch = other.committed_checkpoint.as_ref().map(|it| it.epoch);
            other.replay_epoch.unwrap_or(count_epochs(checkpoint_epoch))
        });
        (self.get_first_log_epoch().min(other_epoch)).min(count_epochs(self.get_released_epoch()))
    }

    /// Returns the first epoch that lies in the window of a stored epoch of a deployed job version.
    /// No snapshot may cover it. A version without snapshots does not count if an accepted build may
    /// have enabled them, because the pruner reads that window from the executable.
    pub fn get_first_window_epoch(&self) -> Epoch {
        let epoch = self.get_first_stored_epoch();
        let versions = (1..).zip(&self.deployments.job_versions);
        let window_epochs = (versions.skip(self.find_job_version(epoch).saturating_sub(1)))
            .filter(|&(version, job)| {
                job.window_epochs < Epoch::MAX || !self.may_have_other_build(version)
            })
            .map(|(_, job)| job.window_epochs)
            .max();
        get_window_start(epoch, window_epochs.unwrap_or(1))
    }

    /// Returns whether job `version` is of the active binary, and that is a user's. `--accept-build`
    /// or a restore can bring a build whose snapshot declaration differs from the stored `window_epochs`.
    pub fn may_have_other_build(&self, version: usize) -> bool {
        self.deployments.get_binary_index(version) == self.get_active_binary_index()
            && !self.list_job_builds(version).is_empty()
    }

    /// Returns the first epoch whose summary the metadata log and a backup keep.
    pub fn get_first_summary_epoch(&self) -> Epoch {
        (self.deployments.first_summary_epoch).unwrap_or(self.get_first_stored_epoch())
    }

    /// Keeps the summaries from `epoch` on, besides those of the stored epochs.
    pub fn set_first_summary_epoch(&mut self, epoch: Epoch) {
        let epoch = Some(epoch).filter(|&it| it < self.get_first_stored_epoch());
        if self.deployments.first_summary_epoch != epoch {
            Arc::make_mut(&mut self.deployments).first_summary_epoch = epoch;
        }
    }

    /// Keeps those summaries of the `previous` view from which a user's job may resume, or with which the
    /// next snapshot may be compared, until [`Self::prune_summaries`]. A window can start at any epoch of
    /// the input log, and both need the summary of the epoch before.
    pub fn retain_window_summaries(&mut self, previous: &Self) {
        let is_pruned = self.get_first_stored_epoch() > previous.get_first_stored_epoch()
            || self.get_first_log_epoch() > previous.get_first_log_epoch();
        if is_pruned {
            let epoch = self.get_first_log_epoch().saturating_sub(1);
            self.set_first_summary_epoch(epoch.max(previous.get_first_summary_epoch()));
        }
    }

    /// Returns whether the summaries of pruned epochs only speed up the check of a snapshot.
    pub fn are_pruned_summaries_optional(&self) -> bool {
        // Until the builds are known, the first job of a restored cluster looks like the built-in one.
        self.iterate_stored_user_jobs().next().is_none()
            && self.settings.as_ref().is_none_or(|it| it.has_job_builds())
    }

    /// Returns the last epoch that `snapshot` covers, if its summary is stored and is of the active binary.
    pub fn find_covered_epoch(&self, snapshot: &InputSnapshot) -> Option<Epoch> {
        let epoch = snapshot.next_epoch.checked_sub(1)?;
        let binary_index = (self.deployments).get_binary_index(self.find_job_version(epoch));
        (epoch >= self.get_first_summary_epoch() && binary_index == self.get_active_binary_index())
            .then_some(epoch)
    }

    /// Iterates over the versions of a user's job that have stored epochs, are active or are being deployed.
    pub fn iterate_stored_user_jobs(&self) -> impl Iterator<Item = usize> {
        let first_version = (self.find_job_version(self.get_first_stored_epoch()))
            .min(self.get_current_job_version());
        (first_version..=self.deployments.job_versions.len())
            .filter(|&version| !self.list_job_builds(version).is_empty())
    }

    /// Applies [`AdminCommand::PruneSummaries`](super::AdminCommand::PruneSummaries).
    pub fn prune_summaries(&mut self, before_epoch: Epoch, last_job_version: usize) {
        if last_job_version == self.deployments.job_versions.len() {
            self.set_first_summary_epoch(before_epoch.max(self.get_first_summary_epoch()));
        }
    }

    /// Returns the first epoch that clients can query: `oldest_epoch`, or an earlier pin.
    pub fn get_first_stored_epoch(&self) -> Epoch {
        let first_pin = self.pins.first().copied();
        self.oldest_epoch.min(first_pin.unwrap_or(Epoch::MAX))
    }

    /// Returns the first epoch that the input log must keep for rebuilds.
    pub fn get_first_log_epoch(&self) -> Epoch {
        self.input_snapshot
            .map_or(0, |snapshot| snapshot.next_epoch)
    }

    /// Returns [`ControlError::Pruned`] if `epoch` is before `oldest_epoch` and is not pinned.
    pub fn check_retained(&self, epoch: Epoch) -> Result<(), ControlError> {
        if epoch < self.oldest_epoch && !self.pins.contains(&epoch) {
            return Err(ControlError::Pruned {
                epoch,
                oldest_epoch: self.oldest_epoch,
            });
        }
        Ok(())
    }

    /// Exempts `epoch` from pruning.
    pub fn add_pin(&mut self, epoch: Epoch) -> Result<(), ControlError> {
        self.check_retained(epoch)?;
        if self.pins.len() >= MAX_PIN_COUNT && !self.pins.contains(&epoch) {
            return Err(ControlError::Invalid(format!(
                "at most {MAX_PIN_COUNT} epochs can be pinned; delete a pin first"
            )));
        }
        self.pins.insert(epoch);
        Ok(())
    }

    /// Returns whether the workers' version of the job has written `snapshot`. Another one may keep
    /// other events.
    pub fn is_snapshot_of_current_job(&self, snapshot: &InputSnapshot) -> bool {
        (snapshot.id ^ self.get_current_job_version() as u64) & JOB_VERSION_MASK == 0
    }

    /// Returns whether a deployment of another version of the job is in progress.
    pub fn is_job_change_pending(&self) -> bool {
        self.deployments.job_versions.len() > self.get_current_job_version()
    }

    /// Fails with the reason if a deployment since the writing of `snapshot` has made it insufficient.
    pub fn check_snapshot_job(&self, snapshot: &InputSnapshot) -> Result<(), String> {
        let message = if snapshot.next_epoch > self.get_first_window_epoch() {
            "a deployment has extended the job's window beyond the snapshot"
        } else if !self.is_snapshot_of_current_job(snapshot) {
            "a former version of the job has written the snapshot"
        } else if self.is_job_change_pending() {
            "another version of the job is being deployed, and may need events that the snapshot lacks"
        } else {
            return Ok(());
        };
        Err(message.to_owned())
    }

    /// Replaces the snapshot, unless the current one covers at least as many epochs.
    pub fn commit_snapshot(&mut self, snapshot: InputSnapshot) -> Result<(), ControlError> {
        let (next_epoch, first_stored_epoch) = (snapshot.next_epoch, self.get_first_stored_epoch());
        if next_epoch > first_stored_epoch {
            return Err(ControlError::Invalid(format!(
                "the snapshot's next_epoch {next_epoch} exceeds the retained epoch {first_stored_epoch}"
            )));
        }
        if next_epoch > self.get_first_log_epoch() {
            self.check_snapshot_job(&snapshot)
                .map_err(ControlError::Postponed)?;
            self.input_snapshot = Some(snapshot);
            self.record_deletions(snapshot.deletion_epochs);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::{CommittedCheckpoint, Deployment, JobVersion, JobWindow};

    #[test]
    fn snapshots_of_the_same_generation_differ_in_a_restored_cluster() {
        let [original_id, restored_id] =
            [1, 2].map(|cluster_id| InputSnapshot::derive_id(ClusterId(cluster_id), 6, 3, 0));
        assert_ne!(original_id, restored_id);
    }

    #[test]
    fn snapshot_is_committed_only_while_its_job_version_is_the_newest() {
        for binary_index in [0, 1] {
            assert_only_newest_snapshot_is_committed(binary_index);
        }
    }

    fn assert_only_newest_snapshot_is_committed(binary_index: usize) {
        let create_snapshot = |job_version| InputSnapshot {
            next_epoch: 5,
            id: InputSnapshot::derive_id(ClusterId(1), 6, 5, job_version),
            ..InputSnapshot::default()
        };
        let mut view = ClusterView {
            oldest_epoch: 10,
            ..ClusterView::default()
        };
        Arc::make_mut(&mut view.deployments)
            .job_versions
            .push(JobVersion {
                state_reset: None,
                first_epoch: Epoch::MAX,
                job_file: String::new(),
                identity: Vec::new(),
                binary_index,
                window_epochs: 1,
            });
        assert!(view.commit_snapshot(create_snapshot(0)).is_err());
        Arc::make_mut(&mut view.deployments).current = Some(Deployment {
            layout: gyre_dataflow::Grid::for_worker_count(1).into(),
            copy_count: 1,
            job_version: 1,
            home_nodes: Vec::new(),
            start: None,
            first_exact_epoch: 10,
        });
        assert!(view.commit_snapshot(create_snapshot(0)).is_err());
        view.commit_snapshot(create_snapshot(1)).unwrap();
    }

    #[test]
    fn prune_is_postponed_while_it_would_move_the_resumed_epoch_of_a_recomputation() {
        let mut view = ClusterView {
            oldest_epoch: 25,
            input_snapshot: Some(InputSnapshot::default()),
            ..ClusterView::default()
        };
        Arc::make_mut(&mut view.deployments).current = Some(Deployment {
            layout: gyre_dataflow::Grid::for_worker_count(1).into(),
            copy_count: 1,
            job_version: 0,
            home_nodes: Vec::new(),
            start: None,
            first_exact_epoch: 60,
        });
        let check_prune = |view: &ClusterView| {
            view.check_snapshot_start(&ClusterView {
                oldest_epoch: 58,
                ..view.clone()
            })
        };
        let window = JobWindow {
            epoch_count: 20,
            can_coalesce: false,
        };
        assert_eq!(view.plan_replay(window).resumed_epoch, Some(40));
        let result = check_prune(&view);
        assert!(
            matches!(result, Err(ControlError::Postponed(_))),
            "{result:?}"
        );
        view.committed_checkpoint = Some(CommittedCheckpoint {
            epoch: 60,
            holders: Vec::new(),
        });
        check_prune(&view).unwrap();
    }

    #[test]
    fn snapshot_never_covers_a_retained_epoch() {
        let create_snapshot = |next_epoch| InputSnapshot {
            next_epoch,
            ..InputSnapshot::default()
        };
        let mut view = ClusterView::default();
        view.add_pin(5).unwrap();
        view.oldest_epoch = 10;
        assert!(view.add_pin(6).is_err());
        assert!(view.commit_snapshot(create_snapshot(6)).is_err());
        view.commit_snapshot(create_snapshot(5)).unwrap();
        view.commit_snapshot(create_snapshot(3)).unwrap();
        assert_eq!(view.get_first_log_epoch(), 5);
    }
}
