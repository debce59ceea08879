//! One module per command.

mod export;
mod generate;
pub(crate) mod load;
mod producers;
mod query;
mod reference;
mod results;
mod send;
mod status;
mod traversal;
mod verify;
mod views;
mod watch;
mod webhook_sink;

use std::io;

use anyhow::Result;
use gyre_model::{EventFormat, JsonEvents};

pub use self::verify::{ExtensionFactory, ExtensionReplay};
use crate::bench::BenchArgs;
use crate::parallel::run_blocking;

/// A command of the social job that uses a cluster as a client or needs no cluster.
#[derive(clap::Subcommand)]
pub enum SocialCommand {
    /// Send a file of events, in order and exactly once
    Send(send::SendArgs),
    /// Load an edge list, seeds or a synthetic graph
    Load(load::LoadArgs),
    #[command(flatten)]
    #[allow(missing_docs, reason = "its variants document the commands")]
    Shared(SharedCommand),
    /// Follow iterations as they converge and epochs as they complete
    Watch(watch::WatchArgs),
    /// Look up a summary, accounts, a community or provisional results
    Query(query::QueryArgs),
    /// Define, delete or list views: groups of accounts that match a condition
    View(views::ViewArgs),
    /// Write a table, all results or all edges of an epoch
    Export(export::ExportArgs),
    /// Write the synthetic graph and stream to files
    Generate(generate::GenerateArgs),
    /// Send the synthetic stream and report freshness
    Bench(Box<BenchArgs>),
    /// Compute summaries from scratch on this machine
    Reference(reference::ReferenceArgs),
    /// Compare a cluster's results with the reference
    Verify(verify::VerifyArgs),
}

impl SocialCommand {
    /// Runs the command on the current Tokio runtime. Only `verify` calls `start_extension`.
    ///
    /// # Errors
    ///
    /// Returns an error for the user. A closed standard output, as under `head`, is not one.
    pub async fn run(self, start_extension: ExtensionFactory) -> Result<()> {
        let result = match self {
            Self::Send(args) => args.run(EventFormat::Social).await,
            Self::Load(args) => args.run().await,
            Self::Shared(command) => command.run().await,
            Self::Watch(args) => args.run().await,
            Self::Query(args) => args.run().await,
            Self::Export(args) => args.run().await,
            Self::View(args) => args.run().await,
            Self::Generate(args) => run_blocking(move || args.run()).await,
            Self::Bench(args) => args.run().await,
            Self::Reference(args) => run_blocking(move || args.run()).await,
            Self::Verify(args) => args.run(start_extension).await,
        };
        result.or_else(ignore_closed_output)
    }
}

/// A client command of a job with its own events.
#[derive(clap::Subcommand)]
pub enum JobCommand {
    /// Send a file of events, in order and exactly once
    Send(send::SendArgs),
    #[command(flatten)]
    #[allow(missing_docs, reason = "its variants document the commands")]
    Shared(SharedCommand),
    /// Follow epochs as they complete, and keys as they converge
    Watch(results::JobWatchArgs),
    /// Print the summary, a whole result, or the values of one key
    Query(results::JobQueryArgs),
    /// Write a result of one epoch as Parquet or CSV
    Export(export::JobExportArgs),
}

impl JobCommand {
    /// Runs the command as [`SocialCommand::run`] does, for a job that accepts `events`.
    pub async fn run(self, events: JsonEvents) -> Result<()> {
        let result = match self {
            Self::Send(args) => args.run(EventFormat::Json(events)).await,
            Self::Shared(command) => command.run().await,
            Self::Watch(args) => args.run().await,
            Self::Query(args) => args.run().await,
            Self::Export(args) => args.run().await,
        };
        result.or_else(ignore_closed_output)
    }
}

/// A client command that is the same for every job.
#[derive(clap::Subcommand)]
pub enum SharedCommand {
    /// Copy a Kafka topic into the cluster, exactly once
    #[cfg(feature = "kafka")]
    Kafka(crate::kafka::KafkaArgs),
    /// Write each epoch's changes to a Kafka topic, exactly once
    #[cfg(feature = "kafka")]
    KafkaSink(crate::kafka::sink::KafkaSinkArgs),
    /// Post each epoch's changes to a URL, in order and at least once
    WebhookSink(webhook_sink::WebhookSinkArgs),
    /// List or delete producers
    #[command(subcommand)]
    Producers(producers::ProducersCommand),
    /// Show the epochs, the nodes and what completion waits for
    Status(status::StatusArgs),
}

impl SharedCommand {
    async fn run(self) -> Result<()> {
        match self {
            #[cfg(feature = "kafka")]
            Self::Kafka(args) => args.run().await,
            #[cfg(feature = "kafka")]
            Self::KafkaSink(args) => args.run().await,
            Self::WebhookSink(args) => args.run().await,
            Self::Producers(command) => command.run().await,
            Self::Status(args) => args.run().await,
        }
    }
}

fn ignore_closed_output(error: anyhow::Error) -> Result<()> {
    match error.downcast_ref::<io::Error>() {
        Some(cause) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    }
}
