//! The common start of every paged query about a complete epoch.

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use gyre_protocol::control::EncodedSummary;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::connection::MemoryPermit;
use crate::extract::Query;
use crate::page_limit::resolve_limit;
use crate::{ApiError, CompleteEpoch, EpochTracker, ReplyBudget};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PageParameters {
    /// The `next_after` of the previous page. Request all pages at the same numbered epoch.
    #[param(value_type = Option<String>)]
    after: Option<u64>,
    /// The most rows in the page, from 1 to 10,000. The default is 1,000.
    limit: Option<usize>,
}

/// A request with [`PageParameters`] whose epoch is complete. It reserves the memory for `limit` rows
/// until it is dropped.
pub(super) struct PagedQuery {
    pub summary: EncodedSummary,
    pub after: Option<u64>,
    pub limit: usize,
    _permit: MemoryPermit,
}

impl<S: Send + Sync> FromRequestParts<S> for PagedQuery
where
    EpochTracker: FromRef<S>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let Query(PageParameters { after, limit }) =
            Query::from_request_parts(parts, state).await?;
        let CompleteEpoch(summary) = CompleteEpoch::from_request_parts(parts, state).await?;
        let limit = resolve_limit(limit)?;
        let Ok(budget) = ReplyBudget::from_request_parts(parts, state).await;
        Ok(Self {
            summary,
            after,
            limit,
            _permit: budget.reserve_rows(limit).await?,
        })
    }
}
