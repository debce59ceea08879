//! `gyre bench`: load generation and measurement.
//!
//! All times are offsets from the start of the run on this machine's monotonic clock.

mod balance;
mod bulk_readers;
mod closed_loop;
mod failures;
mod histogram;
mod open_loop;
mod readers;
mod recorder;
mod report;
mod sender;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use gyre_model::{JobSettings, Summary};
use gyre_workload::Workload;

use self::balance::MetricsSample;
use self::closed_loop::ClosedLoopArgs;
use self::open_loop::OpenLoopArgs;
pub(crate) use self::open_loop::send_stream_forever;
use self::report::BenchReport;
use self::sender::StreamSender;
use crate::connection::{ClusterClients, ConnectionArgs};
use crate::job_versions::fetch_job_versions;
use crate::output::{ignore_closed_pipe, print_diagnostic, print_report};
use crate::receipts::{FORMAT_VERSION, Receipts};
use crate::shard::Shard;
use crate::workload_args::{StreamArgs, WorkloadArgs, parse_count};

/// How long the end of a run waits for the job versions before it writes the receipts without them.
const JOB_VERSIONS_TIMEOUT: Duration = Duration::from_secs(10);

/// The arguments of `gyre bench`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre load --initial --generate 40M --finish
  gyre bench --edges 40M --duration 5m --receipts run.receipts
  gyre bench --edges 40M --scenario chain
  gyre bench --edges 2B --shard 3/16 --report 3.json --receipts 3.receipts
  gyre bench --merge *.json
  gyre bench --edges 40M --events-per-epoch 3000 --epochs 200   # closed loop")]
pub struct BenchArgs {
    /// Number of edges in the generated graph that the cluster was loaded with, such as 40M
    #[arg(long, value_name = "COUNT", default_value = "1M", value_parser = parse_count)]
    edges: u64,
    /// Send only this part of the load
    #[arg(long, value_name = "INDEX/COUNT", default_value_t = Shard::WHOLE)]
    shard: Shard,
    /// Send the binary batch format instead of JSON Lines
    #[arg(long)]
    binary: bool,
    /// Write the report to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the receipts for an offline `gyre verify` to this file
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// Send nothing; merge the reports of all shards of a run
    #[arg(long, value_name = "REPORT", num_args = 1.., conflicts_with = "receipts")]
    merge: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    open_loop: OpenLoopArgs,
    #[command(flatten)]
    closed_loop: ClosedLoopArgs,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    stream: StreamArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// What both modes run against.
struct Target {
    cluster: ClusterClients,
    settings: JobSettings,
    workload: Arc<Workload>,
    shard: Shard,
    /// The cluster's latest summary before the run.
    first_summary: Summary,
}

impl BenchArgs {
    pub(crate) async fn run(self) -> Result<()> {
        let report = if self.merge.is_empty() {
            self.run_load().await?
        } else {
            BenchReport::merge_files(&self.merge)?
        };
        if let Some(path) = &self.report {
            std::io::Write::write_all(&mut create_file(path)?, &serde_json::to_vec(&report)?)?;
        }
        print_report(self.json, &report, &report).or_else(ignore_closed_pipe)?;
        report.check_outcome()
    }

    async fn run_load(&self) -> Result<BenchReport> {
        let target = self.connect().await?;
        // An unwritable path must fail before the run, not after it.
        self.report.as_deref().map(create_file).transpose()?;
        let receipts_file = self.receipts.as_deref().map(create_file).transpose()?;
        let mut job_versions = match receipts_file {
            Some(_) => fetch_job_versions(&target.cluster.client).await?,
            None => Vec::new(),
        };
        let open_sender =
            |index| StreamSender::open(&target.cluster, &target.workload, index, self.binary);
        let senders = try_join_all(
            self.shard
                .select_items(target.workload.stream_count())
                .map(open_sender),
        )
        .await?;

        // One shard measures the whole cluster.
        let fetch_metrics = async || match self.shard.index {
            0 => Some(MetricsSample::fetch(&target.cluster.monitoring_client).await),
            _ => None,
        };
        let start_metrics = fetch_metrics().await;
        let (senders, recorder) = match self.closed_loop.events_per_epoch {
            Some(_) => self.closed_loop.run(&target, senders).await?,
            None => self.open_loop.run(&target, senders).await?,
        };
        let announced_event_counts = std::mem::take(&mut recorder.lock().announced_event_counts);
        let (mut report, summaries) = recorder.finish(&target);
        let samples = start_metrics.zip(fetch_metrics().await);
        report.balance = samples.and_then(|(start, end)| end.compute_balance(&start));
        if let Some(file) = receipts_file {
            let request = fetch_job_versions(&target.cluster.client);
            match tokio::time::timeout(JOB_VERSIONS_TIMEOUT, request).await {
                Ok(Ok(versions)) => job_versions = versions,
                _ => print_diagnostic(
                    "warning: cannot read /v1/deployments, so the receipts omit any change of the job during this run",
                ),
            }
            let receipts = Receipts {
                format_version: FORMAT_VERSION,
                workload: target.workload.config().clone(),
                settings: target.settings,
                job_versions,
                streams: senders.into_iter().map(|sender| sender.receipts).collect(),
                summaries,
                announced_event_counts,
            };
            receipts.write(file).context("cannot write --receipts")?;
        }
        Ok(report)
    }

    async fn connect(&self) -> Result<Target> {
        let mut cluster = self.connection.discover_cluster().await?;
        let settings = cluster.client.get_job_settings().await?;
        let first_summary = cluster.client.get_summary(gyre_client::EpochSelector::Latest).await.context(
            "the cluster has no complete epoch; load it with `gyre load --initial --generate EDGES --finish`",
        )?;
        let default_producer_count = (self.shard.count.next_multiple_of(cluster.base_worker_count))
            .next_multiple_of(cluster.partition_count());
        let mut config = self
            .stream
            .apply_to(self.workload.to_config(self.edges), default_producer_count);
        if let Some(event_count) = self.closed_loop.events_per_epoch {
            config.events_per_second =
                event_count.saturating_mul(closed_loop::EPOCHS_PER_STREAM_SECOND);
        }
        ensure!(
            config.producer_count >= self.shard.count,
            "--producers must be at least the shard count, {}",
            self.shard.count
        );
        let workload = Arc::new(Workload::new(config)?);
        let (edge_count, expected_count) = (
            first_summary.content.edge_count,
            workload.initial_edge_count(),
        );
        if edge_count < expected_count / 2 {
            print_diagnostic(format_args!(
                "warning: the cluster has {edge_count} edges, but this load is made for {expected_count}; see `gyre load --generate`"
            ));
        }
        cluster.client = cluster
            .client
            .with_timeouts(self.open_loop.failover_timeout, Duration::MAX);
        Ok(Target {
            cluster,
            settings,
            workload,
            shard: self.shard,
            first_summary,
        })
    }
}

fn create_file(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot write {}", path.display()))
}
