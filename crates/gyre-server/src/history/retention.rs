//! Replacing the input of pruned epochs with a snapshot, which the coordinator does.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_cluster::NodeHandle;
use gyre_model::Epoch;
use gyre_model::api::{PruneProgress, SnapshotState};
use gyre_service::control::{AdminCommand, ClusterView, InputSnapshot};
use gyre_service::input::ReadRequest;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::MAINTENANCE_INTERVAL;
use super::coordinator::{Coordinator, is_retryable};
use super::protocol::{RebuildKind, Request};
use crate::ApiError;
use crate::calls::call_node;
use crate::log_scan::find_reader;

/// The pause after a snapshot has failed for a reason that a retry is unlikely to remove.
const FAILED_SNAPSHOT_DELAY: Duration = Duration::from_secs(600);

/// The state of the snapshot, and the reason for which it frees no more input.
type Outcome = (SnapshotState, Option<String>);

/// Commits a new snapshot whenever enough input has been pruned, which lets the log delete it.
pub(super) struct InputPruner {
    coordinator: Arc<Coordinator>,
    /// The outcome of the last attempt, and the first stored epoch at its start.
    last_attempt: Mutex<Option<(Epoch, Outcome)>>,
}

impl InputPruner {
    /// Spawns the task that writes snapshots while this node coordinates.
    pub fn start(coordinator: Arc<Coordinator>) -> Arc<Self> {
        let last_attempt = Mutex::default();
        let pruner = Arc::new(Self {
            coordinator,
            last_attempt,
        });
        tokio::spawn(Arc::clone(&pruner).replace_pruned_input());
        pruner
    }

    /// Returns the progress in freeing the input that only epochs before `first_stored_epoch` need.
    pub fn get_progress(&self, first_stored_epoch: Epoch) -> Result<PruneProgress, ApiError> {
        let attempt = (self.last_attempt.lock().clone()).filter(|it| it.0 >= first_stored_epoch);
        let stall_cause = self.coordinator.stall_cause.lock().clone();
        let (snapshot, reason) = match (stall_cause, attempt) {
            (Some(cause), _) => (SnapshotState::Failed, Some(cause.to_string())),
            (None, Some((_, outcome))) => outcome,
            (None, None) => (SnapshotState::Running, None),
        };
        let first_log_epoch = self.coordinator.get_view()?.get_first_log_epoch();
        Ok(PruneProgress {
            snapshot,
            first_log_epoch,
            reason,
        })
    }

    async fn replace_pruned_input(self: Arc<Self>) {
        let mut snapshotter = Snapshotter {
            coordinator: &self.coordinator,
            expired_epochs: 0..0,
            expired_bytes: 0,
            uncommitted_snapshot: None,
        };
        let (mut outcome, mut attempt_time) = ((SnapshotState::Running, None), Instant::now());
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let Ok(view) = self.coordinator.get_view() else {
                continue;
            };
            let first_stored_epoch = view.get_first_stored_epoch();
            if Instant::now() >= attempt_time {
                let result = snapshotter.update_snapshot(&view).await;
                outcome = result.unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot write a snapshot, so the log keeps the pruned input");
                    if is_retryable(&error) {
                        return (SnapshotState::Running, Some(error.to_string()));
                    }
                    attempt_time = Instant::now() + FAILED_SNAPSHOT_DELAY;
                    (SnapshotState::Failed, Some(error.to_string()))
                });
            }
            *self.last_attempt.lock() = Some((first_stored_epoch, outcome.clone()));
        }
    }
}

struct Snapshotter<'a> {
    coordinator: &'a Coordinator,
    /// The epochs whose input only a snapshot still needs, as far as they have been measured.
    expired_epochs: Range<Epoch>,
    expired_bytes: u64,
    /// Kept after a failed verification, so that retries do not fill the disks with copies.
    uncommitted_snapshot: Option<InputSnapshot>,
}

