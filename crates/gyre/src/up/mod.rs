//! `gyre up`.

mod activation;
mod directory;
mod processes;
mod upgrade;

use std::cell::Cell;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::FutureExt;
use futures::future::join_all;
use gyre_client::{Client, ClientConfig, EpochSelector};
use gyre_job::Application;
use gyre_model::EventFormat;
use gyre_model::api::Redundancy;
use gyre_node::DataDirectory;

pub use self::activation::{find_cluster_directory, has_outdated_node};
use self::directory::{ClusterDirectory, Layout};
use self::processes::{Exit, NodeProcesses, wait_for_listener};
use self::upgrade::Upgrade;
use crate::address::{DEFAULT_PORT, bind_listener};
use crate::job_build::{JobBuild, check_same_events};
use crate::job_file::configure_job;
use crate::logging::{LogFormat, start_logging};
use crate::node::is_in_use;
use crate::options::{RuntimeOptions, check_load_options, choose_workers_per_node};
use crate::process::{get_program_name, listen_for_stop_signal};

const DEFAULT_NODE_COUNT: usize = 3;
const REDUNDANCY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REDUNDANCY_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DEMO_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Prints a line. Unlike `println!` it ignores a closed pipe, which must not stop the cluster.
macro_rules! report {
    ($($argument:tt)*) => { _ = gyre_tools::print_line(format_args!($($argument)*)) };
}

/// Start or restart a cluster of node processes on this machine
#[derive(clap::Args)]
#[command(mut_arg("upgrade", |it| it.help("Deploy this binary's job, and take over the nodes of a running `up` one at a time")), after_help = "Examples:
  gyre up --demo                                   A synthetic graph under live load
  gyre up --edges follows.csv --seeds seeds.txt    Your own graph
  gyre up --nodes 5 --data-dir five --port 9000

The cluster runs until Ctrl-C or SIGTERM. The same command restarts it.")]
pub struct UpCommand {
    /// The number of node processes [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: Option<u16>,
    /// The worker threads of each node [default: up to one per core and 8 in all, at least 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    workers_per_node: Option<u8>,
    /// Node i keeps its data in DIR/node-i
    #[arg(long, value_name = "DIR", default_value = "gyre-data")]
    data_dir: PathBuf,
    /// Node i serves HTTP on PORT + i and accepts other nodes on PORT + 1000 + i [default: 7400]
    #[arg(long)]
    port: Option<u16>,
    /// An edge list of epoch 0: text, Parquet or a directory; may be repeated. A restart ignores it
    #[arg(long, value_name = "FILE")]
    edges: Vec<PathBuf>,
    /// The seeds of epoch 0, one id per row. A restart ignores it
    #[arg(long, value_name = "FILE")]
    seeds: Option<PathBuf>,
    /// Load a synthetic graph and keep sending synthetic events
    #[arg(long, conflicts_with_all = ["edges", "seeds"])]
    demo: bool,
    /// Keep epoch 0 open for `gyre load --initial` until `gyre load --finish`
    #[arg(long, conflicts_with = "demo")]
    await_load: bool,
    /// Create the cluster from the backup in this directory or s3://BUCKET/PREFIX. A restart may repeat it
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["edges", "seeds", "demo", "await_load", "job"])]
    restore: Option<String>,
    /// With --upgrade, do not ask before earlier epochs come to depend on the former binary
    #[arg(long, requires = "upgrade")]
    yes: bool,
    /// With --upgrade, declare that the new job needs no event that the snapshot has dropped, and
    /// neither the epochs nor the order of those that it has kept. It then need not replay the retained log.
    #[arg(long, requires = "upgrade")]
    accept_snapshot: bool,
    #[command(flatten)]
    groups: crate::group_options::GroupOptions,
    #[command(flatten)]
    partitions: crate::partition_options::PartitionOptions,
    #[command(flatten)]
    sizing: crate::layout_plan::SizingOptions,
    #[command(flatten)]
    runtime: RuntimeOptions,
    #[command(flatten)]
    edge_list: gyre_tools::EdgeListArgs,
}

