//! What an instance needs from the stored summaries, after a lost checkpoint or in a new deployment.
//!
//! An instance that starts from an input snapshot or coalesces epochs needs the summary from which
//! its job [resumes](Job::resume_from_snapshot). Worker 0 compares every epoch that it computes again with
//! the stored summary, before any checkpoint of that epoch can be committed. It offers the later
//! ones, unless it belongs to a candidate: those wait for their summary or for the takeover.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::{Epoch, Job};
use gyre_service::control::{
    ClusterView, ControlMessage, ControlResult, DeploymentRole, SummaryOffer,
};
use gyre_service::input::InputDelivery;
use gyre_service::{Address, NodeId, Outbox, RequestId, WorkerId};

use super::coalescer::Coalescer;
use super::failure::JobFailure;
use super::summaries::{SUMMARIES_PER_REQUEST, StoredSummaries};

/// The stored summaries that one instance has fetched, and the input that waits for them.
pub struct Recomputation {
    job: Arc<dyn Job>,
    control: Address,
    summaries: StoredSummaries,
    /// Whether later input may still belong to an epoch with a stored summary.
    is_verifying: bool,
    deliveries: VecDeque<InputDelivery>,
    /// The outputs that have been neither compared nor offered.
    unsettled_outputs: VecDeque<(Epoch, Bytes)>,
    /// Set if the instance runs a resumed job.
    first_exact_epoch: Option<Epoch>,
}

impl Recomputation {
    /// Creates the state of the instance `session` of `worker` on `node`.
    pub fn new(job: &Arc<dyn Job>, node: NodeId, session: u64, worker: WorkerId) -> Self {
        Self {
            job: Arc::clone(job),
            control: Address::control(node),
            summaries: StoredSummaries::new(node, session),
            // In generation 0, the Control service compares replayed epochs with its cached summaries.
            is_verifying: worker.index == 0 && worker.generation > 0,
            deliveries: VecDeque::new(),
            unsettled_outputs: VecDeque::new(),
            first_exact_epoch: None,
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

    /// Records the answer of the Control service. After an error the request is repeated.
    pub fn handle_reply(&mut self, request_id: RequestId, result: ControlResult) {
        if let Some(Ok(0)) = self.summaries.handle_reply(request_id, result) {
            self.is_verifying = false;
        }
    }

    /// Returns the job that is exact from `epoch` on, and what rewrites its input until then.
    ///
    /// # Panics
    ///
    /// Panics unless the summary of `epoch` has been fetched.
    pub fn resume_job(
        &mut self,
        epoch: Epoch,
    ) -> Result<(Arc<dyn Job>, Option<Coalescer>), JobFailure> {
        self.first_exact_epoch = Some(epoch);
        let job = (self
            .job
            .resume_from_snapshot(epoch, &self.summaries.outputs[&epoch]))
        .map_err(|error| {
            JobFailure::from_divergence(
                epoch,
                format!("cannot start from the input snapshot: {error}"),
            )
        })?;
        let rule = self.job.get_snapshot_rule();
        Ok((job, rule.and_then(|it| Coalescer::new(&it, epoch))))
    }

    /// Queues a sealed epoch for [`Self::pop_input`].
    pub fn push_input(&mut self, mut delivery: InputDelivery) {
        // A restored instance runs the ordinary job, so the first checkpoint must be exact.
        if let Some(epoch) = self.first_exact_epoch.filter(|&it| delivery.epoch <= it) {
            delivery.checkpoint = delivery.epoch == epoch;
        }
        self.deliveries.push_back(delivery);
    }

    /// Returns the next sealed epoch, unless its stored summary has yet to arrive.
    pub fn pop_input(&mut self, view: &ClusterView, outbox: &mut Outbox) -> Option<InputDelivery> {
        let epoch = self.deliveries.front()?.epoch;
        let needs_summary = self.is_verifying && epoch >= view.get_first_exact_epoch();
        if needs_summary && !self.fetch_summary(epoch, outbox) {
            return None;
        }
        self.deliveries.pop_front()
    }

    /// Compares, offers or keeps the `output` of `epoch`.
    ///
    /// # Errors
    ///
    /// Fails if `output` is too long, or differs from the stored summary.
    pub fn handle_output(
        &mut self,
        epoch: Epoch,
        output: Bytes,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) -> Result<(), JobFailure> {
        JobFailure::check_summary_length(epoch, output.len()).map_or(Ok(()), Err)?;
        self.unsettled_outputs.push_back((epoch, output));
        self.settle_outputs(view, false, outbox)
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
            if let Some(stored_output) = self.summaries.outputs.remove(&epoch) {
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
            } else if epoch < view.get_first_exact_epoch() {
                continue;
            } else if view.get_role() == DeploymentRole::Candidate {
                self.unsettled_outputs.push_front((epoch, payload));
                if may_fetch {
                    self.fetch_summary(epoch, outbox);
                }
                break;
            } else if is_own_epoch {
                let job_version = view.get_current_job_version();
                let offer = SummaryOffer {
                    epoch,
                    job_version,
                    payload,
                };
                outbox.send(self.control, ControlMessage::OfferSummary(offer));
            }
        }
        Ok(())
    }
}
