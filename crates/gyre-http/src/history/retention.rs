//! Drives this node's [`Pruner`], and reports the progress of the one that acts.

use std::sync::Arc;
use std::time::Duration;

use gyre_control::pruner::{
    InputSize, PruneAction, PruneError, PruneOutcome, PruneReply, Pruner, find_pruner,
    find_snapshot_epoch,
};
use gyre_dataflow::codec::encode;
use gyre_model::api::{ErrorCode, PruneProgress, SnapshotForcing, SnapshotState};
use gyre_model::{Epoch, EventBatch, EventFormat};
use gyre_protocol::Instant;
use gyre_protocol::control::{ClusterView, DeletionEpochs, compute_erasure_bound};
use gyre_protocol::input::{BatchKind, ReadRequest, SavedBatch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::HistoryAccess;
use crate::ApiError;
use crate::calls::{Call, CallRouter, Endpoint, call_node};
use crate::log_scan::find_reader;
use crate::settings::wait_for_view;

/// How long the reply to a prune waits for a pruner that does not answer.
const RETRY_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// How often each node asks the pruner whether the snapshot has failed or an erasure is overdue.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Returns the [`PageCount`] of one page of the log.
    CountInput(ReadRequest),
    /// Returns the progress in freeing the input before this epoch. It goes to the pruner.
    GetPruneProgress(Epoch),
    /// Makes the pruner discard a failed attempt, so that the next one starts at once.
    RetrySnapshot,
    /// Like `GetPruneProgress`, after [`Pruner::force_snapshot`].
    ForceSnapshot(Epoch),
    /// Returns why the erasure is overdue. It goes to the pruner.
    GetErasureIssue,
    /// Like `ForceSnapshot`, if the erasure of a deleted account needs that.
    PrepareErasure(Epoch),
}

#[derive(Serialize, Deserialize)]
pub(super) struct PageCount {
    size: InputSize,
    pub deletion_epochs: Option<DeletionEpochs>,
    pub next_cursor: Option<u64>,
}

impl Call for Request {
    const ENDPOINT: Endpoint = Endpoint::History;
}

impl From<ApiError> for PruneError {
    fn from(error: ApiError) -> Self {
        match error.is_transient() || error.code() == ErrorCode::EpochPruned {
            true => Self::Transient(error.to_string()),
            false => Self::Persistent(error.to_string()),
        }
    }
}

/// What a node knows about the pruner's attempts.
#[derive(Default)]
pub(super) struct PruneState {
    pub pruner: Mutex<Pruner>,
    /// Why the snapshot has failed, as the pruner has last reported it to this node.
    reported_failure: Mutex<Option<String>>,
    /// Why the erasure is overdue, if this node is the pruner.
    pub erasure_issue: Mutex<Option<String>>,
    /// Why the scans for pruned deletions keep failing, if this node is the pruner.
    pub scan_failure: Mutex<Option<String>>,
    /// The pruner's `erasure_issue` or `scan_failure`, as it has last reported that to this node.
    reported_erasure_issue: Mutex<Option<String>>,
}

