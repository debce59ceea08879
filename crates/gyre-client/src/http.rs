//! URLs, the HTTP client and the parsing of replies.

use std::time::Duration;

use gyre_model::api::{ErrorCode, ErrorReply};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Response, Url};
use serde::de::DeserializeOwned;

use crate::{ClientConfig, ClientError};

/// All but the unreserved characters of RFC 3986.
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');

pub(crate) async fn read_json<T: DeserializeOwned>(
    response: Response,
) -> reqwest::Result<Result<T, ClientError>> {
    let body = response.bytes().await?;
    Ok(parse_json(if body.is_empty() { b"null" } else { &body }))
}

/// Returns `prefix` followed by the percent-encoded `segments` and query `parameters`.
pub fn encode_path<'a>(
    prefix: &str,
    segments: &[&str],
    parameters: impl IntoIterator<Item = (&'a str, String)>,
) -> String {
    let mut path = prefix.to_owned();
    for segment in segments {
        path.push('/');
        path.extend(utf8_percent_encode(segment, ESCAPED_CHARACTERS));
    }
    let mut url = Url::parse("http://node").expect("the URL is valid");
    for (name, value) in parameters {
        url.query_pairs_mut().append_pair(name, &value);
    }
    path.extend(url.query().map(|query| format!("?{query}")));
    path
}

/// Fails if `path` has a segment that URL parsers resolve, which would select another resource.
pub(crate) fn check_path(path: &str) -> Result<(), ClientError> {
    let path = path.split_once('?').map_or(path, |(path, _)| path);
    match path
        .split('/')
        .find(|segment| matches!(*segment, "." | ".."))
    {
        Some(segment) => Err(ClientError::InvalidConfig(format!(
            "the name {segment:?} cannot be a segment of the URL path {path}"
        ))),
        None => Ok(()),
    }
}

pub(crate) fn parse_json<T: DeserializeOwned>(text: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(text).map_err(|error| ClientError::InvalidReply(error.to_string()))
}

pub(crate) async fn read_error(response: Response) -> reqwest::Result<ClientError> {
    let status = response.status();
    let (code, message) = match serde_json::from_slice(&response.bytes().await?) {
        Ok(ErrorReply { error }) => (error.code, error.message),
        Err(_) => (
            ErrorCode::Unknown,
            "the reply is not from the Gyre API".to_owned(),
        ),
    };
    Ok(ClientError::Api {
        status: status.as_u16(),
        code,
        message,
    })
}

pub(crate) fn parse_retry_after(response: &Response) -> Option<Duration> {
    let seconds = response
        .headers()
        .get(RETRY_AFTER)?
        .to_str()
        .ok()?
        .parse()
        .ok()?;
    Some(Duration::from_secs(seconds))
}

pub(crate) fn normalize_url(text: &str, default_scheme: &str) -> Result<String, ClientError> {
    let url = if text.contains("://") {
        text.to_owned()
    } else {
        format!("{default_scheme}://{text}")
    };
    match Url::parse(&url) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => {
            Ok(url.as_str().trim_end_matches('/').to_owned())
        }
        _ => Err(ClientError::InvalidConfig(format!(
            "url must be [http[s]://]HOST:PORT, got {text:?}"
        ))),
    }
}

pub(crate) fn build_http_client(
    config: &ClientConfig,
    urls: &[String],
) -> Result<reqwest::Client, String> {
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if the program has already chosen a provider.
    _ = provider.install_default();
    let mut headers = HeaderMap::new();
    if let Some(token) = &config.token {
        let mut value = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| "token must be one line of ASCII")?;
        value.set_sensitive(true);
        headers.insert(AUTHORIZATION, value);
    }
    let mut builder = reqwest::Client::builder()
        .default_headers(headers)
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none());
    if let Some(pem) = &config.ca_certificate {
        let certificates = Certificate::from_pem_bundle(pem)
            .ok()
            .filter(|list| !list.is_empty());
        builder =
            builder.tls_certs_only(certificates.ok_or("ca_certificate holds no PEM certificate")?);
    } else if urls.iter().all(|url| url.starts_with("http://")) {
        // Loading the system's roots is slow, and fails on a machine that has none.
        builder = builder.tls_certs_only([]);
    }
    builder
        .build()
        .map_err(|error| format!("cannot set up TLS: {error:?}"))
}
