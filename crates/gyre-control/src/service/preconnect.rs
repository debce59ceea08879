//! Opens the connections that a failover or a query will need.
//!
//! On some networks the first packet between two machines takes seconds, which would add to the gap
//! in completions or to the query's latency. TCP keepalives maintain the idle connections.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::control::{QueryRoutes, send_to_peer};
use gyre_protocol::input::list_seal_relays;
use gyre_protocol::{Instant, NodeId, Notice, Outbox};

use super::ControlService;
use crate::tree::Tree;

/// Up to 156 nodes connect to each metadata replica. They take this many turns, by id, so that their
/// handshakes do not saturate it.
const TURN_COUNT: u32 = 160;
const TURN_DURATION: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct PreconnectQueue {
    /// The version of the view that `peers` are derived from.
    view_version: Option<u64>,
    metadata_replicas: Vec<NodeId>,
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
        let (view, queue) = (self.feed.view(), &mut self.preconnect_queue);
        if queue.metadata_replicas != view.metadata_replicas {
            queue.metadata_replicas.clone_from(&view.metadata_replicas);
            queue.next_connect_at = now + TURN_DURATION * (self.context.node_id.0 % TURN_COUNT);
            return;
        }
        if self.preconnect_queue.view_version.replace(view.version) != Some(view.version) {
            let peers = self.list_future_peers();
            let needed_peers = peers.iter().copied().chain(self.list_worker_peers());
            outbox.publish(Notice::NeededPeers(needed_peers.collect()));
            self.preconnect_queue.peers = peers.into_iter();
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

    /// Returns the nodes that this node's workers may need at once: those with their input, their
    /// checkpoints or any other worker.
    fn list_worker_peers(&self) -> Vec<NodeId> {
        let (view, mut peers) = (self.feed.view(), Vec::new());
        for worker in view.hosted_workers(self.context.node_id) {
            if peers.is_empty() {
                peers.extend(
                    view.workers
                        .iter()
                        .flat_map(|placement| placement.instances()),
                );
            }
            peers.extend(view.get_input_replicas(worker));
            peers.extend(&view.workers[worker].checkpoint_holders);
        }
        peers
    }

    /// Returns the nodes that this one needs if its parent in the tree fails, if a worker fails whose
    /// second checkpoint copy it holds, if it comes to lead partition 0, or for queries, in that order
    /// and without duplicates.
    fn list_future_peers(&self) -> Vec<NodeId> {
        let (node, view) = (self.context.node_id, self.feed.view());
        let layout = self.layout.with_deployment(view);
        let mut peers = match Tree::new(view).list_ancestors(node).get(1) {
            Some(&grandparent) => vec![grandparent],
            None => view.metadata_replicas.clone(),
        };
        for (worker, placement) in view.workers.iter().enumerate() {
            if placement.primary != node && placement.checkpoint_holders.contains(&node) {
                let neighbors = layout.list_neighbors(worker).into_iter();
                peers.extend(neighbors.flat_map(|neighbor| view.workers[neighbor].instances()));
                peers.extend(view.get_input_replicas(worker));
            }
        }
        if view.partitions[0].replicas.contains(&node) {
            peers.extend(list_seal_relays(view, node));
        }
        // Clients do not use the compute nodes.
        if !self.layout.has_dedicated_roles || view.hosted_workers(node).next().is_none() {
            let routes = QueryRoutes::new(&self.context.cluster, view, node);
            for view in std::iter::once(&**view).chain(&view.project_other()) {
                let base_workers = &view.workers[..view.count_base_workers()];
                let routes = base_workers.iter().flat_map(|it| routes.iterate_routes(it));
                peers.extend(routes.map(|route| route.get_next_hop()));
            }
        }
        let mut seen_peers = BTreeSet::new();
        peers.retain(|&peer| seen_peers.insert(peer));
        peers
    }
}
