//! The division of a cluster's workers into groups.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Dataflow, Grid, Job, Worker};

/// The groups that run one [region](crate::Dataflow::new_region) of a dataflow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionLayout {
    /// The region's name.
    pub name: String,
    /// The number of groups. They take turns in the iterations of a
    /// [bounded loop](crate::BoundedLoop), and each runs everything else in the region.
    pub group_count: usize,
    /// The workers of each group.
    pub grid: Grid,
}

/// Which workers run which region of a dataflow.
///
/// The base group has the first worker indexes. It takes the input, answers queries, and runs every
/// region that has no groups of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerLayout {
    /// The first is the base.
    regions: Vec<RegionLayout>,
}

/// What a job [chooses its layouts](crate::Job::list_layouts) for.
#[derive(Clone, Copy, Debug)]
pub struct LayoutRequest {
    /// The number of consecutive workers that share a machine.
    pub workers_per_node: usize,
    /// The memory of a machine, divided by `workers_per_node`.
    pub worker_memory_bytes: u64,
    /// The disk space of a machine, divided by `workers_per_node`.
    pub worker_disk_bytes: u64,
    /// The bytes per second that a machine can send, divided by `workers_per_node`.
    pub worker_network_rate: u64,
    /// The expected size of the graph.
    pub edge_count: u64,
    /// The expected rate of the input.
    pub events_per_second: u64,
    /// The number of copies of each worker.
    pub copy_count: usize,
}

/// Workers that share their rounds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorkerGroup {
    /// The index in [`WorkerLayout::regions`]; 0 for the base.
    pub region_index: usize,
    /// The index among the groups of that region.
    pub group_index: usize,
    /// The index of the worker at position 0 of `grid`.
    pub first_worker: usize,
    /// The arrangement of the workers.
    pub grid: Grid,
}

impl From<Grid> for WorkerLayout {
    /// Returns the layout in which the workers of `grid` run everything.
    fn from(grid: Grid) -> Self {
        Self::new(grid, [])
    }
}

impl WorkerLayout {
    /// The name of the first region.
    pub const BASE_NAME: &str = "base";

    /// Handles and event headers can address this many workers.
    pub const MAX_WORKER_COUNT: usize = 1 << 15;

    /// Creates the layout with a base group of `base_grid`, followed by the groups of `regions`.
    pub fn new(base_grid: Grid, regions: impl IntoIterator<Item = RegionLayout>) -> Self {
        let base = RegionLayout {
            name: Self::BASE_NAME.to_owned(),
            group_count: 1,
            grid: base_grid,
        };
        Self {
            regions: std::iter::once(base).chain(regions).collect(),
        }
    }

    /// Gives the region `name` its own `group_count` groups of `width` workers.
    #[must_use]
    pub fn with_region(self, name: &str, group_count: usize, width: usize) -> Self {
        self.with_region_grid(name, group_count, Grid::for_worker_count(width))
    }

    /// Like [`Self::with_region`], with the workers of each group on `grid`.
    pub fn with_region_grid(mut self, name: &str, group_count: usize, grid: Grid) -> Self {
        self.regions.push(RegionLayout {
            name: name.to_owned(),
            group_count,
            grid,
        });
        self
    }

    /// Checks that the groups can run `job`.
    ///
    /// # Errors
    ///
    /// Returns a message whose subject, "group", the caller adds.
    pub fn check_regions(&self, job: &dyn Job) -> Result<(), String> {
        let dataflow = Dataflow::new_detached();
        job.build(&dataflow);
        let (region_names, base_width) = (dataflow.list_region_names(), self.base_worker_count());
        for (index, RegionLayout { name, grid, .. }) in self.regions.iter().enumerate().skip(1) {
            let width = grid.worker_count();
            if self.regions[..index].iter().any(|it| it.name == *name) {
                return Err(format!("{name} is given twice"));
            } else if !region_names.contains(name) {
                return Err(format!(
                    "{name}: besides base, the job has only the regions {region_names:?}"
                ));
            } else if width > base_width {
                return Err(format!(
                    "{name}: width {width} exceeds the {base_width} workers of the base group"
                ));
            }
        }
        Worker::check_layout(job, self).map_err(|error| format!("is invalid: {error}"))
    }

    /// Returns the base, and then each region with groups of its own.
    pub fn regions(&self) -> &[RegionLayout] {
        &self.regions
    }

    /// Returns the number of workers in the base group.
    pub fn base_worker_count(&self) -> usize {
        self.regions[0].grid.worker_count()
    }

    /// Returns the number of workers in all groups.
    pub fn worker_count(&self) -> usize {
        (self.regions.iter())
            .map(|region| region.group_count * region.grid.worker_count())
            .sum()
    }

    /// Iterates over all groups in the order of their workers.
    pub fn groups(&self) -> impl Iterator<Item = WorkerGroup> {
        let mut end_worker = 0;
        (self.regions.iter().enumerate())
            .flat_map(|(index, region)| (0..region.group_count).map(move |it| (index, it)))
            .map(move |(region_index, group_index)| {
                let grid = self.regions[region_index].grid.clone();
                end_worker += grid.worker_count();
                WorkerGroup {
                    region_index,
                    group_index,
                    first_worker: end_worker - grid.worker_count(),
                    grid,
                }
            })
    }

    /// Returns the name of the region of `group`, with a suffix such as `-0` if it has several groups.
    pub fn format_group_name(&self, group: &WorkerGroup) -> String {
        let region = &self.regions[group.region_index];
        match region.group_count {
            1 => region.name.clone(),
            _ => format!("{}-{}", region.name, group.group_index),
        }
    }

    /// Returns the group of `worker`.
    ///
    /// # Panics
    ///
    /// Panics unless `worker` is less than [`Self::worker_count`].
    pub fn find_group(&self, worker: usize) -> WorkerGroup {
        (self.groups().find(|it| it.workers().contains(&worker)))
            .unwrap_or_else(|| panic!("worker {worker} is not in {self:?}"))
    }
}

impl WorkerGroup {
    /// Returns whether this is the base group.
    pub fn is_base(&self) -> bool {
        self.region_index == 0
    }

    /// Returns the indexes of the group's workers.
    pub fn workers(&self) -> Range<usize> {
        self.first_worker..self.first_worker + self.grid.worker_count()
    }

    /// Returns the other workers of the group that `worker` exchanges batches with.
    pub fn list_neighbors(&self, worker: usize) -> Vec<usize> {
        let positions = self.grid.neighbors(worker - self.first_worker).into_iter();
        positions.map(|it| self.first_worker + it).collect()
    }

    /// Returns [`Grid::line`] in the cluster's worker indexes.
    pub(crate) fn line(&self, worker: usize, hop: usize) -> impl Iterator<Item = usize> + use<> {
        let first_worker = self.first_worker;
        (self.grid.line(worker - first_worker, hop)).map(move |it| first_worker + it)
    }
}
