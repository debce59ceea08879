//! Replacing the input of pruned epochs with a snapshot, which the first live metadata replica does.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_cluster::NodeHandle;
use gyre_dataflow::codec::encode;
use gyre_model::api::{ErrorCode, PruneProgress, SnapshotState};
use gyre_model::{Epoch, EventFormat};
use gyre_service::NodeId;
use gyre_service::control::{
    AdminCommand, ClusterView, InputSnapshot, RebuildError, RebuildGoal, RebuildReport,
    RebuildStage,
};
use gyre_service::input::{BatchKind, ReadRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::HistoryAccess;
use crate::ApiError;
use crate::calls::{Call, CallRouter, Endpoint, call_node};
use crate::log_scan::find_reader;
use crate::settings::wait_for_view;

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The pause after a snapshot has failed for a reason that a retry is unlikely to remove. A request
/// to prune ends it.
const FAILED_SNAPSHOT_DELAY: Duration = Duration::from_secs(600);

/// How long the reply to a prune waits for a pruner that does not answer.
const RETRY_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// How often each node asks the pruner whether the snapshot has failed.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The time beyond the seal interval without a complete epoch, after which a snapshot counts as waiting.
const EPOCH_STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The state of the snapshot, and the reason for which it frees no more input.
type Outcome = (SnapshotState, Option<String>);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Returns the payload bytes of one page of the log, and the cursor of the next page.
    CountInput(ReadRequest),
    /// Returns the progress in freeing the input before this epoch. It goes to the pruner.
    GetPruneProgress(Epoch),
    /// Makes the pruner discard a failed attempt, so that the next one starts at once.
    RetrySnapshot,
}

impl Call for Request {
    const ENDPOINT: Endpoint = Endpoint::History;
}

/// A finished attempt of the pruner.
#[derive(Clone)]
struct Attempt {
    /// The first stored epoch at its start.
    first_stored_epoch: Epoch,
    outcome: Outcome,
    /// The end of the [`FAILED_SNAPSHOT_DELAY`], if the attempt has started one.
    retry_time: Option<Instant>,
}

/// What a node knows about the pruner's attempts.
#[derive(Default)]
pub(super) struct PruneState {
    last_attempt: Mutex<Option<Attempt>>,
    /// Why the log refuses the snapshot that is being written.
    stall_cause: Mutex<Option<String>>,
    /// Why the snapshot has failed, as the pruner has last reported it to this node.
    reported_failure: Mutex<Option<String>>,
}

/// Returns the node that commits snapshots. Two nodes that disagree about it share their rebuilds.
fn find_pruner(view: &ClusterView) -> Option<NodeId> {
    (view.metadata_replicas.iter().copied()).find(|&node| view.is_live(node))
}

/// Returns the number of the pruner's last rebuild whose outcome no new attempt may reuse, or 0.
///
/// The view keeps an outcome for a minute, in which the cause of a failure may be removed. The id of a
/// snapshot of release 0.2.0 names no version of the job, so that snapshot cannot be committed.
fn find_last_obsolete_rebuild(view: &ClusterView) -> u64 {
    let mut rebuilds = view.rebuilds.iter().filter(|(_, it)| match it.goal {
        RebuildGoal::WriteSnapshot { is_for_rollout, .. } => !is_for_rollout,
        goal => matches!(goal, RebuildGoal::VerifySnapshot(_)),
    });
    let last_rebuild = rebuilds.rfind(|(_, it)| match &it.stage {
        RebuildStage::Failed(error) => !matches!(error, RebuildError::Interrupted(_)),
        RebuildStage::Finished(snapshot) => !view.is_snapshot_of_current_job(snapshot),
        _ => false,
    });
    last_rebuild.map_or(0, |(&number, _)| number)
}

impl HistoryAccess {
    /// Spawns the task that commits a new snapshot whenever enough input has been pruned, which lets
    /// the log delete it.
    pub(super) fn start_pruner(self: &Arc<Self>, calls: &CallRouter) {
        tokio::spawn(Arc::clone(self).replace_pruned_input());
        tokio::spawn(Arc::clone(self).prune_unused_summaries());
        tokio::spawn(Arc::clone(self).poll_snapshot_failure());
        let history = Arc::clone(self);
        calls.add_handler(move |request| {
            let history = Arc::clone(&history);
            async move {
                match request {
                    Request::CountInput(read) => encode(&count_page(&history.node, read).await),
                    Request::GetPruneProgress(epoch) => encode(&history.describe_attempts(epoch)),
                    Request::RetrySnapshot => {
                        history.discard_failed_attempt();
                        encode(&Ok::<_, ApiError>(()))
                    }
                }
            }
        });
    }

