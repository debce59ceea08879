//! The configuration of librdkafka. Messages never quote a value, which may be a secret.

use anyhow::{Context, Result, ensure};
use rdkafka::ClientConfig;
use rdkafka::config::RDKafkaLogLevel;

use super::KafkaArgs;

/// The properties that the user may override.
const DEFAULT_PROPERTIES: [(&str, &str); 6] = [
    ("client.id", "gyre"),
    ("isolation.level", "read_committed"),
    ("check.crcs", "true"),
    // The statically linked OpenSSL does not know the path of the system's root certificates.
    ("ssl.ca.location", "probe"),
    // With the default of 1 s, a full fetch queue runs empty long before the next fetch.
    ("fetch.queue.backoff.ms", "10"),
    ("topic.metadata.refresh.interval.ms", "5000"),
];

/// The properties that correctness depends on.
const FIXED_PROPERTIES: [(&str, &str); 4] = [
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("allow.auto.create.topics", "false"),
];

pub(super) fn build_client_config(args: &KafkaArgs) -> Result<ClientConfig> {
    let mut config = ClientConfig::new();
    for (key, value) in DEFAULT_PROPERTIES.into_iter().chain(FIXED_PROPERTIES) {
        config.set(key, value);
    }
    config
        .set("bootstrap.servers", &args.brokers)
        .set("group.id", format!("gyre-{}", args.name))
        .set_log_level(RDKafkaLogLevel::Warning);
    if let Some(path) = &args.config {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read --config {}", path.display()))?;
        for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            if !matches!(line.trim_start().chars().next(), None | Some('#')) {
                set_property(&mut config, line)
                    .with_context(|| format!("{}:{line_number}", path.display()))?;
            }
        }
    }
    for property in &args.properties {
        set_property(&mut config, property).context("invalid --property")?;
    }
    Ok(config)
}

fn set_property(config: &mut ClientConfig, text: &str) -> Result<()> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    let key = key.trim();
    // librdkafka also accepts a topic's properties with this prefix.
    let unprefixed_key = key.trim_start_matches("topic.");
    ensure!(
        FIXED_PROPERTIES
            .iter()
            .all(|fixed| fixed.0 != unprefixed_key),
        "{key} cannot be set; use --start and --skip-deleted to choose offsets"
    );
    config.set(key, value.trim());
    Ok(())
}
