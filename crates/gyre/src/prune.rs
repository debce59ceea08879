//! `gyre prune`.

use std::time::Duration;

use anyhow::{Result, bail};
use gyre_client::{Client, Method};
use gyre_model::Epoch;
use gyre_model::api::{PruneProgress, Retention, SnapshotState};
use gyre_tools::{ConnectionArgs, print_outcome};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Delete old epochs, except those that are pinned
#[derive(clap::Args)]
#[command(after_help = "Example:
  gyre prune --before-epoch 100000

This cannot be undone, and `gyre verify` no longer works afterwards. The command waits until a
snapshot has replaced the input of the deleted epochs, and fails if none can be written. The
cluster continues if the command is interrupted.")]
pub struct PruneCommand {
    /// The first epoch to keep. It must be complete
    #[arg(long, value_name = "N")]
    before_epoch: Epoch,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl PruneCommand {
    pub async fn run(self) -> Result<()> {
        let path = format!("/v1/prune?before_epoch={}", self.before_epoch);
        let client = self.connection.connect()?;
        let Retention {
            oldest_epoch,
            mut pins,
            ..
        } = client
            .with_command_fences()
            .request(Method::POST, &path)
            .await?;
        print_outcome(format_args!("The epochs before {oldest_epoch} are pruned."))?;
        pins.retain(|&epoch| epoch < oldest_epoch);
        if let Some(first_pin) = pins.first() {
            print_outcome(format_args!(
                "The pinned epochs {pins:?} remain. No disk space is freed from epoch {first_pin} on."
            ))?;
        }
        wait_for_snapshot(&client, oldest_epoch).await
    }
}

/// Waits until the cluster has freed as much input before `oldest_epoch` as it can, and reports the outcome.
async fn wait_for_snapshot(client: &Client, oldest_epoch: Epoch) -> Result<()> {
    let path = format!("/v1/prune?before_epoch={oldest_epoch}");
    let mut last_reason = None;
    loop {
        let progress: PruneProgress = client.request(Method::GET, &path).await?;
        if progress.snapshot == SnapshotState::Failed {
            bail!(
                "the pruned input cannot be freed: {}",
                progress.reason.unwrap_or_default()
            );
        }
        if let Some(reason) = progress
            .reason
            .filter(|reason| last_reason.as_ref() != Some(reason))
        {
            print_outcome(format_args!(
                "The pruned input still takes disk space: {reason}."
            ))?;
            last_reason = Some(reason);
        }
        if progress.snapshot != SnapshotState::Running {
            let epoch = progress.first_log_epoch;
            print_outcome(format_args!(
                "The log keeps the input from epoch {epoch} on."
            ))?;
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
