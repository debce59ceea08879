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

pub(super) use self::children::Children;
pub(super) use self::read_relay::{ReadRelay, get_min_read_interval};
pub(super) use self::uplink::Uplink;
use super::ClusterView;
use crate::NodeId;

/// Three levels reach 1,884 nodes, and a level adds at most twelve socket writes of latency.
const FAN_OUT: usize = 12;

/// A tree neighbor is probed after this many halves of `heartbeat_interval` without a message.
const SILENCE_IN_HALF_HEARTBEATS: u32 = 5;

/// Returns the ancestors of `node` that can relay, nearest first, without the root.
///
/// Metadata replicas block on their disks, so they are leaves that attach to the leader. The other
/// members form a complete tree in order of id, spares first, so that workers are leaves if there
/// are enough spares. A member that is down, or a spare that has taken a worker over, keeps its
/// index, so a failure moves only its children. Worker 0, which offers the summaries, also attaches
/// to the leader.
pub(super) fn list_ancestors(view: &ClusterView, node: NodeId) -> Vec<NodeId> {
    let mut ancestors = Vec::new();
    if view.metadata_replicas.contains(&node) || view.workers[0].is_hosted_on(node) {
        return ancestors;
    }
    let mut members: Vec<_> = (view.nodes.iter())
        .filter(|(member, _)| !view.metadata_replicas.contains(member))
        .collect();
    members.sort_by_key(|(_, info)| !info.is_spare);
    let position = members.iter().position(|&(&member, _)| member == node);
    let mut index = position.unwrap_or(members.len());
    while index >= FAN_OUT {
        index = index / FAN_OUT - 1;
        let (&ancestor, info) = members[index];
        let is_promoted = info.is_spare
            && view
                .workers
                .iter()
                .any(|worker| worker.is_hosted_on(ancestor));
        ancestors.extend((view.is_up(ancestor) && !is_promoted).then_some(ancestor));
    }
    ancestors
}
