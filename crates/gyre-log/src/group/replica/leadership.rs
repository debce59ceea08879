//! What a replica does while it leads: proposals, follower health and reconfiguration.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::ProgressState;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use super::reads::PendingReads;
use crate::NodeId;
use crate::codec::encode;
use crate::group::driver::Shared;
use crate::group::message::{Body, FollowerState};
use crate::group::pacing::PacedAppends;
use crate::group::raft_adapter::{convert_to_proposal, to_raft_id};
use crate::group::reconfiguration::{FollowerProgress, ReconfigurationStep, choose_step};
use crate::group::{GroupEvent, HEARTBEAT_TICKS, NotLeader, StateMachine};
use crate::storage::Entry;

/// The ticks after which a leadership transfer is abandoned. Proposals are refused meanwhile.
const TRANSFER_TIMEOUT_TICKS: usize = 6;
/// The election timeouts between two attempts to transfer the leadership.
const TRANSFER_BACKOFF_TIMEOUTS: usize = 4;

/// A learner that has trailed by at most this many election timeouts, for as long, has finished its
/// copy. It may then replace a failed voter although it never catches up.
const MAX_LEARNER_LAG_TIMEOUTS: usize = 10;

/// The idle ticks after which a follower gets a heartbeat. They outlast the default epoch interval.
const MAX_IDLE_TICKS: usize = HEARTBEAT_TICKS - 1;

/// The volatile state of one term as leader.
#[derive(Default)]
pub(super) struct Leadership {
    pub term: u64,
    /// The ticks since the election.
    tick_count: usize,
    followers: BTreeMap<NodeId, Follower>,
    /// The commit indexes at the ticks within [`MAX_LEARNER_LAG_TIMEOUTS`], newest first. A follower that
    /// holds the first is caught up, and one that holds another counts as caught up at that tick.
    previous_commit_indexes: VecDeque<u64>,
    /// The last index at the previous tick.
    previous_last_index: u64,
    /// Whether an entry has stayed uncommitted from one tick to the next, as of the latest one.
    is_commit_late: bool,
    transfer_started_tick: Option<usize>,
    queued_proposals: Vec<Entry>,
    /// The entry whose sync is [reported](super::early_commit) to the followers.
    pub expedited_index: Option<u64>,
    /// The tick of the last heartbeat to each follower.
    heartbeat_ticks: BTreeMap<NodeId, usize>,
    paced_appends: BTreeMap<NodeId, PacedAppends>,
    pub reads: PendingReads,
}

#[derive(Default)]
struct Follower {
    /// The incarnation in the last response, unless the connection has closed since.
    incarnation: Option<u64>,
    last_response_tick: usize,
    last_append_response_tick: Option<usize>,
    last_caught_up_tick: Option<usize>,
    /// The successive ticks at which the lag has been within [`MAX_LEARNER_LAG_TIMEOUTS`].
    bounded_lag_tick_count: usize,
    /// The nonce of the last restart that has been accounted for.
    nonce: Option<u64>,
    /// Whether the last response reported a damaged log.
    is_damaged: bool,
    /// That of the last response.
    notice_token: Option<u64>,
}

impl Follower {
    fn is_responsive(&self, tick: usize) -> bool {
        tick - self.last_response_tick <= HEARTBEAT_TICKS + 2
    }
}

