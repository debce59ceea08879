//! The rules that keep the precision of rank proportional to the size of the graph.
//!
//! Both keep a *seed scale* while its product with the seed count stays in a band. A change of it is a
//! *rescale*, which changes every mass. The proportional rule has a fixed band, and multiplies the seed
//! scale by the graph's size. The stepwise rule multiplies the band instead.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Context, Epoch, Stream};
use gyre_model::{RankScale, RankSettings};
use serde::{Deserialize, Serialize};

use super::RankResults;
use super::plan::{Planner, RankPlan};
use super::seed_activity::SeedActivity;
use crate::graph::GraphTotals;
use crate::state::scan;

const MIN_EDGE_COUNT: u64 = RankSettings::MIN_SCALED_EDGE_COUNT;

/// The mass of each seed in an epoch, and in the epoch before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Units {
    pub previous: u64,
    pub current: u64,
    /// Whether the seed scale differs too.
    pub is_rescale: bool,
}

/// The seed scale of all epochs through `last_epoch`, in a job that starts from a snapshot.
/// The rule cannot derive it, because it depends on the epochs that the snapshot has replaced.
#[derive(Clone, Copy, Debug)]
pub struct ResumedScale {
    /// The first epoch whose ranks may affect an exact result. It precedes `last_epoch` only if its
    /// summary is pruned.
    pub first_exact_epoch: Epoch,
    /// The epoch after which the rule applies again.
    pub last_epoch: Epoch,
    /// The value that the stored summary of `last_epoch` implies. If that summary has another
    /// `rank.scale`, it is `None`. The value is then selected as at epoch 0, and the cluster raises
    /// `rank.scale_epoch` to `last_epoch`.
    pub seed_scale: Option<u64>,
}

impl ResumedScale {
    /// Returns the seed scale of `epoch`, which changes `previous_totals` into `totals`.
    ///
    /// Panics unless that value implies the same value for the epoch before. By induction from
    /// `last_epoch`, that makes the value exact from `first_exact_epoch` on.
    fn get_seed_scale(
        self,
        rule: RankScale,
        epoch: Epoch,
        previous_totals: GraphTotals,
        totals: GraphTotals,
    ) -> u64 {
        let Some(seed_scale) = self.seed_scale else {
            return select_seed_scale(rule, 0, totals);
        };
        assert!(
            epoch <= self.first_exact_epoch
                || !may_rescale(rule, previous_totals, totals, seed_scale),
            "units_per_seed may have changed in epoch {epoch} of the job's window, and the summaries \
             before epoch {} are pruned; pin rank.units_per_seed, or prune or deploy once the window \
             has passed epoch {epoch}",
            self.last_epoch
        );
        seed_scale
    }
}

/// Returns whether an epoch with `totals`, and with `seed_scale` unless it has no seeds, can follow one
/// with `previous_totals` whose seeds have another value.
fn may_rescale(
    rule: RankScale,
    previous_totals: GraphTotals,
    totals: GraphTotals,
    seed_scale: u64,
) -> bool {
    // The band of the rule holds at most two powers of two.
    let min_scale = select_seed_scale(rule, 0, previous_totals);
    previous_totals.seed_count > 0
        && [min_scale, 2 * min_scale].into_iter().any(|previous| {
            previous != seed_scale
                && select_seed_scale(rule, previous, previous_totals) == previous
                && [0, seed_scale].contains(&select_seed_scale(rule, previous, totals))
        })
}

/// The state of `rank.units` after the last epoch that had a plan.
#[derive(Clone, Default, Serialize, Deserialize)]
struct UnitsState {
    planner: Planner,
    totals: GraphTotals,
    seed_scale: u64,
}

/// Returns the plan for each epoch that has `totals` or `activity`. A pinned value and `resumed_scale`
/// override the rule.
pub(super) fn build(
    totals: &Stream<GraphTotals>,
    activity: &Stream<SeedActivity>,
    settings: RankSettings,
    resumed_scale: Option<ResumedScale>,
    results: Rc<RefCell<RankResults>>,
) -> Stream<RankPlan> {
    let mut builder = totals.scope().new_operator("rank.epoch_totals");
    let (totals, activity) = (builder.new_input(totals), builder.new_input(activity));
    let (output, epochs) = builder.new_output();
    builder.build(move |context: &mut Context| {
        let (totals, activity) = (totals.take(context).pop(), activity.take(context).pop());
        if totals.is_some() || activity.is_some() {
            output.send((context.epoch(), totals, activity.unwrap_or_default()));
        }
    });
    let rule = settings.get_scale();
    scan(
        &epochs,
        "rank.units",
        move |state: &mut UnitsState, (epoch, totals, activity)| {
            let totals = totals.unwrap_or(state.totals);
            let pinned_units = (settings.units_per_seed.filter(|_| activity.is_unlimited))
                .or(settings.limit_pinned_units(totals.seed_count));
            let resumed_scale = resumed_scale.filter(|resumed| epoch <= resumed.last_epoch);
            let seed_scale = pinned_units.unwrap_or_else(|| match resumed_scale {
                _ if Some(epoch) <= settings.scale_epoch => select_seed_scale(rule, 0, totals),
                Some(resumed) => resumed.get_seed_scale(rule, epoch, state.totals, totals),
                None => select_seed_scale(rule, state.seed_scale, totals),
            });
            let seed_scale = if totals.seed_count == 0 {
                0
            } else {
                seed_scale
            };
            let units = Units {
                previous: compute_units(settings, state.seed_scale, state.totals),
                current: compute_units(settings, seed_scale, totals),
                is_rescale: seed_scale != state.seed_scale,
            };
            (state.totals, state.seed_scale) = (totals, seed_scale);
            let plan = state.planner.plan_epoch(epoch, units, &activity);
            results.borrow_mut().record_plan(epoch, !plan.has_shadow());
            plan
        },
    )
}

