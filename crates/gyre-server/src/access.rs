//! Authentication, scopes, and the refusal of requests made by foreign web pages.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use gyre_model::api::ErrorCode;
use serde::{Deserialize, Serialize};
use tower_http::cors::{AllowHeaders, AllowMethods, AllowOrigin, CorsLayer};

use crate::ApiError;

/// What a token permits. Each scope includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Queries, subscriptions, status and metrics.
    Read,
    /// Sending events.
    Write,
    /// Seeds, sealing, the initial load and membership.
    Admin,
}

impl Scope {
    /// Returns the scope's name, as in messages and file names.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }

    /// Returns a 403 error unless this scope includes `required_scope`, which `action` needs.
    pub fn require(self, required_scope: Scope, action: &str) -> Result<(), ApiError> {
        if self >= required_scope {
            return Ok(());
        }
        let (required, actual) = (required_scope.name(), self.name());
        Err(forbid(format!(
            "{action} needs the {required} token, got the {actual} token"
        )))
    }
}

/// One new secret bearer token per scope.
pub struct Tokens(pub [(Scope, String); 3]);

impl Tokens {
    /// Generates tokens of 256 random bits.
    pub fn generate() -> Self {
        Self([Scope::Read, Scope::Write, Scope::Admin].map(|scope| {
            let secret = hex::encode(rand::random::<[u8; 32]>());
            (scope, format!("gyre_{}_{secret}", scope.name()))
        }))
    }
}

/// Who may use the API.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessConfig {
    /// The accepted tokens. Without any, every request to a loopback host name is an admin's.
    tokens: Vec<TokenDigest>,
    /// The origins, such as `https://example.com`, whose web pages may call the API.
    pub allowed_origins: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TokenDigest {
    scope: Scope,
    #[serde(with = "hex")]
    sha256: Vec<u8>,
}

fn hash_token(token: &str) -> ring::digest::Digest {
    ring::digest::digest(&ring::digest::SHA256, token.as_bytes())
}

fn forbid(message: String) -> ApiError {
    ApiError::new(ErrorCode::Forbidden, message)
}

fn get_header(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers
        .get(name)
        .map(|value| value.to_str().unwrap_or("(not ASCII)"))
}

impl AccessConfig {
    /// Creates a configuration that requires one of `tokens`. It stores only their hashes.
    pub fn with_tokens(tokens: &Tokens) -> Self {
        let tokens = tokens.0.iter().map(|(scope, token)| TokenDigest {
            scope: *scope,
            sha256: hash_token(token).as_ref().to_vec(),
        });
        Self {
            tokens: tokens.collect(),
            allowed_origins: Vec::new(),
        }
    }

    /// Returns whether requests need a token. If not, the server must listen on loopback only.
    pub fn requires_token(&self) -> bool {
        !self.tokens.is_empty()
    }

    pub(crate) fn create_cors_layer(&self) -> CorsLayer {
        let origins = self.allowed_origins.clone();
        let is_allowed =
            move |origin: &HeaderValue, _: &_| origins.iter().any(|allowed| allowed == origin);
        CorsLayer::new()
            .allow_origin(AllowOrigin::predicate(is_allowed))
            .allow_methods(AllowMethods::mirror_request())
            .allow_headers(AllowHeaders::mirror_request())
            .expose_headers([header::RETRY_AFTER])
            .max_age(Duration::from_secs(600))
    }

    fn authenticate(&self, headers: &HeaderMap) -> Result<Scope, ApiError> {
        if !self.requires_token() {
            return Ok(Scope::Admin);
        }
        let reject = |message| ApiError::new(ErrorCode::Unauthorized, message);
        let (_, token) = get_header(headers, header::AUTHORIZATION)
            .and_then(|value| value.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| reject("send the header `Authorization: Bearer TOKEN`"))?;
        // Comparing hashes reveals nothing about a token through timing.
        let digest = hash_token(token.trim());
        let entry = self
            .tokens
            .iter()
            .find(|entry| entry.sha256 == digest.as_ref());
        entry
            .map(|entry| entry.scope)
            .ok_or_else(|| reject("the bearer token is not one of this cluster's"))
    }

    fn check_origin(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let host = get_header(headers, header::HOST);
        // After DNS rebinding a foreign page is same-origin, and only its host name reveals it.
        if let Some(host) = host
            && !self.requires_token()
            && !is_loopback_host(host)
        {
            return Err(forbid(format!(
                "Host {host:?} is not a loopback name; use localhost or 127.0.0.1"
            )));
        }
        match get_header(headers, header::ORIGIN) {
            Some(origin) => {
                let origin_host = origin.split_once("://").map(|(_, host)| host);
                let is_same_origin = host.is_some() && origin_host == host;
                if is_same_origin || self.allowed_origins.iter().any(|allowed| allowed == origin) {
                    Ok(())
                } else {
                    Err(forbid(format!(
                        "Origin {origin:?} is not allowed; pass it to --allow-origin"
                    )))
                }
            }
            // Browsers omit `Origin` when a page embeds a URL, as in an image element.
            None => {
                let site = get_header(headers, HeaderName::from_static("sec-fetch-site"));
                let destination = get_header(headers, HeaderName::from_static("sec-fetch-dest"));
                match (site, destination) {
                    (None | Some("same-origin" | "none"), _) | (_, Some("document")) => Ok(()),
                    _ => Err(forbid(
                        "a page of another origin may not embed this URL".to_owned(),
                    )),
                }
            }
        }
    }
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// Middleware that refuses requests from foreign web pages.
pub(crate) async fn check_origin(
    State(config): State<Arc<AccessConfig>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    config.check_origin(request.headers())?;
    Ok(next.run(request).await)
}

/// Middleware that requires a valid token and attaches its [`Scope`] to the request.
pub(crate) async fn authenticate(
    State(config): State<Arc<AccessConfig>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let scope = config.authenticate(request.headers())?;
    request.extensions_mut().insert(scope);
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
        let config = AccessConfig {
            allowed_origins: vec!["https://a.example".to_owned()],
            ..Default::default()
        };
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
                config.check_origin(&create_headers(pairs)).is_ok(),
                is_allowed,
                "{pairs:?}"
            );
        }
    }

    #[test]
    fn token_determines_the_scope() {
        let tokens = Tokens::generate();
        let config = AccessConfig::with_tokens(&tokens);
        let authenticate = |value: &str| {
            config
                .authenticate(&create_headers(&[("authorization", value)]))
                .ok()
        };
        for (scope, token) in &tokens.0 {
            assert_eq!(authenticate(&format!("bearer {token}")), Some(*scope));
            assert_eq!(authenticate(&format!("Bearer {token}0")), None);
            assert_eq!(authenticate(&format!("Basic {token}")), None);
        }
        assert!(config.authenticate(&HeaderMap::new()).is_err());
    }
}
