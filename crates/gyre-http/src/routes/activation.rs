//! The activation of a new cluster, or of its only member after a restart.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::Response;
use axum::{Extension, Json};
use gyre_model::api::{ActivationPhase, ActivationStatus, BlockedOn, ErrorCode, ErrorReply};
use gyre_node::{JoinPermission, NodeHandle};
use gyre_protocol::FormationPhase;
use gyre_protocol::control::build_initial_view;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Server;
use crate::ApiError;
use crate::access::AccessGrant;
use crate::extract::Query;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ActivationParameters {
    /// The value from `GET /v1/activation` of the same process.
    incarnation: String,
    /// Let a cluster that was created with one host accept joins. It then needs an activation at
    /// each restart while it has one member.
    #[serde(default)]
    allow_joins: bool,
    /// Confirm that no earlier image of the node exists. `allow_joins` needs it unless this is the
    /// cluster's first activation.
    #[serde(default)]
    confirm_images_deleted: bool,
}

/// Get whether this node waits for an activation. It answers without a quorum.
#[utoipa::path(
    get, path = "/v1/activation", tag = "membership",
    responses((status = 200, description = "The state of this node's process.", body = ActivationStatus)),
)]
pub(super) async fn get_activation(
    State(server): State<Arc<Server>>,
) -> Result<Json<ActivationStatus>, ApiError> {
    // The Control service answers only once it has read the disk and set the phase.
    server.node.get_latest(true).await?;
    Ok(Json(describe_activation(&server.node)))
}

/// Let this node's process found the cluster, or continue it as its only member.
///
/// A new cluster starts once each of `founding_nodes` has been activated. Never send this to the
/// nodes of an existing cluster whose other members are unreachable: they would start a second history.
#[utoipa::path(
    post, path = "/v1/activation", tag = "membership", params(ActivationParameters),
    responses(
        (status = 200, description = "The process is activated.", body = ActivationStatus),
        (status = 409, description = "`incarnation` is another process's, or a confirmation is missing.", body = ErrorReply),
    ),
)]
pub(super) async fn activate_node(
    State(server): State<Arc<Server>>,
    Extension(grant): Extension<AccessGrant>,
    Query(parameters): Query<ActivationParameters>,
) -> Result<Json<ActivationStatus>, ApiError> {
    let node = &server.node;
    if parameters.incarnation != format_incarnation(node) {
        let message = format!(
            "incarnation {:?} is not that of the running process of node {}; read it from GET /v1/activation",
            parameters.incarnation,
            node.node_id()
        );
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    if node.get_view().is_some() {
        grant.confirm_validity().await?;
    }
    node.activate(
        match (parameters.allow_joins, parameters.confirm_images_deleted) {
            (false, _) => JoinPermission::Unchanged,
            (true, false) => JoinPermission::AllowIfNew,
            (true, true) => JoinPermission::AllowConfirmed,
        },
    )
    .await?;
    Ok(Json(describe_activation(node)))
}

fn format_incarnation(node: &NodeHandle) -> String {
    format!("{:016x}", node.incarnation())
}

fn describe_activation(node: &NodeHandle) -> ActivationStatus {
    let (activation, view) = (node.get_activation(), build_initial_view(node.cluster()));
    ActivationStatus {
        cluster_id: node.cluster().cluster_id.to_string(),
        node: node.node_id().0,
        incarnation: format_incarnation(node),
        phase: match activation.phase {
            FormationPhase::New => ActivationPhase::New,
            FormationPhase::SoleMember => ActivationPhase::SoleMember,
            FormationPhase::Rejoining => ActivationPhase::Rejoining,
            FormationPhase::Active => ActivationPhase::Active,
        },
        is_activated: activation.is_requested,
        allows_joins: !activation.is_standalone,
        founding_nodes: (view.metadata_replicas.iter())
            .map(|replica| (replica.0, view.nodes[replica].http_address.clone()))
            .collect(),
    }
}

/// Fails if the cluster of `node` refuses joins.
pub(super) fn check_joins_allowed(node: &NodeHandle) -> Result<(), ApiError> {
    if !node.get_activation().is_standalone {
        return Ok(());
    }
    let message = "the cluster was created with one host and refuses joins; run `gyre activate --allow-joins` first";
    Err(ApiError::new(ErrorCode::Conflict, message))
}

/// Returns the entry of `blocked_on` for a `node` that waits for an activation.
pub(super) fn describe_wait(node: &NodeHandle, epoch: u64) -> Option<BlockedOn> {
    Some(BlockedOn {
        explanation: Some(node.get_activation().explain_wait()?.to_owned()),
        node: node.node_id().0,
        worker: None,
        operator: None,
        epoch,
        iteration: None,
        reason: "awaiting_activation".to_owned(),
        duration_ms: 0,
    })
}

/// Middleware that adds the cause to each 503 of a `node` that waits for an activation.
pub(super) async fn explain_refusal(
    State(node): State<NodeHandle>,
    response: Response,
) -> Response {
    if response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return response;
    }
    let Some(explanation) = node.get_activation().explain_wait() else {
        return response;
    };
    let (mut parts, body) = response.into_parts();
    let mut bytes = to_bytes(body, usize::MAX).await.unwrap_or_default();
    if let Ok(mut reply) = serde_json::from_slice::<ErrorReply>(&bytes) {
        reply.error.message = format!("{explanation} ({})", reply.error.message);
        bytes = (serde_json::to_vec(&reply).expect("an error is serializable")).into();
        parts.headers.remove(header::CONTENT_LENGTH);
    }
    Response::from_parts(parts, Body::from(bytes))
}
