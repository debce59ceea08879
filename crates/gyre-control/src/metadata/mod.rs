//! The metadata group: one Raft group that orders views and summaries.

pub(super) mod import;
pub(super) mod legacy;
mod payload_delta;
mod state;
mod summary_reader;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gyre_log::{
    CopyStream, GroupEvent, GroupId, GroupMessage, Groups, GroupsConfig, NotLeader, Placement,
};

use self::state::MetadataChange;
pub(super) use self::state::{MetadataCommand, MetadataState, SummaryTail};
use gyre_protocol::control::{
    ClusterView, ControlMessage, ControlPeerMessage, EncodedSummary, PartitionReport,
    limit_summaries,
};
use gyre_protocol::{Address, Epoch, Fatal, Instant, NodeId, Outbox, ServiceContext};

use self::state::SummaryRecord;
use self::summary_reader::SummaryReader;
use super::feed::MetadataFeed;

/// The metadata group is the only group in its directory.
const GROUP: GroupId = 0;
/// The subdirectory of a node that holds its metadata replica.
pub const DIRECTORY: &str = "metadata";

/// This node's replica of the metadata group. It is empty and silent on most nodes.
pub(super) struct MetadataReplica {
    node: NodeId,
    groups: Groups<MetadataState>,
    stable_election_timeout: Duration,
    /// Whether the disk held a log of which this node was the only voter.
    was_sole_voter: bool,
    /// The view's version and the preferred leader that the group was last given.
    placement_source: Option<(u64, NodeId)>,
    /// The members whose removal an operator is waiting for, each with the time at which that expires.
    loss_declarations: BTreeMap<NodeId, Instant>,
    /// The members that have been removed.
    lost_nodes: Vec<gyre_log::NodeId>,
    /// The version of the view that `lost_nodes` are from.
    lost_nodes_version: Option<u64>,
    /// The epoch before which the log has been pruned.
    pruned_epoch: Epoch,
}

impl MetadataReplica {
    pub fn open(context: &ServiceContext, initial_view: &ClusterView) -> Result<Self, Fatal> {
        let config = GroupsConfig {
            node: context.node_id.0,
            incarnation: context.incarnation,
            file_system: context.file_system.clone(),
            directory: DIRECTORY.into(),
            owner: context.build_log_owner(),
            initial_placements: vec![build_placement(
                initial_view,
                initial_view.metadata_replicas[0],
            )],
            heartbeat_interval: context.settings.heartbeat_interval,
            election_timeout: context.settings.failure_timeout,
            random_seed: context.random_seed,
        };
        let mut groups = Groups::open(config, context.clock.now().since_origin())?;
        groups.share_copy_budget(Arc::clone(&context.copy_budget), CopyStream::MetadataLog);
        // Every epoch needs this group, so its copies precede all that is not needed for one.
        let reserve_bytes =
            (context.disk_budget).get_min_reserve(gyre_protocol::WriteClass::Checkpoint);
        groups.set_learner_reserves([(GROUP, reserve_bytes)].into());
        let voters = groups.get_status(GROUP).map(|it| it.membership.voters);
        Ok(Self {
            node: context.node_id,
            was_sole_voter: !groups.is_blank(GROUP) && voters == Some(vec![context.node_id.0]),
            groups,
            stable_election_timeout: context.settings.get_stable_election_timeout(),
            placement_source: None,
            loss_declarations: BTreeMap::new(),
            lost_nodes: Vec::new(),
            lost_nodes_version: None,
            pruned_epoch: 0,
        })
    }

    pub fn handle_message(&mut self, from: NodeId, message: GroupMessage) {
        self.groups.handle_message(from.0, message);
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        self.groups.handle_disconnect(node.0);
    }

    /// Returns whether there is a local replica that may have forgotten acknowledged entries.
    pub fn may_lack_entries(&self) -> bool {
        (self.groups.get_status(GROUP)).is_some_and(|status| !status.is_current)
    }

    /// Returns whether this node has a replica.
    pub fn is_present(&self) -> bool {
        self.groups.get_status(GROUP).is_some()
    }

    /// Lets the local replica continue without `node` until `expires_at`.
    pub fn declare_lost(&mut self, node: NodeId, expires_at: Instant) {
        self.loss_declarations.insert(node, expires_at);
        self.update_lost_nodes();
    }

    pub fn is_declared_lost(&self, node: NodeId) -> bool {
        self.loss_declarations.contains_key(&node)
    }

    fn expire_loss_declarations(&mut self, now: Instant) {
        let expired = (self.loss_declarations).extract_if(.., |_, expires_at| *expires_at <= now);
        if expired.count() > 0 {
            self.update_lost_nodes();
        }
    }

    fn update_lost_nodes(&mut self) {
        let declared_nodes = self.loss_declarations.keys().map(|node| node.0);
        let nodes = declared_nodes.chain(self.lost_nodes.iter().copied());
        self.groups.set_lost_nodes(nodes.collect());
    }