    /// Returns why the log cannot delete the pruned input, if the last snapshot has failed.
    pub fn get_snapshot_failure(&self) -> Option<String> {
        self.prune_state.reported_failure.lock().clone()
    }

    /// Copies the pruner's failure to this node, so that no status request waits for the pruner.
    async fn poll_snapshot_failure(self: Arc<Self>) {
        loop {
            sleep(FAILURE_POLL_INTERVAL).await;
            let view = (self.node.get_view()).filter(|view| view.oldest_epoch > 0);
            let Some(pruner) = view.and_then(|view| find_pruner(&view)) else {
                continue;
            };
            let call = call_node(&self.node, pruner, &Request::GetPruneProgress(0));
            if let Ok(Ok(PruneProgress {
                snapshot, reason, ..
            })) = timeout(FAILURE_POLL_INTERVAL, call).await
            {
                *self.prune_state.reported_failure.lock() =
                    reason.filter(|_| snapshot == SnapshotState::Failed);
            }
        }
    }

    /// Makes the pruner of `view` repeat a failed attempt at once. If it is unreachable, it does so
    /// after [`FAILED_SNAPSHOT_DELAY`].
    pub async fn retry_snapshot(&self, view: &ClusterView) {
        if let Some(pruner) = find_pruner(view) {
            let call = call_node::<_, ()>(&self.node, pruner, &Request::RetrySnapshot);
            _ = timeout(RETRY_REQUEST_TIMEOUT, call).await;
        }
    }

    /// Returns whether the last attempt had failed.
    fn discard_failed_attempt(&self) -> bool {
        let mut attempt = self.prune_state.last_attempt.lock();
        (attempt.take_if(|it| it.outcome.0 == SnapshotState::Failed)).is_some()
    }

