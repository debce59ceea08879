//! Keeps two running copies of every worker.
//!
//! The copies are symmetric in the data path. The view names the healthier one `primary`, so only
//! `copy` is ever evicted. It is replaced in two steps: its **successor** first becomes a checkpoint
//! holder, and starts an instance once it has the committed checkpoint. Senders therefore retain
//! batches during the restore, but not during the longer transfer. A healthy copy runs until its
//! successor has caught up, so a move never lowers the redundancy. One that lags runs until its
//! successor has overtaken it, unless it makes no progress.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::DeploymentRole;
use gyre_protocol::{Instant, NodeId};

use super::load_rebalancer::is_substitute;
use super::removals::{is_copy_needed, is_successor_awaited};
use crate::controller::admission::capacity::{MemoryFit, can_fit_workers_of, estimate_copy_fit};
use crate::controller::draft::Draft;
use crate::controller::health::HealthTracker;

/// A copy whose lag has not fallen by a fifth in this time, plus its longest restore time, is evicted
/// even if its node cannot be marked slow. That bounds the batches that its senders retain.
pub(crate) const COPY_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

/// A node that restores a checkpoint at a lower rate is considered defective.
const MIN_RESTORE_BYTES_PER_SECOND: u64 = 20 << 20;

/// A copy or successor that is behind a twin that has caught up.
#[derive(Clone, Copy)]
struct LaggingInstance {
    /// When it fell behind, or last reduced its lag by a fifth.
    since: Instant,
    /// Its first known lag from then on, in epochs.
    epoch_count: Option<u64>,
}

#[derive(Default)]
pub(crate) struct CopyPlanner {
    /// By worker and node.
    lagging_instances: BTreeMap<usize, BTreeMap<NodeId, LaggingInstance>>,
}

impl CopyPlanner {
    /// Orders, evicts and replaces the instances of `worker`.
    pub fn plan_copies(&mut self, draft: &mut Draft, health: &HealthTracker, worker: usize) {
        order_instances(draft, worker);
        evict_failed_copy(draft, health, worker);
        self.evict_lagging_instances(draft, worker);
        // The successor is derived again in every step, so that it stops when its reason has ended.
        draft.replace_successor(worker, None);
        start_successor(draft, worker);
    }

    fn evict_lagging_instances(&mut self, draft: &mut Draft, worker: usize) {
        let previous_lags = self.lagging_instances.remove(&worker).unwrap_or_default();
        let placement = &draft.view.workers[worker];
        let (primary, copy) = (placement.primary, placement.copy);
        // Before the first checkpoint, a replacement would have to repeat the whole load.
        if !draft.is_healthy(primary, worker) || draft.view.committed_checkpoint.is_none() {
            return;
        }
        for node in placement.successor.into_iter().chain(copy) {
            if !draft.view.is_live(node) || draft.is_healthy(node, worker) {
                continue;
            }
            let lag = measure_lag(draft, node, worker, previous_lags.get(&node).copied());
            let restore_seconds = draft.get_checkpoint_bytes(worker) / MIN_RESTORE_BYTES_PER_SECOND;
            let timeout = COPY_CATCH_UP_TIMEOUT + Duration::from_secs(restore_seconds);
            if draft.state.now - lag.since < timeout || plan_overdue_move(draft, node, worker) {
                (self.lagging_instances.entry(worker).or_default()).insert(node, lag);
                continue;
            }
            tracing::warn!(worker, %node, "evicting a copy that does not catch up");
            if let Some(successor) = choose_host(draft, worker) {
                draft.prefer_holder(worker, successor);
            }
            draft.move_targets.remove(&worker);
            draft.place_worker(worker, primary, copy.filter(|&copy| copy != node));
        }
    }
}

