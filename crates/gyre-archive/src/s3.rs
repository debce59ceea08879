//! The configuration of the S3 client. Messages never quote a URL, which may hold a password.

use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::path::Path;

use crate::ArchiveError;

/// Each of these sets selects a source of credentials. With none, the client would ask the default
/// instance metadata address, which outside AWS may belong to anyone.
const CREDENTIAL_SOURCES: [&[Key]; 5] = [
    &[Key::AccessKeyId, Key::SecretAccessKey],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[
        Key::ContainerCredentialsFullUri,
        Key::ContainerAuthorizationTokenFile,
    ],
    &[Key::MetadataEndpoint],
];

/// Returns a client for the bucket of `url`, and the prefix in `url`.
pub(crate) fn create_store(url: &str) -> Result<(AmazonS3, Path), ArchiveError> {
    let (builder, prefix) = create_builder(url)?;
    Ok((builder.build()?, prefix))
}

/// Returns a client for the bucket of `url` that sends exactly one request for each object: it neither
/// retries nor deletes in bulk.
pub(crate) fn create_plain_store(url: &str) -> Result<AmazonS3, ArchiveError> {
    let retry_config = RetryConfig {
        max_retries: 0,
        ..RetryConfig::default()
    };
    let builder = create_builder(url)?.0.with_retry(retry_config);
    Ok(builder.with_disable_bulk_delete(true).build()?)
}

fn create_builder(url: &str) -> Result<(AmazonS3Builder, Path), ArchiveError> {
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if the program has already chosen a provider.
    _ = provider.install_default();
    configure_builder(AmazonS3Builder::from_env(), url)
}

fn configure_builder(
    builder: AmazonS3Builder,
    url: &str,
) -> Result<(AmazonS3Builder, Path), ArchiveError> {
    let create_error = |message: &str| ArchiveError::InvalidConfig(message.to_owned());
    let (bucket, prefix) = parse_url(url)
        .ok_or_else(|| create_error("an S3 URL must have the form s3://BUCKET[/PREFIX]"))?;
    let get_value = |key| builder.get_config_value(key);
    let is_complete = |keys: &&[Key]| {
        keys.iter()
            .all(|key| builder.get_config_value(key).is_some())
    };
    if !CREDENTIAL_SOURCES.iter().any(is_complete) {
        return Err(create_error(
            "an S3 URL needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
             AWS_METADATA_ENDPOINT to use an instance role",
        ));
    }
    let endpoint = get_value(&Key::S3Endpoint).or_else(|| get_value(&Key::Endpoint));
    if let Some(endpoint) = endpoint {
        let allow_http = Key::Client(object_store::ClientConfigKey::AllowHttp);
        let allows_http = builder
            .get_config_value(&allow_http)
            .is_some_and(|value| value != "false");
        let is_valid = reqwest::Url::parse(&endpoint).is_ok_and(|url| {
            !endpoint.contains('@')
                && (url.scheme() == "https" || url.scheme() == "http" && allows_http)
        });
        if !is_valid {
            return Err(create_error(
                "AWS_ENDPOINT_URL must be https://HOST[:PORT], or http://HOST[:PORT] with AWS_ALLOW_HTTP=true",
            ));
        }
    }
    // The callers retry too, and a reader should learn of an outage quickly.
    let retry_config = RetryConfig {
        max_retries: 3,
        retry_timeout: Duration::from_secs(5),
        ..RetryConfig::default()
    };
    let builder = builder.with_bucket_name(bucket).with_retry(retry_config);
    Ok((builder, prefix))
}

fn parse_url(url: &str) -> Option<(&str, Path)> {
    let rest = url.strip_prefix("s3://")?;
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let is_valid = !bucket.is_empty() && bucket.bytes().all(is_valid_byte);
    is_valid.then_some((bucket, Path::parse(prefix).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_configurations_are_refused_without_quoting_secrets() {
        let with_keys = || {
            let builder = AmazonS3Builder::new().with_access_key_id("id");
            builder.with_secret_access_key("hunter2")
        };
        let cases = [
            (AmazonS3Builder::new(), "s3://logs", "needs credentials"),
            (with_keys(), "s3://id:hunter2@logs", "must have the form"),
            (with_keys(), "logs", "must have the form"),
            (
                with_keys().with_endpoint("http://127.0.0.1:1"),
                "s3://logs",
                "AWS_ALLOW_HTTP",
            ),
            (
                with_keys().with_endpoint("https://id:hunter2@127.0.0.1:1"),
                "s3://logs",
                "must be",
            ),
        ];
        for (builder, url, expected) in cases {
            let message = configure_builder(builder, url).err().unwrap().to_string();
            assert!(
                message.contains(expected) && !message.contains("hunter2"),
                "{message}"
            );
        }
        let (_, prefix) = configure_builder(with_keys(), "s3://logs/a/b/").unwrap();
        assert_eq!(prefix.as_ref(), "a/b");
    }
}
