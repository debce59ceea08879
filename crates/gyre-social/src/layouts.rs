//! The layouts that suit a graph of a given size. See `journal/worker-groups.md`.

use std::cmp::Reverse;

use gyre_dataflow::{Grid, LayoutRequest, WorkerLayout};

use crate::{communities, rank};

/// The memory that a worker is given per edge. A base worker peaks at half of it during a load, and
/// a rank worker holds about 60% of it.
const BASE_BYTES_PER_EDGE: u64 = 120;
const RANK_BYTES_PER_EDGE: u64 = 15;

/// The event rate at which a worker computes for about a quarter of the time.
const BASE_EVENTS_PER_SECOND: u64 = 50_000;
const RANK_EVENTS_PER_SECOND: u64 = 200_000;

/// Two copies double the writes of a hop but not its wait, which favors more hops.
const HOP_COST: usize = 4;

/// Returns layouts for `request`, fastest first. They differ in the number of rank groups.
///
/// Packets limit the latency, so every group is as narrow as its memory and the event rate allow.
pub fn list_layouts(request: &LayoutRequest) -> Vec<WorkerLayout> {
    let count_workers = |bytes_per_edge: u64, events_per_second: u64| {
        let byte_count = request.edge_count.saturating_mul(bytes_per_edge);
        let count = (byte_count.div_ceil(request.worker_memory_bytes))
            .max(request.events_per_second.div_ceil(events_per_second));
        (count.clamp(1, u16::MAX.into()) as usize).next_multiple_of(request.workers_per_node)
    };
    let width = count_workers(RANK_BYTES_PER_EDGE, RANK_EVENTS_PER_SECOND);
    let min_count =
        count_workers(BASE_BYTES_PER_EDGE, BASE_EVENTS_PER_SECOND).next_multiple_of(width);
    let create_grid = |worker_count| match request.workers_per_node {
        1 => Grid::with_hop_cost(worker_count, HOP_COST),
        length => Grid::for_nodes(worker_count / length, length),
    };
    let base_grid = ((min_count..=min_count + min_count / 6).step_by(width))
        .map(create_grid)
        .min_by_key(|grid| (grid.compute_cost(HOP_COST), Reverse(grid.worker_count())))
        .expect("the range contains min_count");
    let base = WorkerLayout::from(base_grid);
    if width == request.workers_per_node && width > 1 {
        // A group within one machine sends no packet between its iterations.
        return vec![base.with_region(rank::REGION_NAME, 1, width)];
    }
    let add_groups = |group_count| {
        let layout = (base.clone()).with_region(rank::REGION_NAME, group_count, width);
        match request.workers_per_node {
            1 => layout.with_region(communities::REGION_NAME, 1, 1),
            _ => layout,
        }
    };
    [8, 6, 4, 3, 2].map(add_groups).into()
}
