//! `gyre prune`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gyre_client::{Client, Method};
use gyre_model::Epoch;
use gyre_model::api::{
    EarlierSnapshot, ErasureProgress, PruneProgress, Retention, SnapshotForcing, SnapshotState,
};
use gyre_tools::{ConnectionArgs, print_outcome};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Delete old epochs, except those that are pinned
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre prune --before-epoch 100000
  gyre prune --before-epoch 100000 --erase

This cannot be undone, and `gyre verify` no longer works afterwards. The command waits until a
snapshot has replaced the input of the deleted epochs, and fails if none can be written. The
cluster continues if the command is interrupted, and erases deleted accounts by itself later.")]
pub struct PruneCommand {
    /// The first epoch to keep. It must be complete
    #[arg(long, value_name = "N")]
    before_epoch: Epoch,
    /// Also remove deleted accounts from all files now. This needs up to about 700 further epochs
    #[arg(long)]
    erase: bool,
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
        let forcing = match self.erase {
            true => SnapshotForcing::ForErasure,
            false => SnapshotForcing::Never,
        };
        wait_for_snapshot(&client, oldest_epoch, forcing).await?;
        if self.erase {
            let progress = erase_files(&client, oldest_epoch).await?;
            let epoch = progress.before_epoch;
            if let Some(snapshot) = progress.earlier_snapshot {
                (erase_earlier_snapshot(&client, snapshot).await)
                    .with_context(|| describe_incomplete_erasure(epoch))?;
            }
            print_outcome(format_args!(
                "The accounts that were deleted before epoch {epoch} are erased, unless a later event names them."
            ))?;
        }
        Ok(())
    }
}

fn describe_incomplete_erasure(epoch: Epoch) -> String {
    format!("the erasure of the accounts that were deleted before epoch {epoch} is incomplete")
}

/// Waits until `max_age` has pruned the epochs that hold `snapshot`, and erases them. The snapshots that
/// are retained by then are later than the deletions.
async fn erase_earlier_snapshot(client: &Client, snapshot: EarlierSnapshot) -> Result<()> {
    let (part_epoch, retry_epoch) = (snapshot.last_part_epoch, snapshot.retry_epoch);
    let message = format!(
        "the log holds an earlier snapshot in epoch {part_epoch}; prune and unpin the epochs before {retry_epoch}"
    );
    ensure!(snapshot.will_expire, message);
    print_outcome(format_args!(
        "Waiting for max_age to prune the epochs before {retry_epoch}, which hold an earlier snapshot."
    ))?;
    loop {
        let retention: Retention = client.request(Method::GET, "/v1/pins").await?;
        ensure!(
            retention.pins.iter().all(|&pin| pin >= retry_epoch),
            message
        );
        if retention.oldest_epoch >= retry_epoch {
            break;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let first_log_epoch = wait_for_snapshot(client, retry_epoch, SnapshotForcing::Always).await?;
    ensure!(
        first_log_epoch > part_epoch,
        "the log keeps an earlier snapshot in epoch {part_epoch}"
    );
    erase_files(client, retry_epoch).await.map(drop)
}

/// Waits until the members' files hold nothing that only the epochs before `oldest_epoch` need.
async fn erase_files(client: &Client, oldest_epoch: Epoch) -> Result<ErasureProgress> {
    let path = format!("/v1/prune/erasure?before_epoch={oldest_epoch}");
    let mut last_cause = None;
    loop {
        let mut progress: ErasureProgress = client.request(Method::POST, &path).await?;
        let Some(cause) = progress.waiting_for.take() else {
            ensure!(
                progress.exceptions.is_empty(),
                "{}:\n  {}",
                describe_incomplete_erasure(progress.before_epoch),
                progress.exceptions.join("\n  ")
            );
            return Ok(progress);
        };
        if last_cause.as_ref() != Some(&cause) {
            print_outcome(format_args!("Waiting for {cause}."))?;
            last_cause = Some(cause);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the cluster has freed as much input before `oldest_epoch` as it can, and reports the outcome.
/// Unless `forcing` is `Never`, the wait includes that for a further epoch or for disk space.
/// Returns the first epoch of the log.
async fn wait_for_snapshot(
    client: &Client,
    oldest_epoch: Epoch,
    forcing: SnapshotForcing,
) -> Result<Epoch> {
    let (method, prefix) = match forcing {
        SnapshotForcing::Never => (Method::GET, "/v1/prune?"),
        SnapshotForcing::ForErasure => (Method::POST, "/v1/prune/snapshot?for_erasure=true&"),
        SnapshotForcing::Always => (Method::POST, "/v1/prune/snapshot?"),
    };
    let path = format!("{prefix}before_epoch={oldest_epoch}");
    let mut last_reason = None;
    loop {
        let progress: PruneProgress = client.request(method.clone(), &path).await?;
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
        let is_waiting =
            forcing != SnapshotForcing::Never && progress.snapshot == SnapshotState::Waiting;
        if progress.snapshot != SnapshotState::Running && !is_waiting {
            let epoch = progress.first_log_epoch;
            print_outcome(format_args!(
                "The log keeps the input from epoch {epoch} on."
            ))?;
            return Ok(epoch);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
