//! Sends and answers probes, and enforces the rule in [`crate::group::rejoin`].

use raft::eraftpb::{self, MessageType};

use super::Replica;
use super::reads::Read;
use crate::NodeId;
use crate::group::driver::Shared;
use crate::group::message::{Body, ProbeReply, ReplicaSummary};
use crate::group::rejoin::{Admission, Rejoin};
use crate::group::{HEARTBEAT_TICKS, StateMachine};
use crate::storage::EntryId;

/// The ticks between two warnings that a replica cannot rejoin.
const WARNING_TICKS: usize = 800;

impl<S: StateMachine> Replica<S> {
    /// Leaves Raft until the other members have answered a new round of probes.
    pub(super) fn start_rejoin(&mut self, shared: &mut Shared<S::Output>) {
        self.renew_nonce(shared);
        self.rejoin = Some(Rejoin::default());
        self.floor = None;
        self.ticks_until_probe = 0;
        #[cfg(feature = "injected-bugs")]
        if crate::injected_bugs::is_injected(crate::injected_bugs::InjectedBug::OldDiskVotes) {
            self.floor = Some(EntryId::default());
        }
    }

    /// A leader forgets this replica's acknowledgements once for each nonce that it is probed with.
    fn renew_nonce(&mut self, shared: &mut Shared<S::Output>) {
        self.nonce = shared.draw_nonce();
        self.renew_notice_token(shared);
    }

    pub(super) fn finish_rejoin_if_caught_up(&mut self) {
        if self.rejoin.is_some() && self.has_reached_floor() {
            self.rejoin = None;
            self.contacts.clear();
        }
    }

    pub(super) fn has_reached_floor(&self) -> bool {
        self.floor
            .is_some_and(|floor| self.get_last_position() >= floor)
    }

