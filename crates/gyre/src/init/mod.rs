//! `gyre init`.

mod disk;
mod retention;
mod sizing;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gyre_dataflow::{Grid, Job};
use gyre_http::{AccessConfig, TokenScope, Tokens};
use gyre_job::Application;
use gyre_protocol::control::build_initial_view;
use gyre_protocol::{ClusterConfig, NodeDescriptor, NodeId, interleave_zones};
use gyre_tools::{print_diagnostic, print_outcome, read_text};

use self::retention::{ExpectedLoad, RetentionPlan};
use self::sizing::{choose_compute_node_count, find_cheaper_node_count};
use crate::backup::Backup;
use crate::bundle::{BootstrapConfig, Bundle};
use crate::certificate::Authorities;
use crate::files::write_text;
use crate::group_options::GroupOptions;
use crate::hosts::parse_hosts;
use crate::job_file::configure_job;
use crate::layout_plan::SizingOptions;
use crate::node::ServerFile;
use crate::options::{check_load_options, choose_workers_per_node};
use crate::partition_options::PartitionOptions;
use crate::process::get_program_name;

/// Create the configuration and credentials of a cluster of several machines
#[derive(clap::Args)]
#[command(after_help = "Example:
  printf '%s\\n' alpha beta gamma delta > hosts
  gyre init --hosts hosts --spares 1 --output bundle
  gyre node --bundle bundle --data-dir /var/lib/gyre     # on each host
  gyre activate                                          # once, as a client")]
pub struct InitCommand {
    /// A file with one HOST or HOST:PORT per line, optionally followed by zone=NAME. A node serves
    /// HTTP on PORT (default 7400) and accepts other nodes on PORT + 1000
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The directory to create
    #[arg(long, short, value_name = "DIR", default_value = "gyre-bundle")]
    output: PathBuf,
    /// Keep the last N hosts free of workers until another host fails
    #[arg(long, value_name = "N")]
    spares: Option<usize>,
    /// Run workers on only N hosts. If the others are at least half as many, and at least 4, they
    /// hold the input log and serve the clients [default: up to two thirds of 48 or more hosts
    /// with one or two workers each, and otherwise all]
    #[arg(long, value_name = "N", conflicts_with = "spares")]
    compute_nodes: Option<NonZero<usize>>,
    /// The workers on each host that runs any
    /// [default: one per core of this machine, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    workers_per_node: Option<u8>,
    /// The workers along each hop of a round, such as 8,7,7; the product is the number of workers
    /// [default: the fewest packets and hops]
    #[arg(long, value_name = "LENGTHS", value_delimiter = ',')]
    grid: Vec<usize>,
    #[command(flatten)]
    groups: GroupOptions,
    #[command(flatten)]
    partitions: PartitionOptions,
    #[command(flatten)]
    sizing: SizingOptions,
    /// The job file
    #[arg(long, value_name = "FILE")]
    job: Option<PathBuf>,
    /// Keep epoch 0 open for `gyre load --initial` until `gyre load --finish`
    #[arg(long)]
    await_load: bool,
    /// Do not use TLS. Anyone on the network can then read and change all data and steal the tokens
    // It saves the CPU time of encryption. Use it only to measure that cost on an isolated network;
    // see `journal/access-control.md`.
    #[arg(long)]
    insecure: bool,
}

