//! Moves workers to the nodes that have joined or returned.
//!
//! A worker's *home nodes* are those on which its deployment first placed it. There each node runs
//! consecutive workers, two nodes share all of theirs, and the spares are free. So workers return to
//! their home nodes, unless the cluster has grown and must spread them over more.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gyre_protocol::NodeId;
use gyre_protocol::control::{NodeState, WorkerPlacement};

use super::workers::WorkerMove;
use crate::controller::admission::capacity::has_headroom_for_worker_of;
use crate::controller::draft::Draft;

#[derive(Default)]
pub(crate) struct LoadRebalancer {
    /// The targets of the last moves that were empty when those began, and still lack workers. Any
    /// other node with a few workers less may have lost those for its memory.
    refilled_nodes: BTreeSet<NodeId>,
}

impl LoadRebalancer {
    /// Returns at most one move to each of `targets`.
    pub fn plan_moves(&mut self, draft: &Draft, targets: &BTreeSet<NodeId>) -> Vec<WorkerMove> {
        let mut balance = Balance::new(draft, &self.refilled_nodes);
        let targets = balance.select_targets(targets).into_iter();
        let moves = Vec::from_iter(targets.filter_map(|target| balance.plan_move(target)));
        let is_refilled = |node: &NodeId| match draft.get_load(*node).instance_count() {
            0 => true,
            count => {
                count + 1 < draft.layout.nominal_worker_count && self.refilled_nodes.contains(node)
            }
        };
        self.refilled_nodes = (moves.iter().map(|worker_move| worker_move.target))
            .filter(is_refilled)
            .collect();
        moves
    }
}

/// Returns the number of members that are neither spares nor removed.
pub(super) fn count_regular_members(draft: &Draft) -> usize {
    (draft.view.nodes.values())
        .filter(|info| info.state != NodeState::Removed && !info.is_spare)
        .count()
}

/// Returns whether `node` is a spare that has capacity for `worker`, and runs or fetches another worker with
/// the same home nodes. Each further machine that a failed one's workers span slows the rounds.
pub(super) fn is_substitute(draft: &Draft, node: NodeId, worker: usize) -> bool {
    let (layout, load) = (draft.layout, draft.get_load(node));
    let (instance_count, is_fetch_final) = match draft.has_permanent_copies() {
        true => (load.checkpoint_count.max(load.instance_count()), true),
        // The other holders are backups.
        false => (load.instance_count(), false),
    };
    let is_sibling = |(other, placement): (usize, &WorkerPlacement)| {
        (placement.is_hosted_on(node) || (is_fetch_final && placement.is_stored_on(node)))
            && (layout.iterate_home_nodes(other)).eq(layout.iterate_home_nodes(worker))
    };
    (1..layout.nominal_worker_count).contains(&instance_count)
        && draft.is_spare(node)
        && draft.view.workers.iter().enumerate().any(is_sibling)
}

/// The distribution of the instances after the moves that one step has planned so far.
struct Balance<'a> {
    draft: &'a Draft<'a>,
    refilled_nodes: &'a BTreeSet<NodeId>,
    /// The instances on each node that is up and can run workers.
    instance_counts: BTreeMap<NodeId, usize>,
    moving_workers: BTreeSet<usize>,
    /// Whether workers return to their home nodes. With one worker per node, any node is as good.
    restores_homes: bool,
}

impl<'a> Balance<'a> {
    fn new(draft: &'a Draft<'a>, refilled_nodes: &'a BTreeSet<NodeId>) -> Self {
        let instance_counts = (draft.view.nodes.keys())
            .filter(|&&node| draft.view.is_up(node) && draft.view.can_run_workers(node))
            .map(|&node| (node, draft.get_load(node).instance_count()))
            .collect();
        Self {
            draft,
            refilled_nodes,
            instance_counts,
            moving_workers: BTreeSet::new(),
            restores_homes: draft.layout.nominal_worker_count > 1
                && !draft.layout.has_dedicated_roles
                && count_regular_members(draft) <= draft.layout.count_home_nodes(),
        }
    }

    fn count_instances(&self, node: NodeId) -> usize {
        self.instance_counts.get(&node).copied().unwrap_or(0)
    }

    fn is_home(&self, worker: usize, node: NodeId) -> bool {
        (self.draft.layout.iterate_home_nodes(worker)).any(|home| home == node)
    }

