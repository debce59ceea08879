//! The operations of [`Groups`] on a single group.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{GroupStatus, Groups, NotLeader, ReadError, StateMachine};
use crate::storage::{Entry, EntryId};
use crate::{GroupId, NodeId};

/// The bytes that one step of a search reads.
const SEARCH_READ_BYTES: u64 = 4096;

impl<S: StateMachine> Groups<S> {
    /// Returns the groups of which this node has a replica, ascending.
    pub fn iterate_groups(&self) -> impl Iterator<Item = GroupId> {
        self.replicas.keys().copied()
    }

    /// Returns the local replica's state. It can be arbitrarily old, except after a
    /// [`GroupEvent::ReadReady`](super::GroupEvent::ReadReady).
    pub fn get_state(&self, group: GroupId) -> Option<&S> {
        Some(self.replicas.get(&group)?.state())
    }

    /// Returns the condition of the local replica.
    pub fn get_status(&self, group: GroupId) -> Option<GroupStatus> {
        Some(self.replicas.get(&group)?.get_status(&self.shared))
    }

    /// Returns whether there is a local replica, and its log is empty or only imported.
    pub fn is_blank(&self, group: GroupId) -> bool {
        self.replicas.get(&group).is_some_and(|replica| {
            let index = replica.log().last_index();
            let term = replica.log().get_term(index);
            EntryId { term, index }.is_blank()
        })
    }

