//! The headers that identify the history and the time of every reply.

use axum::extract::State;
use axum::http::{HeaderName, HeaderValue};
use axum::response::Response;
use gyre_model::api::HISTORY_ID_HEADER;
use gyre_node::NodeHandle;

pub(crate) const HISTORY_ID: HeaderName = HeaderName::from_static(HISTORY_ID_HEADER);

/// The node's wall clock, in milliseconds since 1970.
pub(crate) const TIME_MS: HeaderName = HeaderName::from_static("gyre-time-ms");

pub(super) fn format_history_id(history_id: u64) -> String {
    format!("{history_id:016x}")
}

/// Runs after the handler, so that a reply with results always has the history id.
pub(super) async fn add_node_headers(
    State(node): State<NodeHandle>,
    mut response: Response,
) -> Response {
    let headers = response.headers_mut();
    headers.insert(TIME_MS, jiff::Timestamp::now().as_millisecond().into());
    if let Some(history_id) = node.get_history_id() {
        let value = HeaderValue::try_from(format_history_id(history_id));
        headers.insert(HISTORY_ID, value.expect("hexadecimal digits are valid"));
    }
    response
}
