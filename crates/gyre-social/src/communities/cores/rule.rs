//! The rule by which each stage gives an account its role.

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Epoch, Partitioner, StateWriter};

use super::census::{Census, InheritedCensus};
use super::election::Candidates;
use super::slots::Role;
use super::{CANDIDATE_TABLE, MAX_CORE_COUNT, RULE_TABLE};
use crate::communities::parameters::{Parameters, reaches_with_hysteresis};
use crate::communities::reject_table;
use crate::graph::Vertex;

/// An account joins with `1 / join_divisor` of its degree as support. The divisor falls from the
/// maximum to the minimum as the core stops growing.
const MIN_JOIN_DIVISOR: u64 = 4;
const MAX_JOIN_DIVISOR: u64 = 256;
/// A member stays while it has at least `1 / STAY_DIVISOR` of its degree as support.
const STAY_DIVISOR: u64 = 4096;

/// The kind of a stage, with the state that its decisions need.
pub(super) enum Rule {
    /// Nominates the next core's root, or ends the loop if another core is not worthwhile.
    Election {
        is_core_enabled: bool,
        candidates: Candidates,
    },
    /// Makes the elected account the first member.
    Root { root: Option<Vertex> },
    /// Admits the accounts that have enough neighbors among the members of earlier stages.
    Growth { join_divisor: u64 },
}

impl Rule {
    /// Returns the rule of the stage at `position` among the stages of one core.
    pub fn new(position: u32) -> Self {
        match position {
            0 => Self::Election {
                is_core_enabled: false,
                candidates: Candidates::default(),
            },
            1 => Self::Root { root: None },
            _ => Self::Growth {
                join_divisor: MAX_JOIN_DIVISOR,
            },
        }
    }

    /// Adapts the rule to the previous stage's `census`.
    ///
    /// Returns the figures that this stage inherits, and the accounts whose role may change even if
    /// their support and edges do not.
    pub fn apply_census(
        &mut self,
        census: &Census,
        core: u8,
        parameters: &Parameters,
    ) -> (InheritedCensus, Affected) {
        let mut inherited = InheritedCensus {
            core_members: census.get_core_members(),
            ..census.inherited
        };
        let affected = match self {
            Self::Election {
                is_core_enabled, ..
            } => {
                (inherited.core_members, inherited.core_volume) = Default::default();
                let threshold = (inherited.total_volume / parameters.core_volume_divisor)
                    .max(parameters.min_core_volume);
                let was_enabled = *is_core_enabled;
                *is_core_enabled = core == 0
                    || core < MAX_CORE_COUNT
                        && reaches_with_hysteresis(census.outside_volume, threshold, was_enabled);
                if *is_core_enabled == was_enabled {
                    Affected::None
                } else {
                    Affected::All
                }
            }
            Self::Root { root } => {
                inherited.eligible_volume = census.outside_volume;
                inherited.total_volume = inherited.total_volume.max(census.outside_volume);
                let old_root = std::mem::replace(root, census.candidate.map(|it| it.vertex));
                if *root == old_root {
                    Affected::None
                } else {
                    Affected::Roots([old_root, *root])
                }
            }
            Self::Growth { join_divisor } => {
                inherited.core_volume = inherited.eligible_volume - census.outside_volume;
                *join_divisor = compute_join_divisor(&inherited, census.inherited.core_volume);
                Affected::None
            }
        };
        (inherited, affected)
    }

    /// Returns the role of the eligible account `vertex`.
    ///
    /// Joining costs one message per edge, so it takes support in proportion to `degree`. That pays
    /// for the messages, and it stops a core from spreading across a few edges into another large
    /// community, which would make each merge and split of the two cost their size.
    pub fn decide_role(&self, vertex: Vertex, degree: u32, support: u32, old_role: Role) -> Role {
        let is_member = match *self {
            Self::Election {
                is_core_enabled: false,
                ..
            } => return Role::Residual,
            Self::Election { .. } => false,
            Self::Root { root } => root == Some(vertex),
            Self::Growth { .. } if old_role == Role::Member => {
                u64::from(support) * STAY_DIVISOR >= degree.into()
            }
            Self::Growth { join_divisor } => u64::from(support) * join_divisor >= degree.into(),
        };
        if is_member {
            Role::Member
        } else {
            Role::Outside
        }
    }

    /// Records the `degree` of an account for the election; 0 stands for an ineligible account.
    pub fn record_degree(
        &mut self,
        vertex: Vertex,
        degree: u32,
        epoch: Epoch,
        partitioner: &Partitioner,
        parameters: &Parameters,
    ) {
        if let Self::Election { candidates, .. } = self {
            // Each lower degree class is sampled 16 times more sparsely.
            let discount = partitioner.hash(vertex.0.into()).trailing_zeros() / 4;
            let min_degree_class = parameters
                .unsampled_degree_class
                .saturating_sub(discount)
                .max(1);
            candidates.update(vertex, degree, min_degree_class, epoch);
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        match self {
            Self::Election {
                is_core_enabled,
                candidates,
            } => {
                writer
                    .table(RULE_TABLE)
                    .set_encoded(&(), Some(is_core_enabled));
                candidates.checkpoint(writer.table(CANDIDATE_TABLE));
            }
            Self::Root { root } => writer.table(RULE_TABLE).set_encoded(&(), Some(root)),
            Self::Growth { .. } => {}
        }
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match (self, table) {
            (
                Self::Election {
                    is_core_enabled, ..
                },
                RULE_TABLE,
            ) => *is_core_enabled = decode(value)?,
            (Self::Election { candidates, .. }, CANDIDATE_TABLE) => {
                candidates.restore(key, value)?
            }
            (Self::Root { root }, RULE_TABLE) => *root = decode(value)?,
            _ => return reject_table(table),
        }
        Ok(())
    }
}

/// Returns [`MIN_JOIN_DIVISOR`] times the factor by which the core can be expected to grow: no more
/// than in the previous stage, which started with `previous_core_volume`, and no more than the
/// eligible accounts allow.
fn compute_join_divisor(census: &InheritedCensus, previous_core_volume: u64) -> u64 {
    let scale = |numerator: u64, denominator| {
        (numerator * MIN_JOIN_DIVISOR)
            .checked_div(denominator)
            .unwrap_or(MAX_JOIN_DIVISOR)
    };
    scale(census.core_volume, previous_core_volume)
        .min(scale(census.eligible_volume, census.core_volume))
        .min(MAX_JOIN_DIVISOR)
}

/// The accounts whose role a change of a [`Rule`] may change.
pub(super) enum Affected {
    None,
    /// The old and the new root.
    Roots([Option<Vertex>; 2]),
    All,
}
