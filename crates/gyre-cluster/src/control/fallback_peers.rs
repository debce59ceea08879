//! The nodes that a node talks to only after a failure.
//!
//! On some networks the first packet between two machines takes seconds, which would add to the
//! gap in completions. So these connections are opened in advance, and TCP keepalives maintain them.

use super::ClusterView;
use super::layout::Layout;
use super::tree::list_ancestors;
use crate::NodeId;

/// Returns the live nodes that `node` needs if its parent in the tree fails, or a worker whose
/// second checkpoint copy it holds.
pub(super) fn list_fallback_peers(
    view: &ClusterView,
    layout: &Layout,
    node: NodeId,
) -> Vec<NodeId> {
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
