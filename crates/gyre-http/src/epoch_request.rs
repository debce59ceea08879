//! Resolves the epoch that a request names.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use futures::FutureExt;
use gyre_model::Epoch;
use gyre_model::api::{Complete, ErrorCode};
use gyre_protocol::control::EncodedSummary;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use crate::extract::{Path, Query};
use crate::{ApiError, EpochTracker};

const MAX_WAIT_MS: u64 = 3_600_000;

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

/// Extracts the path parameter `epoch` with `wait_ms` and `allow_stale`, without resolving it.
pub(crate) struct EpochRequest {
    epochs: EpochTracker,
    path: EpochPath,
    options: WaitParameters,
}

impl<S: Send + Sync> FromRequestParts<S> for EpochRequest
where
    EpochTracker: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Ok(Self {
            epochs: EpochTracker::from_ref(state),
            path: Path::from_request_parts(parts, state).await?.0,
            options: Query::from_request_parts(parts, state).await?.0,
        })
    }
}

impl EpochRequest {
    /// Returns the result of the cheap query `read` for the summary of the epoch.
    ///
    /// `latest` is usually the last announced epoch, and a recent epoch is usually not pruned, so
    /// either is read while a quorum confirms that.
    pub async fn read_epoch<T, Reply>(
        self,
        read: impl Fn(EncodedSummary) -> Reply,
    ) -> Result<T, ApiError>
    where
        Reply: Future<Output = Result<T, ApiError>>,
    {
        if let Ok(epoch) = self.path.epoch.parse()
            && let Some(predicted) = self.epochs.find_cached_summary(epoch)
        {
            return read_speculatively(predicted, pending(), self.resolve_summary(), read).await;
        }
        match self
            .epochs
            .predict_latest()
            .filter(|_| self.path.is_latest())
        {
            Some(predicted) => {
                let next_epoch = predicted.epoch + 1;
                let announced = async {
                    self.epochs.wait_until_announced(next_epoch).await;
                    self.epochs
                        .get_last_announced()
                        .expect("next_epoch is announced")
                };
                read_speculatively(predicted, announced, self.resolve_summary(), read).await
            }
            None => read(self.resolve_summary().await?).await,
        }
    }

    async fn resolve_summary(&self) -> Result<EncodedSummary, ApiError> {
        let text = &self.path.epoch;
        if self.path.is_latest() {
            self.resolve_epoch(None).await
        } else if let Ok(epoch) = text.parse() {
            self.resolve_epoch(Some(epoch)).await
        } else if let Ok(time) = text.parse() {
            self.epochs
                .resolve_time(time, self.options.allow_stale)
                .await
        } else {
            Err(ApiError::invalid_request(format!(
                "epoch must be a number, `latest` or an RFC 3339 time, got {text:?}"
            )))
        }
    }

    async fn resolve_epoch(&self, epoch: Option<Epoch>) -> Result<EncodedSummary, ApiError> {
        let (epochs, options) = (&self.epochs, &self.options);
        let awaited_epoch = epoch.unwrap_or(0);
        if options.wait_ms > 0 {
            let wait = Duration::from_millis(options.wait_ms.min(MAX_WAIT_MS));
            _ = timeout(wait, epochs.wait_until_announced(awaited_epoch)).await;
        }
        // Only the metadata group can prove that an epoch is incomplete, or not pruned.
        let latest = epochs.get_latest(options.allow_stale).await?;
        let Some(epoch) = epoch else {
            return Ok(latest);
        };
        if latest.epoch < epoch {
            let message = format!(
                "epoch {epoch} is not complete: complete_epoch is {}; retry, or pass wait_ms",
                latest.epoch
            );
            return Err(ApiError::new(ErrorCode::EpochNotComplete, message));
        }
        epochs.get_summary(epoch).await
    }
}

/// Returns the result of `read` for the `confirmed` summary, having started it for `predicted`, and
/// again for a later epoch that is `announced` meanwhile.
async fn read_speculatively<T, Reply>(
    predicted: EncodedSummary,
    announced: impl Future<Output = EncodedSummary>,
    confirmed: impl Future<Output = Result<EncodedSummary, ApiError>>,
    read: impl Fn(EncodedSummary) -> Reply,
) -> Result<T, ApiError>
where
    Reply: Future<Output = Result<T, ApiError>>,
{
    let mut predicted_epoch = predicted.epoch;
    let (mut announced, mut confirmed) = (pin!(announced.fuse()), pin!(confirmed));
    let (mut running_read, mut reply) = (pin!(read(predicted).fuse()), None);
    let summary = loop {
        tokio::select! {
            biased;
            summary = &mut confirmed => break summary?,
            summary = &mut announced => {
                (predicted_epoch, reply) = (summary.epoch, None);
                running_read.set(read(summary).fuse());
            }
            result = &mut running_read => reply = Some(result),
        }
    };
    match (summary.epoch == predicted_epoch, reply) {
        (true, Some(reply)) => reply,
        (true, None) => running_read.await,
        (false, _) => read(summary).await,
    }
}

/// Extracts the summary of the epoch in the path parameter `epoch`, honoring `wait_ms` and
/// `allow_stale`.
pub struct CompleteEpoch(pub EncodedSummary);

impl<S: Send + Sync> FromRequestParts<S> for CompleteEpoch
where
    EpochTracker: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let request = EpochRequest::from_request_parts(parts, state).await?;
        request.resolve_summary().await.map(Self)
    }
}

pub(crate) type CompleteReply<T> = Result<Json<Complete<T>>, ApiError>;

/// Returns `value` with the status and the epoch of `summary`.
pub(crate) fn label_complete<T>(summary: &EncodedSummary, value: T) -> CompleteReply<T> {
    Ok(Json(Complete::new(summary.epoch, value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn speculative_reply_is_used_only_for_the_confirmed_epoch() {
        let create_summary = |epoch| EncodedSummary {
            epoch,
            sealed_at: 0,
            payload: Default::default(),
        };
        let sleep = |milliseconds| tokio::time::sleep(Duration::from_millis(milliseconds));
        // The confirmation takes 12 ms, and a read 10 ms.
        for (announcement_ms, confirmed_epoch, expected_ms) in [
            (99, Some(5), 12),
            (99, Some(6), 22),
            (1, Some(6), 12),
            (11, Some(6), 21),
            (1, Some(5), 22),
            (1, Some(7), 22),
            (1, None, 12),
        ] {
            let start_time = tokio::time::Instant::now();
            let error = ApiError::new(ErrorCode::Unavailable, "no quorum");
            let confirmed = sleep(12).map(|()| confirmed_epoch.map(create_summary).ok_or(error));
            let announced = sleep(announcement_ms).map(|()| create_summary(6));
            let read = |summary: EncodedSummary| sleep(10).map(move |()| Ok(summary.epoch));
            let reply = read_speculatively(create_summary(5), announced, confirmed, read).await;
            let milliseconds = start_time.elapsed().as_millis();
            assert_eq!((reply.ok(), milliseconds), (confirmed_epoch, expected_ms));
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct EstimateParameters {
    /// Answer without a quorum. An estimate may then be of an epoch that is complete on other nodes.
    #[serde(default)]
    pub allow_stale: bool,
}
