//! The loop that drives a node's replicas, and the order of their writes, syncs and messages.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gyre_fs::corruption_error;
use raft::eraftpb::MessageType;

use super::directories::Directories;
use super::erasure::ErasurePhase;
use super::message::{Body, ProbeReply};
use super::pacing::CopyRate;
use super::replica::Replica;
use super::{GroupEvent, GroupMessage, GroupsConfig, HEARTBEAT_TICKS, Placement, StateMachine};
use crate::storage::{DiskActivity, Wal, WalRecord, tolerate_full_disk};
use crate::{CopyBudget, CopyStream, GroupId, NodeId};

/// A node without replicas has only obsolete files to delete, so it wakes less often.
const SKIPPED_IDLE_TICKS: u32 = 9;

/// The replicas that one node holds of any number of Raft groups.
///
/// Feed it with [`Groups::handle_message`] and proposals, call [`Groups::poll`], handle
/// [`Groups::drain_events`], send [`Groups::drain_messages`], and poll again by
/// [`Groups::get_deadline`]. A message is drained only when it is safe to send.
///
/// Replicas are created and deleted as the leaders follow [`Groups::set_placement`], so every node
/// that may become a member must run a `Groups`.
pub struct Groups<S: StateMachine> {
    pub(super) replicas: BTreeMap<GroupId, Replica<S>>,
    pub(super) shared: Shared<S::Output>,
    tick_interval: Duration,
    next_tick_at: Duration,
    /// See [`Groups::delay_proposals`].
    pub(super) submit_at: Duration,
    /// Whether the previous poll postponed its sync so that its output could leave first.
    is_sync_postponed: bool,
    is_maintenance_due: bool,
    /// Whether a write has found the disk full since the last tick. It is retried after the next.
    is_waiting_for_space: bool,
    /// Whether the last write to the write-ahead log failed for lack of space.
    is_out_of_space: bool,
    pub(super) tick_count: usize,
    /// The rate of all appends to learners.
    pub(super) copy_rate: CopyRate,
    pub(super) copy_budget: (Arc<CopyBudget>, CopyStream),
    pub(super) learner_space: super::disk_space::LearnerSpace,
    /// The highest `request_id` of [`Groups::erase_pruned_entries`], and its progress.
    pub(super) erasure: Option<(u64, ErasurePhase)>,
}

/// What the replicas of a node have in common.
pub(super) struct Shared<Output> {
    pub node: NodeId,
    pub incarnation: u64,
    pub election_ticks: usize,
    /// See [`Groups::set_stable_election_timeout`].
    pub stable_election_ticks: usize,
    /// See [`FollowerState`](super::message::FollowerState).
    pub copy_bytes_per_second: u64,
    pub wal: Wal,
    pub directories: Directories,
    /// The desired placement of each group, once known.
    pub placements: Vec<Option<Placement>>,
    /// See [`Groups::set_presumed_replicas`].
    pub presumed_replicas: Option<Vec<NodeId>>,
    /// See [`Groups::set_witnessed_replicas`].
    pub witnessed_replicas: Option<Vec<NodeId>>,
    /// See [`Groups::set_voters_frozen`].
    pub are_voters_frozen: bool,
    pub initial_leaders: Vec<NodeId>,
    pub lost_nodes: Vec<NodeId>,
    pub down_nodes: Vec<NodeId>,
    pub next_nonce: u64,
    pub messages: Vec<(NodeId, GroupMessage)>,
    pub events: Vec<GroupEvent<Output>>,
}

impl<Output> Shared<Output> {
    /// Returns whether the placement of `group` is known and excludes this node.
    pub fn is_undesired(&self, group: GroupId) -> bool {
        let placement = self.placements.get(group).and_then(Option::as_ref);
        placement.is_some_and(|placement| !placement.replicas.contains(&self.node))
    }

    pub fn get_preferred_leader(&self, group: GroupId) -> NodeId {
        let placement = self.placements[group].as_ref();
        placement.map_or(self.initial_leaders[group], |placement| {
            placement.preferred_leader
        })
    }

