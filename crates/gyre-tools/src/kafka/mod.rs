//! `gyre kafka`: copies a Kafka topic into the input log, exactly once.
//!
//! Each Kafka partition has one Gyre producer, whose cursor has the next offset to read. The cursor
//! is saved atomically with the events, so the bridge has no state of its own.

mod assumptions;
mod batch;
mod bootstrap;
mod broker_poll;
mod compaction;
mod consumer;
mod copier;
mod cursor;
mod dead_letters;
mod describe;
mod events;
mod key_table;
mod lookup;
mod merge;
mod merge_state;
mod messages;
mod monitor;
mod partition;
mod partitioner;
mod progress;
mod properties;
mod scheduler;
pub(crate) mod sink;
mod topic;
mod unproven_keys;
mod unsealed_keys;
mod writers;

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use gyre_client::{Client, ClientError};
use gyre_model::api::ErrorCode;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use self::assumptions::Assumption;
use self::consumer::TopicConsumer;
use self::copier::{Copier, CopyOutcome};
use self::dead_letters::DeadLetterFile;
use self::monitor::TopicMonitor;
use self::partition::{Destination, retry_request};
use self::progress::Progress;
use crate::connection::{ClusterClients, ConnectionArgs};
use crate::output::print_report;
use crate::shard::Shard;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const HISTORY_POLL_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A broker may not know a new topic or partition yet. After this many such replies, the topic
/// counts as deleted.
const MAX_UNKNOWN_TOPIC_REPLIES: usize = 6;

/// The arguments of `gyre kafka`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre kafka --brokers kafka:9092 --topic events --dead-letter invalid.jsonl
  gyre kafka --brokers kafka:9093 --topic events --config client.properties --start latest
  gyre kafka --brokers kafka:9092 --topic events --shard 0/3
  gyre kafka --brokers kafka:9092 --topic backfill --until-end")]
pub struct KafkaArgs {
    /// Bootstrap brokers as HOST:PORT, separated by commas
    #[arg(long, value_name = "LIST")]
    brokers: String,
    /// Topic whose record values are JSON events
    #[arg(long)]
    topic: String,
    /// Identifies the saved offsets, together with the topic. Another name starts over
    #[arg(long, default_value = "kafka")]
    name: String,
    /// Where the first run starts: earliest, latest or an RFC 3339 time
    #[arg(long, value_name = "POSITION", default_value = "earliest")]
    start: StartPosition,
    /// Copy only the partitions whose number modulo COUNT is INDEX. Run one bridge for each INDEX
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    shard: Shard,
    /// Append invalid records to this file and continue [default: stop at the first one]
    #[arg(long, value_name = "FILE")]
    dead_letter: Option<PathBuf>,
    /// Continue if Kafka has deleted records that were not read, or compacts the topic
    #[arg(long)]
    skip_deleted: bool,
    /// Continue where Kafka cannot prove these facts, separated by commas [default: stop]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    assume: Vec<Assumption>,
    /// Do not order the records of a key across partitions
    #[arg(long)]
    ignore_keys: bool,
    /// Exit once every record that existed at the start is saved. It waits for open transactions
    #[arg(long)]
    until_end: bool,
    /// File of librdkafka properties, such as those for TLS and SASL, one KEY=VALUE per line
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// One librdkafka property. It overrides the file
    #[arg(short = 'X', long = "property", value_name = "KEY=VALUE")]
    properties: Vec<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// A position in every partition of a topic.
#[derive(Clone, Copy)]
enum StartPosition {
    Earliest,
    Latest,
    Time(jiff::Timestamp),
}

impl FromStr for StartPosition {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "earliest" => Self::Earliest,
            "latest" => Self::Latest,
            _ => Self::Time(
                text.parse()
                    .ok()
                    .context("expected earliest, latest or a time such as 2026-01-31T12:00:00Z")?,
            ),
        })
    }
}

impl KafkaArgs {
    pub(crate) async fn run(self) -> Result<()> {
        let progress = Arc::<Progress>::default();
        let mut terminate = signal(SignalKind::terminate())?;
        // Stopping at any point is as safe as a crash.
        let is_finished = tokio::select! {
            result = self.copy_topic(Arc::clone(&progress)) => {
                result.map(|()| true).map_err(explain_history_change)?
            }
            result = tokio::signal::ctrl_c() => result.map(|()| false)?,
            _ = terminate.recv() => false,
        };
        let totals = progress.get_totals();
        ensure!(
            is_finished || !self.until_end,
            "interrupted before the end of topic {} ({totals}); run the command again to continue",
            self.topic
        );
        Ok(print_report(self.json, &totals, totals)?)
    }

