//! Linearizable reads: the leader confirms its commit index with a round of heartbeats.

use std::collections::VecDeque;

use raft::ReadState;

use super::Replica;
use crate::NodeId;
use crate::codec::encode;
use crate::group::driver::Shared;
use crate::group::{GroupEvent, NotLeader, StateMachine};

/// The unanswered reads of one term.
#[derive(Default)]
pub(super) struct PendingReads {
    queued: Vec<Read>,
    /// Reads whose round of heartbeats has started, oldest first.
    rounds: VecDeque<ReadRound>,
    next_round_id: u64,
    /// The last entry that a follower may have [committed](super::early_commit) before the leader.
    pub min_index: u64,
}

impl PendingReads {
    pub fn has_queued_reads(&self) -> bool {
        !self.queued.is_empty()
    }
}

pub(super) enum Read {
    Client {
        token: u64,
    },
    /// A rejoining non-voter waits for proof that this leader is current.
    Probe {
        node: NodeId,
        nonce: u64,
    },
}

struct ReadRound {
    id: u64,
    reads: Vec<Read>,
    /// [`PendingReads::min_index`] at the start of the round.
    min_index: u64,
    /// Set once a quorum has answered.
    commit_index: Option<u64>,
}

impl<S: StateMachine> Replica<S> {
    pub fn request_read(&mut self, token: u64) -> Result<(), NotLeader> {
        self.queue_read(Read::Client { token })
    }

    pub fn get_voter_term(&self) -> Option<u64> {
        // A rejoining replica may have forgotten a vote in a later term.
        let is_voter = !self.is_rejoining() && self.membership.voters.contains(&self.node);
        is_voter.then_some(self.raw_node.raft.term)
    }

    pub fn is_read_confirmed_by(&self, voter: NodeId, voter_term: u64) -> bool {
        let raft = &self.raw_node.raft;
        self.is_leader()
            && raft.term == voter_term
            && self.get_leader_term() == Some(voter_term)
            && (self.membership).is_quorum(|node| node == self.node || node == voter)
            && self.applied_index() == raft.raft_log.committed
            && (self.leadership.as_ref())
                .is_some_and(|it| it.reads.min_index <= self.applied_index())
    }

    pub(super) fn queue_read(&mut self, read: Read) -> Result<(), NotLeader> {
        self.get_announced_leadership()?.reads.queued.push(read);
        Ok(())
    }

    pub(super) fn submit_reads(&mut self) {
        if let Some(leadership) = &mut self.leadership
            && !leadership.reads.queued.is_empty()
        {
            let id = leadership.reads.next_round_id;
            leadership.reads.next_round_id += 1;
            leadership.reads.rounds.push_back(ReadRound {
                id,
                reads: std::mem::take(&mut leadership.reads.queued),
                min_index: leadership.reads.min_index,
                commit_index: None,
            });
            self.raw_node.read_index(encode(&(leadership.term, id)));
        }
    }

    pub(super) fn record_read_states(&mut self, read_states: Vec<ReadState>) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        for read_state in read_states {
            let mut rounds = leadership.reads.rounds.iter_mut();
            if let Some(round) =
                rounds.find(|round| encode(&(leadership.term, round.id)) == read_state.request_ctx)
            {
                round.commit_index = Some(read_state.index.max(round.min_index));
            }
        }
    }

    /// Answers the reads whose commit index has been confirmed and applied.
    pub(super) fn release_reads(&mut self, shared: &mut Shared<S::Output>) {
        let (group, applied_index) = (self.group, self.applied_index());
        let is_applied = |round: &mut ReadRound| {
            round
                .commit_index
                .is_some_and(|index| index <= applied_index)
        };
        while let Some(leadership) = &mut self.leadership
            && let Some(round) = leadership.reads.rounds.pop_front_if(is_applied)
        {
            for read in round.reads {
                match read {
                    Read::Client { token } => {
                        shared.events.push(GroupEvent::ReadReady { group, token });
                    }
                    Read::Probe { node, nonce } => self.send_probe_reply(node, nonce, true, shared),
                }
            }
        }
    }
}
