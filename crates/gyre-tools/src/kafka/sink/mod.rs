//! `gyre kafka-sink`: writes the change feed to one Kafka partition, exactly once.
//!
//! A transaction holds whole epochs, and each epoch ends with a marker. The last committed marker is
//! the position, so the sink has no state of its own.

mod backlog;
mod position;
mod writer;

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use gyre_client::{Client, ClientError};
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, JobSummary};
use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;
use tokio::signal::unix::{SignalKind, signal};

use self::backlog::Backlog;
use self::position::{EpochMarker, SinkPosition};
use self::writer::TransactionWriter;
use super::messages::{print_message, print_warning};
use super::{RETRY_DELAY, properties};
use crate::changes::SelectionArgs;
use crate::connection::ConnectionArgs;

/// A sink that is behind adds epochs to one transaction for this long, because a commit is slow.
const MAX_BATCHING_TIME: Duration = Duration::from_millis(200);

/// The consecutive attempts without a commit after which the sink exits.
const MAX_ATTEMPT_COUNT: usize = 10;

/// The properties that correctness depends on.
const FIXED_KEYS: [&str; 3] = ["transactional.id", "enable.idempotence", "isolation.level"];

/// The arguments of `gyre kafka-sink`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre kafka-sink --brokers kafka:9092 --topic changes
  gyre kafka-sink --brokers kafka:9092 --topic ranks --results rank --min-rank-change 1000
  gyre kafka-sink --brokers kafka:9093 --topic changes --config client.properties --from-epoch 0")]
pub struct KafkaSinkArgs {
    /// Bootstrap brokers as HOST:PORT, separated by commas
    #[arg(long, value_name = "LIST")]
    brokers: String,
    #[command(flatten)]
    destination: SinkDestination,
    #[command(flatten)]
    selection: SelectionArgs,
    /// The first epoch of the first run [default: the latest complete one]
    #[arg(long, value_name = "EPOCH")]
    from_epoch: Option<Epoch>,
    /// The epoch to continue with if Kafka has deleted all of the sink's records
    #[arg(long, value_name = "EPOCH")]
    resume_epoch: Option<Epoch>,
    /// The offset that the sink reported when it asked for --resume-epoch. It makes that apply once
    #[arg(long, value_name = "OFFSET", requires = "resume_epoch")]
    resume_offset: Option<i64>,
    /// File of librdkafka properties, such as those for TLS and SASL, one KEY=VALUE per line
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// One librdkafka property. It overrides the file
    #[arg(short = 'X', long = "property", value_name = "KEY=VALUE")]
    properties: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Clone, clap::Args)]
struct SinkDestination {
    /// Topic to write to. It must exist
    #[arg(long)]
    topic: String,
    /// Its partition, which nothing else may write to
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(i32).range(0..))]
    partition: i32,
}

impl std::fmt::Display for SinkDestination {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "partition {} of topic {}",
            self.partition, self.topic
        )
    }
}

impl KafkaSinkArgs {
    pub(crate) async fn run(self) -> Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        // Stopping at any point is as safe as a crash.
        tokio::select! {
            result = self.copy_changes() => result,
            result = tokio::signal::ctrl_c() => Ok(result?),
            _ = terminate.recv() => Ok(()),
        }
    }

    async fn copy_changes(&self) -> Result<()> {
        let mut config = properties::create_base_config(&self.brokers);
        let check_key = |key: &str| {
            ensure!(
                !FIXED_KEYS.contains(&key),
                "{key} cannot be set; the sink depends on its value"
            );
            Ok(())
        };
        let path = self.config.as_deref();
        properties::add_user_properties(&mut config, path, &self.properties, check_key)?;
        let client = self.connection.discover_cluster().await?.client;
        let first_epoch = match self.from_epoch {
            Some(epoch) => epoch,
            None => client.find_first_epoch(true).await?,
        };
        let backlog = Backlog::default();
        let session = Session {
            args: self,
            client: &client,
            backlog: &backlog,
            first_epoch,
            last_marker: None,
            next_epoch: None,
        };
        tokio::select! {
            result = self.write_with_retries(&config, session) => result,
            never = backlog.watch_commits(&client, self.selection.to_selection()) => match never {},
        }
    }

    async fn write_with_retries(
        &self,
        config: &ClientConfig,
        mut session: Session<'_>,
    ) -> Result<()> {
        // A second writer would fence a sink that has replaced this one, so only an expiry opens one.
        let (mut writer, mut attempt_count) = (None::<TransactionWriter>, 0);
        loop {
            attempt_count += 1;
            let attempt = async {
                if writer.as_ref().is_some_and(TransactionWriter::has_expired) {
                    session.check_no_successor(config).await?;
                    (writer, session.next_epoch) = (None, None);
                }
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => {
                        let result = TransactionWriter::open(config, &self.destination).await;
                        writer.insert(result.map_err(properties::describe_config_error)?)
                    }
                };
                (session.write_epochs(config, writer, || attempt_count = 0)).await
            };
            let Err(error) = attempt.await;
            let has_expired = writer.as_ref().is_some_and(TransactionWriter::has_expired);
            if let Some(writer) = writer.as_ref().filter(|_| !has_expired) {
                writer.check_fatal_error()?;
            }
            let is_retried = is_transient(&error) || has_expired && error.is::<KafkaError>();
            let error = error.context(format!("cannot write the changes to {}", self.destination));
            if !is_retried || attempt_count == MAX_ATTEMPT_COUNT {
                return Err(error);
            }
            print_warning(format_args!("{error:#}; retrying"));
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(KafkaError::Transaction(error)) => !error.is_fatal(),
        Some(error) => !matches!(error, KafkaError::ClientCreation(_)),
        None => error.downcast_ref().is_some_and(ClientError::is_transient),
    }
}

