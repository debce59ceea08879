//! Queries that traverse the graph of a complete epoch.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use gyre_model::api::{Complete, ErrorCode, PathReply, PathRequest, RankReply, RankRequest};
use gyre_social::{TraversalError, TraversalLimits};

use super::SocialApi;
use crate::epoch_request::{CompleteReply, EpochPath, WaitParameters, label_complete};
use crate::extract::Query;
use crate::settings::{JobParameters, find_job_settings};
use crate::{ApiError, CompleteEpoch, ReplyBudget};

/// The memory that a traversal reserves at first. It suffices for most with the default parameters.
const ESTIMATED_BYTES: usize = 16 << 20;

fn convert_error(error: TraversalError, remedy: &str) -> ApiError {
    match error {
        TraversalError::Query(error) => error.into(),
        TraversalError::WorkLimitExceeded(cause) => {
            ApiError::new(ErrorCode::WorkLimitExceeded, format!("{cause}; {remedy}"))
        }
    }
}

/// Rank the accounts that are closest to any seeds.
#[utoipa::path(
    post, path = "/v1/epochs/{epoch}/rank", tag = "results", params(EpochPath, WaitParameters),
    request_body = RankRequest,
    responses((status = 200, description = "The accounts with the highest rank.", body = Complete<RankReply>)),
)]
pub(super) async fn compute_rank(
    State(social): State<Arc<SocialApi>>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
    body: Body,
) -> CompleteReply<RankReply> {
    let request: &RankRequest = &budget.get_body_budget().read_json(body).await?;
    request.validate().map_err(ApiError::invalid_request)?;
    let epoch = summary.epoch;
    let settings = find_job_settings(&social.context, JobParameters { epoch: Some(epoch) }).await?;
    let damping_percent = settings.rank.damping_percent.into();
    let reader = &social.get_reader(&summary).await?;
    let reply = budget.build_reply(ESTIMATED_BYTES, |reservation| async move {
        let limits = TraversalLimits {
            reserve_bytes: &|byte_count| reservation.charge_bytes(byte_count).is_ok(),
            ..TraversalLimits::default()
        };
        (reader
            .compute_rank(epoch, request, damping_percent, limits)
            .await)
            .map_err(|error| {
                convert_error(
                    error,
                    "lower units_per_seed, iterations or limit, pass fewer seeds, or set one direction",
                )
            })
    });
    label_complete(&summary, reply.await?)
}

/// Find a shortest path between two accounts.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/path", tag = "results", params(EpochPath, PathRequest, WaitParameters),
    responses((status = 200, description = "The path, or null.", body = Complete<PathReply>)),
)]
pub(super) async fn find_path(
    State(social): State<Arc<SocialApi>>,
    Query(request): Query<PathRequest>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> CompleteReply<PathReply> {
    request.validate().map_err(ApiError::invalid_request)?;
    let (epoch, reader) = (summary.epoch, &social.get_reader(&summary).await?);
    let reply = budget.build_reply(ESTIMATED_BYTES, |reservation| async move {
        let limits = TraversalLimits {
            reserve_bytes: &|byte_count| reservation.charge_bytes(byte_count).is_ok(),
            ..TraversalLimits::default()
        };
        (reader.find_path(epoch, &request, limits).await)
            .map_err(|error| convert_error(error, "lower max_hops or max_degree"))
    });
    label_complete(&summary, reply.await?)
}
