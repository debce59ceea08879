//! The source for a reader that goes through consecutive epochs.

use std::sync::Arc;
use std::time::Instant;

use gyre_model::Epoch;

use super::protocol::{RebuildId, RebuildPlan, Request};
use super::{EpochSource, History, RECENT_EPOCH_COUNT, Replica};
use crate::ApiError;
use crate::calls::call_node;
use crate::settings::wait_for_view;

impl History {
    /// Returns the epoch before the complete `epoch`, unless another version of the job computed it.
    pub(crate) async fn find_previous_epoch(
        &self,
        epoch: Epoch,
    ) -> Result<Option<Epoch>, ApiError> {
        let epochs = &self.coordinator.environment.epochs;
        // A node knows the job version of an epoch once it has announced that epoch.
        if epochs
            .get_last_announced()
            .is_none_or(|last| last.epoch < epoch)
        {
            epochs.get_summary(epoch).await?;
        }
        let view = wait_for_view(&self.node, 0).await?;
        let has_same_job = |&it: &Epoch| view.find_job_version(it) == view.find_job_version(epoch);
        Ok(epoch.checked_sub(1).filter(has_same_job))
    }

    /// Returns what has the results and the changes of the complete `epoch`: the workers if it is
    /// recent, and otherwise a replay, which will also serve the following epochs.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply until the replay has reached `epoch`, and its error if it has failed.
    pub async fn select_sequential_source(&self, epoch: Epoch) -> Result<EpochSource, ApiError> {
        let epochs = &self.coordinator.environment.epochs;
        let first_epoch = (self.find_previous_epoch(epoch).await?)
            .filter(|&it| epochs.check_retained(it).is_ok())
            .unwrap_or(epoch);
        let last_epoch = self.node.watch_complete().borrow().unwrap_or(0);
        if last_epoch.saturating_sub(epoch) <= RECENT_EPOCH_COUNT
            && let Some(workers) = self.node.find_workers(epoch).await?
            && let Some(first_workers) = self.node.find_workers(first_epoch).await?
            && first_workers.generation() == workers.generation()
        {
            return Ok(EpochSource::Workers(workers));
        }

        self.coordinator.environment.jobs.check_available(epoch)?;
        let (view, mut rejected) = (wait_for_view(&self.node, 0).await?, Vec::new());
        loop {
            let plan = self.locate_replay(first_epoch, &rejected).await?;
            let request = Request::Advance(plan.id, first_epoch..=epoch);
            if view.find_job_version(plan.task.summary.epoch) == view.find_job_version(epoch)
                && call_node(&self.node, plan.hosts[0], &request).await?
            {
                return Ok(EpochSource::Replica(Replica::new(self.node.clone(), plan)));
            }
            rejected.push(plan.id);
        }
    }

    async fn locate_replay(
        &self,
        epoch: Epoch,
        rejected: &[RebuildId],
    ) -> Result<Arc<RebuildPlan>, ApiError> {
        if let Some(plan) = self.find_location(|it| it.replays(epoch) && !rejected.contains(&it.id))
        {
            return Ok(plan);
        }
        let summary = self
            .coordinator
            .environment
            .epochs
            .get_summary(epoch)
            .await?;
        let request = Request::LocateReplay(summary, rejected.to_vec());
        let plan: Arc<RebuildPlan> =
            call_node(&self.node, self.locate_coordinator()?, &request).await?;
        (self.locations.lock()).push((Instant::now(), Arc::clone(&plan)));
        Ok(plan)
    }
}
