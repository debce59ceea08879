//! Deleting the summaries of pruned epochs from which no job resumes.
//!
//! The metadata leader [keeps](ClusterView::retain_window_summaries) them, because only the job's
//! executable has its window. Without a user's job, the [`Pruner`](gyre_control::pruner::Pruner) deletes them.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::{Epoch, EventFormat};
use gyre_protocol::control::{AdminCommand, ClusterView};
use tokio::time::sleep;

use super::HistoryAccess;
use crate::ApiError;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl HistoryAccess {
    /// Runs forever, and acts while this node is the pruner.
    pub(super) async fn prune_unused_summaries(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Ok(view) = self.get_pruner_view()
                && view.get_first_summary_epoch() < view.get_first_stored_epoch()
                && view.iterate_stored_user_jobs().next().is_some()
                && let Err(error) = self.request_summary_pruning(&view).await
            {
                tracing::debug!(%error, "cannot delete the summaries of pruned epochs yet");
            }
        }
    }

    async fn request_summary_pruning(&self, view: &ClusterView) -> Result<(), ApiError> {
        let window_epochs = self.find_longest_rank_window(view).await?;
        let before_epoch = view.get_first_stored_epoch().saturating_sub(window_epochs);
        if before_epoch > view.get_first_summary_epoch() {
            let command = AdminCommand::PruneSummaries {
                before_epoch,
                last_job_version: view.deployments.job_versions.len(),
            };
            self.node.administer(command).await?;
        }
        Ok(())
    }

    /// Returns the longest window of an extension with snapshots, or 0. Only such a job takes its
    /// `units_per_seed` from the summary before its window. Returns `Epoch::MAX` if a window is
    /// unknown, because no member has its binary.
    async fn find_longest_rank_window(&self, view: &ClusterView) -> Result<Epoch, ApiError> {
        let mut max_window_epochs = 0;
        if matches!(self.jobs.get_event_format(), EventFormat::Social) {
            for version in Vec::from_iter(view.iterate_stored_user_jobs()) {
                match self.find_version_window(view, version).await? {
                    None => return Ok(Epoch::MAX),
                    // This version has no snapshots.
                    Some(Epoch::MAX) => {}
                    Some(window_epochs) => max_window_epochs = max_window_epochs.max(window_epochs),
                }
            }
        }
        Ok(max_window_epochs)
    }
}
