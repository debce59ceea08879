//! Connects Gyre's storage types to the `raft` crate.

use bytes::Bytes;
use raft::eraftpb::{self, ConfChangeType, ConfState, EntryType};
use raft::{GetEntriesContext, RaftState, RawNode, StorageError};

use crate::NodeId;
use crate::storage::{Entry, EntryId, HardState, Membership, ReplicaLog};

/// An append message holds entries up to this size, or one larger entry.
const MAX_APPEND_BYTES: u64 = 512 << 10;
/// The unacknowledged append messages per follower. Further entries wait and share a message.
const MAX_APPENDS_IN_FLIGHT: usize = 8;

/// Raft reserves id 0.
pub(super) fn to_raft_id(node: NodeId) -> u64 {
    u64::from(node) + 1
}

pub(super) fn to_node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|node| node as NodeId)
}

/// A membership travels in the entry's `context`. Its `data` stays empty, which Raft accepts as a
/// configuration change without parsing any bytes.
pub(super) fn convert_to_raft_entry(index: u64, entry: Entry) -> eraftpb::Entry {
    let (entry_type, data, context) = if entry.is_membership {
        (EntryType::EntryConfChange, Bytes::new(), entry.data)
    } else {
        (EntryType::EntryNormal, entry.data, Bytes::new())
    };
    eraftpb::Entry {
        entry_type,
        term: entry.term,
        index,
        data,
        context,
        ..Default::default()
    }
}

/// Converts `entry` for a leader with `membership`. In a joint configuration, Raft accepts only the
/// kind of change that ends it.
pub(super) fn convert_to_proposal(entry: Entry, membership: &Membership) -> eraftpb::Entry {
    let ends_replacement = entry.is_membership && membership.replacement.is_some();
    let mut proposal = convert_to_raft_entry(0, entry);
    if ends_replacement {
        proposal.entry_type = EntryType::EntryConfChangeV2;
    }
    proposal
}

pub(super) fn convert_from_raft_entry(entry: &eraftpb::Entry) -> Entry {
    let is_membership = entry.entry_type != EntryType::EntryNormal;
    let data = if is_membership {
        &entry.context
    } else {
        &entry.data
    };
    Entry {
        term: entry.term,
        is_membership,
        data: data.clone(),
    }
}

fn build_conf_state(membership: &Membership) -> ConfState {
    let convert = |nodes: &[NodeId]| nodes.iter().copied().map(to_raft_id).collect::<Vec<_>>();
    let mut state = ConfState::from((convert(&membership.voters), convert(&membership.learners)));
    if let Some([leaving, joining]) = membership.replacement {
        state.voters_outgoing = state.voters.clone();
        (state.voters_outgoing).retain(|&id| id != to_raft_id(joining));
        state.voters.retain(|&id| id != to_raft_id(leaving));
    }
    state
}

/// Returns the Raft change from `old` to `new`, which differ in one node.
pub(super) fn build_conf_change(old: &Membership, new: &Membership) -> eraftpb::ConfChangeV2 {
    let mut change = eraftpb::ConfChangeV2::default();
    // An empty change ends a joint configuration.
    if old.replacement.is_some() {
        return change;
    }
    let find_missing = |nodes: &[NodeId], others: &[NodeId]| {
        nodes.iter().copied().find(|node| !others.contains(node))
    };
    let (change_type, node) = if let Some(node) = find_missing(&new.voters, &old.voters) {
        (ConfChangeType::AddNode, node)
    } else if let Some(node) = find_missing(&new.learners, &old.learners) {
        (ConfChangeType::AddLearnerNode, node)
    } else {
        let node = old.iterate_members().find(|&node| !new.contains(node));
        let node = node.unwrap_or_else(|| panic!("membership {new:?} must differ from {old:?}"));
        (ConfChangeType::RemoveNode, node)
    };
    let removal = (new.replacement).map(|[leaving, _]| (ConfChangeType::RemoveNode, leaving));
    if removal.is_some() {
        change.transition = eraftpb::ConfChangeTransition::Explicit;
    }
    for (change_type, node) in [(change_type, node)].into_iter().chain(removal) {
        change.changes.push(eraftpb::ConfChangeSingle {
            change_type,
            node_id: to_raft_id(node),
            ..Default::default()
        });
    }
    change
}

pub(super) fn build_raft_snapshot(
    base: EntryId,
    membership: &Membership,
    data: Bytes,
) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot {
        data,
        ..Default::default()
    };
    let metadata = snapshot.mut_metadata();
    metadata.index = base.index;
    metadata.term = base.term;
    metadata.set_conf_state(build_conf_state(membership));
    snapshot
}

/// What Raft reads of a replica.
pub(super) struct RaftStorage {
    pub log: ReplicaLog,
    initial_state: RaftState,
}

/// Starts Raft as a follower.
///
/// Raft's own election timer is disabled, because it draws from the thread's random generator.
pub(super) fn create_raw_node(
    node: NodeId,
    log: ReplicaLog,
    hard_state: HardState,
    membership: &Membership,
    applied_index: u64,
    election_ticks: usize,
) -> RawNode<RaftStorage> {
    let config = raft::Config {
        id: to_raft_id(node),
        applied: applied_index,
        // The replica drops the heartbeats that are not due.
        heartbeat_tick: 1,
        election_tick: election_ticks,
        min_election_tick: usize::MAX - 1,
        max_election_tick: usize::MAX,
        max_size_per_msg: MAX_APPEND_BYTES,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        check_quorum: true,
        pre_vote: true,
        // Only leaders serve, so followers can learn the commit index from the next append.
        skip_bcast_commit: true,
        ..Default::default()
    };
    let raft_hard_state = eraftpb::HardState {
        term: hard_state.term,
        vote: hard_state.vote,
        commit: hard_state.commit_index,
        ..Default::default()
    };
    let initial_state = RaftState::new(raft_hard_state, build_conf_state(membership));
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, RaftStorage { log, initial_state }, &logger)
        .unwrap_or_else(|error| panic!("Raft rejected membership {membership:?}: {error}"))
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.log.first_index() {
            return Err(StorageError::Compacted.into());
        }
        // Only appends to a lagging follower read segments, and they tolerate this error.
        let entries = (self.log)
            .read_entries(low, high, max_size.into().unwrap_or(u64::MAX))
            .ok_or(StorageError::LogTemporarilyUnavailable)?;
        let entries = (low..).zip(entries);
        Ok(entries
            .map(|(index, entry)| convert_to_raft_entry(index, entry))
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.log.base().index {
            Err(StorageError::Compacted.into())
        } else if index > self.log.last_index() {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.log.get_term(index))
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.first_index())
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last_index())
    }

    /// Returns only the position. The replica adds its state when it sends the message.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        let membership = Membership::default();
        Ok(build_raft_snapshot(
            self.log.base(),
            &membership,
            Bytes::new(),
        ))
    }
}
