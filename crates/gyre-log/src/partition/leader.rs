//! The decisions and the pending requests of a partition's leader.

mod early_batches;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use self::early_batches::EarlyBatches;
pub use self::early_batches::SealClaim;
use super::admission::{Load, PartitionEnvironment, PartitionsConfig, admit_batch};
use super::fair_shares::{FairShares, SourceId};
use super::group_commit::GroupCommit;
use super::pending_time::PendingTime;
use super::reader::read_page;
use super::record::{BatchHeader, Header};
use super::{
    AppendRequest, ArchiveChain, BatchKind, CapturedState, LogError, ObjectId, Outcome,
    PartitionRequest, PartitionResponse, PartitionState, ProducerRange, ProducerSelection, Receipt,
    RecordRange, RequestOrigin, Seal,
};
use crate::{Epoch, Groups, ReadError, StateMachine};

/// The time after which a blocking read returns an empty page.
const BLOCKING_READ_TIMEOUT: Duration = Duration::from_secs(4);

/// Requested seals can arrive much faster than their epochs are computed, so each counts as at least
/// this much of the checkpoint interval.
const MIN_REQUESTED_EPOCH_TIME: Duration = Duration::from_millis(25);
/// By default a timer leaves fewer epochs incomplete, so such a backlog comes from requests.
const MIN_BACKLOG_EPOCH_COUNT: u64 = 32;

type Answer = Result<PartitionResponse, LogError>;

/// What the leaders on a node share. `Ticket` tells the caller where to send an outcome.
pub(super) struct LeaderContext<Ticket> {
    pub config: PartitionsConfig,
    pub environment: PartitionEnvironment,
    pub groups: Groups<PartitionState>,
    pub group_commit: GroupCommit,
    /// By partition, for each local replica.
    pub pending_times: BTreeMap<usize, PendingTime>,
    pub outcomes: Vec<(Ticket, Outcome)>,
    pub next_read_token: u64,
    pub last_checkpoint_at: Duration,
    pub last_checkpoint_epoch: Epoch,
    /// The claims about which the other partitions have not been asked yet.
    pub new_claims: Vec<SealClaim>,
    pub claim_count: u64,
}

impl<Ticket> LeaderContext<Ticket> {
    /// Returns whether the seal of `epoch` must ask for a checkpoint.
    fn is_checkpoint_due(&self, epoch: Epoch) -> bool {
        let mut elapsed_time = self.environment.now.saturating_sub(self.last_checkpoint_at);
        if !self.config.has_seal_timer
            || epoch >= self.environment.first_incomplete_epoch + MIN_BACKLOG_EPOCH_COUNT
        {
            let epoch_count = epoch.saturating_sub(self.last_checkpoint_epoch);
            let epoch_count = u32::try_from(epoch_count).unwrap_or(u32::MAX);
            elapsed_time = elapsed_time.max(MIN_REQUESTED_EPOCH_TIME * epoch_count);
        }
        epoch == 0 || elapsed_time >= self.config.checkpoint_interval
    }
}

/// An answer that is valid only once a quorum has confirmed the leadership.
enum LeaderQuery {
    State,
    Producer(String),
    Producers(ProducerRange),
    /// A read that reaches beyond the sealed epochs.
    Read(RecordRange),
    /// An answer that was derived from the projected state.
    Decided(Answer),
}

pub(super) struct Leader<Ticket> {
    partition: usize,
    term: u64,
    /// The epoch before which the log had been pruned when the term started.
    pruned_epoch: Epoch,
    /// The state after all proposals so far.
    projected_state: PartitionState,
    /// The index and length of each proposal that has not been applied.
    proposals: VecDeque<(u64, usize)>,
    uncommitted_bytes: usize,
    shares: FairShares,
    /// Answers that become valid when the entry at their index is applied.
    uncommitted_answers: VecDeque<(u64, Ticket, Answer)>,
    queries: BTreeMap<u64, (Ticket, LeaderQuery)>,
    /// Each with its deadline.
    blocked_reads: Vec<(Ticket, RecordRange, Duration)>,
    early_batches: EarlyBatches<Ticket>,
}