    /// Returns a number that no replica of this node has used.
    pub fn draw_nonce(&mut self) -> u64 {
        self.next_nonce = self.next_nonce.wrapping_add(1);
        self.next_nonce
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, body: Body) {
        let is_bulk = false;
        let message = GroupMessage {
            group,
            body,
            is_bulk,
        };
        self.messages.push((to, message));
    }
}

impl<S: StateMachine> Groups<S> {
    /// Recovers the replicas in `config.directory`, or creates the initial ones in an empty one.
    ///
    /// `now` is a reading of any monotonic clock.
    ///
    /// # Errors
    ///
    /// Fails on I/O errors, and if a group's only copy is corrupt. A corrupt replica of a group
    /// with other members is repaired from them.
    pub fn open(config: GroupsConfig, now: Duration) -> io::Result<Self> {
        let directories = Directories::open(
            config.file_system.clone(),
            config.directory.clone(),
            config.owner.clone(),
        )?;
        let (wal, contents) = Wal::open(
            &*config.file_system,
            &config.directory,
            &config.owner,
            config.random_seed,
        )?;
        let tick_interval = config.heartbeat_interval / HEARTBEAT_TICKS as u32;
        let election_ticks = config.election_timeout.div_duration_f64(tick_interval) as usize;
        let election_ticks = election_ticks.max(2 * HEARTBEAT_TICKS);
        let placements = &config.initial_placements;
        let mut groups = Self {
            replicas: BTreeMap::new(),
            shared: Shared {
                node: config.node,
                incarnation: config.incarnation,
                election_ticks,
                stable_election_ticks: election_ticks,
                copy_bytes_per_second: 0,
                wal,
                directories,
                placements: vec![None; placements.len()],
                presumed_replicas: None,
                witnessed_replicas: None,
                are_voters_frozen: false,
                initial_leaders: placements
                    .iter()
                    .map(|initial| initial.preferred_leader)
                    .collect(),
                lost_nodes: Vec::new(),
                down_nodes: Vec::new(),
                next_nonce: config.random_seed,
                messages: Vec::new(),
                events: Vec::new(),
            },
            tick_interval,
            next_tick_at: now,
            submit_at: Duration::ZERO,
            is_sync_postponed: false,
            is_maintenance_due: false,
            is_waiting_for_space: false,
            is_out_of_space: false,
            tick_count: 0,
            copy_rate: CopyRate::default(),
            copy_budget: (Arc::default(), CopyStream::InputLog),
            learner_space: Default::default(),
            erasure: None,
        };

        let create_wal_error = || {
            let path = contents.corrupt_path.as_ref()?;
            Some(corruption_error(path, "a synced frame is invalid"))
        };
        match contents.records {
            Some(records) => groups.recover_replicas(records, create_wal_error)?,
            None => groups.create_initial_replicas(&config, create_wal_error)?,
        }
        // The rejoin rule needs the last committed membership, which can follow the checkpoint.
        groups.process_ready_replicas()?;
        groups.sync_wal(now)?;
        Ok(groups)
    }

    /// Sets the desired members and leader of `group`. All nodes should be given the same value.
    ///
    /// The leader adds missing members and then removes surplus ones. A node deletes its replica
    /// once it is neither desired nor a member. A voter starts only after this call, whose first
    /// `placement` must have been current since the process started, or one of the next two.
    pub fn set_placement(&mut self, group: GroupId, placement: Placement) {
        self.shared.placements[group] = Some(placement);
    }

    /// Sets the placement that a read quorum of [`Witnesses`](super::Witnesses) has reported, for the
    /// group that stores the placements and so must start without [`Groups::set_placement`].
    pub fn set_witnessed_replicas(&mut self, nodes: Option<Vec<NodeId>>) {
        self.shared.witnessed_replicas = nodes;
    }

    /// Lets a replica of that group start although no other has a log. If it has none either, it founds
    /// the group on `nodes` without witnesses, even if the group exists elsewhere.
    pub fn set_presumed_replicas(&mut self, nodes: Option<Vec<NodeId>>) {
        self.shared.presumed_replicas = nodes;
    }

    /// Keeps the leaders from adding or removing a voter while `is_frozen`, because the witnesses have
    /// yet to store the placement. Learners still catch up.
    pub fn set_voters_frozen(&mut self, is_frozen: bool) {
        self.shared.are_voters_frozen = is_frozen;
    }

