//! What each route requires of a token. A route that changes something needs the admin scope and a
//! quorum, unless it is listed here.

use axum::extract::Query;
use axum::http::{Method, Uri};
use gyre_protocol::control::SettingsSource;
use serde::Deserialize;

use crate::TokenScope;

/// When a quorum must confirm that a request's token has not been revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Confirmation {
    /// The request only reads, and is answered without a quorum.
    Never,
    /// The request reads what an outage's diagnosis needs. It is answered without a quorum for a
    /// recovery token, and confirmed like [`Self::BeforeReply`] for any other.
    UnlessRecovery,
    /// The request only reads, so its handler runs during the confirmation.
    BeforeReply,
    BeforeHandler,
    /// The handler confirms the token itself, after its last wait.
    InHandler,
}

#[derive(Deserialize)]
struct StalenessParameters {
    allow_stale: bool,
}

fn is_read(method: &Method, route: &str) -> bool {
    method.is_safe()
        || matches!(
            route,
            "/v1/epochs/{epoch}/accounts" | "/v1/epochs/{epoch}/rank" | "/v1/events/validate"
        )
}

/// Returns the least scope for `route`. A batch's parameters or events may need a greater one.
pub(super) fn get_required_scope(method: &Method, route: &str) -> TokenScope {
    match (method.as_str(), route) {
        (_, "/v1/cluster" | "/v1/tokens") => TokenScope::Admin,
        _ if route.starts_with("/v1/backup/") => TokenScope::Admin,
        ("POST", "/v1/events" | "/v1/events/validate" | "/v1/producers")
        | ("PUT", "/v1/producers/{name}") => TokenScope::Write,
        _ if is_read(method, route) => TokenScope::Read,
        _ => TokenScope::Admin,
    }
}

/// Returns who must have confirmed the tokens since the node's start, for a request to `route`. The
/// exceptions let an operator diagnose a missing quorum, and restore it by an activation or a removal.
pub(super) fn get_required_source(route: &str) -> SettingsSource {
    match route {
        "/v1/status" | "/metrics" | "/v1/activation" => SettingsSource::Disk,
        "/v1/cluster" | "/v1/membership-fence" | "/v1/nodes/{id}" => SettingsSource::Peer,
        _ => SettingsSource::Quorum,
    }
}

/// Returns when the token of a request is confirmed. `uri` must have only parameters of `route`.
///
/// `allow_stale` spares only a request without a token the quorum. A node that reaches none cannot
/// tell whether it has been removed, after which a revocation does not wait for it.
pub(super) fn get_confirmation(
    method: &Method,
    route: &str,
    uri: &Uri,
    has_token: bool,
) -> Confirmation {
    if !is_read(method, route) {
        return match route {
            // A removal, a join or an activation may be what restores the quorum.
            "/v1/events" | "/v1/nodes" | "/v1/nodes/{id}" | "/v1/activation" => {
                Confirmation::InHandler
            }
            _ => Confirmation::BeforeHandler,
        };
    }
    let describes_cluster = matches!(
        route,
        "/v1/status" | "/metrics" | "/v1/cluster" | "/v1/job" | "/v1/deployments" | "/v1/pins"
    );
    let parameters = Query::<StalenessParameters>::try_from_uri(uri);
    let allows_stale = parameters.is_ok_and(|parameters| parameters.allow_stale);
    match route {
        // An activation or a removal needs their replies, which hold no data or settings.
        "/v1/activation" | "/v1/membership-fence" => Confirmation::Never,
        _ if !has_token && (describes_cluster || allows_stale) => Confirmation::Never,
        _ if describes_cluster => Confirmation::UnlessRecovery,
        _ => Confirmation::BeforeReply,
    }
}
