//! Repairs a damaged segment with entries from the other members.
//!
//! The replica keeps voting meanwhile, but does not count as healthy. Discarding it instead would also
//! drop its recent entries, and turn one flipped bit into the loss of a whole copy.

use std::io;

use super::Replica;
use crate::NodeId;
use crate::group::driver::Shared;
use crate::group::message::Body;
use crate::group::recovery::tolerate_damage;
use crate::group::{HEARTBEAT_TICKS, StateMachine};
use crate::storage::{Entry, tolerate_full_disk};

/// The bytes of entries in one answer.
const FETCH_BYTES: u64 = 1 << 20;

impl<S: StateMachine> Replica<S> {
    /// Starts a repair if a read has failed, and asks the members in turn for what it needs.
    pub(super) fn tick_repair(&mut self, shared: &mut Shared<S::Output>) -> io::Result<()> {
        // A replica that is catching up may have a membership from before its group grew.
        let may_have_grown = self.membership.voters.len() == 1
            && self.is_rejoining()
            && shared.directories.owner().has_peers;
        if !may_have_grown
            && !self.log().is_repairing()
            && let Some((index, error)) = self.log().take_read_error()
        {
            tolerate_damage(self.group, &self.membership, error)?;
            tolerate_full_disk(self.log_mut().start_repair(index))?;
        }
        if self.log().get_needed_index().is_none() {
            tolerate_full_disk(self.log_mut().continue_repair(Vec::new()))?;
        }
        if self.tick_count.is_multiple_of(HEARTBEAT_TICKS) {
            let peers = || {
                self.membership
                    .iterate_members()
                    .filter(|&node| node != self.node)
            };
            let turn = self.tick_count / HEARTBEAT_TICKS % peers().count().max(1);
            if let Some(peer) = peers().nth(turn) {
                self.fetch_entries(peer, shared);
            }
        }
        Ok(())
    }

    fn fetch_entries(&self, peer: NodeId, shared: &mut Shared<S::Output>) {
        if let Some(first_index) = self.log().get_needed_index() {
            shared.send(peer, self.group, Body::FetchEntries { first_index });
        }
    }

    /// Answers with applied entries, which are the same on every replica that has them.
    pub(super) fn handle_fetch(
        &self,
        from: NodeId,
        first_index: u64,
        shared: &mut Shared<S::Output>,
    ) {
        let end_index = self.applied_index() + 1;
        if first_index < self.log().first_index() {
            let first_index = self.log().first_index();
            shared.send(from, self.group, Body::Pruned { first_index });
        } else if first_index < end_index
            && let Some(entries) = self.log().read_entries(first_index, end_index, FETCH_BYTES)
        {
            shared.send(
                from,
                self.group,
                Body::Entries {
                    first_index,
                    entries,
                },
            );
        }
    }

    pub(super) fn handle_fetched_entries(
        &mut self,
        from: NodeId,
        first_index: u64,
        entries: Vec<Entry>,
    ) {
        if self.log().get_needed_index() == Some(first_index) {
            self.fetched_entries = Some((from, first_index, entries));
        }
    }

    /// Writes the entries that have arrived, and asks their sender for more.
    pub(super) fn continue_repair(&mut self, shared: &mut Shared<S::Output>) -> io::Result<()> {
        if let Some((peer, first_index, entries)) = self.fetched_entries.take()
            && self.log().get_needed_index() == Some(first_index)
        {
            self.log_mut().continue_repair(entries)?;
            if self.log().get_needed_index() != Some(first_index) {
                self.fetch_entries(peer, shared);
            }
        }
        Ok(())
    }
}
