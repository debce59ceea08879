//! Places worker instances: failover and moves.
//!
//! A move starts a copy, waits until it has caught up, and then makes it the primary. A worker
//! with two permanent copies moves as [`copies`](super::copies) describes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::NodeState;
use gyre_protocol::{Instant, NodeId};

use super::copies::CopyPlanner;
use super::load_rebalancer::{LoadRebalancer, count_regular_members, is_substitute};
use super::primaries::PrimaryPlanner;
use super::returns::ReturnPlanner;
use super::roles::plan_role_moves;
use crate::controller::admission::capacity::{MemoryFit, can_fit_workers_of, estimate_memory_fit};
use crate::controller::draft::Draft;
use crate::controller::health::HealthTracker;
use crate::controller::health::crash_loops::{UnconfirmedHosts, find_crashed_hosts};
use crate::controller::health::slow_disks::{has_emptied_slow_disk, has_outlier_disk};

/// A smaller checkpoint is fetched by the least loaded node. A larger one is restored where it
/// already is, while a copy starts on a node with free capacity.
const MAX_FAILOVER_FETCH_BYTES: u64 = 32 << 20;

/// A move is abandoned after this time plus the checkpoint's longest transfer time.
/// It must end, because senders retain all of their batches while a copy lags.
const MOVE_TIMEOUT: Duration = Duration::from_secs(60);

/// Each abandoned move doubles that time until one succeeds, at most this often.
const MAX_MOVE_TIMEOUT_DOUBLINGS: u32 = 4;

/// The move of the instance of `worker` on `source` to `target`, both of which are healthy.
#[derive(Clone, Copy)]
pub(crate) struct WorkerMove {
    pub worker: usize,
    pub source: NodeId,
    pub target: NodeId,
}

impl WorkerMove {
    /// Returns whether the copies stay spread, and `target` has the memory for `instance_count` instances.
    pub fn is_possible(self, draft: &Draft, instance_count: usize) -> bool {
        let placement = &draft.view.workers[self.worker];
        !placement.is_hosted_on(self.target)
            && !(draft.zones).has_conflict(self.target, placement.find_twin(self.source))
            && can_fit_workers_of(draft, self.source, self.target, instance_count)
    }
}

pub(crate) struct WorkerPlanner {
    /// When each copy that has not caught up was first seen.
    lagging_since: BTreeMap<usize, Instant>,
    /// No copy starts before this time, so that senders can release batches after an abandoned move.
    next_move_at: Instant,
    /// The abandoned moves of each worker since its last successful one.
    abandoned_move_counts: BTreeMap<usize, u32>,
    /// The moves of permanent copies whose targets are fetching the checkpoint.
    copy_moves: Vec<WorkerMove>,
    rebalancer: LoadRebalancer,
    copies: CopyPlanner,
    primaries: PrimaryPlanner,
    returns: ReturnPlanner,
    pub unconfirmed_hosts: UnconfirmedHosts,
}

impl WorkerPlanner {
    pub fn new(now: Instant) -> Self {
        Self {
            lagging_since: BTreeMap::new(),
            next_move_at: now,
            abandoned_move_counts: BTreeMap::new(),
            copy_moves: Vec::new(),
            rebalancer: LoadRebalancer::default(),
            copies: CopyPlanner::default(),
            primaries: PrimaryPlanner::default(),
            returns: ReturnPlanner::default(),
            unconfirmed_hosts: UnconfirmedHosts::default(),
        }
    }

    pub fn plan_placements(&mut self, draft: &mut Draft, health: &HealthTracker) {
        let now = draft.state.now;
        if draft.has_permanent_copies() {
            self.returns.plan_returns(draft, health);
            self.continue_copy_moves(draft);
            self.primaries.promote_faster_copies(draft);
        }
        for worker in 0..draft.view.workers.len() {
            let placement = &draft.view.workers[worker];
            if (placement.copy).is_some_and(|node| !draft.view.can_run_workers(node)) {
                draft.place_worker(worker, placement.primary, None);
            }
            if let Some(hosts) = find_crashed_hosts(&draft.view, worker) {
                let live_host = hosts.iter().copied().find(|&it| draft.is_usable_host(it));
                confine_worker(draft, worker, live_host);
                self.unconfirmed_hosts.cancel_failover(worker);
                continue;
            }
            let former_primary = draft.view.workers[worker].primary;
            replace_failed_primary(draft, worker, &mut self.unconfirmed_hosts);
            if draft.view.workers[worker].primary != former_primary {
                self.unconfirmed_hosts.record_failover(draft, worker);
            }
            if draft.has_permanent_copies() {
                self.copies.plan_copies(draft, health, worker);
                continue;
            }
            self.advance_copy(draft, worker);
            // Completion waits for such a move, so no condition that delays it would ever end.
            let is_urgent = draft.is_impaired(draft.view.workers[worker].primary);
            if is_urgent || now >= self.next_move_at {
                start_required_copy(draft, worker);
            }
        }
        if now >= self.next_move_at
            && draft.steady_time >= draft.settings.checkpoint_interval
            && draft.is_steady()
            && !is_any_copy_missing(draft)
            && draft.view.committed_checkpoint.is_some()
            && draft.view.get_other_computation().is_none()
        {
            let targets = list_move_targets(draft, health);
            let mut moves = plan_role_moves(draft, &targets);
            if moves.is_empty() {
                moves = self.rebalancer.plan_moves(draft, &targets);
            }
            for worker_move in moves {
                self.start_move(draft, worker_move);
            }
        }
    }

