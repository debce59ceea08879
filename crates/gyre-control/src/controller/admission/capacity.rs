//! Estimates whether a node has the memory for one more worker.
//!
//! A restore that does not fit waits inside an allocation. It can pause the node's other workers,
//! and until it ends the node serves the checkpoint to no spare.

use std::collections::BTreeMap;

use gyre_dataflow::{WorkerGroup, WorkerLayout};
use gyre_protocol::NodeId;
use gyre_protocol::control::{DeploymentRole, NodeState};

use crate::controller::draft::Draft;
use crate::controller::health::scores::compute_median;
use crate::controller::{Controller, LeaderState};

/// The percentage of the threshold for refusing input at which the status names a group.
pub(crate) const WARNING_PERCENT: u64 = 85;

/// Whether a worker fits in the memory of a node, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemoryFit {
    Likely,
    /// Less is free than a typical worker of its region takes, with its share of its node's fixed memory.
    Unlikely,
    /// Less is free than half of that. Unless memory is short, also less than twice its checkpoint.
    Impossible,
}

/// The sizes of the workers, in base workers. Only a node's memory can be measured, so the mean
/// checkpoint of each region stands for the size of its workers.
pub(crate) struct WorkerSizes {
    /// The index of each worker's region.
    regions: Vec<usize>,
    region_sizes: Vec<f64>,
}

impl WorkerSizes {
    pub fn estimate(draft: &Draft) -> Self {
        let groups = draft.layout.workers.groups();
        let regions =
            Vec::from_iter(groups.flat_map(|it| it.workers().map(move |_| it.region_index)));
        let compute_mean = |region| {
            let workers = (0..regions.len()).filter(|&worker| regions[worker] == region);
            let sizes = workers.map(|worker| draft.get_checkpoint_bytes(worker));
            let known_sizes = Vec::from_iter(sizes.filter(|&it| it > 0));
            known_sizes
                .iter()
                .sum::<u64>()
                .checked_div(known_sizes.len() as u64)
        };
        let means = Vec::from_iter((0..draft.layout.workers.regions().len()).map(compute_mean));
        let divide_by_base = |mean: &Option<u64>| {
            (mean.zip(means[0])).map_or(1.0, |(mean, base_mean)| mean as f64 / base_mean as f64)
        };
        Self {
            region_sizes: means.iter().map(divide_by_base).collect(),
            regions,
        }
    }

    pub fn get_size(&self, worker: usize) -> f64 {
        self.region_sizes[self.regions[worker]]
    }

    /// Returns the size of all instances on each member. One of another deployment counts as 1.
    pub fn sum_by_node(&self, draft: &Draft) -> BTreeMap<NodeId, f64> {
        let count_instances = |&node| (node, draft.get_load(node).instance_count() as f64);
        let mut sizes = BTreeMap::from_iter(draft.view.nodes.keys().map(count_instances));
        for (worker, placement) in draft.view.workers.iter().enumerate() {
            for node in placement.instances() {
                *sizes.entry(node).or_default() += self.get_size(worker) - 1.0;
            }
        }
        sizes
    }

    /// Returns the median memory of the running workers in the region of `worker`, or in any region
    /// if none of those runs.
    fn estimate_typical_bytes(&self, draft: &Draft, worker: usize) -> u64 {
        let (mut own_samples, mut other_samples) = (Vec::new(), Vec::new());
        for report in draft.observations.list_reports(draft.state.now) {
            let (mut node_size, mut has_region) = (0.0, false);
            for instance in &report.instances {
                let is_own = instance.generation == draft.view.generation;
                node_size += if is_own {
                    self.get_size(instance.worker)
                } else {
                    1.0
                };
                has_region |= is_own && self.regions[instance.worker] == self.regions[worker];
            }
            if let Some(usage) = report.memory.filter(|_| node_size > 0.0) {
                let samples = if has_region {
                    &mut own_samples
                } else {
                    &mut other_samples
                };
                samples
                    .push((usage.resident_bytes as f64 * self.get_size(worker) / node_size) as f32);
            }
        }
        let samples = if own_samples.is_empty() {
            other_samples
        } else {
            own_samples
        };
        compute_median(samples.into_iter()) as u64
    }
}

/// Returns a function that tells whether `worker` fits on a node.
pub(crate) fn estimate_memory_fit(draft: &Draft, worker: usize) -> impl Fn(NodeId) -> MemoryFit {
    estimate_fit(draft, worker, false)
}

