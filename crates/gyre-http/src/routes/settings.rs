//! Reading and changing the cluster's settings and tokens.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use gyre_model::api::{ErrorCode, ErrorReply, SettingList, TokenDescription, TokenList};
use gyre_protocol::control::{AdminCommand, ClusterSettings, CommandFence};
use serde::Deserialize;

use super::Server;
use super::command_fences::{FenceQuery, commit_command};
use crate::access::{AccessGrant, confirm_revocation};
use crate::extract::{Path, Query};
use crate::settings::{CHANGEABLE_KEYS, check_key, parse_setting};
use crate::tokens::{TOKEN_ID_LENGTH, format_token_key, list_token_hashes};
use crate::{ApiError, TokenScope};

/// Every node receives and stores the hash of every token.
const MAX_TOKEN_COUNT: usize = 1000;

#[derive(Deserialize)]
pub(super) struct ValueQuery {
    value: String,
}

#[derive(Deserialize)]
pub(super) struct TokenQuery {
    scope: TokenScope,
    #[serde(with = "hex")]
    sha256: [u8; 32],
}

/// Get the cluster's settings.
#[utoipa::path(
    get, path = "/v1/settings", tag = "operations",
    responses((status = 200, description = "The settings.", body = SettingList)),
)]
pub(super) async fn list_settings(
    State(server): State<Arc<Server>>,
) -> Result<Json<SettingList>, ApiError> {
    Ok(describe_settings(
        &*server.node.read_cluster_settings().await?,
    ))
}

/// Change a setting on all nodes.
#[utoipa::path(
    put, path = "/v1/settings/{name}", tag = "operations",
    params(
        ("name" = String, Path, description = "The key, such as `retention.max_age`."),
        ("value" = String, Query, description = "The new value, such as `7d`."),
        FenceQuery,
    ),
    responses(
        (status = 200, description = "The settings after the change.", body = SettingList),
        (status = 428, description = "It shortens a chosen `retention.max_age`, and `fence` is missing.", body = ErrorReply),
    ),
)]
pub(super) async fn set_setting(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Path(key): Path<String>,
    Query(query): Query<ValueQuery>,
) -> Result<Json<SettingList>, ApiError> {
    let change = |_: &_| Ok((key.clone(), parse_setting(&key, &query.value)?));
    let settings = commit_change(&server, &grant, fence, change).await?;
    if key == ClusterSettings::EPOCH_INTERVAL && settings.get_epoch_interval().is_zero() {
        finish_timed_seals(&server).await.map_err(|error| {
            let message = format!("{key} is 0, but one more epoch may be sealed: {error}; retry");
            ApiError::new(ErrorCode::OutcomeUnknown, message)
        })?;
    }
    Ok(describe_settings(&settings))
}

/// Waits until the stopped timer's last seal is on every partition. The first request also tells the
/// timer's node that its settings are outdated.
async fn finish_timed_seals(server: &Server) -> Result<(), gyre_protocol::input::LogError> {
    if let Some(epoch) = server.node.get_open_epoch().await?.checked_sub(1) {
        server.node.seal(Some(epoch)).await?;
    }
    Ok(())
}

/// Restore the default of a setting on all nodes.
#[utoipa::path(
    delete, path = "/v1/settings/{name}", tag = "operations",
    params(("name" = String, Path, description = "The key."), FenceQuery),
    responses((status = 200, description = "The settings after the change.", body = SettingList)),
)]
pub(super) async fn unset_setting(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Path(key): Path<String>,
) -> Result<Json<SettingList>, ApiError> {
    let change = |_: &_| check_key(&key).map(|()| (key, String::new()));
    Ok(describe_settings(
        &*commit_change(&server, &grant, fence, change).await?,
    ))
}

/// List the ids and scopes of the tokens.
#[utoipa::path(
    get, path = "/v1/tokens", tag = "operations",
    responses((status = 200, description = "The tokens.", body = TokenList)),
)]
pub(super) async fn list_tokens(
    State(server): State<Arc<Server>>,
) -> Result<Json<TokenList>, ApiError> {
    Ok(describe_tokens(
        &*server.node.read_cluster_settings().await?,
    ))
}

