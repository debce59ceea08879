//! The steps by which one deployment replaces another, as changes of the view.
//!
//! ```text
//! Snapshotting ─► Placing ─► CatchingUp ─► Active
//!       └────────────┴───────────┴───────► Aborted
//! ```
//!
//! Each step is one committed view, so any metadata leader can take the next.
//!
//! A candidate that can coalesce epochs catches up in up to two **passes**. In each, it applies the
//! lasting events through `first_exact_epoch` in bulk, and checkpoints that epoch. It stops after the
//! first, so that the controller can raise that epoch for the second. It then runs every further epoch.

use std::collections::BTreeSet;
use std::sync::Arc;

use gyre_dataflow::{HISTORY_EPOCHS, WorkerLayout};
use serde::{Deserialize, Serialize};

use super::{
    AbortCause, AbortReason, ClusterView, Computation, ControlError, DeploymentRole, JobVersion,
    JobWindow, RebuildGoal, RequiredHistory, SnapshotStart, get_window_start,
};
use crate::{Epoch, NodeId};

/// A shorter stretch of the log is replayed instead of being replaced by a snapshot.
const MIN_SNAPSHOT_EPOCHS: Epoch = 100;

/// The same for a candidate that coalesces, in windows and at most. It only reads those epochs, and
/// applies them together with its window. That takes less time than to compact and write the graph.
const MIN_SNAPSHOT_WINDOWS: Epoch = 4;
const MAX_REPLAYED_EPOCHS: Epoch = 12_000;

/// Fewer epochs are computed one by one, because a pass also costs a checkpoint and a restore.
const MIN_PASS_EPOCHS: Epoch = 100;

/// Each worker has a thread, and buffers for every other.
const MAX_WORKERS_PER_NODE: usize = 256;

/// What an operator asks the cluster to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeploymentRequest {
    /// Counts the requests from 1, so that a delayed duplicate cannot undo a later one.
    pub number: u64,
    /// The worker groups, which must suit the job.
    pub layout: WorkerLayout,
    /// The number of instances of each worker: 1 or 2.
    pub copy_count: usize,
    /// The number of nodes that run them, if the cluster has as many.
    pub node_count: usize,
    /// The new version of the job, if its results may change.
    pub job: Option<NewJob>,
    /// The number of epochs up to a result whose input no snapshot can replace. It is
    /// [`Epoch::MAX`] for a job without snapshots.
    pub window_epochs: Epoch,
    /// Whether the job has [filters](gyre_dataflow::SnapshotRule::filters).
    pub can_coalesce: bool,
}

/// A version of the job that an operator asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewJob {
    /// See [`JobVersion::job_file`].
    pub job_file: String,
    /// See [`JobVersion::identity`].
    pub identity: Vec<(String, String)>,
    /// One of the builds that can run it, or `None` for the built-in job.
    pub build: Option<String>,
    /// The `window_epochs` of the active version, if that has the same binary and so checks the
    /// candidate's snapshot. The snapshot must not cover that window either.
    #[serde(default)]
    pub former_window_epochs: Option<Epoch>,
    /// Set if the version cannot resume from the summaries of its predecessor.
    #[serde(default)]
    pub state_reset: Option<Box<super::StateReset>>,
}

/// One attempt to replace the active deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollout {
    /// What replaces it.
    pub request: DeploymentRequest,
    /// How far the attempt has got.
    pub phase: RolloutPhase,
    /// The epoch from which the candidate's results must be exact.
    pub first_exact_epoch: Epoch,
    /// Whether the candidate is in its first pass, and so stops at `first_exact_epoch`.
    pub is_coalescing: bool,
    /// The number of epochs in the second pass, if one has started.
    pub pass_epoch_count: Option<Epoch>,
    /// The candidate, or after the takeover its predecessor, as long as that runs.
    pub other: Option<Computation>,
    /// The candidate's workers, each with a node that has failed under it.
    pub failed_hosts: BTreeSet<(usize, NodeId)>,
    /// Whether release 0.4.0 has started it for an erasure. It continues like any other.
    #[serde(default, skip_serializing_if = "crate::tagged::is_default")]
    pub is_automatic: bool,
}