    /// Returns those of `nodes` that may lack a worker, emptiest first.
    fn select_targets(&self, nodes: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let (draft, workers) = (self.draft, &self.draft.view.workers);
        let max_count = self.instance_counts.values().copied().max().unwrap_or(0);
        let list_vacated_homes = |worker: usize| {
            let homes = draft.layout.iterate_home_nodes(worker);
            homes.filter(move |&home| self.restores_homes && !workers[worker].is_hosted_on(home))
        };
        let vacated_homes = BTreeSet::from_iter((0..workers.len()).flat_map(list_vacated_homes));
        let mut targets = Vec::from_iter(nodes.iter().copied().filter(|&node| {
            (self.count_instances(node) + 2 <= max_count
                || self.refilled_nodes.contains(&node)
                || vacated_homes.contains(&node))
                && (!draft.is_spare(node) || max_count > draft.layout.nominal_worker_count)
        }));
        targets.sort_by_key(|&node| {
            (
                self.count_instances(node),
                draft.is_spare(node),
                draft.view.metadata_replicas.contains(&node),
            )
        });
        targets
    }

    /// Chooses and records the best move to `target`, if any is worth its transfer.
    fn plan_move(&mut self, target: NodeId) -> Option<WorkerMove> {
        let view = &self.draft.view;
        // Two nodes that share all of their workers delay only one set of copies each.
        let twin_nodes = BTreeSet::from_iter(
            (view.hosted_workers(target))
                .filter_map(|worker| view.workers[worker].find_twin(target)),
        );
        let list_moves = |worker: usize| {
            view.workers[worker]
                .instances()
                .map(move |source| WorkerMove {
                    worker,
                    source,
                    target,
                })
        };
        let get_priority = |&candidate: &WorkerMove| {
            let WorkerMove { worker, source, .. } = candidate;
            let frees_spare = self.frees_spare(candidate);
            (
                self.restores_homes && self.returns_home(candidate),
                frees_spare,
                frees_spare
                    && (view.workers[worker].find_twin(source))
                        .is_some_and(|twin| twin_nodes.contains(&twin)),
                self.returns_home(candidate),
                self.count_instances(source),
                // Workers that have never been restored are the last to be disturbed.
                !self.is_home(worker, source),
                Reverse(worker),
            )
        };
        let best_move = (0..view.workers.len())
            .filter(|worker| !self.moving_workers.contains(worker))
            .flat_map(list_moves)
            .filter(|&candidate| self.is_worth_moving(candidate))
            .max_by_key(get_priority)?;
        self.moving_workers.insert(best_move.worker);
        (self.instance_counts.entry(best_move.source)).and_modify(|count| *count -= 1);
        (self.instance_counts.entry(target)).and_modify(|count| *count += 1);
        Some(best_move)
    }

    fn is_worth_moving(&self, candidate: WorkerMove) -> bool {
        let WorkerMove {
            worker,
            source,
            target,
        } = candidate;
        let draft = self.draft;
        let nominal_count = draft.layout.nominal_worker_count;
        let [source_count, target_count] = [source, target].map(|it| self.count_instances(it));
        // Only an overloaded node gives a worker to a spare, or one that it would take back.
        let needs_overload =
            draft.is_spare(target) || (self.restores_homes && self.is_home(worker, source));
        let levels_counts =
            source_count >= target_count + 2 && (!needs_overload || source_count > nominal_count);
        let is_refilled = target_count == 0 || self.refilled_nodes.contains(&target);
        let restores_home = || {
            self.restores_homes
                && self.returns_home(candidate)
                && target_count < nominal_count
                && source_count > 0
                && (is_refilled || has_headroom_for_worker_of(draft, source, target))
        };
        (levels_counts || (is_refilled && self.frees_spare(candidate)) || restores_home())
            && candidate.is_possible(draft, target_count + 1)
    }

    fn returns_home(&self, candidate: WorkerMove) -> bool {
        self.is_home(candidate.worker, candidate.target)
            && !self.is_home(candidate.worker, candidate.source)
    }

    fn frees_spare(&self, candidate: WorkerMove) -> bool {
        let (draft, target) = (self.draft, candidate.target);
        draft.view.nodes[&candidate.source].is_spare
            && !draft.is_spare(target)
            && self.count_instances(target) < draft.layout.nominal_worker_count
            && (draft.has_permanent_copies() || self.is_home(candidate.worker, target))
    }
}
