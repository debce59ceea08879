//! `gyre send`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use gyre_client::{Client, Producer};
use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, EventFormat};

use crate::connection::ConnectionArgs;
use crate::input::{EventReader, TextPosition, can_read_twice};
use crate::output::print_report;
use crate::parallel::run_blocking;
use crate::upload::{Upload, UploadTotals, describe_mismatch};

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
            let counts = (EventReader::open(&self.file, format)?.into_batches())
                .map(|result| Ok(u64::from(result?.1.event_count)));
            event_count = Some(run_blocking(|| counts.sum::<Result<u64>>()).await?);
        }
        let client = self.connection.wait_for_cluster().await?.client;
        let producer = match &self.producer {
            Some(name) => client.open_producer(name).await?,
            None => client.create_temporary_producer(None).await?,
        };
        let mut reader = run_blocking(move || EventReader::open(&self.file, format)).await?;
        let mut totals = UploadTotals::default();
        let saved_position = producer.cursor().and_then(TextPosition::parse);
        if let Some(position) = saved_position {
            (reader, totals) = skip_saved_events(reader, &producer, position).await?;
        }
        let upload = Upload {
            // A producer that 0.2.0 or an earlier release has started keeps the cursors of `Upload`.
            has_cursors: saved_position.is_some() || producer.next_sequence() == 0,
            producers: [(0, producer)].into(),
            is_initial: false,
            event_count: event_count.map(|it| it.saturating_sub(totals.skipped_event_count)),
        };
        let batches = reader.into_batches().map(|result| {
            let (position, mut counted) = result?;
            counted.batch.cursor = Some(position.to_string());
            Ok((0, counted))
        });
        totals.add(upload.run(batches).await?);

        if let Some(epoch) = totals.last_epoch.filter(|_| self.wait) {
            if client.get_job_settings().await?.epochs.interval().is_none() {
                client.seal_epoch(epoch).await?;
            }
            wait_until_complete(&client, epoch).await?;
        }
        Ok(print_report(self.json, &totals, totals)?)
    }
}

/// Waits until `epoch` is complete, however long that takes.
pub(super) async fn wait_until_complete(client: &Client, epoch: Epoch) -> Result<()> {
    match client.wait_for_job_summary(epoch.into()).await {
        // Only complete epochs are pruned.
        Err(error) if error.code() == Some(ErrorCode::EpochPruned) => Ok(()),
        result => Ok(result.map(drop)?),
    }
}

/// Advances `reader` past the last batch of `producer`, which has the cursor `position`.
async fn skip_saved_events(
    mut reader: EventReader,
    producer: &Producer,
    position: TextPosition,
) -> Result<(EventReader, UploadTotals)> {
    let (skipped, reader) = run_blocking(move || (reader.skip_through(position), reader)).await;
    let (mut batch, skipped_event_count) = skipped?.with_context(|| describe_mismatch(producer))?;
    batch.cursor = Some(position.to_string());
    let totals = UploadTotals {
        saved_event_count: 0,
        skipped_event_count,
        last_epoch: Some(producer.repeat_last_batch(&batch).await?.epoch),
    };
    Ok((reader, totals))
}