    /// Returns the leader that the local replica knows of, which may be this node.
    pub fn get_leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas.get(&group)?.get_leader()
    }

    /// Returns the term if this node leads `group`, has applied all earlier terms' commands, and
    /// is not handing the leadership over.
    ///
    /// The value changes only together with a
    /// [`GroupEvent::LeaderChanged`](super::GroupEvent::LeaderChanged).
    pub fn get_leader_term(&self, group: GroupId) -> Option<u64> {
        self.replicas.get(&group)?.get_leader_term()
    }

    /// Appends `command` to the log, and returns its index. Proposals between two polls share
    /// their messages and their sync.
    ///
    /// # Panics
    ///
    /// Panics if `command` is empty.
    pub fn propose(&mut self, group: GroupId, command: Bytes) -> Result<u64, NotLeader> {
        assert!(!command.is_empty(), "command for group {group} is empty");
        self.credit_proposal(group, &command);
        let replica = self.replicas.get_mut(&group).ok_or(NotLeader)?;
        replica.propose(command)
    }

    /// Lets the followers that [read](Groups::set_read_groups) `group` apply its last proposal as soon as
    /// they and the leader have synced it. It costs one message to each of them.
    pub fn expedite_commit(&mut self, group: GroupId) -> Result<(), NotLeader> {
        let replica = self.replicas.get_mut(&group).ok_or(NotLeader)?;
        replica.expedite_commit()
    }

    /// Selects the current replicas whose readers wait for [expedited](Groups::expedite_commit) commits.
    pub fn set_read_groups(&mut self, is_read: impl Fn(GroupId) -> bool) {
        for (&group, replica) in &mut self.replicas {
            replica.set_early_commit(is_read(group));
        }
    }

    /// Lets the proposals of all groups wait for later ones until `submit_at`, or until the next tick.
    pub fn delay_proposals(&mut self, submit_at: Duration) {
        self.submit_at = submit_at;
    }

    /// Asks for a [`GroupEvent::ReadReady`](super::GroupEvent::ReadReady) with `token`. Requests
    /// between two polls share one round of heartbeats.
    pub fn request_read(&mut self, group: GroupId, token: u64) -> Result<(), NotLeader> {
        let replica = self.replicas.get_mut(&group).ok_or(NotLeader)?;
        replica.request_read(token)
    }

    /// Returns the term of the local replica of `group` if it is a voter. It has voted in no later
    /// term.
    pub fn get_voter_term(&self, group: GroupId) -> Option<u64> {
        self.replicas.get(&group)?.get_voter_term()
    }

    /// Returns whether the state of `group` reflects every command that was committed when
    /// [`Groups::get_voter_term`] returned `voter_term` on `voter`.
    ///
    /// That needs no message if this node leads in that term and the two are a quorum, because a
    /// later leader would have needed the vote of one of them.
    pub fn is_read_confirmed_by(&self, group: GroupId, voter: NodeId, voter_term: u64) -> bool {
        let replica = self.replicas.get(&group);
        replica.is_some_and(|replica| replica.is_read_confirmed_by(voter, voter_term))
    }

    /// Returns the applied commands from `first_index` on, with their indexes: about `max_bytes` of
    /// them, and at least one if there is any. Indexes have gaps where Raft has its own entries.
    pub fn read_entries(
        &self,
        group: GroupId,
        first_index: u64,
        max_bytes: u64,
    ) -> Result<Vec<(u64, Bytes)>, ReadError> {
        let replica = self.replicas.get(&group).ok_or(ReadError::Unavailable)?;
        let (log, end_index) = (replica.log(), replica.applied_index() + 1);
        if first_index < log.first_index() {
            return Err(ReadError::Pruned);
        }
        let mut commands = Vec::new();
        let mut index = first_index;
        while commands.is_empty() && index < end_index {
            let entries = log.read_entries(index, end_index, max_bytes);
            for entry in entries.ok_or(ReadError::Unavailable)? {
                if entry.is_command() {
                    commands.push((index, entry.data));
                }
                index += 1;
            }
        }
        Ok(commands)
    }

    /// Returns the term of the retained entry at `index`, which may be uncommitted.
    pub(crate) fn get_entry_term(&self, group: GroupId, index: u64) -> Option<u64> {
        let log = self.replicas.get(&group)?.log();
        (log.first_index()..=log.last_index())
            .contains(&index)
            .then(|| log.get_term(index))
    }

    /// Returns the commands at `indexes` if the last of those entries has `last_term`, whether or not they
    /// are applied. Every log with that entry has the same ones before it.
    pub(crate) fn read_matching_commands(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        last_term: u64,
    ) -> Option<Vec<Bytes>> {
        let log = self.replicas.get(&group)?.log();
        if indexes.start < log.first_index()
            || self.get_entry_term(group, indexes.end - 1)? != last_term
        {
            return None;
        }
        let entries = log.read_entries(indexes.start, indexes.end, u64::MAX)?;
        let is_complete = entries.len() == indexes.count();
        let commands = entries.into_iter().filter(Entry::is_command);
        is_complete.then(|| commands.map(|entry| entry.data).collect())
    }

    /// Returns the commands that follow the applied ones, up to the first unreadable entry. They may be
    /// uncommitted.
    pub fn read_unapplied_commands(&self, group: GroupId) -> Vec<Bytes> {
        let mut commands = Vec::new();
        let Some(replica) = self.replicas.get(&group) else {
            return commands;
        };
        let (log, mut index) = (replica.log(), replica.applied_index() + 1);
        while index <= log.last_index()
            && let Some(entries) = log.read_entries(index, log.last_index() + 1, 64 << 10)
        {
            for entry in entries {
                if entry.is_command() {
                    commands.push(entry.data);
                }
                index += 1;
            }
        }
        commands
    }

    /// Returns the first retained, applied command for which `has_reached` returns `Some(true)`,
    /// with its index.
    ///
    /// `has_reached` must return `Some(false)` for a prefix of the log and `Some(true)` for the
    /// rest, or `None` for a command that does not tell. The search starts from the end, and reads
    /// a number of blocks that is logarithmic in the distance from it.
    pub fn search_entries(
        &self,
        group: GroupId,
        has_reached: impl Fn(&Bytes) -> Option<bool>,
    ) -> Result<Option<(u64, Bytes)>, ReadError> {
        let replica = self.replicas.get(&group).ok_or(ReadError::Unavailable)?;
        let mut low = replica.log().first_index();
        let mut high = replica.applied_index() + 1;
        let mut stride = 16_u64;
        let mut found = None;
        while low < high {
            let middle = high - stride.min((high - low).div_ceil(2));
            stride = stride.saturating_mul(4);
            match self.find_decisive_entry(group, middle..high, &has_reached)? {
                Some((index, _, false)) => low = index + 1,
                Some((index, command, true)) => (high, found) = (middle, Some((index, command))),
                None => high = middle,
            }
        }
        Ok(found)
    }

    /// Returns the first command in `range` for which `classify` returns a value.
    fn find_decisive_entry(
        &self,
        group: GroupId,
        mut range: Range<u64>,
        classify: impl Fn(&Bytes) -> Option<bool>,
    ) -> Result<Option<(u64, Bytes, bool)>, ReadError> {
        while !range.is_empty() {
            let commands = self.read_entries(group, range.start, SEARCH_READ_BYTES)?;
            range.start = commands.last().map_or(range.end, |(index, _)| index + 1);
            for (index, command) in commands.into_iter().filter(|(index, _)| *index < range.end) {
                if let Some(value) = classify(&command) {
                    return Ok(Some((index, command, value)));
                }
            }
        }
        Ok(None)
    }

    /// Lets the local replica delete its entries before `index`. No member may need them any more:
    /// one that has to repair them drops them instead.
    ///
    /// The most recent entries stay, and disk space is released in whole segments. A member that
    /// needs a deleted entry gets the state and the retained log instead.
    pub fn prune(&mut self, group: GroupId, index: u64) {
        if let Some(replica) = self.replicas.get_mut(&group) {
            replica.log_mut().prune(index);
        }
    }
}
