//! The error type of all requests.

use std::error::Error;

use gyre_model::api::ErrorCode;

/// A request failed, after any retries.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The [`ClientConfig`](crate::ClientConfig) is invalid, or a name cannot be part of a URL.
    #[error("{0}")]
    InvalidConfig(String),
    /// A node replied with an error.
    #[error("{message} (HTTP {status})")]
    Api {
        /// The HTTP status code.
        status: u16,
        /// The error code, or [`ErrorCode::Unknown`] if the body has none, as from a proxy.
        code: ErrorCode,
        /// The node's description of the error.
        message: String,
    },
    /// No connection was established, so the node did not receive the request.
    #[error("cannot connect to {url}: {reason}")]
    Unreachable {
        /// The base URL of the node.
        url: String,
        /// The innermost cause.
        reason: String,
    },
    /// The connection broke or timed out; the node may have executed the request.
    #[error("request to {url} failed: {reason}")]
    Interrupted {
        /// The base URL of the node.
        url: String,
        /// The innermost cause.
        reason: String,
    },
    /// A reply violates the API's contract.
    #[error("invalid reply: {0}")]
    InvalidReply(String),
    /// A [pinned](crate::Client::pin_history) client got a reply from another history.
    #[error(
        "the cluster was restored or replaced: its history id is {actual_id}, and earlier replies \
         had {expected_id}; discard their results and read again"
    )]
    HistoryChanged {
        /// The history id of the first reply.
        expected_id: String,
        /// The history id of the rejected reply.
        actual_id: String,
    },
}

impl ClientError {
    /// Returns the API's error code, if a node replied with one.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { code, .. } => Some(*code),
            _ => None,
        }
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_transient(&self) -> bool {
        match self {
            // The node has already waited for the other members.
            Self::Api {
                code: ErrorCode::RevocationIncomplete,
                ..
            } => false,
            // The next attempt has another fence.
            Self::Api { status, code, .. } => {
                matches!(status, 408 | 429 | 502..=504) || *code == ErrorCode::StaleFence
            }
            Self::Unreachable { .. } | Self::Interrupted { .. } => true,
            Self::InvalidConfig(_) | Self::InvalidReply(_) | Self::HistoryChanged { .. } => false,
        }
    }

    /// Returns whether the failed attempt may still have changed the cluster.
    pub(crate) fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Api { status, code, .. } => *status >= 500 && *code != ErrorCode::Refused,
            Self::Interrupted { .. } | Self::InvalidReply(_) | Self::HistoryChanged { .. } => true,
            Self::InvalidConfig(_) | Self::Unreachable { .. } => false,
        }
    }

    pub(crate) fn from_transport(url: &str, error: &reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(error as &dyn Error), |&cause| cause.source());
        let (url, reason) = (url.to_owned(), causes.last().unwrap_or(error).to_string());
        if error.is_connect() {
            Self::Unreachable { url, reason }
        } else {
            Self::Interrupted { url, reason }
        }
    }
}