impl UpCommand {
    pub async fn run(self, application: &Application) -> Result<()> {
        start_logging(LogFormat::Text, tracing::Level::WARN)?;
        let stop_signal = listen_for_stop_signal()?;
        let loads_graph =
            self.demo || self.await_load || !self.edges.is_empty() || self.seeds.is_some();
        check_load_options(application, loads_graph)?;
        let job = configure_job(application, self.runtime.job.as_deref())?;
        let directory = ClusterDirectory::lock(&self.data_dir, self.runtime.upgrade)?;
        let stored_layout = directory.recover_layout().await?;
        let layout = self.choose_layout(stored_layout)?;
        let is_new = stored_layout.is_none() && self.restore.is_none();
        if is_new {
            gyre_http::check_new_job(&job).map_err(anyhow::Error::msg)?;
            directory.create_cluster(
                layout,
                &self.groups,
                self.partitions,
                self.sizing,
                &job,
                None,
            )?;
        }

        let mut processes = NodeProcesses::default();
        let result = tokio::select! {
            biased;
            () = stop_signal => Ok(()),
            result = self.run_cluster(application, &directory, layout, is_new, &mut processes) => result,
        };
        processes.stop().await;
        result
    }

    fn choose_layout(&self, stored_layout: Option<Layout>) -> Result<Layout> {
        let node_count = self.nodes.map(usize::from);
        let workers_per_node = self.workers_per_node.map(usize::from);
        let port = self.port.map(usize::from);
        let Some(layout) = stored_layout else {
            let node_count = node_count.unwrap_or(DEFAULT_NODE_COUNT);
            return Ok(Layout {
                node_count,
                workers_per_node: workers_per_node
                    .unwrap_or_else(|| choose_workers_per_node(node_count)),
                port: port.unwrap_or(DEFAULT_PORT.into()),
                awaits_load: self.await_load,
            });
        };
        for (option, given, stored) in [
            ("--nodes", node_count, layout.node_count),
            (
                "--workers-per-node",
                workers_per_node,
                layout.workers_per_node,
            ),
            ("--port", port, layout.port),
        ] {
            ensure!(
                given.is_none_or(|given| given == stored),
                self.explain_fixed_option(&format!("with {option} {stored}"))
            );
        }
        Ok(layout)
    }

    fn explain_fixed_option(&self, difference: &str) -> String {
        format!(
            "the cluster in {} was created {difference}; omit the option, or choose another --data-dir. \
             `gyre deploy` changes the workers of a running cluster",
            self.data_dir.display()
        )
    }

