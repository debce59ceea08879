//! Opens the connections that a failover or a query will need.
//!
//! On some networks the first packet between two machines takes seconds, which would add to the gap
//! in completions or to the query's latency. TCP keepalives maintain the idle connections.

use std::collections::BTreeSet;

use super::ControlService;
use crate::control::QueryRoutes;
use crate::control::protocol::send_to_peer;
use crate::control::tree::list_ancestors;
use crate::{Instant, NodeId, Outbox};

#[derive(Default)]
pub(super) struct PreconnectQueue {
    /// The version of the view that `peers` are derived from.
    view_version: Option<u64>,
    peers: std::vec::IntoIter<NodeId>,
    next_connect_at: Instant,
}

impl ControlService {
    /// Opens one missing connection per heartbeat interval, so that the handshakes of a large cluster
    /// are spread over several seconds.
    pub(super) fn preconnect_to_peer(&mut self, now: Instant, outbox: &mut Outbox) {
        if !self.has_cluster_started
            || !self.publisher.is_confirmed()
            || now < self.preconnect_queue.next_connect_at
        {
            return;
        }
        let view = self.feed.view();
        if self.preconnect_queue.view_version.replace(view.version) != Some(view.version) {
            self.preconnect_queue.peers = self.list_future_peers().into_iter();
        }
        let is_missing = |&peer: &NodeId| {
            peer != self.context.node_id
                && !self.monitor.is_connected(peer)
                && !self.monitor.is_unreachable(now, peer)
                && view.is_live(peer)
        };
        if let Some(peer) = self.preconnect_queue.peers.find(is_missing) {
            send_to_peer(outbox, peer, self.build_ping(None));
            self.preconnect_queue.next_connect_at = now + self.context.settings.heartbeat_interval;
        }
    }

    /// Returns the nodes that this one needs if its parent in the tree fails, if a worker fails whose
    /// second checkpoint copy it holds, or for queries, in that order and without duplicates.
    fn list_future_peers(&self) -> Vec<NodeId> {
        let (node, view) = (self.context.node_id, self.feed.view());
        let mut peers = match list_ancestors(view, node).get(1) {
            Some(&grandparent) => vec![grandparent],
            None => view.metadata_replicas.clone(),
        };
        for (worker, placement) in view.workers.iter().enumerate() {
            if placement.primary != node && placement.checkpoint_holders.contains(&node) {
                let neighbors = self.layout.list_neighbors(worker).into_iter();
                peers.extend(neighbors.flat_map(|neighbor| view.workers[neighbor].instances()));
                peers.extend(view.get_input_replicas(worker));
            }
        }
        // Clients do not use the compute nodes.
        if !self.layout.has_dedicated_roles || view.hosted_workers(node).next().is_none() {
            let routes = QueryRoutes::new(&self.context.cluster, view, node);
            let base_workers = &view.workers[..self.layout.workers.base_worker_count()];
            let routes = base_workers.iter().flat_map(|it| routes.iterate_routes(it));
            peers.extend(routes.map(|route| route.get_next_hop()));
        }
        let mut seen_peers = BTreeSet::new();
        peers.retain(|&peer| seen_peers.insert(peer));
        peers
    }
}
