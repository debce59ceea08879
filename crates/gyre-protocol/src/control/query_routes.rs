//! The nodes through which a query reaches a worker.
//!
//! If every node that serves clients contacted every worker itself, a large cluster would need
//! hundreds of thousands of connections, and most queries would wait for a new one. So those nodes
//! form groups, and the members of a group divide the workers' nodes among them. A node then needs
//! about twice the square root of their number, which are few enough to open in advance.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ClusterView, WorkerPlacement};
use crate::{ClusterConfig, NodeId};

/// With at most this many nodes that run workers, every query is sent directly.
const MAX_DIRECT_TARGET_COUNT: usize = 64;

/// One node's routes in one view.
pub struct QueryRoutes {
    node: NodeId,
    /// The members of the node's group that relay queries.
    relays: Vec<NodeId>,
}

impl QueryRoutes {
    /// Returns the routes of `node` in `view`.
    pub fn new(cluster: &ClusterConfig, view: &ClusterView, node: NodeId) -> Self {
        let initial_member_count = cluster.initial_members.len();
        let target_count = initial_member_count - cluster.count_spares();
        let mut relays = Vec::new();
        if target_count > MAX_DIRECT_TARGET_COUNT {
            let is_dedicated = cluster.has_dedicated_roles();
            let relay_count = initial_member_count - if is_dedicated { target_count } else { 0 };
            let group_count = (relay_count / target_count.isqrt()).max(1);
            let members = (node.0 % group_count as u32..view.next_node_id).step_by(group_count);
            // The metadata replicas delay every announcement and every read if they are busy.
            relays.extend(
                (members.map(NodeId)).filter(|&member| {
                    view.is_up(member) && !view.metadata_replicas.contains(&member)
                }),
            );
            let placements = view.iterate_placements().filter(|_| is_dedicated);
            for compute_node in placements.flat_map(|it| it.instances()) {
                if let Ok(index) = relays.binary_search(&compute_node) {
                    relays.remove(index);
                }
            }
        }
        Self { node, relays }
    }

    /// Iterates over the routes to the primary and the copy in `placement`. They share no relay.
    pub fn iterate_routes(&self, placement: &WorkerPlacement) -> impl Iterator<Item = QueryRoute> {
        placement.instances().take(2).map(|target| {
            let earlier_twin = placement.find_twin(target).filter(|&twin| twin < target);
            let used_relay = earlier_twin.and_then(|twin| self.choose_relay(twin, None));
            let relay = (self.choose_relay(target, used_relay)).filter(|&relay| {
                relay != self.node && target != self.node && !placement.is_hosted_on(relay)
            });
            QueryRoute { target, relay }
        })
    }

    /// Rendezvous hashing makes all members of a group agree, and a failure changes few routes.
    fn choose_relay(&self, target: NodeId, excluded: Option<NodeId>) -> Option<NodeId> {
        (self.relays.iter().copied())
            .filter(|&relay| Some(relay) != excluded)
            .max_by_key(|relay| xxh3_64_with_seed(&relay.0.to_le_bytes(), target.0.into()))
    }
}

/// The path of a query to one instance of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the other fields are described by their names")]
pub struct QueryRoute {
    pub target: NodeId,
    pub relay: Option<NodeId>,
}

impl QueryRoute {
    /// Returns the node to which the query is sent.
    pub fn get_next_hop(self) -> NodeId {
        self.relay.unwrap_or(self.target)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::control::{NodeState, build_initial_view};
    use crate::testing::build_cluster;

    /// Returns the pairs of nodes that queries from every storage node to every worker connect.
    fn list_connections(cluster: &ClusterConfig, view: &ClusterView) -> BTreeSet<[NodeId; 2]> {
        let mut connections = BTreeSet::new();
        for source in cluster.initial_members.iter().filter(|node| node.is_spare) {
            let routes = QueryRoutes::new(cluster, view, source.id);
            for route in view.workers.iter().flat_map(|it| routes.iterate_routes(it)) {
                let (target, hop) = (route.target, route.get_next_hop());
                for end in [source.id, target].into_iter().filter(|&end| end != hop) {
                    connections.insert([hop.min(end), hop.max(end)]);
                }
            }
        }
        connections
    }

    #[test]
    fn large_cluster_needs_few_connections_and_a_failure_adds_few() {
        let cluster = build_cluster(648, 352, 648);
        let mut view = build_initial_view(&cluster);
        let connections = list_connections(&cluster, &view);
        let mut counts = vec![0; 1000];
        for node in connections.iter().flatten() {
            counts[node.0 as usize] += 1;
        }
        println!("{} connections", connections.len());
        assert!(counts[..648].iter().all(|&count| count <= 14), "{counts:?}");
        assert!(counts.iter().all(|&count| count <= 80), "{counts:?}");

        view.nodes.get_mut(&NodeId(7)).unwrap().state = NodeState::Down;
        view.workers[7].primary = NodeId(700);
        let next_connections = list_connections(&cluster, &view);
        assert!(next_connections.difference(&connections).count() <= 60);
    }

    #[test]
    fn copies_of_a_worker_have_different_relays() {
        let cluster = ClusterConfig {
            copy_count: 2,
            ..build_cluster(192, 208, 96)
        };
        let view = build_initial_view(&cluster);
        let routes = QueryRoutes::new(&cluster, &view, NodeId(300));
        for placement in &view.workers {
            let relays = Vec::from_iter(routes.iterate_routes(placement).map(|route| route.relay));
            assert_ne!(relays[0], relays[1]);
        }
    }

    #[test]
    fn small_cluster_uses_no_relay() {
        let cluster = build_cluster(64, 36, 64);
        let connections = list_connections(&cluster, &build_initial_view(&cluster));
        assert_eq!(connections.len(), 64 * 36);
    }
}
