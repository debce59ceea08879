//! The layouts that suit a graph of a given size. See `journal/worker-groups.md`.

use std::cmp::Reverse;

use gyre_dataflow::{Grid, LayoutRequest, WorkerLayout};

use crate::{communities, rank};

/// The peak memory of the base group during a load, if it also runs rank and if it does not.
const SINGLE_GROUP_PEAK_BYTES_PER_EDGE: u64 = 100;
const BASE_PEAK_BYTES_PER_EDGE: u64 = 60;

/// The memory that a base worker is given per edge, and the least where hosts are few.
const BASE_BYTES_PER_EDGE: [u64; 2] = [
    2 * BASE_PEAK_BYTES_PER_EDGE,
    3 * BASE_PEAK_BYTES_PER_EDGE / 2,
];

/// The same for a rank worker, which holds about 60% of it.
const RANK_BYTES_PER_EDGE: u64 = 15;

/// The same for a single rank group, which holds the masses of all iterations.
const SINGLE_RANK_GROUP_BYTES_PER_EDGE: u64 = 19;

/// The event rate at which a worker computes for about a quarter of the time.
const BASE_EVENTS_PER_SECOND: u64 = 50_000;
const RANK_EVENTS_PER_SECOND: u64 = 200_000;

/// The event rate per rank worker of all groups beyond which packets saturate a machine of one core,
/// with one copy and with two.
const MAX_RING_EVENTS_PER_SECOND: [u64; 2] = [40_000, 32_000];

/// Two copies double the writes of a hop but not its wait, which favors more hops.
const HOP_COST: usize = 3;

/// Returns layouts for `request`, fastest first. They differ in the number of rank groups, which
/// matters most, and in the size of the base group.
///
/// Packets limit the latency, so every group is as narrow as its memory and the event rate allow.
pub fn list_layouts(request: &LayoutRequest) -> Vec<WorkerLayout> {
    let min_width = count_workers(request, RANK_BYTES_PER_EDGE, RANK_EVENTS_PER_SECOND);
    let width = round_up_width(min_width, request.workers_per_node);
    let bases = BASE_BYTES_PER_EDGE.map(|it| select_base_grid(request, it, width).into());
    let single_width = count_workers(
        request,
        SINGLE_RANK_GROUP_BYTES_PER_EDGE,
        RANK_EVENTS_PER_SECOND,
    );
    if single_width == request.workers_per_node && width > 1 {
        // A group within one machine sends no packet between its iterations.
        let add_group = |base: WorkerLayout| base.with_region(rank::REGION_NAME, 1, width);
        return bases.map(add_group).into();
    }
    let add_groups = |base: WorkerLayout, group_count| {
        let layout = base.with_region(rank::REGION_NAME, group_count, width);
        match request.workers_per_node {
            1 => layout.with_region(communities::REGION_NAME, 1, 1),
            _ => layout,
        }
    };
    let max_rate = MAX_RING_EVENTS_PER_SECOND[usize::from(request.copy_count > 1)];
    ([8, 6, 5, 4, 3, 2].into_iter())
        .filter(|count| (count * width) as u64 * max_rate >= request.events_per_second)
        .flat_map(|count| bases.clone().map(|base| add_groups(base, count)))
        .collect()
}

/// Returns the peak memory per edge that the base group of `layout` needs during a load.
///
/// A cluster expects every worker to grow like a base worker, which understates a sole rank worker.
/// Such a layout therefore keeps the higher figure.
pub fn estimate_base_bytes_per_edge(layout: &WorkerLayout) -> u64 {
    let has_rank_workers = (layout.regions().iter())
        .any(|it| it.name == rank::REGION_NAME && it.group_count * it.grid.worker_count() > 1);
    match has_rank_workers {
        true => BASE_PEAK_BYTES_PER_EDGE,
        false => SINGLE_GROUP_PEAK_BYTES_PER_EDGE,
    }
}

/// Returns the number of workers that hold `bytes_per_edge` and get at most `events_per_second` each.
fn count_workers(request: &LayoutRequest, bytes_per_edge: u64, events_per_second: u64) -> usize {
    let byte_count = request.edge_count.saturating_mul(bytes_per_edge);
    let count = (byte_count.div_ceil(request.worker_memory_bytes))
        .max(request.events_per_second.div_ceil(events_per_second));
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

/// Returns the cheapest grid that holds `bytes_per_edge` and whose size is a multiple of `rank_width`.
fn select_base_grid(request: &LayoutRequest, bytes_per_edge: u64, rank_width: usize) -> Grid {
    let min_count =
        count_workers(request, bytes_per_edge, BASE_EVENTS_PER_SECOND).next_multiple_of(rank_width);
    let create_grid = |worker_count| match request.workers_per_node {
        1 => Grid::with_hop_cost(worker_count, HOP_COST),
        length => Grid::for_nodes(worker_count / length, length),
    };
    ((min_count..=min_count + min_count / 6).step_by(rank_width))
        .map(create_grid)
        .min_by_key(|grid| (grid.compute_cost(HOP_COST), Reverse(grid.worker_count())))
        .expect("the range contains min_count")
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert_eq!(estimates, [100, 100, 100, 100, 60]);
    }
}