/// Returns the lag of the instance of `worker` on `node`, given that of the previous step.
fn measure_lag(
    draft: &Draft,
    node: NodeId,
    worker: usize,
    previous_lag: Option<LaggingInstance>,
) -> LaggingInstance {
    let retired_epoch = (draft.get_instance(node, worker)).and_then(|copy| copy.retired_epoch);
    let epoch_count = (draft.state.complete_epoch.zip(retired_epoch))
        .map(|(complete_epoch, retired_epoch)| complete_epoch.saturating_sub(retired_epoch));
    let has_gained = |previous: &LaggingInstance| {
        (epoch_count.zip(previous.epoch_count))
            .is_some_and(|(count, previous_count)| count < previous_count / 5 * 4)
    };
    let previous_lag = previous_lag.filter(|lag| !has_gained(lag));
    LaggingInstance {
        since: previous_lag.map_or(draft.state.now, |lag| lag.since),
        epoch_count: previous_lag.and_then(|lag| lag.epoch_count).or(epoch_count),
    }
}

/// Moves the copy of `worker` off `node`, and returns whether it runs there until the move has ended.
fn plan_overdue_move(draft: &mut Draft, node: NodeId, worker: usize) -> bool {
    let placement = &draft.view.workers[worker];
    let successor = placement.successor;
    let target = successor.or_else(|| choose_host(draft, worker));
    let Some(target) = target.filter(|_| placement.copy == Some(node)) else {
        return false;
    };
    draft.move_targets.insert(worker, target);
    // `start_successor` ends the move once the successor is ahead.
    successor.is_some() || is_successor_awaited(draft, worker)
}

/// Drops the copy of `worker` if it neither runs nor is on a node that is up, unless that node may
/// return sooner than a successor would be ready. A lagging one stays for its successor.
fn evict_failed_copy(draft: &mut Draft, health: &HealthTracker, worker: usize) {
    let placement = &draft.view.workers[worker];
    let (primary, Some(copy)) = (placement.primary, placement.copy) else {
        return;
    };
    // Without a healthy twin, a copy that is down or behind may still be the first to recover.
    let is_masked = draft.is_healthy(primary, worker) && !draft.is_healthy(copy, worker);
    let is_unusable = draft.is_gone(copy) || draft.is_impaired(copy);
    let has_successor = (placement.checkpoint_holders.iter())
        .any(|&holder| holder != primary && draft.view.is_up(holder));
    if health.is_repair_delayed(copy) && !is_unusable && !has_successor {
        draft.delayed_repairs.insert(worker);
    } else if (is_masked || is_unusable)
        && !draft.view.is_up(copy)
        && !is_successor_awaited(draft, worker)
    {
        draft.place_worker(worker, primary, None);
    }
}

/// Makes the healthier instance of `worker` its primary.
fn order_instances(draft: &mut Draft, worker: usize) {
    let placement = &draft.view.workers[worker];
    let (primary, Some(copy)) = (placement.primary, placement.copy) else {
        return;
    };
    let get_fitness = |node| (draft.is_healthy(node, worker), draft.view.is_up(node));
    // A new metadata leader has no reports yet.
    if draft.observations.get_last_report(primary).is_some()
        && get_fitness(copy) > get_fitness(primary)
    {
        draft.place_worker(worker, copy, Some(primary));
        draft.move_targets.remove(&worker);
    }
}

/// Runs `worker` on its successor, if that has the committed checkpoint and enough memory.
fn start_successor(draft: &mut Draft, worker: usize) {
    let Some(successor) = choose_successor(draft, worker) else {
        return;
    };
    let placement = &draft.view.workers[worker];
    // One that has started replays past the later commits, and holds none of them until it has.
    let has_checkpoint = draft.view.committed_checkpoint.is_none()
        || draft.state.view.workers[worker].successor == Some(successor)
        || draft.view.committed_holders(worker).contains(&successor);
    let is_copy_dispensable = draft.is_healthy(placement.primary, worker)
        || placement.copy.is_none_or(|copy| !draft.view.is_live(copy));
    if has_checkpoint
        && is_copy_dispensable
        && draft.view.is_up(successor)
        && estimate_copy_fit(draft, worker)(successor) != MemoryFit::Impossible
    {
        let keeps_copy = draft.view.get_role() == DeploymentRole::Active
            && placement.copy.is_some_and(|copy| {
                draft.is_healthy(copy, worker)
                    || is_copy_needed(draft, copy, worker, Some(successor))
            })
            && !draft.is_caught_up(successor, worker);
        match keeps_copy {
            true => _ = draft.replace_successor(worker, Some(successor)),
            false => draft.place_worker(worker, placement.primary, Some(successor)),
        }
    }
}

