//! Moves workers off the nodes on which they wait for memory, or for which input is refused.
//!
//! A worker moves only to a node where the limit per unit of worker size is larger. Workers therefore stay put
//! while all nodes are equally full, and a sequence of moves cannot cycle. The move off an exhausted
//! node is that of a failover, because a copy could not catch up while its neighbors wait for memory.
//! Any other keeps an instance running.
//!
//! A worker that pauses with unspilled batches also moves to an equal node whose disk has space.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::MemoryUsage;
use gyre_protocol::{Instant, NodeId};

use crate::controller::admission::capacity::WorkerSizes;
use crate::controller::draft::Draft;

/// A shorter wait can end by itself, when a checkpoint is saved or free pages are returned.
const MIN_EXHAUSTED_TIME: Duration = Duration::from_secs(5);

/// The factor by which a worker's share must grow. Limits that follow the available memory vary.
const MIN_SHARE_GAIN: f64 = 1.1;

#[derive(Default)]
pub(crate) struct MemoryRebalancer {
    /// When each source became one, or last lost a worker.
    exhausted_since: BTreeMap<NodeId, Instant>,
}

/// Returns the nodes whose workers wait for memory.
pub(crate) fn list_exhausted_nodes(draft: &Draft) -> Vec<(NodeId, MemoryUsage)> {
    let mut nodes = list_paused_nodes(draft);
    nodes.retain(|(_, usage)| usage.is_exhausted());
    nodes
}

fn list_paused_nodes(draft: &Draft) -> Vec<(NodeId, MemoryUsage)> {
    (draft.observations.list_reports(draft.state.now))
        .filter_map(|report| Some((report.node, report.memory?)))
        .filter(|&(node, usage)| {
            is_paused(draft, node, usage)
                && (0..draft.view.workers.len()).any(|worker| is_movable(draft, node, worker))
        })
        .collect()
}

/// Returns whether the workers of `node`, which has `usage`, wait for memory or for space to spill.
pub(super) fn is_paused(draft: &Draft, node: NodeId, usage: MemoryUsage) -> bool {
    usage.is_exhausted() || compute_required_disk_bytes(draft, node, usage).is_some()
}

/// Returns the free disk space with which another node would do better than `node`, if unspilled
/// batches pause that.
fn compute_required_disk_bytes(draft: &Draft, node: NodeId, usage: MemoryUsage) -> Option<u64> {
    let report = draft.observations.get_report(draft.state.now, node)?;
    // Spilling leaves this much space.
    let reserved_bytes = (gyre_protocol::WriteClass::SpilledBatch.get_min_reserve(draft.settings))
        .saturating_add(usage.limit_bytes);
    (report.free_disk_bytes? < reserved_bytes
        && (report.instances.iter()).any(|it| usage.is_filled_by_batches(it.unspilled_batch_bytes)))
    .then(|| reserved_bytes.saturating_add(usage.limit_bytes))
}

/// Returns the node for which input is refused.
fn find_refusing_node(draft: &Draft) -> Option<(NodeId, MemoryUsage)> {
    let node = draft.view.memory_shortage?.node;
    let usage = (draft.observations.get_report(draft.state.now, node)?).memory?;
    Some((node, usage))
}

/// Returns whether every worker keeps up and none is moving, so that a new copy could catch up.
fn may_start_copy(draft: &Draft) -> bool {
    let is_healthy = |worker: usize| {
        let placement = &draft.view.workers[worker];
        placement.instances().count() == draft.layout.copy_count
            && (placement.instances()).all(|host| draft.is_healthy(host, worker))
    };
    (0..draft.view.workers.len()).all(is_healthy) && draft.view.get_other_computation().is_none()
}

impl MemoryRebalancer {
    pub fn plan_moves(&mut self, draft: &mut Draft) {
        let now = draft.state.now;
        let previous_times = std::mem::take(&mut self.exhausted_since);
        let mut sources = list_paused_nodes(draft);
        let is_any_exhausted = !sources.is_empty();
        let refusing_node = find_refusing_node(draft);
        sources.extend(refusing_node.filter(|source| !sources.contains(source)));
        sources.retain(|&(node, _)| {
            let since = previous_times.get(&node).copied().unwrap_or(now);
            self.exhausted_since.insert(node, since);
            now - since >= MIN_EXHAUSTED_TIME
        });
        // This follows the timers, which a brief pause or lag elsewhere must not reset.
        sources.retain(|&(node, usage)| {
            is_paused(draft, node, usage) || !is_any_exhausted && may_start_copy(draft)
        });
        // The sources take turns, so that they share the free memory.
        while !sources.is_empty() {
            sources.retain(|&(node, usage)| {
                let has_moved = move_worker(draft, node, usage).is_some();
                self.exhausted_since
                    .extend(has_moved.then_some((node, now)));
                has_moved && is_paused(draft, node, usage)
            });
        }
    }
}

/// Moves the largest worker that gains from it from `source`, which has `usage`, to the node that
/// offers the largest share.
fn move_worker(draft: &mut Draft, source: NodeId, usage: MemoryUsage) -> Option<()> {
    let sizes = WorkerSizes::estimate(draft);
    let node_sizes = sizes.sum_by_node(draft);
    let (source_limit, is_exhausted) = (usage.limit_bytes as f64, is_paused(draft, source, usage));
    let min_target_bytes = compute_required_disk_bytes(draft, source, usage);
    let source_share = source_limit / node_sizes[&source];
    let find_move = |worker: usize| {
        let twin =
            (draft.view.workers[worker].find_twin(source)).filter(|_| draft.has_permanent_copies());
        let offers = (draft.observations.list_reports(draft.state.now)).filter_map(|report| {
            let (node, usage) = (report.node, report.memory?);
            let is_eligible = draft.view.is_up(node)
                && draft.view.can_run_workers(node)
                && Some(node) != twin
                && usage.projected_bytes() < usage.threshold_bytes();
            // A spare is the memory for a failover, so only a pause or a smaller source may take it.
            let is_larger = usage.limit_bytes as f64 >= source_limit * MIN_SHARE_GAIN;
            let is_preferable =
                (is_larger || !draft.is_spare(node)) && !draft.zones.has_conflict(node, twin);
            let is_eligible = is_eligible && (is_exhausted || is_preferable);
            let size = node_sizes.get(&node)? + sizes.get_size(worker);
            let share = usage.limit_bytes as f64 / size;
            let min_share =
                match min_target_bytes.is_some() && report.free_disk_bytes >= min_target_bytes {
                    true => source_share / MIN_SHARE_GAIN,
                    false => source_share * MIN_SHARE_GAIN,
                };
            (is_eligible && share >= min_share).then_some((share as u64, node))
        });
        Some((worker, twin, offers.max()?.1))
    };
    let (worker, twin, target) = (0..draft.view.workers.len())
        .filter(|&worker| is_movable(draft, source, worker))
        .filter_map(find_move)
        .max_by(|left, right| sizes.get_size(left.0).total_cmp(&sizes.get_size(right.0)))?;
    match twin.or((!is_exhausted).then_some(source)) {
        Some(primary) => draft.place_worker(worker, primary, Some(target)),
        None => draft.place_worker(worker, target, None),
    }
    Some(())
}

/// Returns whether `node` runs `worker`, other than as the target of a move.
fn is_movable(draft: &Draft, node: NodeId, worker: usize) -> bool {
    let nodes = draft.view.workers[worker].instances();
    nodes.take(draft.layout.copy_count).any(|host| host == node)
}
