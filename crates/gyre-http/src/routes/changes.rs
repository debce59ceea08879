//! The changes of one epoch.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use gyre_model::api::{Change, END_OF_CHANGES};
use gyre_model::{Epoch, JSON_LINES_CONTENT_TYPE};
use gyre_protocol::control::RECENT_EPOCH_COUNT;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::Server;
use crate::change_feed::SelectionParameters;
use crate::download::{reserve_download, stream_chunks};
use crate::epoch_request::{EpochPath, WaitParameters};
use crate::extract::Query;
use crate::history::ReplayPolicy;
use crate::spool::spool_chunks;
use crate::{ApiError, CompleteEpoch, ReplyBudget};

/// The time after which the changes are streamed instead, so that a long search delays no header.
const SHARING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct BaselineParameters {
    /// List a reset and all rows of the epoch, which need no earlier epoch.
    #[serde(default)]
    from_empty: bool,
}

/// Returns whether an epoch of `age` could cease to be recent during a shared read. The download
/// that follows a large one would then need a replay.
fn is_about_to_expire(age: Epoch) -> bool {
    const MARGIN_EPOCH_COUNT: Epoch = 64;
    (RECENT_EPOCH_COUNT.checked_sub(age)).is_some_and(|count| count < MARGIN_EPOCH_COUNT)
}

/// List the changes of an epoch.
///
/// The lines turn the previous epoch's rows into this one's. The last is `{"end":true}`.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/changes", tag = "results",
    params(EpochPath, SelectionParameters, BaselineParameters, WaitParameters),
    responses((
        status = 200, description = "Any reset, the renames, and then the other rows.",
        headers(("Gyre-Epoch" = u64, description = "The epoch.")),
        content_type = "application/x-ndjson", body = Change,
    )),
)]
pub(super) async fn list_changes(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<SelectionParameters>,
    Query(BaselineParameters { from_empty }): Query<BaselineParameters>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> Result<impl IntoResponse, ApiError> {
    let feed = &server.change_feed;
    let selection = feed.parse_selection(parameters)?;
    let permit = reserve_download(&feed.download_limit, 0)?;
    let age = server.history.get_age(summary.epoch);
    let shared_lines = match from_empty || is_about_to_expire(age) {
        true => None,
        false => {
            let shared_lines = feed.get_shared_lines(summary.epoch, &selection);
            (timeout(SHARING_TIMEOUT, shared_lines).await).unwrap_or(Ok(None))?
        }
    };
    let lines = match shared_lines {
        Some(lines) => stream::iter([Ok(lines.into())]).boxed(),
        None => {
            let memory = budget.get_download_memory();
            let lines =
                feed.open_lines(&summary, selection, from_empty, ReplayPolicy::Start, memory);
            spool_chunks(
                lines.await?,
                (),
                server.node.create_spill_queue(rand::random()),
            )
        }
    };
    let lines = lines.chain(stream::iter([Ok(format!("{END_OF_CHANGES}\n").into())]));
    let body = stream_chunks(JSON_LINES_CONTENT_TYPE, lines.boxed(), permit, budget).await?;
    Ok(([("gyre-epoch", summary.epoch.to_string())], body))
}
