//! Authentication, and the refusal of requests made by foreign web pages.

mod grant;
mod local_token;
mod policy;
mod revocation;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, header};
use axum::middleware::Next;
use axum::response::Response;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::control::{ClusterSettings, SettingsSource};
use tower_http::cors::{AllowHeaders, AllowMethods, AllowOrigin, CorsLayer};

pub(crate) use self::grant::{AccessGrant, enforce_revocations};
use self::local_token::is_unregistered_local_token;
use self::policy::{get_required_scope, get_required_source};
pub(crate) use self::revocation::{confirm_revocation, serve_settings_checks};
use crate::routes::reply_headers::{HISTORY_ID, TIME_MS};
use crate::{AccessConfig, ApiError, TokenScope, format_token_key, hash_token};

/// Applies the cluster's tokens and allowed origins to the requests of one node.
pub(crate) struct AccessControl {
    pub node: NodeHandle,
    pub stored_config: AccessConfig,
    /// The settings in the data directory at the node's start.
    pub stored_settings: Option<Arc<ClusterSettings>>,
    pub has_tls: bool,
}

/// The allowed origin of another site's page that made the request.
#[derive(Clone)]
struct ForeignOrigin(String);

fn forbid(message: String) -> ApiError {
    ApiError::new(ErrorCode::Forbidden, message)
}

fn get_header(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers
        .get(name)
        .map(|value| value.to_str().unwrap_or("(not ASCII)"))
}

fn create_unconfirmed_error(subject: &str) -> ApiError {
    let message = format!(
        "this node cannot check {subject} until the metadata group has confirmed its settings; retry, or use another node"
    );
    ApiError::new(ErrorCode::Unavailable, message)
}

fn create_unknown_token_error() -> ApiError {
    let message = "the bearer token is not one of this cluster's";
    ApiError::new(ErrorCode::Unauthorized, message)
}

fn check_allowed_origin(settings: &ClusterSettings, origin: &str) -> Result<(), ApiError> {
    if settings.has_element(ClusterSettings::ALLOWED_ORIGINS, origin) {
        return Ok(());
    }
    Err(forbid(format!(
        "Origin {origin:?} is not allowed; add it with `gyre settings set allowed_origins`"
    )))
}

/// Returns a function that gives an `unavailable` error the code `refused` if `request` writes to
/// the log, because the code tells the client that nothing was saved.
fn create_refusal_converter(request: &Request) -> impl Fn(ApiError) -> ApiError + use<> {
    let path = request.uri().path();
    let is_write = !request.method().is_safe()
        && (matches!(path, "/v1/events" | "/v1/epochs/seal") || path.starts_with("/v1/producers"));
    move |error| {
        if is_write {
            error.into_refusal()
        } else {
            error
        }
    }
}

/// Returns the settings key of the bearer token in `headers`.
fn parse_token_key(headers: &HeaderMap) -> Result<String, ApiError> {
    let message = "send the header `Authorization: Bearer TOKEN`";
    let (_, token) = get_header(headers, header::AUTHORIZATION)
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| ApiError::new(ErrorCode::Unauthorized, message))?;
    // Comparing hashes reveals nothing about a token through timing.
    Ok(format_token_key(&hash_token(token)))
}

impl AccessControl {
    async fn find_scope(&self, token_key: &str, route: &str) -> Result<TokenScope, ApiError> {
        // No quorum precedes an activation, so it does not wait for one.
        let is_activation = route == "/v1/activation" && self.node.get_view().is_none();
        let (settings, source) = match is_activation {
            true => (self.stored_settings.clone(), SettingsSource::Disk),
            false => self.node.find_cluster_settings().await?,
        };
        let values = match &settings {
            Some(settings) => &settings.values,
            None => &self.stored_config.list_token_values(),
        };
        let scope = values
            .get(token_key)
            .and_then(|name| TokenScope::from_name(name));
        let is_final = settings.as_ref().is_some_and(|settings| settings.is_final);
        let is_local = is_unregistered_local_token(&self.node, settings.as_deref(), token_key);
        match scope {
            Some(scope) if source >= get_required_source(route) => Ok(scope),
            None if is_local && get_required_source(route) < SettingsSource::Quorum => {
                Ok(TokenScope::Admin)
            }
            None if source == SettingsSource::Quorum && is_final && !is_local => {
                self.read_confirmed_scope(token_key).await
            }
            None if is_activation && self.node.get_activation().explain_wait().is_some() => {
                Err(create_unknown_token_error())
            }
            _ => Err(create_unconfirmed_error("the bearer token")),
        }
    }

