//! Lets a restarted replica stop waiting for a minority if its [witness](crate::group::witness)
//! vouches for its disk.
//!
//! Such a replica could start without any answer. It still asks every member, and needs a quorum, so
//! that a wrong witness matters only if another member fails at the same time.

use super::Replica;
use crate::NodeId;
use crate::group::StateMachine;
use crate::group::driver::Shared;
use crate::group::rejoin::Rejoin;
use crate::group::witness::{DurableState, Witness};
use crate::storage::EntryId;

/// The election timeouts without an answer after which a member is not awaited.
const MAX_SILENCE_IN_TIMEOUTS: usize = 3;

impl<S: StateMachine> Replica<S> {
    /// Returns the state as of the last processed `Ready`.
    pub fn get_durable_state(&self) -> DurableState {
        let index = self.log().last_index();
        let term = self.log().get_term(index);
        DurableState {
            group: self.group,
            term: self.hard_state.term,
            vote: self.hard_state.vote,
            last_position: EntryId { term, index },
        }
    }

    pub fn verify_disk(&mut self, witness: &Witness) {
        self.is_disk_verified = witness.contains_state(&self.get_durable_state());
    }

    /// Returns whether the replica is known to hold every entry that it has acknowledged.
    pub fn is_current(&self) -> bool {
        self.is_disk_verified || !self.is_rejoining()
    }

    /// Returns the nodes whose answers `rejoin` does not need.
    pub(super) fn list_exempt_nodes(
        &self,
        rejoin: &Rejoin,
        shared: &Shared<S::Output>,
    ) -> Vec<NodeId> {
        let is_silent = |node: &NodeId| {
            let silent_ticks = self.tick_count - self.answer_ticks.get(node).unwrap_or(&0);
            *node != self.node && silent_ticks > MAX_SILENCE_IN_TIMEOUTS * shared.election_ticks
        };
        let membership = rejoin.find_membership(&self.membership);
        let responsive_count = membership.voters.iter().filter(|it| !is_silent(it)).count();
        let mut nodes = shared.lost_nodes.clone();
        if self.is_disk_verified
            && rejoin.is_corroborated()
            && responsive_count >= membership.quorum_size()
        {
            let placed_replicas = shared.get_placed_replicas(self.group).unwrap_or_default();
            let members = membership.iterate_members();
            nodes.extend(
                members
                    .chain(placed_replicas.iter().copied())
                    .filter(is_silent),
            );
        }
        nodes
    }
}
