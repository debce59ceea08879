//! The loop that drives a node's replicas, and the order of their writes, syncs and messages.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use gyre_storage::{corruption_error, is_corruption};
use raft::eraftpb::MessageType;

use super::directories::Directories;
use super::message::{Body, ProbeReply};
use super::replica::Replica;
use super::{GroupEvent, GroupMessage, GroupsConfig, HEARTBEAT_TICKS, Placement, StateMachine};
use crate::storage::{DiskActivity, Membership, Record, Wal, replay_records};
use crate::{GroupId, NodeId};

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
    /// Whether the previous poll postponed its sync so that its output could leave first.
    is_sync_postponed: bool,
    is_maintenance_due: bool,
    pub(super) has_pruned: bool,
}

/// What the replicas of a node have in common.
pub(super) struct Shared<Output> {
    pub node: NodeId,
    pub election_ticks: usize,
    pub wal: Wal,
    pub directories: Directories,
    /// The desired placement of each group, once known.
    pub placements: Vec<Option<Placement>>,
    pub initial_leaders: Vec<NodeId>,
    pub lost_nodes: Vec<NodeId>,
    pub next_nonce: u64,
    pub messages: Vec<(NodeId, GroupMessage)>,
    pub events: Vec<GroupEvent<Output>>,
}

impl<Output> Shared<Output> {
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
    /// with other members is discarded and copied again.
    pub fn open(config: GroupsConfig, now: Duration) -> io::Result<Self> {
        let directories = Directories::open(config.file_system.clone(), config.directory.clone())?;
        let (wal, contents) =
            Wal::open(&*config.file_system, &config.directory, config.random_seed)?;
        let tick_interval = config.heartbeat_interval / HEARTBEAT_TICKS as u32;
        let election_ticks = config.election_timeout.div_duration_f64(tick_interval) as usize;
        let placements = &config.initial_placements;
        let mut groups = Self {
            replicas: BTreeMap::new(),
            shared: Shared {
                node: config.node,
                election_ticks: election_ticks.max(2 * HEARTBEAT_TICKS),
                wal,
                directories,
                placements: vec![None; placements.len()],
                initial_leaders: placements
                    .iter()
                    .map(|initial| initial.preferred_leader)
                    .collect(),
                lost_nodes: Vec::new(),
                next_nonce: config.random_seed,
                messages: Vec::new(),
                events: Vec::new(),
            },
            tick_interval,
            next_tick_at: now,
            is_sync_postponed: false,
            is_maintenance_due: false,
            has_pruned: false,
        };

        let create_wal_error = || {
            let path = contents.corrupt_path.as_ref()?;
            Some(corruption_error(path, "a synced frame is invalid"))
        };
        match contents.records {
            Some(records) => groups.recover_replicas(records, create_wal_error)?,
            None => groups.create_initial_replicas(&config, create_wal_error)?,
        }
        groups.write_checkpoint(now)?;
        Ok(groups)
    }

    /// Sets the desired members and leader of `group`. All nodes should be given the same value.
    ///
    /// The leader adds missing members and then removes surplus ones. A node deletes its replica
    /// once it is neither desired nor a member.
    pub fn set_placement(&mut self, group: GroupId, placement: Placement) {
        self.shared.placements[group] = Some(placement);
    }

    /// Declares that `nodes` will never return, so that starting replicas do not wait for them.
    ///
    /// This is an operator's decision: committed entries can be lost if one of `nodes` returns
    /// after all, or if the starting replica's disk is old.
    pub fn set_lost_nodes(&mut self, nodes: Vec<NodeId>) {
        self.shared.lost_nodes = nodes;
    }

