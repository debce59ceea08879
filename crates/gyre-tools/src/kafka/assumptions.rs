//! What the operator can assert where Kafka gives no proof. Without either, the bridge stops.

use std::fmt::Display;

use anyhow::{Error, Result, anyhow};
use clap::ValueEnum;

use super::KafkaArgs;

/// A value of `--assume`.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(super) enum Assumption {
    /// Offsets without a record are transaction markers or aborted records
    NoCompaction,
    /// No partition was truncated, although retention has deleted its last saved record
    NoTruncation,
    /// The topic is never recreated. Brokers before Kafka 2.8 need this
    NoRecreation,
    /// The timestamps of a key's records rise in the order of production, across partitions too
    OrderedTimestamps,
    /// No key moves before a broker that answers the bridge reports the new partitions
    NoHiddenPartitions,
}

impl Assumption {
    /// Returns the condition under which the assumption holds.
    fn describe_condition(self) -> &'static str {
        match self {
            Self::NoCompaction => "producers use transactions and the topic was never compacted",
            Self::NoTruncation => "no unclean leader election has truncated the partition",
            Self::NoRecreation => "the topic is never deleted and created again",
            Self::OrderedTimestamps => "the timestamps of each key rise in the order of production",
            Self::NoHiddenPartitions => "no key was affected or you have resent their last events",
        }
    }

    /// Returns `problem`, which the assumption would rule out, with its remedy.
    pub fn create_error(self, problem: impl Display) -> Error {
        let value = self.to_possible_value().expect("no value is hidden");
        let alternative = match self {
            Self::NoCompaction => "; to continue without deleted records, pass --skip-deleted",
            Self::OrderedTimestamps | Self::NoHiddenPartitions => {
                "; if keys do not determine partitions, pass --ignore-keys"
            }
            Self::NoTruncation | Self::NoRecreation => "",
        };
        anyhow!(
            "{problem}; if {}, pass --assume {}{alternative}",
            self.describe_condition(),
            value.get_name()
        )
    }
}

impl KafkaArgs {
    /// Returns whether the options waive the proof of `assumption`.
    pub(super) fn has_assumption(&self, assumption: Assumption) -> bool {
        use Assumption::{NoCompaction, NoHiddenPartitions, NoTruncation};
        self.assume.contains(&assumption)
            || self.skip_deleted && matches!(assumption, NoCompaction | NoTruncation)
            || self.ignore_keys && assumption == NoHiddenPartitions
    }

    /// Fails with `problem` and its remedy, unless the options waive the proof of `assumption`.
    pub(super) fn require_assumption(
        &self,
        assumption: Assumption,
        problem: impl Display,
    ) -> Result<()> {
        match self.has_assumption(assumption) {
            true => Ok(()),
            false => Err(assumption.create_error(problem)),
        }
    }
}
