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
    /// How an absent `units_per_seed` follows the graph. If absent, an existing cluster keeps its value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scale: Option<RankScale>,
    /// Each epoch up to this one chooses its seed scale as epoch 0 does. A deployment sets it if it
    /// switches `scale`, and otherwise keeps it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scale_epoch: Option<u64>,
}

/// The rule that selects `units_per_seed`, unless it is pinned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RankScale {
    /// It is proportional to the edge count, so only a change of the seeds causes a rescale.
    #[default]
    Proportional,
    /// It is a power of two, so each doubling of the graph causes a rescale.
    Stepwise,
}

impl RankScale {
    /// Its key in a job's identity. Only [`Self::Proportional`] is listed, so that the identities
    /// that releases up to 0.3.0 have stored stay valid.
    pub const IDENTITY_KEY: &str = "rank.scale";

    /// Returns the rule of the job with `identity`, unless it has no rank or pins `units_per_seed`.
    pub fn from_identity(identity: &[(String, String)]) -> Option<Self> {
        let get_value = |key| Some(identity.iter().find(|pair| pair.0 == key)?.1.as_str());
        let scale = get_value(Self::IDENTITY_KEY).map_or(Self::Stepwise, |_| Self::Proportional);
        (get_value("rank.units_per_seed")? == "automatic").then_some(scale)
    }

    /// Returns the seed scale of an epoch with `units_per_seed` and `edge_count`. It changes exactly
    /// in the epochs that rescale.
    pub fn compute_seed_scale(self, units_per_seed: u64, edge_count: u64) -> u64 {
        let min_edge_count = RankSettings::MIN_SCALED_EDGE_COUNT;
        match self {
            Self::Proportional => (u128::from(units_per_seed) * u128::from(min_edge_count))
                .div_ceil(edge_count.max(min_edge_count).into())
                as u64,
            Self::Stepwise => units_per_seed,
        }
    }
}

impl Default for RankSettings {
    fn default() -> Self {
        Self {
            iterations: 30,
            damping_percent: 85,
            units_per_seed: None,
            scale: None,
            scale_epoch: None,
        }
    }
}

impl RankSettings {
    /// Graphs with fewer edges get the precision of this many.
    pub const MIN_SCALED_EDGE_COUNT: u64 = 1 << 20;

    /// Returns `scale`, or else its default.
    pub fn get_scale(&self) -> RankScale {
        self.scale.unwrap_or_default()
    }

    /// Returns whether `units_per_seed` is proportional to the edge count.
    pub fn has_proportional_units(&self) -> bool {
        self.units_per_seed.is_none() && self.get_scale() == RankScale::Proportional
    }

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

    /// Like [`Self::from_toml`], for a job file that a cluster has stored.
    ///
    /// # Errors
    ///
    /// Returns a [`SettingsError`] that names the offending key.
    pub fn from_stored_toml(text: &str) -> Result<Self, SettingsError> {
        Self::from_toml(text).map(Self::migrate_stored)
    }

    /// Completes stored settings. Releases up to 0.3.0 wrote no `rank.scale`, and were stepwise.
    #[must_use]
    pub fn migrate_stored(self) -> Self {
        self.with_default_scale(RankScale::Stepwise)
    }

    /// Sets `rank.scale` to `scale` if it is absent.
    #[must_use]
    pub fn with_default_scale(mut self, scale: RankScale) -> Self {
        self.rank.scale.get_or_insert(scale);
        self
    }

    /// Returns the text in which a cluster stores these settings. It always has `rank.scale`.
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
        toml::to_string(&self.clone().with_default_scale(RankScale::default()))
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
        // Every stored job file has a scale.
        let rank = RankSettings {
            scale: None,
            ..self.rank
        };
        (rank, self.trending) != Default::default()
    }

    /// Returns the dotted key and the value of each setting that determines results.
    ///
    /// Only a deployment changes these settings in a cluster.
    pub fn list_result_settings(&self) -> Vec<(String, String)> {
        let Self { rank, trending, .. } = self;
        let units_per_seed = rank
            .units_per_seed
            .map_or("automatic".to_owned(), |units| units.to_string());
        let scale = (rank.get_scale() == RankScale::Proportional)
            .then(|| (RankScale::IDENTITY_KEY, "proportional".to_owned()));
        [
            ("rank.iterations", rank.iterations.to_string()),
            ("rank.damping_percent", rank.damping_percent.to_string()),
            ("rank.units_per_seed", units_per_seed),
            ("trending.window_epochs", trending.window_epochs.to_string()),
            ("trending.top_k", trending.top_k.to_string()),
        ]
        .into_iter()
        .chain(scale)
        .map(|(key, value)| (key.to_owned(), value))
        .collect()
    }
}
