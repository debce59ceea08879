//! Pins and pruning. Changes need the admin token.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use gyre_model::Epoch;
use gyre_model::api::{
    ErasureProgress, ErrorCode, ErrorReply, PruneProgress, Retention, SnapshotForcing,
};
use gyre_protocol::control::{AdminCommand, ClusterView, CommandFence};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Server;
use super::command_fences::{FenceQuery, commit_command};
use crate::access::AccessGrant;
use crate::epoch_request::{EpochPath, WaitParameters};
use crate::extract::{Path, Query};
use crate::settings::wait_for_condition;
use crate::{ApiError, CompleteEpoch};

fn describe_retention(view: &ClusterView) -> Json<Retention> {
    Json(Retention {
        oldest_epoch: view.oldest_epoch,
        pins: view.pins.iter().copied().collect(),
        first_log_epoch: view.get_first_log_epoch(),
        first_unerased_epoch: view.get_first_unerased_epoch(view.oldest_epoch),
    })
}

/// List the pins and the oldest epoch, as this node knows them.
#[utoipa::path(
    get, path = "/v1/pins", tag = "history",
    responses((status = 200, description = "The retained history.", body = Retention)),
)]
pub(super) async fn list_pins(
    State(server): State<Arc<Server>>,
) -> Result<Json<Retention>, ApiError> {
    let view = server.node.get_view().ok_or_else(|| {
        let message = "this node has not reached the metadata group yet";
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    // Until the pruned input is scanned, `first_unerased_epoch` must assume that it has a deletion.
    // If the erasure is overdue, a deletion is already recorded, or the scan fails.
    let is_overdue = server.history.get_erasure_issue().is_some();
    let is_known =
        |next: &ClusterView| is_overdue || next.get_first_unscanned_epoch() >= view.oldest_epoch;
    let scanned_view = wait_for_condition(&server.node, is_known).await;
    let Json(retention) = describe_retention(&view);
    Ok(Json(Retention {
        first_unerased_epoch: (scanned_view.as_ref().unwrap_or(&view))
            .get_first_unerased_epoch(view.oldest_epoch),
        ..retention
    }))
}

/// Keep a complete epoch ready for queries and exempt from pruning.
#[utoipa::path(
    put, path = "/v1/pins/{epoch}", tag = "history", params(EpochPath, WaitParameters, FenceQuery),
    responses((status = 200, description = "The pin is saved.", body = Retention)),
)]
pub(super) async fn add_pin(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    CompleteEpoch(summary): CompleteEpoch,
) -> Result<Json<Retention>, ApiError> {
    // The token may have been revoked during the wait for the epoch.
    grant.confirm_validity().await?;
    change_retention(&server, AdminCommand::Pin(summary.epoch), fence).await
}

/// Delete a pin. An epoch before `oldest_epoch` is then pruned.
#[utoipa::path(
    delete, path = "/v1/pins/{epoch}", tag = "history",
    params(("epoch" = u64, Path, description = "An epoch number."), FenceQuery),
    responses(
        (status = 200, description = "The epoch is not pinned.", body = Retention),
        (status = 428, description = "The epoch has been pinned more than once, and `fence` is missing.", body = ErrorReply),
    ),
)]
pub(super) async fn delete_pin(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Path(epoch): Path<Epoch>,
) -> Result<Json<Retention>, ApiError> {
    change_retention(&server, AdminCommand::Unpin(epoch), fence).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PruneParameters {
    /// The first epoch to keep. It must be complete.
    before_epoch: Epoch,
}

/// Delete the unpinned epochs before an epoch.
#[utoipa::path(
    post, path = "/v1/prune", tag = "history", params(PruneParameters, FenceQuery),
    responses((status = 200, description = "The epochs are pruned. Disk space is freed later.", body = Retention)),
)]
pub(super) async fn prune_epochs(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Query(parameters): Query<PruneParameters>,
) -> Result<Json<Retention>, ApiError> {
    let command = AdminCommand::PruneBefore(parameters.before_epoch);
    let view = commit_command(&server, command, fence).await?;
    server.history.retry_snapshot(&view).await;
    Ok(describe_retention(&view))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PruneProgressParameters {
    /// Ignore the pruned epochs from this one on, such as those that `max_age` keeps adding.
    before_epoch: Option<Epoch>,
}

/// Show whether the input of the pruned epochs has been replaced, so that its disk space is freed.
#[utoipa::path(
    get, path = "/v1/prune", tag = "history", params(PruneProgressParameters),
    responses((status = 200, description = "The state of the snapshot.", body = PruneProgress)),
)]
pub(super) async fn get_prune_progress(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<PruneProgressParameters>,
) -> Result<Json<PruneProgress>, ApiError> {
    let before_epoch = parameters.before_epoch.unwrap_or(Epoch::MAX);
    server
        .history
        .get_prune_progress(before_epoch, SnapshotForcing::Never)
        .await
        .map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SnapshotParameters {
    /// The first epoch to keep. It must be complete.
    before_epoch: Epoch,
    /// Force the snapshot only if the erasure of a deleted account needs it.
    for_erasure: Option<bool>,
}

/// Replace the input of the pruned epochs by a snapshot, however little space that frees.
#[utoipa::path(
    post, path = "/v1/prune/snapshot", tag = "history", params(SnapshotParameters),
    responses((status = 200, description = "The state of the snapshot. Repeat the request while it is running.", body = PruneProgress)),
)]
pub(super) async fn force_snapshot(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<SnapshotParameters>,
) -> Result<Json<PruneProgress>, ApiError> {
    let forcing = match parameters.for_erasure {
        Some(true) => SnapshotForcing::ForErasure,
        _ => SnapshotForcing::Always,
    };
    let progress = (server.history).get_prune_progress(parameters.before_epoch, forcing);
    Ok(Json(progress.await?))
}

/// Remove the replaced input and the pruned summaries from every file of the live members.
#[utoipa::path(
    post, path = "/v1/prune/erasure", tag = "history", params(PruneParameters),
    responses((status = 200, description = "The progress. Repeat the request until `waiting_for` is null.", body = ErasureProgress)),
)]
pub(super) async fn erase_files(
    State(server): State<Arc<Server>>,
    Query(PruneParameters { before_epoch }): Query<PruneParameters>,
) -> Result<Json<ErasureProgress>, ApiError> {
    Ok(Json(server.history.erase_files(before_epoch).await?))
}

async fn change_retention(
    server: &Server,
    command: AdminCommand,
    fence: Option<CommandFence>,
) -> Result<Json<Retention>, ApiError> {
    let view = commit_command(server, command, fence).await?;
    Ok(describe_retention(&view))
}
