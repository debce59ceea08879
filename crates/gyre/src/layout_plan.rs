//! The default worker groups and copies of a new cluster.

use std::num::NonZero;

use gyre_dataflow::{Job, LayoutRequest, WorkerLayout};
use gyre_service::control::REPLICA_COUNT;
use gyre_service::{ClusterConfig, interleave_zones};
use gyre_tools::parse_count;

use crate::process::count_cores;

/// With fewer nodes, one group of all workers is as fast, and holds a larger graph.
const MIN_GROUPED_NODE_COUNT: usize = 12;

/// Without an expected size, a cluster is planned for an edge per this many bytes of its memory.
const DEFAULT_BYTES_PER_EDGE: u64 = 860;

/// The memory per worker if this machine does not report its own.
const ASSUMED_WORKER_MEMORY_BYTES: u64 = 4 << 30;

/// The edges per event and second of the standard load.
const DEFAULT_EDGES_PER_EVENT_RATE: u64 = 1333;

/// The event rate that takes two thirds of a storage node's core. Three more nodes hold the metadata.
const STORAGE_EVENTS_PER_SECOND: u64 = 45_000;

/// A node with more workers has cores enough for its share of the log too.
pub const MAX_DEDICATED_WORKERS_PER_NODE: usize = 2;

/// What `up` and `init` choose the worker groups from.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct SizingOptions {
    /// The number of edges to plan the worker groups for, such as 2B [default: 5M per 4 GiB of all hosts]
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    expected_edges: Option<u64>,
    /// The events per second to plan them for [default: 750 per million edges]
    #[arg(long, value_name = "RATE", value_parser = parse_count)]
    expected_rate: Option<u64>,
    /// The memory of each host [default: this machine's memory per core, for each worker]
    #[arg(long, value_name = "GIB")]
    host_memory: Option<NonZero<u16>>,
}

impl SizingOptions {
    /// Replaces the single group of a new `cluster` if `job` has a better layout for its nodes, and
    /// returns whether it did.
    pub fn plan_cluster(
        self,
        cluster: &mut ClusterConfig,
        job: &dyn Job,
        spare_count: usize,
        copy_count: Option<u8>,
    ) -> bool {
        let node_count = cluster.initial_members.len();
        let workers_per_node = cluster.worker_count() / (node_count - cluster.count_spares());
        let resources = self.describe_resources(node_count, spare_count, workers_per_node);
        let Some(plan) = plan_layout(job, resources, copy_count.map(usize::from)) else {
            return false;
        };
        cluster.set_worker_layout(&plan.layout);
        cluster.copy_count = plan.copy_count;
        let nodes = &mut cluster.initial_members;
        let indexes = interleave_zones((0..node_count).collect(), |&it| nodes[it].zone.as_ref());
        for (position, index) in indexes.into_iter().enumerate() {
            nodes[index].is_spare = position >= plan.compute_node_count;
        }
        true
    }

    fn describe_resources(
        self,
        node_count: usize,
        spare_count: usize,
        workers_per_node: usize,
    ) -> Resources {
        let measure_memory = || {
            Some(
                gyre_service::memory::measure_total_bytes()? / count_cores() as u64
                    * workers_per_node as u64,
            )
        };
        Resources {
            node_count,
            spare_count,
            workers_per_node,
            node_memory_bytes: (self.host_memory)
                .map(|it| u64::from(it.get()) << 30)
                .or_else(measure_memory)
                .unwrap_or(ASSUMED_WORKER_MEMORY_BYTES * workers_per_node as u64),
            expected_edge_count: self.expected_edges,
            expected_events_per_second: self.expected_rate,
        }
    }
}

/// The machines of a cluster, and the load that is expected on them.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    pub node_count: usize,
    /// The nodes that must stay free of workers.
    pub spare_count: usize,
    pub workers_per_node: usize,
    pub node_memory_bytes: u64,
    pub expected_edge_count: Option<u64>,
    pub expected_events_per_second: Option<u64>,
}

/// A layout that fits some [`Resources`].
#[derive(Debug)]
pub struct LayoutPlan {
    pub layout: WorkerLayout,
    pub copy_count: usize,
    pub compute_node_count: usize,
}

