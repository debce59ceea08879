//! The layouts that suit a graph of a given size. See `journal/worker-groups.md` and
//! `journal/rank-on-out-lists.md`.

use std::cmp::Reverse;

use gyre_dataflow::{Grid, LayoutRequest, WorkerLayout};
use gyre_model::SummaryContent;

use crate::{communities, rank};

/// What the workers of one group and copy are planned to use together.
#[derive(Clone, Copy)]
struct Budget {
    /// Input is refused from about three quarters of this.
    memory_bytes_per_edge: u64,
    /// For the retained batches of a load and its checkpoints.
    disk_bytes_per_edge: u64,
    /// For the three replicas of a load in the input log, which all copies share.
    log_bytes_per_edge: u64,
    /// To other machines, with their part of the input log and of the checkpoints.
    network_bytes_per_event: u64,
    /// The rate for each worker, at which it computes for about a quarter of the time.
    events_per_second: u64,
}

/// A base group that also runs rank, and one that does not.
const SINGLE_GROUP_BUDGET: Budget = Budget {
    memory_bytes_per_edge: 44,
    disk_bytes_per_edge: SINGLE_GROUP_DISK_BYTES_PER_EDGE,
    log_bytes_per_edge: 30,
    network_bytes_per_event: 130,
    events_per_second: 55_000,
};
const BASE_BUDGET: Budget = Budget {
    memory_bytes_per_edge: 34,
    disk_bytes_per_edge: BASE_DISK_BYTES_PER_EDGE,
    ..SINGLE_GROUP_BUDGET
};

/// A single group where machines are few. Its workers can still catch up after a failure.
const BUSY_GROUP_BUDGET: Budget = Budget {
    events_per_second: 2 * SINGLE_GROUP_BUDGET.events_per_second,
    ..SINGLE_GROUP_BUDGET
};

/// The only rank group, and one of a ring, which has only some of the iterations.
const RANK_BUDGET: Budget = Budget {
    memory_bytes_per_edge: 14,
    disk_bytes_per_edge: 16,
    log_bytes_per_edge: 0,
    network_bytes_per_event: 160,
    events_per_second: 100_000,
};
const RING_BUDGET: Budget = Budget {
    memory_bytes_per_edge: 12,
    network_bytes_per_event: 80,
    events_per_second: 200_000,
    ..RANK_BUDGET
};

/// The rest of a machine's network is for bursts and repairs.
const MAX_NETWORK_PERCENT: u64 = 60;

/// A rank group of one machine in a pipeline. The rate is for the workers of all groups, which did
/// not keep up with twice as much. See `journal/fifteen-machines.md`.
const MACHINE_RANK_BUDGET: Budget = Budget {
    memory_bytes_per_edge: 12,
    disk_bytes_per_edge: 8,
    log_bytes_per_edge: 0,
    network_bytes_per_event: 60,
    events_per_second: 62_500,
};

/// More stages add replicas of the edges, and leave each too few iterations to balance the work.
const MAX_RANK_GROUP_COUNT: usize = 8;

/// A smaller machine has too few cores for a whole rank group.
const MIN_PIPELINE_WORKERS_PER_NODE: usize = 4;

/// The peak memory of the base group during a load, if it also runs rank and if it does not.
const SINGLE_GROUP_PEAK_BYTES_PER_EDGE: u64 = 28;
const BASE_PEAK_BYTES_PER_EDGE: u64 = 22;

/// The retained batches of a load and the checkpoints that their nodes hold, in the same two cases.
const SINGLE_GROUP_DISK_BYTES_PER_EDGE: u64 = 40;
const BASE_DISK_BYTES_PER_EDGE: u64 = 30;

/// Less than the peak memory of a rebuild of any measured graph. See `journal/holding-epochs.md`.
const MIN_REBUILD_BYTES_PER_EDGE: u64 = 4;
const MIN_REBUILD_BYTES_PER_ACCOUNT: u64 = 60;

/// A base group on more nodes leaves rank to narrower groups, since each iteration costs a packet per
/// pair of nodes and waits for the slowest.
const MAX_SINGLE_GROUP_NODE_COUNT: usize = 12;

/// The event rate per rank worker of all groups beyond which packets saturate a machine of one core,
/// with one copy and with two.
const MAX_RING_EVENTS_PER_SECOND: [u64; 2] = [40_000, 32_000];

/// Two copies double the writes of a hop but not its wait, which favors more hops.
const HOP_COST: usize = 3;

/// Bounds the time of planning for a load that no cluster holds.
const MAX_GRID_CANDIDATE_COUNT: usize = 24;

