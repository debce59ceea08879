//! Following announcements, and resolving the epoch that a request names.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::control::{ControlError, EncodedSummary, limit_summaries};
use jiff::Timestamp;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::ApiError;
use crate::limited_work::run_within_limit;
use crate::metrics::ServerMetrics;

/// The number of recent summaries that are served without a request to the control service.
const CACHE_CAPACITY: usize = 128;

/// How long a request waits for the announcement of an epoch that is known to be complete.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// The most requests for summaries outside the cache that wait in the control service.
const MAX_CONCURRENT_READS: usize = 16;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The complete epochs, as one node knows them.
#[derive(Clone)]
pub struct EpochTracker {
    node: NodeHandle,
    /// The summaries of consecutive epochs, ending at the last announced one.
    recent_summaries: watch::Receiver<VecDeque<EncodedSummary>>,
    read_limit: Arc<Semaphore>,
}

impl EpochTracker {
    /// Spawns the task that follows the announcements of `node`.
    pub(crate) fn start(node: NodeHandle, metrics: Arc<ServerMetrics>) -> Self {
        let (sender, recent_summaries) = watch::channel(VecDeque::new());
        tokio::spawn(follow_announcements(node.clone(), sender, metrics));
        Self {
            node,
            recent_summaries,
            read_limit: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
        }
    }

    /// Runs `read`, a request to the control service, within [`MAX_CONCURRENT_READS`].
    async fn limit_read<T: Send + 'static, Read: Future<Output = T> + Send + 'static>(
        &self,
        read: impl FnOnce(NodeHandle) -> Read,
    ) -> Result<T, ApiError> {
        run_within_limit(
            &self.read_limit,
            "old summaries",
            read(self.node.clone()).map(Ok),
        )
        .await
    }

    async fn read_summary_at(
        &self,
        time: u64,
    ) -> Result<Result<Option<EncodedSummary>, ControlError>, ApiError> {
        (self.limit_read(|node| async move { node.get_summary_at(time).await })).await
    }

    /// Returns the summary of the last epoch announced to this node. Other nodes may be ahead.
    pub fn get_last_announced(&self) -> Option<EncodedSummary> {
        self.recent_summaries.borrow().back().cloned()
    }

    /// Like [`Self::get_last_announced`], but `None` while the cache lags behind the node.
    pub(crate) fn predict_latest(&self) -> Option<EncodedSummary> {
        let complete_epoch = *self.node.watch_complete().borrow();
        (self.get_last_announced()).filter(|summary| Some(summary.epoch) == complete_epoch)
    }

    /// Waits until `epoch` has been announced to this node.
    pub async fn wait_until_announced(&self, epoch: Epoch) {
        wait_for_summary(self.recent_summaries.clone(), epoch).await;
    }

    /// Returns the oldest epoch that has not been pruned.
    pub fn get_oldest_epoch(&self) -> Epoch {
        self.node.get_view().map_or(0, |view| view.oldest_epoch)
    }

    /// Returns a 410 error if `epoch` has been pruned.
    pub fn check_retained(&self, epoch: Epoch) -> Result<(), ApiError> {
        let view = self.node.get_view();
        Ok(view.map_or(Ok(()), |view| view.check_retained(epoch))?)
    }

    /// Returns the summary of `epoch`, which must be complete.
    pub async fn get_summary(&self, epoch: Epoch) -> Result<EncodedSummary, ApiError> {
        Ok(self.get_summaries(epoch, epoch, 1).await?.swap_remove(0))
    }

