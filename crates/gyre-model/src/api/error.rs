//! Error replies.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every error reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorReply {
    /// The error.
    pub error: ErrorDetail,
}

/// The code and the description of an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// The stable identifier for programs.
    pub code: ErrorCode,
    /// The cause and the remedy, for people.
    pub message: String,
}

/// The kind of an error. Each has one HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: a parameter or the body is invalid.
    InvalidRequest,
    /// 400: a line of the batch is not a valid event. Nothing was saved.
    InvalidEvent,
    /// 400: the query would read more of the graph than its limit allows.
    WorkLimitExceeded,
    /// 401: the bearer token is missing or unknown.
    Unauthorized,
    /// 403: the token lacks the scope, or the `Origin` or `Host` is not allowed.
    Forbidden,
    /// 404: there is no such route, node or producer.
    NotFound,
    /// 404: the epoch is not complete yet.
    EpochNotComplete,
    /// 405: the route does not have this method.
    MethodNotAllowed,
    /// 408: the body arrived too slowly. Nothing was saved.
    RequestTimeout,
    /// 409: the sequence is beyond the producer's next one. Nothing was saved.
    SequenceGap,
    /// 409: the sequence was used with a different body, cursor or `writer_id`. Nothing was saved.
    SequenceConflict,
    /// 409: the receipt of this sequence is no longer stored. Nothing was saved.
    SequenceExpired,
    /// 409: the producer or the batch's `generation` has been evicted or deleted. Nothing was saved.
    ProducerExpired,
    /// 409: the partition has the maximum number of permanent producers. Nothing was saved.
    TooManyProducers,
    /// 409: the request contradicts the state of the cluster.
    Conflict,
    /// 409: a related command has followed the request's `fence`. Nothing was changed.
    StaleFence,
    /// No node runs the binary of the job that computed the epoch.
    JobVersionUnavailable,
    /// The deployment would make epochs unavailable, and the request does not accept that.
    ConfirmationRequired,
    /// 410: the epoch was pruned.
    EpochPruned,
    /// 413: the body exceeds its limit. Nothing was saved.
    PayloadTooLarge,
    /// 428: the producer has been deleted before, so a batch needs its `generation`. Nothing was saved.
    GenerationRequired,
    /// 428: a late copy of this request could delete data, so it needs a `fence`.
    FenceRequired,
    /// 429: the node is overloaded. Nothing was saved; retry after `Retry-After`.
    Overloaded,
    /// 500: the node violated one of its own invariants.
    Internal,
    /// 503: the write was not attempted or was rejected. Nothing was saved.
    Refused,
    /// 503: the write may or may not have been saved. Retry it with the same sequence.
    OutcomeUnknown,
    /// 503: the node cannot answer the query now.
    Unavailable,
    /// 503: the token is revoked, but some members have not confirmed that. Repeat the request.
    RevocationIncomplete,
    /// 505: the download's format has no end marker, so it needs HTTP/1.1.
    HttpVersionNotSupported,
    /// 507: the request, or a rebuild of its epoch, does not fit in memory.
    InsufficientMemory,
    /// A code that a newer server sent and this build does not know.
    #[serde(other)]
    Unknown,
}

impl ErrorCode {
    /// Returns the HTTP status code of a reply with this error.
    pub fn http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::InvalidEvent | Self::WorkLimitExceeded => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound | Self::EpochNotComplete => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::SequenceGap
            | Self::SequenceConflict
            | Self::SequenceExpired
            | Self::ProducerExpired
            | Self::TooManyProducers
            | Self::JobVersionUnavailable
            | Self::ConfirmationRequired
            | Self::StaleFence
            | Self::Conflict => 409,
            Self::EpochPruned => 410,
            Self::PayloadTooLarge => 413,
            Self::GenerationRequired | Self::FenceRequired => 428,
            Self::Overloaded => 429,
            Self::Internal | Self::Unknown => 500,
            Self::Refused
            | Self::OutcomeUnknown
            | Self::Unavailable
            | Self::RevocationIncomplete => 503,
            Self::HttpVersionNotSupported => 505,
            Self::InsufficientMemory => 507,
        }
    }
}
