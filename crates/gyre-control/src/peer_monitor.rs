//! Probes the nodes that this node has a reason to doubt.
//!
//! A healthy cluster sends no probes. One starts when a tree neighbor falls silent, a connection
//! closes, a worker waits long for a batch, or the leader checks another node's suspicion. Only a
//! pong ends it, so a link that works in one direction counts as broken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::{ClusterView, ControlPeerMessage, NodeState, send_to_peer};
use gyre_protocol::{Instant, NodeId, Outbox, Settings};

/// A node to which there is no connection yet gets this many failure timeouts to accept one. On
/// some networks the first packet between two machines takes seconds.
pub(super) const FIRST_CONTACT_GRACE_IN_TIMEOUTS: u32 = 5;

/// Connections that fail in closer succession were refused. The transport needs longer to time out.
const MAX_REFUSAL_INTERVAL: Duration = Duration::from_secs(2);

/// A probe is conclusive once it has lasted this many times as long as that of another node.
const CONCLUSIVE_DURATION_FACTOR: u32 = 4;

struct Probe {
    /// Whether the probe began without a connection, and is still waiting for one.
    is_first_contact: bool,
    started_at: Instant,
    next_ping_at: Instant,
    /// When a connection last closed or failed, since the first ping and the last new connection.
    disconnected_at: Option<Instant>,
    is_refusing: bool,
}

pub(super) struct PeerMonitor {
    node: NodeId,
    ping_interval: Duration,
    failure_timeout: Duration,
    probes: BTreeMap<NodeId, Probe>,
    connected_nodes: BTreeSet<NodeId>,
    /// When each node last answered, kept only while that suppresses a new probe.
    answered_at: BTreeMap<NodeId, Instant>,
    /// When each member last answered, even if its connection has closed since.
    last_pong_at: BTreeMap<NodeId, Instant>,
    /// The start and the duration of the latest probe that has been answered.
    reference_probe: (Instant, Duration),
}

impl PeerMonitor {
    pub fn new(node: NodeId, settings: &Settings) -> Self {
        Self {
            node,
            ping_interval: settings.heartbeat_interval / 2,
            failure_timeout: settings.failure_timeout,
            probes: BTreeMap::new(),
            connected_nodes: BTreeSet::new(),
            answered_at: BTreeMap::new(),
            last_pong_at: BTreeMap::new(),
            reference_probe: Default::default(),
        }
    }

    /// Starts probing `node`, unless that is in progress or it has just answered and no failing probe
    /// needs a later one for comparison.
    pub fn suspect_node(&mut self, now: Instant, node: NodeId) {
        let has_just_answered =
            (self.answered_at.get(&node)).is_some_and(|&at| now - at < self.failure_timeout / 2);
        let lacks_reference = |(&suspect, probe): (&NodeId, &Probe)| {
            probe.started_at > self.reference_probe.0 && self.is_unreachable(now, suspect)
        };
        if node != self.node && (!has_just_answered || self.probes.iter().any(lacks_reference)) {
            let probe = Probe {
                is_first_contact: !self.is_connected(node),
                started_at: now,
                next_ping_at: now,
                disconnected_at: None,
                is_refusing: false,
            };
            self.probes.entry(node).or_insert(probe);
        }
    }

    /// Discards the evidence against `node`, which has been restarted, and probes it anew.
    pub fn restart_probe(&mut self, now: Instant, node: NodeId) {
        if self.probes.remove(&node).is_some() {
            self.suspect_node(now, node);
        }
    }

    pub fn record_pong(&mut self, now: Instant, node: NodeId) {
        if let Some(probe) = self.probes.remove(&node)
            && probe.started_at > self.reference_probe.0
        {
            self.reference_probe = (probe.started_at, now - probe.started_at);
        }
        self.answered_at.insert(node, now);
        self.last_pong_at.insert(node, now);
    }

    /// Returns whether `node` has answered after `time`, or so shortly before that no probe started.
    pub fn has_answered_since(&self, time: Instant, node: NodeId) -> bool {
        (self.last_pong_at.get(&node)).is_some_and(|&at| at + self.failure_timeout / 2 > time)
    }

    pub fn record_connect(&mut self, now: Instant, node: NodeId) {
        self.connected_nodes.insert(node);
        if let Some(probe) = self.probes.get_mut(&node) {
            if std::mem::take(&mut probe.is_first_contact) {
                probe.started_at = now;
            }
            (probe.disconnected_at, probe.is_refusing) = (None, false);
            probe.next_ping_at = probe.next_ping_at.min(now + self.ping_interval);
        }
    }

