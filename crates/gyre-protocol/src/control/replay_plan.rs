//! How workers compute complete epochs again.
//!
//! A rebuild, a candidate and workers that have lost their checkpoints all run one version of the job
//! from a snapshot or from epoch 0, and compare its outputs with the stored summaries.
//!
//! ```text
//!            snapshot.next_epoch     window_start      first_exact_epoch    first_offered_epoch
//! ── in the snapshot ─┼─ lasting events ─┼── all events ───────┼── compared ───────┼── offered ─►
//! ```

use std::ops::Range;

use gyre_dataflow::Job;

use super::{
    ClusterView, DeploymentRole, InputSnapshot, RebuildAttempt, RebuildGoal, RolloutPhase,
};
use crate::Epoch;

/// Returns the first of the `window_epochs` epochs that end with `epoch`.
pub fn get_window_start(epoch: Epoch, window_epochs: Epoch) -> Epoch {
    (epoch + 1).saturating_sub(window_epochs)
}

/// The part of a job's [`SnapshotRule`](gyre_dataflow::SnapshotRule) that determines a [`ReplayPlan`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobWindow {
    /// The number of epochs up to a result whose input no snapshot can replace. It is [`Epoch::MAX`]
    /// for a job without snapshots.
    pub epoch_count: Epoch,
    /// Whether the job has [filters](gyre_dataflow::SnapshotRule::filters).
    pub can_coalesce: bool,
}

impl JobWindow {
    /// Returns the window that `job` declares.
    pub fn from_job(job: &dyn Job) -> Self {
        let rule = job.get_snapshot_rule();
        Self {
            epoch_count: rule.as_ref().map_or(Epoch::MAX, |rule| rule.window_epochs),
            can_coalesce: rule.is_some_and(|rule| rule.filters.is_some()),
        }
    }
}

/// Where the workers of one generation start, and what becomes of their outputs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplayPlan {
    /// The input of their first epoch, unless they start from a checkpoint or from epoch 0.
    pub snapshot: Option<InputSnapshot>,
    /// The first epoch whose expiring events count.
    pub window_start: Epoch,
    /// The epoch from whose summary the job [resumes](Job::resume_from_snapshot), if it does.
    pub resumed_epoch: Option<Epoch>,
    /// The outputs of earlier epochs are discarded, and queries of them are refused.
    pub first_exact_epoch: Epoch,
    /// The epochs whose summaries are those of the workers' version of the job.
    pub job_epochs: Range<Epoch>,
    /// The summaries of earlier epochs come from other workers.
    pub first_offered_epoch: Epoch,
}

/// What an output must have in common with the stored summary of its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SummaryCheck {
    /// [All results](Job::is_output_expected).
    SameResults,
    /// [Whatever no setting affects](Job::is_from_same_input).
    SameInput,
}

impl ReplayPlan {
    /// Returns the epoch that has the parts of `snapshot` as its input.
    pub fn get_snapshot_epoch(&self) -> Option<Epoch> {
        self.snapshot.map(|snapshot| snapshot.next_epoch - 1)
    }

    /// Returns how the output of `epoch` is compared, unless it is inexact.
    pub fn get_summary_check(&self, epoch: Epoch) -> Option<SummaryCheck> {
        (epoch >= self.first_exact_epoch).then_some(match self.job_epochs.contains(&epoch) {
            true => SummaryCheck::SameResults,
            false => SummaryCheck::SameInput,
        })
    }
}

impl ClusterView {
    /// Returns the plan of the deployment that this view describes, whose job has `window`.
    ///
    /// While the job resumes, [`Self::check_snapshot_start`] keeps a prune from changing the plan.
    pub fn plan_replay(&self, window: JobWindow) -> ReplayPlan {
        let resumed_epoch =
            (self.get_resume_epoch()).map(|epoch| self.find_resumed_epoch(epoch, window));
        let exact_epoch = self.get_resume_epoch().max(resumed_epoch);
        // Unlike the first exact epoch, no prune moves this, so all instances drop the same events.
        let deployment = self.deployments.current.as_ref();
        let window_end = exact_epoch.or(deployment.map(|deployment| deployment.first_exact_epoch));
        let job_epochs = self.get_job_epochs();
        let rollout = self.deployments.rollout.as_ref();
        ReplayPlan {
            snapshot: self.get_snapshot_start().map(|start| start.snapshot),
            window_start: window_end.map_or(0, |epoch| get_window_start(epoch, window.epoch_count)),
            resumed_epoch,
            first_exact_epoch: exact_epoch.unwrap_or(self.get_first_exact_epoch()),
            first_offered_epoch: match (self.get_role(), rollout.map(|rollout| &rollout.phase)) {
                (DeploymentRole::Candidate, _) => Epoch::MAX,
                (DeploymentRole::Active, Some(&RolloutPhase::Active { first_epoch })) => {
                    first_epoch
                }
                // A later request has replaced the rollout.
                _ => job_epochs.start,
            },
            job_epochs,
        }
    }

