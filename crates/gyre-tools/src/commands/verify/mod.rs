//! `gyre verify`.

mod checker;
mod extension;
mod offline;
mod views;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use gyre_client::{Client, EpochSelector};
use gyre_model::{Epoch, EventBatch, JobSettings, Summary};
use tokio::sync::mpsc;

use self::checker::EpochVerifier;
pub use self::extension::{ExtensionFactory, ExtensionReplay};
use crate::connection::ConnectionArgs;
use crate::job_versions::fetch_job_versions;
use crate::parallel::run_blocking;

/// The arguments of `gyre verify`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre verify                              # the latest epoch, from the cluster's log
  gyre verify --epoch 0,100,3000
  gyre verify --receipts shard-*.receipts  # offline, after gyre bench --receipts")]
pub struct VerifyArgs {
    /// Epochs to check: numbers, or latest
    #[arg(
        long = "epoch",
        value_name = "EPOCH",
        value_delimiter = ',',
        default_value = "latest"
    )]
    epochs: Vec<EpochSelector>,
    /// Check offline, from the receipts files of all shards of all bench runs
    #[arg(long, value_name = "FILE", num_args = 1..)]
    receipts: Vec<PathBuf>,
    /// JSON Lines file with further summaries of the cluster, for an offline check
    #[arg(long, value_name = "FILE", requires = "receipts")]
    summaries: Option<PathBuf>,
    /// Check every epoch that has a saved summary, in an offline check
    #[arg(long, requires = "receipts", conflicts_with = "epochs")]
    all: bool,
    /// Skip the named results of an extended job, which only that job's binary can recompute
    #[arg(long)]
    built_in_only: bool,
    /// Print one JSON object per epoch
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl VerifyArgs {
    pub(super) async fn run(self, start_extension: ExtensionFactory) -> Result<()> {
        let start_extension = (!self.built_in_only).then_some(start_extension);
        if self.receipts.is_empty() {
            self.verify_log(start_extension).await
        } else {
            run_blocking(move || self.verify_receipts(start_extension.as_ref())).await
        }
    }

    async fn verify_log(self, start_extension: Option<ExtensionFactory>) -> Result<()> {
        let client = self.connection.connect()?;
        let mut summaries = BTreeMap::new();
        for &epoch in &self.epochs {
            let summary = client.get_summary(epoch).await?;
            summaries.insert(summary.epoch, summary);
        }
        // Each version of the job's settings needs its own pass over the log.
        for (epoch, settings) in fetch_job_versions(&client).await?.into_iter().rev() {
            let summaries = summaries.split_off(&epoch);
            if !summaries.is_empty() {
                self.check_log(&client, settings, summaries, start_extension.clone())
                    .await?;
            }
        }
        Ok(())
    }

    async fn check_log(
        &self,
        client: &Client,
        settings: JobSettings,
        summaries: BTreeMap<Epoch, Summary>,
        start_extension: Option<ExtensionFactory>,
    ) -> Result<()> {
        let last_epoch = summaries.keys().next_back().copied().unwrap_or_default();
        let mut views = BTreeMap::new();
        for &epoch in summaries.keys() {
            views.insert(epoch, views::download_views(client, epoch).await?);
        }
        let mut log = client.read_saved_batches(0..=last_epoch);

        // `None` marks the end of the log; a closed channel means that reading it failed.
        let (sender, mut receiver) = mpsc::channel::<Option<(Epoch, Vec<u8>)>>(64);
        let read_log = async move {
            loop {
                let batch = log.read_next().await.context("cannot read the input log")?;
                let is_end = batch.is_none();
                if sender
                    .send(batch.map(|(header, payload)| (header.epoch, payload)))
                    .await
                    .is_err()
                    || is_end
                {
                    return anyhow::Ok(());
                }
            }
        };
        let prints_json = self.json;
        let check_log = run_blocking(move || {
            let mut checker =
                EpochVerifier::new(&settings, summaries, start_extension.as_ref(), prints_json)?;
            checker.views = views;
            while let Some((epoch, payload)) = receiver
                .blocking_recv()
                .context("the input log ended early")?
            {
                ensure!(
                    epoch >= checker.open_epoch(),
                    "the input log has a batch of epoch {epoch} out of order"
                );
                let batch = EventBatch::validate(&payload)?;
                checker.apply_chunk(epoch, batch.events().collect())?;
                checker.apply_payload(batch.event_count().try_into()?, payload);
            }
            checker.finish()
        });
        let (read_result, check_result) = tokio::join!(read_log, check_log);
        read_result.and(check_result)
    }
}