    /// Returns how far the cluster has got in freeing the input of the epochs that were pruned
    /// before the call, and that precede `before_epoch`.
    pub async fn get_prune_progress(&self, before_epoch: Epoch) -> Result<PruneProgress, ApiError> {
        // After this linearizable read, the view has every committed prune.
        self.node.get_latest(false).await?;
        let view = self.node.get_view().unwrap_or_default();
        let pruner = find_pruner(&view).ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, "no metadata replica is reachable")
        })?;
        let request = Request::GetPruneProgress(view.get_first_stored_epoch().min(before_epoch));
        call_node(&self.node, pruner, &request).await
    }

    /// Returns the current view, or a 503 error if another node prunes according to it.
    pub(super) fn get_pruner_view(&self) -> Result<Arc<ClusterView>, ApiError> {
        let node_id = self.node.node_id();
        (self
            .node
            .get_view()
            .filter(|view| find_pruner(view) == Some(node_id)))
        .ok_or_else(|| {
            let message = format!("node {node_id} does not commit snapshots");
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    /// Returns the progress in freeing the input that only epochs before `first_stored_epoch` need.
    fn describe_attempts(&self, first_stored_epoch: Epoch) -> Result<PruneProgress, ApiError> {
        let state = &self.prune_state;
        let attempt = (state.last_attempt.lock().clone())
            .filter(|it| it.first_stored_epoch >= first_stored_epoch || it.retry_time.is_some());
        let (snapshot, reason) = match (state.stall_cause.lock().clone(), attempt) {
            (Some(cause), _) => (SnapshotState::Failed, Some(cause)),
            (None, Some(attempt)) => attempt.outcome,
            (None, None) => (SnapshotState::Running, None),
        };
        Ok(PruneProgress {
            snapshot,
            first_log_epoch: self.get_pruner_view()?.get_first_log_epoch(),
            reason,
        })
    }

    /// Returns the `window_epochs` of job `version`, unless it is the first and no member has its binary.
    pub(super) async fn find_version_window(
        &self,
        view: &ClusterView,
        version: usize,
    ) -> Result<Option<Epoch>, ApiError> {
        let job = view.deployments.job_versions[..version].last();
        let window_epochs = job.map(|it| it.window_epochs);
        if job.is_some() && !view.may_have_other_build(version) {
            return Ok(window_epochs);
        }
        Ok((self.jobs.find_window(view, version).await?).or(window_epochs))
    }

    /// Returns the snapshot that a rebuild for `goal` has written or verified.
    async fn run_rebuild(&self, goal: RebuildGoal) -> Result<InputSnapshot, ApiError> {
        let after_number = find_last_obsolete_rebuild(&*self.get_pruner_view()?);
        loop {
            self.get_pruner_view()?;
            let (rebuild, report) = self.request_rebuild(goal, after_number).await?;
            *self.prune_state.stall_cause.lock() = match report {
                Some(RebuildReport::Stalled(cause)) => Some(cause),
                _ => None,
            };
            match rebuild.stage {
                RebuildStage::Finished(snapshot) => return Ok(snapshot),
                RebuildStage::Failed(error) => return Err(error.into()),
                _ => sleep(REBUILD_POLL_INTERVAL).await,
            }
        }
    }

    async fn replace_pruned_input(self: Arc<Self>) {
        let mut snapshotter = Snapshotter {
            history: &self,
            expired_epochs: 0..0,
            expired_bytes: 0,
            requested_epoch: None,
            uncommitted_snapshot: None,
            epoch_wait_start: None,
        };
        let (mut job_version, mut builds, mut failed_snapshot) = (0, BTreeSet::new(), None);
        loop {
            sleep(ATTEMPT_INTERVAL).await;
            let Ok(view) = self.get_pruner_view() else {
                continue;
            };
            if job_version != view.get_current_job_version() {
                job_version = view.get_current_job_version();
                self.discard_failed_attempt();
                snapshotter.requested_epoch = None;
            }
            let last_attempt = self.prune_state.last_attempt.lock().clone();
            if last_attempt.is_some_and(|it| it.retry_time > Some(Instant::now())) {
                continue;
            }
            // A former build may be the reason why its snapshot has failed the verification.
            let current_builds = view.nodes.values().filter_map(|it| it.job_build.clone());
            if std::mem::replace(&mut builds, current_builds.collect()) != builds {
                snapshotter
                    .uncommitted_snapshot
                    .take_if(|it| Some(*it) == failed_snapshot);
            }
            let mut retry_time = None;
            let result = snapshotter.update_snapshot(&view).await;
            let outcome = result.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot write a snapshot, so the log keeps the pruned input");
                if error.is_transient() || error.code() == ErrorCode::EpochPruned {
                    return (SnapshotState::Running, Some(error.to_string()));
                }
                retry_time = Some(Instant::now() + FAILED_SNAPSHOT_DELAY);
                snapshotter.requested_epoch = None;
                failed_snapshot = snapshotter.uncommitted_snapshot;
                let reason = format!(
                    "{error}; the next attempt starts within {FAILED_SNAPSHOT_DELAY:?}, or at the next prune"
                );
                (SnapshotState::Failed, Some(reason))
            });
            *self.prune_state.stall_cause.lock() = None;
            *self.prune_state.last_attempt.lock() = Some(Attempt {
                first_stored_epoch: view.get_first_stored_epoch(),
                outcome,
                retry_time,
            });
        }
    }
}

struct Snapshotter<'a> {
    history: &'a HistoryAccess,
    /// The epochs whose input only a snapshot still needs, as far as they have been measured.
    expired_epochs: Range<Epoch>,
    expired_bytes: u64,
    /// The `next_epoch` of the snapshot that is being written, which outlasts an outage of this task.
    requested_epoch: Option<Epoch>,
    /// Kept after a failed verification, so that retries do not fill the disks with copies.
    uncommitted_snapshot: Option<InputSnapshot>,
    /// The last complete epoch when an attempt last needed a later one, and since when it has.
    epoch_wait_start: Option<(Option<Epoch>, Instant)>,
}