    fn start_move(&mut self, draft: &mut Draft, worker_move: WorkerMove) {
        let WorkerMove {
            worker,
            source,
            target,
        } = worker_move;
        let Some(twin) = draft.view.workers[worker].find_twin(source) else {
            return draft.place_worker(worker, source, Some(target));
        };
        draft.place_worker(worker, twin, Some(source));
        draft.move_targets.insert(worker, target);
        self.copy_moves.push(worker_move);
    }

    /// Sets [`Draft::move_targets`] for the moves that have neither ended nor lost a node.
    fn continue_copy_moves(&mut self, draft: &mut Draft) {
        self.copy_moves.retain(|copy_move| {
            let placement = &draft.view.workers[copy_move.worker];
            placement.copy == Some(copy_move.source)
                && placement.checkpoint_holders.contains(&copy_move.target)
        });
        let moves = self.copy_moves.iter();
        draft.move_targets =
            (moves.map(|copy_move| (copy_move.worker, copy_move.target))).collect();
    }

    /// Promotes the copy of `worker` if it is due, or drops it if it is useless.
    fn advance_copy(&mut self, draft: &mut Draft, worker: usize) {
        let now = draft.state.now;
        let lagging_since = self.lagging_since.remove(&worker).unwrap_or(now);
        let placement = &draft.view.workers[worker];
        let (primary, Some(copy)) = (placement.primary, placement.copy) else {
            return;
        };
        if !draft.view.is_up(copy) {
            // A primary that has to move needs the copy's slot.
            let may_return_first = draft.get_state(copy) == NodeState::Down
                && !draft.is_caught_up(primary, worker)
                && (draft.view.is_up(primary)
                    || draft.choose_up_host(&[primary], |_| ()).is_none());
            if !may_return_first {
                draft.place_worker(worker, primary, None);
            }
        } else if !draft.view.is_up(primary) && is_stalled(draft, primary, worker) {
            // Copies read from primaries, so those of two stalled neighbors would never catch up.
            draft.place_worker(worker, copy, None);
        } else if !draft.is_caught_up(copy, worker) {
            let abandoned_count = self.abandoned_move_counts.entry(worker).or_default();
            let timeout = MOVE_TIMEOUT * (1 << MAX_MOVE_TIMEOUT_DOUBLINGS.min(*abandoned_count));
            if now - lagging_since < timeout + draft.get_max_transfer_time(worker) {
                self.lagging_since.insert(worker, lagging_since);
            } else if draft.is_caught_up(primary, worker) {
                tracing::warn!(worker, %copy, "abandoning a copy that does not catch up");
                draft.place_worker(worker, primary, None);
                *abandoned_count += 1;
                self.next_move_at = now + MOVE_TIMEOUT / 2;
            }
        } else {
            self.abandoned_move_counts.remove(&worker);
            draft.place_worker(worker, copy, None);
        }
    }
}

/// Returns whether the instance of `worker` on `node` may never produce the batches of the complete
/// epochs, which the copies of its neighbors need.
fn is_stalled(draft: &Draft, node: NodeId, worker: usize) -> bool {
    draft.observations.is_stuck(draft.state.now, node, worker)
        || (draft.has_unusable_disk(node) && !draft.is_caught_up(node, worker))
        || (draft.get_instance(node, worker)).is_some_and(|instance| instance.is_restoring)
}

/// Returns whether a permanent copy is behind or is being replaced.
fn is_any_copy_missing(draft: &Draft) -> bool {
    draft.has_permanent_copies()
        && (draft.view.workers.iter().enumerate()).any(|(worker, placement)| {
            let mut nodes = placement
                .instances()
                .chain(placement.checkpoint_holders.iter().copied());
            placement.copy.is_none() || nodes.any(|node| !draft.is_healthy(node, worker))
        })
}

/// Orders the nodes that could run `worker`: the spare that replaces its node first, then by load, and then
/// by how much of its data they hold.
///
/// With dedicated roles, all nodes with free capacity count as equally loaded, and the ones that would have
/// the least to give up come first.
fn get_hosting_cost(draft: &Draft, worker: usize, node: NodeId) -> impl Ord + use<> {
    let instance_count = draft.get_load(node).instance_count();
    let is_dedicated = draft.layout.has_dedicated_roles;
    let has_capacity = instance_count < draft.layout.nominal_worker_count;
    (
        !is_substitute(draft, node, worker),
        (!(is_dedicated && has_capacity)).then_some(instance_count),
        !draft.view.committed_holders(worker).contains(&node),
        is_dedicated.then(|| (Reverse(instance_count), draft.get_storage_cost(node))),
        !draft.view.get_input_replicas(worker).contains(&node),
        draft.view.metadata_replicas.contains(&node),
        draft.is_spare(node),
    )
}

