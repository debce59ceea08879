//! Delays copying for about as long as it would take.
//!
//! Most outages and slowdowns end by themselves. Waiting for the duration of the repair avoids it
//! whenever the fault is the shorter of the two, and at most doubles its duration otherwise.

use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::CHECKPOINT_COPY_COUNT;

use super::{HealthSignal, HealthTracker};
use crate::controller::draft::Draft;

/// The rate at which a node's data is expected to be copied beside the job.
const REPAIR_BYTES_PER_SECOND: u64 = 50 << 20;

/// The most simultaneous outages whose delays add up.
const MAX_OUTAGE_COUNT: usize = 10;

/// Sets the repair delay of every node that is down. The delays of simultaneous outages add up,
/// because their repairs would share the survivors.
pub fn update_repair_delays(draft: &Draft, health: &mut HealthTracker) {
    let view = &draft.view;
    let down_nodes = Vec::from_iter((view.nodes.keys().copied()).filter(|&node| {
        !view.is_live(node) && !draft.is_gone(node) && view.has_placement_on(node)
    }));
    if down_nodes.is_empty() {
        return;
    }
    // The mean also stands for the logs, whose sizes are not reported.
    let worker_bytes = (0..view.workers.len()).map(|worker| draft.get_checkpoint_bytes(worker));
    let total_bytes = worker_bytes.sum::<u64>() * CHECKPOINT_COPY_COUNT as u64;
    let delay = estimate_repair_time(draft, total_bytes / view.nodes.len() as u64)
        * down_nodes.len().min(MAX_OUTAGE_COUNT) as u32;
    // A new metadata leader learns the sizes from the first reports.
    let is_unreported =
        |&node: &NodeId| view.is_live(node) && draft.observations.get_last_report(node).is_none();
    let report_delay = match view.nodes.keys().any(is_unreported) {
        true => (draft.settings.failure_timeout).min(draft.settings.max_repair_delay),
        false => Duration::ZERO,
    };
    for node in down_nodes {
        // A node that keeps failing would otherwise never be replaced.
        if !health.has_relapsed(node, HealthSignal::Unreachable) {
            health.raise_repair_delay(node, delay.max(report_delay));
        }
    }
}

/// Returns for how long the workers of `node` must be slow before a move is worth its bytes.
pub fn get_move_delay(draft: &Draft, node: NodeId) -> Duration {
    let workers = draft.view.hosted_workers(node);
    let byte_count = workers
        .map(|worker| draft.get_checkpoint_bytes(worker))
        .sum();
    estimate_repair_time(draft, byte_count)
}

fn estimate_repair_time(draft: &Draft, byte_count: u64) -> Duration {
    Duration::from_secs(byte_count / REPAIR_BYTES_PER_SECOND).min(draft.settings.max_repair_delay)
}
