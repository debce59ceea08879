//! The number of rows in a reply.

use crate::ApiError;

/// The most rows in one reply.
pub(crate) const MAX_ROW_COUNT: usize = 10_000;

/// The rows of a page whose request has no `limit`.
pub(crate) const DEFAULT_LIMIT: usize = 1000;

/// Returns the rows of a page whose request has the parameter `limit`.
pub(crate) fn resolve_limit(limit: Option<usize>) -> Result<usize, ApiError> {
    match limit.unwrap_or(DEFAULT_LIMIT) {
        limit @ 1..=MAX_ROW_COUNT => Ok(limit),
        limit => Err(ApiError::invalid_request(format!(
            "limit must be between 1 and {MAX_ROW_COUNT}, got {limit}"
        ))),
    }
}
