//! Following announcements, and resolving the epoch that a request names.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use gyre_cluster::NodeHandle;
use gyre_cluster::control::Summary;
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use jiff::Timestamp;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use crate::ApiError;
use crate::extract::{Path, Query};
use crate::metrics::ServerMetrics;

/// The number of recent summaries that are served without a request to the control service.
const CACHE_CAPACITY: usize = 128;

/// How long a request waits for the announcement of an epoch that is known to be complete.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(5);

const MAX_WAIT_MS: u64 = 3_600_000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The complete epochs, as one node knows them.
#[derive(Clone)]
pub struct EpochTracker {
    node: NodeHandle,
    /// The summaries of consecutive epochs, ending at the last announced one.
    recent_summaries: watch::Receiver<VecDeque<Summary>>,
}

impl EpochTracker {
    /// Spawns the task that follows the announcements of `node`.
    pub(crate) fn start(node: NodeHandle, metrics: Arc<ServerMetrics>) -> Self {
        let (sender, recent_summaries) = watch::channel(VecDeque::new());
        tokio::spawn(follow_announcements(node.clone(), sender, metrics));
        Self {
            node,
            recent_summaries,
        }
    }

    /// Returns the summary of the last epoch announced to this node. Other nodes may be ahead.
    pub fn get_last_announced(&self) -> Option<Summary> {
        self.recent_summaries.borrow().back().cloned()
    }

    /// Waits until `epoch` has been announced to this node.
    pub async fn wait_until_announced(&self, epoch: Epoch) {
        let mut receiver = self.recent_summaries.clone();
        let is_announced =
            |recent: &VecDeque<Summary>| recent.back().is_some_and(|last| last.epoch >= epoch);
        receiver
            .wait_for(is_announced)
            .await
            .expect("the sender outlives its receivers");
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
    pub async fn get_summary(&self, epoch: Epoch) -> Result<Summary, ApiError> {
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
    ) -> Result<Vec<Summary>, ApiError> {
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
            None => self.node.get_summaries(from, to, step).await?,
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
    pub async fn get_latest(&self, allow_stale: bool) -> Result<Summary, ApiError> {
        let latest = self.node.get_latest(allow_stale).await?;
        latest.ok_or_else(|| {
            ApiError::new(ErrorCode::EpochNotComplete, "epoch 0 is not complete yet")
        })
    }

    /// Returns the summary of the last epoch up to `latest` that was sealed by `time`.
    pub(crate) async fn find_sealed_by(
        &self,
        latest: &Summary,
        time: Timestamp,
    ) -> Result<Option<Summary>, ApiError> {
        let Ok(time) = u64::try_from(time.as_millisecond()) else {
            return Ok(None);
        };
        if latest.sealed_at <= time {
            return Ok(Some(latest.clone()));
        }
        // The node searches only the summaries that it has received.
        self.get_summary(latest.epoch).await?;
        Ok(self.node.get_summary_at(time).await?)
    }

    /// Returns the summary of the last complete epoch sealed by `time`, or a 404 error.
    pub(crate) async fn resolve_time(
        &self,
        time: Timestamp,
        allow_stale: bool,
    ) -> Result<Summary, ApiError> {
        let latest = self.get_latest(allow_stale).await?;
        self.find_sealed_by(&latest, time).await?.ok_or_else(|| {
            let message = format!("no retained epoch was sealed by {time}");
            ApiError::new(ErrorCode::NotFound, message)
        })
    }

    async fn resolve_epoch(
        &self,
        epoch: Option<Epoch>,
        options: &WaitParameters,
    ) -> Result<Summary, ApiError> {
        let awaited_epoch = epoch.unwrap_or(0);
        let is_announced = || {
            self.get_last_announced()
                .is_some_and(|last| last.epoch >= awaited_epoch)
        };
        if options.wait_ms > 0 {
            let wait = Duration::from_millis(options.wait_ms.min(MAX_WAIT_MS));
            _ = timeout(wait, self.wait_until_announced(awaited_epoch)).await;
        }
        let Some(epoch) = epoch else {
            return self.get_latest(options.allow_stale).await;
        };
        // Only the metadata group can prove that an epoch is incomplete.
        if !is_announced() {
            let latest_epoch = self.get_latest(options.allow_stale).await?.epoch;
            if latest_epoch < epoch {
                let message = format!(
                    "epoch {epoch} is not complete: complete_epoch is {latest_epoch}; retry, or pass wait_ms"
                );
                return Err(ApiError::new(ErrorCode::EpochNotComplete, message));
            }
        }
        self.get_summary(epoch).await
    }

    fn get_cached_summaries(&self, from: Epoch, to: Epoch, step: u64) -> Option<Vec<Summary>> {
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

async fn follow_announcements(
    node: NodeHandle,
    sender: watch::Sender<VecDeque<Summary>>,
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
            recent.drain(..recent.len().saturating_sub(CACHE_CAPACITY));
        });
    }
}

/// The path parameter of a route below `/v1/epochs/{epoch}`.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct EpochPath {
    /// An epoch number, `latest`, or an RFC 3339 time for the last epoch sealed by then.
    epoch: String,
}

impl EpochPath {
    pub fn is_latest(&self) -> bool {
        self.epoch == "latest"
    }
}

/// The query parameters of a route below `/v1/epochs/{epoch}`.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct WaitParameters {
    /// How long to wait for the epoch to complete, up to one hour.
    #[serde(default)]
    wait_ms: u64,
    /// Answer from this node's own knowledge, which may lag behind other nodes.
    #[serde(default)]
    allow_stale: bool,
}

/// Extracts the summary of the epoch in the path parameter `epoch`, honoring `wait_ms` and
/// `allow_stale`.
pub struct CompleteEpoch(pub Summary);

impl<S: Send + Sync> FromRequestParts<S> for CompleteEpoch
where
    EpochTracker: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let Path::<EpochPath>(path) = Path::from_request_parts(parts, state).await?;
        let Query::<WaitParameters>(options) = Query::from_request_parts(parts, state).await?;
        let epochs = EpochTracker::from_ref(state);
        let summary = if path.is_latest() {
            epochs.resolve_epoch(None, &options).await
        } else if let Ok(epoch) = path.epoch.parse() {
            epochs.resolve_epoch(Some(epoch), &options).await
        } else if let Ok(time) = path.epoch.parse() {
            epochs.resolve_time(time, options.allow_stale).await
        } else {
            Err(ApiError::invalid_request(format!(
                "epoch must be a number, `latest` or an RFC 3339 time, got {:?}",
                path.epoch
            )))
        };
        summary.map(Self)
    }
}
