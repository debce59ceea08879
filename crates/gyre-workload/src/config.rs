//! The parameters that determine a workload.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;
use crate::shape::Shape;

/// Everything that the generated graph and stream depend on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadConfig {
    /// The kind of graph. The standard one is not serialized, because the names of the producers
    /// that resume a load contain a hash of this struct.
    #[serde(default, skip_serializing_if = "Shape::is_standard")]
    pub shape: Shape,
    /// The seed of all random choices.
    pub random_seed: u64,
    /// The exact number of edges in the initial graph, without those of the scenario.
    pub edge_count: u64,
    /// The number of rank seeds.
    pub seed_count: u64,
    /// The total rate of the standard stream.
    pub events_per_second: u64,
    /// The shares of the event types in the standard stream.
    pub mix: Mix,
    /// The number of producers that share the standard stream. A scenario adds as many again.
    pub producer_count: u64,
    /// Traffic on top of the standard stream.
    pub scenario: Option<Scenario>,
    /// Scales the scenario's fixed sizes, such as the length of its chain.
    pub scenario_size_percent: u64,
}

impl WorkloadConfig {
    /// Returns the standard load for `edge_count` edges, with one producer and no scenario.
    pub fn standard(edge_count: u64) -> Self {
        Self::new(Shape::Standard, edge_count)
    }

    /// Returns the load of `shape` for `edge_count` edges, with its default rate and mix, one
    /// producer and no scenario.
    pub fn new(shape: Shape, edge_count: u64) -> Self {
        let (events_per_second, mix) = match shape {
            // 50,000 events per second at 200 million accounts.
            Shape::Sparse => (edge_count / 5200, Mix::TURNOVER),
            _ => (edge_count.saturating_mul(3750) / 5_000_000, Mix::STANDARD),
        };
        Self {
            shape,
            random_seed: 1,
            edge_count,
            seed_count: 100,
            events_per_second: events_per_second.max(1),
            mix,
            producer_count: 1,
            scenario: None,
            scenario_size_percent: 100,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let limits = [
            ("edge_count", self.edge_count, 100, 100_000_000_000),
            (
                "events_per_second",
                self.events_per_second,
                1,
                1_000_000_000,
            ),
            ("producer_count", self.producer_count, 1, 100_000),
            (
                "scenario_size_percent",
                self.scenario_size_percent,
                1,
                10_000,
            ),
        ];
        match limits
            .into_iter()
            .find(|(_, value, min, max)| !(min..=max).contains(&value))
        {
            Some((name, value, min, max)) => Err(ConfigError::OutOfRange {
                name,
                value,
                min,
                max,
            }),
            None => Ok(()),
        }
    }
}

/// An invalid workload parameter.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// A numeric parameter is outside its range.
    #[error("{name} must be between {min} and {max}, got {value}")]
    OutOfRange {
        /// The parameter.
        name: &'static str,
        /// Its value.
        value: u64,
        /// The smallest valid value.
        min: u64,
        /// The largest valid value.
        max: u64,
    },
    /// The text does not describe a [`Mix`].
    #[error(
        "mix must be FOLLOW/UNFOLLOW/MESSAGE percentages that sum to 100, with UNFOLLOW at most \
         FOLLOW, such as 15/5/80, got {0:?}"
    )]
    InvalidMix(String),
    /// The text is not the name of a [`Scenario`].
    #[error("scenario must be one of {names}, got {0:?}", names = Scenario::list_names())]
    UnknownScenario(String),
    /// A scenario was combined with a shape other than the standard one.
    #[error("scenario {scenario} needs the shape standard, got {shape}")]
    UnsupportedScenario {
        /// The scenario.
        scenario: Scenario,
        /// The shape.
        shape: Shape,
    },
}

/// The shares of follows, unfollows and messages, written as percentages: `15/5/80`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Mix {
    pub(crate) follow_count: u64,
    pub(crate) unfollow_count: u64,
}

impl Mix {
    /// 15% follows, 5% unfollows and 80% messages.
    pub const STANDARD: Self = Self {
        follow_count: 1500,
        unfollow_count: 500,
    };
    /// As many unfollows as follows, and no messages.
    const TURNOVER: Self = Self {
        follow_count: 5000,
        unfollow_count: 5000,
    };
    /// The counts are out of this many events.
    pub(crate) const PERIOD: u64 = 10_000;
}

impl FromStr for Mix {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let parse_count = |field: &str| {
            let percent: f64 = field.trim().parse().ok()?;
            (0.0..=100.0)
                .contains(&percent)
                .then(|| (percent * 100.0).round() as u64)
        };
        match text
            .split('/')
            .map(parse_count)
            .collect::<Option<Vec<_>>>()
            .as_deref()
        {
            Some(&[follow_count, unfollow_count, message_count])
                if follow_count + unfollow_count + message_count == Self::PERIOD
                    && unfollow_count <= follow_count =>
            {
                Ok(Self {
                    follow_count,
                    unfollow_count,
                })
            }
            _ => Err(ConfigError::InvalidMix(text.to_owned())),
        }
    }
}

impl fmt::Display for Mix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let message_count = Self::PERIOD - self.follow_count - self.unfollow_count;
        let [follow, unfollow, message] = [self.follow_count, self.unfollow_count, message_count]
            .map(|count| count as f64 / 100.0);
        write!(formatter, "{follow}/{unfollow}/{message}")
    }
}

impl TryFrom<String> for Mix {
    type Error = ConfigError;

    fn try_from(text: String) -> Result<Self, ConfigError> {
        text.parse()
    }
}

impl From<Mix> for String {
    fn from(mix: Mix) -> Self {
        mix.to_string()
    }
}