    /// Returns whether Raft may see `message`, and removes a commit index that cannot be trusted.
    pub(super) fn filter_message(
        &mut self,
        message: &mut eraftpb::Message,
        shared: &mut Shared<S::Output>,
    ) -> bool {
        let raft = &self.raw_node.raft;
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                let (term, index) = (message.log_term, message.index);
                self.floor
                    .is_some_and(|floor| EntryId { term, index } >= floor)
            }
            MessageType::MsgTimeoutNow => self.may_campaign(),
            // The leader counts on entries that this replica lacks. A probe corrects it.
            MessageType::MsgHeartbeat
                if message.term >= raft.term && message.commit > raft.raft_log.last_index() =>
            {
                if self.is_rejoining() {
                    self.renew_nonce(shared);
                } else {
                    self.start_rejoin(shared);
                }
                false
            }
            // Raft commits without comparing terms, because of what the follower has acknowledged.
            // After a rollback, only a log that ends in the leader's term is sure to match.
            MessageType::MsgHeartbeat if raft.raft_log.last_term() != message.term => {
                message.commit = 0;
                true
            }
            _ => true,
        }
    }

    pub(super) fn tick_probing(&mut self, shared: &mut Shared<S::Output>) {
        self.evaluate_rejoin(shared);
        if self.floor.is_none() && self.tick_count % WARNING_TICKS == WARNING_TICKS / 4 {
            self.log_rejoin_wait(shared);
        }
        // A leader stops sending to a member that it removes, so such a member has to ask.
        let may_be_removed = shared.is_undesired(self.group) && self.get_raft_leader().is_none();
        if self.rejoin.is_none() && !may_be_removed {
            return;
        }
        if self.ticks_until_probe > 0 {
            self.ticks_until_probe -= 1;
            return;
        }
        self.ticks_until_probe = HEARTBEAT_TICKS - 1;
        let mut targets = self.contacts.clone();
        targets.extend(self.membership.iterate_members());
        targets.extend(self.get_placed_replicas(shared).unwrap_or_default());
        for target in targets {
            self.send_probe(target, shared);
        }
    }

    fn log_rejoin_wait(&self, shared: &Shared<S::Output>) {
        let (group, awaited_nodes) = (self.group, self.list_awaited_members(shared));
        if !awaited_nodes.is_empty() {
            tracing::warn!(
                group,
                ?awaited_nodes,
                "a restarted replica needs every other member, and a quorum with intact disks; \
                 start the awaited nodes; removing one instead can lose acknowledged input"
            );
        } else if self.is_awaiting_placement(shared) {
            tracing::warn!(
                group,
                "a starting replica waits for its group's placement, which this node has yet to \
                 learn; see `blocked_on` in this node's status, and GyreNoQuorum in the runbook"
            );
        } else {
            tracing::warn!(
                group,
                "a starting replica has every member's answer, but too few voters have a log that \
                 is known to be current; see GyreNoQuorum in the runbook"
            );
        }
    }

    /// Probes `node` at once, unless it is already among the contacts.
    pub(super) fn add_contact(&mut self, node: NodeId, shared: &mut Shared<S::Output>) {
        if self.contacts.insert(node) {
            self.send_probe(node, shared);
        }
    }

    fn send_probe(&self, to: NodeId, shared: &mut Shared<S::Output>) {
        if to != self.node && !shared.lost_nodes.contains(&to) {
            let probe = Body::Probe {
                nonce: self.nonce,
                is_rejoining: self.is_rejoining(),
            };
            shared.send(to, self.group, probe);
        }
    }

    pub(super) fn handle_probe(
        &mut self,
        from: NodeId,
        nonce: u64,
        is_rejoining: bool,
        shared: &mut Shared<S::Output>,
    ) {
        if is_rejoining {
            self.renew_notice_token(shared);
            self.reset_follower_progress(from, nonce);
            if self.membership.learners.contains(&from) {
                _ = self.queue_read(Read::Probe { node: from, nonce });
            }
        }
        self.send_probe_reply(from, nonce, false, shared);
        // The sender is up now, so do not wait for the next round of probes.
        if self.floor.is_none() {
            self.add_contact(from, shared);
        }
    }

    pub(super) fn send_probe_reply(
        &self,
        to: NodeId,
        nonce: u64,
        is_confirmed: bool,
        shared: &mut Shared<S::Output>,
    ) {
        let replica = Some(ReplicaSummary {
            is_confirmed,
            ..self.summarize()
        });
        shared.send(
            to,
            self.group,
            Body::ProbeReply(ProbeReply { nonce, replica }),
        );
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        from: NodeId,
        reply: ProbeReply,
        shared: &mut Shared<S::Output>,
    ) {
        if reply.nonce != self.nonce {
            return;
        }
        if let Some(summary) = &reply.replica {
            self.is_removed |= shared.is_undesired(self.group)
                && summary.is_leader
                && summary.membership.index >= self.membership.index
                && !summary.membership.contains(self.node);
        }
        let Some(rejoin) = &mut self.rejoin else {
            return;
        };
        rejoin.record_answer(from, reply.replica);
        self.evaluate_rejoin(shared);
    }

    pub(super) fn list_awaited_members(&self, shared: &Shared<S::Output>) -> Vec<NodeId> {
        let Some(rejoin) = self.rejoin.as_ref().filter(|_| self.floor.is_none()) else {
            return Vec::new();
        };
        let placed_replicas = self.get_placed_replicas(shared).unwrap_or_default();
        let (node, lost_nodes) = (self.node, &shared.lost_nodes);
        Vec::from_iter(rejoin.list_awaited_nodes(
            node,
            &self.membership,
            lost_nodes,
            placed_replicas,
        ))
    }

    /// Returns the nodes on which the group is placed, if this replica may rely on any source.
    fn get_placed_replicas<'a>(&self, shared: &'a Shared<S::Output>) -> Option<&'a [NodeId]> {
        if let Some(placement) = &shared.placements[self.group] {
            return Some(&placement.replicas);
        }
        if !self.rejoin.as_ref()?.is_corroborated() {
            let presumed_replicas = shared.presumed_replicas.as_deref()?;
            if self.get_last_position().is_blank() {
                return Some(presumed_replicas);
            }
        }
        shared.witnessed_replicas.as_deref()
    }

    pub(super) fn is_awaiting_placement(&self, shared: &Shared<S::Output>) -> bool {
        self.floor.is_none()
            && self.get_placed_replicas(shared).is_none()
            && self.list_awaited_members(shared).is_empty()
    }

    fn evaluate_rejoin(&mut self, shared: &mut Shared<S::Output>) {
        let Some(rejoin) = &self.rejoin else {
            return;
        };
        let (own, replicas) = (self.summarize(), self.get_placed_replicas(shared));
        if let Some(admission) = rejoin.evaluate(self.node, &own, &shared.lost_nodes, replicas) {
            self.admit(admission, shared);
        }
        for member in self.list_awaited_members(shared) {
            self.add_contact(member, shared);
        }
    }

    /// Lets the replica take part in Raft. A later call can only lower the floor.
    fn admit(&mut self, Admission { term, floor }: Admission, shared: &Shared<S::Output>) {
        if let Some(previous_floor) = &mut self.floor {
            *previous_floor = floor.min(*previous_floor);
            return;
        }
        self.floor = Some(floor);
        let raft = &mut self.raw_node.raft;
        raft.become_follower(term.max(raft.term), raft::INVALID_ID);
        if raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        self.expire_election_timer(shared);
        self.campaign_if_due(shared);
        self.update_leadership();
    }

    fn summarize(&self) -> ReplicaSummary {
        let (index, term) = self.raw_node.raft.raft_log.commit_info();
        let reported_position = self.rejoin.as_ref().map(Rejoin::committed_position);
        ReplicaSummary {
            committed_position: reported_position
                .unwrap_or_default()
                .max(EntryId { term, index }),
            term: self.raw_node.raft.term,
            last_position: self.get_last_position(),
            membership: self.membership.clone(),
            is_leader: self.is_leader(),
            is_confirmed: false,
        }
    }
}
