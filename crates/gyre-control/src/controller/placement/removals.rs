//! Checks the instances that a planning step removes, after all planners have placed workers.
//!
//! A running instance holds state that otherwise takes a transfer, a restore and a replay to regain,
//! while every other worker waits. Each planner sees only its own reason to remove one, so
//! [`check_removals`] takes back the removal of
//!
//! - a worker's last instance that can continue, and
//! - a copy on a slow or draining node that its successor has not overtaken.

use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::DeploymentRole;

use super::copies::choose_successor;
use super::memory_rebalancer::is_paused;
use crate::controller::admission::capacity::{MemoryFit, estimate_copy_fit};
use crate::controller::draft::Draft;
use crate::controller::health::crash_loops::find_crashed_hosts;

/// A lagging copy that has retired no epoch for this time is not worth its retained batches.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// Restores the instances that the step must not remove.
pub(crate) fn check_removals(draft: &mut Draft) {
    for (worker, previous) in draft.state.view.workers.iter().enumerate() {
        for node in previous.instances() {
            let placement = draft.view.workers[worker].clone();
            if placement.is_hosted_on(node)
                || !can_continue(draft, node, worker)
                || find_crashed_hosts(&draft.view, worker).is_some()
            {
                continue;
            }
            if !(placement.instances()).any(|host| can_continue(draft, host, worker)) {
                tracing::info!(worker, %node, "keeping the last instance that can continue");
                draft.place_worker(worker, node, Some(placement.primary));
            } else if !draft.view.is_up(node) && previous.successor != Some(node) {
                let successor = (placement.copy).or_else(|| choose_successor(draft, worker));
                if successor.is_some_and(|successor| draft.view.is_up(successor))
                    && is_copy_needed(draft, node, worker, successor)
                {
                    draft.place_worker(worker, placement.primary, Some(node));
                    draft.replace_successor(worker, placement.copy);
                }
            }
        }
    }
}

/// Returns whether the instance of `worker` on `node` runs, and can get the batches that it needs.
pub(crate) fn can_continue(draft: &Draft, node: NodeId, worker: usize) -> bool {
    let retired_epoch = (draft.get_instance(node, worker)).and_then(|report| report.retired_epoch);
    let memory = draft.get_report(node).and_then(|report| report.memory);
    retired_epoch.is_some()
        && retired_epoch >= draft.view.get_released_epoch()
        && draft.is_usable_host(node)
        && (draft
            .observations
            .get_running_incarnation(draft.state.now, node))
        .is_some()
        && !draft.is_impaired(node)
        && !memory.is_some_and(|usage| is_paused(draft, node, usage))
}

/// Returns whether the copy of `worker` has to stay for a successor that runs or is being prepared.
pub(super) fn is_successor_awaited(draft: &Draft, worker: usize) -> bool {
    let placement = &draft.view.workers[worker];
    let successor = (placement.successor).or_else(|| choose_successor(draft, worker));
    (placement.copy).is_some_and(|copy| is_copy_needed(draft, copy, worker, successor))
}

/// Returns whether the copy of `worker` on `node` makes progress, and is ahead of `successor`.
///
/// Senders retain its batches meanwhile, so the answer is no once their space is short.
pub(super) fn is_copy_needed(
    draft: &Draft,
    node: NodeId,
    worker: usize,
    successor: Option<NodeId>,
) -> bool {
    let get_retired_epoch = |node| draft.get_instance(node, worker)?.retired_epoch;
    let is_behind = |successor| {
        get_retired_epoch(successor) < get_retired_epoch(node)
            && estimate_copy_fit(draft, worker)(successor) != MemoryFit::Impossible
    };
    draft.has_permanent_copies()
        && draft.view.get_role() == DeploymentRole::Active
        && can_continue(draft, node, worker)
        && draft.has_advanced(node, worker, PROGRESS_TIMEOUT)
        && successor.is_some_and(is_behind)
        && !draft.is_batch_space_short()
}
