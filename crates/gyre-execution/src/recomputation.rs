//! What an instance needs from the stored summaries when it computes complete epochs again.
//!
//! An instance that starts from an input snapshot or coalesces epochs needs the summary from which
//! its job [resumes](Job::resume_from_snapshot). Worker 0 compares every epoch that it computes again with
//! the stored summary, before any checkpoint of that epoch can be committed. It offers the later
//! ones, unless it belongs to a candidate: those wait for their summary or for the takeover.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::{Epoch, Job};
use gyre_protocol::control::{
    ClusterView, ControlMessage, ControlResult, DeploymentRole, ReplayPlan, SummaryOffer,
};
use gyre_protocol::input::InputDelivery;
use gyre_protocol::{Address, NodeId, Outbox, RequestId, WorkerId};

use super::failure::JobFailure;
use super::replay::{Comparison, Replay, SUMMARIES_PER_REQUEST};

/// The stored summaries that one instance has fetched, and the input that waits for them.
pub struct Recomputation {
    control: Address,
    pub replay: Replay,
    /// Whether later input may still belong to an epoch with a stored summary.
    is_verifying: bool,
    deliveries: VecDeque<InputDelivery>,
    /// The epoch after the highest that has left `deliveries`.
    next_input_epoch: Epoch,
    /// The outputs that have been neither compared nor offered.
    unsettled_outputs: VecDeque<(Epoch, Bytes)>,
}

impl Recomputation {
    /// Creates the state of the instance `session` of `worker` on `node`.
    pub fn new(job: &Arc<dyn Job>, node: NodeId, session: u64, worker: WorkerId) -> Self {
        Self {
            control: Address::control(node),
            replay: Replay::new(job, node, session),
            is_verifying: worker.index == 0,
            deliveries: VecDeque::new(),
            next_input_epoch: 0,
            unsettled_outputs: VecDeque::new(),
        }
    }

    /// Returns whether the stored summary of `epoch` is here, and requests it otherwise.
    fn fetch_summary(&mut self, epoch: Epoch, outbox: &mut Outbox) -> bool {
        let count = match self.is_verifying || !self.unsettled_outputs.is_empty() {
            true => SUMMARIES_PER_REQUEST,
            false => 1,
        };
        self.replay.fetch_summary(epoch, count, outbox)
    }

    /// Like [`Self::fetch_summary`], for the summary from which `plan` resumes the job, if any.
    pub fn fetch_resumed_summary(&mut self, plan: &ReplayPlan, outbox: &mut Outbox) -> bool {
        (plan.resumed_epoch).is_none_or(|epoch| self.fetch_summary(epoch, outbox))
    }

    /// Finds out whether a summary from `next_epoch` on is stored, even if no further input arrives.
    pub fn fetch_remaining_summaries(
        &mut self,
        next_epoch: Epoch,
        plan: &ReplayPlan,
        outbox: &mut Outbox,
    ) {
        let epoch = (next_epoch.max(self.next_input_epoch)).max(plan.first_exact_epoch);
        if self.is_verifying {
            self.fetch_summary(epoch, outbox);
        }
    }

    /// Returns the first epoch whose output waits for its stored summary, or in a candidate will.
    /// `next_epoch` is the first that worker 0 has not retired.
    pub fn get_first_unsettled_epoch(&self, next_epoch: Epoch, plan: &ReplayPlan) -> Option<Epoch> {
        let is_candidate = plan.first_offered_epoch == Epoch::MAX;
        (self.unsettled_outputs.front().map(|it| it.0)).or(is_candidate.then_some(next_epoch))
    }

    /// Returns the first epoch that may still differ from a stored summary, or else [`Epoch::MAX`].
    pub fn get_first_uncompared_epoch(&self, next_epoch: Epoch, plan: &ReplayPlan) -> Epoch {
        let has_stored_summaries = self.is_verifying
            || next_epoch < plan.first_offered_epoch
            || self.replay.find_fetched_epoch(next_epoch).is_some();
        (self.get_first_unsettled_epoch(next_epoch, plan))
            .or(has_stored_summaries.then_some(next_epoch))
            .unwrap_or(Epoch::MAX)
    }

    /// Records the answer of the Control service, and returns whether it has summaries for outputs
    /// that wait. After an error the request is repeated.
    pub fn handle_reply(&mut self, request_id: RequestId, result: ControlResult) -> bool {
        let summary_count = self.replay.handle_reply(request_id, result);
        self.is_verifying &= !matches!(summary_count, Some(Ok(0)));
        matches!(summary_count, Some(Ok(1..))) && !self.unsettled_outputs.is_empty()
    }

    /// Queues a sealed epoch for [`Self::pop_input`].
    pub fn push_input(&mut self, delivery: InputDelivery) {
        self.deliveries.push_back(delivery);
    }

    /// Returns the next sealed epoch, unless its stored summary has yet to arrive.
    pub fn pop_input(&mut self, plan: &ReplayPlan, outbox: &mut Outbox) -> Option<InputDelivery> {
        let epoch = self.deliveries.front()?.epoch;
        let needs_summary = self.is_verifying && epoch >= plan.first_exact_epoch;
        if needs_summary && !self.fetch_summary(epoch, outbox) {
            return None;
        }
        self.replay.provide_summary(epoch, plan);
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
        plan: &ReplayPlan,
        outbox: &mut Outbox,
    ) -> Result<(), JobFailure> {
        self.unsettled_outputs.push_back((epoch, output));
        self.settle_outputs(view, plan, true, outbox)
    }

    /// Compares or offers the kept outputs. With `may_fetch`, it requests the missing summaries.
    ///
    /// # Errors
    ///
    /// Fails if an output differs from the stored summary.
    pub fn settle_outputs(
        &mut self,
        view: &ClusterView,
        plan: &ReplayPlan,
        may_fetch: bool,
        outbox: &mut Outbox,
    ) -> Result<(), JobFailure> {
        while let Some((epoch, payload)) = self.unsettled_outputs.pop_front() {
            match self.replay.compare_output(epoch, &payload, plan) {
                Comparison::Different => {
                    let message = format!(
                        "the recomputed summary of epoch {epoch} differs from the stored one, so the job \
                         is nondeterministic or has changed; restart with the build that stored it"
                    );
                    return Err(JobFailure::from_divergence(epoch, message));
                }
                Comparison::Missing if epoch < plan.first_offered_epoch => {
                    self.unsettled_outputs.push_front((epoch, payload));
                    if may_fetch {
                        self.fetch_summary(epoch, outbox);
                    }
                    break;
                }
                Comparison::Missing if view.get_role() == DeploymentRole::Active => {
                    let offer = SummaryOffer {
                        epoch,
                        generation: view.generation,
                        node: self.control.node,
                        payload,
                    };
                    outbox.send(self.control, ControlMessage::OfferSummary(offer));
                }
                Comparison::Inexact | Comparison::Equal | Comparison::Missing => {}
            }
        }
        Ok(())
    }
}
