//! Answers client requests from the local feed, the local replica or the leader.
//!
//! A request that a node cannot answer goes to its parent, which does the same. So requests take
//! the path that is known to work, and cached answers never reach the leader.
//!
//! A leader may have been deposed without knowing it. So what only a leader can answer waits for a
//! linearizable read that has started after the request's arrival.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    CommandFence, ControlError, ControlPeerMessage, ControlReply, ControlRequest, ControlResult,
    EncodedSummary, MAX_SUMMARIES_PER_REPLY, send_to_peer,
};
use gyre_protocol::{Address, Epoch, Instant, NodeId, Outbox, RateLimiter, RequestId};

use super::{ControlService, REQUEST_TIMEOUT_IN_TIMEOUTS};
use crate::controller::build_local_status;
use crate::metadata::MetadataReplica;

/// A request for the status waits this many failure timeouts for a leader, which outlasts a handover.
const STATUS_TIMEOUT_IN_TIMEOUTS: u32 = 2;

/// The time for reading summaries from the log. The same thread runs the heartbeats and announcements.
const LOG_READ_MICROS_PER_SECOND: u64 = 500_000;

/// The time after which a reply ends early if each of its summaries can take a search of the log.
const SEARCH_TIME_SLICE: Duration = Duration::from_millis(5);

/// Where the answer to a request goes.
#[derive(Clone, Copy, Debug)]
pub(super) enum Origin {
    Client {
        address: Address,
        request_id: RequestId,
    },
    Child {
        node: NodeId,
        forward_id: u64,
    },
}

impl Origin {
    fn send_result(self, result: ControlResult, outbox: &mut Outbox) {
        match self {
            Self::Client {
                address,
                request_id,
            } => outbox.reply(address, request_id, result),
            Self::Child { node, forward_id } => send_to_peer(
                outbox,
                node,
                ControlPeerMessage::Response { forward_id, result },
            ),
        }
    }
}

/// Who waits for a linearizable read.
pub(super) enum ReadRequester {
    /// The service itself, before it publishes its first view.
    Startup,
    /// The pending request with this id, which this node answers as the leader.
    Leader(u64),
    Client {
        origin: Origin,
        request: ControlRequest,
    },
    Child {
        node: NodeId,
        read_id: u64,
    },
}

/// The progress of the linearizable read that precedes a leader's answer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadState {
    NotStarted,
    Started,
    Confirmed,
}

struct PendingRequest {
    origin: Origin,
    request: ControlRequest,
    /// The answer must cover the epochs before this one.
    next_epoch: Epoch,
    received_at: Instant,
    /// The version of this node's settings at `received_at`.
    settings_version: Option<u64>,
    forwarded_at: Option<Instant>,
    read_state: ReadState,
    /// Whether the request waits for its turn to read the local log.
    is_deferred: bool,
    /// When a removal that has no leader to go to is next sent to the replicas themselves.
    next_override_at: Instant,
}

/// The requests that have not been answered, in order of arrival.
pub(super) struct Requests {
    next_id: u64,
    pending: BTreeMap<u64, PendingRequest>,
    /// It is charged in microseconds.
    log_read_limiter: RateLimiter,
}

impl Requests {
    /// `random_seed` keeps a response to an earlier process from matching a request of this one.
    pub fn new(random_seed: u64) -> Self {
        Self {
            next_id: random_seed / 2,
            pending: BTreeMap::new(),
            log_read_limiter: RateLimiter::new(LOG_READ_MICROS_PER_SECOND),
        }
    }

    /// Returns when a deferred request may read the log.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let has_deferred_request = self.pending.values().any(|pending| pending.is_deferred);
        (self.log_read_limiter.get_deadline(now)).filter(|_| has_deferred_request)
    }

    pub fn complete_request(&mut self, id: u64, result: ControlResult, outbox: &mut Outbox) {
        if let Some(pending) = self.pending.remove(&id) {
            pending.origin.send_result(result, outbox);
        }
    }

    pub fn expedite_retry(&mut self) {
        self.pending
            .values_mut()
            .for_each(|pending| pending.forwarded_at = None);
    }

    /// Sends `parent` the requests that it has not been sent within `retry_interval`.
    pub fn forward_requests(
        &mut self,
        now: Instant,
        parent: NodeId,
        retry_interval: Duration,
        outbox: &mut Outbox,
    ) {
        for (&forward_id, pending) in &mut self.pending {
            // Another node's settings say nothing about what this one has adopted.
            if pending.request != ControlRequest::GetSettings
                && !pending.is_deferred
                && pending
                    .forwarded_at
                    .is_none_or(|at| now - at >= retry_interval)
            {
                pending.forwarded_at = Some(now);
                let (request, next_epoch) = (pending.request.clone(), pending.next_epoch);
                send_to_peer(
                    outbox,
                    parent,
                    ControlPeerMessage::Request {
                        forward_id,
                        request,
                        next_epoch,
                    },
                );
            }
        }
    }
}

