//! One node's replica of one group.

mod early_commit;
mod elections;
mod leadership;
mod lost_voter;
mod probing;
mod reads;
mod ready;
mod repair;

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};

use super::driver::Shared;
use super::message::Body;
use super::raft_adapter::{
    RaftStorage, build_raft_snapshot, create_raw_node, to_node_id, to_raft_id,
};
use super::rejoin::Rejoin;
use super::{GroupMessage, GroupStatus, Placement, StateMachine};
use crate::codec::encode;
use crate::storage::{
    Entry, EntryId, HardState, Membership, RecoveredLog, RecoveredReplica, ReplicaLog, Snapshot,
    WalRecord,
};
use crate::{GroupId, NodeId};
use early_commit::EarlyCommit;
use leadership::Leadership;

pub(super) struct Replica<S> {
    group: GroupId,
    node: NodeId,
    raw_node: RawNode<RaftStorage>,
    /// The hard state as of the last processed `Ready`.
    hard_state: HardState,
    state: S,
    membership: Membership,
    /// `state` and `membership` reflect the entries up to this index. After a snapshot it exceeds
    /// Raft's applied index until the log has caught up.
    state_index: u64,

    /// The number of the last `Ready` that waits for a sync, and the messages that wait with it.
    unsynced_ready: Option<u64>,
    held_messages: Vec<(NodeId, GroupMessage)>,

    /// Identifies the probes of this start of the replica.
    nonce: u64,
    /// Present from the start until the log has reached the floor.
    rejoin: Option<Rejoin>,
    /// `None` while the replica ignores Raft. See [`super::rejoin`].
    floor: Option<EntryId>,
    /// Nodes to probe that `membership` may lack.
    contacts: BTreeSet<NodeId>,
    ticks_until_probe: usize,
    is_removed: bool,
    /// Entries for a repair that wait to be written, with their sender and first index.
    fetched_entries: Option<(NodeId, u64, Vec<Entry>)>,

    early_commit: EarlyCommit,

    leadership: Option<Leadership>,
    /// The leader and leader term as of the last `LeaderChanged` event.
    announced_leader: (Option<NodeId>, Option<u64>),
    /// The last known leader, which is presumed dead during an election.
    previous_leader: Option<NodeId>,
    /// The term that this replica last campaigned for, unless it has known a leader since.
    campaign_term: Option<u64>,
    /// The pre-votes that the preferred leader has asked for since this replica's last campaign.
    preferred_pre_vote_count: usize,
    /// The tick in which this replica last challenged its leader.
    challenge_tick: Option<usize>,
    /// The current term, and the first tick in it.
    term_start: (u64, usize),
    /// The ticks since the start.
    tick_count: usize,
}

impl<S: StateMachine> Replica<S> {
    /// Creates a founding replica of a new cluster's group.
    pub fn create_initial(
        group: GroupId,
        placement: &Placement,
        shared: &mut Shared<S::Output>,
    ) -> Self {
        let EntryId { term, index } = EntryId::INITIAL;
        let mut membership = Membership {
            index,
            voters: placement.replicas.clone(),
            learners: Vec::new(),
            replacement: None,
        };
        membership.voters.sort_unstable();
        let hard_state = HardState {
            term,
            vote: 0,
            commit_index: index,
        };
        let log = shared.directories.create_log(group, EntryId::INITIAL);
        Self::new(group, log, hard_state, membership, index, shared)
    }

    /// Creates a replica that knows nothing, and asks `contact` about the group.
    pub fn create_empty(group: GroupId, contact: NodeId, shared: &mut Shared<S::Output>) -> Self {
        let log = shared.directories.create_log(group, EntryId::default());
        let (hard_state, membership) = Default::default();
        let mut replica = Self::new(group, log, hard_state, membership, 0, shared);
        replica.contacts.insert(contact);
        replica.stage_checkpoint(shared);
        replica
    }

    /// Also returns the [`RecoveredLog::rollback_error`].
    pub fn recover(
        group: GroupId,
        recovered: RecoveredReplica,
        shared: &mut Shared<S::Output>,
    ) -> io::Result<(Self, Option<io::Error>)> {
        let RecoveredReplica {
            log,
            applied_index,
            snapshot,
            updates,
        } = recovered;
        let RecoveredLog {
            log,
            hard_state,
            rollback_error,
        } = shared.directories.recover_log(group, log, updates)?;
        let membership = snapshot.membership;
        let mut replica = Self::new(group, log, hard_state, membership, applied_index, shared);
        replica.state = S::decode_state(&snapshot.state)?;
        replica.state_index = snapshot.index;
        Ok((replica, rollback_error))
    }

    fn new(
        group: GroupId,
        log: ReplicaLog,
        hard_state: HardState,
        membership: Membership,
        applied_index: u64,
        shared: &mut Shared<S::Output>,
    ) -> Self {
        let (node, ticks) = (shared.node, shared.election_ticks);
        let mut replica = Self {
            group,
            node,
            raw_node: create_raw_node(node, log, hard_state, &membership, applied_index, ticks),
            hard_state,
            state: S::default(),
            membership,
            state_index: applied_index,
            unsynced_ready: None,
            held_messages: Vec::new(),
            nonce: 0,
            rejoin: None,
            floor: None,
            contacts: BTreeSet::new(),
            ticks_until_probe: 0,
            is_removed: false,
            fetched_entries: None,
            early_commit: EarlyCommit::default(),
            leadership: None,
            announced_leader: (None, None),
            previous_leader: None,
            campaign_term: None,
            preferred_pre_vote_count: 0,
            challenge_tick: None,
            term_start: (0, 0),
            tick_count: 0,
        };
        replica.start_rejoin(shared);
        replica
    }