    /// Declares that `nodes` will never return, so that starting replicas do not wait for them.
    /// If one of a group's two voters is among them, the other removes it without a quorum.
    ///
    /// Committed entries are lost if only `nodes` hold them. The caller must have ruled that out,
    /// for example by [`GroupStatus::is_current`](super::GroupStatus::is_current), unless an operator
    /// has accepted the loss.
    pub fn set_lost_nodes(&mut self, nodes: Vec<NodeId>) {
        self.shared.lost_nodes = nodes;
    }

    /// Declares that the rest of the cluster cannot reach `nodes`. Their followers then try to elect
    /// another leader even though they still hear them.
    pub fn set_down_nodes(&mut self, nodes: Vec<NodeId>) {
        self.shared.down_nodes = nodes;
    }

    /// Shortens the election timeout to `timeout` in every term that has lasted for a few election
    /// timeouts.
    ///
    /// A single failure is then over sooner, while a group whose members are too slow for `timeout`
    /// falls back to the full one after each needless election.
    pub fn set_stable_election_timeout(&mut self, timeout: Duration) {
        let tick_count = timeout.div_duration_f64(self.tick_interval) as usize;
        self.shared.stable_election_ticks =
            tick_count.clamp(2 * HEARTBEAT_TICKS, self.shared.election_ticks);
    }

    /// Makes a commit take one sync while `are_stalling`, unless it is very large. Its entries are then
    /// written twice.
    pub fn set_syncs_stalling(&mut self, are_stalling: bool) {
        self.shared.wal.are_syncs_stalling = are_stalling;
    }

    /// Handles a message that the node `from` drained.
    pub fn handle_message(&mut self, from: NodeId, message: GroupMessage) {
        if !self.admit_message(&message) {
            return;
        }
        let GroupMessage { group, body, .. } = message;
        if group >= self.shared.placements.len() {
            return;
        }
        if let Some(replica) = self.replicas.get_mut(&group) {
            return replica.handle_message(from, body, &mut self.shared);
        }
        match body {
            Body::Probe { nonce, .. } => {
                let reply = Body::ProbeReply(ProbeReply {
                    nonce,
                    replica: None,
                });
                self.shared.send(from, group, reply);
            }
            Body::Raft(message)
                if matches!(
                    message.message_type(),
                    Some(MessageType::MsgAppend | MessageType::MsgHeartbeat)
                ) =>
            {
                let replica = Replica::create_empty(group, from, &mut self.shared);
                self.replicas.insert(group, replica);
            }
            _ => {}
        }
    }

    /// Reports that messages to and from `node` may have been lost. If it leads a group, an
    /// election starts without waiting for the timeout; it succeeds only if a quorum agrees.
    pub fn handle_disconnect(&mut self, node: NodeId) {
        for replica in self.replicas.values_mut() {
            replica.handle_disconnect(node, &self.shared);
        }
    }

    /// Advances the timers, writes and syncs new entries, and applies committed ones.
    ///
    /// # Errors
    ///
    /// After an error the process must stop, because a failed sync cannot be retried. A full disk
    /// is not an error; see [`Groups::is_out_of_space`].
    pub fn poll(&mut self, now: Duration) -> io::Result<()> {
        if self.is_maintenance_due {
            self.is_waiting_for_space = !tolerate_full_disk(self.maintain_storage(now))?;
        }
        if now >= self.next_tick_at {
            self.next_tick_at = now + self.tick_interval;
            self.is_waiting_for_space = false;
            tolerate_full_disk(self.continue_erasure(now))?;
            self.tick_replicas()?;
            self.update_copy_rates(now);
        }
        if now >= self.submit_at {
            self.replicas
                .values_mut()
                .for_each(Replica::submit_proposals);
        }
        self.process_ready_replicas()?;

        // A leader's appends leave before its own sync, so that the replicas sync in parallel.
        let has_output = !self.shared.messages.is_empty() || !self.shared.events.is_empty();
        if self.is_sync_due() && (self.is_sync_postponed || !has_output) {
            self.sync_wal(now)?;
            self.remove_superseded_segments()?;
            self.process_ready_replicas()?;
        }
        self.send_paced_appends(now);
        let needs_sync = self.shared.wal.needs_sync();
        self.is_sync_postponed = needs_sync && !self.is_awaiting_successor();
        self.is_maintenance_due = !needs_sync
            && !self.is_waiting_for_space
            && (self.is_checkpoint_due(now) || self.find_fullest_replica().is_some());
        Ok(())
    }

