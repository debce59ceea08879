//! The fences with which a delayed administrative request cannot follow its retry or its reversal.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use gyre_model::api::FenceReply;
use gyre_protocol::control::{AdminCommand, ClusterView, CommandFence};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use utoipa::IntoParams;

use super::Server;
use crate::ApiError;
use crate::settings::wait_for_view;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FenceQuery {
    /// The reply of `GET /v1/command-fence`. The request gets 409 if a related command has followed it.
    #[serde(default, deserialize_with = "parse_fence")]
    #[param(value_type = Option<String>)]
    pub fence: Option<CommandFence>,
}

fn parse_fence<'de, D: Deserializer<'de>>(input: D) -> Result<Option<CommandFence>, D::Error> {
    let text = String::deserialize(input)?;
    let fence = text.split_once('-').and_then(|(term, command_count)| {
        Some(CommandFence {
            term: term.parse().ok()?,
            command_count: command_count.parse().ok()?,
        })
    });
    let create_error = || D::Error::custom(format!("{text:?} is not from /v1/command-fence"));
    fence.ok_or_else(create_error).map(Some)
}

/// Commits `command`. Without a `fence`, it fails if a late copy of it could delete data.
pub(super) async fn commit_command(
    server: &Server,
    command: AdminCommand,
    fence: Option<CommandFence>,
) -> Result<Arc<ClusterView>, ApiError> {
    let command = match fence {
        Some(_) => command,
        None => AdminCommand::Unfenced(Box::new(command)),
    };
    let view = server.node.administer_after(command, fence).await?;
    // The leader's reply can overtake the view, by which this node answers the client's next read.
    wait_for_view(&server.node, view.version).await?;
    Ok(view)
}

/// Get a fence for one attempt of an administrative request.
#[utoipa::path(
    get, path = "/v1/command-fence", tag = "operations",
    responses((status = 200, description = "The current fence.", body = FenceReply)),
)]
pub(super) async fn get_command_fence(
    State(server): State<Arc<Server>>,
) -> Result<Json<FenceReply>, ApiError> {
    Ok(format_fence(server.node.get_command_fence().await?))
}

/// Get a fence for one attempt of a removal or a join, with or without a quorum.
///
/// Without one, the attempt must go to the same node. It gets 409 once it has restored the quorum, and
/// the next attempt takes effect.
#[utoipa::path(
    get, path = "/v1/membership-fence", tag = "membership",
    responses((status = 200, description = "The current fence.", body = FenceReply)),
)]
pub(super) async fn get_membership_fence(
    State(server): State<Arc<Server>>,
) -> Result<Json<FenceReply>, ApiError> {
    Ok(format_fence(server.node.get_membership_fence().await?))
}

fn format_fence(fence: CommandFence) -> Json<FenceReply> {
    Json(FenceReply {
        fence: format!("{}-{}", fence.term, fence.command_count),
    })
}