/// Make all nodes accept a token.
///
/// The client generates the token from at least 128 random bits, and sends only its hash.
#[utoipa::path(
    post, path = "/v1/tokens", tag = "operations",
    params(
        ("scope" = String, Query, description = "`read`, `write` or `admin`."),
        ("sha256" = String, Query, description = "The token's SHA-256 hash, as 64 hexadecimal digits."),
        FenceQuery,
    ),
    responses((status = 200, description = "The tokens after the change.", body = TokenList)),
)]
pub(super) async fn add_token(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Query(token): Query<TokenQuery>,
) -> Result<Json<TokenList>, ApiError> {
    let change = |settings: &ClusterSettings| {
        let (key, value) = (
            format_token_key(&hex::encode(token.sha256)),
            token.scope.name(),
        );
        let message = match settings.get_value(&key) {
            _ if !server.config.access.requires_token() => {
                "a cluster from `gyre up` has no tokens; create one with `gyre init`".to_owned()
            }
            "" if list_token_hashes(settings).count() >= MAX_TOKEN_COUNT => {
                format!("a cluster has at most {MAX_TOKEN_COUNT} tokens; revoke one first")
            }
            previous if previous.is_empty() || previous == value => return Ok((key, value.into())),
            previous => format!("the token already has the scope {previous}; create another token"),
        };
        Err(ApiError::new(ErrorCode::Conflict, message))
    };
    Ok(describe_tokens(
        &*commit_change(&server, &grant, fence, change).await?,
    ))
}

/// Make all nodes reject a token, and end its subscriptions, downloads and waiting queries.
///
/// The reachable nodes do so at once. The request succeeds only once every member does.
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", tag = "operations",
    params(("id" = String, Path, description = "The token's id, as in the list of tokens."), FenceQuery),
    responses(
        (status = 200, description = "No member accepts the token. The body has the other tokens.", body = TokenList),
        (status = 404, description = "No member accepts a token with this id, and none was revoked recently.", body = ErrorReply),
        (status = 503, description = "With `revocation_incomplete`, the message names the members that may still accept it.", body = ErrorReply),
    ),
)]
pub(super) async fn revoke_token(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Path(id): Path<String>,
) -> Result<Json<TokenList>, ApiError> {
    let has_id = |hash: &str| hash[..TOKEN_ID_LENGTH].eq_ignore_ascii_case(&id);
    let change = |settings: &ClusterSettings| {
        let (matches, others): (Vec<_>, Vec<_>) =
            list_token_hashes(settings).partition(|(hash, _)| has_id(hash));
        let Some((hash, _)) = matches.first() else {
            let message = "no token has this id; `gyre token list` lists the ids";
            return Err(ApiError::new(ErrorCode::NotFound, message));
        };
        if !others.iter().any(|&(_, scope)| scope == TokenScope::Admin) {
            let message = "the last admin token cannot be revoked; create another one first";
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok((format_token_key(hash), String::new()))
    };
    let (settings, result) = match commit_change(&server, &grant, fence, change).await {
        // An earlier attempt may have revoked it without reaching every member.
        Err(error) if error.code() == ErrorCode::NotFound => {
            let settings = server.node.read_cluster_settings().await?;
            let view = server.node.get_view().unwrap_or_default();
            let was_revoked = view.past_commands.list_revoked_tokens().any(has_id);
            (settings, was_revoked.then_some(()).ok_or(error))
        }
        result => (result?, Ok(())),
    };
    confirm_revocation(&server.node, &id, settings.version).await?;
    result.map(|()| describe_tokens(&settings))
}

/// Commits the key and value that `plan_change` derives from the current settings, unless those
/// change in the meantime. Returns the new settings.
async fn commit_change(
    server: &Server,
    grant: &AccessGrant,
    fence: Option<CommandFence>,
    plan_change: impl FnOnce(&ClusterSettings) -> Result<(String, String), ApiError>,
) -> Result<Arc<ClusterSettings>, ApiError> {
    let settings = server.node.read_cluster_settings().await?;
    // The command names these settings' version, so it cannot follow its own token's revocation.
    grant.check_settings(&settings)?;
    let (key, value) = plan_change(&settings)?;
    tracing::info!(key, value, "changing a setting");
    let command = AdminCommand::ChangeSetting {
        key,
        value,
        settings_version: settings.version,
    };
    let view = commit_command(server, command, fence).await?;
    Ok(view.settings.clone().unwrap_or(settings))
}

fn describe_settings(settings: &ClusterSettings) -> Json<SettingList> {
    let keys = CHANGEABLE_KEYS
        .into_iter()
        .chain([ClusterSettings::JOB_BUILDS]);
    let get_value = |key| match key {
        ClusterSettings::EPOCH_INTERVAL => {
            Some(settings.get_epoch_interval().as_millis().to_string())
        }
        _ => settings.values.get(key).cloned(),
    };
    let settings = keys.map(|key| (key.to_owned(), get_value(key))).collect();
    Json(SettingList { settings })
}

fn describe_tokens(settings: &ClusterSettings) -> Json<TokenList> {
    let tokens = list_token_hashes(settings).map(|(hash, scope)| TokenDescription {
        id: hash[..TOKEN_ID_LENGTH].to_owned(),
        scope: scope.name().to_owned(),
    });
    Json(TokenList {
        tokens: tokens.collect(),
    })
}
