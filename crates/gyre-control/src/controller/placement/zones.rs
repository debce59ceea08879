//! The rule that keeps the copies of any data in different zones.
//!
//! The replicas of a Raft group, the copies of a worker and the holders of a checkpoint are **spread**
//! if each is in a zone of its own, or they cover every available zone. Every planner ranks that
//! above roles and loads, and the status requires it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use gyre_protocol::control::{ClusterView, NodeInfo, NodeState, REPLICA_COUNT};
use gyre_protocol::{NodeId, Zone};

/// The zones of a view's members. The nodes without a zone count as one zone.
#[derive(Clone, Copy)]
pub(crate) struct ZoneMap<'a> {
    nodes: &'a BTreeMap<NodeId, NodeInfo>,
    /// The number of zones with a live node that is not draining.
    available_zone_count: usize,
}

impl<'a> ZoneMap<'a> {
    pub fn new(view: &'a ClusterView) -> Self {
        let is_available = |state| matches!(state, NodeState::Up | NodeState::Slow);
        Self {
            nodes: &view.nodes,
            available_zone_count: count_member_zones(&view.nodes, is_available),
        }
    }

    pub fn get_zone(self, node: NodeId) -> Option<&'a Zone> {
        self.nodes[&node].zone.as_ref()
    }

    /// Returns the number of distinct zones of `nodes`.
    pub fn count_zones(self, nodes: &[NodeId]) -> usize {
        BTreeSet::from_iter(nodes.iter().map(|&node| self.get_zone(node))).len()
    }

    /// Returns how many of `others` are in the zone of `node`, apart from itself.
    pub fn count_zone_peers(self, node: NodeId, others: &[NodeId]) -> usize {
        (others.iter())
            .filter(|&&other| other != node && self.get_zone(other) == self.get_zone(node))
            .count()
    }

    /// Returns whether the distinct `nodes` are in as many zones as they can be.
    pub fn is_spread(self, nodes: &[NodeId]) -> bool {
        self.covers_zones(nodes, nodes.len())
    }

    /// Returns whether some `required_count` of `nodes`, or all of fewer, are spread.
    fn covers_zones(self, nodes: &[NodeId], required_count: usize) -> bool {
        let zone_count = (required_count.min(nodes.len())).min(self.available_zone_count);
        zone_count <= 1 || self.count_zones(nodes) >= zone_count
    }

    /// Returns whether `node` and a different `twin` are not [spread](Self::is_spread).
    pub fn has_conflict(self, node: NodeId, twin: Option<NodeId>) -> bool {
        twin.is_some_and(|twin| twin != node && !self.is_spread(&[node, twin]))
    }

    /// Returns whether a spread Raft group keeps its quorum without any one zone.
    pub fn can_survive_zone_loss(self) -> bool {
        self.available_zone_count >= REPLICA_COUNT
    }

    /// Returns a redundancy issue if `nodes`, which hold the `items`, are in fewer than
    /// `required_count` zones. With fewer than three available zones, none is required.
    pub fn describe_missing_spread(
        self,
        items: impl Display,
        nodes: &[NodeId],
        required_count: usize,
    ) -> Option<String> {
        if !self.can_survive_zone_loss() || self.covers_zones(nodes, required_count) {
            return None;
        }
        let count_in_zone = |&node| (self.count_zone_peers(node, nodes) + 1, self.get_zone(node));
        let (node_count, zone) = nodes.iter().map(count_in_zone).max()?;
        let location = zone.map_or("have no zone".to_owned(), |zone| {
            format!("are in zone {zone}")
        });
        Some(format!(
            "{node_count} of {} {items} {location}",
            nodes.len()
        ))
    }

    /// Returns a warning if the members are in enough zones to survive the loss of one, but the
    /// available nodes are not.
    pub fn describe_missing_zones(self) -> Option<String> {
        let zone_count = count_member_zones(self.nodes, |state| state != NodeState::Removed);
        (zone_count >= REPLICA_COUNT && !self.can_survive_zone_loss()).then(|| {
            format!(
                "only {} of {zone_count} zones are available, so the cluster would not survive \
                 the loss of another; start or add nodes in a third zone",
                self.available_zone_count
            )
        })
    }
}

/// Returns the number of zones that have one of `nodes` in a state that satisfies `is_selected`.
fn count_member_zones(
    nodes: &BTreeMap<NodeId, NodeInfo>,
    is_selected: fn(NodeState) -> bool,
) -> usize {
    let members = nodes.values().filter(|info| is_selected(info.state));
    BTreeSet::from_iter(members.map(|info| &info.zone)).len()
}
