//! Chooses and monitors a node's parent.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{ClusterView, LeaderPath};
use gyre_protocol::{Instant, NodeId, Settings};

use super::{Tree, get_max_silence};
use crate::peer_monitor::PeerMonitor;

/// A longer path to the leader is a cycle among nodes with different views.
const MAX_DEPTH: u8 = 10;

/// Nodes without a path to the leader take turns to ask the metadata replicas, about this many per
/// failure timeout, or a fifth as many if their parents are searching for them. All at once, their
/// handshakes would keep the replicas from electing a leader.
const SEARCHES_PER_TIMEOUT: u32 = 50;

/// No node searches before it has been without a path for this many failure timeouts.
const MIN_SEARCH_DELAY_IN_TIMEOUTS: u32 = 2;

/// An ancestor is bypassed after this many quarters of `heartbeat_interval` without a message.
const LATENESS_IN_QUARTER_HEARTBEATS: u32 = 7;

/// A node with a working path does not switch to an ancestor for this long after that has returned.
/// Its log replicas are catching up meanwhile, which would delay the announcements that it relays.
const RETURN_DELAY: Duration = Duration::from_secs(15);

struct Parent {
    node: NodeId,
    /// `None` once the connection has closed.
    heard_at: Option<Instant>,
    root: Option<LeaderPath>,
}

/// A node's link toward the leader.
///
/// The node switches to another parent only when that one has answered a probe and has a path to
/// the leader, so trying a preferred parent again never interrupts the announcements.
pub(crate) struct Uplink {
    node: NodeId,
    max_silence: Duration,
    max_ancestor_silence: Duration,
    failure_timeout: Duration,
    parent: Option<Parent>,
    view_version: Option<u64>,
    ancestors: Vec<NodeId>,
    /// When each of the ancestors that an earlier view lacked was added.
    return_times: BTreeMap<NodeId, Instant>,
    metadata_replicas: Vec<NodeId>,
    /// The leader according to this node's own replica of the metadata group.
    raft_leader: Option<NodeId>,
    /// The leader according to the most recent path that any node has shown.
    last_root: Option<LeaderPath>,
    connected_at: Instant,
    /// When this node last probed all of its candidates.
    searched_at: Instant,
    /// The last member asked for a newer view, and when.
    gossip_cursor: (NodeId, Instant),
}

impl Uplink {
    pub fn new(node: NodeId, settings: &Settings) -> Self {
        Self {
            node,
            max_silence: get_max_silence(settings),
            max_ancestor_silence: settings.heartbeat_interval * LATENESS_IN_QUARTER_HEARTBEATS / 4,
            failure_timeout: settings.failure_timeout,
            parent: None,
            view_version: None,
            ancestors: Vec::new(),
            return_times: BTreeMap::new(),
            metadata_replicas: Vec::new(),
            raft_leader: None,
            last_root: None,
            connected_at: Instant::ZERO,
            searched_at: Instant::ZERO,
            gossip_cursor: (node, Instant::ZERO),
        }
    }

    pub fn parent(&self) -> Option<NodeId> {
        self.parent.as_ref().map(|parent| parent.node)
    }

    /// Returns this node's path to the leader, if its parent is responsive and has one.
    pub fn get_root(&self, now: Instant) -> Option<LeaderPath> {
        let root = self
            .parent
            .as_ref()
            .filter(|_| self.is_parent_responsive(now))?
            .root?;
        (root.depth < MAX_DEPTH).then_some(LeaderPath {
            depth: root.depth + 1,
            ..root
        })
    }

    /// Returns the last leader to which a peer has shown a path, unless that is this node.
    pub fn get_last_leader(&self) -> Option<NodeId> {
        (self.last_root.map(|root| root.leader)).filter(|&leader| leader != self.node)
    }

    pub fn record_view(&mut self, now: Instant, view: &ClusterView) {
        let previous_version = self.view_version.replace(view.version);
        if previous_version != Some(view.version) {
            let ancestors = Tree::new(view).list_ancestors(self.node);
            self.return_times.retain(|node, _| ancestors.contains(node));
            if previous_version.is_some() {
                let added = ancestors.iter().filter(|it| !self.ancestors.contains(it));
                self.return_times.extend(added.map(|&node| (node, now)));
            }
            self.ancestors = ancestors;
            self.metadata_replicas.clone_from(&view.metadata_replicas);
        }
    }