    /// Returns at least one of the summaries of epochs `from`, `from + step`, ... `to`.
    ///
    /// `from` must be complete.
    pub async fn get_summaries(
        &self,
        from: Epoch,
        to: Epoch,
        step: u64,
    ) -> Result<Vec<EncodedSummary>, ApiError> {
        let create_error = || {
            let message =
                format!("epoch {from} is complete, but this node has not received it yet");
            ApiError::new(ErrorCode::Unavailable, message)
        };
        self.check_retained(from)?;
        // The epochs after a pinned one may be pruned.
        let to = if from < self.get_oldest_epoch() {
            from
        } else {
            to
        };
        timeout(ANNOUNCEMENT_TIMEOUT, self.wait_until_announced(from))
            .await
            .map_err(|_| create_error())?;
        let summaries = match self.get_cached_summaries(from, to, step) {
            Some(summaries) => summaries,
            None => {
                (self.limit_read(|node| async move { node.get_summaries(from, to, step).await }))
                    .await??
            }
        };
        if summaries.is_empty() {
            Err(create_error())
        } else {
            Ok(summaries)
        }
    }

    /// Returns the summary of the last complete epoch, or a 404 error if there is none.
    ///
    /// Unless `allow_stale` is set, the epoch is at least the last one that any node has announced.
    pub async fn get_latest(&self, allow_stale: bool) -> Result<EncodedSummary, ApiError> {
        let latest = self.node.get_latest(allow_stale).await?;
        latest.ok_or_else(create_no_epoch_error)
    }

    /// Returns the summary of the last epoch up to `latest` that was sealed by `time`.
    pub(crate) async fn find_sealed_by(
        &self,
        latest: &EncodedSummary,
        time: Timestamp,
    ) -> Result<Option<EncodedSummary>, ApiError> {
        let Ok(time) = u64::try_from(time.as_millisecond()) else {
            return Ok(None);
        };
        if latest.sealed_at <= time {
            return Ok(Some(latest.clone()));
        }
        // The node searches only the summaries that it has received.
        self.get_summary(latest.epoch).await?;
        Ok(self.read_summary_at(time).await??)
    }