/// Drops the copy of `worker`, and replaces its failed primary only by `live_host`.
fn confine_worker(draft: &mut Draft, worker: usize, live_host: Option<NodeId>) {
    let placement = &draft.view.workers[worker];
    let replacement = live_host.filter(|_| !draft.is_usable_host(placement.primary));
    if replacement.is_some() || placement.copy.is_some() {
        draft.place_worker(worker, replacement.unwrap_or(placement.primary), None);
    }
}

fn replace_failed_primary(draft: &mut Draft, worker: usize, hosts: &mut UnconfirmedHosts) {
    let placement = &draft.view.workers[worker];
    if draft.is_usable_host(placement.primary) {
        hosts.cancel_failover(worker);
        return;
    }
    let holders = draft.view.committed_holders(worker);
    let nominal_count = draft.layout.nominal_worker_count;
    let has_capacity = |node| draft.get_load(node).instance_count() < nominal_count;
    let byte_count = draft.get_checkpoint_bytes(worker);
    // A new metadata leader has no reports yet, so the size may be unknown.
    let needs_holder =
        byte_count > MAX_FAILOVER_FETCH_BYTES || (byte_count == 0 && !holders.is_empty());
    let target = (placement.copy.filter(|&copy| draft.view.is_live(copy))).or_else(|| {
        let get_fit = estimate_memory_fit(draft, worker);
        let mut full_nodes: Vec<_> = draft.view.nodes.keys().copied().collect();
        full_nodes.retain(|&node| get_fit(node) == MemoryFit::Impossible);
        draft.choose_live_host(&full_nodes, |node| {
            (
                get_fit(node),
                needs_holder && !holders.contains(&node),
                get_hosting_cost(draft, worker, node),
            )
        })
    });
    let Some(target) = target.and_then(|node| hosts.select_target(draft, worker, node)) else {
        return;
    };
    // The checkpoint needs a second copy anyway. Fetching it to the worker's final node saves the
    // overloaded holder from serving it twice.
    let copy = (needs_holder && !draft.has_permanent_copies() && !has_capacity(target))
        .then(|| draft.choose_up_host(&[target], |node| get_hosting_cost(draft, worker, node)))
        .flatten()
        .filter(|&node| has_capacity(node));
    // A node that was only paused or cut off still runs the worker, and can take it back at once.
    let former_primary = Some(placement.primary)
        .filter(|&node| !draft.is_gone(node) && draft.view.can_run_workers(node));
    draft.place_worker(worker, target, copy.or(former_primary));
}

/// Starts a move if the primary's node is slow or draining.
fn start_required_copy(draft: &mut Draft, worker: usize) {
    let placement = &draft.view.workers[worker];
    let primary = placement.primary;
    if placement.copy.is_some() || draft.view.is_up(primary) {
        return;
    }
    let get_fit = estimate_memory_fit(draft, worker);
    let target = draft.choose_up_host(&[primary], |node| {
        (
            get_fit(node),
            draft.get_load(node).instance_count() >= draft.layout.nominal_worker_count,
            draft.is_measured_slow(node),
            get_hosting_cost(draft, worker, node),
        )
    });
    if target.is_some_and(move |node| get_fit(node) != MemoryFit::Impossible) {
        draft.place_worker(worker, primary, target);
    }
}

/// Returns the nodes that may take workers from healthy nodes.
fn list_move_targets(draft: &Draft, health: &HealthTracker) -> BTreeSet<NodeId> {
    (draft.view.nodes.keys().copied())
        .filter(|&node| draft.view.is_up(node) && draft.view.can_run_workers(node))
        .filter(|&node| !draft.has_unusable_disk(node) && !draft.is_short_of_disk_space(node))
        .filter(|&node| !has_outlier_disk(draft, node) && !has_emptied_slow_disk(draft, node))
        .filter(|&node| health.is_stable(node))
        .collect()
}

/// Makes spares that run workers regular members, in place of those that have been removed.
pub(crate) fn promote_spares(draft: &mut Draft) {
    let members = (draft.view.nodes.iter()).filter(|(_, info)| info.state != NodeState::Removed);
    let missing_count = draft
        .layout
        .count_home_nodes()
        .saturating_sub(count_regular_members(draft));
    let count_instances = |node| draft.view.hosted_workers(node).count();
    let spares = members
        .filter(|&(&node, info)| missing_count > 0 && info.is_spare && count_instances(node) > 0);
    let mut spares = Vec::from_iter(spares.map(|(&node, _)| node));
    spares.sort_by_key(|&node| Reverse(count_instances(node)));
    for node in spares.into_iter().take(missing_count) {
        tracing::info!(%node, "a spare replaces a removed member");
        draft
            .view
            .nodes
            .entry(node)
            .and_modify(|info| info.is_spare = false);
    }
}
