//! The rule by which each stage gives an account its role.

use serde::{Deserialize, Serialize};

use super::slots::AccountRole;
use super::totals::{Coverage, StageTotals, Volume};
use crate::communities::labels::MAX_CORE_COUNT;
use crate::communities::parameters::{Parameters, reaches_with_hysteresis};
use crate::graph::Vertex;

/// An account joins with `1 / join_divisor` of its degree as support. The divisor falls from the
/// maximum to the minimum as the core stops growing.
const MIN_JOIN_DIVISOR: u64 = 4;
const MAX_JOIN_DIVISOR: u64 = 256;
/// A member stays while it has at least `1 / STAY_DIVISOR` of its degree as support.
const STAY_DIVISOR: u64 = 4096;
/// A core is extended if its last stage added `1 / GROWTH_DIVISOR` of the volume that was reached
/// or of the volume that remains.
const GROWTH_DIVISOR: u64 = 8;

/// What an election stage decides about the core that follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum CoreKind {
    /// There is none, and the remaining accounts go to the contraction.
    Disabled,
    /// It grows from the account with the highest score.
    Rooted,
    /// It grows from an account that is drawn with a probability in proportion to its score.
    Sampled,
    /// It grows from the neighbors of the previous core, which ran out of stages.
    Extension,
}

/// The kind of a stage, with its decisions of the previous epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Rule {
    /// Decides whether another core is worthwhile, and nominates its root.
    Election(CoreKind),
    /// Makes the elected account, if any, the first member.
    Root(Option<Vertex>),
    /// Admits the accounts that have enough neighbors in the previous core.
    Extension,
    /// Admits the accounts that have enough neighbors among the members of earlier stages.
    Growth,
}

impl Rule {
    /// Returns the initial rule of the stage at `position` among the stages of one core.
    pub fn new(position: u32) -> Self {
        match position {
            0 => Self::Election(CoreKind::Disabled),
            1 => Self::Root(None),
            _ => Self::Growth,
        }
    }

    /// Adds the previous stage's `totals` to `coverage`, and returns this stage's new rule. `root` is
    /// the winner of the previous stage's election.
    pub fn apply_totals(
        self,
        totals: &StageTotals,
        root: Option<Vertex>,
        coverage: &mut Coverage,
        core: u8,
        parameters: &Parameters,
    ) -> Self {
        match self {
            Self::Election(old_kind) => {
                coverage.add_stage(totals);
                let kind = select_core_kind(core, totals, coverage, old_kind, parameters);
                coverage.is_extension = kind == CoreKind::Extension;
                if !coverage.is_extension {
                    coverage.is_root_sampled = kind == CoreKind::Sampled;
                }
                Self::Election(kind)
            }
            Self::Root(_) | Self::Extension => {
                coverage.start_core();
                if coverage.is_extension {
                    Self::Extension
                } else {
                    Self::Root(root)
                }
            }
            Self::Growth => {
                coverage.add_stage(totals);
                Self::Growth
            }
        }
    }

    /// Returns the role of the eligible account `vertex`.
    ///
    /// Joining costs one message per edge, so it takes support in proportion to `degree`. That pays
    /// for the messages, and it stops a core from spreading across a few edges into another large
    /// community, which would make each merge and split of the two cost their size.
    #[inline]
    pub fn decide_role(
        self,
        vertex: Vertex,
        degree: u32,
        support: u32,
        old_role: AccountRole,
        select_join_divisor: impl FnOnce() -> u64,
    ) -> AccountRole {
        let is_member = match self {
            Self::Election(CoreKind::Disabled) => return AccountRole::Residual,
            Self::Election(_) => false,
            Self::Root(root) => root == Some(vertex),
            _ if support == 0 => false,
            Self::Extension | Self::Growth => {
                let divisor = if old_role == AccountRole::Member {
                    STAY_DIVISOR
                } else {
                    select_join_divisor()
                };
                u64::from(support) * divisor >= degree.into()
            }
        };
        if is_member {
            AccountRole::Member
        } else {
            AccountRole::Outside
        }
    }

    /// Returns whether the stage adds its support of an outside account to the next stage's. The
    /// first stage that admits members does not, because its support is from the previous core.
    pub fn passes_support(self) -> bool {
        matches!(self, Self::Election(_) | Self::Growth)
    }
}

/// Returns the join divisor of [`Rule::decide_role`] for the stage after `coverage`.
pub(super) fn compute_join_divisor(coverage: &Coverage) -> u64 {
    coverage
        .estimate_growth(MIN_JOIN_DIVISOR)
        .min(MAX_JOIN_DIVISOR)
}

/// Returns how many of the root's neighbors one worker admits in the stage after the root, given the
/// accounts that it passes on there. The others can join one stage later.
///
/// Without a limit, each new follower of a root would move to that stage, at two messages per edge,
/// long after the core has enough members there to grow from.
pub(super) fn compute_root_neighbor_limit(outside: Volume) -> u64 {
    4096 + outside.total / 512
}

/// Returns the `join_divisor` for a *promotion*: the admission of an account that a later stage or
/// the contraction already holds. `random` must be uniform and independent of the input.
///
/// The account joins with a probability of `promotion_factor * support / degree` at most. With a
/// fixed threshold, one edge could draw in a tree whose degrees match each stage's threshold, and
/// its removal would push the tree out again, in every epoch.
#[inline]
pub(super) fn draw_promotion_divisor(
    join_divisor: u64,
    random: u16,
    parameters: &Parameters,
) -> u64 {
    join_divisor.min((parameters.promotion_factor << u16::BITS) / (u64::from(random) + 1))
}

fn select_core_kind(
    core: u8,
    totals: &StageTotals,
    coverage: &Coverage,
    old_kind: CoreKind,
    parameters: &Parameters,
) -> CoreKind {
    let Coverage {
        total_volume,
        outside_volume,
        reached_volume,
        added_volume,
        ..
    } = *coverage;
    let divisor = parameters.core_volume_divisor;
    let reaches = |value, threshold| {
        reaches_with_hysteresis(value, threshold, old_kind != CoreKind::Disabled)
    };
    let is_much_outside = reaches(
        outside_volume,
        (total_volume / divisor).max(parameters.min_core_volume),
    );
    let has_hub_outside = reaches(totals.outside.hub_excess, parameters.hub_degree);
    // If a random root reached little, the remaining accounts have no dense part.
    let is_promising =
        !coverage.is_root_sampled || reaches(reached_volume, outside_volume / divisor);
    // Otherwise the highest score was misleading, and the next highest may be too.
    let has_reached_most = reaches_with_hysteresis(
        reached_volume,
        outside_volume / 2,
        old_kind == CoreKind::Rooted,
    );
    let min_added_volume = (reached_volume.min(outside_volume) / GROWTH_DIVISOR).max(1);
    let is_growing = reaches_with_hysteresis(
        added_volume,
        min_added_volume,
        old_kind == CoreKind::Extension,
    );

    match core {
        0 => CoreKind::Rooted,
        MAX_CORE_COUNT => CoreKind::Disabled,
        _ if is_much_outside && is_growing => CoreKind::Extension,
        _ if is_much_outside && is_promising && !has_reached_most => CoreKind::Sampled,
        _ if is_much_outside && is_promising || has_hub_outside => CoreKind::Rooted,
        _ => CoreKind::Disabled,
    }
}
