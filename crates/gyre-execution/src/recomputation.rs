//! What an instance needs from the stored summaries when it computes complete epochs again.
//!
//! An instance that starts from an input snapshot or coalesces epochs needs the summary from which
//! its job [resumes](Job::resume_from_snapshot). Worker 0 compares every epoch that it computes again with
//! the stored summary, before any checkpoint of that epoch can be committed. It offers the later
//! ones, unless it belongs to a candidate: those wait for their summary or for the takeover.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::{Epoch, Job, StoredOutputs};
use gyre_service::control::{
    ClusterView, ControlMessage, ControlResult, DeploymentRole, RolloutPhase, SummaryOffer,
};
use gyre_service::input::InputDelivery;
use gyre_service::{Address, ClusterConfig, NodeId, Outbox, RequestId, WorkerId};

use super::coalescer::Coalescer;
use super::failure::JobFailure;
use super::resume_point::ResumePoint;
use super::summaries::{
    SUMMARIES_PER_REQUEST, StoredSummaries, find_resumed_epoch, find_stored_identity,
};

/// The stored summaries that one instance has fetched, and the input that waits for them.
pub struct Recomputation {
    job: Arc<dyn Job>,
    control: Address,
    summaries: StoredSummaries,
    /// Whether later input may still belong to an epoch with a stored summary.
    is_verifying: bool,
    deliveries: VecDeque<InputDelivery>,
    /// The epoch after the highest that has left `deliveries`.
    next_input_epoch: Epoch,
    /// The outputs that have been neither compared nor offered.
    unsettled_outputs: VecDeque<(Epoch, Bytes)>,
    /// Set if the instance runs a resumed job.
    first_exact_epoch: Option<Epoch>,
    /// Passes the stored summaries of the epochs in flight to the instance's operators.
    pub stored_outputs: StoredOutputs,
}

impl Recomputation {
    /// Creates the state of the instance `session` of `worker` on `node`.
    pub fn new(job: &Arc<dyn Job>, node: NodeId, session: u64, worker: WorkerId) -> Self {
        Self {
            job: Arc::clone(job),
            control: Address::control(node),
            summaries: StoredSummaries::new(node, session),
            is_verifying: worker.index == 0,
            deliveries: VecDeque::new(),
            next_input_epoch: 0,
            unsettled_outputs: VecDeque::new(),
            first_exact_epoch: None,
            stored_outputs: StoredOutputs::default(),
        }
    }

    /// Returns whether the stored summary of `epoch` is here, and requests it otherwise.
    pub fn fetch_summary(&mut self, epoch: Epoch, outbox: &mut Outbox) -> bool {
        let count = match self.is_verifying || !self.unsettled_outputs.is_empty() {
            true => SUMMARIES_PER_REQUEST,
            false => 1,
        };
        self.summaries.fetch_summary(epoch, count, outbox)
    }

    /// Like [`Self::fetch_summary`], for the summary that [`Self::resume_job`] needs, if any.
    pub fn fetch_resumed_summary(&mut self, view: &ClusterView, outbox: &mut Outbox) -> bool {
        view.get_resume_epoch().is_none_or(|first_exact_epoch| {
            let epoch = find_resumed_epoch(&*self.job, view, first_exact_epoch);
            self.fetch_summary(epoch, outbox)
        })
    }

    /// Finds out whether a summary from `next_epoch` on is stored, even if no further input arrives.
    pub fn fetch_remaining_summaries(
        &mut self,
        next_epoch: Epoch,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) {
        let epoch = (next_epoch.max(self.next_input_epoch)).max(view.get_first_exact_epoch());
        if self.is_verifying {
            self.fetch_summary(epoch, outbox);
        }
    }

    /// Returns the first epoch whose output waits for its stored summary, or in a candidate will.
    /// `next_epoch` is the first that worker 0 has not retired.
    pub fn get_first_unsettled_epoch(
        &self,
        next_epoch: Epoch,
        view: &ClusterView,
    ) -> Option<Epoch> {
        let is_candidate = view.get_role() == DeploymentRole::Candidate;
        (self.unsettled_outputs.front().map(|it| it.0)).or(is_candidate.then_some(next_epoch))
    }

    /// Returns the first epoch that may still differ from a stored summary, or else [`Epoch::MAX`].
    pub fn get_first_uncompared_epoch(&self, next_epoch: Epoch, view: &ClusterView) -> Epoch {
        let has_stored_summaries = self.is_verifying
            || next_epoch < get_first_offered_epoch(view)
            || self.summaries.outputs.range(next_epoch..).next().is_some();
        (self.get_first_unsettled_epoch(next_epoch, view))
            .or(has_stored_summaries.then_some(next_epoch))
            .unwrap_or(Epoch::MAX)
    }

    /// Records the answer of the Control service, and returns whether it has summaries for outputs
    /// that wait. After an error the request is repeated.
    pub fn handle_reply(&mut self, request_id: RequestId, result: ControlResult) -> bool {
        let summary_count = self.summaries.handle_reply(request_id, result);
        self.is_verifying &= !matches!(summary_count, Some(Ok(0)));
        matches!(summary_count, Some(Ok(1..))) && !self.unsettled_outputs.is_empty()
    }

