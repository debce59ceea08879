//! The job file.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The content of a job file. Every key is optional.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct JobSettings {
    /// When epochs are sealed.
    pub epochs: EpochSettings,
    /// Personalized PageRank.
    pub rank: RankSettings,
    /// Trending topics, and the length of the lists in a summary.
    pub trending: TrendingSettings,
    /// Deletion of old history.
    pub retention: RetentionSettings,
    /// The parameters of a user's job.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, serde_json::Value>,
}

/// The `[epochs]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EpochSettings {
    /// The time between seals. With 0, an epoch is sealed only on request.
    pub interval_ms: u64,
}

impl Default for EpochSettings {
    fn default() -> Self {
        Self { interval_ms: 100 }
    }
}

impl EpochSettings {
    /// Returns the time between seals, or `None` if epochs are sealed only on request.
    pub fn interval(&self) -> Option<Duration> {
        (self.interval_ms > 0).then(|| Duration::from_millis(self.interval_ms))
    }
}

/// The `[rank]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RankSettings {
    /// The number of steps that mass travels from the seeds.
    pub iterations: u32,
    /// The percentage of its mass that an account passes on.
    pub damping_percent: u32,
    /// The initial mass of each seed. If absent, it follows the size of the graph.
    pub units_per_seed: Option<u64>,
}

impl Default for RankSettings {
    fn default() -> Self {
        Self {
            iterations: 30,
            damping_percent: 85,
            units_per_seed: None,
        }
    }
}

impl RankSettings {
    /// Returns the pinned `units_per_seed`, halved until its product with `seed_count` and
    /// `iterations + 1` is below 2^63.
    ///
    /// Rounding adds less than one unit per edge and iteration, so `total_rank_units` then fits in
    /// a `u64` for any graph below 10^14 edges. Seeds cannot be refused instead, because their count
    /// is known only after they are saved.
    pub fn limit_pinned_units(&self, seed_count: u64) -> Option<u64> {
        let max_units = i64::MAX as u64 / (u64::from(self.iterations) + 1) / seed_count.max(1);
        std::iter::successors(self.units_per_seed, |units| Some(units / 2))
            .find(|&units| units <= max_units)
    }
}

/// The `[trending]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TrendingSettings {
    /// The number of most recent epochs whose messages count.
    pub window_epochs: u64,
    /// The number of topics per community, and of entries in each list of a summary.
    pub top_k: usize,
}

impl Default for TrendingSettings {
    fn default() -> Self {
        Self {
            window_epochs: 3000,
            top_k: 10,
        }
    }
}

/// The `[retention]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionSettings {
    /// The age beyond which epochs are deleted, such as `7d`. If absent, everything is kept.
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "crate::duration::deserialize_optional_duration")]
    #[schema(value_type = Option<String>)]
    pub max_age: Option<Duration>,
}

impl RetentionSettings {
    /// Checks a new value of `max_age`. Stored job files may have any.
    ///
    /// # Errors
    ///
    /// Fails for 0, which means no limit in other systems.
    pub fn check_max_age(&self) -> Result<(), &'static str> {
        if self.max_age == Some(Duration::ZERO) {
            return Err(
                "retention.max_age must not be 0, which would delete every epoch but the latest; to \
                 keep all epochs, omit it from the job file or run `gyre settings unset retention.max_age`",
            );
        }
        Ok(())
    }
}

/// Returns whether `value` has a null at any depth. TOML's `inf` and `nan` deserialize as null.
fn contains_null(value: &serde_json::Value) -> bool {
    match value {
        serde_json::Value::Array(elements) => elements.iter().any(contains_null),
        serde_json::Value::Object(fields) => fields.values().any(contains_null),
        value => value.is_null(),
    }
}

/// A job file is invalid.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// The file is not TOML, or has an unknown key or a value of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A value lies outside its range.
    #[error("{key} must be between {} and {}, got {value}", range.start(), range.end())]
    OutOfRange {
        /// The dotted key.
        key: &'static str,
        /// The rejected value.
        value: u64,
        /// The accepted values.
        range: RangeInclusive<u64>,
    },
    /// The parameter with this key has a value that TOML or JSON cannot represent.
    #[error("parameters.{0} is invalid: it must not contain inf, nan or null")]
    UnsupportedParameter(String),
}

