//! Estimates the next snapshot, for which input must leave disk space. Without it, no prune frees input.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::{Epoch, EventFormat};

use super::HistoryAccess;
use crate::social::decode_summary;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// The longest encoding of a follow event.
const MAX_BYTES_PER_EDGE: u64 = 17;

impl HistoryAccess {
    /// Keeps the estimate of the local Log service current.
    pub(super) async fn update_snapshot_reserve(self: Arc<Self>) {
        loop {
            if let Some(byte_count) = self.estimate_snapshot_bytes().await {
                self.node.set_snapshot_estimate(byte_count);
            }
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }

    /// Returns the size of a snapshot of the last complete epoch, or `None` while that is unknown.
    pub(super) async fn estimate_snapshot_bytes(&self) -> Option<u64> {
        let view = self.node.get_view()?;
        if !matches!(self.jobs.get_event_format(), EventFormat::Social) {
            return Some(view.input_snapshot?.byte_count);
        }
        let summary = decode_summary(&self.epochs.get_last_announced()?).ok()?;
        let window_epochs = self.jobs.find_window(&view, view.get_current_job_version());
        Some(match window_epochs.await.ok()?? {
            Epoch::MAX => 0,
            _ => summary.content.edge_count * MAX_BYTES_PER_EDGE,
        })
    }
}