    /// Records the leader that the local replica follows, which is then the best parent.
    pub fn record_raft_leader(&mut self, now: Instant, leader: Option<NodeId>) {
        if self.raft_leader == leader {
            return;
        }
        self.raft_leader = leader;
        if let Some(node) = leader {
            self.parent = (node != self.node).then_some(Parent {
                node,
                heard_at: Some(now),
                root: None,
            });
        }
    }

    /// Records the path that `sender` reported in an update or a pong, and makes `sender` the
    /// parent if it is an improvement.
    pub fn record_root(&mut self, now: Instant, sender: NodeId, root: Option<LeaderPath>) {
        if root.is_some_and(|root| self.last_root.is_none_or(|last| last.term <= root.term)) {
            self.last_root = root;
        }
        if self.parent() == Some(sender) || self.is_improvement(now, sender, root) {
            self.parent = Some(Parent {
                node: sender,
                heard_at: Some(now),
                root,
            });
        }
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        if let Some(parent) = self.parent.as_mut().filter(|parent| parent.node == node) {
            parent.heard_at = None;
        }
    }

    /// Probes the nodes that could be a better parent. Their pongs reach [`Self::record_root`].
    pub fn probe_candidates(
        &mut self,
        now: Instant,
        view: &ClusterView,
        monitor: &mut PeerMonitor,
    ) {
        let candidates = self.list_candidates();
        let is_connected = self.get_root(now).is_some();
        if is_connected {
            self.connected_at = now;
        }
        // While the leader is being replaced, only the top level looks for the new one.
        let is_parent_searching = self.is_parent_responsive(now) && self.is_parent_an_ancestor();
        let search_rate = match is_parent_searching {
            true => SEARCHES_PER_TIMEOUT / 5,
            false => SEARCHES_PER_TIMEOUT,
        };
        let turn_count = (view.nodes.len() as u32 / search_rate).max(1);
        let search_interval = self.failure_timeout * MIN_SEARCH_DELAY_IN_TIMEOUTS.max(turn_count);
        let search_delay =
            self.failure_timeout * (MIN_SEARCH_DELAY_IN_TIMEOUTS + self.node.0 % turn_count);
        let has_waited_long = now - self.connected_at >= search_delay;
        let is_search_due = has_waited_long
            && (self.searched_at <= self.connected_at || now - self.searched_at >= search_interval);
        let is_replica = self.metadata_replicas.contains(&self.node);
        let count = if is_search_due {
            self.searched_at = now;
            candidates.len()
        } else if is_connected || is_parent_searching {
            self.parent()
                .map_or(0, |parent| self.get_rank(parent))
                .min(candidates.len())
        } else if self.ancestors.is_empty() || is_replica {
            candidates.len()
        } else if self.last_root.is_none() && !has_waited_long {
            // The ancestors may merely be starting late.
            self.ancestors.len()
        } else {
            let index = candidates
                .iter()
                .position(|&node| !monitor.is_link_broken(now, node));
            index.map_or(candidates.len(), |index| index + 1)
        };
        let silent_parent = self.parent().filter(|_| !self.is_parent_responsive(now));
        let late_ancestor = self.parent().filter(|_| self.is_ancestor_late(now));
        let bypass =
            late_ancestor.and_then(|node| candidates.get(self.get_rank(node) + 1).copied());
        for node in (candidates.into_iter().take(count))
            .chain(silent_parent)
            .chain(bypass)
        {
            monitor.suspect_node(now, node);
        }

        let (last_asked, asked_at) = self.gossip_cursor;
        if has_waited_long && now - asked_at >= search_interval / 2 {
            let mut members = view
                .nodes
                .range(last_asked..)
                .chain(&view.nodes)
                .map(|(&member, _)| member);
            let member = members
                .find(|&member| member != last_asked)
                .unwrap_or(last_asked);
            self.gossip_cursor = (member, now);
            monitor.suspect_node(now, member);
        }
    }

