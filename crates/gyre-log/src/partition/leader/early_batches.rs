//! The batches with a `seal_epoch`, of which only one per epoch is saved in the whole cluster.
//!
//! Such a batch waits until its epoch is open in its partition. The leader then records a *claim* on
//! the epoch, and appends the batch once every other partition has answered that it has neither
//! claimed nor sealed that epoch. Of two leaders with a claim, at least one is asked after it has
//! recorded its own. If it has the higher partition it withdraws its claim, and otherwise it objects.
//!
//! A claim is not stored, and is valid only in its term. An answer is confirmed by a quorum, so it
//! comes from the claim's holder, or from a successor that knows whether the batch has committed.
//! The batch's record is marked as final, so that successor seals the epoch before it answers.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Leader, LeaderContext};
use crate::Epoch;
use crate::partition::{AppendRequest, LogError, PartitionResponse, RequestOrigin};

/// The time after which a batch that is still waiting is refused.
const EARLY_BATCH_TIMEOUT: Duration = Duration::from_secs(4);

/// A leader's intent to end `epoch` with a batch in `partition`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SealClaim {
    /// The batch's partition.
    pub partition: usize,
    /// The batch's `seal_epoch`.
    pub epoch: Epoch,
    /// Differs for each claim of this process.
    number: u64,
}

struct EarlyBatch<Ticket> {
    epoch: Epoch,
    deadline: Duration,
    ticket: Ticket,
    origin: RequestOrigin,
    request: AppendRequest,
}

pub(super) struct EarlyBatches<Ticket> {
    /// By epoch, then in order of arrival.
    queue: VecDeque<EarlyBatch<Ticket>>,
    claim: Option<SealClaim>,
}

impl<Ticket> Default for EarlyBatches<Ticket> {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            claim: None,
        }
    }
}

impl<Ticket> EarlyBatches<Ticket> {
    pub fn into_tickets(self) -> impl Iterator<Item = Ticket> {
        self.queue.into_iter().map(|batch| batch.ticket)
    }
}

impl<Ticket> Leader<Ticket> {
    /// Handles a `request` whose `seal_epoch` is `epoch`.
    pub(super) fn handle_early_batch(
        &mut self,
        ticket: Ticket,
        origin: RequestOrigin,
        (request, epoch): (AppendRequest, Epoch),
        context: &mut LeaderContext<Ticket>,
    ) {
        // The retry of a saved batch must never expire as refused.
        if let Ok((_, Some(_))) = self.projected_state.find_batch(origin, &request) {
            return self.handle_append(ticket, origin, request, context);
        }
        let batch = EarlyBatch {
            epoch,
            deadline: context.environment.now + EARLY_BATCH_TIMEOUT,
            ticket,
            origin,
            request,
        };
        let queue = &mut self.early_batches.queue;
        queue.insert(queue.partition_point(|other| other.epoch <= epoch), batch);
        self.release_early_batches(context);
    }

    /// Answers the batches whose epoch is sealed or that have waited too long, and claims the open
    /// epoch if a batch waits for it.
    pub fn release_early_batches(&mut self, context: &mut LeaderContext<Ticket>) {
        self.propose_due_seal(context);
        let (open_epoch, now) = (self.open_epoch(), context.environment.now);
        self.append_early_batches(open_epoch, context);
        while let queue = &mut self.early_batches.queue
            && let Some(index) = queue.iter().position(|batch| now >= batch.deadline)
            && let Some(EarlyBatch { epoch, ticket, .. }) = queue.remove(index)
        {
            let error = LogError::Refused(match epoch == open_epoch {
                true => format!(
                    "seal_epoch {epoch} cannot be sealed: another log partition has no reachable leader"
                ),
                false => format!(
                    "seal_epoch {epoch} has not opened: open_epoch is {open_epoch}; send the earlier epochs first"
                ),
            });
            self.answer_after_confirmation(ticket, Err(error), context);
        }
        let EarlyBatches { queue, claim } = &mut self.early_batches;
        if queue.front().is_none_or(|batch| batch.epoch != open_epoch) {
            *claim = None;
        } else if claim.is_none_or(|claim| claim.epoch != open_epoch) {
            context.claim_count += 1;
            context.new_claims.push(*claim.insert(SealClaim {
                partition: self.partition,
                epoch: open_epoch,
                number: context.claim_count,
            }));
        }
    }

    /// Seals the open epoch if an earlier leader has replicated its final batch without the seal.
    pub(super) fn propose_due_seal(&mut self, context: &mut LeaderContext<Ticket>) {
        if self.projected_state.is_seal_due() {
            self.seal_through(self.open_epoch(), context);
        }
    }

    /// Appends or rejects each waiting batch whose epoch is before `end_epoch`.
    fn append_early_batches(&mut self, end_epoch: Epoch, context: &mut LeaderContext<Ticket>) {
        while let Some(batch) = (self.early_batches.queue).pop_front_if(|it| it.epoch < end_epoch) {
            self.handle_append(batch.ticket, batch.origin, batch.request, context);
        }
    }

    /// Appends the batch of `claim` if `is_granted`, and otherwise claims its epoch again.
    pub fn settle_claim(
        &mut self,
        claim: SealClaim,
        is_granted: bool,
        context: &mut LeaderContext<Ticket>,
    ) {
        self.release_early_batches(context);
        let held_claim = self.early_batches.claim.take_if(|held| *held == claim);
        if held_claim.is_some() && is_granted {
            self.append_early_batches(claim.epoch + 1, context);
        }
        self.release_early_batches(context);
    }

    /// Answers the claim of the leader of `partition` on `epoch`.
    pub(super) fn answer_claim(
        &mut self,
        ticket: Ticket,
        partition: usize,
        epoch: Epoch,
        context: &mut LeaderContext<Ticket>,
    ) {
        let own_claim = &mut self.early_batches.claim;
        own_claim.take_if(|claim| claim.epoch == epoch && partition < claim.partition);
        let is_claimed = own_claim.is_some_and(|claim| claim.epoch == epoch);
        let is_granted = !is_claimed && self.open_epoch() <= epoch;
        let response = PartitionResponse::ClaimDecision { is_granted };
        self.answer_after_confirmation(ticket, Ok(response), context);
    }
}