    /// Returns the point at which `view` has a starting worker resume, once its summary is fetched.
    pub fn find_resume_point(&self, view: &ClusterView) -> Option<ResumePoint> {
        let first_exact_epoch = view.get_resume_epoch()?;
        let resumed_epoch = find_resumed_epoch(&*self.job, view, first_exact_epoch);
        Some(ResumePoint {
            first_exact_epoch,
            resumed_epoch,
            stored_output: self.summaries.outputs.get(&resumed_epoch)?.clone(),
        })
    }

    /// Returns the job that resumes at `point`, and what rewrites its input until it is exact.
    pub fn resume_job(
        &mut self,
        point: &ResumePoint,
        cluster: &ClusterConfig,
        view: &ClusterView,
    ) -> Result<(Arc<dyn Job>, Option<Coalescer>), JobFailure> {
        let epoch = point.first_exact_epoch;
        self.first_exact_epoch = Some(epoch);
        let identity = find_stored_identity(cluster, view, point.resumed_epoch);
        let job = (self.job.resume_from_snapshot(
            point.resumed_epoch,
            &point.stored_output,
            identity,
            epoch,
        ))
        .map_err(|error| {
            JobFailure::from_divergence(
                epoch,
                format!("cannot start from the input snapshot: {error}"),
            )
        })?;
        let rule = self.job.get_snapshot_rule();
        self.job = Arc::clone(&job);
        Ok((job, rule.and_then(|it| Coalescer::new(&it, epoch))))
    }

    /// Queues a sealed epoch for [`Self::pop_input`].
    pub fn push_input(&mut self, mut delivery: InputDelivery, view: &ClusterView) {
        // A candidate's pass ends with this checkpoint, which is the first of the ordinary job. A
        // candidate without a pass writes it too, because the active deployment's checkpoint may be
        // such a one, and it must have one as recent before it takes over.
        let deployment_epoch = (view.deployments.current.as_ref()).map(|it| it.first_exact_epoch);
        delivery.checkpoint |= self.first_exact_epoch.or(deployment_epoch) == Some(delivery.epoch);
        self.deliveries.push_back(delivery);
    }

    /// Returns the next sealed epoch, unless its stored summary has yet to arrive.
    pub fn pop_input(&mut self, view: &ClusterView, outbox: &mut Outbox) -> Option<InputDelivery> {
        let epoch = self.deliveries.front()?.epoch;
        let needs_summary = self.is_verifying && epoch >= view.get_first_exact_epoch();
        if needs_summary && !self.fetch_summary(epoch, outbox) {
            return None;
        }
        if let Some(output) = self.summaries.outputs.get(&epoch)
            && epoch >= view.get_first_exact_epoch()
            && view.get_job_epochs().contains(&epoch)
        {
            self.stored_outputs.insert_output(epoch, output.clone());
        }
        self.next_input_epoch = self.next_input_epoch.max(epoch + 1);
        self.deliveries.pop_front()
    }

    /// Compares, offers or keeps the `output` of `epoch`.
    ///
    /// # Errors
    ///
    /// Fails if `output` differs from the stored summary.
    pub fn handle_output(
        &mut self,
        epoch: Epoch,
        output: Bytes,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> Result<(), JobFailure> {
        self.unsettled_outputs.push_back((epoch, output));
        self.settle_outputs(view, true, outbox)
    }

    /// Compares or offers the kept outputs. With `may_fetch`, it requests the missing summaries.
    ///
    /// # Errors
    ///
    /// Fails if an output differs from the stored summary.
    pub fn settle_outputs(
        &mut self,
        view: &ClusterView,
        may_fetch: bool,
        outbox: &mut Outbox,
    ) -> Result<(), JobFailure> {
        while let Some((epoch, payload)) = self.unsettled_outputs.pop_front() {
            let is_own_epoch = view.get_job_epochs().contains(&epoch);
            let stored_output = self.summaries.outputs.remove(&epoch);
            if epoch < view.get_first_exact_epoch() {
                continue;
            } else if let Some(stored_output) = stored_output {
                let is_expected = match is_own_epoch {
                    true => self.job.is_output_expected(&stored_output, &payload),
                    false => self.job.is_from_same_input(&stored_output, &payload),
                };
                if !is_expected {
                    let message = format!(
                        "the recomputed summary of epoch {epoch} differs from the stored one, so the job \
                         is nondeterministic or has changed; restart with the build that stored it"
                    );
                    return Err(JobFailure::from_divergence(epoch, message));
                }
            } else if epoch < get_first_offered_epoch(view) {
                self.unsettled_outputs.push_front((epoch, payload));
                if may_fetch {
                    self.fetch_summary(epoch, outbox);
                }
                break;
            } else if view.get_role() == DeploymentRole::Active {
                let offer = SummaryOffer {
                    epoch,
                    generation: view.generation,
                    node: self.control.node,
                    payload,
                };
                outbox.send(self.control, ControlMessage::OfferSummary(offer));
            }
        }
        Ok(())
    }
}

/// Returns the epoch before which the summaries come from the predecessor of the workers of `view`.
fn get_first_offered_epoch(view: &ClusterView) -> Epoch {
    let phase = view.deployments.rollout.as_ref().map(|it| &it.phase);
    match (view.get_role(), phase) {
        (DeploymentRole::Candidate, _) => Epoch::MAX,
        (DeploymentRole::Active, Some(&RolloutPhase::Active { first_epoch })) => first_epoch,
        // A later request has replaced the rollout.
        _ => view.get_job_epochs().start,
    }
}