/// Returns a lower bound of the memory that the rebuild of the epoch with `summary` needs.
pub fn estimate_min_rebuild_bytes(summary: &SummaryContent) -> u64 {
    summary.edge_count * MIN_REBUILD_BYTES_PER_EDGE
        + summary.account_count * MIN_REBUILD_BYTES_PER_ACCOUNT
}

/// Returns layouts for `request`, best first.
///
/// Packets limit the latency, so every group is as narrow as its budget allows.
pub fn list_layouts(request: &LayoutRequest) -> Vec<WorkerLayout> {
    let workers_per_node = request.workers_per_node;
    let single_group = select_base_grid(request, SINGLE_GROUP_BUDGET, workers_per_node);
    let is_narrow = single_group.worker_count() <= MAX_SINGLE_GROUP_NODE_COUNT * workers_per_node;
    let min_node_count = count_workers(request, BUSY_GROUP_BUDGET) / workers_per_node;
    let single_groups = [
        single_group,
        Grid::for_nodes(min_node_count, workers_per_node),
    ]
    .map(WorkerLayout::from);
    if is_narrow {
        let has_network_hops = single_groups[0].worker_count() > workers_per_node;
        let pipeline = create_machine_pipeline(request).filter(|_| has_network_hops);
        return pipeline.into_iter().chain(single_groups).collect();
    }
    let select_width = |budget| round_up_width(count_workers(request, budget), workers_per_node);
    let create_layout = |group_count, width| {
        let base = WorkerLayout::from(select_base_grid(request, BASE_BUDGET, width));
        let grid = Grid::for_nodes(width / workers_per_node, workers_per_node);
        let layout = base.with_region_grid(rank::REGION_NAME, group_count, grid);
        match workers_per_node {
            1 => layout.with_region(communities::REGION_NAME, 1, 1),
            _ => layout,
        }
    };
    // A ring of groups divides the packets, which saturate only machines of one core.
    let (ring_width, max_rate) = (
        select_width(RING_BUDGET),
        MAX_RING_EVENTS_PER_SECOND[usize::from(request.copy_count > 1)],
    );
    let mut layouts = match workers_per_node {
        1 => ([8, 6, 5, 4, 3, 2].into_iter())
            .filter(|count| (count * ring_width) as u64 * max_rate >= request.events_per_second)
            .map(|count| create_layout(count, ring_width))
            .collect(),
        _ => vec![create_layout(1, select_width(RANK_BUDGET))],
    };
    layouts.extend(single_groups);
    layouts
}

/// Returns the layout whose rank groups are one machine each, if one holds the graph. Only the last
/// iteration of each group then crosses the network.
fn create_machine_pipeline(request: &LayoutRequest) -> Option<WorkerLayout> {
    let width = request.workers_per_node;
    let [state_request, rate_request] = [
        LayoutRequest {
            events_per_second: 0,
            ..*request
        },
        LayoutRequest {
            edge_count: 0,
            ..*request
        },
    ];
    let group_count = count_workers(&rate_request, MACHINE_RANK_BUDGET) / width;
    let fits = width >= MIN_PIPELINE_WORKERS_PER_NODE
        && group_count <= MAX_RANK_GROUP_COUNT
        && count_workers(&state_request, MACHINE_RANK_BUDGET) == width;
    fits.then(|| {
        let base = WorkerLayout::from(select_base_grid(request, BASE_BUDGET, width));
        base.with_region_grid(rank::REGION_NAME, group_count, Grid::for_nodes(1, width))
    })
}

/// Returns whether rank has several workers of its own.
///
/// A cluster expects every worker to grow like a base worker, which understates a sole rank worker.
/// Such a layout therefore keeps the estimates of a single group.
fn has_rank_workers(layout: &WorkerLayout) -> bool {
    (layout.regions().iter())
        .any(|it| it.name == rank::REGION_NAME && it.group_count * it.grid.worker_count() > 1)
}

/// Returns the peak memory per edge that the base group of `layout` needs during a load.
pub fn estimate_base_bytes_per_edge(layout: &WorkerLayout) -> u64 {
    match has_rank_workers(layout) {
        true => BASE_PEAK_BYTES_PER_EDGE,
        false => SINGLE_GROUP_PEAK_BYTES_PER_EDGE,
    }
}

/// Like [`estimate_base_bytes_per_edge`], for the disk space.
pub fn estimate_disk_bytes_per_edge(layout: &WorkerLayout) -> u64 {
    match has_rank_workers(layout) {
        true => BASE_DISK_BYTES_PER_EDGE,
        false => SINGLE_GROUP_DISK_BYTES_PER_EDGE,
    }
}