impl ControlService {
    pub(super) fn handle_client_request(
        &mut self,
        now: Instant,
        address: Address,
        request_id: RequestId,
        request: ControlRequest,
    ) {
        let origin = Origin::Client {
            address,
            request_id,
        };
        match request {
            ControlRequest::GetLatest { allow_stale: false }
            | ControlRequest::GetSummaryAt { .. } => {
                self.reads
                    .add_reader(now, ReadRequester::Client { origin, request });
            }
            _ => self.queue_request(now, origin, request, self.feed.position().next_epoch),
        }
    }

    pub(super) fn queue_request(
        &mut self,
        now: Instant,
        origin: Origin,
        request: ControlRequest,
        next_epoch: Epoch,
    ) {
        let pending = PendingRequest {
            origin,
            request,
            next_epoch,
            received_at: now,
            settings_version: self.get_settings_version(),
            forwarded_at: None,
            read_state: ReadState::NotStarted,
            is_deferred: false,
            next_override_at: now,
        };
        self.requests.pending.insert(self.requests.next_id, pending);
        self.requests.next_id += 1;
    }

    /// Serves the readers whose read has been confirmed, and fails those that have timed out.
    pub(super) fn answer_readers(&mut self, now: Instant, outbox: &mut Outbox) {
        let position = self.feed.position();
        while let Some(reader) = self.reads.pop_ready_reader(position) {
            match reader {
                ReadRequester::Startup => self.publisher.confirm_feed(),
                ReadRequester::Leader(id) => {
                    if let Some(pending) = self.requests.pending.get_mut(&id) {
                        pending.read_state = ReadState::Confirmed;
                    }
                }
                ReadRequester::Client { origin, request } => {
                    self.queue_request(now, origin, request, position.next_epoch)
                }
                ReadRequester::Child { node, read_id } => send_to_peer(
                    outbox,
                    node,
                    ControlPeerMessage::ReadReply { read_id, position },
                ),
            }
        }
        while let Some(reader) = self.reads.pop_expired_reader(now) {
            match reader {
                ReadRequester::Startup => self.reads.add_reader(now, ReadRequester::Startup),
                ReadRequester::Client { origin, .. } => {
                    origin.send_result(Err(self.describe_timeout()), outbox)
                }
                ReadRequester::Leader(_) | ReadRequester::Child { .. } => {}
            }
        }
    }

