//! Adding, draining and removing nodes. All of it needs the admin token.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use gyre_model::api::MembershipReply;
use gyre_node::{JoinRequest, NodeConfig};
use gyre_protocol::control::{AdminCommand, CommandFence};
use gyre_protocol::{ClusterConfig, NodeId};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::Server;
use super::activation::check_joins_allowed;
use super::command_fences::FenceQuery;
use crate::access::AccessGrant;
use crate::extract::{Path, Query};
use crate::{AccessConfig, ApiError};

/// What a new node needs to know before it joins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    /// The facts that were fixed when the cluster was created.
    pub cluster: ClusterConfig,
    /// Who may use the API.
    pub access: AccessConfig,
    /// The text of the job file.
    pub job_file: String,
    /// The builds of the job that upgrades have recorded, by binary.
    #[serde(default)]
    pub binaries: Vec<BTreeSet<String>>,
    /// The certificates of the replying node, if it uses TLS.
    pub certificates: Option<NodeCertificates>,
}

/// What a running node presents and trusts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeCertificates {
    /// The node's certificate, as PEM.
    pub certificate: String,
    /// The certificates of the authorities that it trusts, as PEM.
    pub authorities: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct NodePath {
    /// The node's id, as in the status.
    id: u32,
}

/// Get the configuration that `gyre node --join` copies.
#[utoipa::path(
    get, path = "/v1/cluster", tag = "membership",
    responses((status = 200, description = "The configuration, in an internal format.", body = Object)),
)]
pub(super) async fn describe_cluster(
    State(server): State<Arc<Server>>,
) -> Result<Json<ClusterDescription>, ApiError> {
    Ok(Json(ClusterDescription {
        cluster: server.node.cluster().clone(),
        access: server.config.access.clone(),
        job_file: server.config.job_file.clone(),
        binaries: server.jobs.get_view().deployments.binaries.clone(),
        certificates: server.config.certificates.clone(),
    }))
}

/// Add a node, on behalf of `gyre node --join`.
///
/// A member with the same peer address is removed.
#[utoipa::path(
    post, path = "/v1/nodes", tag = "membership", 
    params(
        ("join_token" = u64, Query, description = "A random number that makes a retry safe."),
        ("http_address" = String, Query, description = "The `host:port` of the node's API."),
        ("peer_address" = String, Query, description = "The `host:port` for other nodes."),
        ("is_spare" = bool, Query, description = "Keep the node free of workers until another fails."),
        ("zone" = Option<String>, Query, description = "The node's failure domain."),
        FenceQuery,
    ),
    responses((status = 200, description = "The new node's identity, in an internal format.", body = Object)),
)]
pub(super) async fn admit_node(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Query(request): Query<JoinRequest>,
) -> Result<Json<NodeConfig>, ApiError> {
    let precondition = async {
        grant.confirm_validity().await?;
        check_joins_allowed(&server.node)
    };
    Ok(Json(
        server.node.admit_node(request, fence, precondition).await?,
    ))
}

/// Start moving everything off a node.
///
/// The node's state in the status becomes `drained` once it can be stopped.
#[utoipa::path(
    post, path = "/v1/nodes/{id}/drain", tag = "membership", params(NodePath, FenceQuery),
    responses((status = 200, description = "The drain has started.", body = MembershipReply)),
)]
pub(super) async fn start_drain(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Path(path): Path<NodePath>,
) -> Result<Json<MembershipReply>, ApiError> {
    change_member(&server, path.id, AdminCommand::Drain, fence).await
}

/// Let a draining or drained node take work again.
#[utoipa::path(
    delete, path = "/v1/nodes/{id}/drain", tag = "membership", params(NodePath, FenceQuery),
    responses((status = 200, description = "The drain is canceled.", body = MembershipReply)),
)]
pub(super) async fn cancel_drain(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Path(path): Path<NodePath>,
) -> Result<Json<MembershipReply>, ApiError> {
    change_member(&server, path.id, AdminCommand::Undrain, fence).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RemovalParameters {
    /// Remove the node even if it may hold the only copy of acknowledged input or complete epochs.
    #[serde(default)]
    accept_data_loss: bool,
}

/// Forget a node that is drained or down.
///
/// The removal is refused until the other nodes are known to hold the node's data.
#[utoipa::path(
    delete, path = "/v1/nodes/{id}", tag = "membership", params(NodePath, RemovalParameters, FenceQuery),
    responses((status = 200, description = "The node is removed.", body = MembershipReply)),
)]
pub(super) async fn remove_node(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Path(path): Path<NodePath>,
    Query(parameters): Query<RemovalParameters>,
) -> Result<Json<MembershipReply>, ApiError> {
    let create_command = match parameters.accept_data_loss {
        true => AdminCommand::ForceRemove,
        false => AdminCommand::Remove,
    };
    let command = create_command(NodeId(path.id));
    (server
        .node
        .administer_if(command, fence, grant.confirm_validity()))
    .await?;
    Ok(Json(MembershipReply { node: path.id }))
}

async fn change_member(
    server: &Server,
    node: u32,
    create_command: fn(NodeId) -> AdminCommand,
    fence: Option<CommandFence>,
) -> Result<Json<MembershipReply>, ApiError> {
    server
        .node
        .administer_after(create_command(NodeId(node)), fence)
        .await?;
    Ok(Json(MembershipReply { node }))
}