    pub fn record_disconnect(&mut self, now: Instant, node: NodeId) {
        self.answered_at.remove(&node);
        match self.probes.get_mut(&node) {
            Some(probe) => {
                let previous = probe.disconnected_at.replace(now);
                probe.is_refusing |= previous.is_some_and(|at| now - at < MAX_REFUSAL_INTERVAL);
            }
            None => self.suspect_node(now, node),
        }
        self.connected_nodes.remove(&node);
    }

    /// Records that an idle connection was closed, which is no reason for a probe.
    pub fn record_release(&mut self, node: NodeId) {
        self.connected_nodes.remove(&node);
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.connected_nodes.contains(&node)
    }

    /// Excludes `pause`, during which this node could not have handled a pong, from every probe.
    pub fn discount_pause(&mut self, now: Instant, pause: Duration) {
        for probe in self.probes.values_mut() {
            probe.started_at = now.min(probe.started_at + pause);
        }
    }

    /// Returns whether a probe is still in its first `failure_timeout`, when time matters most.
    pub fn has_recent_probe(&self, now: Instant) -> bool {
        self.probes
            .values()
            .any(|probe| now - probe.started_at < self.failure_timeout)
    }

    /// Returns for how long `node` has been probed without an answer.
    pub fn get_unanswered_time(&self, now: Instant, node: NodeId) -> Duration {
        self.probes
            .get(&node)
            .map_or(Duration::ZERO, |probe| now - probe.started_at)
    }

    /// Returns whether connections to `node` fail at once, as they do when its process is dead.
    pub fn is_refusing_connections(&self, node: NodeId) -> bool {
        self.probes
            .get(&node)
            .is_some_and(|probe| probe.is_refusing)
    }

    /// Returns whether the probe of `node` has failed for long enough to prefer other nodes.
    pub fn is_unreachable(&self, now: Instant, node: NodeId) -> bool {
        self.get_unanswered_time(now, node)
            >= (self.failure_timeout / 5).min(self.ping_interval * 2)
            || self.is_refusing_connections(node)
    }

    /// Returns whether the probe of `node` counts as evidence against it, which a slow first
    /// connection does not.
    pub fn is_link_broken(&self, now: Instant, node: NodeId) -> bool {
        let grace = self.failure_timeout * FIRST_CONTACT_GRACE_IN_TIMEOUTS;
        let is_connecting = (self.probes.get(&node))
            .is_some_and(|probe| probe.is_first_contact && now - probe.started_at < grace);
        self.is_refusing_connections(node) || (self.is_unreachable(now, node) && !is_connecting)
    }

    /// Returns whether another node has answered a later probe much sooner than `node`. Otherwise this
    /// node may just be too busy to send pings or to receive pongs.
    pub fn is_probe_conclusive(&self, now: Instant, node: NodeId) -> bool {
        let (started_at, duration) = self.reference_probe;
        self.probes.get(&node).is_some_and(|probe| {
            started_at >= probe.started_at
                && now - probe.started_at >= duration * CONCLUSIVE_DURATION_FACTOR
        })
    }

    /// Returns the nodes for which [`Self::is_link_broken`] holds.
    pub fn list_unreachable_nodes(&self, now: Instant) -> Vec<NodeId> {
        self.probes
            .keys()
            .copied()
            .filter(|&node| self.is_link_broken(now, node))
            .collect()
    }

    /// Sends the pings that are due. A node that is down is probed until it returns or is removed.
    pub fn send_pings(
        &mut self,
        now: Instant,
        view: &ClusterView,
        ping: &ControlPeerMessage,
        outbox: &mut Outbox,
    ) {
        self.answered_at
            .retain(|_, &mut at| now - at < self.failure_timeout);
        (self.last_pong_at).retain(|node, _| view.nodes.contains_key(node));
        self.probes.retain(|node, _| {
            view.nodes
                .get(node)
                .is_some_and(|info| info.state != NodeState::Removed)
        });
        for (&node, probe) in self
            .probes
            .iter_mut()
            .filter(|(_, probe)| probe.next_ping_at <= now)
        {
            send_to_peer(outbox, node, ping.clone());
            let is_recent = now - probe.started_at < self.failure_timeout;
            probe.next_ping_at = now
                + if is_recent {
                    self.ping_interval
                } else {
                    self.failure_timeout / 2
                };
        }
    }
}