    /// Answers the pending requests that this node can answer or that have timed out.
    pub(super) fn answer_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        for (id, mut pending) in std::mem::take(&mut self.requests.pending) {
            let timeout = match pending.request {
                ControlRequest::RedeemTicket(ticket) => ticket.lifetime,
                _ => self.get_request_timeout(),
            };
            match self.try_answer(now, id, &mut pending, outbox) {
                Some(result) => pending.origin.send_result(result, outbox),
                None if now - pending.received_at < timeout => {
                    drop(self.requests.pending.insert(id, pending))
                }
                None => pending
                    .origin
                    .send_result(Err(self.describe_timeout()), outbox),
            }
        }
    }

    fn get_request_timeout(&self) -> Duration {
        self.context.settings.failure_timeout * REQUEST_TIMEOUT_IN_TIMEOUTS
    }

    fn describe_timeout(&self) -> ControlError {
        let timeout = self.get_request_timeout();
        ControlError::Unavailable(format!(
            "node {} got no answer from a leader within {timeout:?}",
            self.context.node_id
        ))
    }

    /// Returns whether this node leads, with a view that a quorum has confirmed since the request
    /// `id` arrived. Starts the read that confirms it.
    fn confirm_leadership(&mut self, now: Instant, id: u64, read_state: &mut ReadState) -> bool {
        if self.leadership.is_some() && *read_state == ReadState::NotStarted {
            *read_state = ReadState::Started;
            self.reads.add_reader(now, ReadRequester::Leader(id));
        }
        self.leadership.is_some() && *read_state == ReadState::Confirmed
    }

    fn try_answer(
        &mut self,
        now: Instant,
        id: u64,
        pending: &mut PendingRequest,
        outbox: &mut Outbox,
    ) -> Option<ControlResult> {
        pending.is_deferred = false;
        let oldest_epoch = self.feed.view().oldest_epoch;
        let is_feed_current = self.feed.position().next_epoch >= pending.next_epoch;
        let is_confirmed_leader = matches!(
            pending.request,
            ControlRequest::GetRebuildReport(_)
                | ControlRequest::GetStatus
                | ControlRequest::GetCommandFence
                | ControlRequest::GetMembershipFence
                | ControlRequest::Administer(_)
        ) && self.confirm_leadership(now, id, &mut pending.read_state);
        match pending.request {
            ControlRequest::GetLatest { .. } => Some(Ok(ControlReply::Latest(
                self.feed.latest_summary().cloned(),
            ))),
            ControlRequest::GetSummaries { step: 0, .. } => Some(Err(ControlError::Invalid(
                "step must be at least 1, got 0".to_owned(),
            ))),
            ControlRequest::GetSummaries { from, .. }
                if from < self.feed.view().get_first_summary_epoch() =>
            {
                Some(Err(ControlError::Pruned {
                    epoch: from,
                    oldest_epoch,
                }))
            }
            ControlRequest::GetSummaries { from, to, step } => {
                let epochs = std::iter::successors(Some(from), |epoch| epoch.checked_add(step));
                let epochs = epochs.take_while(|&epoch| epoch <= to && epoch < pending.next_epoch);
                let epochs = Vec::from_iter(epochs.take(MAX_SUMMARIES_PER_REPLY));
                let summaries = self.collect_summaries(now, pending, &epochs, step);
                summaries.map(|summaries| Ok(ControlReply::Summaries(summaries)))
            }
            ControlRequest::GetSummaryAt { time } => {
                let view = Arc::clone(self.feed.view());
                if let Err(error) = view.check_search_time(time) {
                    return Some(Err(error));
                }
                let first_epoch = view.get_first_stored_epoch();
                let summary = match self.feed.find_summary_at(time).filter(|_| is_feed_current) {
                    Some(summary) if summary.epoch >= first_epoch => Some(summary.clone()),
                    _ => {
                        let epochs = first_epoch..pending.next_epoch;
                        self.read_log(now, pending, |replica| {
                            replica.find_summary_at(time, epochs)
                        })?
                    }
                };
                let epoch = (summary.as_ref().map(|it| it.epoch)).or(first_epoch.checked_sub(1));
                let retention = epoch.map_or(Ok(()), |epoch| view.check_retained(epoch));
                Some(retention.map(|()| ControlReply::Summaries(Vec::from_iter(summary))))
            }
            ControlRequest::EraseBefore(epoch) => {
                let is_pruned = epoch <= self.feed.view().get_first_summary_epoch();
                Some(Ok(ControlReply::Erased(
                    is_pruned && self.replica.erase_before(epoch),
                )))
            }
            ControlRequest::GetSettings => self.try_describe_settings(now).map(Ok),
            ControlRequest::GetRebuildReport(generation) if is_confirmed_leader => {
                self.describe_rebuild(now, generation).map(Ok)
            }
            ControlRequest::GetStatus => {
                (self.try_build_status(now, pending, is_confirmed_leader)).map(Ok)
            }
            ControlRequest::Administer(ref command) if is_confirmed_leader => {
                let lifetime = self.get_request_timeout();
                let commands = &mut self.leadership.as_mut()?.commands;
                let ticket = commands.issue_ticket(now, id, command.clone(), lifetime);
                Some(Ok(ControlReply::Ticket(ticket)))
            }
            ControlRequest::GetCommandFence | ControlRequest::GetMembershipFence
                if is_confirmed_leader =>
            {
                let fence = self.leadership.as_ref()?.commands.get_fence();
                Some(Ok(ControlReply::Fence(fence)))
            }
            ControlRequest::GetMembershipFence => {
                (self.try_create_outage_fence(now, pending)).map(|it| Ok(ControlReply::Fence(it)))
            }
            ControlRequest::RedeemTicket(ticket) => {
                let outcome = self.leadership.as_mut()?.commands.redeem_ticket(ticket)?;
                let view = Arc::clone(self.feed.view());
                Some(outcome.map(|node| ControlReply::Applied { node, view }))
            }
            ControlRequest::Administer(ref command) if self.get_root(now).is_none() => {
                // The group may be waiting for this very member, as it does after a restart.
                // A child's request may be a delayed copy, for which no client waits.
                if matches!(pending.origin, Origin::Client { .. })
                    && now >= pending.next_override_at
                {
                    pending.next_override_at = now + self.context.settings.failure_timeout / 2;
                    let deadline = pending.received_at + self.get_request_timeout();
                    return self
                        .declare_loss(now, command, pending.settings_version, deadline, outbox)
                        .err()
                        .map(Err);
                }
                None
            }
            ControlRequest::GetRebuildReport(_)
            | ControlRequest::GetCommandFence
            | ControlRequest::Administer(_) => None,
        }
    }

    /// Returns a fence that stays the same until this process reaches a leader.
    fn try_create_outage_fence(
        &self,
        now: Instant,
        pending: &PendingRequest,
    ) -> Option<CommandFence> {
        let reached_at = self.leader_reached_at.unwrap_or(Instant::ZERO);
        let nanoseconds = reached_at.since_origin().as_nanos() as u64;
        let is_local = matches!(pending.origin, Origin::Client { .. });
        (is_local && self.get_root(now).is_none()).then_some(CommandFence {
            term: CommandFence::OUTAGE_TERM,
            command_count: self.context.incarnation.wrapping_add(nanoseconds),
        })
    }

    /// Runs `read` if such reads are within their share of the time, and otherwise defers `pending`.
    fn read_log<T>(
        &mut self,
        now: Instant,
        pending: &mut PendingRequest,
        read: impl FnOnce(&MetadataReplica) -> Option<T>,
    ) -> Option<T> {
        let limiter = &mut self.requests.log_read_limiter;
        pending.is_deferred = limiter.get_deadline(now).is_some();
        if pending.is_deferred {
            return None;
        }
        let started_at = self.context.clock.now();
        let result = read(&self.replica);
        limiter.charge_bytes(
            now,
            (self.context.clock.now() - started_at).as_micros() as usize,
        );
        result
    }

    /// Returns the summaries of the first of `epochs`, which are `step` apart, or `None` if this node
    /// lacks one of them or defers `pending`.
    fn collect_summaries(
        &mut self,
        now: Instant,
        pending: &mut PendingRequest,
        epochs: &[Epoch],
        step: u64,
    ) -> Option<Vec<EncodedSummary>> {
        let cached: Option<_> = epochs
            .iter()
            .map(|&epoch| self.feed.get_summary(epoch).cloned())
            .collect();
        cached.or_else(|| {
            let clock = Arc::clone(&self.context.clock);
            let deadline = clock.now() + SEARCH_TIME_SLICE;
            let is_in_time =
                |&(index, _): &(usize, _)| index == 0 || step == 1 || clock.now() < deadline;
            let epochs = epochs
                .iter()
                .enumerate()
                .take_while(is_in_time)
                .map(|it| it.1);
            self.read_log(now, pending, |replica| replica.read_summaries(epochs))
        })
    }

    /// Returns the leader's status, or the local one if the leader does not answer a client soon.
    /// The time for which this node has already been without a leader counts toward that timeout.
    fn try_build_status(
        &self,
        now: Instant,
        pending: &PendingRequest,
        is_confirmed_leader: bool,
    ) -> Option<ControlReply> {
        let timeout = self.context.settings.failure_timeout * STATUS_TIMEOUT_IN_TIMEOUTS;
        let is_overdue = (self.leader_reached_at)
            .is_none_or(|reached_at| now - reached_at.min(pending.received_at) >= timeout);
        let leader_status = is_confirmed_leader.then(|| self.build_leader_status(now));
        let status = leader_status.flatten().or_else(|| {
            is_overdue.then(|| {
                let (view, complete_epoch) = (self.feed.view(), self.feed.complete_epoch());
                let report = self
                    .reporter
                    .describe_node(view, complete_epoch, Vec::new());
                build_local_status(
                    now,
                    &self.context.settings,
                    &self.layout.with_deployment(view),
                    view,
                    complete_epoch,
                    report,
                    &self.monitor,
                    &self.list_awaited_nodes(),
                )
            })
        })?;
        Some(ControlReply::Status(Box::new(status)))
    }
}