/// The state of a [`Rollout`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum RolloutPhase {
    /// It waits for a [rebuild](super::Rebuild) that writes or checks a snapshot.
    Snapshotting {
        /// The first epoch that the snapshot must not cover. If the log starts there, the snapshot of
        /// the pruned input is only checked.
        next_epoch: Epoch,
    },
    /// The controller is about to place the candidate, which starts here or from epoch 0.
    Placing(Option<SnapshotStart>),
    /// The candidate runs beside the active deployment.
    CatchingUp,
    /// The candidate has taken over.
    Active {
        /// The first epoch that was incomplete at that moment.
        first_epoch: Epoch,
    },
    /// Nothing was replaced, for this reason.
    Aborted(AbortReason),
}

impl DeploymentRequest {
    pub(super) fn get_window(&self) -> JobWindow {
        JobWindow {
            epoch_count: self.window_epochs,
            can_coalesce: self.can_coalesce,
        }
    }

    /// Returns the last epoch that can be the candidate's first exact one at `complete_epoch`.
    /// With the same job, the candidate takes over the queries of the recent epochs too.
    fn get_max_first_exact_epoch(&self, complete_epoch: Option<Epoch>) -> Epoch {
        let history_epochs = if self.job.is_some() {
            0
        } else {
            HISTORY_EPOCHS
        };
        complete_epoch.unwrap_or(0).saturating_sub(history_epochs)
    }

    /// Returns the number of epochs before the window from which a snapshot saves time.
    fn get_min_snapshot_epochs(&self) -> Epoch {
        match self.can_coalesce {
            true => (self.window_epochs.saturating_mul(MIN_SNAPSHOT_WINDOWS))
                .clamp(MIN_SNAPSHOT_EPOCHS, MAX_REPLAYED_EPOCHS),
            false => MIN_SNAPSHOT_EPOCHS,
        }
    }
}

impl Rollout {
    /// Starts the first pass, if the job allows it, and ends it as late as `complete_epoch` allows.
    pub fn start_first_pass(&mut self, complete_epoch: Option<Epoch>) {
        if self.request.can_coalesce {
            let epoch = self.request.get_max_first_exact_epoch(complete_epoch);
            self.first_exact_epoch = self.first_exact_epoch.max(epoch);
            self.is_coalescing = self.first_exact_epoch > 0;
        }
    }

    /// Ends the first pass once its checkpoint is committed, and starts the second if that saves time.
    ///
    /// A third would leave about the backlog that it removes, because a pass recomputes most of rank.
    pub fn finish_first_pass(&mut self, complete_epoch: Option<Epoch>) {
        let Some(candidate) = self.other.as_mut().filter(|_| self.is_coalescing) else {
            return;
        };
        let checkpoint_epoch = candidate.committed_checkpoint.as_ref().map(|it| it.epoch);
        if checkpoint_epoch < Some(self.first_exact_epoch) {
            return;
        }
        let epoch = self.request.get_max_first_exact_epoch(complete_epoch);
        let epoch_count = epoch.saturating_sub(self.first_exact_epoch);
        self.is_coalescing = false;
        if epoch_count >= MIN_PASS_EPOCHS {
            tracing::info!(epoch_count, "the new deployment coalesces further epochs");
            (self.first_exact_epoch, self.pass_epoch_count) = (epoch, Some(epoch_count));
            let deployment = candidate.deployment.as_mut();
            deployment
                .expect("a candidate is deployed")
                .first_exact_epoch = epoch;
        }
    }

    /// Returns whether the attempt has neither taken over nor been aborted.
    pub fn is_pending(&self) -> bool {
        !matches!(
            self.phase,
            RolloutPhase::Active { .. } | RolloutPhase::Aborted(_)
        )
    }
}

impl ClusterView {
    /// Returns whether the cluster's settings have a timer that seals epochs.
    pub fn has_seal_timer(&self) -> bool {
        (self.settings.as_ref()).is_some_and(|it| !it.get_epoch_interval().is_zero())
    }

    /// Returns the rollout that is in progress.
    pub fn get_pending_rollout(&self) -> Option<&Rollout> {
        self.deployments
            .rollout
            .as_ref()
            .filter(|it| it.is_pending())
    }

