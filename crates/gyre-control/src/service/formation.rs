//! Keeps the initial metadata replicas from forming a cluster that already exists.
//!
//! With empty disks they cannot tell a restart from the first start, and a sole replica cannot tell
//! that its disk is from before other nodes joined. Nor do they know those nodes' addresses. So the
//! members keep contacting them, and they wait for that before they form the metadata group. The
//! log partitions form only after a view is confirmed.
//!
//! Silence alone proves nothing, so a node that is not activated also needs a report of an empty disk
//! from every other initial member, and never starts alone. See `journal/cluster-formation.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_service::control::{ControlPeerMessage, send_to_peer};
use gyre_service::{Instant, NodeId, Outbox, Settings};

use super::ControlService;

/// The time between two rounds of pings. It is no setting, because all nodes must agree on it.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// The rounds for which a node waits. They outlast a member's stalled attempt to connect.
const FORMATION_DELAY_IN_ROUNDS: u64 = 6;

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
    /// The rounds that have started. Unlike the time, it does not advance during a pause.
    round_count: u64,
    next_round_at: Instant,
}

impl FormationGuard {
    pub fn new(settings: &Settings) -> Self {
        Self {
            min_next_node_id: settings.min_next_node_id,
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

    /// Records that `peer` is missing from this node's view.
    pub fn record_unknown_member(&mut self, peer: NodeId) {
        self.min_next_node_id = self.min_next_node_id.max(peer.0.saturating_add(1));
        self.record_peer(peer, true);
    }
}

impl ControlService {
    /// Passes what this node knows of the cluster's nodes to the metadata group.
    pub(super) fn update_known_nodes(&mut self) {
        (self.replica).adopt_known_nodes(self.feed.view(), self.formation_guard.min_next_node_id);
    }

    /// Returns whether the local replica may start although no other replica has a log.
    pub(super) fn may_form_group(&self) -> bool {
        let has_waited = self.formation_guard.round_count > FORMATION_DELAY_IN_ROUNDS
            || (self.context.settings.is_new_cluster && self.replica.is_blank());
        has_waited && !self.is_behind_cluster() && !self.needs_activation()
    }

    /// Returns whether the cluster is known to have members or a log that this node's files lack.
    fn is_behind_cluster(&self) -> bool {
        let guard = &self.formation_guard;
        let has_run = guard.peers.values().any(|&has_run| has_run)
            || self.context.settings.is_existing_cluster
            || self.context.history.get_id().is_some();
        self.feed.view().next_node_id < guard.min_next_node_id
            || (has_run && self.replica.is_blank())
    }

    /// Returns whether neither an operator nor other members have confirmed that the disk is current.
    fn needs_activation(&self) -> bool {
        !self.context.settings.is_activated
            && (self.feed.view().metadata_replicas == [self.context.node_id]
                || !self.list_unconfirmed_members().is_empty())
    }

    /// Returns the initial members that have yet to report an empty disk before this node may found
    /// the cluster.
    fn list_unconfirmed_members(&self) -> Vec<NodeId> {
        if self.context.settings.is_activated || !self.replica.is_blank() {
            return Vec::new();
        }
        (self.initial_view.nodes.keys().copied())
            .filter(|&node| node != self.context.node_id)
            .filter(|node| self.formation_guard.peers.get(node) != Some(&false))
            .collect()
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
        let is_warning_due =
            guard.round_count % WARNING_INTERVAL_IN_ROUNDS == FORMATION_DELAY_IN_ROUNDS;
        guard.next_round_at = now + ROUND_INTERVAL;
        guard.round_count += 1;
        let existing_member = (guard.existing_member)
            .or_else(|| (guard.peers.iter()).find_map(|(&node, &has_run)| has_run.then_some(node)));
        let mut targets = self.list_replaced_initial_members(now);
        if self.is_behind_cluster() && !self.publisher.is_confirmed() {
            targets.extend(existing_member);
            if is_warning_due {
                tracing::warn!(
                    existing_member = existing_member.map(|node| node.0),
                    "the cluster already exists, and this node's disk is empty or old; start the \
                     other members, or create a new cluster with `gyre init`"
                );
            }
        } else if !self.publisher.is_confirmed() && self.needs_activation() {
            let unconfirmed_members = self.list_unconfirmed_members();
            if is_warning_due {
                tracing::warn!(
                    awaited_node = unconfirmed_members.first().map(|node| node.0),
                    "waiting for the other members, because this node's bundle has been used or \
                     copied, or its data directory is a copy; if the cluster is new or has no other \
                     member, stop the node and run its command once with --activate"
                );
            }
            targets.extend(unconfirmed_members);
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
