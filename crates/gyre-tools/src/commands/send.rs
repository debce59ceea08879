//! `gyre send`.

use std::path::PathBuf;

use anyhow::Result;
use gyre_model::EventFormat;
use gyre_model::api::ErrorCode;

use crate::connection::ConnectionArgs;
use crate::input::{can_read_twice, read_batches_to_send};
use crate::output::print_report;
use crate::parallel::run_blocking;
use crate::upload::Upload;

/// The arguments of `gyre send`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre send events.jsonl --wait
  gyre send events.jsonl.gz --producer import-7    # run it again to resume
  tail -f events.jsonl | gyre send -")]
pub struct SendArgs {
    /// JSON Lines file, or - for standard input
    file: PathBuf,
    /// Producer name; a repeated command with the same name skips what is already saved
    #[arg(long, value_name = "NAME")]
    producer: Option<String>,
    /// Wait until the results include all events
    #[arg(long)]
    wait: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl SendArgs {
    pub(super) async fn run(self, format: EventFormat) -> Result<()> {
        // A first pass finds invalid lines before anything is saved.
        let mut event_count = None;
        if can_read_twice(&self.file) {
            let counts = read_batches_to_send(&self.file, format)?
                .map(|batch| Ok(u64::from(batch?.event_count)));
            event_count = Some(run_blocking(|| counts.sum::<Result<u64>>()).await?);
        }
        let client = self.connection.discover_cluster().await?.client;
        let producer = match &self.producer {
            Some(name) => client.open_producer(name).await?,
            None => client.create_temporary_producer(None).await?,
        };
        let producers = [(0, producer)].into();
        let batches = run_blocking(move || read_batches_to_send(&self.file, format)).await?;
        let upload = Upload {
            producers,
            is_initial: false,
            event_count,
        };
        let totals = upload.run(batches.map(|batch| Ok((0, batch?)))).await?;

        if let Some(epoch) = totals.last_epoch.filter(|_| self.wait) {
            if client.get_job_settings().await?.epochs.interval().is_none() {
                client.seal_epoch(epoch).await?;
            }
            match client.wait_for_job_summary(epoch.into()).await {
                // Only complete epochs are pruned.
                Err(error) if error.code() == Some(ErrorCode::EpochPruned) => {}
                result => _ = result?,
            }
        }
        Ok(print_report(self.json, &totals, totals)?)
    }
}