impl InitCommand {
    /// Creates the bundle of an empty cluster, or of one that starts from `backup`.
    pub fn run(self, application: &Application, backup: Option<&Backup>) -> Result<()> {
        let bundle = Bundle(&self.output);
        ensure!(
            !bundle.bootstrap_config_path().exists(),
            "{} already holds a cluster's credentials; choose another --output",
            self.output.display()
        );
        let (addresses, zones) = parse_hosts(&read_text(&self.hosts)?)
            .with_context(|| format!("hosts file {}", self.hosts.display()))?;
        let node_count = addresses.len();
        check_load_options(application, self.await_load)?;
        let job = configure_job(application, self.job.as_deref())?;
        if backup.is_none() {
            gyre_http::check_new_job(&job).map_err(anyhow::Error::msg)?;
        }
        let job = backup.map_or(Ok(job), |backup| backup.configure_job(application))?;

        let workers_per_node = self.workers_per_node.map_or_else(
            || {
                choose_workers_per_node(
                    addresses
                        .iter()
                        .filter(|address| address.host == addresses[0].host)
                        .count(),
                )
            },
            usize::from,
        );
        let mut active_count = self.count_compute_nodes(node_count, workers_per_node)?;
        if !self.groups.groups.is_empty() && self.spares.is_none() && self.compute_nodes.is_none() {
            let copy_count = self.groups.get_copy_count(node_count)?;
            let layout = (self.groups).build_layout(
                &*job,
                active_count * workers_per_node / copy_count,
                workers_per_node,
            )?;
            active_count =
                node_count.min(layout.worker_count().div_ceil(workers_per_node) * copy_count);
        }
        let worker_count = active_count * workers_per_node;
        let indexes = interleave_zones((0..node_count).collect(), |&index| zones[index].as_ref());
        let initial_members = (0..node_count).map(|index| NodeDescriptor {
            zone: zones[index].clone(),
            ..addresses[index]
                .describe_initial_member(index, indexes[active_count..].contains(&index))
        });
        let tokens = Tokens::generate();
        let mut bootstrap_config = BootstrapConfig {
            job_file: job.settings().to_toml(),
            cluster: ClusterConfig::generate(
                initial_members.collect(),
                worker_count,
                job.identity(),
            ),
            server: ServerFile {
                owner: None,
                access: AccessConfig::with_tokens(&tokens),
                awaits_load: self.await_load,
                is_insecure: self.insecure,
                pending_import: None,
                imported_job_versions: Vec::new(),
                job_build: None,
            },
        };
        if let Some(backup) = backup {
            backup.configure_cluster(application, &mut bootstrap_config)?;
        }

        if !self.grid.is_empty() {
            let product = self
                .grid
                .iter()
                .try_fold(1_usize, |product, &length| product.checked_mul(length));
            ensure!(
                product == Some(worker_count),
                "the product of --grid {:?} must be the worker count, {worker_count}",
                self.grid
            );
            bootstrap_config.cluster.grid = Grid::new(&self.grid);
        }

        let (cluster, spare_count) = (&mut bootstrap_config.cluster, self.spares.unwrap_or(0));
        let is_overridden =
            !self.groups.groups.is_empty() || !self.grid.is_empty() || self.compute_nodes.is_some();
        let planner = (self.sizing).create_planner(cluster, &*job, spare_count, self.groups.copies);
        let plan_description = match is_overridden {
            true => None,
            false => planner.plan_expected_load(cluster)?,
        };
        if plan_description.is_none() {
            self.groups.configure_cluster(cluster, &*job)?;
            if self.groups.groups.is_empty()
                && let Some(better_count) = find_cheaper_node_count(active_count)
            {
                print_diagnostic(format_args!(
                    "warning: {worker_count} workers form a grid with many neighbors per worker; --compute-nodes {better_count} would send far fewer packets"
                ));
            }
        }
        (self.partitions).configure_cluster(cluster, planner.estimate_event_rate())?;
        let event_bytes = disk::estimate_event_bytes(application.event_format());
        let disk_gigabytes = self.sizing.host_disk.map(NonZero::get);
        let max_age = job.settings().retention.max_age;
        let (edge_count, events_per_second) = planner.estimate_load(disk_gigabytes.is_some());
        // Without snapshots, no retention frees input.
        let rule = job
            .get_snapshot_rule()
            .filter(|rule| rule.window_epochs < u64::MAX);
        let mut disk_description = String::new();
        if let Some(rule) = rule.filter(|_| events_per_second > 0) {
            let interval_millis = job.settings().epochs.interval_ms;
            let load = ExpectedLoad {
                edge_count,
                events_per_second,
                event_bytes,
                window: Duration::from_millis(rule.window_epochs.saturating_mul(interval_millis)),
            };
            disk_description =
                RetentionPlan::new(cluster, load).check_max_age(max_age, disk_gigabytes)?;
            disk_description += if disk_description.is_empty() {
                ""
            } else {
                "\n"
            };
        }
        if max_age.is_none() || disk_description.is_empty() {
            disk_description += &disk::describe_disk_lifetime(cluster, event_bytes, disk_gigabytes);
        }
        let (worker_count, active_count) =
            (cluster.worker_count(), node_count - cluster.count_spares());
        let layout = describe_layout(cluster);
        if !self.insecure {
            bundle
                .write_certificates(&Authorities::generate()?, (0..).map(NodeId).zip(&addresses))?;
        }
        for (scope, token) in &tokens.0 {
            write_text(&bundle.token_path(*scope), &format!("{token}\n"))?;
        }
        let scheme = if self.insecure { "http" } else { "https" };
        let urls: Vec<_> = (list_client_nodes(&bootstrap_config.cluster).into_iter())
            .map(|node| format!("{scheme}://{}", addresses[node.0 as usize]))
            .collect();
        write_text(&bundle.urls_path(), &(urls.join(",") + "\n"))?;
        // This file marks the bundle as whole, so it is written last.
        bundle.write_bootstrap_config(&bootstrap_config)?;

        let cluster_id = bootstrap_config.cluster.cluster_id.to_string();
        if let Err(error) = gyre_tools::issue_activation_permit(&cluster_id) {
            print_diagnostic(format_args!(
                "The cluster needs `gyre activate` before a load: {error:#}"
            ));
        }

        let output = self.output.display();
        let other_count = node_count - active_count;
        let roles = match bootstrap_config.cluster.has_dedicated_roles() {
            true => format!("compute nodes {active_count}, storage nodes {other_count}"),
            false => format!("nodes {node_count}, spares {other_count}"),
        };
        print_outcome(format_args!(
            "Created {output}: {roles}, workers {worker_count}{layout}. It holds secrets.\n"
        ))?;
        if let Some(description) = plan_description {
            print_outcome(format_args!("{description}\n"))?;
        }
        print_outcome(disk_description)?;
        print_outcome(format_args!(
            "Copy it to each host, and run there:\n  {} node --bundle {output} --data-dir DIR\n",
            get_program_name()
        ))?;
        print_outcome("Set up a client with:")?;
        print_outcome(format_args!(
            "  export GYRE_URL=$(cat {})",
            bundle.urls_path().display()
        ))?;
        print_outcome(format_args!(
            "  export GYRE_TOKEN=$(cat {})",
            bundle.token_path(TokenScope::Admin).display()
        ))?;
        if !self.insecure {
            print_outcome(format_args!(
                "  export GYRE_CA={}",
                std::path::absolute(bundle.certificate_path())?.display()
            ))?;
        }
        let program = get_program_name();
        match self.await_load {
            true => print_outcome(format_args!(
                "\nThe cluster then waits for:\n  {program} load --initial FILE --finish"
            ))?,
            false => print_outcome(format_args!(
                "\nThe cluster then waits for:\n  {program} activate"
            ))?,
        }
        if node_count == 1 {
            print_outcome(format_args!(
                "\nA cluster of one host refuses joins. If it will grow, start it with:\n  {program} activate --allow-joins"
            ))?;
        }
        Ok(())
    }