    /// Declares the removed nodes of `view` lost. Removals are final, so any view will do.
    pub fn adopt_removed_nodes(&mut self, view: &ClusterView) {
        if self.lost_nodes_version.replace(view.version) != Some(view.version) {
            self.lost_nodes = view.removed_nodes().map(|node| node.0).collect();
            self.update_lost_nodes();
        }
    }

    /// See [`Groups::set_witnessed_replicas`].
    pub fn set_witnessed_replicas(&mut self, nodes: Option<&[NodeId]>) {
        self.groups
            .set_witnessed_replicas(nodes.map(convert_node_ids));
    }

    /// See [`Groups::set_presumed_replicas`].
    pub fn set_presumed_replicas(&mut self, nodes: Option<&[NodeId]>) {
        self.groups
            .set_presumed_replicas(nodes.map(convert_node_ids));
    }

    /// Returns whether there is a local replica, and no leader has written to its log.
    pub fn is_blank(&self) -> bool {
        self.groups.is_blank(GROUP)
    }

    /// Returns the history id that the local replica has applied.
    pub fn get_history_id(&self) -> Option<u64> {
        Some(self.groups.get_state(GROUP)?.history_id).filter(|&id| id != 0)
    }

    /// Returns whether the disk held a log of which this node was the only voter.
    pub fn has_recovered_as_sole_voter(&self) -> bool {
        self.was_sole_voter
    }

    /// Returns whether the local log holds the join of `node`, applied or not.
    pub fn has_logged_join(&self, node: NodeId) -> bool {
        let includes_join = |command: &[u8]| match MetadataCommand::decode(command) {
            Ok(MetadataCommand::ChangeView(delta)) => node.0 < delta.next_node_id,
            _ => false,
        };
        let view = (self.groups.get_state(GROUP)).and_then(|state| state.view.as_ref());
        view.is_some_and(|view| node.0 < view.next_node_id)
            || (self.groups.read_unapplied_commands(GROUP).iter()).any(|it| includes_join(it))
    }

    /// Returns whether the local replica has started as the only voter.
    pub fn is_sole_voter(&self) -> bool {
        (self.groups.get_status(GROUP))
            .is_some_and(|status| !status.is_rejoining && status.membership.voters == [self.node.0])
    }

    /// Steers the group toward the current `view`. The leader stays unless `next_leader` is set.
    pub fn follow_view(&mut self, view: &ClusterView, next_leader: Option<NodeId>) {
        let leader = next_leader
            .or(self.get_leader())
            .filter(|leader| view.metadata_replicas.contains(leader));
        let source = (view.version, leader.unwrap_or(view.metadata_replicas[0]));
        if self.placement_source.replace(source) == Some(source) {
            return;
        }
        self.groups
            .set_placement(GROUP, build_placement(view, source.1));
        let record = view.witness_record.as_ref();
        (self.groups)
            .set_voters_frozen(record.is_some_and(|record| record.former_witnesses.is_some()));
        self.prune_summaries(view.get_first_summary_epoch());
    }

    fn prune_summaries(&mut self, first_epoch: Epoch) {
        if self.pruned_epoch < first_epoch
            && let Some(index) =
                SummaryReader::new(&self.groups).find_first_needed_index(first_epoch)
        {
            self.groups.prune(GROUP, index);
            self.pruned_epoch = first_epoch;
        }
    }

    /// Returns whether the local files hold no entry that only the summaries before the pruned `epoch` need,
    /// and otherwise starts their erasure.
    pub fn erase_before(&mut self, epoch: Epoch) -> bool {
        self.prune_summaries(epoch);
        let is_pruned = self.pruned_epoch >= epoch || self.groups.get_status(GROUP).is_none();
        is_pruned && self.groups.erase_pruned_entries(epoch)
    }

