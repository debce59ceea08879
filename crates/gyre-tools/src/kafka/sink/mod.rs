//! `gyre kafka-sink`: writes the change feed to one Kafka partition, exactly once.
//!
//! A transaction holds whole epochs, and each epoch ends with a marker. The last committed marker is
//! the position, so the sink has no state of its own.

mod position;
mod writer;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use gyre_client::{Client, ClientError, EpochSelector};
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;
use tokio::signal::unix::{SignalKind, signal};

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
            result = self.write_with_retries() => result,
            result = tokio::signal::ctrl_c() => Ok(result?),
            _ = terminate.recv() => Ok(()),
        }
    }

    async fn write_with_retries(&self) -> Result<()> {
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
            None => (client.wait_for_job_summary(EpochSelector::Latest).await?).epoch,
        };
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let writer = TransactionWriter::open(&config, &self.destination).await;
            let Err(error) = match &writer {
                Ok(writer) => {
                    let session = Session {
                        args: self,
                        client: &client,
                        writer,
                    };
                    session
                        .write_epochs(&config, first_epoch, || attempt_count = 0)
                        .await
                }
                Err(error) => Err(properties::describe_config_error(error.clone())),
            };
            if let Ok(writer) = &writer {
                writer.check_fatal_error()?;
            }
            let error = error.context(format!("cannot write the changes to {}", self.destination));
            if !is_transient(&error) || attempt_count == MAX_ATTEMPT_COUNT {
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

/// The work of one producer. After any error, the next producer aborts what this one has left open.
struct Session<'a> {
    args: &'a KafkaSinkArgs,
    client: &'a Client,
    writer: &'a TransactionWriter,
}

impl Session<'_> {
    async fn write_epochs(
        &self,
        config: &ClientConfig,
        first_epoch: Epoch,
        mut report_commit: impl FnMut(),
    ) -> Result<std::convert::Infallible> {
        let mut epoch = self.find_next_epoch(config).await?.unwrap_or(first_epoch);
        print_message(format_args!(
            "writing to {} from epoch {epoch}",
            self.args.destination
        ));
        loop {
            let mut summary = Some(self.client.wait_for_job_summary(epoch.into()).await?);
            let started_at = Instant::now();
            self.writer.begin_transaction()?;
            while let Some(marker) = summary.take().map(EpochMarker::from) {
                self.write_epoch(&marker).await?;
                epoch += 1;
                if started_at.elapsed() < MAX_BATCHING_TIME {
                    summary = match self.client.get_job_summary(epoch.into()).await {
                        Err(error) if error.code() == Some(ErrorCode::EpochNotComplete) => None,
                        result => Some(result?),
                    };
                }
            }
            self.writer.commit_transaction().await?;
            report_commit();
        }
    }

    /// Returns the epoch that follows the committed ones, or `None` in the first run.
    async fn find_next_epoch(&self, config: &ClientConfig) -> Result<Option<Epoch>> {
        Ok(match position::read_position(config, &self.args.destination).await? {
            SinkPosition::Empty => None,
            SinkPosition::Deleted => Some(self.args.resume_epoch.context(
                "Kafka has deleted all committed records, so the last written epoch is unknown; pass \
                 --resume-epoch with the epoch after the last one that consumers have read",
            )?),
            SinkPosition::After(marker) => {
                let summary = self.client.get_job_summary(marker.epoch.into()).await;
                let epoch = marker.epoch;
                let summary = summary.with_context(|| format!("cannot continue after epoch {epoch}"))?;
                ensure!(
                    EpochMarker::from(summary) == marker,
                    "its epoch {epoch} is from another cluster; use another --topic"
                );
                Some(epoch + 1)
            }
        })
    }

    async fn write_epoch(&self, marker: &EpochMarker) -> Result<()> {
        let (epoch, selection) = (marker.epoch, self.args.selection.to_selection());
        let mut reader = self.client.open_changes(epoch, &selection).await?;
        let prefix = format!(r#"{{"epoch":{epoch},"#);
        while let Some(lines) = reader.read_lines().await? {
            for line in lines.lines() {
                self.writer
                    .send_record(&line.replacen('{', &prefix, 1))
                    .await?;
            }
        }
        Ok(self
            .writer
            .send_record(&serde_json::to_string(marker)?)
            .await?)
    }
}
