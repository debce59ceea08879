//! Records the deletions of accounts in the pruned epochs whose input no snapshot has replaced.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::EventFormat;
use gyre_protocol::control::{AdminCommand, ClusterView, DeletionEpochs, ErasureCommand};
use gyre_protocol::input::ReadRequest;
use tokio::time::{Instant, sleep};

use super::HistoryAccess;
use crate::ApiError;
use crate::settings::wait_for_view;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The pause after an error.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How long scans may fail before the erasure is overdue, unless `erasure_interval` is shorter.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(60);

/// The most epochs per commit. The next scan omits what a snapshot has replaced meanwhile.
const MAX_EPOCH_COUNT: u64 = 4096;

impl HistoryAccess {
    /// Runs forever, and acts while this node is the pruner.
    pub(super) async fn run_deletion_scans(self: Arc<Self>) {
        let mut failure_start_time = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let start_time = failure_start_time.take().unwrap_or_else(Instant::now);
            if let Ok(view) = self.get_pruner_view()
                && view.get_first_unscanned_epoch() < view.oldest_epoch
                && let Err(error) = self.scan_pruned_epochs(&view).await
            {
                tracing::debug!(%error, "cannot scan the pruned input for deletions");
                failure_start_time = Some(start_time);
                if start_time.elapsed()
                    >= FAILURE_TIMEOUT.min(self.node.settings().erasure_interval)
                {
                    let reason =
                        format!("the pruned input cannot be scanned for deletions: {error}");
                    if (self.prune_state.scan_failure.lock().replace(reason.clone())).is_none() {
                        tracing::warn!(reason, "the erasure of deleted accounts is overdue");
                    }
                }
                sleep(RETRY_DELAY).await;
            } else {
                *self.prune_state.scan_failure.lock() = None;
            }
        }
    }

    async fn scan_pruned_epochs(&self, view: &ClusterView) -> Result<(), ApiError> {
        let from_epoch = view.get_first_unscanned_epoch();
        let next_epoch = view.oldest_epoch.min(from_epoch + MAX_EPOCH_COUNT);
        let has_accounts = matches!(self.jobs.get_event_format(), EventFormat::Social);
        let mut request = ReadRequest {
            partition: 0,
            from_epoch,
            to_epoch: next_epoch - 1,
            cursor: None,
        };
        let mut epochs = None;
        while has_accounts && request.partition < view.partitions.len() {
            let count = self.request_page_count(request).await?;
            epochs = DeletionEpochs::merge_ranges([epochs, count.deletion_epochs]);
            request.cursor = count.next_cursor;
            request.partition += usize::from(count.next_cursor.is_none());
        }
        let command = AdminCommand::Erasure(ErasureCommand::RecordDeletions { epochs, next_epoch });
        wait_for_view(&self.node, self.node.administer(command).await?.version).await?;
        Ok(())
    }
}
