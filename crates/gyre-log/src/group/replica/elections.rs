//! Decides when a replica campaigns.
//!
//! Voters campaign in a fixed order instead of at random times: the preferred leader first, the
//! others a few ticks apart. That avoids split votes, and keeps simulations deterministic.

use super::Replica;
use crate::NodeId;
use crate::group::StateMachine;
use crate::group::driver::Shared;

/// The ticks between the campaigns of consecutive voters.
const STAGGER_TICKS: usize = 2;
/// The ticks after which an unanswered pre-vote is repeated.
const RETRY_TICKS: usize = 2;

impl<S: StateMachine> Replica<S> {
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
        self.previous_leader = self.get_raft_leader().or(self.previous_leader);
        let elapsed = self.raw_node.raft.election_elapsed;
        if self.is_leader() || elapsed < shared.election_ticks + self.count_delay_ticks(shared) {
            return;
        }
        if self.raw_node.raft.promotable() && self.has_reached_floor() {
            // Winning the pre-vote resets the timer again, which leaves time for the real vote.
            self.raw_node.raft.election_elapsed = shared.election_ticks - RETRY_TICKS;
            self.raw_node
                .campaign()
                .expect("Raft refused a local campaign");
        } else {
            self.raw_node.raft.leader_id = raft::INVALID_ID;
        }
    }

    /// Returns the ticks by which this replica's campaign follows the first voter's.
    fn count_delay_ticks(&self, shared: &Shared<S::Output>) -> usize {
        let placement = shared.placements[self.group].as_ref();
        let preferred_leader = placement.map_or(shared.initial_leaders[self.group], |placement| {
            placement.preferred_leader
        });
        let get_order = |node| {
            (
                Some(node) == self.previous_leader,
                node != preferred_leader,
                node,
            )
        };
        let voters = self.membership.voters.iter();
        STAGGER_TICKS
            * voters
                .filter(|&&voter| get_order(voter) < get_order(self.node))
                .count()
    }
}