    /// Starts the nodes and reports their exits. It returns only with an error.
    async fn run_cluster(
        &self,
        application: &Application,
        directory: &ClusterDirectory,
        layout: Layout,
        is_new: bool,
        processes: &mut NodeProcesses,
    ) -> Result<()> {
        if let Some(location) = &self.restore {
            directory
                .restore_cluster(
                    application,
                    layout,
                    &self.groups,
                    self.partitions,
                    self.sizing,
                    location,
                )
                .await?;
        }
        let indexes = directory.list_node_indexes(layout.node_count)?;
        let urls: Vec<_> = indexes
            .iter()
            .map(|&index| Ok(format!("http://{}", layout.get_address(index)?)))
            .collect::<Result<_>>()?;
        let verb = if is_new { "Starting" } else { "Restarting" };
        let cluster = directory.read_cluster_config(&indexes)?;
        if self.runtime.upgrade {
            // No running node is stopped for a binary that could not replace it.
            check_same_events(application, &cluster)?;
        }
        if let Some(difference) = (self.groups.describe_difference(&cluster))
            .or(self.partitions.describe_difference(&cluster))
        {
            bail!(self.explain_fixed_option(&difference));
        }
        let view = DataDirectory::read_view(&directory.get_node_path(indexes[0]));
        let (worker_count, copy_count) = match &view.unwrap_or_default().deployments.current {
            Some(it) => (it.layout.worker_count(), it.copy_count),
            None => (cluster.worker_count(), cluster.copy_count),
        };
        let copies = match copy_count {
            1 => String::new(),
            copy_count => format!(", copies {copy_count}"),
        };
        report!(
            "{verb} the cluster in {}: nodes {}, workers {worker_count}{copies}",
            self.data_dir.display(),
            indexes.len()
        );
        if !is_new && (!self.edges.is_empty() || self.seeds.is_some()) {
            report!(
                "A restart ignores --edges and --seeds. `gyre load` adds a file to the cluster."
            );
        }
        let (mut running_indexes, mut stopped_nodes) = (Vec::new(), Vec::new());
        for index in indexes {
            let path = directory.get_node_path(index);
            if is_in_use(&path).await {
                running_indexes.push(index);
                if !self.runtime.upgrade {
                    report!("{} is already running and is left alone.", path.display());
                }
            } else {
                // Requests must not reach another cluster that occupies this port.
                let address = layout.get_address(index)?.to_string();
                bind_listener(&address, None).await?;
                // A first run that fails here is repeated from its start, with any options.
                if is_new {
                    bind_listener(&layout.get_address(index)?.peer_address(), None).await?;
                }
                stopped_nodes.push((path, address));
            }
        }
        let mut listeners = Vec::new();
        for (path, address) in stopped_nodes {
            let exit = processes.spawn(&path, &self.runtime, &urls)?;
            listeners.push(wait_for_listener(address, exit));
        }
        // A majority answers before the other nodes listen, and the printed URL can be theirs.
        let listeners = join_all(listeners).shared();

        let client = Client::new(ClientConfig {
            waits_for_startup: true,
            retry_timeout: Duration::MAX,
            ..ClientConfig::new(&urls)
        })?;
        tokio::spawn(activation::activate_cluster(
            client.clone(),
            self.data_dir.clone(),
        ));
        let build = (self.runtime.upgrade).then(|| JobBuild::identify(application));
        let upgrade = build.transpose()?.map(|build| Upgrade {
            client: &client,
            directory,
            layout,
            options: &self.runtime,
            build,
            is_confirmed: self.yes,
            is_snapshot_sufficient: self.accept_snapshot,
        });
        if let Some(upgrade) = upgrade.as_ref().filter(|_| !running_indexes.is_empty()) {
            upgrade
                .upgrade_running_cluster(&running_indexes, processes)
                .await?;
        }
        let is_awaiting_load = Cell::new(false);
        let mut startup = pin!(async {
            if is_new {
                // A restart discards an unmarked cluster, which other loaders may already use.
                if !self.await_load || !self.edges.is_empty() || self.seeds.is_some() {
                    self.load_initial_epoch(&urls).await?;
                }
                directory.mark_loaded(layout)?;
                // The cluster also works without full redundancy, so a timeout is not an error.
                _ = tokio::time::timeout(REDUNDANCY_TIMEOUT, wait_for_redundancy(&client)).await;
            }
            ensure!(
                !self.demo || gyre_tools::is_demo_cluster(&client).await?,
                "the cluster in {} was created without --demo, whose synthetic events would change its graph; omit the option, or choose another --data-dir",
                self.data_dir.display()
            );
            if !layout.awaits_load {
                client.seal_epoch(0).await?;
            } else if client.get_status().await?.open_epoch == 0 {
                listeners.clone().await;
                is_awaiting_load.set(true);
                report!(
                    "Awaiting the initial load at {}: run `gyre load --initial`, then `gyre load --finish`",
                    urls[0]
                );
            }
            if let Some(upgrade) = upgrade.as_ref().filter(|_| running_indexes.is_empty()) {
                upgrade.upgrade_restarted_cluster().await?;
            }
            let description = describe_latest_epoch(&client, application).await?;
            // Every partition answers this, and only if its log is whole.
            client.get_log_epochs().await?;
            listeners.await;
            anyhow::Ok(description)
        });
        let mut input_loss = pin!(wait_for_input_loss(&client));
        let mut failed_paths = Vec::new();
        let latest_epoch = loop {
            tokio::select! {
                result = &mut input_loss => {
                    result?;
                    bail!(
                        "the input log in {} does not fit the cluster's summaries, so no epoch can complete; \
                         this happens if the directories of running nodes are copied. Stop the original \
                         cluster and copy it again, or use `gyre backup` and `gyre up --restore`",
                        self.data_dir.display()
                    );
                }
                latest_epoch = &mut startup => break latest_epoch?,
                exit = processes.wait_for_exit() => {
                    let exit = exit?;
                    // Without a quorum, the other nodes neither start nor learn that they must exit.
                    let mut is_quorum_lost = false;
                    if !is_awaiting_load.get() && exit.status.code().is_some_and(|code| code != 0) {
                        failed_paths.push(self.data_dir.join(&exit.name));
                        is_quorum_lost = directory.is_quorum_lost(layout, &failed_paths).await?;
                    }
                    if is_new && !layout.awaits_load || processes.count_running() == 0 || is_quorum_lost {
                        bail!("the cluster did not start: {} ended with {}", exit.name, exit.status);
                    }
                    self.report_exit(&exit);
                }
            }
        };
        report!("Ready at {latest_epoch}: {}", urls[0]);
        let program = get_program_name();
        report!("Try `{program} status` or `{program} watch`. Ctrl-C stops the cluster.");

        let mut demo = pin!(run_demo(&client, &urls).fuse());
        loop {
            tokio::select! {
                exit = processes.wait_for_exit() => self.report_exit(&exit?),
                Err(error) = &mut demo, if self.demo => report!("The demo load stopped: {error:#}"),
            }
        }
    }

