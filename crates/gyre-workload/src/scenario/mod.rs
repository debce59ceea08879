//! Named traffic patterns that run on top of the standard load.

mod scripts;

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::config::ConfigError;
use crate::event::GeneratedEvent;
use crate::graph::{Graph, IdScheme};

macro_rules! define_scenarios {
    ($($variant:ident = $name:literal: $description:literal,)*) => {
        /// A traffic pattern. Its events begin 10 s into the stream and end by 50 s.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Scenario {
            $(#[doc = $description] #[serde(rename = $name)] $variant,)*
        }

        impl Scenario {
            /// All scenarios.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name that the command line uses.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// Returns a one-line description.
            pub fn description(self) -> &'static str {
                match self {
                    $(Self::$variant => $description,)*
                }
            }
        }
    };
}

define_scenarios! {
    Celebrity = "celebrity": "The top account gains a million followers in 10 s, then follows and unfollows others",
    BulkFollower = "bulk-follower": "A popular account follows 500,000 others, then replaces 1,000 of them per second",
    Chain = "chain": "A chain of 100,000 accounts is built, attached, cut in the middle, detached and deleted",
    Ring = "ring": "The same steps for a ring of 100,000 accounts",
    Tree = "tree": "The same steps for a tree of 100,000 accounts with a depth of over 10,000",
    Mesh = "mesh": "The same steps for a 300 x 300 mesh",
    SmallestId = "smallest-id": "The giant community's smallest id leaves or returns every 100 ms",
    MergeSplit = "merge-split": "The giant community and one a quarter of its size merge or split every 100 ms",
    BotTree = "bot-tree": "A wide tree of 400,000 accounts is attached to the top account or detached every 100 ms",
    RivalHub = "rival-hub": "An isolated account twice gains and loses four times the top account's followers",
    MassDeletion = "mass-deletion": "A fifth of all edges are deleted within 500 ms",
    TopicSpike = "topic-spike": "Traffic rises 25-fold on one topic for 10 s",
    DominantAuthor = "dominant-author": "One author sends most messages for 30 s",
    UniqueTopics = "unique-topics": "Three million topics are used once each within 30 s",
    SeedChurn = "seed-churn": "A seed is added or removed every 500 ms",
    ManySeeds = "many-seeds": "10,000 seeds are added and later removed, which rescales units_per_seed twice",
    ConsecutiveIds = "consecutive-ids": "Ids are 1, 2, 3 and so on; the ids 0 and 2^64-1 come and go",
    SharedLowBits = "shared-low-bits": "Ids share their low 28 bits; the ids 0 and 2^64-1 come and go",
    MultipleIds = "multiple-ids": "Ids are multiples of common worker counts; the ids 0 and 2^64-1 come and go",
}

impl Scenario {
    pub(crate) fn list_names() -> String {
        Self::ALL
            .iter()
            .map(|scenario| scenario.name())
            .collect::<Vec<_>>()
            .join(", ")
    }

    pub(crate) fn id_scheme(self) -> IdScheme {
        match self {
            Self::ConsecutiveIds => IdScheme::Multiples { stride: 1 },
            Self::SharedLowBits => IdScheme::Multiples { stride: 1 << 28 },
            // Divisible by 1 to 10, 12, 16, 24, 32, 64, 100, 128, 392, 400 and 1,000.
            Self::MultipleIds => IdScheme::Multiples {
                stride: 128 * 9 * 125 * 49,
            },
            _ => IdScheme::STANDARD,
        }
    }
}

impl FromStr for Scenario {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let scenario = Self::ALL.iter().find(|scenario| scenario.name() == text);
        scenario
            .copied()
            .ok_or_else(|| ConfigError::UnknownScenario(text.to_owned()))
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

/// The input that a scenario adds. It changes no edge that the standard stream adds, so the order
/// between the two does not matter.
#[derive(Default)]
pub(crate) struct Script {
    /// Phases in time order that do not overlap.
    pub phases: Vec<Phase>,
    pub is_sheddable: bool,
    /// A second initial graph and its edge count.
    pub extra_graph: Option<(Arc<Graph>, u64)>,
}

/// One event per key, spread evenly over a time range. A key selects the event's producer, so
/// the events of one edge or seed use one key in all phases.
pub(crate) struct Phase {
    pub keys: Range<u64>,
    time_ms: Range<u64>,
    generate: Box<dyn Fn(u64) -> GeneratedEvent + Send + Sync>,
}

impl Phase {
    pub fn get_event(&self, key: u64) -> GeneratedEvent {
        (self.generate)(key)
    }

    pub fn get_scheduled_time(&self, key: u64) -> Duration {
        let duration_us = 1000 * (self.time_ms.end - self.time_ms.start);
        let offset_us = (key - self.keys.start) * duration_us / (self.keys.end - self.keys.start);
        Duration::from_micros(1000 * self.time_ms.start + offset_us)
    }
}