    /// Returns the epoch at which the workers stop, if this view describes a candidate in its first pass.
    pub fn get_stop_epoch(&self) -> Option<Epoch> {
        (self.get_pending_rollout().filter(|it| it.is_coalescing))
            .and(self.get_last_coalesced_epoch())
    }

    /// Returns the last epoch of the latest pass, if this view describes a candidate that has one.
    pub(super) fn get_last_coalesced_epoch(&self) -> Option<Epoch> {
        (self.get_pending_rollout())
            .filter(|it| it.is_coalescing || it.pass_epoch_count.is_some())
            .filter(|_| self.get_role() == DeploymentRole::Candidate)
            .map(|it| it.first_exact_epoch)
    }

    /// Returns the most recent rollout, which must exist.
    pub fn get_rollout_mut(&mut self) -> &mut Rollout {
        let rollout = Arc::make_mut(&mut self.deployments).rollout.as_mut();
        rollout.expect("a deployment has been requested")
    }

    /// Starts the rollout of `request`, unless it is a retry.
    pub fn start_rollout(
        &mut self,
        request: &DeploymentRequest,
        required_history: RequiredHistory,
        complete_epoch: Option<Epoch>,
    ) -> Result<(), ControlError> {
        self.check_deployment_number(request.number)?;
        match &self.deployments.rollout {
            Some(rollout) if rollout.request == *request => return Ok(()),
            Some(rollout) if rollout.request.number == request.number => {
                let message = format!(
                    "another deployment has the number {}; deploy again",
                    request.number
                );
                return Err(ControlError::Invalid(message));
            }
            _ => {}
        }
        let mut first_exact_epoch =
            (request.get_max_first_exact_epoch(complete_epoch)).max(self.get_first_exact_epoch());
        if request.job.is_none() {
            first_exact_epoch =
                first_exact_epoch.max(self.find_first_resumable_epoch(complete_epoch)?);
        }
        let next_epoch = get_window_start(first_exact_epoch, request.window_epochs);
        self.check_request(request, next_epoch)
            .map_err(ControlError::Invalid)?;
        required_history.check_available(self)?;

        // Another version of the job may have written the snapshot of an earlier rollout, and an earlier
        // verification has compared another epoch.
        self.rebuilds.retain(|_, rebuild| match rebuild.goal {
            RebuildGoal::WriteSnapshot { is_for_rollout, .. } => !is_for_rollout,
            RebuildGoal::VerifySnapshot(_) => request.job.is_none(),
            RebuildGoal::Replica { .. } | RebuildGoal::Replay(_) => true,
        });
        let former_window_epochs = request
            .job
            .as_ref()
            .and_then(|job| job.former_window_epochs);
        let next_epoch = get_window_start(first_exact_epoch, former_window_epochs.unwrap_or(0))
            .clamp(self.get_first_log_epoch(), next_epoch);
        // The parts of a snapshot can be read only after the next seal.
        let has_timer = self.has_seal_timer();
        let version = request.job.as_ref().map(|job| JobVersion {
            first_epoch: Epoch::MAX,
            job_file: job.job_file.clone(),
            identity: job.identity.clone(),
            binary_index: self.add_binary(job.build.as_deref()),
            window_epochs: request.window_epochs,
            state_reset: job.state_reset.as_deref().cloned(),
        });
        let deployments = Arc::make_mut(&mut self.deployments);
        deployments.job_versions.extend(version);
        deployments.rollout = Some(Rollout {
            request: request.clone(),
            phase: RolloutPhase::Snapshotting { next_epoch },
            first_exact_epoch,
            is_coalescing: false,
            pass_epoch_count: None,
            other: None,
            failed_hosts: BTreeSet::new(),
            is_automatic: false,
        });
        let first_log_epoch = self.get_first_log_epoch();
        let is_checked = self.get_rollout_check_epoch().is_some();
        let is_trusted = !self.is_user_job_pending() || required_history == RequiredHistory::None;
        if !has_timer
            || next_epoch < first_log_epoch + request.get_min_snapshot_epochs()
            || !(is_checked || is_trusted)
        {
            self.replay_retained_log();
        }
        Ok(())
    }