    /// Returns the first epoch sealed at or after `time`, which may be the successor of `latest`, or
    /// a 410 error if pruning has made it unknown.
    pub(crate) async fn find_first_sealed_since(
        &self,
        latest: &EncodedSummary,
        time: Timestamp,
    ) -> Result<Epoch, ApiError> {
        let Ok(previous_time) = u64::try_from((time.as_nanosecond() - 1).div_euclid(1_000_000))
        else {
            return Ok(0);
        };
        if latest.sealed_at <= previous_time {
            return Ok(latest.epoch + 1);
        }
        match self.read_summary_at(previous_time).await? {
            Ok(summary) => Ok(summary.map_or(0, |summary| summary.epoch + 1)),
            Err(error @ ControlError::Pruned { epoch, .. }) => {
                // The times of the epochs before the first stored one are unknown.
                let is_stored = (self.node.get_view())
                    .is_some_and(|view| epoch >= view.get_first_stored_epoch());
                match is_stored || self.get_summary(epoch + 1).await?.sealed_at == previous_time + 1
                {
                    true => Ok(epoch + 1),
                    false => Err(error.into()),
                }
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the first pinned epoch from `epoch` on.
    pub(crate) fn find_next_pin(&self, epoch: Epoch) -> Option<Epoch> {
        let view = self.node.get_view()?;
        view.pins.iter().copied().find(|&pin| pin >= epoch)
    }

    /// Returns the default start of a range through `to_epoch`: the oldest epoch, or the first pin if
    /// `to_epoch` is a pin before it. It never follows `to_epoch`, because an empty range would hide
    /// that the epoch is pruned.
    pub(crate) fn get_default_start(&self, to_epoch: Option<Epoch>) -> Epoch {
        let oldest_epoch = self.get_oldest_epoch();
        match to_epoch.filter(|&epoch| epoch < oldest_epoch) {
            Some(epoch) if self.check_retained(epoch).is_err() => epoch,
            Some(epoch) => self.find_next_pin(0).unwrap_or(epoch).min(epoch),
            None => oldest_epoch,
        }
    }

    /// Returns the summary of the last complete epoch sealed by `time`, or a 404 error.
    pub(crate) async fn resolve_time(
        &self,
        time: Timestamp,
        allow_stale: bool,
    ) -> Result<EncodedSummary, ApiError> {
        let latest = self.get_latest(allow_stale).await?;
        self.find_sealed_by(&latest, time).await?.ok_or_else(|| {
            let message = format!("no retained epoch was sealed by {time}");
            ApiError::new(ErrorCode::NotFound, message)
        })
    }

    /// Returns the summary of `epoch` if it is recent and not known to be pruned.
    pub(crate) fn find_cached_summary(&self, epoch: Epoch) -> Option<EncodedSummary> {
        self.check_retained(epoch).ok()?;
        self.get_cached_summaries(epoch, epoch, 1)?.pop()
    }

    fn get_cached_summaries(
        &self,
        from: Epoch,
        to: Epoch,
        step: u64,
    ) -> Option<Vec<EncodedSummary>> {
        let recent = self.recent_summaries.borrow();
        let skip_count = from.checked_sub(recent.front()?.epoch)?;
        let summaries = recent
            .iter()
            .skip(skip_count as usize)
            .step_by(step as usize);
        Some(
            summaries
                .take_while(|summary| summary.epoch <= to)
                .cloned()
                .collect(),
        )
    }
}

pub(crate) fn create_no_epoch_error() -> ApiError {
    ApiError::new(ErrorCode::EpochNotComplete, "epoch 0 is not complete yet")
}

/// Waits until `recent_summaries` ends at `epoch` or later.
async fn wait_for_summary(
    mut recent_summaries: watch::Receiver<VecDeque<EncodedSummary>>,
    epoch: Epoch,
) {
    let is_announced =
        |recent: &VecDeque<EncodedSummary>| recent.back().is_some_and(|last| last.epoch >= epoch);
    // The sender ends only with the runtime, which is about to drop this task too.
    if recent_summaries.wait_for(is_announced).await.is_err() {
        std::future::pending().await
    }
}

async fn follow_announcements(
    node: NodeHandle,
    sender: watch::Sender<VecDeque<EncodedSummary>>,
    metrics: Arc<ServerMetrics>,
) {
    let mut announcements = node.watch_complete();
    let mut next_epoch = 0;
    while !sender.is_closed() {
        let announcement = announcements
            .wait_for(|epoch| *epoch >= Some(next_epoch))
            .await;
        let Ok(Some(last_epoch)) = announcement.map(|epoch| *epoch) else {
            return;
        };
        // After a start or a long interruption, the cache restarts at the last epoch.
        let is_contiguous = next_epoch > 0 && last_epoch - next_epoch < CACHE_CAPACITY as u64;
        let first_epoch = if is_contiguous {
            next_epoch
        } else {
            last_epoch
        };
        let summaries = node
            .get_summaries(first_epoch, last_epoch, 1)
            .await
            .unwrap_or_default();
        let Some(last_summary) = summaries.last() else {
            next_epoch = 0;
            sleep(RETRY_DELAY).await;
            continue;
        };
        next_epoch = last_summary.epoch + 1;
        if is_contiguous {
            summaries
                .iter()
                .for_each(|summary| metrics.record_announcement(summary));
        }
        sender.send_modify(|recent| {
            if !is_contiguous {
                recent.clear();
            }
            recent.extend(summaries);
            let newest_summaries = recent.iter().rev().take(CACHE_CAPACITY);
            let kept_count = limit_summaries(newest_summaries, |summary| &summary.payload).count();
            recent.drain(..recent.len() - kept_count);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    /// A panic would reach the client as a final 500, and a return as an announcement.
    #[test]
    fn wait_for_an_announcement_stays_pending_while_the_node_stops() {
        let (sender, receiver) = watch::channel(VecDeque::new());
        let mut wait = pin!(wait_for_summary(receiver, 0));
        assert!(wait.as_mut().now_or_never().is_none());
        drop(sender);
        assert!(wait.now_or_never().is_none());
    }
}