    fn count_compute_nodes(&self, node_count: usize, workers_per_node: usize) -> Result<usize> {
        if let Some(spare_count) = self.spares {
            ensure!(
                spare_count < node_count,
                "--spares must be less than the {node_count} hosts, got {spare_count}"
            );
            return Ok(node_count - spare_count);
        }
        let default_count = || choose_compute_node_count(node_count, workers_per_node);
        let count = self.compute_nodes.map_or_else(default_count, NonZero::get);
        ensure!(
            count <= node_count,
            "--compute-nodes must be at most the {node_count} hosts, got {count}"
        );
        Ok(count)
    }
}

/// Returns the initial members that clients should use. With dedicated roles those are the ones that hold
/// the input log, since any other may be given workers.
fn list_client_nodes(cluster: &ClusterConfig) -> Vec<NodeId> {
    let view = build_initial_view(cluster);
    let is_listed = |&node: &NodeId| {
        !cluster.has_dedicated_roles() || view.hosted_partitions(node).next().is_some()
    };
    view.nodes.keys().copied().filter(is_listed).collect()
}

/// Returns the options that give the groups and copies of `cluster`, unless it has one of each.
fn describe_layout(cluster: &ClusterConfig) -> String {
    if cluster.regions.is_empty() && cluster.copy_count == 1 {
        return String::new();
    }
    let lengths = Vec::from_iter(cluster.grid.dimensions().iter().map(usize::to_string));
    let regions: String = (cluster.regions.iter())
        .map(|it| {
            format!(
                " --group {}={}x{}",
                it.name,
                it.group_count,
                it.grid.worker_count()
            )
        })
        .collect();
    format!(
        " (--group base={}{regions} --copies {})",
        lengths.join("x"),
        cluster.copy_count
    )
}
