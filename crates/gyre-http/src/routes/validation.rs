//! Finding all invalid lines of a batch without saving it.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use gyre_model::api::{ErrorCode, ErrorReply, InvalidLine, ValidationReply};
use gyre_model::{JSON_LINES_CONTENT_TYPE, MAX_BATCH_BYTES};

use super::Server;
use crate::job_catalog::JobRequest;
use crate::{ApiError, ReplyBudget, TokenScope};

/// Bounds the reply, which could otherwise be far longer than the request.
const MAX_INVALID_LINE_COUNT: usize = 10_000;

/// List the lines for which `POST /v1/events` would reject a batch.
///
/// Nothing is saved. A line is also invalid if it needs a scope that the token lacks.
#[utoipa::path(
    post, path = "/v1/events/validate", tag = "input",
    request_body(description = "Up to 16 MiB: one event per line.", content((String = "application/x-ndjson"))),
    responses(
        (status = 200, description = "The first 10,000 invalid lines.", body = ValidationReply),
        (status = 413, description = "The body is too long.", body = ErrorReply),
    ),
)]
pub(super) async fn validate_events(
    State(server): State<Arc<Server>>,
    Extension(scope): Extension<TokenScope>,
    budget: ReplyBudget,
    body: Body,
) -> Result<Json<ValidationReply>, ApiError> {
    let body = budget
        .get_body_budget()
        .read_body(body, MAX_BATCH_BYTES)
        .await?;
    let request = JobRequest::FindInvalidLines(body.bytes.clone());
    if let Some(invalid_lines) = server.jobs.forward_events(request).await? {
        return Ok(Json(ValidationReply { invalid_lines }));
    }
    let task = tokio::task::spawn_blocking(move || {
        let invalid_lines = find_invalid_lines(&body.bytes, |line| {
            let batch =
                (server.job).encode_batch(JSON_LINES_CONTENT_TYPE, body.bytes.slice_ref(line))?;
            scope.require(batch.required_scope, "the event")
        });
        drop(body);
        Json(ValidationReply { invalid_lines })
    });
    task.await
        .map_err(|error| ApiError::new(ErrorCode::Internal, error))
}

/// Returns the lines of `body` for which `check_line` fails.
pub(crate) fn find_invalid_lines(
    body: &[u8],
    check_line: impl Fn(&[u8]) -> Result<(), ApiError>,
) -> Vec<InvalidLine> {
    (1..)
        .zip(body.split(|&byte| byte == b'\n'))
        .filter(|(_, text)| !text.trim_ascii().is_empty())
        .filter_map(|(line, text)| {
            // The job describes a batch of one line that it was asked to save.
            let message = check_line(text).err()?.to_string();
            let reason = message
                .trim_start_matches("line 1: ")
                .trim_end_matches("; nothing was saved")
                .to_owned();
            Some(InvalidLine { line, reason })
        })
        .take(MAX_INVALID_LINE_COUNT)
        .collect()
}
