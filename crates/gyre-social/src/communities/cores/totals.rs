//! The global totals on which the stages base their decisions. A volume is a sum of degrees.

use serde::{Deserialize, Serialize};

use super::election::Nomination;
use crate::communities::aggregate::Aggregate;
use crate::communities::parameters::Parameters;

/// The volume of a set of accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Volume {
    pub total: u64,
    /// The part by which degrees exceed [`Parameters::hub_degree`].
    pub hub_excess: u64,
}

impl Volume {
    #[inline]
    pub fn add_account(&mut self, degree: u32, parameters: &Parameters) {
        self.total += u64::from(degree);
        self.hub_excess += u64::from(degree).saturating_sub(parameters.hub_degree);
    }

    #[inline]
    pub fn remove_account(&mut self, degree: u32, parameters: &Parameters) {
        self.total -= u64::from(degree);
        self.hub_excess -= u64::from(degree).saturating_sub(parameters.hub_degree);
    }
}

/// The totals of one stage, summed over all workers.
///
/// In an epoch that changed the graph, every worker sends its part in each stage but the first, so
/// the loop ends in the same round on all of them. Of the first stage, only `nominations` is complete.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StageTotals {
    /// The workers whose proposal for root changed, with the new one. Only an election stage has any.
    pub nominations: Vec<(usize, Option<Nomination>)>,
    /// The accounts that the stage passes on.
    pub outside: Volume,
    /// The accounts that are members at this stage.
    pub members: Aggregate,
}

impl StageTotals {
    /// Adds the totals of other workers.
    pub fn merge(&mut self, other: Self) {
        self.nominations.extend(other.nominations);
        self.outside.total += other.outside.total;
        self.outside.hub_excess += other.outside.hub_excess;
        self.members = self.members.merge(other.members);
    }
}

/// The totals of all stages so far. Every worker derives the same ones from the totals.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Coverage {
    /// The volume of all accounts.
    pub total_volume: u64,
    /// The volume of the accounts that are in no core.
    pub outside_volume: u64,
    /// The volume of the accounts that were reached from the current root.
    pub reached_volume: u64,
    /// The part of `reached_volume` that the last stage added.
    pub added_volume: u64,
    /// The members of the current core.
    pub members: Aggregate,
    /// Whether the current core continues the previous one instead of having a root.
    pub is_extension: bool,
    /// Whether the current root was drawn at random.
    pub is_root_sampled: bool,
    /// Whether this epoch changed the rule of any stage so far, so that cores are being rebuilt.
    pub has_new_rule: bool,
}

impl Coverage {
    /// Returns the coverage before the first core of a graph with `edge_count` edges.
    pub fn new(edge_count: u64) -> Self {
        Self {
            total_volume: 2 * edge_count,
            outside_volume: 2 * edge_count,
            ..Self::default()
        }
    }

    /// Adds the `totals` of a stage that admits members.
    pub fn add_stage(&mut self, totals: &StageTotals) {
        self.added_volume = self.outside_volume - totals.outside.total;
        self.reached_volume += self.added_volume;
        self.outside_volume = totals.outside.total;
        self.members = self.members.merge(totals.members);
    }

    /// Starts the next core.
    pub fn start_core(&mut self) {
        self.members = Aggregate::default();
        if !self.is_extension {
            (self.reached_volume, self.added_volume) = (0, 0);
        }
    }

    /// Returns `scale` times the factor by which the next stage can be expected to multiply
    /// `reached_volume`: no more than the last stage did, and no more than the outside allows.
    pub fn estimate_growth(&self, scale: u64) -> u64 {
        let divide = |numerator: u64, denominator| {
            (numerator * scale)
                .checked_div(denominator)
                .unwrap_or(u64::MAX)
        };
        let last_growth = divide(self.reached_volume, self.reached_volume - self.added_volume);
        last_growth.min(divide(
            self.reached_volume + self.outside_volume,
            self.reached_volume,
        ))
    }
}
