//! The global figures that pass from each stage to the next.

use serde::{Deserialize, Serialize};

use super::election::Candidate;
use crate::communities::aggregate::Aggregate;

/// The figures after one stage. A volume is a sum of degrees.
///
/// Every worker sends one in each stage of an epoch that changed the graph, so all stages run, and
/// the loop ends in the same round, in each such epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Census {
    /// The best candidate for root. Only an election stage sets it.
    pub candidate: Option<Candidate>,
    /// The volume of the accounts that the stage passes on.
    pub outside_volume: u64,
    /// The accounts that are members at this stage.
    pub stage_members: Aggregate,
    pub inherited: InheritedCensus,
}

/// The figures of earlier stages, which are equal on all workers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct InheritedCensus {
    /// The volume of all accounts.
    pub total_volume: u64,
    /// The volume of the accounts that belong to no earlier core.
    pub eligible_volume: u64,
    /// The volume of the members of the current core at earlier stages.
    pub core_volume: u64,
    /// The members of the current core at earlier stages.
    pub core_members: Aggregate,
}

impl Census {
    /// Adds the figures of other workers.
    pub fn merge(&mut self, other: Self) {
        self.candidate = self.candidate.max(other.candidate);
        self.outside_volume += other.outside_volume;
        self.stage_members = self.stage_members.merge(other.stage_members);
    }

    /// Returns the members of the current core up to and including this stage.
    pub fn get_core_members(&self) -> Aggregate {
        self.inherited.core_members.merge(self.stage_members)
    }
}