/// Returns the seed scale of an epoch with `totals` that follows one with `previous_scale`.
fn select_seed_scale(rule: RankScale, previous_scale: u64, totals: GraphTotals) -> u64 {
    let min_total = 4 * match rule {
        RankScale::Proportional => MIN_EDGE_COUNT,
        RankScale::Stepwise => totals.edge_count.max(MIN_EDGE_COUNT),
    };
    let previous_total = previous_scale.saturating_mul(totals.seed_count);
    if totals.seed_count == 0 {
        0
    } else if (min_total..4 * min_total).contains(&previous_total) {
        previous_scale
    } else {
        min_total.div_ceil(totals.seed_count).next_power_of_two()
    }
}

/// Returns the `units_per_seed` of an epoch with `seed_scale` and `totals`.
fn compute_units(settings: RankSettings, seed_scale: u64, totals: GraphTotals) -> u64 {
    if !settings.has_proportional_units() {
        return seed_scale;
    }
    let edge_count = totals.edge_count.max(MIN_EDGE_COUNT);
    (u128::from(seed_scale) * u128::from(edge_count) / u128::from(MIN_EDGE_COUNT)) as u64
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    const RULES: [RankScale; 2] = [RankScale::Proportional, RankScale::Stepwise];

    fn list_totals() -> Vec<GraphTotals> {
        let edge_counts = [5, (1 << 20) + 1, 3 << 19, 1 << 21, 5 << 20, 20_000_000_001];
        iproduct!(edge_counts, [0, 1, 2, 3, 4, 9, 1 << 25])
            .map(|(edge_count, seed_count)| GraphTotals {
                edge_count,
                seed_count,
            })
            .collect()
    }

    #[test]
    fn every_rescale_is_detected_from_the_later_scale() {
        let totals = list_totals();
        for (rule, &first, &second, &third) in iproduct!(RULES, &totals, &totals, &totals) {
            let previous_scale = select_seed_scale(rule, select_seed_scale(rule, 0, first), second);
            let scale = select_seed_scale(rule, previous_scale, third);
            assert!(!may_rescale(rule, second, second, previous_scale));
            if ![0, scale].contains(&previous_scale) {
                assert!(
                    may_rescale(rule, second, third, scale),
                    "{second:?} to {third:?}"
                );
            }
        }
    }

    #[test]
    fn summary_determines_the_seed_scale() {
        for (rule, totals, exponent) in iproduct!(RULES, list_totals(), 0..24) {
            let settings = RankSettings {
                scale: Some(rule),
                ..RankSettings::default()
            };
            let units = compute_units(settings, 1 << exponent, totals);
            assert_eq!(
                rule.compute_seed_scale(units, totals.edge_count),
                1 << exponent
            );
        }
    }

    #[test]
    fn seed_scale_changes_only_outside_the_band() {
        let select_scales = |previous_scale, edge_count, seed_count| {
            let totals = GraphTotals {
                edge_count,
                seed_count,
            };
            RULES.map(|rule| select_seed_scale(rule, previous_scale, totals))
        };
        assert_eq!(select_scales(0, 5, 1), [1 << 22; 2]);
        assert_eq!(select_scales(1 << 22, 5, 3), [1 << 22; 2]);
        assert_eq!(select_scales(1 << 22, 5, 4), [1 << 20; 2]);
        assert_eq!(select_scales(1 << 22, 1 << 20, 1), [1 << 22; 2]);
        assert_eq!(select_scales(1 << 22, (1 << 20) + 1, 1), [1 << 22, 1 << 23]);
        assert_eq!(select_scales(1 << 22, 5, 0), [0; 2]);
        assert_eq!(select_scales(0, 2_000_000_000, 100), [1 << 16, 1 << 27]);
    }
}
