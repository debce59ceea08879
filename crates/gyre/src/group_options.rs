//! The options of `up`, `init` and `deploy` that override the worker groups.

use std::num::NonZero;
use std::str::FromStr;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use gyre_dataflow::{Grid, Job, WorkerLayout};
use gyre_protocol::ClusterConfig;

/// One `--group NAME=SHAPE`.
#[derive(Clone, Debug)]
pub struct GroupShape {
    name: String,
    lengths: Vec<usize>,
}

impl FromStr for GroupShape {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, shape) =
            (text.split_once('=')).context("expected NAME=SHAPE, such as rank=2x8")?;
        let parse_length = |length: &str| length.trim().parse().map(NonZero::<usize>::get);
        let lengths: Vec<usize> = (shape.split(['x', 'X', '×']).map(parse_length))
            .collect::<Result<_, _>>()
            .with_context(|| {
                format!("SHAPE must be positive numbers joined by x, got {shape:?}")
            })?;
        let product = lengths
            .iter()
            .fold(1, |product, it| it.saturating_mul(product));
        ensure!(
            product <= WorkerLayout::MAX_WORKER_COUNT,
            "{shape} exceeds {} workers",
            WorkerLayout::MAX_WORKER_COUNT
        );
        Ok(Self {
            name: name.trim().to_owned(),
            lengths,
        })
    }
}

/// Overrides of the layout.
#[derive(Clone, Default, clap::Args)]
pub struct GroupOptions {
    /// Give a region of the job its own workers, as GROUPSxWIDTH (rank=2x8), or set the grid of the
    /// base group (base=4x4x4) [default: chosen from the hosts]
    #[arg(long = "group", value_name = "NAME=SHAPE")]
    pub groups: Vec<GroupShape>,
    /// The running copies of each worker. A second one hides a slow or failed machine, at twice
    /// the memory and processor time [default: chosen from the hosts]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=2))]
    pub copies: Option<u8>,
}

impl GroupOptions {
    /// Returns the number of copies of each worker on `node_count` nodes.
    pub fn get_copy_count(&self, node_count: usize) -> Result<usize> {
        let copy_count = self.copies.map_or(1, usize::from);
        ensure!(
            copy_count <= node_count,
            "--copies {copy_count} needs as many nodes with workers, got {node_count}"
        );
        Ok(copy_count)
    }

    /// Applies the overrides to a new `cluster`, whose workers so far stand for all copies.
    pub fn configure_cluster(&self, cluster: &mut ClusterConfig, job: &dyn Job) -> Result<()> {
        let node_count = cluster.initial_members.len() - cluster.count_spares();
        cluster.copy_count = self.get_copy_count(node_count)?;
        if !self.groups.is_empty() || cluster.copy_count > 1 {
            cluster.set_worker_layout(&self.build_layout(
                job,
                cluster.worker_count() / cluster.copy_count,
                cluster.worker_count() / node_count,
            )?);
        }
        Ok(())
    }

    /// Returns the layout of `job` that `--group` describes. Unless it sets the base group, that gets
    /// what the others leave of `worker_count`.
    pub fn build_layout(
        &self,
        job: &dyn Job,
        worker_count: usize,
        workers_per_node: usize,
    ) -> Result<WorkerLayout> {
        let layout =
            self.change_layout(Grid::new(&[1]).into(), Some(worker_count), workers_per_node)?;
        layout
            .check_regions(job)
            .map_err(|error| anyhow!("--group {error}"))?;
        Ok(layout)
    }

    /// Returns `layout` with the groups that `--group` describes. Unless it sets the base group, that
    /// gets what the others leave of `worker_count`, if there is one.
    pub fn change_layout(
        &self,
        layout: WorkerLayout,
        worker_count: Option<usize>,
        workers_per_node: usize,
    ) -> Result<WorkerLayout> {
        let (base, regions) = (layout.regions()[0].clone(), layout.regions()[1..].iter());
        let kept_regions =
            regions.filter(|region| self.groups.iter().all(|it| it.name != region.name));
        let (mut base_grid, mut layout) = (
            None,
            WorkerLayout::new(base.grid.clone(), kept_regions.cloned()),
        );
        for (index, GroupShape { name, lengths }) in self.groups.iter().enumerate() {
            let is_repeated = self.groups[..index].iter().any(|it| it.name == *name);
            ensure!(!is_repeated, "--group {name} is given twice");
            match lengths[..] {
                _ if name == WorkerLayout::BASE_NAME => base_grid = Some(Grid::new(lengths)),
                [width] => layout = layout.with_region(name, 1, width),
                [group_count, width] => layout = layout.with_region(name, group_count, width),
                _ => bail!("--group {name}: SHAPE must be GROUPSxWIDTH, such as 2x8"),
            }
        }
        let other_count = layout.worker_count() - layout.base_worker_count();
        if let (None, Some(worker_count)) = (&base_grid, worker_count) {
            ensure!(
                other_count < worker_count,
                "--group takes {other_count} of the {worker_count} workers, and leaves none for the base group"
            );
            base_grid = Some(Grid::for_workers(
                worker_count - other_count,
                workers_per_node,
            ));
        }
        Ok(WorkerLayout::new(
            base_grid.unwrap_or(base.grid),
            layout.regions()[1..].to_vec(),
        ))
    }

    /// Returns how `cluster` was created, if one of the given options differs from that.
    pub fn describe_difference(&self, cluster: &ClusterConfig) -> Option<String> {
        if (self.copies).is_some_and(|given| usize::from(given) != cluster.copy_count) {
            return Some(format!("with --copies {}", cluster.copy_count));
        }
        self.groups.iter().find_map(|GroupShape { name, lengths }| {
            let (stored, is_equal) = if name == WorkerLayout::BASE_NAME {
                (
                    cluster.grid.dimensions().to_vec(),
                    cluster.grid == Grid::new(lengths),
                )
            } else if let Some(region) = cluster.regions.iter().find(|it| it.name == *name) {
                let stored = vec![region.group_count, region.grid.worker_count()];
                let is_equal = stored == *lengths || stored == [&[1], &lengths[..]].concat();
                (stored, is_equal)
            } else {
                return Some(format!("without --group {name}"));
            };
            let shape = Vec::from_iter(stored.iter().map(usize::to_string)).join("x");
            (!is_equal).then(|| format!("with --group {name}={shape}"))
        })
    }
}
