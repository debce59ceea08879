//! Summaries by epoch, by time and in series.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use gyre_model::Epoch;
use gyre_model::api::{ErrorReply, SummarySeries};
use gyre_protocol::control::{EncodedSummary, MAX_SUMMARIES_PER_REPLY};
use jiff::Timestamp;
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::IntoParams;

use super::Server;
use crate::epoch_request::{EpochPath, WaitParameters};
use crate::extract::Query;
use crate::job::estimate_render_bytes;
use crate::{ApiError, CompleteEpoch, ReplyBudget};

/// No further summaries are read for a series that has reached this length.
const MAX_SERIES_LENGTH: usize = 4 * MAX_SUMMARIES_PER_REPLY;

/// A series ends with the summary that takes its JSON to this length.
const MAX_SERIES_BYTES: usize = 8 << 20;

/// The time after which a series with a `step` ends, since each of its summaries can take a search.
const MAX_SEARCH_DURATION: Duration = Duration::from_secs(5);

/// Get the summary of a complete epoch.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}", tag = "results", params(EpochPath, WaitParameters),
    responses(
        (status = 200, description = "The summary.", body = gyre_model::Summary),
        (status = 404, description = "The epoch is not complete.", body = ErrorReply),
        (status = 410, description = "The epoch was pruned.", body = ErrorReply),
    ),
)]
pub(super) async fn get_summary(
    State(server): State<Arc<Server>>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> Result<Json<Box<RawValue>>, ApiError> {
    let _permit = budget
        .reserve_bytes(estimate_render_bytes(&summary))
        .await?;
    server.job.render_summary(&summary).map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SearchParameters {
    /// An RFC 3339 time. The reply is then one summary: the last complete epoch sealed by that time.
    at: Option<String>,
    /// The first epoch of the series: a number, an RFC 3339 time or `latest`. The default is the oldest.
    from: Option<String>,
    /// The last epoch of the series, inclusive, in the same forms. The default is `latest`.
    to: Option<String>,
    /// The distance between the epochs of the series. The default is 1.
    step: Option<u64>,
    /// Answer from this node's own knowledge, which may lag behind other nodes.
    #[serde(default)]
    allow_stale: bool,
}

/// Get a series of summaries, or the summary at a time.
#[utoipa::path(
    get, path = "/v1/epochs", tag = "results", params(SearchParameters),
    responses((status = 200, description = "The series, or one summary if `at` is given.", body = SummarySeries<gyre_model::Summary>)),
)]
pub(super) async fn find_summaries(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<SearchParameters>,
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    let SearchParameters {
        at,
        from,
        to,
        step,
        allow_stale,
    } = parameters;
    if at.is_some() && (from.is_some() || to.is_some() || step.is_some()) {
        return Err(ApiError::invalid_request(
            "at cannot be combined with from, to or step",
        ));
    }
    if step == Some(0) {
        return Err(ApiError::invalid_request("step must be at least 1"));
    }
    if let Some(text) = at {
        let time = parse_time("at", &text)?;
        let summary = server.epochs.resolve_time(time, allow_stale).await?;
        let reply = get_summary(State(server), CompleteEpoch(summary), budget).await?;
        return Ok(reply.into_response());
    }
    let search = Search {
        latest: server.epochs.get_latest(allow_stale).await?,
        server: &server,
    };
    let to = search
        .resolve_upper_bound(to.as_deref().unwrap_or("latest"))
        .await?;
    let to = to.map(|to| to.min(search.latest.epoch));
    let lists_pins = from.is_none() && to < Some(server.epochs.get_oldest_epoch());
    let from = match from {
        Some(text) => search.resolve_lower_bound(&text).await?,
        None => server.epochs.get_default_start(to),
    };

    let step = step.unwrap_or(1);
    let clamp = |epoch: Option<Epoch>| epoch.filter(|&epoch| Some(epoch) <= to);
    let find_next_epoch = |epoch: Epoch| match lists_pins {
        true => server.epochs.find_next_pin(epoch.checked_add(step)?),
        false => epoch.checked_add(step),
    };
    let mut series = SummarySeries {
        summaries: Vec::new(),
        next_from: clamp(Some(from)),
    };
    let summary_bytes = estimate_render_bytes(&search.latest);
    let summary_count = to.unwrap_or(0).saturating_sub(from) / step + 1;
    let estimated_bytes = summary_bytes.saturating_mul(summary_count as usize);
    let _permit = budget
        .reserve_bytes(estimated_bytes.min(2 * MAX_SERIES_BYTES))
        .await?;
    let page_span = step.saturating_mul((MAX_SERIES_BYTES / summary_bytes) as u64);
    let (mut series_bytes, start_time) = (0, Instant::now());
    'pages: while let (Some(from), Some(to)) = (series.next_from, to)
        && series.summaries.len() < MAX_SERIES_LENGTH
    {
        let to = to.min(from.saturating_add(page_span));
        for summary in server.epochs.get_summaries(from, to, step).await? {
            let json = server.job.render_summary(&summary)?;
            series_bytes += json.get().len();
            series.summaries.push(json);
            series.next_from = clamp(find_next_epoch(summary.epoch));
            if series_bytes >= MAX_SERIES_BYTES {
                break 'pages;
            }
        }
        if step > 1 && start_time.elapsed() >= MAX_SEARCH_DURATION {
            break;
        }
    }
    Ok(Json(series).into_response())
}

/// Finds epochs among those up to `latest`.
struct Search<'a> {
    server: &'a Server,
    latest: EncodedSummary,
}

impl Search<'_> {
    fn parse_epoch(&self, text: &str) -> Option<Epoch> {
        match text {
            "latest" => Some(self.latest.epoch),
            _ => text.parse().ok(),
        }
    }

    /// Returns the epoch that `text` names. For a time, that is the first one sealed at or after it.
    async fn resolve_lower_bound(&self, text: &str) -> Result<Epoch, ApiError> {
        if let Some(epoch) = self.parse_epoch(text) {
            return Ok(epoch);
        }
        let time = parse_time("from", text)?;
        (self
            .server
            .epochs
            .find_first_sealed_since(&self.latest, time))
        .await
    }

    /// Returns the epoch that `text` names. For a time, that is the last one sealed by then, if any.
    async fn resolve_upper_bound(&self, text: &str) -> Result<Option<Epoch>, ApiError> {
        if let Some(epoch) = self.parse_epoch(text) {
            return Ok(Some(epoch));
        }
        let time = parse_time("to", text)?;
        let summary = self
            .server
            .epochs
            .find_sealed_by(&self.latest, time)
            .await?;
        Ok(summary.map(|summary| summary.epoch))
    }
}

fn parse_time(name: &str, text: &str) -> Result<Timestamp, ApiError> {
    // An unescaped `+` before the offset arrives as a space.
    text.parse()
        .or_else(|_| text.replace(' ', "+").parse())
        .map_err(|_| {
            ApiError::invalid_request(format!(
                "{name} is not an RFC 3339 time such as 2027-01-31T12:00:00Z, got {text:?}"
            ))
        })
}