/// Returns the node that should fetch the checkpoints of `worker` in order to run its next copy, if
/// the current copy is missing or has to leave its node or zone, and no successor runs yet.
pub(crate) fn choose_successor(draft: &Draft, worker: usize) -> Option<NodeId> {
    let placement = &draft.view.workers[worker];
    let is_separate = |node| {
        draft.view.is_up(node)
            && draft.view.can_run_workers(node)
            && !draft.zones.has_conflict(node, Some(placement.primary))
    };
    match placement.copy.filter(|&copy| draft.view.is_live(copy)) {
        _ if placement.successor.is_some() => None,
        None if draft.delayed_repairs.contains(&worker) => None,
        None => choose_host(draft, worker),
        Some(copy) if !draft.view.is_up(copy) => {
            choose_host(draft, worker).filter(|&node| draft.view.is_up(node))
        }
        Some(copy) if draft.zones.has_conflict(copy, Some(placement.primary)) => {
            choose_host(draft, worker).filter(|&node| {
                let is_reserved = placement.checkpoint_holders.contains(&node);
                let worker_count = count_planned_instances(draft, node) + 1;
                let has_capacity = worker_count <= get_spread_capacity(draft)
                    && can_fit_workers_of(draft, copy, node, worker_count);
                is_separate(node) && (is_reserved || has_capacity)
            })
        }
        Some(_) => (draft.move_targets.get(&worker).copied())
            .filter(|&node| !placement.is_hosted_on(node) && is_separate(node)),
    }
}

/// Returns the number of instances that `node` runs, or whose checkpoints it fetches in order to.
fn count_planned_instances(draft: &Draft, node: NodeId) -> usize {
    let load = draft.get_load(node);
    load.checkpoint_count.max(load.instance_count())
}

/// Returns the number of instances that a node may run so that copies are in different zones.
///
/// One more than an equal share suffices unless a zone has most of the hosts. Without a limit, a
/// small zone would then get a copy of every worker.
fn get_spread_capacity(draft: &Draft) -> usize {
    let (view, nominal_count) = (&draft.view, draft.layout.nominal_worker_count);
    if !draft.zones.can_survive_zone_loss() {
        return nominal_count;
    }
    let hosts = (view.nodes.keys()).filter(|&&node| view.is_up(node) && view.can_run_workers(node));
    let equal_share = (view.workers.len() * draft.layout.copy_count).div_ceil(hosts.count().max(1));
    equal_share.max(nominal_count) + 1
}

/// Returns the best node for a new copy of `worker`. A node that has started to fetch the
/// checkpoint stays the best for as long as it is up.
fn choose_host(draft: &Draft, worker: usize) -> Option<NodeId> {
    let placement = &draft.view.workers[worker];
    let get_fit = estimate_copy_fit(draft, worker);
    let current_host = placement.checkpoint_holders.iter().copied().find(|&node| {
        !placement.is_hosted_on(node)
            && draft.view.is_up(node)
            && draft.view.can_run_workers(node)
            && get_fit(node) != MemoryFit::Impossible
    });
    if current_host.is_some() {
        return current_host;
    }
    let spread_capacity = get_spread_capacity(draft);
    draft.choose_live_host(&Vec::from_iter(placement.instances()), |node| {
        let worker_count = count_planned_instances(draft, node);
        let is_full = worker_count >= draft.layout.nominal_worker_count;
        let has_conflict = draft.zones.has_conflict(node, Some(placement.primary));
        let can_spread = !has_conflict
            && worker_count < spread_capacity
            && (!is_full || get_fit(node) == MemoryFit::Likely);
        (
            get_fit(node) == MemoryFit::Impossible,
            !placement.checkpoint_holders.contains(&node),
            (!can_spread, is_full, has_conflict),
            is_full.then_some(worker_count),
            get_fit(node),
            !is_substitute(draft, node, worker),
            draft.view.metadata_replicas.contains(&node),
            draft.get_load(node).replica_count > 0,
            // With dedicated roles, few storage nodes should turn into compute nodes.
            draft.layout.has_dedicated_roles && worker_count == 0,
            (draft.get_slowdown(node) * 100.0) as u32,
            (worker_count, draft.get_load(node).replica_count),
        )
    })
}
