//! Finds the workers that answer an epoch, and has the cluster rebuild it if there are none.

mod automatic_erasure;
mod deletion_scan;
mod erasure;
mod rebuilds;
mod replay;
mod retention;
mod snapshot_reserve;
mod summary_retention;

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::HISTORY_EPOCHS;
use gyre_model::Epoch;
use gyre_node::{NodeHandle, Workers};
use gyre_protocol::control::{EncodedSummary, RECENT_EPOCH_COUNT, RebuildGoal};

pub(crate) use self::replay::{ReplayPolicy, SequentialReader};
use self::retention::PruneState;
use crate::calls::CallRouter;
use crate::job_catalog::JobCatalog;
use crate::settings::wait_for_view;
use crate::{ApiError, EpochTracker};

/// One node's access to all retained epochs.
pub(crate) struct HistoryAccess {
    node: NodeHandle,
    epochs: EpochTracker,
    jobs: Arc<JobCatalog>,
    prune_state: PruneState,
}

impl HistoryAccess {
    /// Spawns the task that replaces pruned input with snapshots.
    pub fn start(
        node: NodeHandle,
        epochs: EpochTracker,
        jobs: Arc<JobCatalog>,
        calls: &CallRouter,
    ) -> Arc<Self> {
        let history = Arc::new(Self {
            node,
            epochs,
            jobs,
            prune_state: PruneState::default(),
        });
        tokio::spawn(Arc::clone(&history).update_snapshot_reserve());
        history.start_pruner(calls);
        history.serve_erasure_requests(calls);
        history
    }

    /// Returns the live workers if the epoch of `summary` is recent, and otherwise its replica.
    pub async fn select_source(&self, summary: &EncodedSummary) -> Result<Workers, ApiError> {
        self.select_lasting_source(summary, Duration::ZERO).await
    }

    /// Returns how much longer the workers answer for the epoch of `summary`, or `None` if they
    /// still do and no timer seals epochs.
    pub fn get_retention_time(&self, summary: &EncodedSummary) -> Option<Duration> {
        let last_epoch = self.node.watch_complete().borrow().unwrap_or(0);
        let age = last_epoch.saturating_sub(summary.epoch);
        if age > RECENT_EPOCH_COUNT {
            return Some(Duration::ZERO);
        }
        let cluster_settings = self.node.get_cluster_settings().unwrap_or_default();
        let interval = cluster_settings.get_epoch_interval();
        let max_age =
            HISTORY_EPOCHS.saturating_sub(self.node.settings().max_epochs_in_flight as Epoch);
        (!interval.is_zero()).then(|| interval * (max_age + 1).saturating_sub(age) as u32)
    }

    /// Like [`Self::select_source`] for a read that takes `duration`, which needs a replica if the
    /// workers would drop the epoch meanwhile.
    pub async fn select_lasting_source(
        &self,
        summary: &EncodedSummary,
        duration: Duration,
    ) -> Result<Workers, ApiError> {
        if (self.get_retention_time(summary)).is_none_or(|time| duration < time) {
            return self.select_workers(summary).await;
        }
        self.get_replica(summary).await
    }

    /// Returns the running workers that have computed the epoch of `summary`, however long ago, or
    /// else its replica.
    pub async fn select_workers(&self, summary: &EncodedSummary) -> Result<Workers, ApiError> {
        match self.node.find_workers(summary.epoch).await? {
            Some(workers) => Ok(workers),
            None => self.get_replica(summary).await,
        }
    }

    /// Returns the replica of the epoch of `summary`, and requests a rebuild if there is none.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply until the replica is ready, and the rebuild's error if it failed.
    pub async fn get_replica(&self, summary: &EncodedSummary) -> Result<Workers, ApiError> {
        let first_epoch = summary.epoch;
        let complete_epoch = self.node.watch_complete().borrow().unwrap_or(0);
        let view = wait_for_view(&self.node, 0).await?;
        // A job that runs its window epoch by epoch adds the following ones at little cost.
        let version = view.find_job_version(first_epoch);
        let is_built_in =
            self.jobs.is_built_in(&view, version) || view.is_rebuilt_base_only(version);
        let mut last_epoch = match is_built_in {
            true => first_epoch,
            false => complete_epoch.clamp(first_epoch, first_epoch + RECENT_EPOCH_COUNT),
        };
        if let Some(job) = (view.deployments.job_versions).get(version) {
            last_epoch = last_epoch.min(job.first_epoch - 1);
        }
        let goal = RebuildGoal::Replica {
            first_epoch,
            last_epoch,
        };
        self.open_rebuild(goal, 0, first_epoch).await
    }
}
