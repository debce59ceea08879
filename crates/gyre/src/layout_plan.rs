//! The default worker groups and copies of a new cluster.

use std::num::NonZero;

use anyhow::{Result, bail};
use gyre_dataflow::{Job, LayoutRequest, WorkerLayout};
use gyre_protocol::control::REPLICA_COUNT;
use gyre_protocol::{ClusterConfig, interleave_zones};
use gyre_tools::parse_count;
use indicatif::{HumanBytes, HumanCount};

use crate::process::count_cores;

/// Unless a load is expected, fewer nodes run one group of all workers, which holds the largest graph.
const MIN_GROUPED_NODE_COUNT: usize = 12;

/// No layout holds an edge in less memory.
const MIN_BYTES_PER_EDGE: u64 = 40;

/// The memory per worker if this machine does not report its own.
const ASSUMED_WORKER_MEMORY_BYTES: u64 = 4 << 30;

/// The events per second of the standard load, per million edges.
const DEFAULT_RATE_PER_MILLION_EDGES: u64 = 750;

/// The event rate that takes two thirds of a storage node's core. Three more nodes hold the metadata.
const STORAGE_EVENTS_PER_SECOND: u64 = 45_000;

/// A node with more workers has cores enough for its share of the log too.
pub const MAX_DEDICATED_WORKERS_PER_NODE: usize = 2;

/// What `up` and `init` choose the worker groups from.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct SizingOptions {
    /// The number of edges to plan the worker groups for, such as 2B [default: the most that fit]
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    pub expected_edges: Option<u64>,
    /// The events per second to plan them for [default: 750 per million edges]
    #[arg(long, value_name = "RATE", value_parser = parse_count)]
    pub expected_rate: Option<u64>,
    /// The memory of each host [default: this machine's memory per core, for each worker]
    #[arg(long, value_name = "GIB")]
    host_memory: Option<NonZero<u16>>,
    /// The free disk space of each host [default: enough]
    #[arg(long, value_name = "GB")]
    pub host_disk: Option<NonZero<u32>>,
    /// The megabytes per second that each host can send [default: enough]
    #[arg(long, value_name = "MB/S")]
    host_network: Option<NonZero<u32>>,
}

impl SizingOptions {
    /// Creates the planner of a new `cluster` that runs `job` and keeps `spare_count` nodes free of
    /// workers. `copy_count` overrides the number of copies.
    pub fn create_planner<'a>(
        self,
        cluster: &ClusterConfig,
        job: &'a dyn Job,
        spare_count: usize,
        copy_count: Option<u8>,
    ) -> LayoutPlanner<'a> {
        let node_count = cluster.initial_members.len();
        let workers_per_node = cluster.worker_count() / (node_count - cluster.count_spares());
        let worker_memory_bytes = match self.host_memory {
            Some(gibibytes) => (u64::from(gibibytes.get()) << 30) / workers_per_node as u64,
            None => gyre_protocol::memory::measure_total_bytes()
                .map_or(ASSUMED_WORKER_MEMORY_BYTES, |bytes| {
                    bytes / count_cores() as u64
                }),
        };
        LayoutPlanner {
            options: self,
            job,
            node_count,
            spare_count,
            workers_per_node,
            worker_memory_bytes,
            copy_counts: copy_count.map_or(vec![2, 1], |count| vec![count.into()]),
        }
    }
}

/// Fits the layouts of a job to the machines of a cluster.
pub struct LayoutPlanner<'a> {
    options: SizingOptions,
    job: &'a dyn Job,
    node_count: usize,
    /// The nodes that must stay free of workers.
    spare_count: usize,
    workers_per_node: usize,
    worker_memory_bytes: u64,
    /// In the order of preference.
    copy_counts: Vec<usize>,
}

/// A layout for some load.
#[derive(Debug)]
struct LayoutPlan {
    layout: WorkerLayout,
    copy_count: usize,
    compute_node_count: usize,
    has_dedicated_roles: bool,
    /// With the spares and the storage nodes.
    node_count: usize,
    edge_count: u64,
}

