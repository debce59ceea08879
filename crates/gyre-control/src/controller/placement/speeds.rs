//! Runs the workers of a cluster with dedicated roles on its fastest machines.
//!
//! The candidates are the nodes that hold no log, and that therefore time a reference computation
//! while they are idle. Until epoch 0 is sealed a worker has no state, so changing its node is free.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::NodeId;

use crate::controller::draft::Draft;
use crate::tree::Tree;

/// How many times as long as a candidate a node must take to be replaced.
const MIN_TIME_RATIO: f32 = 1.1;

/// Gives the workers to the fastest nodes, and the most critical workers to the fastest of those.
pub(crate) fn choose_compute_nodes(draft: &mut Draft) {
    if !draft.may_choose_compute_nodes() || !draft.is_awaiting_first_seal() {
        return;
    }
    // A spare with a worker stops relaying, and its children would all attach to its parent.
    let relays = Tree::new(&draft.view).iterate_inner_nodes().collect();
    let idle_nodes = &BTreeSet::from_iter(draft.iterate_idle_nodes()) - &relays;
    swap_slow_nodes(draft, &list_hosts(draft, |_| true), &idle_nodes);

    // Worker 0 assembles the summaries, and the groups after the base run the long loops.
    let base_worker_count = draft.layout.workers.base_worker_count();
    let critical_nodes = list_hosts(draft, |worker| worker == 0 || worker >= base_worker_count);
    let other_nodes = &list_hosts(draft, |_| true) - &critical_nodes;
    swap_slow_nodes(draft, &critical_nodes, &other_nodes);
}

/// Returns the nodes that run a worker for which `is_selected` returns `true`.
fn list_hosts(draft: &Draft, is_selected: impl Fn(usize) -> bool) -> BTreeSet<NodeId> {
    (draft.view.workers.iter().enumerate())
        .filter(|&(worker, _)| is_selected(worker))
        .flat_map(|(_, placement)| placement.instances())
        .collect()
}

/// Returns those of `nodes` that are up and have been measured, fastest first.
fn sort_by_speed(draft: &Draft, nodes: &BTreeSet<NodeId>) -> Vec<(Duration, NodeId)> {
    let measure = |&node| Some((draft.observations.get_reference_time(node)?, node));
    let up_nodes = nodes.iter().filter(|&&node| draft.view.is_up(node));
    let mut speeds: Vec<_> = up_nodes.filter_map(measure).collect();
    speeds.sort_unstable();
    speeds
}

/// Swaps the workers of the slowest `hosts` with those of the fastest `candidates` in their zones.
fn swap_slow_nodes(draft: &mut Draft, hosts: &BTreeSet<NodeId>, candidates: &BTreeSet<NodeId>) {
    let mut candidates = sort_by_speed(draft, candidates);
    for (slow_time, slow_node) in sort_by_speed(draft, hosts).into_iter().rev() {
        let is_better = |&(time, node): &(Duration, NodeId)| {
            slow_time > time.mul_f32(MIN_TIME_RATIO)
                && draft.zones.get_zone(node) == draft.zones.get_zone(slow_node)
        };
        if let Some(index) = candidates.iter().position(is_better) {
            let (fast_time, fast_node) = candidates.remove(index);
            tracing::info!(%slow_node, ?slow_time, %fast_node, ?fast_time, "placing workers on a faster node");
            draft.swap_nodes(slow_node, fast_node);
        }
    }
}
