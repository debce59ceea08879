//! Estimates whether a node has the memory for one more worker.
//!
//! A restore that does not fit waits inside an allocation. It can pause the node's other workers,
//! and until it ends the node serves the checkpoint to no spare.

use gyre_dataflow::{WorkerGroup, WorkerLayout};
use gyre_service::NodeId;

use super::draft::Draft;
use super::scores::compute_median;
use super::{Controller, LeaderState};

/// The percentage of the threshold for refusing input at which the status names a group.
const WARNING_PERCENT: u64 = 85;

/// Whether a worker fits in the memory of a node, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MemoryFit {
    Likely,
    /// Less is free than a typical worker takes, with its share of its node's fixed memory.
    Unlikely,
    /// Less is free than half of that. Unless memory is short, also less than twice its checkpoint.
    Impossible,
}

/// Returns a function that tells whether `worker` fits on a node.
pub(super) fn estimate_memory_fit(draft: &Draft, worker: usize) -> impl Fn(NodeId) -> MemoryFit {
    let bytes_per_worker =
        (draft.observations.list_reports(draft.state.now)).filter_map(|report| {
            (report.memory?.resident_bytes).checked_div(report.instances.len() as u64)
        });
    let typical_bytes = compute_median(bytes_per_worker.map(|bytes| bytes as f32)) as u64;
    let min_bytes = match draft.view.memory_shortage {
        // The checkpoint may lack the epoch that caused the shortage.
        Some(_) => typical_bytes / 2,
        None => (2 * draft.get_checkpoint_bytes(worker)).min(typical_bytes / 2),
    };
    move |node| {
        let report = draft.observations.get_last_report(node);
        let Some(usage) = report.and_then(|report| report.memory) else {
            return MemoryFit::Likely;
        };
        let instance_count = draft.get_load(node).instance_count() as u64;
        // The first worker reuses the memory that a former one has left.
        let used_bytes = if instance_count == 0 {
            0
        } else {
            usage.resident_bytes
        };
        if usage.awaited_bytes > 0 || !usage.can_grow_to(used_bytes + min_bytes) {
            MemoryFit::Impossible
        } else if usage.can_grow_to(used_bytes.max(instance_count * typical_bytes) + typical_bytes)
        {
            MemoryFit::Likely
        } else {
            MemoryFit::Unlikely
        }
    }
}

/// Returns whether `target` could run `worker_count` workers of the size of those on `source`
/// without pausing them.
pub(super) fn can_fit_workers_of(
    draft: &Draft,
    source: NodeId,
    target: NodeId,
    worker_count: usize,
) -> bool {
    let get_usage = |node| draft.observations.get_last_report(node)?.memory;
    (get_usage(source).zip(get_usage(target))).is_none_or(|(source_usage, target_usage)| {
        let source_count = draft.get_load(source).instance_count() as u64;
        target_usage.can_grow_to(source_usage.resident_bytes / source_count * worker_count as u64)
    })
}

impl Controller {
    /// Describes each group of `layout` that has a node near the memory at which input is refused.
    pub(super) fn list_capacity_issues(
        &self,
        state: &LeaderState<'_>,
        layout: &WorkerLayout,
    ) -> Vec<String> {
        let get_percent = |node| {
            let usage = self.observations.get_report(state.now, node)?.memory?;
            Some((
                usage.resident_bytes * 100 / usage.threshold_bytes().max(1),
                node,
            ))
        };
        let describe_group = |group: WorkerGroup| {
            let nodes = state.view.workers[group.workers()]
                .iter()
                .flat_map(|it| it.instances());
            let (percent, node) = nodes.filter_map(get_percent).max()?;
            (percent >= WARNING_PERCENT).then(|| {
                format!(
                    "group {} needs more memory: node {node} uses {percent}% of the amount at which \
                     input is refused; add nodes, and enlarge the group with `gyre deploy`",
                    layout.format_group_name(&group)
                )
            })
        };
        layout.groups().filter_map(describe_group).collect()
    }
}