    /// Returns the plan with which `attempt`, which this view describes, reaches `goal`. Its job has `window`.
    ///
    /// # Errors
    ///
    /// Fails if `window` does not allow the snapshot that `attempt` reads or writes.
    pub fn plan_rebuild(
        &self,
        goal: RebuildGoal,
        attempt: &RebuildAttempt,
        window: JobWindow,
    ) -> Result<ReplayPlan, String> {
        let (window_start, resumed_epoch, first_exact_epoch) = match goal {
            RebuildGoal::WriteSnapshot { .. } if window.epoch_count == Epoch::MAX => {
                return Err("the job does not enable snapshots".to_owned());
            }
            // The input is only compacted, so no epoch is exact.
            RebuildGoal::WriteSnapshot { next_epoch, .. } => (next_epoch, None, Epoch::MAX),
            _ => {
                let epoch = attempt.first_epoch;
                let window_start = get_window_start(epoch, window.epoch_count);
                let is_resumed = window.can_coalesce || window_start > 0;
                let resumed_epoch = is_resumed.then(|| self.find_resumed_epoch(epoch, window));
                (window_start, resumed_epoch, epoch)
            }
        };
        if let Some(snapshot) = attempt.base.filter(|base| base.next_epoch > window_start) {
            return Err(format!(
                "the rebuild needs the input from epoch {window_start} on, but a snapshot covers it before epoch {}",
                snapshot.next_epoch
            ));
        }
        Ok(ReplayPlan {
            snapshot: attempt.base,
            window_start,
            resumed_epoch,
            first_exact_epoch,
            // A rebuild stops before the first epoch of the next version.
            job_epochs: first_exact_epoch..Epoch::MAX,
            first_offered_epoch: Epoch::MAX,
        })
    }

    /// Returns the epoch from whose summary a job with `window` resumes, to be exact from
    /// `first_exact_epoch` on. A job that runs its window epoch by epoch takes the epoch before that
    /// window, or else the first with a summary. Only a [reset](super::StateReset) makes it a later epoch.
    pub fn find_resumed_epoch(&self, first_exact_epoch: Epoch, window: JobWindow) -> Epoch {
        let mut epoch = first_exact_epoch;
        if !window.can_coalesce && window.epoch_count < Epoch::MAX {
            let first_summary_epoch = self.get_first_summary_epoch().min(epoch);
            epoch = epoch
                .saturating_sub(window.epoch_count)
                .max(first_summary_epoch);
        }
        self.skip_unresumable_epochs(epoch, first_exact_epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::CommittedCheckpoint;

    const WINDOW: JobWindow = JobWindow {
        epoch_count: 20,
        can_coalesce: false,
    };

    /// Returns a view that is pruned before epoch 60, and an attempt to rebuild that epoch.
    fn create_pruned_view() -> (ClusterView, RebuildAttempt) {
        let mut view = ClusterView {
            oldest_epoch: 60,
            input_snapshot: Some(InputSnapshot {
                next_epoch: 30,
                ..InputSnapshot::default()
            }),
            ..ClusterView::default()
        };
        view.set_first_summary_epoch(29);
        let attempt = RebuildAttempt {
            generation: 1,
            hosts: Vec::new(),
            base: view.input_snapshot,
            first_epoch: 60,
            job_version: 0,
            is_base_only: false,
            covered_epoch: None,
            pace: Default::default(),
            finished_shares: Default::default(),
        };
        (view, attempt)
    }

    #[test]
    fn writer_hash_differs_from_that_of_release_0_4_0() {
        let (view, attempt) = create_pruned_view();
        let former_fields = ("0.4.0", None::<u64>, Vec::<u8>::new(), None::<usize>);
        let former_bytes = gyre_dataflow::codec::encode(&former_fields);
        let former_hash = xxhash_rust::xxh3::xxh3_64(&former_bytes);
        assert_ne!(view.compute_writer_hash(&attempt), former_hash);
    }

    #[test]
    fn rebuild_and_recomputation_of_one_epoch_have_the_same_start() {
        let (view, attempt) = create_pruned_view();
        for (can_coalesce, expected_epoch) in [(false, 40), (true, 60)] {
            let window = JobWindow {
                can_coalesce,
                ..WINDOW
            };
            let rebuild_plan = view.plan_rebuild(RebuildGoal::Replay(60), &attempt, window);
            for plan in [view.plan_replay(window), rebuild_plan.unwrap()] {
                assert_eq!(plan.get_snapshot_epoch(), Some(29));
                assert_eq!(plan.window_start, 41);
                assert_eq!(plan.resumed_epoch, Some(expected_epoch));
                assert_eq!(plan.get_summary_check(59), None);
                assert_eq!(plan.get_summary_check(60), Some(SummaryCheck::SameResults));
            }
        }
    }

    #[test]
    fn first_deployment_with_a_checkpoint_neither_resumes_nor_drops_events() {
        let (mut view, _) = create_pruned_view();
        view.committed_checkpoint = Some(CommittedCheckpoint {
            epoch: 35,
            holders: Vec::new(),
        });
        let plan = view.plan_replay(WINDOW);
        assert_eq!(
            (plan.snapshot, plan.resumed_epoch, plan.window_start),
            (None, None, 0)
        );
    }

    #[test]
    fn rebuild_is_refused_if_its_snapshot_covers_part_of_the_window() {
        let (view, attempt) = create_pruned_view();
        for (epoch_count, is_planned) in [(31, true), (32, false), (Epoch::MAX, false)] {
            let window = JobWindow {
                epoch_count,
                ..WINDOW
            };
            let result = view.plan_rebuild(RebuildGoal::Replay(60), &attempt, window);
            assert_eq!(result.is_ok(), is_planned, "{result:?}");
        }
    }
}
