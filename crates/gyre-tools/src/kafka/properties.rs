//! The configuration of librdkafka. Messages never quote a value, which may be a secret.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use rdkafka::ClientConfig;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::KafkaError;

use super::KafkaArgs;

/// The consumer properties that the user may override.
const DEFAULT_PROPERTIES: [(&str, &str); 4] = [
    ("isolation.level", "read_committed"),
    ("check.crcs", "true"),
    // With the default of 1 s, a full fetch queue runs empty long before the next fetch.
    ("fetch.queue.backoff.ms", "10"),
    ("topic.metadata.refresh.interval.ms", "5000"),
];

const MAX_MESSAGE_BYTES_KEY: &str = "message.max.bytes";
const MAX_FETCH_BYTES_KEY: &str = "fetch.max.bytes";
/// Two names of one property.
const MAX_PARTITION_BYTES_KEYS: [&str; 2] =
    ["max.partition.fetch.bytes", "fetch.message.max.bytes"];
/// Pausing a partition discards about one fetch of it, and a merge does that often.
const DEFAULT_MAX_PARTITION_BYTES: &str = "131072";

/// Further defaults of the consumer that copies a topic.
const SOURCE_PROPERTIES: [(&str, &str); 3] = [
    // A partition that was left out of a fetch, because the queue was full, waits for its reply.
    ("fetch.wait.max.ms", "50"),
    // A metadata request to a hung broker can delay the discovery of new leaders for this long.
    ("socket.timeout.ms", "10000"),
    // It is also the default of `fetch.max.bytes`. librdkafka decompresses a whole reply from each
    // broker, whatever the limits of its queue. A longer record batch is still delivered.
    (MAX_MESSAGE_BYTES_KEY, "524288"),
];

/// The properties that correctness depends on.
const FIXED_PROPERTIES: [(&str, &str); 4] = [
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("allow.auto.create.topics", "false"),
];

pub(super) fn build_client_config(args: &KafkaArgs) -> Result<ClientConfig> {
    let mut config = create_base_config(&args.brokers);
    add_consumer_properties(&mut config, &args.name);
    for (key, value) in SOURCE_PROPERTIES {
        config.set(key, value);
    }
    let check_key = |key: &str| {
        ensure!(
            FIXED_PROPERTIES.iter().all(|fixed| fixed.0 != key),
            "{key} cannot be set; use --start and --skip-deleted to choose offsets"
        );
        Ok(())
    };
    add_user_properties(
        &mut config,
        args.config.as_deref(),
        &args.properties,
        check_key,
    )?;
    // librdkafka refuses a fetch limit below the message limit.
    let max_fetch_bytes = (config.get(MAX_FETCH_BYTES_KEY)).or(config.get(MAX_MESSAGE_BYTES_KEY));
    if let Some(max_fetch_bytes) = max_fetch_bytes.map(str::to_owned) {
        config.set(MAX_FETCH_BYTES_KEY, max_fetch_bytes);
    }
    if (MAX_PARTITION_BYTES_KEYS.iter()).all(|key| config.get(key).is_none()) {
        config.set(MAX_PARTITION_BYTES_KEYS[0], DEFAULT_MAX_PARTITION_BYTES);
    }
    Ok(config)
}

/// Returns the defaults that suit both consumers and producers.
pub(super) fn create_base_config(brokers: &str) -> ClientConfig {
    let mut config = ClientConfig::new();
    config
        .set("bootstrap.servers", brokers)
        .set("client.id", "gyre")
        // The statically linked OpenSSL does not know the path of the system's root certificates.
        .set("ssl.ca.location", "probe")
        .set_log_level(RDKafkaLogLevel::Warning);
    config
}

pub(super) fn add_consumer_properties(config: &mut ClientConfig, name: &str) {
    for (key, value) in DEFAULT_PROPERTIES.into_iter().chain(FIXED_PROPERTIES) {
        config.remove(&format!("topic.{key}")).set(key, value);
    }
    config.set("group.id", format!("gyre-{name}"));
}

/// Sets the lines of the file `--config` and then each `--property`, if `check_key` accepts them.
pub(super) fn add_user_properties(
    config: &mut ClientConfig,
    path: Option<&Path>,
    properties: &[String],
    check_key: impl Fn(&str) -> Result<()>,
) -> Result<()> {
    let mut set_property = |text: &str| {
        let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
        // librdkafka also accepts a topic's properties with this prefix.
        check_key(key.trim().trim_start_matches("topic."))?;
        config.set(key.trim(), value.trim());
        anyhow::Ok(())
    };
    if let Some(path) = path {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read --config {}", path.display()))?;
        for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            if !matches!(line.trim_start().chars().next(), None | Some('#')) {
                set_property(line).with_context(|| format!("{}:{line_number}", path.display()))?;
            }
        }
    }
    for property in properties {
        set_property(property).context("invalid --property")?;
    }
    Ok(())
}

/// Converts the error of creating a client, whose own text can include a property's value.
pub(super) fn describe_config_error(error: KafkaError) -> anyhow::Error {
    match error {
        KafkaError::ClientConfig(_, description, key, _) => {
            anyhow!("invalid Kafka property {key}: {description}")
        }
        error => error.into(),
    }
}
