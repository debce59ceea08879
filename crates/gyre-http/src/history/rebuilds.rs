//! Requests the cluster's rebuilds, and converts their state to replies.

use std::time::Duration;

use gyre_model::api::{ErrorCode, RebuildPhase, RebuildProgress};
use gyre_model::{Epoch, EventFormat};
use gyre_node::Workers;
use gyre_protocol::control::{
    AdminCommand, MAX_PENDING_REBUILDS, Rebuild, RebuildError, RebuildGoal, RebuildReport,
    RebuildStage,
};
use tokio::time::timeout;

use super::HistoryAccess;
use crate::ApiError;
use crate::settings::wait_for_view;

/// How long a request waits for the view with an outcome that the leader already knows.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(1);

impl From<RebuildError> for ApiError {
    fn from(error: RebuildError) -> Self {
        let code = match error {
            RebuildError::SummaryDiffers(_) | RebuildError::Permanent(_) => ErrorCode::Internal,
            RebuildError::InsufficientMemory(_) => ErrorCode::InsufficientMemory,
            RebuildError::Interrupted(_) => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}

impl HistoryAccess {
    /// Returns the rebuild numbered above `after_number` that serves `goal`, and queues it if there is
    /// none. The report of its workers comes with it while it runs.
    async fn request_rebuild(
        &self,
        goal: RebuildGoal,
        after_number: u64,
    ) -> Result<(Rebuild, Option<RebuildReport>), ApiError> {
        let mut view = wait_for_view(&self.node, 0).await?;
        if view.find_rebuild(goal, after_number).is_none() {
            if view.is_rebuild_queue_full() {
                let message = format!("{MAX_PENDING_REBUILDS} epochs already wait for a rebuild");
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            let command = AdminCommand::Rebuild { goal, after_number };
            view = wait_for_view(&self.node, self.node.administer(command).await?.version).await?;
        }
        let mut report = None;
        if let Some(rebuild) = view.find_rebuild(goal, after_number)
            && let (RebuildStage::Running, Some(attempt)) = (&rebuild.stage, &rebuild.attempt)
        {
            report = self.node.get_rebuild_report(attempt.generation).await?;
            if let None | Some(RebuildReport::Ready(_)) = report {
                let mut views = self.node.watch_view();
                let change = views.wait_for(|view| {
                    (view.iter()).any(|it| it.find_rebuild(goal, after_number) != Some(rebuild))
                });
                _ = timeout(OUTCOME_TIMEOUT, change).await;
                view = wait_for_view(&self.node, 0).await?;
            }
        }
        let rebuild = view.find_rebuild(goal, after_number).cloned();
        Ok((rebuild.ok_or_else(describe_dropped_rebuild)?, report))
    }

    /// Like [`Self::request_rebuild`], but returns the workers, or the reply to a query of `epoch`.
    pub(super) async fn open_rebuild(
        &self,
        goal: RebuildGoal,
        after_number: u64,
        epoch: Epoch,
    ) -> Result<Workers, ApiError> {
        // Every executable can rebuild the built-in results.
        if !matches!(self.jobs.get_event_format(), EventFormat::Social) {
            self.jobs.check_available(epoch)?;
        }
        let (rebuild, report) = self.request_rebuild(goal, after_number).await?;
        let view = self.jobs.get_view();
        let has_host = view
            .iterate_rebuild_hosts(view.find_job_version(epoch))
            .next()
            .is_some();
        let mut progress = RebuildProgress::new(epoch);
        match (rebuild.stage, report) {
            (RebuildStage::Ready, _) => {
                let workers =
                    (rebuild.attempt).and_then(|it| self.node.find_generation(it.generation));
                return workers.ok_or_else(describe_dropped_rebuild);
            }
            (RebuildStage::Queued | RebuildStage::Failed(RebuildError::Interrupted(_)), _)
                if !has_host =>
            {
                let message = format!("no node that is up runs the binary of epoch {epoch}");
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            // A later request queues it again.
            (RebuildStage::Failed(RebuildError::Interrupted(_)), _) => {}
            (RebuildStage::Failed(error), _) => return Err(error.into()),
            (RebuildStage::Running, report) => progress = describe_progress(epoch, report),
            _ => {}
        }
        Err(ApiError::from_progress(progress))
    }
}

/// Returns the progress of the running rebuild of `epoch`, whose workers have sent `report`.
fn describe_progress(epoch: Epoch, report: Option<RebuildReport>) -> RebuildProgress {
    let progress = RebuildProgress {
        phase: RebuildPhase::Computing,
        ..RebuildProgress::new(epoch)
    };
    let Some(RebuildReport::Running {
        is_computing,
        replayed_epoch,
        replayed_bytes,
        step_count,
        ..
    }) = report
    else {
        return progress;
    };
    RebuildProgress {
        phase: match is_computing && replayed_bytes > 0 {
            true => RebuildPhase::Computing,
            false => RebuildPhase::Reading,
        },
        replayed_epoch,
        replayed_bytes,
        step_count,
        ..progress
    }
}

fn describe_dropped_rebuild() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the rebuild has just been dropped")
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::ClusterView;

    use super::*;

    #[test]
    fn progress_changes_while_the_workers_compute_one_epoch() {
        let describe_steps = |(replayed_bytes, step_count)| {
            let report = RebuildReport::Running {
                is_computing: true,
                replayed_epoch: None,
                replayed_bytes,
                window_start: Some(0),
                step_count,
            };
            describe_progress(7, Some(report))
        };
        let [start, middle, end] = [(0, 1), (100, 101), (100, 102)].map(describe_steps);
        assert_eq!(
            [start.phase, end.phase],
            [RebuildPhase::Reading, RebuildPhase::Computing]
        );
        assert_ne!(middle, end);
    }

    #[test]
    fn full_rebuild_queue_on_the_leader_is_reported_as_overloaded() {
        let mut view = ClusterView::default();
        let error = (0..=MAX_PENDING_REBUILDS as Epoch).find_map(|epoch| {
            view.version += 1;
            (view.request_rebuild(RebuildGoal::Replay(epoch), 0, Some(epoch))).err()
        });
        assert_eq!(ApiError::from(error.unwrap()).code(), ErrorCode::Overloaded);
    }
}