    /// Returns when to look for another parent, which is in the past if there is none.
    pub fn get_silence_deadline(&self) -> Instant {
        self.add_to_last_contact(match self.is_parent_an_ancestor() {
            true => self.max_ancestor_silence,
            false => self.max_silence,
        })
    }

    fn add_to_last_contact(&self, silence: Duration) -> Instant {
        let heard_at = self.parent.as_ref().and_then(|parent| parent.heard_at);
        heard_at.map_or(Instant::ZERO, |heard_at| heard_at + silence)
    }

    fn is_parent_responsive(&self, now: Instant) -> bool {
        now < self.add_to_last_contact(self.max_silence)
    }

    fn is_parent_an_ancestor(&self) -> bool {
        (self.parent()).is_some_and(|parent| self.ancestors.contains(&parent))
    }

    /// Returns whether the parent is an inner node that should be bypassed.
    fn is_ancestor_late(&self, now: Instant) -> bool {
        self.is_parent_an_ancestor() && now >= self.get_silence_deadline()
    }

    /// Returns the possible parents, best first.
    fn list_candidates(&self) -> Vec<NodeId> {
        let mut candidates = Vec::new();
        let leaders = self
            .raft_leader
            .into_iter()
            .chain(self.ancestors.iter().copied())
            .chain(self.get_last_leader());
        for node in leaders.chain(self.metadata_replicas.iter().copied()) {
            if node != self.node && !candidates.contains(&node) {
                candidates.push(node);
            }
        }
        candidates
    }

    /// Returns the index of `node` among the candidates, or `usize::MAX` for any other node.
    fn get_rank(&self, node: NodeId) -> usize {
        self.list_candidates()
            .iter()
            .position(|&candidate| candidate == node)
            .unwrap_or(usize::MAX)
    }

    fn is_improvement(&self, now: Instant, node: NodeId, root: Option<LeaderPath>) -> bool {
        let rank = self.get_rank(node);
        if self.raft_leader == Some(self.node) || rank == usize::MAX {
            return false;
        }
        let has_just_returned =
            (self.return_times.get(&node)).is_some_and(|&time| now < time + RETURN_DELAY);
        let is_preferred = self.is_ancestor_late(now)
            || (self.parent())
                .is_none_or(|parent| rank < self.get_rank(parent) && !has_just_returned);
        match (root, self.get_root(now)) {
            (Some(root), _) if root.leader == self.node || root.depth >= MAX_DEPTH => false,
            (Some(root), Some(current)) => {
                root.term > current.term || (root.term == current.term && is_preferred)
            }
            (Some(_), None) => true,
            // An ancestor without a path will pass one on as soon as it has found it.
            (None, _) => self.ancestors.contains(&node) && !self.is_parent_responsive(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::{NodeState, build_initial_view};
    use gyre_protocol::testing::build_cluster;

    use super::*;

    #[test]
    fn returning_ancestor_relays_only_after_a_delay() {
        let (mut view, node) = (build_initial_view(&build_cluster(40, 40, 40)), NodeId(20));
        let (ancestor, leader) = (
            Tree::new(&view).list_ancestors(node)[0],
            view.metadata_replicas[0],
        );
        let mut uplink = Uplink::new(node, &Settings::default());
        for state in [NodeState::Down, NodeState::Up] {
            view.version += 1;
            view.nodes.get_mut(&ancestor).unwrap().state = state;
            uplink.record_view(Instant::ZERO, &view);
        }
        for (delay, expected_parent) in [(RETURN_DELAY / 2, leader), (RETURN_DELAY, ancestor)] {
            for (sender, depth) in [(leader, 0), (ancestor, 1)] {
                let root = LeaderPath {
                    leader,
                    term: 1,
                    depth,
                    has_started: true,
                    history_id: Default::default(),
                };
                uplink.record_root(Instant::ZERO + delay, sender, Some(root));
            }
            assert_eq!(uplink.parent(), Some(expected_parent));
        }
    }
}