    /// Returns whether the log cannot be written for lack of disk space. The local replicas then
    /// neither lead nor acknowledge, and resume by themselves when there is space again.
    pub fn is_out_of_space(&self) -> bool {
        self.is_out_of_space
    }

    /// Returns when to poll next. Call it after the last proposal or read request.
    pub fn get_deadline(&self) -> Duration {
        let has_work = self.is_sync_due()
            || self.is_maintenance_due
            || self.replicas.values().any(Replica::has_work);
        if has_work {
            Duration::ZERO
        } else if self.replicas.is_empty() {
            self.next_tick_at + self.tick_interval * SKIPPED_IDLE_TICKS
        } else {
            let has_proposals =
                (self.replicas.values()).any(|replica| replica.count_queued_proposals() > 0);
            let send_at = self.find_next_paced_append().map(|(send_at, ..)| send_at);
            (send_at
                .into_iter()
                .chain(has_proposals.then_some(self.submit_at)))
            .fold(self.next_tick_at, Duration::min)
        }
    }

    /// Removes and returns the outgoing messages, each with its destination.
    pub fn drain_messages(&mut self) -> impl Iterator<Item = (NodeId, GroupMessage)> {
        self.shared.messages.drain(..)
    }

    /// Removes and returns the events, in order.
    pub fn drain_events(&mut self) -> Vec<GroupEvent<S::Output>> {
        std::mem::take(&mut self.shared.events)
    }

    /// Returns the counters of the write-ahead log.
    pub fn get_disk_activity(&self) -> DiskActivity {
        self.shared.wal.activity()
    }

    fn is_sync_due(&self) -> bool {
        self.shared.wal.needs_sync()
            && !(self.is_out_of_space && self.is_waiting_for_space)
            && !self.is_awaiting_successor()
    }

    /// Returns whether syncs wait for a handover, which a slow disk would otherwise delay.
    fn is_awaiting_successor(&self) -> bool {
        self.replicas.values().any(Replica::is_awaiting_successor)
    }

    fn sync_wal(&mut self, now: Duration) -> io::Result<()> {
        let has_stale_references =
            (self.replicas.values()).any(|replica| replica.log().has_stale_references());
        let result = if self.shared.wal.has_rotated() && !has_stale_references {
            for replica in self.replicas.values_mut() {
                replica.stage_changes(&mut self.shared)?;
            }
            self.shared.wal.sync().and_then(|()| self.complete_sync())
        } else {
            self.write_checkpoint(now)
        };
        if tolerate_full_disk(result)? {
            return Ok(());
        }
        if !std::mem::replace(&mut self.is_out_of_space, true) {
            tracing::error!("the disk is full; Raft replicas pause until space is freed");
        }
        self.is_waiting_for_space = true;
        for replica in self.replicas.values_mut() {
            replica.handle_full_disk(&mut self.shared);
        }
        Ok(())
    }

    fn tick_replicas(&mut self) -> io::Result<()> {
        self.tick_count += 1;
        self.tick_storage()?;
        let shared = &mut self.shared;
        for (group, _) in self
            .replicas
            .extract_if(.., |_, replica| replica.is_removed())
        {
            tracing::info!(group, "deleting a replica that is no longer a member");
            shared.wal.stage(&WalRecord::Remove { group });
            shared.events.push(GroupEvent::LeaderChanged { group });
        }
        self.replicas
            .values_mut()
            .try_for_each(|replica| replica.advance_timers(shared))
    }

    fn process_ready_replicas(&mut self) -> io::Result<()> {
        let mut replicas = self.replicas.values_mut();
        replicas.try_for_each(|replica| replica.process_ready(&mut self.shared))
    }

    pub(super) fn complete_sync(&mut self) -> io::Result<()> {
        self.is_out_of_space = false;
        self.learner_space.unsynced_bytes = 0;
        for replica in self.replicas.values_mut() {
            replica.complete_sync(&mut self.shared);
        }
        Ok(())
    }
}