/// Returns the number of workers, on whole nodes, that keeps each within `budget`.
fn count_workers(request: &LayoutRequest, budget: Budget) -> usize {
    let (edge_count, rate) = (request.edge_count, request.events_per_second);
    let disk_bytes_per_edge =
        budget.disk_bytes_per_edge + budget.log_bytes_per_edge / request.copy_count as u64;
    let network_rate = request.worker_network_rate / 100 * MAX_NETWORK_PERCENT;
    let count_for_resource = |(unit_count, cost, capacity): (u64, u64, u64)| {
        unit_count.saturating_mul(cost).div_ceil(capacity.max(1))
    };
    let resources = [
        (
            edge_count,
            budget.memory_bytes_per_edge,
            request.worker_memory_bytes,
        ),
        (edge_count, disk_bytes_per_edge, request.worker_disk_bytes),
        (rate, budget.network_bytes_per_event, network_rate),
        (rate, 1, budget.events_per_second),
    ];
    let count = resources
        .into_iter()
        .map(count_for_resource)
        .fold(0, u64::max);
    (count.clamp(1, u16::MAX.into()) as usize).next_multiple_of(request.workers_per_node)
}

/// Returns the first width from `min_width` on whose number of nodes has no prime factor above 7. The
/// base group's size is a multiple of it, so a larger factor would be a dimension of that grid.
fn round_up_width(min_width: usize, workers_per_node: usize) -> usize {
    let has_small_factors = |&(mut count): &usize| {
        for factor in [2, 3, 5, 7] {
            while count.is_multiple_of(factor) {
                count /= factor;
            }
        }
        count == 1
    };
    let node_count = (min_width / workers_per_node..).find(has_small_factors);
    node_count.expect("every power of 2 qualifies") * workers_per_node
}

/// Returns the cheapest grid that meets `budget` and whose size is a multiple of `rank_width`.
fn select_base_grid(request: &LayoutRequest, budget: Budget, rank_width: usize) -> Grid {
    let min_count = count_workers(request, budget).next_multiple_of(rank_width);
    let workers_per_node = request.workers_per_node;
    let smallest_grid = Grid::for_nodes(min_count / workers_per_node, workers_per_node);
    if smallest_grid.hop_count() == 1 {
        return smallest_grid;
    }
    let node_grid = ((min_count..=min_count + min_count / 6).step_by(rank_width))
        .take(MAX_GRID_CANDIDATE_COUNT)
        .map(|worker_count| Grid::with_hop_cost(worker_count / workers_per_node, HOP_COST))
        .min_by_key(|grid| (grid.compute_cost(HOP_COST), Reverse(grid.worker_count())))
        .expect("the range contains min_count");
    match workers_per_node {
        1 => node_grid,
        _ => Grid::for_nodes(node_grid.worker_count(), workers_per_node),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_leaves_the_base_group_if_it_fits_one_machine_or_the_machines_are_many() {
        let count_group_nodes = |edge_count, events_per_second| {
            let layouts = list_layouts(&LayoutRequest {
                workers_per_node: 4,
                worker_memory_bytes: 4 << 30,
                worker_disk_bytes: 6_000_000_000,
                worker_network_rate: 25_000_000,
                edge_count,
                events_per_second,
                copy_count: 2,
            });
            Vec::from_iter(
                layouts[0]
                    .groups()
                    .map(|group| group.grid.worker_count() / 4),
            )
        };
        assert_eq!(count_group_nodes(1_000_000_000, 750_000), [4, 1, 1, 1]);
        assert_eq!(count_group_nodes(2_000_000_000, 1_500_000), [7]);
        assert_eq!(count_group_nodes(200_000_000, 150_000), [1]);
        assert_eq!(count_group_nodes(20_000_000_000, 5_000_000), [54, 18]);
    }

    #[test]
    fn only_several_rank_workers_lower_the_estimate_for_the_base_group() {
        let base = WorkerLayout::from(Grid::for_worker_count(4));
        let layouts = [
            base.clone(),
            base.clone().with_region(communities::REGION_NAME, 1, 1),
            base.clone().with_region(communities::REGION_NAME, 1, 2),
            base.clone().with_region(rank::REGION_NAME, 1, 1),
            base.with_region(rank::REGION_NAME, 2, 2),
        ];
        let estimates = layouts.each_ref().map(estimate_base_bytes_per_edge);
        assert_eq!(estimates, [28, 28, 28, 28, 22]);
    }
}