impl Snapshotter<'_> {
    /// Replaces the input before the windows of all stored epochs with a snapshot, if there is enough.
    async fn update_snapshot(&mut self, view: &ClusterView) -> Result<Outcome, ApiError> {
        let history = self.history;
        let first_epoch = view.get_first_log_epoch();
        let explain = |state, reason: &str| Ok((state, Some(reason.to_owned())));
        let first_stored_epoch = view.get_first_stored_epoch();
        let Some(window_epochs) = self.find_longest_window(view).await? else {
            return explain(
                SnapshotState::Idle,
                "the epochs of the job's first binary are not all pruned yet",
            );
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
        if view.is_job_change_pending() {
            return explain(
                SnapshotState::Running,
                "another version of the job is being deployed",
            );
        }
        // All extensions of the social job keep the same events.
        if !matches!(history.jobs.get_event_format(), EventFormat::Social)
            && let Some(epoch) = self.find_incompatible_epoch(view)?
        {
            let reason = format!(
                "epoch {epoch} is retained, and its former version of the job may need events that the active one drops"
            );
            return explain(SnapshotState::Idle, &reason);
        }
        // The workers may be reading the current snapshot.
        if view.committed_checkpoint.is_none() {
            let nodes = history.node.get_status().await?.nodes;
            return match nodes.iter().find(|node| node.is_disk_full) {
                Some(node) => explain(
                    SnapshotState::Failed,
                    &format!(
                        "the disk of node {} is nearly full; free space on it for a checkpoint",
                        node.id
                    ),
                ),
                None => {
                    Ok(self.describe_epoch_wait(view, Some("the workers have no checkpoint yet")))
                }
            };
        }
        let is_newer = |snapshot: &InputSnapshot| {
            (first_epoch + 1..=next_epoch).contains(&snapshot.next_epoch)
                && view.is_snapshot_of_current_job(snapshot)
        };
        self.adopt_rebuilds(view, first_epoch + 1..=next_epoch);
        let break_even_bytes = self.compute_break_even_bytes(view, next_epoch).await;
        let snapshot = match self.uncommitted_snapshot.filter(is_newer) {
            Some(snapshot) => snapshot,
            None if (self.is_snapshot_due(view, next_epoch, break_even_bytes)).await? => {
                self.requested_epoch
                    .take_if(|it| !(first_epoch + 1..=next_epoch).contains(it));
                // A requested snapshot continues, since its parts already take space.
                if self.requested_epoch.is_none()
                    && self.expired_bytes < break_even_bytes
                    && let Some(node) = history
                        .find_node_without_space(view, break_even_bytes)
                        .await?
                {
                    let last_part_epoch = view.input_snapshot.unwrap_or_default().last_part_epoch;
                    let reason = format!(
                        "a new snapshot may be larger, and the disk of node {node} is nearly full; prune the epochs before {}",
                        last_part_epoch.saturating_add(window_epochs)
                    );
                    return explain(SnapshotState::Idle, &reason);
                }
                let goal = RebuildGoal::WriteSnapshot {
                    next_epoch: *self.requested_epoch.get_or_insert(next_epoch),
                    is_for_rollout: false,
                };
                let snapshot = history.run_rebuild(goal).await?;
                *self.uncommitted_snapshot.insert(snapshot)
            }
            None => {
                return explain(
                    SnapshotState::Idle,
                    "it is less than half the size of a new snapshot",
                );
            }
        };
        // The checks above are for the version of `view`, which a deployment may have replaced.
        if !view.is_snapshot_of_current_job(&snapshot) {
            return explain(SnapshotState::Running, "the job's version has changed");
        }
        let complete_epoch = *history.node.watch_complete().borrow();
        let required_epoch = snapshot.last_part_epoch.max(view.get_first_binary_epoch());
        if !view.has_seal_timer() && complete_epoch < Some(required_epoch) {
            return explain(
                SnapshotState::Waiting,
                "its snapshot takes effect after the next seal",
            );
        }
        let announcement = (history.epochs).wait_until_announced(required_epoch);
        if timeout(ATTEMPT_INTERVAL, announcement).await.is_err() {
            return Ok(self.describe_epoch_wait(view, None));
        }
        history
            .run_rebuild(RebuildGoal::VerifySnapshot(snapshot))
            .await?;
        let command = AdminCommand::CommitSnapshot(snapshot);
        wait_for_view(
            &history.node,
            history.node.administer(command).await?.version,
        )
        .await?;
        // An adopted snapshot may cover fewer epochs than this attempt can free.
        let state = match snapshot.next_epoch == next_epoch {
            true => SnapshotState::Idle,
            false => SnapshotState::Running,
        };
        let (next_epoch, byte_count) = (snapshot.next_epoch, snapshot.byte_count);
        tracing::info!(next_epoch, byte_count, "committed a snapshot of the input");
        Ok((state, None))
    }

    /// Returns the outcome of an attempt that needs more complete epochs. It is running, with `reason`,
    /// until they have stopped for [`EPOCH_STALL_TIMEOUT`].
    fn describe_epoch_wait(&mut self, view: &ClusterView, reason: Option<&str>) -> Outcome {
        let complete_epoch = *self.history.node.watch_complete().borrow();
        self.epoch_wait_start.take_if(|it| it.0 != complete_epoch);
        let (_, start_time) =
            (self.epoch_wait_start).get_or_insert((complete_epoch, Instant::now()));
        let interval =
            (view.settings.as_ref()).map_or(Duration::ZERO, |it| it.get_epoch_interval());
        if start_time.elapsed().saturating_sub(interval) < EPOCH_STALL_TIMEOUT {
            return (SnapshotState::Running, reason.map(str::to_owned));
        }
        let reason = format!(
            "{}, and no epoch has completed for {EPOCH_STALL_TIMEOUT:?}; see `gyre status`",
            reason.unwrap_or("its snapshot is in an incomplete epoch")
        );
        (SnapshotState::Waiting, Some(reason))
    }

    /// Returns the longest `window_epochs` of the job versions from the first stored epoch's to the
    /// active one. It is `None` if they include the first job, and no member has its binary.
    async fn find_longest_window(&self, view: &ClusterView) -> Result<Option<Epoch>, ApiError> {
        let first_version = view.find_job_version(view.get_first_stored_epoch());
        let mut max_window_epochs = 0;
        for version in first_version..=view.get_current_job_version().max(first_version) {
            let Some(window_epochs) = self.history.find_version_window(view, version).await? else {
                return Ok(None);
            };
            max_window_epochs = max_window_epochs.max(window_epochs);
        }
        Ok(Some(max_window_epochs))
    }

    /// Returns a readable epoch whose version of the job has another binary or other parameters than the
    /// active one.
    fn find_incompatible_epoch(&self, view: &ClusterView) -> Result<Option<Epoch>, ApiError> {
        for epoch in list_readable_epochs(view) {
            if !(self.history.jobs).has_active_classifier(view, view.find_job_version(epoch))? {
                return Ok(Some(epoch));
            }
        }
        Ok(None)
    }

    /// Continues a snapshot with its `next_epoch` in `next_epochs` that an earlier pruner has requested.
    /// Otherwise each restart of the pruner would append another snapshot to the log, and commit none.
    fn adopt_rebuilds(&mut self, view: &ClusterView, next_epochs: RangeInclusive<Epoch>) {
        let rebuilds = view.rebuilds.range(find_last_obsolete_rebuild(view) + 1..);
        for (_, rebuild) in rebuilds.filter(|(_, it)| !matches!(it.stage, RebuildStage::Failed(_)))
        {
            match rebuild.goal {
                RebuildGoal::WriteSnapshot {
                    next_epoch,
                    is_for_rollout: false,
                } if next_epochs.contains(&next_epoch) => self.requested_epoch = Some(next_epoch),
                RebuildGoal::VerifySnapshot(snapshot)
                    if next_epochs.contains(&snapshot.next_epoch) =>
                {
                    self.uncommitted_snapshot = Some(snapshot);
                }
                _ => {}
            }
        }
    }

    /// Returns the input that a snapshot at `next_epoch` must replace for the log not to grow.
    ///
    /// It is 0 if the current snapshot is deleted too, since the new one holds only deleted events.
    async fn compute_break_even_bytes(&self, view: &ClusterView, next_epoch: Epoch) -> u64 {
        match view.input_snapshot {
            Some(snapshot) if snapshot.last_part_epoch >= next_epoch => {
                let estimate = self.history.estimate_snapshot_bytes().await;
                estimate.unwrap_or(0).max(snapshot.byte_count)
            }
            _ => 0,
        }
    }

    /// Returns whether the input before `next_epoch` amounts to half of the current snapshot, which
    /// keeps the bytes written for snapshots proportional to the input.
    ///
    /// While a disk refuses input, any amount suffices if the current snapshot is deleted with it.
    /// `expired_bytes` is measured far enough to compare it with `break_even_bytes`.
    async fn is_snapshot_due(
        &mut self,
        view: &ClusterView,
        next_epoch: Epoch,
        break_even_bytes: u64,
    ) -> Result<bool, ApiError> {
        let first_epoch = view.get_first_log_epoch();
        if self.expired_epochs.start != first_epoch {
            (self.expired_epochs, self.expired_bytes) = (first_epoch..first_epoch, 0);
        }
        let required_bytes = view.input_snapshot.unwrap_or_default().byte_count / 2;
        if self.expired_epochs.end < next_epoch {
            let mut byte_count = self.expired_bytes;
            let max_bytes = required_bytes.max(break_even_bytes);
            for partition in 0..view.partitions.len() {
                let node = &self.history.node;
                let mut request = Some(ReadRequest {
                    partition,
                    from_epoch: self.expired_epochs.end,
                    to_epoch: next_epoch - 1,
                    cursor: None,
                });
                while let Some(read) = request.filter(|_| byte_count < max_bytes) {
                    let target = find_reader(node, partition);
                    let (page_bytes, cursor): (u64, Option<u64>) =
                        call_node(node, target, &Request::CountInput(read)).await?;
                    byte_count += page_bytes;
                    request = cursor.map(|_| ReadRequest { cursor, ..read });
                }
            }
            (self.expired_epochs.end, self.expired_bytes) = (next_epoch, byte_count);
        }
        if self.expired_bytes >= required_bytes {
            return Ok(true);
        }
        let last_part_epoch = view.input_snapshot.unwrap_or_default().last_part_epoch;
        if self.expired_bytes == 0 || last_part_epoch >= next_epoch {
            return Ok(false);
        }
        let nodes = self.history.node.get_status().await?.nodes;
        Ok((nodes.iter().filter_map(|node| node.disk)).any(|disk| disk.usable_bytes == 0))
    }
}

