//! Decides when a replica campaigns.
//!
//! Voters campaign in a fixed order instead of at random times: the preferred leader first, the
//! others a few ticks apart. That avoids split votes, and keeps simulations deterministic.

use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::NodeId;
use crate::group::StateMachine;
use crate::group::driver::Shared;
use crate::group::raft_adapter::to_raft_id;

/// The ticks between the campaigns of consecutive voters.
const STAGGER_TICKS: usize = 2;
/// The ticks after which an unanswered pre-vote is repeated.
const RETRY_TICKS: usize = 2;
/// The pre-votes after which the preferred leader is presumed cut off from the current one.
const MAX_PREFERRED_PRE_VOTES: usize = 5;
/// A term is stable once it has lasted for this many election timeouts.
const STABLE_TERM_TIMEOUTS: usize = 4;
/// The ticks by which the timers of two followers of a failed leader can differ.
const TIMER_SKEW_TICKS: usize = 2;

impl<S: StateMachine> Replica<S> {
    /// Returns the election timeout of the current term, in ticks.
    pub(super) fn get_election_ticks(&self, shared: &Shared<S::Output>) -> usize {
        let (term, first_tick) = self.term_start;
        let is_stable = term == self.raw_node.raft.term
            && self.tick_count - first_tick >= STABLE_TERM_TIMEOUTS * shared.election_ticks;
        match is_stable {
            true => shared.stable_election_ticks,
            false => shared.election_ticks,
        }
    }

    /// Expires Raft's timer, which has the full timeout, `early_ticks` before that of the term.
    fn suspect_silent_leader(&mut self, early_ticks: usize, shared: &Shared<S::Output>) {
        if let Some(leader) = self.get_raft_leader()
            && self.raw_node.raft.election_elapsed + early_ticks >= self.get_election_ticks(shared)
        {
            self.suspect_leader(leader, shared);
        }
    }

    /// Stops waiting for heartbeats from `node`, if it is the leader.
    pub(super) fn suspect_leader(&mut self, node: NodeId, shared: &Shared<S::Output>) {
        if !self.is_leader() && self.get_raft_leader() == Some(node) {
            self.expire_election_timer(shared);
        }
    }

    pub(super) fn expire_election_timer(&mut self, shared: &Shared<S::Output>) {
        let elapsed = &mut self.raw_node.raft.election_elapsed;
        *elapsed = shared.election_ticks.max(*elapsed);
    }

    pub(super) fn campaign_if_due(&mut self, shared: &Shared<S::Output>) {
        if let Some(leader) = self.get_raft_leader() {
            self.previous_leader = Some(leader);
            self.campaign_term = None;
        }
        self.suspect_silent_leader(0, shared);
        let elapsed = self.raw_node.raft.election_elapsed;
        if self.is_leader() || elapsed < shared.election_ticks + self.count_delay_ticks(shared) {
            return;
        }
        if self.may_campaign() {
            // Winning the pre-vote resets the timer again, which leaves time for the real vote.
            self.raw_node.raft.election_elapsed = shared.election_ticks - RETRY_TICKS;
            self.campaign();
        } else {
            self.raw_node.raft.leader_id = raft::INVALID_ID;
        }
    }

    pub(super) fn observe_vote_request(
        &mut self,
        message: &eraftpb::Message,
        shared: &Shared<S::Output>,
    ) {
        let is_pre_vote = message.msg_type == MessageType::MsgRequestPreVote;
        if is_pre_vote && message.from == to_raft_id(shared.get_preferred_leader(self.group)) {
            self.preferred_pre_vote_count += 1;
        }
        if is_pre_vote {
            self.suspect_silent_leader(TIMER_SKEW_TICKS, shared);
        }
        // Raft ignores candidates for as long as it hears from its leader.
        if (is_pre_vote || message.msg_type == MessageType::MsgRequestVote)
            && self.is_leader_down(shared)
        {
            self.expire_election_timer(shared);
        }
    }

    /// Campaigns soon if a candidate has just deposed the leader but has a worse log than this
    /// replica. Its election may fail, and then nobody should wait for another timeout.
    pub(super) fn compete_with_rejected_candidate(&mut self, shared: &Shared<S::Output>) {
        let raft = &self.raw_node.raft;
        if raft.vote == raft::INVALID_ID && raft.leader_id == raft::INVALID_ID {
            self.expire_election_timer(shared);
        }
    }

    /// Campaigns against a leader that this follower hears but the nodes that need it do not.
    ///
    /// A failed challenge delays this follower's acknowledgements by one tick. After a successful
    /// one, it hands over to the preferred leader once that has caught up.
    pub(super) fn challenge_unreachable_leader(&mut self, shared: &Shared<S::Output>) {
        let preferred_leader = shared.get_preferred_leader(self.group);
        if self
            .get_raft_leader()
            .is_none_or(|leader| leader == self.node || leader == preferred_leader)
        {
            self.preferred_pre_vote_count = 0;
        }
        let period = STAGGER_TICKS * self.membership.voters.len().max(1);
        let is_own_turn = self.tick_count % period == self.count_delay_ticks(shared);
        let is_unreachable =
            self.is_leader_down(shared) || self.preferred_pre_vote_count >= MAX_PREFERRED_PRE_VOTES;
        if is_unreachable && is_own_turn && self.may_campaign() {
            self.preferred_pre_vote_count = 0;
            self.challenge_tick = Some(self.tick_count);
            self.campaign();
        }
    }

    /// Returns whether `message` would end a challenge before the pre-votes have had time to arrive.
    pub(super) fn would_abort_challenge(&self, message: &eraftpb::Message) -> bool {
        self.challenge_tick == Some(self.tick_count)
            && message.term == self.raw_node.raft.term
            && self.raw_node.raft.state == StateRole::PreCandidate
            && matches!(
                message.msg_type,
                MessageType::MsgAppend | MessageType::MsgHeartbeat
            )
    }

    fn is_leader_down(&self, shared: &Shared<S::Output>) -> bool {
        let leader = self.get_raft_leader().filter(|_| !self.is_leader());
        leader.is_some_and(|leader| shared.down_nodes.contains(&leader))
    }

    pub(super) fn may_campaign(&self) -> bool {
        // `raft` panics if it campaigns on an unsynced snapshot, or wins with unsynced entries.
        // Only a sole voter can win before the sync, because vote requests wait for it.
        let must_sync_first = self.has_unsynced_snapshot()
            || self.membership.voters.len() == 1 && self.has_unsynced_entries();
        self.raw_node.raft.promotable() && self.has_reached_floor() && !must_sync_first
    }

    fn campaign(&mut self) {
        self.campaign_term = Some(self.raw_node.raft.term + 1);
        self.raw_node
            .campaign()
            .expect("Raft refused a local campaign");
    }

    /// Returns the ticks by which this replica's campaign follows the first voter's.
    fn count_delay_ticks(&self, shared: &Shared<S::Output>) -> usize {
        let preferred_leader = shared.get_preferred_leader(self.group);
        // Voters that disagree on the previous or preferred leader can claim the same turn and split
        // the vote. They retry in the order of their ids, or they would split it again.
        let raft = &self.raw_node.raft;
        let is_retry = self.campaign_term == Some(raft.term) && raft.vote == raft.id;
        let get_order = |node| {
            let preference = (Some(node) == self.previous_leader, node != preferred_leader);
            ((!is_retry).then_some(preference), node)
        };
        let voters = self.membership.voters.iter();
        STAGGER_TICKS
            * voters
                .filter(|&&voter| get_order(voter) < get_order(self.node))
                .count()
    }
}
