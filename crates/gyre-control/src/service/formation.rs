//! Keeps the initial metadata replicas from forming a cluster that already exists.
//!
//! With empty disks they cannot tell a restart from the first start, and a sole replica cannot tell
//! that its disk is from before other nodes joined. Nor do they know those nodes' addresses. So the
//! members keep contacting them, and they wait for that before they form the metadata group. The
//! log partitions form only after a view is confirmed. See `journal/cluster-formation.md`.

use std::time::Duration;

use gyre_service::control::{ControlPeerMessage, send_to_peer};
use gyre_service::{Fatal, Instant, NodeId, Outbox, Settings};

use super::ControlService;
use super::history_guard::HistoryGuard;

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
    /// The rounds that have started. Unlike the time, it does not advance during a pause.
    round_count: u64,
    next_round_at: Instant,
}

impl FormationGuard {
    pub fn new(settings: &Settings) -> Self {
        Self {
            min_next_node_id: settings.min_next_node_id,
            existing_member: None,
            round_count: 0,
            next_round_at: Instant::ZERO,
        }
    }
}

impl ControlService {
    /// Returns whether the local replica may start although no other replica has a log.
    pub(super) fn may_form_group(&self) -> bool {
        let has_waited = self.formation_guard.round_count > FORMATION_DELAY_IN_ROUNDS
            || (self.context.settings.is_new_cluster && self.replica.is_blank());
        has_waited && !self.is_behind_cluster()
    }

    /// Returns whether the cluster is known to have members or a log that this node's files lack.
    fn is_behind_cluster(&self) -> bool {
        let guard = &self.formation_guard;
        let has_run = guard.existing_member.is_some() || self.context.settings.is_existing_cluster;
        self.feed.view().next_node_id < guard.min_next_node_id
            || (has_run && self.replica.is_blank())
    }

    /// Records what `message` from `peer` reveals about the cluster. Returns whether to handle it.
    ///
    /// # Errors
    ///
    /// Fails if this node's files are not of the cluster's history.
    pub(super) fn check_peer_history(
        &mut self,
        now: Instant,
        peer: NodeId,
        message: &ControlPeerMessage,
    ) -> Result<bool, Fatal> {
        let view = self.feed.view();
        if peer.0 >= view.next_node_id {
            // A sole voter has committed every join of its own history.
            if self.replica.is_sole_voter() {
                return self.stop_second_cluster(peer);
            }
            let guard = &mut self.formation_guard;
            guard.min_next_node_id = guard.min_next_node_id.max(peer.0.saturating_add(1));
            guard.existing_member = Some(peer);
        }
        let (history_id, has_leader) = match *message {
            ControlPeerMessage::Ping {
                history_id: Some(history_id),
                stale_view_version,
            } => (history_id, stale_view_version.is_none()),
            ControlPeerMessage::Pong {
                history_id: Some(history_id),
                root,
                ..
            } => (history_id, root.is_some()),
            _ => return Ok(true),
        };
        self.formation_guard.existing_member = Some(peer);
        if !self.history_guard.is_foreign(history_id) {
            return Ok(true);
        }
        // A second cluster needs all of the initial replicas, so the first has none of them.
        let node = self.context.node_id;
        let initial_replicas = &self.initial_view.metadata_replicas;
        if initial_replicas.contains(&node)
            && !initial_replicas.contains(&peer)
            && (has_leader || view.nodes.len() == 1)
        {
            return self.stop_second_cluster(peer);
        }
        if has_leader && view.metadata_replicas.contains(&peer) && self.get_root(now).is_none() {
            self.history_guard
                .check_history(&self.context, history_id)?;
        }
        // The pong tells the peer about this history.
        Ok(matches!(message, ControlPeerMessage::Ping { .. }))
    }

    fn stop_second_cluster(&self, peer: NodeId) -> Result<bool, Fatal> {
        HistoryGuard::mark_diverged(&self.context)?;
        Err(Fatal::new(format_args!(
            "node {} formed a second cluster from an empty or old disk while node {peer} of the \
             first could not reach it; the first cluster lacks the input that it acknowledged \
             since; move its data directory away and start it again",
            self.context.node_id
        )))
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
        let existing_member = guard.existing_member;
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