impl<S: StateMachine> Replica<S> {
    /// Creates or drops the [`Leadership`] after Raft may have changed its role.
    pub(super) fn update_leadership(&mut self) {
        let term = self.is_leader().then_some(self.raw_node.raft.term);
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            self.leadership = term.map(|term| Leadership {
                term,
                previous_commit_indexes: [self.raw_node.raft.raft_log.last_index()].into(),
                ..Default::default()
            });
        }
    }

    pub(super) fn announce_leader(&mut self, shared: &mut Shared<S::Output>) {
        let raft = &self.raw_node.raft;
        let is_ready =
            self.is_leader() && raft.apply_to_current_term() && raft.lead_transferee.is_none();
        let current = (self.get_raft_leader(), is_ready.then_some(raft.term));
        if current != self.announced_leader {
            if is_ready {
                tracing::debug!(group = self.group, term = raft.term, "leading a group");
            }
            self.announced_leader = current;
            let group = self.group;
            shared.events.push(GroupEvent::LeaderChanged { group });
        }
    }

    /// Returns the leadership that the caller of [`crate::Groups`] knows about, if it still holds.
    pub(super) fn get_announced_leadership(&mut self) -> Result<&mut Leadership, NotLeader> {
        let term = self.get_leader_term();
        let leadership = self.leadership.as_mut();
        leadership
            .filter(|leadership| Some(leadership.term) == term)
            .ok_or(NotLeader)
    }

    pub fn propose(&mut self, command: Bytes) -> Result<u64, NotLeader> {
        let last_index = self.raw_node.raft.raft_log.last_index();
        let proposals = &mut self.get_announced_leadership()?.queued_proposals;
        proposals.push(Entry {
            term: 0,
            is_membership: false,
            data: command,
        });
        Ok(last_index + proposals.len() as u64)
    }

    pub fn count_queued_proposals(&self) -> u64 {
        let leadership = self.leadership.as_ref();
        leadership.map_or(0, |leadership| leadership.queued_proposals.len() as u64)
    }

    pub(super) fn has_queued_reads(&self) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.reads.has_queued_reads())
    }

    /// Hands the queued proposals to Raft in one step, so that they share an append message.
    pub fn submit_proposals(&mut self) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if leadership.queued_proposals.is_empty() {
            return;
        }
        let entries = leadership.queued_proposals.drain(..);
        let message = eraftpb::Message {
            msg_type: MessageType::MsgPropose,
            from: to_raft_id(self.node),
            entries: entries
                .map(|entry| convert_to_proposal(entry, &self.membership))
                .collect(),
            ..Default::default()
        };
        if let Err(error) = self.raw_node.step(message) {
            panic!(
                "the leader of group {} dropped a proposal: {error}",
                self.group
            );
        }
    }

    /// Forgets what `node` has acknowledged, because its disk may no longer hold it.
    pub(super) fn reset_follower_progress(&mut self, node: NodeId, nonce: u64) {
        let raft = &mut self.raw_node.raft;
        let next_index = raft.raft_log.last_index() + 1;
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let Some(follower) = leadership.followers.get_mut(&node) else {
            return;
        };
        if follower.nonce.replace(nonce) != Some(nonce)
            && let Some(progress) = raft.mut_prs().get_mut(to_raft_id(node))
        {
            follower.last_caught_up_tick = None;
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_index;
            raft.msgs.retain(|message| message.to != to_raft_id(node));
        }
    }

    pub(super) fn record_response(
        &mut self,
        node: NodeId,
        state: FollowerState,
        message: &eraftpb::Message,
    ) {
        if self.membership.learners.contains(&node)
            && let Some(queue) = self.get_paced_appends(node)
        {
            queue.rate.bytes_per_second = state.copy_bytes_per_second;
        }
        if let Some(leadership) = &mut self.leadership
            && message.term == leadership.term
        {
            let follower = leadership.followers.entry(node).or_default();
            follower.last_response_tick = leadership.tick_count;
            follower.incarnation = Some(state.incarnation);
            follower.is_damaged = state.is_damaged;
            follower.notice_token = state.notice_token;
            if message.msg_type == MessageType::MsgAppendResponse {
                follower.last_append_response_tick = Some(leadership.tick_count);
            }
        }
    }

    /// Returns whether to send `heartbeat`. A recent append or heartbeat to `node` makes it redundant.
    pub(super) fn admit_heartbeat(&mut self, node: NodeId, heartbeat: &eraftpb::Message) -> bool {
        let Some(leadership) = &mut self.leadership else {
            return false;
        };
        let progress = self.raw_node.raft.prs().get(heartbeat.to);
        let append_tick = (leadership.followers.get(&node))
            .filter(|_| progress.is_some_and(|progress| progress.state == ProgressState::Replicate))
            .and_then(|follower| follower.last_append_response_tick);
        let last_tick = append_tick.max(leadership.heartbeat_ticks.get(&node).copied());
        let is_due = !heartbeat.context.is_empty()
            || last_tick.is_none_or(|tick| leadership.tick_count - tick >= MAX_IDLE_TICKS);
        if is_due {
            leadership
                .heartbeat_ticks
                .insert(node, leadership.tick_count);
        }
        is_due
    }

    /// Returns whether the replica leads, and has recently taken more than a tick to commit.
    pub fn is_commit_late(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.is_commit_late)
    }

    /// Returns whether a transfer has started at the latest tick, and its target has yet to
    /// acknowledge the last entry, after which it is told to campaign.
    pub fn is_awaiting_successor(&self) -> bool {
        let raft = &self.raw_node.raft;
        let progress = raft.lead_transferee.and_then(|id| raft.prs().get(id));
        progress.is_some_and(|progress| progress.matched < raft.raft_log.last_index())
            && (self.leadership.as_ref()).is_some_and(|leadership| {
                leadership.transfer_started_tick == Some(leadership.tick_count)
            })
    }

    pub fn iterate_paced_appends(&self) -> impl Iterator<Item = (&NodeId, &PacedAppends)> {
        self.leadership.iter().flat_map(|it| &it.paced_appends)
    }

    pub fn iterate_paced_appends_mut(&mut self) -> impl Iterator<Item = &mut PacedAppends> {
        (self.leadership.iter_mut()).flat_map(|it| it.paced_appends.values_mut())
    }

    /// Returns the queue of the appends to `learner`, if the replica leads.
    pub fn get_paced_appends(&mut self, learner: NodeId) -> Option<&mut PacedAppends> {
        let leadership = self.leadership.as_mut()?;
        Some(leadership.paced_appends.entry(learner).or_default())
    }

    pub(super) fn release_appends_to_former_learners(&mut self, shared: &mut Shared<S::Output>) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let is_former = |node: &NodeId, _: &mut _| !self.membership.learners.contains(node);
        for (node, queue) in leadership.paced_appends.extract_if(.., is_former) {
            // Each append would make a removed learner create its replica again.
            if self.membership.contains(node) {
                (shared.messages).extend(queue.into_appends().map(|append| (node, append)));
            }
        }
    }

    pub(super) fn list_healthy_voters(&self, shared: &Shared<S::Output>) -> BTreeMap<NodeId, u64> {
        let Some(leadership) = &self.leadership else {
            return BTreeMap::new();
        };
        let get_incarnation = |node| {
            if node == self.node {
                return Some(shared.incarnation);
            }
            let incarnation = leadership.followers.get(&node)?.incarnation;
            incarnation.filter(|_| leadership.was_caught_up(node, shared.election_ticks))
        };
        let damaged_voters = self.list_damaged_voters();
        (self.membership.voters.iter())
            .filter(|node| !damaged_voters.contains(node))
            .filter_map(|&node| Some((node, get_incarnation(node)?)))
            .collect()
    }

    pub(super) fn list_damaged_voters(&self) -> Vec<NodeId> {
        let Some(leadership) = &self.leadership else {
            return Vec::new();
        };
        let is_damaged = |node: &NodeId| match leadership.followers.get(node) {
            Some(follower) => follower.is_damaged,
            None => *node == self.node && self.log().is_damaged(),
        };
        (self.membership.voters.iter().copied())
            .filter(is_damaged)
            .collect()
    }

    pub(super) fn tick_leadership(&mut self, shared: &mut Shared<S::Output>) {
        let election_ticks = self.get_election_ticks(shared);
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let raft = &mut self.raw_node.raft;
        leadership.is_commit_late = raft.raft_log.committed < leadership.previous_last_index;
        leadership.previous_last_index = raft.raft_log.last_index();
        leadership.tick_count += 1;
        let now = leadership.tick_count;
        let max_lag_ticks = MAX_LEARNER_LAG_TIMEOUTS * shared.election_ticks;
        leadership
            .followers
            .retain(|&node, _| self.membership.contains(node));
        for (&node, follower) in &mut leadership.followers {
            let matched_index = raft
                .prs()
                .get(to_raft_id(node))
                .map(|progress| progress.matched);
            let lag_ticks = (leadership.previous_commit_indexes.iter())
                .position(|&index| matched_index >= Some(index));
            if let Some(lag_ticks) = lag_ticks.filter(|_| follower.is_responsive(now)) {
                follower.last_caught_up_tick =
                    follower.last_caught_up_tick.max(Some(now - lag_ticks));
            }
            follower.bounded_lag_tick_count =
                lag_ticks.map_or(0, |_| follower.bounded_lag_tick_count + 1);
        }
        let commit_indexes = &mut leadership.previous_commit_indexes;
        commit_indexes.push_front(commit_indexes[0].max(raft.raft_log.committed));
        commit_indexes.truncate(max_lag_ticks + 1);
        if leadership
            .transfer_started_tick
            .is_some_and(|tick| now - tick == TRANSFER_TIMEOUT_TICKS)
        {
            raft.abort_leader_transfer();
        }

        let has_responded = |node, max_silent_ticks| {
            let follower = leadership.followers.get(&node);
            let last_response_tick = follower.map_or(0, |follower| follower.last_response_tick);
            node != self.node && now - last_response_tick <= max_silent_ticks
        };
        let is_responsive = |node| has_responded(node, shared.election_ticks);
        // An early resignation helps only if the followers can form a quorum without this node.
        let is_cut_off = self.membership.is_quorum(is_responsive)
            && !(self.membership.voters.iter()).any(|&node| has_responded(node, election_ticks));
        if is_cut_off
            || !(self.membership).is_quorum(|node| node == self.node || is_responsive(node))
        {
            self.resign(shared);
        } else {
            self.reconfigure(shared);
        }
    }

    /// Steps down, and says so: behind a one-way partition the followers still hear this leader.
    pub(super) fn resign(&mut self, shared: &mut Shared<S::Output>) {
        let term = self.raw_node.raft.term;
        tracing::info!(group = self.group, term, "stepping down");
        self.raw_node.raft.become_follower(term, raft::INVALID_ID);
        self.leadership = None;
        for &voter in self
            .membership
            .voters
            .iter()
            .filter(|&&voter| voter != self.node)
        {
            shared.send(voter, self.group, Body::Resign { term });
        }
    }

    fn reconfigure(&mut self, shared: &Shared<S::Output>) {
        let raft = &self.raw_node.raft;
        let (Some(leadership), Some(placement)) =
            (&mut self.leadership, &shared.placements[self.group])
        else {
            return;
        };
        if !raft.apply_to_current_term()
            || raft.has_pending_conf()
            || raft.lead_transferee.is_some()
        {
            return;
        }
        let may_transfer = leadership.transfer_started_tick.is_none_or(|tick| {
            leadership.tick_count - tick > TRANSFER_BACKOFF_TIMEOUTS * shared.election_ticks
        });
        let may_lead = |node| may_transfer && leadership.was_caught_up(node, 0);
        let get_progress = |node| {
            // A damaged learner must not replace a voter.
            let is_learner = self.membership.learners.contains(&node);
            let Some(follower) = (leadership.followers.get(&node)).filter(|follower| {
                follower.is_responsive(leadership.tick_count)
                    && !(is_learner && follower.is_damaged)
            }) else {
                return FollowerProgress::Behind;
            };
            // A promotion would send the rest of a paced copy at once.
            let is_copying = (leadership.paced_appends.get(&node)).is_some_and(|it| !it.is_empty());
            let max_lag_ticks = if is_copying { 0 } else { shared.election_ticks };
            let min_tick_count = MAX_LEARNER_LAG_TIMEOUTS * shared.election_ticks;
            if leadership.was_caught_up(node, max_lag_ticks) {
                FollowerProgress::CaughtUp
            } else if !is_copying && follower.bounded_lag_tick_count >= min_tick_count {
                FollowerProgress::Lagging
            } else {
                FollowerProgress::Behind
            }
        };
        match choose_step(
            self.node,
            &self.membership,
            placement,
            &shared.down_nodes,
            may_lead,
            get_progress,
        ) {
            Some(ReconfigurationStep::TransferLeadership(node)) => {
                leadership.transfer_started_tick = Some(leadership.tick_count);
                self.raw_node.transfer_leader(to_raft_id(node));
            }
            Some(ReconfigurationStep::ChangeMembership(membership))
                if shared.are_voters_frozen && membership.voters != self.membership.voters => {}
            Some(ReconfigurationStep::ChangeMembership(membership)) => {
                leadership.queued_proposals.push(Entry {
                    term: 0,
                    is_membership: true,
                    data: encode(&membership).into(),
                });
                self.submit_proposals();
            }
            None => {}
        }
    }
}

impl Leadership {
    /// Returns the followers that have asked for notices of syncs, each with its token.
    pub fn list_notice_tokens(&self) -> Vec<(NodeId, u64)> {
        (self.followers.iter())
            .filter_map(|(&node, follower)| Some((node, follower.notice_token?)))
            .collect()
    }

    /// Stops counting `node` as healthy until it responds again, because its process may have ended.
    pub fn record_disconnect(&mut self, node: NodeId) {
        if let Some(follower) = self.followers.get_mut(&node) {
            follower.incarnation = None;
        }
    }

    /// Returns whether `node` was responsive and caught up at most `max_age_ticks` ago.
    fn was_caught_up(&self, node: NodeId, max_age_ticks: usize) -> bool {
        let tick = self
            .followers
            .get(&node)
            .and_then(|follower| follower.last_caught_up_tick);
        tick.is_some_and(|tick| self.tick_count - tick <= max_age_ticks)
    }
}
