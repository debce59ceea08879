//! What the operator can assert where Kafka gives no proof. Without either, the bridge stops.

use std::fmt::Display;

use anyhow::{Result, bail};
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
    /// The timestamps that producers set are in the order of production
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
            Self::OrderedTimestamps => "producers set timestamps in the order of production",
            Self::NoHiddenPartitions => "no key was affected or you have resent their last events",
        }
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
        if self.has_assumption(assumption) {
            return Ok(());
        }
        let value = assumption.to_possible_value().expect("no value is hidden");
        let alternative = match assumption {
            Assumption::NoCompaction => {
                "; to continue without deleted records, pass --skip-deleted"
            }
            Assumption::OrderedTimestamps | Assumption::NoHiddenPartitions => {
                "; if keys do not determine partitions, pass --ignore-keys"
            }
            Assumption::NoTruncation | Assumption::NoRecreation => "",
        };
        bail!(
            "{problem}; if {}, pass --assume {}{alternative}",
            assumption.describe_condition(),
            value.get_name()
        )
    }
}
