//! Returns a cluster with dedicated roles to its number of compute nodes, in every zone.
//!
//! A failover turns storage nodes into compute nodes, and the failed nodes return empty. Each zone
//! holds a replica of every partition, so each needs its share of storage nodes back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gyre_protocol::NodeId;

use super::workers::WorkerMove;
use crate::controller::draft::Draft;

/// The nodes of one zone that can change their role, best compute node first.
#[derive(Default)]
struct ZoneRoles {
    compute_nodes: Vec<NodeId>,
    /// The storage nodes that could take workers now.
    candidates: VecDeque<NodeId>,
    node_count: usize,
}

impl ZoneRoles {
    /// Returns the fraction of compute nodes if there were `count_change` more.
    fn get_compute_fraction(&self, count_change: f64) -> f64 {
        (self.compute_nodes.len() as f64 + count_change) / self.node_count as f64
    }
}

/// Returns at most one move to each of `targets`, from a node that has more workers than its role allows.
pub(crate) fn plan_role_moves(draft: &Draft, targets: &BTreeSet<NodeId>) -> Vec<WorkerMove> {
    if !draft.layout.has_dedicated_roles {
        return Vec::new();
    }
    let nominal_count = draft.layout.nominal_worker_count;
    let count_instances = |node| draft.get_load(node).instance_count();
    let compute_nodes = choose_compute_nodes(draft, targets);
    let instances = Vec::from_iter(
        (draft.view.workers.iter().enumerate())
            .flat_map(|(worker, placement)| placement.instances().map(move |node| (worker, node)))
            .filter(|&(_, node)| can_change_role(draft, node)),
    );
    let mut moves = Vec::<WorkerMove>::new();
    for &target in compute_nodes.intersection(targets) {
        if count_instances(target) >= nominal_count {
            continue;
        }
        let has_surplus = |node| {
            let leaving_count = moves.iter().filter(|other| other.source == node).count();
            let allowed_count = nominal_count * usize::from(compute_nodes.contains(&node));
            count_instances(node) > allowed_count + leaving_count
        };
        let (surplus_moves, other_moves): (Vec<_>, Vec<_>) = (instances.iter())
            .filter(|&&(worker, _)| moves.iter().all(|other| other.worker != worker))
            .map(|&(worker, source)| WorkerMove {
                worker,
                source,
                target,
            })
            .partition(|candidate| has_surplus(candidate.source));
        let is_possible =
            |candidate: &&WorkerMove| candidate.is_possible(draft, count_instances(target) + 1);
        let direct_move = (surplus_moves.iter().filter(is_possible))
            .max_by_key(|candidate| count_instances(candidate.source));
        // The twins of all surplus instances are in the zone of `target`, so another worker goes
        // there first, and frees a slot in its own zone.
        let frees_slot = |candidate: &&WorkerMove| {
            let target = candidate.source;
            count_instances(target) == nominal_count
                && surplus_moves.iter().any(|&surplus| {
                    WorkerMove { target, ..surplus }.is_possible(draft, nominal_count)
                })
        };
        let next_move = match direct_move {
            None if moves.is_empty() => other_moves.iter().filter(frees_slot).find(is_possible),
            direct_move => direct_move,
        };
        moves.extend(next_move);
    }
    moves
}

/// A node that has joined without `--spare` keeps its share of the workers.
fn can_change_role(draft: &Draft, node: NodeId) -> bool {
    draft.view.is_up(node) && draft.view.can_run_workers(node) && draft.is_spare(node)
}

/// Returns the nodes that should run workers: as many as the deployment has started with, about the
/// same fraction of each zone, and as few as possible of the empty `targets`.
fn choose_compute_nodes(draft: &Draft, targets: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let count_instances = |node| draft.get_load(node).instance_count();
    let members = draft.view.nodes.keys().copied();
    let mut nodes = Vec::from_iter(members.filter(|&node| can_change_role(draft, node)));
    nodes.sort_by_cached_key(|&node| {
        (
            Reverse(count_instances(node)),
            draft.is_measured_slow(node),
            draft.get_storage_cost(node),
        )
    });
    let counts = nodes.iter().map(|&node| count_instances(node));
    let host_count = counts.clone().filter(|&count| count > 0).count();
    let min_count = (counts.sum::<usize>()).div_ceil(draft.layout.nominal_worker_count);
    let mut missing_count = (host_count.min(draft.layout.count_home_nodes())).max(min_count);

    let mut zones = BTreeMap::<_, ZoneRoles>::new();
    for node in nodes {
        let roles = zones.entry(draft.zones.get_zone(node)).or_default();
        roles.node_count += 1;
        if count_instances(node) == 0 && !targets.contains(&node) {
            continue;
        }
        match missing_count {
            0 => roles.candidates.push_back(node),
            _ => roles.compute_nodes.push(node),
        }
        missing_count = missing_count.saturating_sub(1);
    }
    let mut zones = Vec::from_iter(zones.into_values());
    while move_compute_role(&mut zones).is_some() {}
    (zones.into_iter().flat_map(|roles| roles.compute_nodes)).collect()
}

/// Moves one compute role to the zone with the smallest fraction of them, unless that would then
/// have a larger fraction than the source.
fn move_compute_role(zones: &mut [ZoneRoles]) -> Option<()> {
    let compare_fractions = |count_change| {
        let get_fraction = |index: usize| zones[index].get_compute_fraction(count_change);
        let fractions = Vec::from_iter((0..zones.len()).map(get_fraction));
        move |&left: &usize, &right: &usize| fractions[left].total_cmp(&fractions[right])
    };
    let source = (0..zones.len()).max_by(compare_fractions(-1.0))?;
    let target = (0..zones.len())
        .filter(|&index| !zones[index].candidates.is_empty())
        .min_by(compare_fractions(1.0))?;
    if zones[source].get_compute_fraction(-1.0) < zones[target].get_compute_fraction(1.0) {
        return None;
    }
    zones[source].compute_nodes.pop();
    let node = zones[target].candidates.pop_front()?;
    zones[target].compute_nodes.push(node);
    Some(())
}