    /// Fails unless `number` is that of the latest deployment, or of the successor of a finished one.
    pub fn check_deployment_number(&self, number: u64) -> Result<(), ControlError> {
        let last_number = (self.deployments.rollout.as_ref()).map_or(0, |it| it.request.number);
        let message = match self.get_pending_rollout() {
            _ if number == last_number && number > 0 => return Ok(()),
            None if number == last_number + 1 => return Ok(()),
            None => format!(
                "the next deployment has the number {}, got {number}",
                last_number + 1
            ),
            Some(_) => format!(
                "deployment {last_number} is in progress; wait for it, or run `gyre deploy --cancel`"
            ),
        };
        Err(ControlError::Invalid(message))
    }

    /// Fails unless the nodes suffice for `request`, and the log has its input from `first_input_epoch` on.
    fn check_request(
        &self,
        request: &DeploymentRequest,
        first_input_epoch: Epoch,
    ) -> Result<(), String> {
        let nodes = match &request.job {
            Some(job) => self.list_binary_nodes(job.build.as_deref()),
            None => self
                .iterate_job_nodes(self.get_current_job_version())
                .collect(),
        };
        let up_count = nodes.into_iter().filter(|&node| self.is_up(node)).count();
        let (first_log_epoch, copy_count) = (self.get_first_log_epoch(), request.copy_count);
        let instance_count = request.layout.worker_count() * copy_count;
        let node_count = up_count.min(request.node_count);
        if up_count < copy_count {
            Err(format!(
                "copy_count {copy_count} needs as many nodes that are up and run the job's binary, got {up_count}"
            ))
        } else if instance_count > node_count * MAX_WORKERS_PER_NODE {
            Err(format!(
                "{instance_count} workers on {node_count} nodes exceed {MAX_WORKERS_PER_NODE} per node; \
                 add nodes, or choose smaller groups"
            ))
        } else if first_input_epoch < first_log_epoch {
            Err(format!(
                "the job's window needs the input from epoch {first_input_epoch} on, but the log is pruned \
                 before epoch {first_log_epoch}; choose a shorter window, or stop pruning for a while"
            ))
        } else {
            Ok(())
        }
    }

    /// Aborts the rollout of the request with this `number`.
    pub fn cancel_rollout(&mut self, number: u64) -> Result<(), ControlError> {
        let rollout = (self.deployments.rollout.as_ref()).filter(|it| it.request.number == number);
        match rollout.map(|it| &it.phase) {
            None | Some(RolloutPhase::Active { .. }) => {
                let message =
                    format!("deployment {number} is not in progress; to undo one, deploy again");
                return Err(ControlError::Invalid(message));
            }
            Some(RolloutPhase::Aborted(_)) => {}
            Some(_) => self.abort_rollout(AbortCause::Canceled.with_message("it was canceled")),
        }
        Ok(())
    }

    /// Ends the pending rollout, and leaves the active deployment as it is.
    pub fn abort_rollout(&mut self, reason: AbortReason) {
        tracing::warn!("aborting the deployment: {reason}");
        let version = self.get_current_job_version();
        let deployments = Arc::make_mut(&mut self.deployments);
        deployments.job_versions.truncate(version);
        deployments.memory_baseline = None;
        self.remove_unused_binaries();
        (self.rebuilds).retain(|_, it| {
            it.attempt
                .as_ref()
                .is_none_or(|it| it.job_version <= version)
        });
        let rollout = self.get_rollout_mut();
        (rollout.phase, rollout.other) = (RolloutPhase::Aborted(reason), None);
    }

    /// Makes the candidate the active deployment from `first_epoch` on, and retires its predecessor.
    pub fn activate_candidate(&mut self, first_epoch: Epoch) {
        tracing::info!(first_epoch, "the new deployment takes over");
        if self.is_job_change_pending() {
            // The new version writes and verifies its own snapshots.
            (self.rebuilds).retain(|_, it| it.goal.get_first_epoch().is_some());
        }
        *self = self.project_other().expect("a candidate runs");
        self.host_failures = None;
        self.get_rollout_mut().phase = RolloutPhase::Active { first_epoch };
        let deployments = Arc::make_mut(&mut self.deployments);
        deployments.is_projection = false;
        deployments.memory_baseline = None;
        deployments.former_generations.clear();
        if let Some(version) = deployments.job_versions.last_mut() {
            version.first_epoch = version.first_epoch.min(first_epoch);
        }
    }
}