    /// Handles a message that the node `from` drained.
    pub fn handle_message(&mut self, from: NodeId, message: GroupMessage) {
        let GroupMessage { group, body, .. } = message;
        if group >= self.shared.placements.len() {
            return;
        }
        if let Some(replica) = self.replicas.get_mut(&group) {
            return replica.handle_message(from, body, &mut self.shared);
        }
        match body {
            Body::Probe { nonce, .. } => {
                let replica = None;
                let reply = Body::ProbeReply(ProbeReply { nonce, replica });
                self.shared.send(from, group, reply);
            }
            Body::Raft(message)
                if matches!(
                    message.message_type(),
                    Some(MessageType::MsgAppend | MessageType::MsgHeartbeat)
                ) =>
            {
                self.create_empty_replica(group, vec![from]);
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
    /// After an error the process must stop, because a failed sync cannot be retried.
    pub fn poll(&mut self, now: Duration) -> io::Result<()> {
        self.replace_damaged_replicas()?;
        if self.is_maintenance_due {
            self.maintain_storage(now)?;
        }
        if now >= self.next_tick_at {
            self.next_tick_at = now + self.tick_interval;
            self.tick_replicas()?;
        }
        self.process_ready_replicas()?;

        // A leader's appends leave before its own sync, so that the replicas sync in parallel.
        let has_output = !self.shared.messages.is_empty() || !self.shared.events.is_empty();
        if self.shared.wal.has_staged_records() && (self.is_sync_postponed || !has_output) {
            self.shared.wal.sync()?;
            self.complete_sync();
            self.process_ready_replicas()?;
        }
        self.is_sync_postponed = self.shared.wal.has_staged_records();
        self.is_maintenance_due = !self.is_sync_postponed
            && (self.is_checkpoint_due(now) || self.find_fullest_replica().is_some());
        Ok(())
    }

    /// Returns when to poll next. Call it after the last proposal or read request.
    pub fn get_deadline(&self) -> Duration {
        let has_work = self.shared.wal.has_staged_records()
            || self.is_maintenance_due
            || self.replicas.values().any(Replica::has_work);
        if has_work {
            Duration::ZERO
        } else {
            self.next_tick_at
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

    fn recover_replicas(
        &mut self,
        records: Vec<Record>,
        create_wal_error: impl Fn() -> Option<io::Error>,
    ) -> io::Result<()> {
        for (group, recovered) in replay_records(records) {
            let membership = recovered.snapshot.membership.clone();
            if let Some(error) = create_wal_error() {
                tolerate_damage(group, &membership, error)?;
            }
            match Replica::recover(group, recovered, &mut self.shared) {
                Ok(replica) => drop(self.replicas.insert(group, replica)),
                Err(error) => self.replace_damaged_replica(group, &membership, error)?,
            }
        }
        Ok(())
    }

    /// Starts from the cluster's initial state. If the cluster is not new, that is just a very old
    /// disk, which the rejoin rule handles.
    fn create_initial_replicas(
        &mut self,
        config: &GroupsConfig,
        create_wal_error: impl Fn() -> Option<io::Error>,
    ) -> io::Result<()> {
        for (group, placement) in config.initial_placements.iter().enumerate() {
            if placement.replicas.contains(&config.node) {
                let archive_error = (self.shared.directories.has_directory(group))
                    .then(|| corruption_error(&config.directory, "it has no valid checkpoint"));
                let replica = Replica::create_initial(group, placement, &mut self.shared);
                if let Some(error) = create_wal_error().or(archive_error) {
                    tolerate_damage(group, replica.membership(), error)?;
                }
                self.replicas.insert(group, replica);
            }
        }
        Ok(())
    }

    fn replace_damaged_replica(
        &mut self,
        group: GroupId,
        membership: &Membership,
        error: io::Error,
    ) -> io::Result<()> {
        tolerate_damage(group, membership, error)?;
        self.create_empty_replica(group, membership.iterate_members().collect());
        Ok(())
    }

    fn create_empty_replica(&mut self, group: GroupId, contacts: Vec<NodeId>) {
        let replica = Replica::create_empty(group, contacts, &mut self.shared);
        self.replicas.insert(group, replica);
        self.shared.events.push(GroupEvent::LeaderChanged { group });
    }

    fn replace_damaged_replicas(&mut self) -> io::Result<()> {
        let damaged_groups: Vec<_> = (self.replicas.iter())
            .filter_map(|(&group, replica)| {
                let error = replica.log().take_read_error()?;
                Some((group, replica.membership().clone(), error))
            })
            .collect();
        for (group, membership, error) in damaged_groups {
            self.replace_damaged_replica(group, &membership, error)?;
        }
        Ok(())
    }

    fn tick_replicas(&mut self) -> io::Result<()> {
        let shared = &mut self.shared;
        for (group, _) in self
            .replicas
            .extract_if(.., |_, replica| replica.is_removed())
        {
            tracing::info!(group, "deleting a replica that is no longer a member");
            shared.wal.stage(&Record::Remove { group });
            shared.directories.remove_obsolete(group, None)?;
            shared.events.push(GroupEvent::LeaderChanged { group });
        }
        for (&group, replica) in &mut self.replicas {
            replica.tick(shared);
            if replica.is_durably_current() {
                let kept_name = replica.log().directory_name();
                shared.directories.remove_obsolete(group, Some(kept_name))?;
            }
        }
        Ok(())
    }

    fn process_ready_replicas(&mut self) -> io::Result<()> {
        let mut replicas = self.replicas.values_mut();
        replicas.try_for_each(|replica| replica.process_ready(&mut self.shared))
    }

    fn complete_sync(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.complete_sync(&mut self.shared);
        }
    }

    fn is_checkpoint_due(&self, now: Duration) -> bool {
        self.has_pruned || self.shared.wal.is_rotation_due(now)
    }

    fn find_fullest_replica(&self) -> Option<GroupId> {
        let backlogs = self.replicas.iter().filter_map(|(&group, replica)| {
            let backlog = replica.log().get_archive_backlog(replica.applied_index())?;
            Some((backlog, group))
        });
        backlogs.max().map(|(_, group)| group)
    }

    /// Does one blocking step that no acknowledgement depends on. It runs in the poll after a
    /// sync, when that sync's acknowledgements have left.
    fn maintain_storage(&mut self, now: Duration) -> io::Result<()> {
        if self.is_checkpoint_due(now) {
            return self.write_checkpoint(now);
        }
        let fullest_group = self.find_fullest_replica();
        if let Some(replica) = fullest_group.and_then(|group| self.replicas.get_mut(&group)) {
            let applied_index = replica.applied_index();
            replica.log_mut().archive_entries(applied_index)?;
        }
        Ok(())
    }

    fn write_checkpoint(&mut self, now: Duration) -> io::Result<()> {
        let records = self.replicas.values().flat_map(Replica::build_checkpoint);
        self.shared.wal.rotate(now, records)?;
        self.complete_sync();
        if std::mem::take(&mut self.has_pruned) {
            for replica in self.replicas.values_mut() {
                replica.log_mut().remove_pruned_segments()?;
            }
        }
        Ok(())
    }
}

/// Returns `error` unless it reports damaged data of which other members have a copy.
fn tolerate_damage(group: GroupId, membership: &Membership, error: io::Error) -> io::Result<()> {
    if !is_corruption(&error) && error.kind() != io::ErrorKind::NotFound {
        return Err(error);
    }
    if membership.voters.len() == 1 {
        let message = format!("{error}; group {group} has no other replica; restore a backup");
        return Err(io::Error::new(error.kind(), message));
    }
    tracing::warn!(group, %error, "recovering a damaged replica from the other members");
    Ok(())
}
