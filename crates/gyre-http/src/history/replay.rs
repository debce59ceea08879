//! The source for a reader that goes through consecutive epochs.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gyre_dataflow::QueryTransport;
use gyre_dataflow::codec::{decode, encode};
use gyre_model::Epoch;
use gyre_model::api::{RebuildPhase, RebuildProgress};
use gyre_node::Workers;
use gyre_protocol::control::{AdvanceRequest, RECENT_EPOCH_COUNT, RebuildGoal, RebuildStage};
use tokio::time::{Instant, sleep};

use super::HistoryAccess;
use crate::ApiError;
use crate::settings::wait_for_view;

/// How long a reader waits for an epoch of a replay before it gets a 202 reply.
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);
const ADVANCE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The lag in epochs at which a [`SequentialReader`] returns from a replay to the workers.
const CAUGHT_UP_EPOCH_COUNT: Epoch = 8;

/// What a reader does if no replay is near its epoch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReplayPolicy {
    Start,
    UseExisting,
}

/// Selects the source of each epoch for one subscriber.
///
/// The workers need more time for an epoch the older it is, so the oldest recent one can take longer
/// than the epoch interval. A reader that has needed a replay therefore stays on it until it has
/// caught up.
pub(crate) struct SequentialReader {
    history: Arc<HistoryAccess>,
    is_on_replay: AtomicBool,
}

impl SequentialReader {
    pub fn new(history: Arc<HistoryAccess>) -> Self {
        Self {
            history,
            is_on_replay: AtomicBool::new(false),
        }
    }

    /// Returns what has the results of the complete `epoch`: the workers if it is
    /// recent, and otherwise a replay, which will also serve the following epochs.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply until the replay has reached `epoch`, and its error if it has failed.
    pub async fn select_source(&self, epoch: Epoch) -> Result<Workers, ApiError> {
        let history = &self.history;
        let first_epoch = (history.find_previous_epoch(epoch).await?)
            .filter(|&it| history.epochs.check_retained(it).is_ok())
            .unwrap_or(epoch);
        if self.is_on_replay.load(Ordering::Relaxed)
            && history.get_age(epoch) > CAUGHT_UP_EPOCH_COUNT
            && let Ok(Ok(workers)) = history.find_replay(first_epoch, epoch).await
        {
            return Ok(workers);
        }
        let workers =
            (history.select_range_source(first_epoch, epoch, ReplayPolicy::Start)).await?;
        (self.is_on_replay).store(workers.is_rebuild(), Ordering::Relaxed);
        Ok(workers)
    }
}

impl HistoryAccess {
    /// Returns the number of complete epochs after `epoch`.
    pub(crate) fn get_age(&self, epoch: Epoch) -> Epoch {
        let last_epoch = self.node.watch_complete().borrow().unwrap_or(0);
        last_epoch.saturating_sub(epoch)
    }

    /// Returns the epoch before the complete `epoch`, unless another version of the job computed it.
    pub(crate) async fn find_previous_epoch(
        &self,
        epoch: Epoch,
    ) -> Result<Option<Epoch>, ApiError> {
        let epochs = &self.epochs;
        // A node knows the job version of an epoch once it has announced that epoch.
        if epochs
            .get_last_announced()
            .is_none_or(|last| last.epoch < epoch)
        {
            epochs.get_summary(epoch).await?;
        }
        let view = wait_for_view(&self.node, 0).await?;
        let has_same_job = |&it: &Epoch| view.find_job_version(it) == view.find_job_version(epoch);
        Ok(epoch.checked_sub(1).filter(has_same_job))
    }

    /// Like [`SequentialReader::select_source`], for the changes from `previous_epoch` to `epoch`.
    ///
    /// # Errors
    ///
    /// Also fails with 410 if `previous_epoch` is pruned.
    pub async fn select_change_source(
        &self,
        previous_epoch: Option<Epoch>,
        epoch: Epoch,
        policy: ReplayPolicy,
    ) -> Result<Workers, ApiError> {
        let first_epoch = previous_epoch.unwrap_or(epoch);
        let workers = self.select_range_source(first_epoch, epoch, policy).await?;
        // Workers that started after a prune have not computed the pruned epochs exactly.
        self.epochs.check_retained(first_epoch)?;
        Ok(workers)
    }

    /// Returns workers that answer all epochs from `first_epoch` through `epoch`.
    async fn select_range_source(
        &self,
        first_epoch: Epoch,
        epoch: Epoch,
        policy: ReplayPolicy,
    ) -> Result<Workers, ApiError> {
        if self.get_age(epoch) <= RECENT_EPOCH_COUNT
            && let Some(workers) = self.node.find_workers(epoch).await?
            && let Some(first_workers) = self.node.find_workers(first_epoch).await?
            && first_workers.generation() == workers.generation()
        {
            return Ok(workers);
        }
        let after_number = match self.find_replay(first_epoch, epoch).await? {
            Ok(workers) => return Ok(workers),
            Err(last_number) => last_number,
        };
        if policy == ReplayPolicy::UseExisting {
            return Err(ApiError::from_progress(RebuildProgress::new(first_epoch)));
        }
        let goal = RebuildGoal::Replay(first_epoch);
        let workers = self.open_rebuild(goal, after_number, first_epoch).await?;
        match advance_replay(&workers, (first_epoch, epoch)).await? {
            true => Ok(workers),
            false => Err(ApiError::from_progress(RebuildProgress::new(first_epoch))),
        }
    }

    /// Returns an existing replay that answers all epochs from `first_epoch` through `epoch`, or else
    /// the highest number of those that do not.
    async fn find_replay(
        &self,
        first_epoch: Epoch,
        epoch: Epoch,
    ) -> Result<Result<Workers, u64>, ApiError> {
        let view = wait_for_view(&self.node, 0).await?;
        let mut replays = Vec::from_iter(view.rebuilds.iter().filter_map(|(&number, rebuild)| {
            let attempt = rebuild.attempt.as_ref()?;
            (matches!(rebuild.goal, RebuildGoal::Replay(start) if start <= first_epoch)
                && rebuild.stage == RebuildStage::Ready
                && attempt.job_version == view.find_job_version(epoch))
            .then_some((Reverse(attempt.first_epoch), number, attempt.generation))
        }));
        replays.sort_unstable();
        for &(.., generation) in &replays {
            if let Some(workers) = self.node.find_generation(generation)
                && advance_replay(&workers, (first_epoch, epoch)).await?
            {
                return Ok(Ok(workers));
            }
        }
        Ok(Err(replays.iter().map(|it| it.1).max().unwrap_or(0)))
    }
}

/// Waits until the replay of `workers` answers `epochs`. Returns `false` if it has left them behind
/// or is far from them, and a 202 reply if it needs more time.
async fn advance_replay(workers: &Workers, epochs: AdvanceRequest) -> Result<bool, ApiError> {
    let deadline = Instant::now() + ADVANCE_TIMEOUT;
    loop {
        match decode::<Option<Epoch>>(&workers.query(0, None, encode(&epochs)).await?)? {
            None => return Ok(false),
            Some(verified_epoch) if verified_epoch >= epochs.1 => return Ok(true),
            replayed_epoch if Instant::now() >= deadline => {
                return Err(ApiError::from_progress(RebuildProgress {
                    phase: RebuildPhase::Computing,
                    replayed_epoch,
                    ..RebuildProgress::new(epochs.1)
                }));
            }
            Some(_) => sleep(ADVANCE_POLL_INTERVAL).await,
        }
    }
}