/// Returns the pins, and the first retained epoch of each job version whose binary some member runs.
fn list_readable_epochs(view: &ClusterView) -> Vec<Epoch> {
    let first_epochs = view
        .deployments
        .job_versions
        .iter()
        .map(|it| it.first_epoch);
    let available_epochs = (first_epochs.chain([view.oldest_epoch])).filter(|&epoch| {
        epoch >= view.oldest_epoch && view.is_job_available(view.find_job_version(epoch))
    });
    view.pins.iter().copied().chain(available_epochs).collect()
}

/// Returns the bytes of events in one page of the log, and the cursor of the next page.
async fn count_page(
    node: &NodeHandle,
    request: ReadRequest,
) -> Result<(u64, Option<u64>), ApiError> {
    let page = (node.read_epochs(request).await).map_err(ApiError::from_log_read)?;
    let batches = (page.batches.iter()).filter(|batch| batch.kind != BatchKind::SnapshotPart);
    let byte_count = batches.map(|batch| batch.payload.len() as u64).sum();
    Ok((byte_count, page.next_cursor))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempt_reuses_neither_a_failure_nor_a_snapshot_of_another_job_version() {
        let goal = RebuildGoal::WriteSnapshot {
            next_epoch: 5,
            is_for_rollout: false,
        };
        let create_snapshot = |id| InputSnapshot {
            id,
            ..InputSnapshot::default()
        };
        for (stage, is_reused) in [
            (RebuildStage::Running, true),
            (RebuildStage::Finished(create_snapshot(1 << 16)), true),
            (RebuildStage::Finished(create_snapshot(7)), false),
            (
                RebuildStage::Failed(RebuildError::Interrupted(String::new())),
                true,
            ),
            (
                RebuildStage::Failed(RebuildError::Permanent(String::new())),
                false,
            ),
            (
                RebuildStage::Failed(RebuildError::InsufficientMemory(String::new())),
                false,
            ),
        ] {
            let mut view = ClusterView::default();
            view.request_rebuild(goal, 0, Some(5)).unwrap();
            Arc::make_mut(view.rebuilds.values_mut().next().unwrap()).stage = stage.clone();
            let rebuild = view.find_rebuild(goal, find_last_obsolete_rebuild(&view));
            assert_eq!(rebuild.is_some(), is_reused, "{stage:?}");
        }
    }
}
