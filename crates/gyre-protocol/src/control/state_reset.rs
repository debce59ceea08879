//! Versions of a job that cannot resume from the summaries of their predecessor.
//!
//! Through its **reset epoch**, such a version derives from the input alone what it would otherwise take
//! from a summary. The social job does that when `rank.scale` changes. Two rules keep all runs equal:
//!
//! 1. A candidate that resumes later raises the reset epoch, also in the version's job file.
//! 2. No summary describes the version's state between the reset epoch and the takeover. Workers that
//!    would resume there resume at the version's first epoch instead.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterView, ControlError, JobVersion};
use crate::Epoch;

/// The setting of a job file that holds a version's reset epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateReset {
    /// Its key, without the table. No earlier line of the file has that key.
    pub key: String,
    /// Its value.
    pub epoch: Epoch,
}

impl StateReset {
    fn format_line(&self) -> String {
        format!("\n{} = {}\n", self.key, self.epoch)
    }
}

impl JobVersion {
    /// Returns the epochs at which this version cannot resume, if there are any.
    pub(super) fn get_unresumable_epochs(&self) -> Option<Range<Epoch>> {
        Some(self.state_reset.as_ref()?.epoch + 1..self.first_epoch)
            .filter(|epochs| !epochs.is_empty())
    }
}

impl ClusterView {
    /// Raises the reset epoch of the pending version of the job to the epoch at which its candidate resumes.
    pub fn raise_reset_epoch(&mut self) {
        if let Some(rollout) = self.get_pending_rollout()
            && (rollout.request.job.as_ref()).is_some_and(|job| job.state_reset.is_some())
            && let Some(candidate) = self.project_other()
            && let Some(epoch) = candidate
                .plan_replay(rollout.request.get_window())
                .resumed_epoch
            && let Some(job) = Arc::make_mut(&mut self.deployments).job_versions.last_mut()
            && let Some(reset) = &mut job.state_reset
        {
            let former_line = reset.format_line();
            reset.epoch = reset.epoch.max(epoch);
            job.job_file = job.job_file.replacen(&former_line, &reset.format_line(), 1);
        }
    }

    /// Returns the first epoch from `epoch` on at which workers that are exact from `first_exact_epoch`
    /// on can resume. A later version that starts before a takeover does not depend on its state.
    pub(super) fn skip_unresumable_epochs(
        &self,
        mut epoch: Epoch,
        first_exact_epoch: Epoch,
    ) -> Epoch {
        let current_version = self.get_current_job_version();
        for (version, job) in (1..=current_version).zip(&self.deployments.job_versions) {
            if let Some(epochs) = job.get_unresumable_epochs()
                && epochs.contains(&epoch)
                && epochs.end < Epoch::MAX
                && (version == current_version || epochs.end <= first_exact_epoch)
            {
                epoch = epochs.end;
            }
        }
        epoch
    }

    /// Fails if a command has changed this view into `next` in a way that would make workers without a
    /// checkpoint wait for a summary after `complete_epoch`, now or after the takeover of a pending version.
    pub fn check_resumable_start(
        &self,
        next: &Self,
        complete_epoch: Option<Epoch>,
    ) -> Result<(), ControlError> {
        let first_exact_epoch = next.get_first_exact_epoch();
        let is_start_pruned = first_exact_epoch > self.get_first_exact_epoch();
        if is_start_pruned {
            next.find_first_resumable_epoch(complete_epoch)?;
        }
        if let Some(rollout) = next.get_pending_rollout()
            && (rollout.request.job.as_ref()).is_some_and(|job| job.state_reset.is_some())
            && is_start_pruned
            && first_exact_epoch > rollout.first_exact_epoch
        {
            return Err(ControlError::Postponed(format!(
                "the job that is being deployed can resume only from epoch {}, so nothing was pruned; \
                 retry once its first epoch is complete",
                rollout.first_exact_epoch
            )));
        }
        Ok(())
    }

    /// Returns the epoch from which the active version of the job can resume at every epoch.
    ///
    /// # Errors
    ///
    /// Fails while that epoch is after `complete_epoch`, because it has no summary yet.
    pub fn find_first_resumable_epoch(
        &self,
        complete_epoch: Option<Epoch>,
    ) -> Result<Epoch, ControlError> {
        match self
            .get_current_job()
            .and_then(JobVersion::get_unresumable_epochs)
        {
            None => Ok(0),
            Some(epochs) if Some(epochs.end) <= complete_epoch => Ok(epochs.end),
            Some(epochs) => Err(ControlError::Postponed(format!(
                "the deployed job has no summary to resume from; retry once epoch {} is complete",
                epochs.end
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::{DeploymentRequest, NewJob, Rollout, RolloutPhase};

    #[test]
    fn prune_past_the_start_of_a_pending_reset_is_postponed() {
        let check_prune = |state_reset: Option<StateReset>, oldest_epoch| {
            let mut view = ClusterView::default();
            Arc::make_mut(&mut view.deployments).rollout = Some(Rollout {
                request: DeploymentRequest {
                    number: 1,
                    layout: gyre_dataflow::Grid::for_worker_count(1).into(),
                    copy_count: 1,
                    node_count: 1,
                    job: Some(NewJob {
                        state_reset: state_reset.map(Box::new),
                        job_file: String::new(),
                        identity: Vec::new(),
                        build: None,
                        former_window_epochs: None,
                    }),
                    window_epochs: 5,
                    can_coalesce: true,
                },
                phase: RolloutPhase::CatchingUp,
                first_exact_epoch: 10,
                is_coalescing: false,
                pass_epoch_count: None,
                other: None,
                failed_hosts: Default::default(),
                is_automatic: false,
            });
            let next = ClusterView {
                oldest_epoch,
                ..view.clone()
            };
            view.check_resumable_start(&next, Some(13))
        };
        let key = "scale_epoch".to_owned();
        let reset = Some(StateReset { key, epoch: 10 });
        let result = check_prune(reset.clone(), 11);
        assert!(
            matches!(result, Err(ControlError::Postponed(_))),
            "{result:?}"
        );
        check_prune(reset, 10).unwrap();
        check_prune(None, 11).unwrap();
    }
}
