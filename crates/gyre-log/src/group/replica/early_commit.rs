//! Lets a follower commit an entry two messages before its leader could report the commit.
//!
//! If the leader and one follower are a quorum, an entry of the leader's term is committed once both
//! have synced it in that term. So the leader reports its own sync in a [`SyncNotice`], and the follower
//! counts the quorum itself. The leader's linearizable reads then wait for that entry.
//!
//! The leader may lose its disk after the notice. Its [rejoin](crate::group::rejoin) then relies on the
//! follower's answer to a probe, which covers the entry only if the entry arrived first. A notice
//! therefore repeats a token of the follower, which each such answer replaces.

use raft::StateRole;

use super::Replica;
use crate::NodeId;
use crate::group::driver::Shared;
use crate::group::message::{Body, SyncNotice};
use crate::group::{NotLeader, StateMachine};

/// The state of a replica as a follower.
#[derive(Default)]
pub(super) struct EarlyCommit {
    /// See [`Groups::set_read_groups`](crate::Groups::set_read_groups).
    pub is_enabled: bool,
    token: u64,
    /// The latest notice, until this replica has synced its entry too.
    notice: Option<SyncNotice>,
}

impl<S: StateMachine> Replica<S> {
    /// Returns the token for the leader's notices, if this replica needs them.
    pub(super) fn get_notice_token(&self) -> Option<u64> {
        (self.early_commit.is_enabled).then_some(self.early_commit.token)
    }

    pub fn set_early_commit(&mut self, is_enabled: bool) {
        self.early_commit.is_enabled = is_enabled;
    }

    /// Invalidates every notice that has been sent so far.
    pub(super) fn renew_notice_token(&mut self, shared: &mut Shared<S::Output>) {
        self.early_commit.token = shared.draw_nonce();
    }

    /// Makes the sync of the last proposal send notices.
    pub fn expedite_commit(&mut self) -> Result<(), NotLeader> {
        let index = self.raw_node.raft.raft_log.last_index() + self.count_queued_proposals();
        self.get_announced_leadership()?.expedited_index = Some(index);
        Ok(())
    }

    /// Sends the notices that a sync has made due, if the replica leads.
    pub(super) fn send_sync_notices(&mut self, shared: &mut Shared<S::Output>) {
        let raft = &self.raw_node.raft;
        let is_synced = |index: &mut u64| *index <= raft.raft_log.persisted;
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let Some(index) = leadership.expedited_index.take_if(is_synced) else {
            return;
        };
        if raft.has_pending_conf() {
            return;
        }
        for (follower, token) in leadership.list_notice_tokens() {
            if (self.membership).is_quorum(|node| node == self.node || node == follower) {
                leadership.reads.min_index = index;
                let term = leadership.term;
                let notice = SyncNotice { term, index, token };
                shared.send(follower, self.group, Body::Synced(notice));
            }
        }
    }

    pub(super) fn record_sync_notice(&mut self, from: NodeId, notice: SyncNotice) {
        if self.get_raft_leader() == Some(from) {
            self.early_commit.notice = Some(notice);
        }
    }

    /// Commits the entry of the latest notice, if this replica has synced it in the notice's term.
    pub(super) fn commit_noticed_entry(&mut self) {
        let raft = &mut self.raw_node.raft;
        let is_synced = |notice: &mut SyncNotice| notice.index <= raft.raft_log.persisted;
        if let Some(notice) = self.early_commit.notice.take_if(is_synced)
            && notice.token == self.early_commit.token
            && (raft.state, raft.term) == (StateRole::Follower, notice.term)
        {
            raft.raft_log.maybe_commit(notice.index, notice.term);
        }
    }
}