    pub fn state(&self) -> &S {
        &self.state
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn log(&self) -> &ReplicaLog {
        &self.raw_node.store().log
    }

    pub fn log_mut(&mut self) -> &mut ReplicaLog {
        &mut self.raw_node.mut_store().log
    }

    pub fn applied_index(&self) -> u64 {
        self.raw_node.raft.raft_log.applied
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed
    }

    /// Returns whether the replica has yet to catch up since it started.
    pub fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        self.announced_leader.0
    }

    pub fn get_leader_term(&self) -> Option<u64> {
        self.announced_leader.1
    }

    pub fn get_status(&self, shared: &Shared<S::Output>) -> GroupStatus {
        GroupStatus {
            term: self.raw_node.raft.term,
            leader: self.get_leader(),
            membership: self.membership.clone(),
            healthy_voters: self.list_healthy_voters(shared),
            damaged_voters: self.list_damaged_voters(),
            is_damaged: self.log().is_damaged(),
            is_rejoining: self.is_rejoining(),
            is_current: !self.is_rejoining(),
            awaited_members: self.list_awaited_members(shared),
            is_awaiting_placement: self.is_awaiting_placement(shared),
            first_index: self.log().first_index(),
            applied_index: self.applied_index(),
            last_index: self.get_last_position().index + self.count_queued_proposals(),
        }
    }

    pub fn handle_message(&mut self, from: NodeId, body: Body, shared: &mut Shared<S::Output>) {
        match body {
            Body::Probe {
                nonce,
                is_rejoining,
            } => self.handle_probe(from, nonce, is_rejoining, shared),
            Body::ProbeReply(reply) => self.handle_probe_reply(from, reply, shared),
            Body::FetchEntries { first_index } => self.handle_fetch(from, first_index, shared),
            Body::Entries {
                first_index,
                entries,
            } => self.handle_fetched_entries(from, first_index, entries),
            Body::Pruned { first_index } => self.log_mut().prune(first_index),
            _ if self.floor.is_none() => self.add_contact(from, shared),
            Body::Raft(message) => {
                let follower = message.follower;
                if let Some(message) = message.into_raft(from, self.node) {
                    if let Some(follower) = follower {
                        self.record_response(from, follower, &message);
                    }
                    self.step_raft(message, shared);
                }
            }
            Body::Snapshot {
                term,
                base,
                snapshot,
            } => {
                let mut message = eraftpb::Message {
                    msg_type: MessageType::MsgSnapshot,
                    from: to_raft_id(from),
                    to: to_raft_id(self.node),
                    term,
                    ..Default::default()
                };
                let data = encode(&snapshot).into();
                message.set_snapshot(build_raft_snapshot(base, &snapshot.membership, data));
                self.step_raft(message, shared);
            }
            Body::Resign { term } if term == self.raw_node.raft.term => {
                self.suspect_leader(from, shared);
            }
            Body::Resign { .. } => {}
            Body::Synced(notice) => self.record_sync_notice(from, notice),
        }
    }

    fn step_raft(&mut self, mut message: eraftpb::Message, shared: &mut Shared<S::Output>) {
        if self.filter_message(&mut message, shared) && !self.would_abort_challenge(&message) {
            self.observe_vote_request(&message, shared);
            let is_new_election = message.msg_type == MessageType::MsgRequestVote
                && message.term > self.raw_node.raft.term;
            // Raft refuses only responses from nodes that are not members.
            let _ = self.raw_node.step(message);
            if is_new_election {
                self.compete_with_rejected_candidate(shared);
            }
            self.update_leadership();
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId, shared: &Shared<S::Output>) {
        self.raw_node.report_unreachable(to_raft_id(node));
        if let Some(leadership) = &mut self.leadership {
            leadership.record_disconnect(node);
        }
        self.suspect_leader(node, shared);
    }

    pub fn advance_timers(&mut self, shared: &mut Shared<S::Output>) -> io::Result<()> {
        self.tick_count += 1;
        if self.term_start.0 != self.raw_node.raft.term {
            self.term_start = (self.raw_node.raft.term, self.tick_count);
        }
        self.tick_probing(shared);
        if self.floor.is_some() {
            self.submit_proposals();
            self.tick_leadership(shared);
            self.raw_node.tick();
            self.remove_lost_voter(shared);
            self.campaign_if_due(shared);
            self.challenge_unreachable_leader(shared);
            self.update_leadership();
        }
        self.tick_repair(shared)
    }

    fn is_leader(&self) -> bool {
        self.raw_node.raft.state == StateRole::Leader
    }

    fn get_raft_leader(&self) -> Option<NodeId> {
        to_node_id(self.raw_node.raft.leader_id)
    }

    fn get_last_position(&self) -> EntryId {
        let raft_log = &self.raw_node.raft.raft_log;
        EntryId {
            term: raft_log.last_term(),
            index: raft_log.last_index(),
        }
    }

    fn capture_snapshot(&self) -> Snapshot {
        Snapshot {
            index: self.state_index,
            membership: self.membership.clone(),
            state: Bytes::from(self.state.encode_state()),
        }
    }

    /// Returns the records that describe the replica as of the last processed `Ready`.
    pub fn build_checkpoint(&self) -> [WalRecord; 4] {
        let snapshot = self.capture_snapshot();
        (self.log()).build_checkpoint(self.group, self.hard_state, self.applied_index(), snapshot)
    }

    fn stage_checkpoint(&self, shared: &mut Shared<S::Output>) {
        for record in self.build_checkpoint() {
            shared.wal.stage(&record);
        }
    }
}