impl Snapshotter<'_> {
    /// Replaces the input before the windows of all stored epochs with a snapshot, if there is enough.
    async fn update_snapshot(&mut self, view: &ClusterView) -> Result<Outcome, ApiError> {
        let environment = &self.coordinator.environment;
        let first_epoch = view.get_first_log_epoch();
        let explain = |state, reason: &str| Ok((state, Some(reason.to_owned())));
        let first_stored_epoch = view.get_first_stored_epoch();
        let version = view.find_job_version(first_stored_epoch);
        let window_epochs = match view.find_job(first_stored_epoch) {
            Some(job) => job.window_epochs,
            None => match environment.jobs.find_window(view, version).await? {
                Some(window_epochs) => window_epochs,
                None => {
                    return explain(
                        SnapshotState::Idle,
                        "the epochs of the job's first binary are not all pruned yet",
                    );
                }
            },
        };
        if window_epochs == Epoch::MAX {
            return explain(
                SnapshotState::Idle,
                "a job that does not enable snapshots needs its input from epoch 0",
            );
        }
        let next_epoch = ((first_stored_epoch + 1).saturating_sub(window_epochs))
            .min(view.get_first_window_epoch());
        if next_epoch <= first_epoch {
            return Ok((SnapshotState::Idle, None));
        }
        // The workers may be reading the current snapshot.
        if view.committed_checkpoint.is_none() {
            return explain(SnapshotState::Running, "the workers have no checkpoint yet");
        }
        let is_newer = |snapshot: &InputSnapshot| {
            (first_epoch + 1..=next_epoch).contains(&snapshot.next_epoch)
        };
        let snapshot = match self.uncommitted_snapshot.filter(is_newer) {
            Some(snapshot) => snapshot,
            None if self.is_snapshot_due(view, next_epoch).await? => {
                let snapshot = self.coordinator.write_snapshot(next_epoch).await?;
                *self.uncommitted_snapshot.insert(snapshot)
            }
            None => {
                return explain(
                    SnapshotState::Idle,
                    "it is less than half the size of a new snapshot",
                );
            }
        };
        let complete_epoch = *environment.node.watch_complete().borrow();
        if !view.has_seal_timer() && complete_epoch < Some(snapshot.last_part_epoch) {
            return explain(
                SnapshotState::Waiting,
                "its snapshot takes effect after the next seal",
            );
        }
        (environment.epochs)
            .wait_until_announced(snapshot.last_part_epoch)
            .await;
        let last_epoch = self.coordinator.get_view()?.get_first_binary_epoch();
        self.coordinator
            .run_oldest_task(Some(snapshot), RebuildKind::Replica { last_epoch })
            .await?;
        let command = AdminCommand::CommitSnapshot(snapshot);
        environment.node.administer(command).await?;
        let (next_epoch, byte_count) = (snapshot.next_epoch, snapshot.byte_count);
        tracing::info!(next_epoch, byte_count, "committed a snapshot of the input");
        Ok((SnapshotState::Running, None))
    }

    /// Returns whether the input before `next_epoch` amounts to half of the current snapshot, which
    /// keeps the bytes written for snapshots proportional to the input.
    async fn is_snapshot_due(
        &mut self,
        view: &ClusterView,
        next_epoch: Epoch,
    ) -> Result<bool, ApiError> {
        let first_epoch = view.get_first_log_epoch();
        if self.expired_epochs.start != first_epoch {
            (self.expired_epochs, self.expired_bytes) = (first_epoch..first_epoch, 0);
        }
        let required_bytes = view.input_snapshot.unwrap_or_default().byte_count / 2;
        if self.expired_epochs.end < next_epoch {
            let mut byte_count = self.expired_bytes;
            for partition in 0..view.partitions.len() {
                let node = &self.coordinator.environment.node;
                let mut request = Some(ReadRequest {
                    partition,
                    from_epoch: self.expired_epochs.end,
                    to_epoch: next_epoch - 1,
                    cursor: None,
                });
                while let Some(read) = request.filter(|_| byte_count < required_bytes) {
                    let target = find_reader(node, partition);
                    let (page_bytes, cursor): (u64, Option<u64>) =
                        call_node(node, target, &Request::CountInput(read)).await?;
                    byte_count += page_bytes;
                    request = cursor.map(|_| ReadRequest { cursor, ..read });
                }
            }
            (self.expired_epochs.end, self.expired_bytes) = (next_epoch, byte_count);
        }
        Ok(self.expired_bytes >= required_bytes)
    }
}

/// Returns the bytes of events in one page of the log, and the cursor of the next page.
pub(super) async fn count_page(
    node: &NodeHandle,
    request: ReadRequest,
) -> Result<(u64, Option<u64>), ApiError> {
    let page = (node.read_epochs(request).await).map_err(ApiError::from_log_read)?;
    let batches = (page.batches.iter()).filter(|batch| !batch.is_snapshot_part());
    let byte_count = batches.map(|batch| batch.payload.len() as u64).sum();
    Ok((byte_count, page.next_cursor))
}
