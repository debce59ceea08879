//! Which node coordinates the rebuilds, and which nodes host the shards of one.

use std::cmp::Reverse;

use gyre_service::NodeId;
use gyre_service::control::ClusterView;

/// Returns the first live metadata replica. Two nodes that disagree about it only repeat work.
pub(super) fn find_coordinator(view: &ClusterView) -> Option<NodeId> {
    (view.metadata_replicas.iter().copied()).find(|&node| view.is_live(node))
}

/// Returns whether every epoch waits for `node`, because it has a worker or a metadata replica.
pub(super) fn is_critical(view: &ClusterView, node: NodeId) -> bool {
    view.metadata_replicas.contains(&node) || !view.list_worker_services(node).is_empty()
}

/// A node that could host shards.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub node: NodeId,
    pub budget_bytes: u64,
    pub is_critical: bool,
}

/// Returns at most `max_count` of `candidates`, so that equal shares of a rebuild fit best.
///
/// With `avoids_critical`, critical nodes are omitted if that leaves a quarter of the capacity.
pub(super) fn choose_hosts(
    mut candidates: Vec<Candidate>,
    max_count: usize,
    avoids_critical: bool,
) -> Vec<NodeId> {
    candidates.sort_by_key(|candidate| (Reverse(candidate.budget_bytes), candidate.node));
    let (total_capacity, all_hosts) = select_prefix(&candidates, max_count);
    candidates.retain(|candidate| !candidate.is_critical);
    match select_prefix(&candidates, max_count) {
        (capacity, hosts) if avoids_critical && 4 * capacity >= total_capacity => hosts,
        _ => all_hosts,
    }
}

/// Returns the prefix of `candidates` in which equal shares add up to the most, and that sum.
fn select_prefix(candidates: &[Candidate], max_count: usize) -> (u128, Vec<NodeId>) {
    let (capacity, count) = (candidates.iter().zip(1..=max_count))
        .map(|(candidate, count)| (u128::from(candidate.budget_bytes) * count as u128, count))
        .max()
        .unwrap_or_default();
    let mut hosts: Vec<_> = candidates[..count].iter().map(|it| it.node).collect();
    hosts.sort_unstable();
    (capacity, hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Chooses among nodes with `budgets`, of which the first `critical_count` are critical.
    fn choose(budgets: &[u64], critical_count: u32, avoids_critical: bool) -> Vec<u32> {
        let create_candidate = |(id, &budget_bytes)| Candidate {
            node: NodeId(id),
            budget_bytes,
            is_critical: id < critical_count,
        };
        let candidates = (0..).zip(budgets).map(create_candidate).collect();
        let hosts = choose_hosts(candidates, usize::MAX, avoids_critical);
        hosts.into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn critical_nodes_are_omitted_if_the_others_have_a_quarter_of_the_capacity() {
        assert_eq!(choose(&[8, 8, 10, 10], 2, true), [2, 3]);
        assert_eq!(choose(&[8, 8, 10, 10], 2, false), [0, 1, 2, 3]);
        assert_eq!(choose(&[8, 8, 8, 8], 3, true), [3]);
        assert_eq!(choose(&[8, 8, 8, 5], 3, true), [0, 1, 2]);
    }

    #[test]
    fn nodes_with_little_memory_are_omitted() {
        assert_eq!(choose(&[10, 1, 9], 3, true), [0, 2]);
        assert_eq!(choose(&[4, 4, 60], 2, false), [2]);
    }
}