impl JobSettings {
    /// A summary lists `top_k` topics for each of `top_k` communities. With the longest topics, this
    /// value gives 2.7 MB, which every epoch sends through the metadata log to every node.
    pub const MAX_CLUSTER_TOP_K: usize = 100;

    /// Parses and validates the text of a job file.
    ///
    /// # Errors
    ///
    /// Returns a [`SettingsError`] that names the offending key.
    pub fn from_toml(text: &str) -> Result<Self, SettingsError> {
        let settings: Self = toml::from_str(text)?;
        settings.validate()?;
        Ok(settings)
    }

    /// Returns the text of a job file with these settings.
    ///
    /// # Panics
    ///
    /// Panics if the settings do not pass [`validate`](Self::validate).
    pub fn to_toml(&self) -> String {
        self.try_to_toml()
            .expect("valid settings must be representable in TOML")
    }

    /// Like [`Self::to_toml`], for settings that were not read from a job file.
    ///
    /// # Errors
    ///
    /// Fails if a parameter has a value that TOML lacks, such as null.
    pub fn try_to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Checks the range of every value.
    ///
    /// # Errors
    ///
    /// Returns [`SettingsError::OutOfRange`] for the first value outside its range, or
    /// [`SettingsError::UnsupportedParameter`].
    pub fn validate(&self) -> Result<(), SettingsError> {
        let Self {
            epochs,
            rank,
            trending,
            ..
        } = self;
        let units_per_seed = rank.units_per_seed.unwrap_or(1);
        let limits = [
            ("epochs.interval_ms", epochs.interval_ms, 0..=86_400_000),
            ("rank.iterations", rank.iterations.into(), 1..=200),
            ("rank.damping_percent", rank.damping_percent.into(), 0..=100),
            ("rank.units_per_seed", units_per_seed, 1..=1 << 44),
            (
                "trending.window_epochs",
                trending.window_epochs,
                1..=1 << 32,
            ),
            ("trending.top_k", trending.top_k as u64, 1..=1000),
        ];
        for (key, value, range) in limits {
            if !range.contains(&value) {
                return Err(SettingsError::OutOfRange { key, value, range });
            }
        }
        match (self.parameters.iter()).find(|(_, value)| contains_null(value)) {
            Some((key, _)) => Err(SettingsError::UnsupportedParameter(key.clone())),
            None => Ok(()),
        }
    }

    /// Checks the limits that apply to the new settings of a cluster. Existing ones may exceed them.
    ///
    /// # Errors
    ///
    /// Returns a message that names the key.
    pub fn check_cluster_limits(&self) -> Result<(), String> {
        self.retention.check_max_age()?;
        let (top_k, max_top_k) = (self.trending.top_k, Self::MAX_CLUSTER_TOP_K);
        if top_k > max_top_k {
            return Err(format!(
                "trending.top_k must be at most {max_top_k} in a cluster, got {top_k}: the summary \
                 of every epoch could list {} topics; lower it, and read longer rankings from the export",
                top_k * top_k
            ));
        }
        Ok(())
    }

    /// Returns whether a setting that only the social job reads differs from its default.
    pub fn has_social_settings(&self) -> bool {
        (self.rank, self.trending) != Default::default()
    }

    /// Returns the dotted key and the value of each setting that determines results.
    ///
    /// Only a deployment changes these settings in a cluster.
    pub fn list_result_settings(&self) -> Vec<(String, String)> {
        let Self { rank, trending, .. } = self;
        let units_per_seed = rank
            .units_per_seed
            .map_or("automatic".to_owned(), |units| units.to_string());
        [
            ("rank.iterations", rank.iterations.to_string()),
            ("rank.damping_percent", rank.damping_percent.to_string()),
            ("rank.units_per_seed", units_per_seed),
            ("trending.window_epochs", trending.window_epochs.to_string()),
            ("trending.top_k", trending.top_k.to_string()),
        ]
        .map(|(key, value)| (key.to_owned(), value))
        .into()
    }
}
