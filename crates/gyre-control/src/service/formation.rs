//! Keeps the initial metadata replicas from forming a cluster that already exists.
//!
//! With empty disks they cannot tell a restart from the first start, and a sole replica cannot tell
//! that its disk is from before other nodes joined. Nor do they know those nodes' addresses. So the
//! members keep contacting them, and they start alone only after an operator's
//! [activation](gyre_protocol::Activation). The log partitions form only after a view is confirmed.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{ControlPeerMessage, NodeState, send_to_peer};
use gyre_protocol::{FormationPhase, Instant, NodeId, Outbox};

use super::ControlService;

/// The time between two rounds of pings.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// A shorter wait is normal, and is not logged.
const FIRST_WARNING_ROUND: u64 = 6;
const WARNING_INTERVAL_IN_ROUNDS: u64 = 60;

/// The members besides the metadata replicas that ping the initial ones.
const MAX_SENDER_COUNT: usize = 8;

/// What this process has learned about an existing cluster.
pub(super) struct FormationGuard {
    /// A lower bound on the `next_node_id` of the cluster's current view.
    min_next_node_id: u32,
    /// The last peer that had a history, or was missing from this node's view.
    existing_member: Option<NodeId>,
    /// The peers that have sent a ping or a pong, each with whether it shows that the cluster has run.
    peers: BTreeMap<NodeId, bool>,
    /// The rounds that have started.
    round_count: u64,
    next_round_at: Instant,
}

impl FormationGuard {
    pub fn new() -> Self {
        Self {
            min_next_node_id: 0,
            existing_member: None,
            peers: BTreeMap::new(),
            round_count: 0,
            next_round_at: Instant::ZERO,
        }
    }

    /// Records whether `peer` shows that the cluster `has_run`. A wipe of its disk reverses that.
    pub fn record_peer(&mut self, peer: NodeId, has_run: bool) {
        self.peers.insert(peer, has_run);
        if has_run {
            self.existing_member = Some(peer);
        } else {
            self.existing_member.take_if(|member| *member == peer);
        }
    }

    /// Returns the lowest id above those of all peers that this node's view has lacked.
    pub fn get_min_next_node_id(&self) -> u32 {
        self.min_next_node_id
    }

    /// Records that `peer` is missing from this node's view.
    pub fn record_unknown_member(&mut self, peer: NodeId) {
        self.min_next_node_id = self.min_next_node_id.max(peer.0.saturating_add(1));
        self.record_peer(peer, true);
    }
}

impl ControlService {
    /// Updates the node's activation, and returns whether the local replica may start although no
    /// other replica has a log.
    pub(super) fn update_activation(&self) -> bool {
        let phase = self.get_formation_phase();
        let mut activation = self.context.history.lock_activation();
        activation.phase = phase;
        activation.is_requested |= self.context.settings.is_activated;
        // Earlier releases let every cluster grow.
        activation.is_standalone &= self.feed.view().next_node_id == 1;
        match phase {
            FormationPhase::New => activation.is_requested,
            FormationPhase::SoleMember => activation.is_requested || activation.is_standalone,
            FormationPhase::Rejoining => !self.replica.is_blank() && !self.is_view_outdated(),
            FormationPhase::Active => true,
        }
    }

    fn get_formation_phase(&self) -> FormationPhase {
        let (node, view) = (self.context.node_id, self.feed.view());
        let is_member = |replica: &&NodeId| {
            (view.nodes.get(replica)).is_some_and(|info| info.state != NodeState::Removed)
        };
        if self.publisher.is_confirmed() {
            FormationPhase::Active
        } else if self.is_view_outdated() {
            FormationPhase::Rejoining
        } else if self.replica.is_present() && !self.replica.is_blank() {
            match view.metadata_replicas.iter().filter(is_member).eq([&node]) {
                true => FormationPhase::SoleMember,
                false => FormationPhase::Rejoining,
            }
        } else if self.has_cluster_run() {
            FormationPhase::Rejoining
        } else {
            FormationPhase::New
        }
    }

    /// Returns whether the cluster is known to have members that this node's view lacks.
    fn is_view_outdated(&self) -> bool {
        self.feed.view().next_node_id < self.formation_guard.min_next_node_id
    }

    /// Returns whether a peer or a file besides the metadata log shows that the cluster has run.
    fn has_cluster_run(&self) -> bool {
        self.formation_guard.peers.values().any(|&has_run| has_run)
            || self.context.history.get_id().is_some()
            || self.feed.view().next_node_id > self.initial_view.next_node_id
    }

    /// Sends `ping` to the nodes that could form a second cluster, or to a member with a newer view.
    pub(super) fn send_formation_pings(
        &mut self,
        now: Instant,
        ping: &ControlPeerMessage,
        outbox: &mut Outbox,
    ) {
        let guard = &mut self.formation_guard;
        if now < guard.next_round_at {
            return;
        }
        let is_warning_due = guard.round_count % WARNING_INTERVAL_IN_ROUNDS == FIRST_WARNING_ROUND;
        guard.next_round_at = now + ROUND_INTERVAL;
        guard.round_count += 1;
        let existing_member = (guard.existing_member)
            .or_else(|| (guard.peers.iter()).find_map(|(&node, &has_run)| has_run.then_some(node)));
        let mut targets = self.list_replaced_initial_members(now);
        let is_behind_cluster =
            self.is_view_outdated() || (self.has_cluster_run() && self.replica.is_blank());
        if is_behind_cluster && !self.publisher.is_confirmed() {
            targets.extend(existing_member);
            if is_warning_due {
                tracing::warn!(
                    existing_member = existing_member.map(|node| node.0),
                    "the cluster already exists, and this node's disk is empty or old; start the \
                     other members, or create a new cluster with `gyre init`"
                );
            }
        } else if is_warning_due {
            let explanation = self.context.history.lock_activation().explain_wait();
            if let Some(explanation) = explanation {
                tracing::warn!("{explanation}");
            }
        }
        for node in targets {
            send_to_peer(outbox, node, ping.clone());
        }
    }

    /// Returns the initial metadata replicas that this node has to ping. As long as one of them is
    /// still a replica, the group's own messages reach that one, without which none can form a group.
    fn list_replaced_initial_members(&self, now: Instant) -> Vec<NodeId> {
        let (node, view, initial_view) =
            (self.context.node_id, self.feed.view(), &self.initial_view);
        let is_replica = |node: &NodeId| view.metadata_replicas.contains(node);
        let mut senders = view.nodes.keys().rev().take(MAX_SENDER_COUNT);
        if initial_view.metadata_replicas.iter().any(is_replica)
            || !(is_replica(&node) || senders.any(|&sender| sender == node))
        {
            return Vec::new();
        }
        let is_address_in_use = |initial_member: &NodeId| {
            view.nodes.iter().any(|(&member, info)| {
                (member != *initial_member || member == node)
                    && info.peer_address == initial_view.nodes[initial_member].peer_address
                    && info.state.is_live()
                    && !self.monitor.is_unreachable(now, member)
            })
        };
        (initial_view.metadata_replicas.iter().copied())
            .filter(|initial_member| !is_address_in_use(initial_member))
            .collect()
    }
}
