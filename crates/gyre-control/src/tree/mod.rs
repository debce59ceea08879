//! The fan-out tree that connects every node with the metadata leader.
//!
//! Views and announcements flow down it; reports, offers, reads and requests flow up. No node,
//! the leader included, normally talks to many more than [`FAN_OUT`] others.
//!
//! Each node chooses its own parent from a list derived from the view, and a parent serves whoever
//! sends it heartbeats. So the tree needs no agreement, and repairs itself around a failed node or
//! link before the controller has noticed the failure.

mod children;
mod read_relay;
mod uplink;

use std::time::Duration;

pub(super) use self::children::Children;
pub(super) use self::read_relay::{ReadRelay, get_min_read_interval};
pub(super) use self::uplink::Uplink;
use gyre_protocol::control::{ClusterView, REPLICA_COUNT};
use gyre_protocol::{NodeId, Settings};

/// Three levels reach 1,884 nodes, and a level adds at most twelve socket writes of latency.
const FAN_OUT: usize = 12;

/// Returns the time without a message after which a tree neighbor is probed.
pub(super) fn get_max_silence(settings: &Settings) -> Duration {
    settings.heartbeat_interval * 5 / 2
}

/// The preferred parents in one view.
///
/// The members form a complete tree in order of id, spares first, so that workers are leaves if there
/// are enough spares. The first ones are left out, because they start as the metadata replicas. A
/// member keeps its index whatever happens to it, so a failure moves only its children.
pub(super) struct Tree<'a> {
    view: &'a ClusterView,
    /// Each member with whether it started with workers, ascending.
    members: Vec<(bool, NodeId)>,
}

impl<'a> Tree<'a> {
    pub fn new(view: &'a ClusterView) -> Self {
        let nodes = view.nodes.iter();
        let mut members: Vec<_> = nodes.map(|(&node, info)| (!info.is_spare, node)).collect();
        members.sort_unstable();
        members.drain(..REPLICA_COUNT.min(members.len()));
        Self { view, members }
    }

    /// Returns the ancestors of `node` that can relay, nearest first, without the root.
    ///
    /// Metadata replicas block on their disks, so they are leaves that attach to the leader. Worker
    /// 0, which offers the summaries, also attaches to the leader.
    pub fn list_ancestors(&self, node: NodeId) -> Vec<NodeId> {
        let (view, mut ancestors) = (self.view, Vec::new());
        if view.metadata_replicas.contains(&node)
            || (view.iterate_generations()).any(|(_, workers)| workers[0].is_hosted_on(node))
        {
            return ancestors;
        }
        let mut index = view.nodes.get(&node).map_or(self.members.len(), |info| {
            (self.members).partition_point(|&member| member < (!info.is_spare, node))
        });
        while index >= FAN_OUT {
            index = index / FAN_OUT - 1;
            let (had_workers, ancestor) = self.members[index];
            let is_promoted = !had_workers && view.hosted_workers(ancestor).next().is_some();
            if view.is_up(ancestor) && !is_promoted && !view.metadata_replicas.contains(&ancestor) {
                ancestors.push(ancestor);
            }
        }
        ancestors
    }

    /// Returns the live nodes directly below `node` in the tree, if they prefer it as their parent.
    pub fn list_children(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let index = self.members.iter().position(|member| member.1 == node);
        let start = index.map_or(self.members.len(), |index| (index + 1) * FAN_OUT);
        let children = self.members.iter().skip(start).take(FAN_OUT);
        children.map(|member| member.1).filter(move |&child| {
            self.view.is_live(child) && self.list_ancestors(child).first() == Some(&node)
        })
    }

    /// Iterates over the members that have others below them.
    pub fn iterate_inner_nodes(&self) -> impl Iterator<Item = NodeId> {
        let inner_count = self.members.len().saturating_sub(1) / FAN_OUT;
        self.members[..inner_count].iter().map(|member| member.1)
    }

    /// Returns the live nodes that attach to the leader.
    pub fn list_top_nodes(&self) -> impl Iterator<Item = NodeId> {
        (self.view.nodes.keys().copied())
            .filter(|&node| self.view.is_live(node) && self.list_ancestors(node).is_empty())
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::testing::build_cluster;

    use super::*;

    #[test]
    fn children_of_a_node_are_those_whose_nearest_ancestor_it_is() {
        let view = build_initial_view(&build_cluster(200, 200, 200));
        let (tree, nodes) = (Tree::new(&view), (0..400).map(NodeId));
        let parents = Vec::from_iter(
            nodes
                .clone()
                .map(|it| tree.list_ancestors(it).first().copied()),
        );
        for node in nodes.clone() {
            let mut children = Vec::from_iter(tree.list_children(node));
            children.sort_unstable();
            let expected = nodes
                .clone()
                .filter(|it| parents[it.0 as usize] == Some(node));
            assert_eq!(children, Vec::from_iter(expected), "node {node}");
        }
    }

    #[test]
    fn replacing_a_metadata_replica_moves_no_other_node() {
        let view = build_initial_view(&build_cluster(200, 200, 200));
        let mut next_view = view.clone();
        next_view.metadata_replicas[0] = NodeId(399);
        let (tree, next_tree) = (Tree::new(&view), Tree::new(&next_view));
        for node in (0..399).map(NodeId) {
            assert_eq!(tree.list_ancestors(node), next_tree.list_ancestors(node));
        }
    }
}
