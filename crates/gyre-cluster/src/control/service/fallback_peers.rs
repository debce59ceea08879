//! The nodes that a node talks to only after a failure.
//!
//! On some networks the first packet between two machines takes seconds, which would add to the
//! gap in completions. So these connections are opened in advance, and TCP keepalives maintain them.

use super::ControlService;
use crate::control::ClusterView;
use crate::control::layout::Layout;
use crate::control::protocol::{PeerMessage, send_to_peer};
use crate::control::tree::list_ancestors;
use crate::{NodeId, Outbox};

impl ControlService {
    /// Opens the connections that a failure would need, once per view.
    pub(super) fn connect_to_fallback_peers(&mut self, outbox: &mut Outbox) {
        let view = self.feed.view();
        if !self.publisher.is_confirmed()
            || self.prepared_view_version.replace(view.version) == Some(view.version)
        {
            return;
        }
        for peer in list_fallback_peers(view, &self.layout, self.context.node_id) {
            if !self.monitor.is_connected(peer) {
                send_to_peer(
                    outbox,
                    peer,
                    PeerMessage::Ping {
                        stale_view_version: None,
                    },
                );
            }
        }
    }
}

/// Returns the live nodes that `node` needs if its parent in the tree fails, or a worker whose
/// second checkpoint copy it holds.
fn list_fallback_peers(view: &ClusterView, layout: &Layout, node: NodeId) -> Vec<NodeId> {
    let mut peers = match list_ancestors(view, node).get(1) {
        Some(&grandparent) => vec![grandparent],
        None => view.metadata_replicas.clone(),
    };
    for (worker, placement) in view.workers.iter().enumerate() {
        if placement.primary != node && view.committed_holders(worker).contains(&node) {
            let neighbors = layout.list_neighbors(worker).into_iter();
            peers.extend(neighbors.map(|neighbor| view.workers[neighbor].primary));
            peers.extend(&view.partitions[worker].replicas);
        }
    }
    peers.sort_unstable();
    peers.dedup();
    peers.retain(|&peer| peer != node && view.is_live(peer));
    peers
}