/// Like [`estimate_memory_fit`], for a second copy. While its twin is healthy, a missing or slow copy does not
/// fit on a node that has its share of workers and would then refuse input, as the whole cluster would.
pub(crate) fn estimate_copy_fit(draft: &Draft, worker: usize) -> impl Fn(NodeId) -> MemoryFit {
    let placement = &draft.view.workers[worker];
    // A new metadata leader has no reports yet.
    let is_unreported = draft.view.is_live(placement.primary)
        && draft
            .observations
            .get_last_report(placement.primary)
            .is_none();
    let can_wait = draft.view.get_role() == DeploymentRole::Active
        && (is_unreported || draft.is_healthy(placement.primary, worker))
        && (placement.copy).is_none_or(|copy| {
            !draft.view.is_live(copy) || draft.view.nodes[&copy].state == NodeState::Slow
        });
    estimate_fit(draft, worker, can_wait)
}

fn estimate_fit(draft: &Draft, worker: usize, can_wait: bool) -> impl Fn(NodeId) -> MemoryFit {
    let sizes = WorkerSizes::estimate(draft);
    let (typical_bytes, node_sizes) = (
        sizes.estimate_typical_bytes(draft, worker),
        sizes.sum_by_node(draft),
    );
    let min_bytes = match draft.view.memory_shortage {
        // The checkpoint may lack the epoch that caused the shortage.
        Some(_) => typical_bytes / 2,
        None => (2 * draft.get_checkpoint_bytes(worker)).min(typical_bytes / 2),
    };
    move |node| {
        let report = draft.observations.get_last_report(node);
        let instance_count = draft.get_load(node).instance_count();
        let has_its_share = instance_count >= draft.layout.nominal_worker_count;
        let Some(usage) = report.and_then(|report| report.memory) else {
            return match can_wait && has_its_share && report.is_none() {
                true => MemoryFit::Impossible,
                false => MemoryFit::Likely,
            };
        };
        // Its usage already includes the worker.
        if draft.state.view.workers[worker].successor == Some(node) && usage.awaited_bytes == 0 {
            return MemoryFit::Likely;
        }
        let placed_bytes =
            (typical_bytes as f64 * node_sizes[&node] / sizes.get_size(worker)) as u64;
        // The first worker reuses the memory that a former one has left.
        let used_bytes = if instance_count == 0 {
            0
        } else {
            usage.resident_bytes
        };
        let expected_bytes = used_bytes.max(placed_bytes) + typical_bytes;
        // `placed_bytes` extrapolates from another region, so it may be many times what the node measures.
        let has_final_size = || {
            let mut workers = draft.view.hosted_workers(node);
            workers.all(|worker| draft.is_caught_up(node, worker))
        };
        let max_bytes = usage.get_max_threshold_bytes();
        let stops_input = has_its_share
            && expected_bytes >= max_bytes
            && (used_bytes + typical_bytes >= max_bytes || !has_final_size());
        if can_wait && stops_input
            || usage.awaited_bytes > 0
            || !usage.can_grow_to(used_bytes + min_bytes)
        {
            MemoryFit::Impossible
        } else if usage.can_grow_to(expected_bytes) {
            MemoryFit::Likely
        } else {
            MemoryFit::Unlikely
        }
    }
}

/// Returns whether `target` could run `worker_count` workers of the size of those on `source`
/// without pausing them. A smaller `target` must also stay well below the threshold for refusing
/// input, or the [memory rebalancer](crate::controller::placement::memory_rebalancer) would undo the move.
pub(crate) fn can_fit_workers_of(
    draft: &Draft,
    source: NodeId,
    target: NodeId,
    worker_count: usize,
) -> bool {
    let get_usage = |node| draft.observations.get_last_report(node)?.memory;
    (get_usage(source).zip(get_usage(target))).is_none_or(|(source_usage, target_usage)| {
        let source_count = draft.get_load(source).instance_count() as u64;
        let needed_bytes = source_usage.resident_bytes / source_count * worker_count as u64;
        let has_larger_share = target_usage.limit_bytes / worker_count as u64
            >= source_usage.limit_bytes / source_count;
        let max_bytes = target_usage.threshold_bytes() / 100 * WARNING_PERCENT;
        target_usage.can_grow_to(needed_bytes) && (has_larger_share || needed_bytes < max_bytes)
    })
}

/// Returns whether `target`, by its own usage, stays well below the threshold for refusing input with one
/// more worker of the size of those on `source`.
pub(crate) fn has_headroom_for_worker_of(draft: &Draft, source: NodeId, target: NodeId) -> bool {
    let get_usage = |node| draft.get_report(node)?.memory;
    (get_usage(source).zip(get_usage(target))).is_some_and(|(source_usage, target_usage)| {
        let source_count = draft.get_load(source).instance_count() as u64;
        target_usage.projected_bytes() + source_usage.resident_bytes / source_count
            < target_usage.threshold_bytes() / 100 * WARNING_PERCENT
    })
}

impl Controller {
    /// Describes each group of `layout` that has a node near the memory at which input is refused.
    pub(crate) fn list_capacity_issues(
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
