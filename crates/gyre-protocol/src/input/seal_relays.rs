//! The nodes through which a seal is announced.

use std::cmp::Reverse;

use crate::NodeId;
use crate::control::ClusterView;

/// The nodes that partition 0's leader tells directly; beyond this it uses relays.
const MAX_DIRECT_NODES: usize = 16;

/// Returns the nodes to which `sender` would announce a new seal directly.
pub fn list_seal_relays(view: &ClusterView, sender: NodeId) -> Vec<NodeId> {
    let branches = list_seal_branches(view, sender, 0);
    branches.iter().map(|branch| branch[0]).collect()
}

/// Divides the receivers of a seal into branches, each of which starts with its relay.
///
/// A node's id selects its branch. A failure thus changes no other branch, and the replicas of a
/// partition, which repeat seals to each other, usually have different relays.
pub fn list_seal_branches(
    view: &ClusterView,
    sender: NodeId,
    repeat_count: usize,
) -> Vec<Vec<NodeId>> {
    let replicas = view.partitions.iter().flat_map(|it| &it.replicas);
    let mut nodes: Vec<NodeId> = replicas.chain(&view.metadata_replicas).copied().collect();
    nodes.sort_unstable();
    nodes.dedup();
    let branch_count = match nodes.len() <= MAX_DIRECT_NODES + 1 {
        true => u32::MAX,
        false => nodes.len().isqrt() as u32,
    };
    let get_branch_index = |node: &NodeId| node.0 % branch_count;
    nodes.retain(|&node| node != sender && view.is_live(node));
    // The lowest ids are busy as the inner nodes of the Control services' tree.
    nodes.sort_by_key(|node| (get_branch_index(node), Reverse(*node)));
    let order_branch = |branch: &mut [NodeId]| {
        // A repeat uses another relay, in case the usual one is the cause of the delay.
        branch.rotate_left(repeat_count % branch.len());
        branch.sort_by_key(|node| (!view.is_up(*node), view.metadata_replicas.contains(node)));
        branch.to_vec()
    };
    let branches =
        nodes.chunk_by_mut(|left, right| get_branch_index(left) == get_branch_index(right));
    branches.map(order_branch).collect()
}
