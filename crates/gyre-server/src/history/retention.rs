//! Pruning by age, and replacing the input of pruned epochs with a snapshot.
//!
//! The live node with the lowest id does both. Two nodes that disagree about that only repeat work.

use std::sync::Arc;
use std::time::Duration;

use gyre_cluster::NodeHandle;
use gyre_cluster::control::{AdminCommand, ClusterView, InputSnapshot, Summary};
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use jiff::Timestamp;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::rebuild::spawn_background_thread;
use super::snapshot::write_snapshot;
use super::{History, MAINTENANCE_INTERVAL};
use crate::ApiError;
use crate::log_scan::LogScan;

const MAX_PRUNE_INTERVAL: Duration = Duration::from_secs(60);

/// The pause after a snapshot has failed for a reason that a retry is unlikely to remove.
const FAILED_SNAPSHOT_DELAY: Duration = Duration::from_secs(600);

fn get_view_if_responsible(node: &NodeHandle) -> Option<Arc<ClusterView>> {
    let view = node.get_view()?;
    let first_live_node = view.nodes.keys().copied().find(|&id| view.is_live(id));
    (first_live_node == Some(node.node_id())).then_some(view)
}

/// Returns whether `error` comes from an outage or from a concurrent prune.
fn is_retryable(error: &ApiError) -> bool {
    error.is_transient() || error.code() == ErrorCode::EpochPruned
}

/// Periodically prunes the epochs before the last one that was sealed `max_age` ago.
pub(super) async fn enforce_max_age(node: NodeHandle, max_age: Duration) {
    loop {
        sleep((max_age / 10).clamp(MAINTENANCE_INTERVAL, MAX_PRUNE_INTERVAL)).await;
        let now = Timestamp::now().as_millisecond().max(0) as u128;
        if let Some(view) = get_view_if_responsible(&node)
            && let Some(time) = now.checked_sub(max_age.as_millis())
            && let Ok(Some(Summary { epoch, .. })) = node.get_summary_at(time as u64).await
            && epoch > view.oldest_epoch
            && let Err(error) = node.administer(AdminCommand::PruneBefore(epoch)).await
        {
            tracing::warn!(epoch, %error, "cannot prune the epochs older than max_age");
        }
    }
}

/// The size of the input in a range of epochs that only a snapshot still needs.
#[derive(Default)]
struct ExpiredInput {
    first_epoch: Epoch,
    next_epoch: Epoch,
    byte_count: u64,
}

/// Commits a new snapshot whenever enough input has been pruned, which lets the log delete it.
pub(super) async fn replace_pruned_input(history: Arc<History>) {
    let mut expired_input = ExpiredInput::default();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if let Some(view) = get_view_if_responsible(&history.node)
            && let Err(error) = update_snapshot(&history, view, &mut expired_input).await
        {
            tracing::warn!(%error, "cannot write a snapshot, so the log keeps the pruned input");
            if !is_retryable(&error) {
                sleep(FAILED_SNAPSHOT_DELAY).await;
            }
        }
    }
}

async fn update_snapshot(
    history: &Arc<History>,
    view: Arc<ClusterView>,
    expired_input: &mut ExpiredInput,
) -> Result<(), ApiError> {
    let first_epoch = view.get_first_log_epoch();
    let next_epoch = (history.folding).get_window_start(view.get_first_stored_epoch());
    if next_epoch <= first_epoch {
        return Ok(());
    }
    if expired_input.first_epoch != first_epoch {
        *expired_input = ExpiredInput {
            first_epoch,
            next_epoch: first_epoch,
            byte_count: 0,
        };
    }
    // This keeps the bytes written for snapshots proportional to the input.
    let required_bytes = view.input_snapshot.unwrap_or_default().byte_count / 2;
    if expired_input.byte_count < required_bytes && expired_input.next_epoch < next_epoch {
        let epochs = expired_input.next_epoch..=next_epoch - 1;
        let mut scan = LogScan::open(history.node.clone(), epochs).await?;
        let mut byte_count = expired_input.byte_count;
        while byte_count < required_bytes
            && let Some((_, batch)) = scan.read_batch().await?
        {
            byte_count += batch.payload.len() as u64;
        }
        (expired_input.next_epoch, expired_input.byte_count) = (next_epoch, byte_count);
    }
    if expired_input.byte_count < required_bytes {
        return Ok(());
    }

    let (sender, outcome) = oneshot::channel();
    let history = Arc::clone(history);
    spawn_background_thread(move || async move {
        _ = sender.send(history.create_snapshot(&view, next_epoch).await);
    });
    (outcome.await).map_err(|_| ApiError::new(ErrorCode::Internal, "the snapshot panicked"))?
}

impl History {
    /// Writes, verifies and commits a snapshot of the epochs before `next_epoch`.
    async fn create_snapshot(&self, view: &ClusterView, next_epoch: Epoch) -> Result<(), ApiError> {
        let guard = self.rebuild_lock.lock().await;
        let summary = self.get_first_stored_summary().await?;
        // A snapshot that is too large to verify must not be written.
        let mut reservation = self.reserve_minimum(&summary).await?;
        let (base, last_epoch) = (view.input_snapshot, next_epoch - 1);
        let batches = self
            .compact_input(summary.epoch, base, last_epoch, &mut reservation, |_, _| {})
            .await?;
        drop(guard);
        let snapshot = write_snapshot(&self.node, next_epoch, batches).await?;
        drop(reservation);

        let last_part_epoch = snapshot.last_part_epoch;
        self.epochs.wait_until_announced(last_part_epoch).await;
        // Retrying from the start would append the whole snapshot again.
        while let Err(error) = self.verify_and_commit(snapshot).await {
            if !is_retryable(&error) {
                return Err(error);
            }
            let view = self.node.get_view().unwrap_or_default();
            if view.get_first_log_epoch() >= next_epoch {
                return Ok(());
            }
            sleep(MAINTENANCE_INTERVAL).await;
        }
        let byte_count = snapshot.byte_count;
        tracing::info!(next_epoch, byte_count, "committed a snapshot of the input");
        Ok(())
    }

    /// Commits `snapshot` if the first retained epoch can be rebuilt from its stored parts.
    async fn verify_and_commit(&self, snapshot: InputSnapshot) -> Result<(), ApiError> {
        let _guard = self.rebuild_lock.lock().await;
        let summary = self.get_first_stored_summary().await?;
        self.rebuild_epoch(&summary, Some(snapshot), drop).await?;
        let command = AdminCommand::CommitSnapshot(snapshot);
        self.node.administer(command).await?;
        Ok(())
    }

    async fn get_first_stored_summary(&self) -> Result<Summary, ApiError> {
        let view = self.node.get_view().unwrap_or_default();
        self.epochs.get_summary(view.get_first_stored_epoch()).await
    }
}