/// The sink's position, which outlives a failed attempt.
struct Session<'a> {
    args: &'a KafkaSinkArgs,
    client: &'a Client,
    backlog: &'a Backlog,
    /// The next epoch if the partition has never had a committed record.
    first_epoch: Epoch,
    /// The last marker that is known to be committed.
    last_marker: Option<EpochMarker>,
    /// `None` if it must be read from Kafka: at the start, and after a failed commit.
    next_epoch: Option<Epoch>,
}

impl Session<'_> {
    async fn write_epochs(
        &mut self,
        config: &ClientConfig,
        writer: &mut TransactionWriter,
        mut report_commit: impl FnMut(),
    ) -> Result<std::convert::Infallible> {
        let _watcher = writer.watch_brokers(config)?;
        writer.resolve_transaction().await?;
        let mut epoch = match self.next_epoch {
            Some(epoch) => epoch,
            None => self.find_next_epoch(config).await?,
        };
        print_message(format_args!(
            "writing to {} from epoch {epoch}",
            self.args.destination
        ));
        loop {
            self.next_epoch = Some(epoch);
            self.backlog.set_first_uncommitted_epoch(epoch);
            let mut summary = Some(self.client.wait_for_job_summary(epoch.into()).await?);
            let started_at = Instant::now();
            let mut markers = Vec::from_iter(self.last_marker);
            writer.begin_transaction()?;
            while let Some(marker) = summary.take().map(EpochMarker::from) {
                self.write_epoch(writer, &marker).await?;
                markers.push(marker);
                epoch += 1;
                if started_at.elapsed() < MAX_BATCHING_TIME {
                    summary = match self.client.get_job_summary(epoch.into()).await {
                        Err(error) if error.code() == Some(ErrorCode::EpochNotComplete) => None,
                        result => Some(result?),
                    };
                }
            }
            // A restored cluster can replace the original between any two requests.
            for marker in &markers {
                let summary = self.client.wait_for_job_summary(marker.epoch.into()).await;
                check_marker(marker, summary)?;
            }
            self.next_epoch = None;
            writer.commit_transaction().await?;
            self.last_marker = markers.pop();
            report_commit();
        }
    }

    /// Fails if another sink has committed an epoch. It would have, because this one has left an
    /// epoch unwritten for a whole timeout.
    async fn check_no_successor(&self, config: &ClientConfig) -> Result<()> {
        match position::read_position(config, &self.args.destination, false).await? {
            SinkPosition::After(marker) if Some(marker) != self.last_marker => {
                bail!(
                    "another sink has taken over, and has written epoch {}",
                    marker.epoch
                )
            }
            _ => Ok(()),
        }
    }

    /// Returns the epoch that follows the committed ones.
    async fn find_next_epoch(&mut self, config: &ClientConfig) -> Result<Epoch> {
        Ok(
            match position::read_position(config, &self.args.destination, true).await? {
                SinkPosition::Empty => match self.last_marker {
                    Some(EpochMarker { epoch, .. }) => bail!(
                        "it has no committed record, although epoch {epoch} was committed; the topic was recreated or truncated"
                    ),
                    None => self.first_epoch,
                },
                SinkPosition::Deleted(Range { start, end }) => {
                    match (self.args.resume_epoch, self.args.resume_offset) {
                        // No offset from there on has been committed or deleted.
                        (Some(epoch), Some(offset)) if (start..=end).contains(&offset) => epoch,
                        _ => bail!(
                            "Kafka has deleted all committed records, so the last written epoch is unknown; pass \
                     --resume-epoch with the epoch after the last one that consumers have read by now, \
                     and --resume-offset {end}"
                        ),
                    }
                }
                SinkPosition::After(marker) => {
                    self.last_marker = Some(marker);
                    check_marker(
                        &marker,
                        self.client.get_job_summary(marker.epoch.into()).await,
                    )?;
                    marker.epoch + 1
                }
            },
        )
    }

    async fn write_epoch(&self, writer: &TransactionWriter, marker: &EpochMarker) -> Result<()> {
        let (epoch, selection) = (marker.epoch, self.args.selection.to_selection());
        let prefix = format!(r#"{{"epoch":{epoch},"#);
        let send_row = async |line: &str| writer.send_record(&line.replacen('{', &prefix, 1)).await;
        if let Some(spooled) = self.backlog.open_epoch(epoch) {
            // The rows must be from the history of `marker`.
            check_marker(marker, spooled.client.get_job_summary(epoch.into()).await)?;
            for line in (spooled.file.into_iter()).flat_map(|file| BufReader::new(file).lines()) {
                send_row(&line?).await?;
            }
        } else {
            let mut reader = match self.client.open_changes(epoch, &selection).await {
                // All rows need no memory for the accounts that have moved.
                Err(error) if error.code() == Some(ErrorCode::InsufficientMemory) => {
                    (self.client.open_changes_from_empty(epoch, &selection)).await?
                }
                result => result?,
            };
            while let Some(lines) = reader.read_lines().await? {
                for line in lines.lines() {
                    send_row(line).await?;
                }
            }
        }
        writer.send_record(&serde_json::to_string(marker)?).await
    }
}

/// Fails unless `summary`, the cluster's reply for the epoch of `marker`, matches `marker`.
fn check_marker(marker: &EpochMarker, summary: Result<JobSummary, ClientError>) -> Result<()> {
    let epoch = marker.epoch;
    let summary = summary.with_context(|| format!("cannot continue after epoch {epoch}"))?;
    ensure!(
        EpochMarker::from(summary) == *marker,
        "its epoch {epoch} is from another cluster; use another --topic"
    );
    Ok(())
}
