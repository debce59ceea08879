//! Records the deletions of accounts in the pruned epochs whose input no snapshot has replaced.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::{Epoch, EventFormat};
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

/// Consecutive scans from one epoch that have failed.
#[derive(Clone, Copy)]
struct FailedScan {
    from_epoch: Epoch,
    /// That of the first.
    start_time: Instant,
}

impl FailedScan {
    fn new(from_epoch: Epoch, start_time: Instant, earlier_failure: Option<Self>) -> Self {
        (earlier_failure.filter(|earlier| earlier.from_epoch == from_epoch)).unwrap_or(Self {
            from_epoch,
            start_time,
        })
    }

    /// Returns whether they have taken `timeout`, and no snapshot in `view` has recorded the deletions instead.
    fn is_overdue(&self, view: &ClusterView, now: Instant, timeout: Duration) -> bool {
        view.get_first_unscanned_epoch() == self.from_epoch && now - self.start_time >= timeout
    }
}

impl HistoryAccess {
    /// Runs forever, and acts while this node is the pruner.
    pub(super) async fn run_deletion_scans(self: Arc<Self>) {
        let timeout = FAILURE_TIMEOUT.min(self.node.settings().erasure_interval);
        let mut failure = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let (start_time, earlier_failure) = (Instant::now(), failure.take());
            if let Ok(view) = self.get_pruner_view()
                && view.get_first_unscanned_epoch() < view.oldest_epoch
                && let Err(error) = self.scan_pruned_epochs(&view).await
            {
                tracing::debug!(%error, "cannot scan the pruned input for deletions");
                let from_epoch = view.get_first_unscanned_epoch();
                let scan =
                    *failure.insert(FailedScan::new(from_epoch, start_time, earlier_failure));
                // Meanwhile, the view gets a snapshot whose commit has deleted the input.
                sleep(RETRY_DELAY).await;
                let view = self.node.get_view().unwrap_or(view);
                let reason = (scan.is_overdue(&view, Instant::now(), timeout))
                    .then(|| format!("the pruned input cannot be scanned for deletions: {error}"));
                let scan_failure = &mut *self.prune_state.scan_failure.lock();
                if let (Some(reason), None) = (&reason, &scan_failure) {
                    tracing::warn!(reason, "the erasure of deleted accounts is overdue");
                }
                *scan_failure = reason;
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

#[cfg(test)]
mod tests {
    use gyre_protocol::control::InputSnapshot;

    use super::*;

    #[test]
    fn scan_whose_input_a_snapshot_has_replaced_is_not_overdue() {
        let (mut view, start_time) = (ClusterView::default(), Instant::now());
        let (scan, now) = (
            FailedScan::new(0, start_time, None),
            start_time + FAILURE_TIMEOUT,
        );
        assert!(FailedScan::new(0, now, Some(scan)).is_overdue(&view, now, FAILURE_TIMEOUT));
        view.input_snapshot = Some(InputSnapshot {
            next_epoch: 5,
            ..InputSnapshot::default()
        });
        assert!(!scan.is_overdue(&view, now, FAILURE_TIMEOUT));
        assert!(!FailedScan::new(5, now, Some(scan)).is_overdue(&view, now, FAILURE_TIMEOUT));
    }
}
