//! Error replies, and their mapping from the node's errors.

use std::time::Duration;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use gyre_dataflow::{DecodeError, QueryError};
use gyre_model::api::{ErrorCode, ErrorDetail, ErrorReply, RebuildProgress};
use gyre_protocol::control::ControlError;
use gyre_protocol::input::LogError;
use serde::{Deserialize, Serialize};

/// A request without a result. Its code determines the HTTP status, except during a rebuild.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    code: ErrorCode,
    message: String,
    retry_after: Duration,
    /// If present, the reply is 202 with this body.
    rebuild_progress: Option<RebuildProgress>,
}

impl ApiError {
    /// Creates an error with `code` and `message`.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
            retry_after: Duration::ZERO,
            rebuild_progress: None,
        }
    }

    /// Replaces the code `unavailable` with `refused`, for a write that has not reached the log.
    pub(crate) fn into_refusal(mut self) -> Self {
        if self.code == ErrorCode::Unavailable {
            self.code = ErrorCode::Refused;
        }
        self
    }

    /// Creates the 202 reply to a query of an epoch that is being rebuilt.
    pub(crate) fn from_progress(progress: RebuildProgress) -> Self {
        let message = format!("epoch {} is being rebuilt", progress.epoch);
        Self {
            rebuild_progress: Some(progress),
            ..Self::new(ErrorCode::Unavailable, message)
        }
    }

    pub(crate) fn code(&self) -> ErrorCode {
        self.code
    }

    pub(crate) fn is_rebuilding(&self) -> bool {
        self.rebuild_progress.is_some()
    }

    /// Creates a 400 error about a parameter or the body.
    pub fn invalid_request(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    /// Converts the error of a request that only reads the input log, and so has no outcome.
    pub(crate) fn from_log_read(error: LogError) -> Self {
        match error {
            LogError::Refused(_) | LogError::OutcomeUnknown(_) => {
                Self::new(ErrorCode::Unavailable, error)
            }
            _ => error.into(),
        }
    }

    /// Returns whether the same request may succeed later.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self.code.http_status(), 429 | 503)
    }

    pub(crate) fn into_reply(self) -> ErrorReply {
        ErrorReply {
            error: ErrorDetail {
                code: self.code,
                message: self.message,
            },
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.code.http_status()).expect("every code has a valid status");
        let extra_header = if self.is_transient() {
            let seconds = self.retry_after.as_secs_f64().ceil() as u64;
            Some([(header::RETRY_AFTER, HeaderValue::from(seconds.max(1)))])
        } else if self.code == ErrorCode::Unauthorized {
            Some([(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))])
        } else {
            None
        };
        match self.rebuild_progress {
            Some(progress) => (StatusCode::ACCEPTED, extra_header, Json(progress)).into_response(),
            None => (status, extra_header, Json(self.into_reply())).into_response(),
        }
    }
}

impl From<LogError> for ApiError {
    fn from(error: LogError) -> Self {
        let code = match error {
            LogError::Invalid(_) => ErrorCode::InvalidRequest,
            LogError::SequenceGap { .. } => ErrorCode::SequenceGap,
            LogError::SequenceReused { .. } => ErrorCode::SequenceConflict,
            LogError::SequenceExpired { .. } => ErrorCode::SequenceExpired,
            LogError::ProducerExpired { .. } | LogError::GenerationMismatch { .. } => {
                ErrorCode::ProducerExpired
            }
            LogError::GenerationRequired { .. } => ErrorCode::GenerationRequired,
            LogError::FenceRequired(_) => ErrorCode::FenceRequired,
            LogError::TooManyProducers { .. } => ErrorCode::TooManyProducers,
            LogError::InitialLoadFinished
            | LogError::EpochNotOpen { .. }
            | LogError::EpochSealed { .. } => ErrorCode::Conflict,
            LogError::Pruned { .. } => ErrorCode::EpochPruned,
            LogError::Refused(_) => ErrorCode::Refused,
            LogError::OutcomeUnknown(_) => ErrorCode::OutcomeUnknown,
            LogError::Lost(_) => ErrorCode::Internal,
            LogError::Overloaded { retry_after, .. } => {
                return Self {
                    retry_after,
                    ..Self::new(ErrorCode::Overloaded, error)
                };
            }
        };
        Self::new(code, error)
    }
}

impl From<ControlError> for ApiError {
    fn from(error: ControlError) -> Self {
        let code = match error {
            ControlError::Unavailable(_) | ControlError::Postponed(_) => ErrorCode::Unavailable,
            ControlError::Pruned { .. } => ErrorCode::EpochPruned,
            ControlError::ConfirmationRequired(_) => ErrorCode::ConfirmationRequired,
            ControlError::Overloaded(_) => ErrorCode::Overloaded,
            ControlError::FenceRequired(_) => ErrorCode::FenceRequired,
            ControlError::StaleFence => ErrorCode::StaleFence,
            ControlError::Invalid(_) => ErrorCode::InvalidRequest,
        };
        Self::new(code, error)
    }
}

/// Converts an error in data that the nodes themselves have encoded.
impl From<DecodeError> for ApiError {
    fn from(error: DecodeError) -> Self {
        Self::new(ErrorCode::Internal, error)
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        let code = match error {
            QueryError::EpochNotRetained { .. }
            | QueryError::Unavailable(_)
            | QueryError::Unfinished => ErrorCode::Unavailable,
            QueryError::Overloaded => ErrorCode::Overloaded,
            QueryError::InsufficientMemory(_) => ErrorCode::InsufficientMemory,
            QueryError::Invalid(_) => ErrorCode::InvalidRequest,
            QueryError::Panicked(_) => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}
