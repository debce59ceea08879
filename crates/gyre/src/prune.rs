//! `gyre prune`.

use anyhow::Result;
use gyre_client::Method;
use gyre_model::Epoch;
use gyre_model::api::Retention;
use gyre_tools::{ConnectionArgs, print_outcome};

/// Delete old epochs, except those that are pinned
#[derive(clap::Args)]
#[command(after_help = "Example:
  gyre prune --before-epoch 100000

This cannot be undone, and `gyre verify` no longer works afterwards. Disk space is freed in the
background, once a snapshot has replaced the input of the deleted epochs.")]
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
        } = client.request(Method::POST, &path).await?;
        print_outcome(format_args!("The epochs before {oldest_epoch} are pruned."))?;
        pins.retain(|&epoch| epoch < oldest_epoch);
        if let Some(first_pin) = pins.first() {
            print_outcome(format_args!(
                "The pinned epochs {pins:?} remain. No disk space is freed from epoch {first_pin} on."
            ))?;
        }
        Ok(())
    }
}
