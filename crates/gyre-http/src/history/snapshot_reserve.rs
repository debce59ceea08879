//! Estimates the next snapshot, for which input must leave disk space. Without it, no prune frees input.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::{Epoch, EventFormat};

use super::HistoryAccess;
use crate::social::decode_summary;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// The size of a target in a sorted batch, and that of a source, if ids are random.
const BYTES_PER_TARGET: u64 = 8;
const BYTES_PER_SOURCE: u64 = 7;

/// The parts pass through the two files of the write-ahead log, which may first grow to this size.
const MAX_WAL_BYTES: u64 = 64 << 20;

impl HistoryAccess {
    /// Keeps the estimate of the local Log service current.
    pub(super) async fn update_snapshot_reserve(self: Arc<Self>) {
        loop {
            if let Some(byte_count) = self.estimate_snapshot_bytes().await {
                self.node
                    .set_snapshot_estimate(byte_count + byte_count.min(MAX_WAL_BYTES));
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
        let edge_count = summary.content.edge_count;
        let source_count = edge_count.min(summary.content.account_count);
        let window_epochs = self.jobs.find_window(&view, view.get_current_job_version());
        Some(match window_epochs.await.ok()?? {
            Epoch::MAX => 0,
            _ => edge_count * BYTES_PER_TARGET + source_count * BYTES_PER_SOURCE,
        })
    }
}
