//! Keeps subscribers, long polls and other readers from occupying all connections.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use gyre_model::api::ErrorCode;
use http_body_util::BodyExt;
use tokio::sync::Semaphore;

use crate::ApiError;

/// The reads that a node serves at once. The remaining third of its connections is for writes,
/// probes, metrics and administration.
#[derive(Clone)]
pub(crate) struct ReadLimit {
    max_read_count: usize,
    permits: Arc<Semaphore>,
}

impl Default for ReadLimit {
    fn default() -> Self {
        let max_read_count = super::get_max_connection_count() * 2 / 3;
        Self {
            max_read_count,
            permits: Arc::new(Semaphore::new(max_read_count)),
        }
    }
}

/// Middleware that counts a request against `limit` until its body has been produced.
pub(crate) async fn limit_reads(
    State(limit): State<ReadLimit>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let permit = limit.permits.try_acquire_owned().map_err(|_| {
        let message = format!(
            "this node already serves {} subscriptions and queries; use another node",
            limit.max_read_count
        );
        ApiError::new(ErrorCode::Overloaded, message)
    })?;
    let hold_permit = move |error| {
        _ = &permit;
        error
    };
    let response = next.run(request).await;
    Ok(response.map(|body| Body::new(body.map_err(hold_permit))))
}