impl<Ticket> Leader<Ticket> {
    /// `state` must reflect the whole log.
    pub fn new(partition: usize, term: u64, state: PartitionState, pruned_epoch: Epoch) -> Self {
        Self {
            partition,
            term,
            pruned_epoch,
            projected_state: state,
            proposals: VecDeque::new(),
            uncommitted_bytes: 0,
            shares: FairShares::default(),
            uncommitted_answers: VecDeque::new(),
            queries: BTreeMap::new(),
            blocked_reads: Vec::new(),
            early_batches: EarlyBatches::default(),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Returns the state after all proposals so far.
    pub fn projected_state(&self) -> &PartitionState {
        &self.projected_state
    }

    /// Returns the open epoch, counting seals that are not committed yet.
    pub fn open_epoch(&self) -> Epoch {
        self.projected_state.open_epoch()
    }

    /// Returns the number of epochs whose seal is committed.
    fn count_sealed_epochs(&self, context: &LeaderContext<Ticket>) -> u64 {
        let state = context.groups.get_state(self.partition);
        state.map_or(0, PartitionState::open_epoch)
    }

    /// Fails if the log lacks the seal of a complete epoch, input that no snapshot covers, or all of its input.
    ///
    /// Unless this node is out of date, all replicas or the metadata have then been lost or rolled
    /// back, which the replicas cannot notice among themselves. The leader never seals in that
    /// state, so it cannot cover the loss with empty epochs.
    pub fn check_completeness(&self, context: &LeaderContext<Ticket>) -> Result<(), LogError> {
        let (open_epoch, first_incomplete_epoch) = (
            self.open_epoch(),
            context.environment.first_incomplete_epoch,
        );
        let (pruned_epoch, first_log_epoch) =
            (self.pruned_epoch, context.environment.first_log_epoch);
        let evidence = if open_epoch < first_incomplete_epoch {
            let epoch = first_incomplete_epoch - 1;
            format!("its open_epoch is {open_epoch}, but epoch {epoch} is complete")
        } else if context.environment.is_completion_known && pruned_epoch > first_log_epoch {
            format!("it starts at epoch {pruned_epoch}, but first_log_epoch is {first_log_epoch}")
        } else if !self.projected_state.has_input()
            && (context.environment.nonempty_partitions).contains(&self.partition)
        {
            "it is empty, but has acknowledged events before".to_owned()
        } else {
            return Ok(());
        };
        Err(LogError::Refused(format!(
            "log partition {} has lost saved input: {evidence}; restore the data directories of its \
             replicas or a backup, or create a new cluster",
            self.partition
        )))
    }

    /// Ends every pending request with [`Outcome::NotLeader`].
    pub fn step_down(self, context: &mut LeaderContext<Ticket>) {
        let tickets = (self
            .uncommitted_answers
            .into_iter()
            .map(|(_, ticket, _)| ticket))
        .chain(self.queries.into_values().map(|(ticket, _)| ticket))
        .chain(self.blocked_reads.into_iter().map(|(ticket, ..)| ticket))
        .chain(self.early_batches.into_tickets());
        context
            .outcomes
            .extend(tickets.map(|ticket| (ticket, Outcome::NotLeader)));
    }

    pub fn handle_request(
        &mut self,
        ticket: Ticket,
        origin: RequestOrigin,
        request: PartitionRequest,
        context: &mut LeaderContext<Ticket>,
    ) {
        let is_blocking_read =
            matches!(&request, PartitionRequest::Read(range) if range.is_blocking);
        if !is_blocking_read && let Err(error) = self.check_completeness(context) {
            return self.answer_after_confirmation(ticket, Err(error), context);
        }
        self.propose_due_seal(context);
        match request {
            PartitionRequest::Append(request) => match request.seal_epoch {
                None => self.handle_append(ticket, origin, request, context),
                Some(epoch) => self.handle_early_batch(ticket, origin, (request, epoch), context),
            },
            PartitionRequest::ClaimSeal { partition, epoch } => {
                self.answer_claim(ticket, partition, epoch, context);
            }
            PartitionRequest::SealThrough(epoch) => {
                self.seal_through(epoch, context);
                self.answer_after_commit(ticket, Ok(PartitionResponse::Sealed), context);
            }
            PartitionRequest::CaptureState => self.start_query(ticket, LeaderQuery::State, context),
            PartitionRequest::CountParts(selection) => {
                let count = self.projected_state.saved_parts.count_parts(&selection);
                let response = PartitionResponse::PartCount(count);
                self.answer_after_confirmation(ticket, Ok(response), context);
            }
            PartitionRequest::GetOpenEpoch => {
                let response = PartitionResponse::OpenEpoch(self.open_epoch());
                self.answer_after_confirmation(ticket, Ok(response), context);
            }
            PartitionRequest::GetArchiveChain { .. } => {
                let response = PartitionResponse::ArchiveChain(self.get_archive_chain());
                self.answer_after_confirmation(ticket, Ok(response), context);
            }
            PartitionRequest::GetProducer(name) => {
                self.start_query(ticket, LeaderQuery::Producer(name), context);
            }
            PartitionRequest::ListProducers(range) => {
                self.start_query(ticket, LeaderQuery::Producers(range), context);
            }
            PartitionRequest::RegisterProducer(name) => {
                self.register_producer(ticket, name, context);
            }
            PartitionRequest::GetGeneration => {
                let generation = self.projected_state.producers().current_generation();
                let response = PartitionResponse::Generation(generation);
                self.answer_after_confirmation(ticket, Ok(response), context);
            }
            PartitionRequest::DeleteProducers { selection, fence } => {
                self.commit_deletion(ticket, selection, fence, context);
            }
            // A deposed leader would end the read before the epochs that its successor has sealed.
            PartitionRequest::Read(range)
                if !range.is_blocking && range.to_epoch >= self.count_sealed_epochs(context) =>
            {
                self.start_query(ticket, LeaderQuery::Read(range), context);
            }
            PartitionRequest::Read(range) => {
                let deadline = context.environment.now + BLOCKING_READ_TIMEOUT;
                self.blocked_reads.push((ticket, range, deadline));
                self.serve_reads(context);
            }
        }
    }

    fn register_producer(
        &mut self,
        ticket: Ticket,
        name: String,
        context: &mut LeaderContext<Ticket>,
    ) {
        let producers = self.projected_state.producers();
        if let Err(error) = producers.check_capacity(&name) {
            return self.answer_after_confirmation(ticket, Err(error), context);
        }
        // For an existing producer, the commit proves that this leader knows the current status.
        let status = producers.get_status(&name);
        let epoch = self.open_epoch();
        let header = Header::ProducerRegistered { epoch, name };
        self.propose(header, &Bytes::new(), context);
        self.answer_after_commit(ticket, Ok(PartitionResponse::Producer(status)), context);
    }

    fn commit_deletion(
        &mut self,
        ticket: Ticket,
        selection: ProducerSelection,
        fence: Option<u64>,
        context: &mut LeaderContext<Ticket>,
    ) {
        let producers = self.projected_state.producers();
        if fence.is_none()
            && let Err(error) = producers.check_unfenced_deletion(&selection)
        {
            return self.answer_after_confirmation(ticket, Err(error), context);
        }
        let header = Header::GenerationsDeleted {
            epoch: self.open_epoch(),
            selection,
            last_generation: fence.unwrap_or(producers.current_generation()),
        };
        self.propose(header, &Bytes::new(), context);
        self.answer_after_commit(ticket, Ok(PartitionResponse::Deleted), context);
    }

    fn handle_append(
        &mut self,
        ticket: Ticket,
        origin: RequestOrigin,
        request: AppendRequest,
        context: &mut LeaderContext<Ticket>,
    ) {
        let (seal_epoch, proposal_count) = (request.seal_epoch, self.proposals.len());
        match self.append(origin, request, context) {
            Err(error @ (LogError::Overloaded { .. } | LogError::Refused(_))) => {
                context
                    .outcomes
                    .push((ticket, Outcome::Answered(Err(error))));
            }
            result => {
                // A retry also seals, because releases up to 0.2.0 did not mark a final batch.
                if let Ok(receipt) = &result
                    && seal_epoch == Some(receipt.epoch)
                {
                    self.seal_through(receipt.epoch, context);
                }
                let answer = result.map(PartitionResponse::Appended);
                if self.proposals.len() > proposal_count {
                    self.answer_after_commit(ticket, answer, context);
                } else {
                    self.answer_after_confirmation(ticket, answer, context);
                }
            }
        }
    }

    fn append(
        &mut self,
        origin: RequestOrigin,
        request: AppendRequest,
        context: &mut LeaderContext<Ticket>,
    ) -> Result<Receipt, LogError> {
        let state = &self.projected_state;
        let (source, position) = state.find_batch(origin, &request)?;
        if let Some(position) = position.or(state.saved_parts.find_part(&request)?) {
            return Ok(position.into_receipt(self.partition));
        }
        let open_epoch = state.open_epoch();
        if let Some(epoch) = request.seal_epoch.filter(|&epoch| epoch < open_epoch) {
            return Err(LogError::EpochSealed { epoch, open_epoch });
        }
        let environment = &context.environment;
        if let Some(reason) = &environment.refusal_reason
            && !request.is_removal
            && request.kind != BatchKind::SnapshotPart
        {
            return Err(LogError::Refused(reason.clone()));
        }
        let is_member = |node: &u32| {
            let status = context.groups.get_status(self.partition);
            status.is_some_and(|status| status.membership.contains(*node))
        };
        let (now, source_id) = (environment.now, SourceId::new(origin, &request));
        (self.shares).remove_complete_epochs(now, environment.first_incomplete_epoch);
        let mut pending_time = context.pending_times.get_mut(&self.partition);
        if let Some(pending_time) = &mut pending_time {
            pending_time.record_sample(state, environment, &context.config);
        }
        let load = Load {
            state,
            shares: &self.shares,
            pending_time,
            source: source_id,
            now,
            uncommitted_bytes: self.uncommitted_bytes,
            full_member: (environment.full_nodes.iter())
                .filter_map(|&(node, shortage)| shortage.refuses_batch(&request).then_some(node))
                .find(is_member),
            first_incomplete_epoch: environment.first_incomplete_epoch,
            memory_budget: environment.memory_budget,
        };
        admit_batch(&context.config, load, &request)?;

        let receipt = Receipt {
            epoch: open_epoch,
            partition: self.partition,
            offset: state.next_offset(),
            event_count: request.event_count,
        };
        let batch = BatchHeader {
            epoch: receipt.epoch,
            offset: receipt.offset,
            event_count: receipt.event_count,
            source,
        };
        let header = match (request.kind, request.seal_epoch) {
            (BatchKind::Events, Some(_)) => Header::FinalBatch(batch),
            (BatchKind::Events, None) => Header::Batch(batch),
            (kind, _) => Header::AuxiliaryBatch(kind, batch),
        };
        if open_epoch > 0 {
            (self.shares).record_batch(source_id, open_epoch, request.count_charged_bytes());
        }
        let commit_at = (context.group_commit).add_batch(now, source_id, request.payload.len());
        context.groups.delay_proposals(commit_at);
        self.queue_proposal(header, &request.payload, context);
        Ok(receipt)
    }

    /// Proposes a seal for each epoch up to `last_epoch` that has none.
    pub fn seal_through(&mut self, last_epoch: Epoch, context: &mut LeaderContext<Ticket>) {
        if self.check_completeness(context).is_err() {
            return;
        }
        for epoch in self.open_epoch()..=last_epoch {
            let mut seal = Seal {
                epoch,
                sealed_at: 0,
                checkpoint: false,
            };
            if self.partition == 0 {
                let PartitionEnvironment {
                    now,
                    unix_time_millis,
                    ..
                } = context.environment;
                seal.sealed_at = unix_time_millis.max(self.projected_state.last_sealed_at());
                seal.checkpoint = context.is_checkpoint_due(epoch);
                if seal.checkpoint {
                    (context.last_checkpoint_at, context.last_checkpoint_epoch) = (now, epoch);
                }
            }
            self.propose(Header::Seal(seal), &Bytes::new(), context);
            _ = context.groups.expedite_commit(self.partition);
        }
    }

    /// Returns the archived objects, counting those that are not committed yet.
    pub fn get_archive_chain(&self) -> Option<ArchiveChain> {
        self.projected_state.get_archive_chain()
    }

    /// Proposes `object` as the head of the archive, unless it does not follow the current one.
    pub fn commit_object(&mut self, object: ObjectId, context: &mut LeaderContext<Ticket>) {
        if self.get_archive_chain().map_or(0, |chain| chain.head.hash) == object.previous_hash {
            let epoch = self.open_epoch();
            self.propose(Header::Archived { epoch, object }, &Bytes::new(), context);
        }
    }

    /// Proposes `object` as the archive's replacement, unless it ends before the current one or after the head.
    pub fn commit_replacement(&mut self, object: ObjectId, context: &mut LeaderContext<Ticket>) {
        let is_in_range = |chain: ArchiveChain| {
            let first_index = chain.replacement.map_or(0, |id| id.end.index);
            (first_index..=chain.head.end.index).contains(&object.end.index)
        };
        if self.get_archive_chain().is_some_and(is_in_range) {
            let epoch = self.open_epoch();
            self.propose(
                Header::ArchiveErased { epoch, object },
                &Bytes::new(),
                context,
            );
        }
    }

    /// Proposes a record that is committed at once, together with the waiting batches.
    fn propose(&mut self, header: Header, payload: &Bytes, context: &mut LeaderContext<Ticket>) {
        context.group_commit.end_group();
        context.groups.delay_proposals(Duration::ZERO);
        self.queue_proposal(header, payload, context);
    }

    fn queue_proposal(
        &mut self,
        header: Header,
        payload: &Bytes,
        context: &mut LeaderContext<Ticket>,
    ) {
        let command = header.encode(payload);
        let length = command.len();
        // If the node has just been deposed, the next poll ends the pending requests.
        let index = context
            .groups
            .propose(self.partition, command)
            .unwrap_or(u64::MAX);
        self.projected_state.apply_record(header, payload);
        self.proposals.push_back((index, length));
        self.uncommitted_bytes += length;
    }

    /// Sends `answer`, which depends on the projected state, once that state is committed.
    fn answer_after_commit(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        context: &mut LeaderContext<Ticket>,
    ) {
        match self.proposals.back() {
            Some(&(index, _)) => self.uncommitted_answers.push_back((index, ticket, answer)),
            None => context.outcomes.push((ticket, Outcome::Answered(answer))),
        }
    }

    /// Sends `answer`, for which nothing was proposed, once a quorum has confirmed the leadership.
    ///
    /// A deposed leader lacks the batches and deletions of its successor. The commit of an earlier
    /// proposal proves nothing, because its acknowledgements can precede the request.
    fn answer_after_confirmation(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        context: &mut LeaderContext<Ticket>,
    ) {
        self.start_query(ticket, LeaderQuery::Decided(answer), context);
    }

    /// Reports that this leader's proposal at `index` has been committed and applied.
    pub fn handle_applied(&mut self, index: u64, context: &mut LeaderContext<Ticket>) {
        while let Some((_, length)) = self.proposals.pop_front_if(|proposal| proposal.0 <= index) {
            self.uncommitted_bytes -= length;
        }
        let answers = &mut self.uncommitted_answers;
        while let Some((_, ticket, answer)) = answers.pop_front_if(|waiter| waiter.0 <= index) {
            context.outcomes.push((ticket, Outcome::Answered(answer)));
        }
    }

    fn start_query(
        &mut self,
        ticket: Ticket,
        query: LeaderQuery,
        context: &mut LeaderContext<Ticket>,
    ) {
        let token = context.next_read_token;
        context.next_read_token += 1;
        match context.groups.request_read(self.partition, token) {
            Ok(()) => drop(self.queries.insert(token, (ticket, query))),
            Err(_) => context.outcomes.push((ticket, Outcome::NotLeader)),
        }
    }

    pub fn handle_read_ready(&mut self, token: u64, context: &mut LeaderContext<Ticket>) {
        let Some(state) = context.groups.get_state(self.partition) else {
            return;
        };
        let Some((ticket, query)) = self.queries.remove(&token) else {
            return;
        };
        let response = match query {
            LeaderQuery::State => PartitionResponse::State(CapturedState {
                open_epoch: state.open_epoch(),
                index: (context.groups.get_status(self.partition)).map_or(0, |it| it.applied_index),
                state: state.encode_state().into(),
            }),
            LeaderQuery::Producer(name) => {
                PartitionResponse::Producer(state.producers().get_status(&name))
            }
            LeaderQuery::Producers(range) => {
                PartitionResponse::Producers(state.producers().list_page(&range))
            }
            LeaderQuery::Read(range) => {
                self.blocked_reads
                    .push((ticket, range, context.environment.now));
                return self.serve_reads(context);
            }
            // The answer may depend on uncommitted records.
            LeaderQuery::Decided(answer) => {
                return self.answer_after_commit(ticket, answer, context);
            }
        };
        context
            .outcomes
            .push((ticket, Outcome::Answered(Ok(response))));
    }

    /// Answers the reads whose first epoch is sealed or whose wait is over.
    pub fn serve_reads(&mut self, context: &mut LeaderContext<Ticket>) {
        let now = context.environment.now;
        if let Err(error) = self.check_completeness(context) {
            let expired_reads = self
                .blocked_reads
                .extract_if(.., |(.., deadline)| now >= *deadline);
            let outcomes =
                expired_reads.map(|(ticket, ..)| (ticket, Outcome::Answered(Err(error.clone()))));
            return context.outcomes.extend(outcomes);
        }
        let open_epoch = self.count_sealed_epochs(context);
        let due_reads = self.blocked_reads.extract_if(.., |(_, range, deadline)| {
            !range.is_blocking || range.from_epoch < open_epoch || now >= *deadline
        });
        for (ticket, range, _) in due_reads {
            let outcome = match read_page(&context.groups, self.partition, range) {
                Ok(response) => Outcome::Answered(Ok(response)),
                Err(ReadError::Pruned) => {
                    let epoch = range.from_epoch;
                    Outcome::Answered(Err(LogError::Pruned { epoch }))
                }
                Err(ReadError::Unavailable) => Outcome::NotLeader,
            };
            context.outcomes.push((ticket, outcome));
        }
    }
}