/// Returns the fastest layout of `job` with several groups that fits `resources`, with two copies if
/// any does. `copy_count` overrides that number.
pub fn plan_layout(
    job: &dyn Job,
    resources: Resources,
    copy_count: Option<usize>,
) -> Option<LayoutPlan> {
    let Resources {
        node_count,
        workers_per_node,
        node_memory_bytes,
        ..
    } = resources;
    if node_count < MIN_GROUPED_NODE_COUNT {
        return None;
    }
    let edge_count = (resources.expected_edge_count)
        .unwrap_or(node_count as u64 * (node_memory_bytes / DEFAULT_BYTES_PER_EDGE));
    let events_per_second =
        (resources.expected_events_per_second).unwrap_or(edge_count / DEFAULT_EDGES_PER_EVENT_RATE);
    let list_layouts = |copy_count| {
        job.list_layouts(&LayoutRequest {
            workers_per_node,
            worker_memory_bytes: (node_memory_bytes / workers_per_node as u64).max(1),
            edge_count,
            events_per_second,
            copy_count,
        })
    };
    let rate_storage_node_count =
        REPLICA_COUNT + events_per_second.div_ceil(STORAGE_EVENTS_PER_SECOND) as usize;
    let fit_layout = |layout: &WorkerLayout, copy_count: usize| {
        let compute_node_count = layout.worker_count().div_ceil(workers_per_node) * copy_count;
        let base_node_count = layout.base_worker_count() / workers_per_node;
        let other_count = match workers_per_node <= MAX_DEDICATED_WORKERS_PER_NODE {
            true => {
                ClusterConfig::count_min_storage_nodes(base_node_count).max(rate_storage_node_count)
            }
            false => copy_count - 1,
        };
        let fits = compute_node_count + other_count.max(resources.spare_count) <= node_count;
        fits.then(|| LayoutPlan {
            layout: layout.clone(),
            copy_count,
            compute_node_count,
        })
    };
    ([2, 1].into_iter())
        .filter(|&count| copy_count.is_none_or(|it| it == count))
        .find_map(|count| {
            list_layouts(count)
                .iter()
                .find_map(|layout| fit_layout(layout, count))
        })
}

#[cfg(test)]
mod tests {
    use gyre_service::control::MemoryUsage;
    use gyre_service::testing::build_cluster;

    use crate::Application;

    use super::*;
    use crate::job_file::configure_job;

    /// Returns the base grid, the rank groups and their width, and the number of copies.
    fn plan_shape(
        node_count: usize,
        workers_per_node: usize,
        expected_edge_count: Option<u64>,
    ) -> Option<(Vec<usize>, [usize; 2], usize)> {
        let resources = Resources {
            node_count,
            spare_count: 0,
            workers_per_node,
            node_memory_bytes: (workers_per_node as u64) << 32,
            expected_edge_count,
            expected_events_per_second: None,
        };
        let job = configure_job(&Application::social(), None).unwrap();
        let plan = plan_layout(&*job, resources, None)?;
        let regions = plan.layout.regions();
        Some((
            regions[0].grid.dimensions().to_vec(),
            (regions.get(1)).map_or([0, 0], |rank| [rank.group_count, rank.grid.worker_count()]),
            plan.copy_count,
        ))
    }

    #[test]
    fn layout_follows_the_machines_and_the_expected_graph() {
        let full_size = Some(2_000_000_000);
        let grid = gyre_dataflow::Grid::for_nodes(7, 4).dimensions().to_vec();
        assert_eq!(plan_shape(15, 4, full_size), Some((grid, [0, 0], 2)));
        assert_eq!(plan_shape(400, 1, None), Some((vec![8, 4], [8, 8], 2)));
        assert_eq!(plan_shape(200, 1, full_size), Some((vec![8, 4], [6, 8], 2)));
        assert_eq!(plan_shape(100, 1, full_size), Some((vec![6, 5], [0, 0], 2)));
        assert_eq!(plan_shape(70, 1, full_size), Some((vec![6, 5], [0, 0], 1)));
        assert_eq!(
            plan_shape(1000, 1, Some(5_000_000_000)),
            Some((vec![5, 4, 4], [8, 20], 2))
        );
        assert_eq!(plan_shape(32, 1, full_size), None);
        assert_eq!(plan_shape(3, 8, None), None);
    }

    #[test]
    fn planned_layout_admits_its_initial_load() {
        // A machine of 4 GiB per core, less 10% for the system.
        const WORKER_LIMIT_BYTES: u64 = (4 << 30) / 10 * 9;
        // What a node holds besides the state, mostly buffers of the log.
        const RESIDENT_BYTES: u64 = 256 << 20;
        let job = configure_job(&Application::social(), None).unwrap();
        for (node_count, workers_per_node, edge_count) in [
            (128, 1, 2_000_000_000),
            (400, 1, 2_000_000_000),
            (15, 4, 2_000_000_000),
            (12, 8, 2_500_000_000),
            (1000, 1, 5_000_000_000),
        ] {
            let mut cluster =
                build_cluster(node_count, 0, (node_count * workers_per_node) as usize);
            let options = SizingOptions {
                expected_edges: Some(edge_count),
                expected_rate: None,
                host_memory: NonZero::new(4 * workers_per_node as u16),
            };
            assert!(options.plan_cluster(&mut cluster, &*job, 0, None));
            assert_eq!(cluster.has_dedicated_roles(), workers_per_node == 1);
            let layout = cluster.worker_layout();
            let worker_bytes = edge_count * job.estimate_base_bytes_per_event(&layout)
                / layout.base_worker_count() as u64;
            let limit_bytes = WORKER_LIMIT_BYTES * u64::from(workers_per_node);
            let usage = MemoryUsage {
                resident_bytes: RESIDENT_BYTES + worker_bytes * u64::from(workers_per_node),
                growth_bytes: 0,
                awaited_bytes: 0,
                limit_bytes,
                max_limit_bytes: limit_bytes,
            };
            assert!(
                usage.projected_bytes() < usage.threshold_bytes(),
                "{node_count} nodes refuse {edge_count} edges with {usage:?} in {layout:?}"
            );
        }
    }
}
