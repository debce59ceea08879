//! Carries out the steps of [`plan_erasure`] on the pruner, and tells all nodes why they are overdue.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gyre_control::pruner::{ErasureStep, PruneError, PruneOutcome, plan_erasure};
use gyre_model::Epoch;
use gyre_protocol::control::{AdminCommand, ClusterView};
use tokio::time::{Instant, sleep};

use super::HistoryAccess;
use crate::settings::wait_for_view;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The time for consecutive steps after which the erasure is overdue, although none has failed.
const WORK_TIMEOUT: Duration = Duration::from_secs(3600);

/// The longest pause after the files or the archive could not be erased. Each attempt lists the archive.
const FAILED_ERASURE_DELAY: Duration = Duration::from_secs(600);

/// What a step has found.
enum Progress {
    Idle,
    /// The erasure waits for what the text names.
    Working(String),
    /// It cannot continue for this reason.
    Blocked(String),
}

/// What the pruner remembers between steps. Another pruner needs none of it.
#[derive(Default)]
struct DriverState {
    /// Since when every step has been [`Progress::Working`].
    work_start: Option<Instant>,
    /// Whether the last step was [`Progress::Blocked`].
    was_blocked: bool,
    /// The epoch of the last failed [`ErasureStep::EraseFiles`], the time of its repetition, and the reason.
    failed_erasure: Option<(Epoch, Instant, String)>,
    /// The last epoch for which a snapshot has been forced.
    forced_epoch: Epoch,
}

impl HistoryAccess {
    /// Runs forever, and acts while this node is the pruner and a pruned deletion is not erased.
    pub(super) async fn run_erasures(self: Arc<Self>) {
        let mut state = DriverState::default();
        loop {
            sleep(POLL_INTERVAL).await;
            let view = self.get_pruner_view().ok().filter(|view| {
                view.deployments.erasure.is_some()
                    && (view.settings.as_ref()).is_some_and(|settings| settings.has_job_builds())
                    && view.iterate_stored_user_jobs().next().is_none()
            });
            let progress = match view {
                None => Progress::Idle,
                Some(view) => match self.execute_step(&view, &mut state).await {
                    Ok(progress) => progress,
                    Err(PruneError::Transient(error)) => Progress::Working(error),
                    Err(PruneError::Persistent(error)) => Progress::Blocked(error),
                },
            };
            state.was_blocked = matches!(progress, Progress::Blocked(_));
            let work_start = state.work_start.take().unwrap_or_else(Instant::now);
            let issue = match progress {
                Progress::Idle => None,
                Progress::Working(cause) => {
                    state.work_start = Some(work_start);
                    (work_start.elapsed() >= WORK_TIMEOUT)
                        .then(|| format!("it has run for over {WORK_TIMEOUT:?}: {cause}"))
                }
                Progress::Blocked(reason) => Some(reason),
            };
            let mut last_issue = self.prune_state.erasure_issue.lock();
            if let (None, Some(reason)) = (&*last_issue, &issue) {
                tracing::warn!(reason, "the erasure of deleted accounts is overdue");
            }
            *last_issue = issue;
        }
    }

    async fn execute_step(
        &self,
        view: &ClusterView,
        state: &mut DriverState,
    ) -> Result<Progress, PruneError> {
        let since_origin = SystemTime::now().duration_since(UNIX_EPOCH);
        let time = since_origin.unwrap_or_default().as_millis() as u64;
        let window_epochs = self.find_longest_window(view).await?;
        let interval = self.node.settings().erasure_interval;
        let command = match plan_erasure(view, window_epochs, time, interval, state.was_blocked) {
            ErasureStep::Idle => return Ok(Progress::Idle),
            ErasureStep::Blocked(reason) => return Ok(Progress::Blocked(reason)),
            ErasureStep::ForceSnapshot(epoch) => {
                return self.continue_snapshot(view, epoch, state).await;
            }
            ErasureStep::EraseFiles(epoch) => {
                return self.continue_file_erasure(view, epoch, state).await;
            }
            ErasureStep::Administer(command) => command,
        };
        let view = (self.node.administer(AdminCommand::Erasure(command))).await?;
        wait_for_view(&self.node, view.version).await?;
        Ok(Progress::Working("its next step has started".to_owned()))
    }

    /// Forces a snapshot for the first stored `epoch`, unless that could make a disk refuse input.
    async fn continue_snapshot(
        &self,
        view: &ClusterView,
        epoch: Epoch,
        state: &mut DriverState,
    ) -> Result<Progress, PruneError> {
        // If `max_age` keeps pruning, the pruner itself waits for space.
        if state.forced_epoch < epoch && !view.will_prune_before(Epoch::MAX) {
            // The parts, and as much in temporary files.
            let estimate = self.estimate_snapshot_bytes().await.unwrap_or(0);
            let partition_bytes = 2 * estimate / view.partitions.len() as u64;
            for node in self.node.get_status().await?.nodes {
                let needed_bytes = partition_bytes * node.partitions.len() as u64;
                if (node.disk).is_some_and(|disk| disk.usable_bytes < needed_bytes) {
                    return Ok(Progress::Blocked(format!(
                        "its snapshot needs {} MiB on the disk of node {}; free space on it",
                        needed_bytes >> 20,
                        node.id
                    )));
                }
            }
            state.forced_epoch = epoch;
        }
        let mut pruner = self.prune_state.pruner.lock();
        pruner.force_snapshot(epoch);
        Ok(match pruner.get_outcome(epoch) {
            PruneOutcome::Idle(Some(reason)) | PruneOutcome::Failed(reason) => {
                Progress::Blocked(format!("the log keeps the pruned input: {reason}"))
            }
            PruneOutcome::Running(Some(reason)) | PruneOutcome::Waiting(reason) => {
                Progress::Working(reason)
            }
            PruneOutcome::Idle(None) | PruneOutcome::Running(None) => {
                Progress::Working("its snapshot is being written".to_owned())
            }
        })
    }

    async fn continue_file_erasure(
        &self,
        view: &ClusterView,
        epoch: Epoch,
        state: &mut DriverState,
    ) -> Result<Progress, PruneError> {
        if let Some(node) = super::erasure::iterate_down_nodes(view).next() {
            return Ok(Progress::Blocked(format!("node {node} is down")));
        }
        if let Some((failed_epoch, retry_time, reason)) = &state.failed_erasure
            && *failed_epoch == epoch
            && Instant::now() < *retry_time
        {
            return Ok(Progress::Blocked(reason.clone()));
        }
        let progress = self.erase_files(epoch).await?;
        if progress.exceptions.is_empty() || progress.waiting_for.is_some() {
            let cause = progress.waiting_for.unwrap_or("its commit".to_owned());
            return Ok(Progress::Working(format!("it waits for {cause}")));
        }
        let delay = FAILED_ERASURE_DELAY.min(self.node.settings().erasure_interval);
        let reason = progress.exceptions.join("; ");
        state.failed_erasure = Some((epoch, Instant::now() + delay, reason.clone()));
        Ok(Progress::Blocked(reason))
    }
}