impl LayoutPlanner<'_> {
    /// Returns whether the cluster is large enough to be planned without an expected load.
    pub fn has_many_nodes(&self) -> bool {
        self.node_count >= MIN_GROUPED_NODE_COUNT
    }

    /// Returns the events per second that are expected or that the plan allows, and otherwise 0.
    pub fn estimate_event_rate(&self) -> u64 {
        self.estimate_load(false).1
    }

    /// Returns the edges and the events per second that are expected or that the plan allows. A few nodes
    /// without an expected load have a plan only if it `is_required`, and otherwise both are 0.
    pub fn estimate_load(&self, is_required: bool) -> (u64, u64) {
        let is_planned =
            is_required || self.has_many_nodes() || self.options.expected_rate.is_some();
        let find_edge_count = || Some(is_planned.then(|| self.find_plan())??.edge_count);
        let edge_count = (self.options.expected_edges.or_else(find_edge_count)).unwrap_or(0);
        (edge_count, self.get_event_rate(edge_count))
    }

    fn get_event_rate(&self, edge_count: u64) -> u64 {
        (self.options.expected_rate)
            .unwrap_or(edge_count.saturating_mul(DEFAULT_RATE_PER_MILLION_EDGES) / 1_000_000)
    }

    /// Returns the plans for `edge_count` edges in `copy_count` copies, best first, whether or not they fit.
    fn list_plans(&self, edge_count: u64, copy_count: usize) -> Vec<LayoutPlan> {
        let (workers_per_node, events_per_second) =
            (self.workers_per_node, self.get_event_rate(edge_count));
        let divide_resource = |amount: Option<NonZero<u32>>, unit: u64| {
            amount.map_or(u64::MAX, |amount| {
                u64::from(amount.get()) * unit / workers_per_node as u64
            })
        };
        let layouts = self.job.list_layouts(&LayoutRequest {
            workers_per_node,
            worker_memory_bytes: self.worker_memory_bytes,
            worker_disk_bytes: divide_resource(self.options.host_disk, 1_000_000_000),
            worker_network_rate: divide_resource(self.options.host_network, 1_000_000),
            edge_count,
            events_per_second,
            copy_count,
        });
        let create_plan = |layout: WorkerLayout| {
            let compute_node_count = layout.worker_count().div_ceil(workers_per_node) * copy_count;
            let has_dedicated_roles =
                workers_per_node <= MAX_DEDICATED_WORKERS_PER_NODE && self.has_many_nodes();
            let other_count = match has_dedicated_roles {
                true => ClusterConfig::count_min_storage_nodes(
                    layout.base_worker_count() / workers_per_node,
                )
                .max(
                    REPLICA_COUNT + events_per_second.div_ceil(STORAGE_EVENTS_PER_SECOND) as usize,
                ),
                false => copy_count - 1,
            };
            LayoutPlan {
                layout,
                copy_count,
                compute_node_count,
                has_dedicated_roles,
                node_count: compute_node_count + other_count.max(self.spare_count),
                edge_count,
            }
        };
        layouts.into_iter().map(create_plan).collect()
    }

    /// Returns the best plan that fits, with two copies if any does. Without an expected size, that is
    /// the first plan for about the largest graph.
    fn find_plan(&self) -> Option<LayoutPlan> {
        let is_fitting = |plan: &LayoutPlan| plan.node_count <= self.node_count;
        self.copy_counts.iter().find_map(|&copy_count| {
            if let Some(edge_count) = self.options.expected_edges {
                return self
                    .list_plans(edge_count, copy_count)
                    .into_iter()
                    .find(is_fitting);
            }
            let worker_count = (self.node_count * self.workers_per_node) as u64;
            let max_edge_count = worker_count * (self.worker_memory_bytes / MIN_BYTES_PER_EDGE);
            std::iter::successors(Some(max_edge_count), |&count| {
                (count > 0).then_some(count / 20 * 19)
            })
            .find_map(|count| {
                self.list_plans(count, copy_count)
                    .into_iter()
                    .next()
                    .filter(is_fitting)
            })
        })
    }

    /// Replaces the single group of `cluster` if some layout fits, and says how many hosts that needs.
    pub fn plan_cluster(&self, cluster: &mut ClusterConfig) -> Option<String> {
        let plan = self.find_plan()?;
        cluster.set_worker_layout(&plan.layout);
        cluster.copy_count = plan.copy_count;
        cluster.has_mixed_roles = !plan.has_dedicated_roles;
        let nodes = &mut cluster.initial_members;
        let indexes = interleave_zones((0..self.node_count).collect(), |&it| {
            nodes[it].zone.as_ref()
        });
        for (position, index) in indexes.into_iter().enumerate() {
            nodes[index].is_spare = position >= plan.compute_node_count;
        }
        Some(format!(
            "The layout takes {} of the {} hosts. {}.",
            plan.node_count,
            self.node_count,
            self.describe_need(plan.edge_count)?
        ))
    }

    /// Like [`Self::plan_cluster`], also for a few nodes if a load is expected.
    ///
    /// # Errors
    ///
    /// Fails if the job has layouts, and none for the expected load fits.
    pub fn plan_expected_load(&self, cluster: &mut ClusterConfig) -> Result<Option<String>> {
        let SizingOptions {
            expected_edges,
            expected_rate,
            ..
        } = self.options;
        let is_load_expected = expected_edges.or(expected_rate).is_some();
        if !is_load_expected && !self.has_many_nodes() {
            return Ok(None);
        }
        let description = self.plan_cluster(cluster);
        if description.is_none()
            && is_load_expected
            && let Some(need) = self.describe_need(expected_edges.unwrap_or(0))
        {
            bail!(
                "the expected load does not fit. {need}, but --hosts lists {}, each with {} workers and {}; add hosts, or correct --expected-edges, --expected-rate, --workers-per-node or the --host options",
                self.node_count,
                self.workers_per_node,
                HumanBytes(self.worker_memory_bytes * self.workers_per_node as u64),
            );
        }
        Ok(description)
    }

    /// Says how many hosts `edge_count` edges need, unless the job has no layouts.
    fn describe_need(&self, edge_count: u64) -> Option<String> {
        let describe_copy_count = |&copy_count: &usize| {
            let plans = self.list_plans(edge_count, copy_count);
            let min_count = plans.iter().map(|plan| plan.node_count).min()?;
            Some(format!("{min_count} with --copies {copy_count}"))
        };
        let counts: Option<Vec<_>> = self.copy_counts.iter().map(describe_copy_count).collect();
        Some(format!(
            "For {} edges and {} events/s, the fewest hosts are {}",
            HumanCount(edge_count),
            HumanCount(self.get_event_rate(edge_count)),
            counts?.join(" and ")
        ))
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::MemoryUsage;
    use gyre_protocol::testing::build_cluster;

    use crate::Application;

    use super::*;
    use crate::job_file::configure_job;

    /// Returns the options for hosts with 4 GiB per worker.
    fn create_options(workers_per_node: usize, expected_edges: Option<u64>) -> SizingOptions {
        SizingOptions {
            expected_edges,
            host_memory: NonZero::new(4 * workers_per_node as u16),
            ..SizingOptions::default()
        }
    }

    /// Returns the planned cluster, and the planner's description of it.
    fn plan_cluster(
        node_count: usize,
        workers_per_node: usize,
        options: SizingOptions,
    ) -> Result<(ClusterConfig, Option<String>)> {
        let job = configure_job(&Application::social(), None).unwrap();
        let mut cluster = build_cluster(node_count as _, 0, node_count * workers_per_node);
        let planner = options.create_planner(&cluster, &*job, 0, None);
        let description = planner.plan_expected_load(&mut cluster)?;
        Ok((cluster, description))
    }

    /// Returns the number of base workers, of rank groups, of workers in each of those, and of copies.
    fn plan_shape(
        node_count: usize,
        workers_per_node: usize,
        options: SizingOptions,
    ) -> [usize; 4] {
        let (cluster, _) = plan_cluster(node_count, workers_per_node, options).unwrap();
        let layout = cluster.worker_layout();
        let (group_count, width) = (layout.regions().get(1))
            .map_or((0, 0), |rank| (rank.group_count, rank.grid.worker_count()));
        [
            layout.base_worker_count(),
            group_count,
            width,
            cluster.copy_count,
        ]
    }

    #[test]
    fn layout_follows_the_machines_and_the_expected_graph() {
        let full_size = Some(2_000_000_000);
        for (node_count, workers_per_node, edge_count, expected) in [
            (15, 4, full_size, [28, 0, 0, 2]),
            (15, 4, None, [28, 0, 0, 2]),
            (60, 4, full_size, [28, 0, 0, 2]),
            (9, 4, full_size, [28, 0, 0, 1]),
            (15, 4, Some(1_000_000_000), [16, 3, 4, 2]),
            (200, 1, full_size, [32, 6, 8, 2]),
            (100, 1, full_size, [30, 0, 0, 2]),
            (70, 1, full_size, [30, 0, 0, 1]),
            (1000, 1, Some(5_000_000_000), [80, 8, 20, 2]),
            (3, 8, None, [24, 0, 0, 1]),
            (3, 8, Some(100_000_000), [8, 0, 0, 2]),
            (1, 1, Some(1_000_000), [1, 0, 0, 1]),
        ] {
            let options = create_options(workers_per_node, edge_count);
            let actual = plan_shape(node_count, workers_per_node, options);
            assert_eq!(
                actual, expected,
                "{edge_count:?} edges on {node_count} nodes"
            );
        }
    }

    #[test]
    fn each_resource_can_decide_the_number_of_hosts() {
        let create_load = |edge_count, rate| SizingOptions {
            expected_rate: Some(rate),
            host_disk: NonZero::new(24),
            host_network: NonZero::new(100),
            ..create_options(4, Some(edge_count))
        };
        let full_load = create_load(2_000_000_000, 1_500_000);
        assert_eq!(plan_shape(15, 4, full_load), [28, 0, 0, 2]);
        assert_eq!(
            plan_shape(39, 4, create_load(5_000_000_000, 1_250_000)),
            [40, 1, 20, 2]
        );
        assert_eq!(
            plan_shape(150, 4, create_load(20_000_000_000, 5_000_000)),
            [216, 1, 72, 2]
        );
        let [mut small_disks, mut slow_network] = [full_load; 2];
        (small_disks.host_disk, slow_network.host_network) = (NonZero::new(12), NonZero::new(40));
        assert_eq!(plan_shape(30, 4, small_disks), [40, 0, 0, 2]);
        assert_eq!(plan_shape(30, 4, slow_network), [36, 0, 0, 2]);
        assert_eq!(
            plan_shape(30, 4, create_load(1_000, 1_000_000)),
            [20, 4, 4, 2]
        );
        // A pipeline of three rank machines cannot keep up with this rate.
        assert_eq!(
            plan_shape(15, 4, create_load(1_000_000_000, 1_500_000)),
            [28, 0, 0, 2]
        );
        assert_eq!(
            plan_shape(7, 4, create_load(1_000, 1_000_000)),
            [12, 0, 0, 2]
        );
    }

    #[test]
    fn load_that_does_not_fit_is_refused_with_the_number_of_hosts_that_fits_it() {
        let options = create_options(4, Some(2_000_000_000));
        let need = "For 2,000,000,000 edges and 1,500,000 events/s, the fewest hosts are 13 with --copies 2 and 6 with --copies 1";
        let message = plan_cluster(5, 4, options).unwrap_err().to_string();
        assert!(message.contains(need), "{message}");
        let (_, description) = plan_cluster(6, 4, options).unwrap();
        assert_eq!(
            description.unwrap(),
            format!("The layout takes 6 of the 6 hosts. {need}.")
        );

        assert!(plan_cluster(32, 1, create_options(1, Some(2_000_000_000))).is_err());
        assert!(plan_cluster(1000, 8, create_options(8, Some(u64::MAX))).is_err());
        let mut rate_only = create_options(4, None);
        rate_only.expected_rate = Some(u64::MAX);
        assert!(plan_cluster(15, 4, rate_only).is_err());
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
            (21, 4, 2_000_000_000),
            (12, 8, 2_500_000_000),
            (1000, 1, 5_000_000_000),
        ] {
            let options = create_options(workers_per_node, Some(edge_count));
            let (cluster, _) = plan_cluster(node_count, workers_per_node, options).unwrap();
            assert_eq!(cluster.has_dedicated_roles(), workers_per_node == 1);
            let layout = cluster.worker_layout();
            let worker_bytes = edge_count * job.estimate_base_bytes_per_event(&layout)
                / layout.base_worker_count() as u64;
            let limit_bytes = WORKER_LIMIT_BYTES * workers_per_node as u64;
            let usage = MemoryUsage {
                resident_bytes: RESIDENT_BYTES + worker_bytes * workers_per_node as u64,
                growth_bytes: 0,
                transient_bytes: 0,
                overflow_bytes: 0,
                spare_overflow_bytes: 0,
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