impl HistoryAccess {
    /// Spawns the task that commits a new snapshot whenever enough input has been pruned, which lets
    /// the log delete it.
    pub(super) fn start_pruner(self: &Arc<Self>, calls: &CallRouter) {
        tokio::spawn(Arc::clone(self).run_pruner());
        tokio::spawn(Arc::clone(self).prune_unused_summaries());
        tokio::spawn(Arc::clone(self).run_deletion_scans());
        tokio::spawn(Arc::clone(self).run_erasures());
        tokio::spawn(Arc::clone(self).poll_pruner_issues());
        let history = Arc::clone(self);
        calls.add_handler(move |request| {
            let history = Arc::clone(&history);
            async move {
                match request {
                    Request::CountInput(read) => encode(&history.count_page(read).await),
                    Request::GetErasureIssue => {
                        let issue = history.prune_state.erasure_issue.lock().clone();
                        let scan_failure = history.prune_state.scan_failure.lock().clone();
                        encode(&Ok::<_, ApiError>(issue.or(scan_failure)))
                    }
                    Request::GetPruneProgress(epoch) => encode(&history.describe_attempts(epoch)),
                    Request::ForceSnapshot(epoch) => {
                        history.prune_state.pruner.lock().force_snapshot(epoch);
                        encode(&history.describe_attempts(epoch))
                    }
                    Request::PrepareErasure(epoch) => encode(&history.prepare_erasure(epoch).await),
                    Request::RetrySnapshot => {
                        history.prune_state.pruner.lock().discard_failed_attempt();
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

    /// Returns why the erasure of deleted accounts is overdue, if it is.
    pub fn get_erasure_issue(&self) -> Option<String> {
        self.prune_state.reported_erasure_issue.lock().clone()
    }

    /// Copies the pruner's failures to this node, so that no status request waits for the pruner.
    async fn poll_pruner_issues(self: Arc<Self>) {
        loop {
            sleep(FAILURE_POLL_INTERVAL).await;
            let view = (self.node.get_view()).filter(|view| view.oldest_epoch > 0);
            let Some((pruner, view)) = view.and_then(|view| Some((find_pruner(&view)?, view)))
            else {
                continue;
            };
            let call = call_node(&self.node, pruner, &Request::GetErasureIssue);
            if view.get_first_unerased_epoch(view.oldest_epoch).is_none() {
                *self.prune_state.reported_erasure_issue.lock() = None;
            } else if let Ok(Ok(issue)) = timeout(FAILURE_POLL_INTERVAL, call).await {
                *self.prune_state.reported_erasure_issue.lock() = issue;
            }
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
    /// after its own delay.
    pub async fn retry_snapshot(&self, view: &ClusterView) {
        if let Some(pruner) = find_pruner(view) {
            let call = call_node::<_, ()>(&self.node, pruner, &Request::RetrySnapshot);
            _ = timeout(RETRY_REQUEST_TIMEOUT, call).await;
        }
    }

    /// Returns how far the cluster has got in freeing the input of the epochs that were pruned
    /// before the call, and that precede `before_epoch`.
    pub async fn get_prune_progress(
        &self,
        before_epoch: Epoch,
        forcing: SnapshotForcing,
    ) -> Result<PruneProgress, ApiError> {
        // After this linearizable read, the view has every committed prune.
        self.node.get_latest(false).await?;
        let view = self.node.get_view().unwrap_or_default();
        let pruner = find_pruner(&view).ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, "no metadata replica is reachable")
        })?;
        let epoch = view.get_first_stored_epoch().min(before_epoch);
        let request = match forcing {
            SnapshotForcing::Never => Request::GetPruneProgress(epoch),
            SnapshotForcing::ForErasure => Request::PrepareErasure(epoch),
            SnapshotForcing::Always => Request::ForceSnapshot(epoch),
        };
        call_node(&self.node, pruner, &request).await
    }

    /// Forces a snapshot if the log may hold a deletion that is due at `first_stored_epoch`. The returned
    /// progress is not idle while that is unknown.
    async fn prepare_erasure(&self, first_stored_epoch: Epoch) -> Result<PruneProgress, ApiError> {
        let view = self.get_pruner_view()?;
        if view.iterate_stored_user_jobs().next().is_some() {
            (self.prune_state.pruner.lock()).force_snapshot(first_stored_epoch);
            return self.describe_attempts(first_stored_epoch);
        }
        let window_epochs = self.find_longest_window(&view).await?;
        let view = self.get_pruner_view()?;
        let is_scanned = view.get_first_unscanned_epoch()
            >= compute_erasure_bound(first_stored_epoch, window_epochs);
        let forced_epoch = match !is_scanned && self.prune_state.scan_failure.lock().is_some() {
            true => Some(first_stored_epoch),
            false => find_snapshot_epoch(&view, first_stored_epoch, window_epochs),
        };
        if let Some(epoch) = forced_epoch {
            self.prune_state.pruner.lock().force_snapshot(epoch);
        }
        let mut progress = self.describe_attempts(first_stored_epoch)?;
        if progress.snapshot == SnapshotState::Idle {
            match forced_epoch {
                Some(_) if progress.reason.is_some() => progress.snapshot = SnapshotState::Failed,
                None if !is_scanned => {
                    (progress.snapshot, progress.reason) = (SnapshotState::Running, None);
                }
                _ => {}
            }
        }
        Ok(progress)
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
        let outcome = self
            .prune_state
            .pruner
            .lock()
            .get_outcome(first_stored_epoch);
        let (snapshot, reason) = match outcome {
            PruneOutcome::Idle(reason) => (SnapshotState::Idle, reason),
            PruneOutcome::Running(reason) => (SnapshotState::Running, reason),
            PruneOutcome::Waiting(reason) => (SnapshotState::Waiting, Some(reason)),
            PruneOutcome::Failed(reason) => (SnapshotState::Failed, Some(reason)),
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

    async fn run_pruner(self: Arc<Self>) {
        let (pruner, node, start_time) = (
            &self.prune_state.pruner,
            &self.node,
            tokio::time::Instant::now(),
        );
        let get_time = || Instant::from_origin(start_time.elapsed());
        loop {
            let view = node.get_view().unwrap_or_default();
            let complete_epoch = *node.watch_complete().borrow();
            let action =
                pruner
                    .lock()
                    .poll_action(get_time(), node.node_id(), &view, complete_epoch);
            let reply = self.execute_action(action).await;
            pruner.lock().handle_reply(get_time(), reply);
        }
    }

    async fn execute_action(&self, action: PruneAction) -> Result<PruneReply, PruneError> {
        let node = &self.node;
        Ok(match action {
            PruneAction::Sleep(duration) => {
                sleep(duration).await;
                PruneReply::Done
            }
            PruneAction::FindWindow(view, version) => {
                PruneReply::Window(version, self.find_version_window(&view, version).await?)
            }
            PruneAction::CheckCompatibility(view, version) => {
                // All extensions of the social job keep the same events.
                let is_compatible = matches!(self.jobs.get_event_format(), EventFormat::Social)
                    || self.jobs.has_active_classifier(&view, version)?;
                PruneReply::Compatibility(version, is_compatible)
            }
            PruneAction::EstimateSnapshot => {
                PruneReply::SnapshotBytes(self.estimate_snapshot_bytes().await.unwrap_or(0))
            }
            PruneAction::GetStatus => PruneReply::Nodes(node.get_status().await?.nodes),
            PruneAction::CountInput(requests) => {
                let calls = requests.into_iter().map(|it| self.request_page_count(it));
                let counts = futures::future::try_join_all(calls).await?.into_iter();
                PruneReply::InputBytes(counts.map(|it| (it.size, it.next_cursor)).collect())
            }
            PruneAction::GetRebuildReport(generation) => {
                PruneReply::Rebuild(node.get_rebuild_report(generation).await?)
            }
            PruneAction::Administer(command) => {
                wait_for_view(node, node.administer(command).await?.version).await?;
                PruneReply::Done
            }
        })
    }

    /// Counts one page of the log on a node that stores it.
    pub(super) async fn request_page_count(
        &self,
        request: ReadRequest,
    ) -> Result<PageCount, ApiError> {
        let target = find_reader(&self.node, request.partition);
        call_node(&self.node, target, &Request::CountInput(request)).await
    }

    async fn count_page(&self, request: ReadRequest) -> Result<PageCount, ApiError> {
        let page = (self.node.read_epochs(request).await).map_err(ApiError::from_log_read)?;
        let find_deletion = |batch: &SavedBatch| {
            let has_deletions = batch.kind == BatchKind::Events
                && EventBatch::new(&batch.payload).is_ok_and(|events| events.has_deletions());
            has_deletions.then(|| DeletionEpochs::new(batch.epoch))
        };
        Ok(PageCount {
            size: InputSize::measure_batches(&page.batches),
            deletion_epochs: DeletionEpochs::merge_ranges(page.batches.iter().map(find_deletion)),
            next_cursor: page.next_cursor,
        })
    }
}
