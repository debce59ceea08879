//! What `gyre backup` reads. All of it needs the admin token, and is in internal formats.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use gyre_control::RetainedHistory;
use gyre_model::Epoch;
use gyre_protocol::control::SettingValues;
use gyre_protocol::input::ReadRequest;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::Server;
use crate::extract::{Path, Query};
use crate::settings::{CHANGEABLE_KEYS, wait_for_view};
use crate::{ApiError, TokenScope};

/// How long to wait for the last sealed epoch. A stalled cluster can be backed up without it.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);

/// What a cluster retains.
#[derive(Serialize, Deserialize)]
pub struct HistoryDescription {
    /// The node's release, which determines the formats of the other replies.
    pub software_version: String,
    /// The latest complete epoch, if there is one.
    pub complete_epoch: Option<Epoch>,
    /// The retained epochs, as of `complete_epoch` or later.
    pub history: RetainedHistory,
    /// The settings that an operator can change.
    pub settings: SettingValues,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryParameters {
    /// Wait a few seconds for this epoch to complete.
    epoch: Epoch,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct PartitionPath {
    /// A partition of the input log.
    partition: usize,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct BackupPageParameters {
    /// The first epoch.
    from_epoch: Epoch,
    /// The last epoch, inclusive.
    to_epoch: Epoch,
    /// The position after the previous page.
    cursor: Option<u64>,
}

fn check_scope(scope: TokenScope) -> Result<(), ApiError> {
    scope.require(TokenScope::Admin, "a backup")
}

fn encode_reply(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("serializing to a Vec cannot fail")
}

/// Describe the retained history, on behalf of `gyre backup`.
#[utoipa::path(
    get, path = "/v1/backup/history", tag = "operations", params(HistoryParameters),
    responses((status = 200, description = "The history, in an internal format.", body = Object)),
)]
pub(super) async fn describe_history(
    State(server): State<Arc<Server>>,
    Extension(scope): Extension<TokenScope>,
    Query(HistoryParameters { epoch }): Query<HistoryParameters>,
) -> Result<Json<HistoryDescription>, ApiError> {
    check_scope(scope)?;
    _ = tokio::time::timeout(
        COMPLETION_TIMEOUT,
        server.epochs.wait_until_announced(epoch),
    )
    .await;
    let complete_epoch = server.node.get_latest(false).await?.map(|it| it.epoch);
    let mut settings = server.node.read_cluster_settings().await?.values.clone();
    settings.retain(|key, _| CHANGEABLE_KEYS.contains(&key.as_str()));
    Ok(Json(HistoryDescription {
        software_version: env!("CARGO_PKG_VERSION").to_owned(),
        complete_epoch,
        history: RetainedHistory::from_view(&*wait_for_view(&server.node, 0).await?),
        settings,
    }))
}

/// Get the producers' state of one partition, on behalf of `gyre backup`.
#[utoipa::path(
    get, path = "/v1/backup/partitions/{partition}/state", tag = "operations", params(PartitionPath),
    responses((status = 200, description = "The state, in an internal format.", content_type = "application/octet-stream")),
)]
pub(super) async fn capture_state(
    State(server): State<Arc<Server>>,
    Extension(scope): Extension<TokenScope>,
    Path(path): Path<PartitionPath>,
) -> Result<Vec<u8>, ApiError> {
    check_scope(scope)?;
    let result = server.node.capture_state(path.partition).await;
    Ok(encode_reply(&result.map_err(ApiError::from_log_read)?))
}

/// Get one page of the stored records of one partition, on behalf of `gyre backup`.
#[utoipa::path(
    get, path = "/v1/backup/partitions/{partition}/records", tag = "operations", params(PartitionPath, BackupPageParameters),
    responses((status = 200, description = "The records, in an internal format.", content_type = "application/octet-stream")),
)]
pub(super) async fn read_commands(
    State(server): State<Arc<Server>>,
    Extension(scope): Extension<TokenScope>,
    Path(PartitionPath { partition }): Path<PartitionPath>,
    Query(page): Query<BackupPageParameters>,
) -> Result<Vec<u8>, ApiError> {
    check_scope(scope)?;
    let request = ReadRequest {
        partition,
        from_epoch: page.from_epoch,
        to_epoch: page.to_epoch,
        cursor: page.cursor,
    };
    let result = server.node.read_commands(request).await;
    Ok(encode_reply(&result.map_err(ApiError::from_log_read)?))
}

/// Get one page of the stored summaries, on behalf of `gyre backup`.
#[utoipa::path(
    get, path = "/v1/backup/summaries", tag = "operations", params(BackupPageParameters),
    responses((status = 200, description = "The summaries, in an internal format.", content_type = "application/octet-stream")),
)]
pub(super) async fn read_summaries(
    State(server): State<Arc<Server>>,
    Extension(scope): Extension<TokenScope>,
    Query(page): Query<BackupPageParameters>,
) -> Result<Vec<u8>, ApiError> {
    check_scope(scope)?;
    let from_epoch = page.cursor.unwrap_or(page.from_epoch);
    Ok(encode_reply(
        &server
            .node
            .get_summaries(from_epoch, page.to_epoch, 1)
            .await?,
    ))
}