    /// Returns the leader that the local replica knows of.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.groups.get_leader(GROUP).map(NodeId)
    }

    /// Returns the term if this node leads the group.
    pub fn get_leader_term(&self) -> Option<u64> {
        self.groups.get_leader_term(GROUP)
    }

    /// Returns the state if every entry of the local log has been applied to it.
    pub fn get_settled_state(&self) -> Option<&MetadataState> {
        let status = self.groups.get_status(GROUP)?;
        self.groups
            .get_state(GROUP)
            .filter(|_| status.applied_index == status.last_index)
    }

    /// Returns the version of the last view that the local replica has applied.
    pub fn get_applied_view_version(&self) -> Option<u64> {
        Some(self.groups.get_state(GROUP)?.view.as_ref()?.version)
    }

    /// Returns the group's health. It is meaningful on the leader.
    pub fn get_health(&self) -> Option<PartitionReport> {
        let status = self.groups.get_status(GROUP)?;
        Some(PartitionReport::new(GROUP, &status))
    }

    /// Returns the members without which the local replica may not vote after its restart.
    pub fn list_awaited_members(&self) -> Vec<NodeId> {
        let statuses = self.groups.get_status(GROUP).into_iter();
        statuses
            .flat_map(|status| status.awaited_members)
            .map(NodeId)
            .filter(|&node| node != self.node)
            .collect()
    }

    pub fn propose(&mut self, command: &MetadataCommand) -> Result<(), NotLeader> {
        self.groups.propose(GROUP, command.encode()).map(drop)
    }

    pub fn request_read(&mut self, read_id: u64) -> Result<(), NotLeader> {
        self.groups.request_read(GROUP, read_id)
    }

    /// See [`Groups::get_voter_term`].
    pub fn get_voter_term(&self) -> Option<u64> {
        self.groups.get_voter_term(GROUP)
    }

    /// See [`Groups::is_read_confirmed_by`].
    pub fn is_read_confirmed_by(&self, voter: NodeId, voter_term: u64) -> bool {
        self.groups.is_read_confirmed_by(GROUP, voter.0, voter_term)
    }

    /// Drives the group and records what it has committed in `feed`.
    ///
    /// Returns the ids of the reads that `feed` now satisfies.
    pub fn poll(
        &mut self,
        now: Instant,
        feed: &mut MetadataFeed,
        outbox: &mut Outbox,
    ) -> Result<Vec<u64>, Fatal> {
        if feed.complete_epoch().is_some() {
            (self.groups).set_stable_election_timeout(self.stable_election_timeout);
        }
        self.expire_loss_declarations(now);
        self.groups.poll(now.since_origin())?;
        for (node, message) in self.groups.drain_messages() {
            let (address, is_bulk) = (Address::control(NodeId(node)), message.is_bulk());
            let message = ControlMessage::Peer(ControlPeerMessage::Raft(message));
            if is_bulk {
                outbox.send_bulk(address, message);
            } else {
                outbox.send(address, message);
            }
        }
        let mut read_ids = Vec::new();
        for event in self.groups.drain_events() {
            match event {
                GroupEvent::Applied {
                    output: MetadataChange::View(delta),
                    ..
                } => feed.record_delta(delta),
                GroupEvent::Applied {
                    output: MetadataChange::Summary(summary),
                    ..
                } => feed.record_summary(summary),
                GroupEvent::ReadReady { token, .. } => read_ids.push(token),
                GroupEvent::Applied { .. } | GroupEvent::LeaderChanged { .. } => {}
            }
        }
        // A snapshot changes the state without events.
        if let Some(state) = self.groups.get_state(GROUP) {
            state.view.iter().for_each(|view| feed.record_view(view));
            state
                .summaries
                .latest
                .iter()
                .for_each(|summary| feed.record_summary(summary.clone()));
        }
        Ok(read_ids)
    }

    /// Returns when to poll next, or `None` if the node has no replica.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.groups
            .get_state(GROUP)
            .map(|_| Instant::from_origin(self.groups.get_deadline()))
    }

    /// Returns the summaries of the ascending `epochs` that fit in one message, or `None` if the
    /// local replica lacks one.
    pub fn read_summaries<'a>(
        &self,
        epochs: impl IntoIterator<Item = &'a Epoch>,
    ) -> Option<Vec<EncodedSummary>> {
        let mut reader = SummaryReader::new(&self.groups);
        let mut is_missing = false;
        let summaries = epochs.into_iter().map_while(|&epoch| {
            let summary = reader.read_summary(epoch);
            is_missing = summary.is_none();
            summary
        });
        let summaries = limit_summaries(summaries, |summary| &summary.payload).collect();
        (!is_missing).then_some(summaries)
    }

    /// Returns the end of the applied summaries.
    pub fn get_summary_tail(&self) -> Option<&SummaryTail> {
        Some(&self.groups.get_state(GROUP)?.summaries)
    }

    /// Returns the last applied record that precedes all those for which `has_reached` holds.
    pub fn find_record_before(
        &self,
        has_reached: impl Fn(&SummaryRecord) -> bool,
    ) -> Option<SummaryRecord> {
        let next_epoch = self.get_summary_tail()?.next_epoch();
        SummaryReader::new(&self.groups).find_record_before(next_epoch, has_reached)
    }

    /// Returns the last summary among `epochs` sealed at or before `time`, if there is one.
    ///
    /// The outer `None` means that the local replica cannot tell.
    pub fn find_summary_at(
        &self,
        time: u64,
        epochs: Range<Epoch>,
    ) -> Option<Option<EncodedSummary>> {
        if self.groups.get_state(GROUP)?.summaries.next_epoch() < epochs.end {
            return None;
        }
        let mut reader = SummaryReader::new(&self.groups);
        let end = reader
            .find_epoch_after(time)?
            .map_or(epochs.end, |epoch| epoch.min(epochs.end));
        match (epochs.start..end).next_back() {
            Some(epoch) => reader.read_summary(epoch).map(Some),
            None => Some(None),
        }
    }
}

fn convert_node_ids(nodes: &[NodeId]) -> Vec<gyre_log::NodeId> {
    nodes.iter().map(|node| node.0).collect()
}

fn build_placement(view: &ClusterView, preferred_leader: NodeId) -> Placement {
    Placement {
        replicas: convert_node_ids(&view.metadata_replicas),
        preferred_leader: preferred_leader.0,
    }
}
