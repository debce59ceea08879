//! Detects that a restored or new cluster has replaced the one that a client started with.

use std::sync::{Arc, OnceLock};

use gyre_model::api::HISTORY_ID_HEADER;
use reqwest::{Request, Response};

use crate::ClientError;

/// The history id of the first reply that had one. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct HistoryPin(Arc<OnceLock<String>>);

impl HistoryPin {
    pub fn get_id(&self) -> Option<&str> {
        self.0.get().map(String::as_str)
    }

    /// Adds the history id, once it is known, so that a node of another history refuses `request`.
    pub fn add_header(&self, request: &mut Request) {
        if let Some(history_id) = self.0.get() {
            let value = history_id.parse().expect("the id is a header of a reply");
            request.headers_mut().insert(HISTORY_ID_HEADER, value);
        }
    }

    /// Fails if `response` has another history id. Errors of proxies and of starting nodes have none.
    pub fn check_response(&self, response: &Response) -> Result<(), ClientError> {
        let Some(value) = response.headers().get(HISTORY_ID_HEADER) else {
            return Ok(());
        };
        let actual_id = String::from_utf8_lossy(value.as_bytes());
        let expected_id = self.0.get_or_init(|| actual_id.to_string());
        if *expected_id == actual_id {
            return Ok(());
        }
        Err(ClientError::HistoryChanged {
            expected_id: expected_id.clone(),
            actual_id: actual_id.into_owned(),
        })
    }
}
