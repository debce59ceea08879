//! Refuses a request that names another history, before it has any effect.

use axum::extract::{Request, State};
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;

use super::reply_headers::{HISTORY_ID, format_history_id};
use crate::error::ApiError;

/// Returns the value of `Gyre-History-Id`, which the node's first view determines.
pub(super) async fn wait_for_history_id(node: &NodeHandle) -> Result<String, ApiError> {
    Ok(format_history_id(match node.get_history_id() {
        Some(history_id) => history_id,
        None => node.get_workers().await?.get_history_id(),
    }))
}

/// Passes a `request` that has the node's id in its `Gyre-History-Id` header, or no such header.
pub(super) async fn check_history_id(
    State(node): State<NodeHandle>,
    request: Request,
) -> Result<Request, ApiError> {
    let Some(expected_id) = request.headers().get(HISTORY_ID) else {
        return Ok(request);
    };
    let actual_id = wait_for_history_id(&node)
        .await
        .map_err(ApiError::into_refusal)?;
    if *expected_id == actual_id {
        return Ok(request);
    }
    let message = format!(
        "the cluster was restored or replaced: its history id is {actual_id}, but Gyre-History-Id is {expected_id:?}"
    );
    Err(ApiError::new(ErrorCode::Conflict, message))
}
