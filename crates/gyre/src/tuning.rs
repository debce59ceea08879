//! Overrides of a node's timers and limits.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use gyre_dataflow::MAX_EPOCHS_IN_FLIGHT;
use gyre_protocol::Settings;
use serde_json::{Map, Value};

/// The fields of [`Settings`] that come from the job file and from `gyre init`.
const RESERVED_KEYS: [&str; 2] = ["epoch_interval", "allow_plaintext_peers"];

/// The keys of release 0.4.0 that have no effect any more. Supervisors may still pass them.
const IGNORED_KEYS: [&str; 2] = ["max_checkpoint_interval", "min_skipped_delta_bytes"];

/// One validated `KEY=VALUE` argument of `--set`.
#[derive(Clone, Debug)]
pub struct Override {
    /// The argument as given.
    pub text: String,
    key: String,
    /// `None` for one of [`IGNORED_KEYS`].
    value: Option<Value>,
}

impl FromStr for Override {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value_text) = text.split_once('=').context("expected KEY=VALUE")?;
        let mut setting = Self {
            text: text.to_owned(),
            key: key.to_owned(),
            value: None,
        };
        if IGNORED_KEYS.contains(&key) {
            return Ok(setting);
        }
        let Value::Object(mut defaults) = serde_json::to_value(Settings::default())? else {
            unreachable!("Settings is a struct");
        };
        defaults.retain(|key, _| !RESERVED_KEYS.contains(&key.as_str()));
        let Some(default) = defaults.get(key) else {
            let keys: Vec<_> = defaults.keys().map(String::as_str).collect();
            bail!("unknown key {key:?}; the keys are {}", keys.join(", "));
        };
        let value = if default.get("secs").is_some() {
            let duration = humantime::parse_duration(value_text)
                .ok()
                .filter(|duration| !duration.is_zero() || key == "idle_poll_time");
            serde_json::to_value(
                duration
                    .with_context(|| format!("{key} must be a positive duration such as 500ms"))?,
            )?
        } else {
            serde_json::from_str(value_text).unwrap_or_else(|_| value_text.into())
        };
        setting.value = Some(value);
        apply_overrides(std::slice::from_ref(&setting))?;
        Ok(setting)
    }
}

/// Returns the default settings with `overrides` applied in order.
pub fn apply_overrides(overrides: &[Override]) -> Result<Settings> {
    let fields: Map<_, _> = overrides
        .iter()
        .filter_map(|setting| Some((setting.key.clone(), setting.value.clone()?)))
        .collect();
    let settings = serde_json::from_value(fields.into())?;
    check_ranges(&settings)?;
    Ok(settings)
}

/// Logs each of `overrides` that has no effect.
pub fn log_ignored_overrides(overrides: &[Override]) {
    for Override { text, .. } in overrides.iter().filter(|setting| setting.value.is_none()) {
        tracing::warn!("--set {text} is ignored, because checkpoints are never skipped; remove it");
    }
}

/// Fails if a value of `settings` would make every worker fail.
fn check_ranges(settings: &Settings) -> Result<()> {
    let epoch_count = settings.max_epochs_in_flight;
    ensure!(
        (1..=MAX_EPOCHS_IN_FLIGHT).contains(&epoch_count),
        "max_epochs_in_flight must be between 1 and {MAX_EPOCHS_IN_FLIGHT}, got {epoch_count}"
    );
    ensure!(
        settings.max_rounds_per_epoch > 0,
        "max_rounds_per_epoch must be at least 1, got 0"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn overrides_change_only_the_named_settings() {
        let overrides = [
            "failure_timeout=2s",
            "stop_on_job_failure=true",
            "max_pending_bytes=1000",
            "max_checkpoint_interval=0s",
            "min_skipped_delta_bytes=1",
        ];
        let expected = Settings {
            failure_timeout: Duration::from_secs(2),
            stop_on_job_failure: true,
            max_pending_bytes: 1000,
            ..Settings::default()
        };
        assert_eq!(
            apply_overrides(&overrides.map(|text| text.parse().unwrap())).unwrap(),
            expected
        );
    }

    #[test]
    fn invalid_overrides_are_rejected() {
        for text in [
            "stop_on_job_failure",
            "stop_on_job_failure=3",
            "failure_timeout=0s",
            "max_epochs_in_flight=0",
            "max_epochs_in_flight=65",
            "max_rounds_per_epoch=0",
            "other=1",
            "allow_plaintext_peers=true",
        ] {
            assert!(text.parse::<Override>().is_err(), "{text}");
        }
    }
}
