//! Continues a group of two voters after an operator has declared one of them lost.
//!
//! A quorum of two voters is both. So the survivor holds every committed entry, and nothing that it
//! holds can have been superseded, up to and including the next change of membership.

use raft::GetEntriesContext;

use super::Replica;
use crate::codec::encode;
use crate::group::StateMachine;
use crate::group::driver::Shared;
use crate::group::raft_adapter::{convert_from_raft_entry, convert_to_raft_entry};
use crate::storage::{Entry, Membership};

impl<S: StateMachine> Replica<S> {
    /// Appends and commits the removal of the only other voter, if that is lost.
    pub(super) fn remove_lost_voter(&mut self, shared: &Shared<S::Output>) {
        let lost_node = match self.membership.voters[..] {
            [own, other] | [other, own] if own == self.node => other,
            _ => return,
        };
        if !shared.lost_nodes.contains(&lost_node)
            || self.is_rejoining()
            || self.get_raft_leader().is_some()
            || self.has_unsynced_entries()
        {
            return;
        }
        let raft = &mut self.raw_node.raft;
        let context = GetEntriesContext::empty(false);
        let Ok(unapplied_entries) = raft.raft_log.entries(self.state_index + 1, None, context)
        else {
            return;
        };
        // A pending change comes first. If it adds a voter, there is a quorum without the lost one.
        if let Some(change) =
            (unapplied_entries.iter()).find(|entry| convert_from_raft_entry(entry).is_membership)
        {
            return raft.raft_log.commit_to(change.index);
        }
        tracing::warn!(
            group = self.group,
            lost_node,
            "removing the lost one of two voters"
        );
        let membership = Membership {
            voters: vec![self.node],
            ..self.membership.clone()
        };
        let (term, index) = (raft.term + 1, raft.raft_log.last_index() + 1);
        let entry = Entry {
            term,
            is_membership: true,
            data: encode(&membership).into(),
        };
        raft.become_follower(term, raft::INVALID_ID);
        raft.raft_log.append(&[convert_to_raft_entry(index, entry)]);
        raft.raft_log.commit_to(index);
    }
}