    /// Discovers the cluster, whose status a client's token reads only with a quorum.
    async fn wait_for_quorum(&self) -> Result<ClusterClients> {
        loop {
            match self.connection.discover_pinned_cluster().await {
                Err(error)
                    if error.downcast_ref().and_then(ClientError::code)
                        == Some(ErrorCode::Unavailable) =>
                {
                    messages::print_warning(format_args!("{error}; retrying"));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    async fn copy_topic(&self, progress: Arc<Progress>) -> Result<()> {
        let (config, topic) = (
            properties::build_client_config(self)?,
            &*self.topic.clone().leak(),
        );
        let consumer = TopicConsumer::new(&config, topic)?;
        let dead_letters = self.dead_letter.as_deref().map(DeadLetterFile::open);
        let dead_letters = dead_letters.transpose()?;
        let cluster = self.wait_for_quorum().await?;
        let settings = retry_request!(cluster.client.get_job_settings())?;
        let epoch_interval = settings.epochs.interval();
        let monitor = tokio::select! {
            monitor = TopicMonitor::connect(&config, topic) => monitor?,
            // Polling prints why a connection fails.
            Err(error) = consumer.receive_event() => return Err(error),
        };
        if monitor.topic_id().is_none() {
            self.require_assumption(
                Assumption::NoRecreation,
                format_args!(
                    "Kafka reports no id for topic {topic}, as before release 2.8, so the records of a recreated topic could be skipped"
                ),
            )?;
        }
        let destination = Arc::new(Destination {
            dead_letters,
            epoch_interval,
            cluster,
            producer_group: format!("{}:{topic}", self.name),
            topic,
            monitor,
            keys_need_all_brokers: !self.has_assumption(Assumption::NoHiddenPartitions),
            progress,
        });
        if !self.skip_deleted {
            compaction::check_cleanup_policy(&destination.monitor, topic).await?;
        }
        let reporter = Arc::clone(&destination);
        tokio::spawn(async move {
            let Destination {
                progress, monitor, ..
            } = &*reporter;
            progress.report_periodically(monitor).await
        });

        let monitor = &destination.monitor;
        let copy = async {
            tokio::select! {
                result = self.copy_partitions(consumer, &destination) => result,
                error = wait_for_history_change(&destination.cluster.client) => Err(error.into()),
            }
        };
        if self.skip_deleted {
            return copy.await;
        }
        tokio::select! {
            result = copy => result?,
            Err(error) = compaction::watch_cleanup_policy(monitor, topic) => return Err(error),
        }
        compaction::check_cleanup_policy(monitor, topic).await
    }

    async fn copy_partitions(
        &self,
        consumer: TopicConsumer,
        destination: &Arc<Destination>,
    ) -> Result<()> {
        let mut copied_partition_count = 0;
        loop {
            let observation = destination.monitor.confirm_topic(Instant::now()).await?;
            let partition_count = observation.partition_count();
            if self.until_end && partition_count == copied_partition_count {
                return Ok(());
            }
            let copier = Copier::open(self, consumer, Arc::clone(destination), partition_count);
            if let Some(copier) = copier.await?
                && copier.run().await? == CopyOutcome::Finished
            {
                copied_partition_count = partition_count;
            }
        }
    }
}

/// Waits until `client` reaches another history than the one that it is pinned to. An idle bridge sends
/// no other requests.
async fn wait_for_history_change(client: &Client) -> ClientError {
    // A probe that fails must not make other requests fail over.
    let client = client.with_first_node(0);
    loop {
        tokio::time::sleep(HISTORY_POLL_INTERVAL).await;
        if let Err(error @ ClientError::HistoryChanged { .. }) = client.get_log_epochs().await {
            return error;
        }
    }
}

/// Replaces the remedy in [`ClientError::HistoryChanged`], which is that of a reader.
fn explain_history_change(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(ClientError::HistoryChanged {
            expected_id,
            actual_id,
        }) => anyhow!(
            "the cluster was restored or replaced: its history id is {actual_id} instead of \
             {expected_id}, so it can lack saved records; run the command again to continue from its offsets"
        ),
        _ => error,
    }
}