    async fn load_initial_epoch(&self, urls: &[String]) -> Result<()> {
        if self.demo {
            gyre_tools::load_demo_graph(urls).await
        } else {
            let (edges, seeds) = (&self.edges, self.seeds.as_deref());
            gyre_tools::load_initial(urls, edges, seeds, self.edge_list.clone()).await
        }
    }

    fn report_exit(&self, Exit { name, status }: &Exit) {
        let path = self.data_dir.join(name);
        report!(
            "{name} ended with {status}. Restart it with: {} node --data-dir {}",
            get_program_name(),
            path.display()
        );
    }
}

async fn wait_for_input_loss(client: &Client) -> Result<()> {
    while !(client.get_status().await?.blocked_on.iter()).any(|it| it.reason == "input_lost") {
        tokio::time::sleep(STATUS_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Waits until every replica takes part. Before that, one failed node can stall a Raft group.
async fn wait_for_redundancy(client: &Client) -> Result<()> {
    while !matches!(
        client.get_status().await?.redundancy,
        Redundancy::Full | Redundancy::Insufficient
    ) {
        tokio::time::sleep(REDUNDANCY_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Waits until an epoch is complete, and describes the latest.
async fn describe_latest_epoch(client: &Client, application: &Application) -> Result<String> {
    let epoch = client
        .wait_for_job_summary(EpochSelector::Latest)
        .await?
        .epoch;
    if let EventFormat::Json(_) = application.event_format() {
        return Ok(format!("epoch {epoch}"));
    }
    let edge_count = client.get_summary(epoch.into()).await?.content.edge_count;
    Ok(format!("epoch {epoch}, with {edge_count} edges"))
}

/// Sends the demo load and prints the latest epoch periodically.
async fn run_demo(client: &Client, urls: &[String]) -> Result<()> {
    let report_epochs = async {
        loop {
            tokio::time::sleep(DEMO_REPORT_INTERVAL).await;
            let summary = client.get_summary(EpochSelector::Latest).await?;
            let content = &summary.content;
            report!(
                "Epoch {} is complete: {} events, {} edges, {} accounts, {} communities",
                summary.epoch,
                content.event_count,
                content.edge_count,
                content.account_count,
                content.community_count
            );
        }
    };
    tokio::select! {
        result = gyre_tools::run_demo_load(urls) => result,
        result = report_epochs => result,
    }
}