    /// Looks up `token_key` after a quorum read, because this node's view may precede its creation.
    async fn read_confirmed_scope(&self, token_key: &str) -> Result<TokenScope, ApiError> {
        let settings = (self.node.read_cluster_settings().await)
            .map_err(|_| create_unconfirmed_error("the bearer token"))?;
        (settings.values.get(token_key))
            .and_then(|name| TokenScope::from_name(name))
            .ok_or_else(create_unknown_token_error)
    }

    async fn check_foreign_origin(&self, origin: &str) -> Result<(), ApiError> {
        let (Some(settings), SettingsSource::Quorum) = self.node.find_cluster_settings().await?
        else {
            return Err(create_unconfirmed_error("the Origin header"));
        };
        check_allowed_origin(&settings, origin)
    }
}

/// Returns the layer that adds CORS headers. It must be inside [`check_origin`].
pub(crate) fn create_cors_layer() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::mirror_request())
        .allow_methods(AllowMethods::mirror_request())
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([header::RETRY_AFTER, HISTORY_ID, TIME_MS])
        .max_age(Duration::from_secs(600))
}

/// Returns the origin of a request that a page of another origin has made.
///
/// Fails for the requests of such pages that no setting can allow.
fn find_foreign_origin(
    headers: &HeaderMap,
    requires_token: bool,
    has_tls: bool,
) -> Result<Option<&str>, ApiError> {
    let host = get_header(headers, header::HOST);
    // After DNS rebinding a foreign page is same-origin, and only its host name reveals it.
    if let Some(host) = host
        && !requires_token
        && !is_loopback_host(host)
    {
        return Err(forbid(format!(
            "Host {host:?} is not a loopback name; use localhost or 127.0.0.1"
        )));
    }
    let site = get_header(headers, HeaderName::from_static("sec-fetch-site"));
    if let Some(origin) = get_header(headers, header::ORIGIN) {
        // A proxy can change the scheme and `Host`, so the browser's own comparison takes precedence.
        let is_same_origin = match site {
            Some(site) => site == "same-origin",
            None => host.is_some_and(|host| {
                origin.split_once("://") == Some((if has_tls { "https" } else { "http" }, host))
            }),
        };
        return Ok((!is_same_origin).then_some(origin));
    }
    // Browsers omit `Origin` when a page embeds a URL, as in an image element.
    let destination = get_header(headers, HeaderName::from_static("sec-fetch-dest"));
    match (site, destination) {
        (None | Some("same-origin" | "none"), _) | (_, Some("document")) => Ok(None),
        _ => Err(forbid(
            "a page of another origin may not embed this URL".to_owned(),
        )),
    }
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// Middleware that refuses requests from foreign web pages, and attaches a [`ForeignOrigin`] to
/// those of an allowed one.
pub(crate) async fn check_origin(
    State(access): State<Arc<AccessControl>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let requires_token = access.stored_config.requires_token();
    if let Some(origin) = find_foreign_origin(request.headers(), requires_token, access.has_tls)?
        // A page sends `Origin` for its own modules too, and over plain HTTP no `Sec-Fetch-Site`.
        && !crate::dashboard::is_asset_path(request.uri().path())
    {
        access
            .check_foreign_origin(origin)
            .await
            .map_err(create_refusal_converter(&request))?;
        let origin = ForeignOrigin(origin.to_owned());
        request.extensions_mut().insert(origin);
    }
    Ok(next.run(request).await)
}

/// Middleware that requires a token with the route's scope in this node's view, and attaches its
/// [`TokenScope`] and an [`AccessGrant`] to the request.
pub(crate) async fn authenticate(
    State(access): State<Arc<AccessControl>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let token_key = (access.stored_config.requires_token())
        .then(|| parse_token_key(request.headers()))
        .transpose()?;
    let route = route.as_str();
    let scope = match &token_key {
        Some(key) => {
            (access.find_scope(key, route).await).map_err(create_refusal_converter(&request))?
        }
        None => TokenScope::Admin,
    };
    let method = request.method();
    scope.require(
        get_required_scope(method, route),
        &format!("{method} {route}"),
    )?;
    let extensions = request.extensions_mut();
    let grant = AccessGrant {
        node: access.node.clone(),
        token_key,
        foreign_origin: extensions.remove().map(|ForeignOrigin(origin)| origin),
    };
    extensions.insert(grant);
    extensions.insert(scope);
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_headers(pairs: &[(&'static str, &str)]) -> HeaderMap {
        let parse =
            |&(name, value): &(_, &str)| (HeaderName::from_static(name), value.parse().unwrap());
        pairs.iter().map(parse).collect()
    }

    #[test]
    fn only_local_and_allowed_pages_pass_the_origin_check() {
        let host = ("host", "127.0.0.1:7400");
        let cross_site = ("sec-fetch-site", "cross-site");
        let cases: [(&[_], bool); 11] = [
            (&[host], true),
            (&[("host", "LOCALHOST")], true),
            (&[("host", "[::1]:7400")], true),
            (&[host, ("origin", "http://127.0.0.1:7400")], true),
            (&[host, ("origin", "https://a.example"), cross_site], true),
            (&[host, cross_site, ("sec-fetch-dest", "document")], true),
            (&[host, cross_site, ("sec-fetch-dest", "image")], false),
            (&[host, ("origin", "http://127.0.0.1:8000")], false),
            (&[host, ("origin", "null")], false),
            (
                &[
                    ("host", "b.example:7400"),
                    ("origin", "http://b.example:7400"),
                ],
                false,
            ),
            (&[("host", "127.0.0.1.b.example")], false),
        ];
        for (pairs, is_allowed) in cases {
            assert_eq!(
                matches!(
                    find_foreign_origin(&create_headers(pairs), false, false),
                    Ok(None | Some("https://a.example"))
                ),
                is_allowed,
                "{pairs:?}"
            );
        }
    }

    #[test]
    fn origin_with_another_scheme_is_foreign() {
        for (origin, site, has_tls, is_foreign) in [
            ("https://alpha", None, true, false),
            ("http://alpha", None, true, true),
            ("https://alpha", None, false, true),
            ("https://alpha", Some("same-origin"), false, false),
            ("http://alpha", Some("cross-site"), false, true),
        ] {
            let mut pairs = vec![("host", "alpha"), ("origin", origin)];
            pairs.extend(site.map(|site| ("sec-fetch-site", site)));
            let headers = create_headers(&pairs);
            let foreign_origin = find_foreign_origin(&headers, true, has_tls).unwrap();
            assert_eq!(foreign_origin.is_some(), is_foreign, "{pairs:?}");
        }
    }

    #[test]
    fn only_a_bearer_token_selects_a_stored_scope() {
        let tokens = crate::Tokens::generate();
        let values = AccessConfig::with_tokens(&tokens).list_token_values();
        let authenticate = |value: &str| {
            let key = parse_token_key(&create_headers(&[("authorization", value)])).ok()?;
            TokenScope::from_name(values.get(&key)?)
        };
        for (scope, token) in &tokens.0 {
            assert_eq!(authenticate(&format!("bearer {token}")), Some(*scope));
            assert_eq!(authenticate(&format!("Bearer {token}0")), None);
            assert_eq!(authenticate(&format!("Basic {token}")), None);
        }
        assert!(parse_token_key(&HeaderMap::new()).is_err());
    }
}
