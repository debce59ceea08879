//! The rule that keeps the precision of rank proportional to the size of the graph.

use gyre_dataflow::{Context, Epoch, Stream};
use gyre_model::RankSettings;
use serde::{Deserialize, Serialize};

use super::plan::{Planner, RankPlan};
use super::seed_activity::SeedActivity;
use crate::graph::GraphTotals;
use crate::state::scan;

/// Graphs with fewer edges get the precision of this many.
const MIN_EDGE_COUNT: u64 = 1 << 20;

/// The mass of each seed in an epoch, and in the epoch before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Units {
    pub previous: u64,
    pub current: u64,
}

/// A value that `units_per_seed` may take at a rescale.
#[derive(Clone, Copy, Debug)]
pub(super) struct NextUnits {
    pub units: u64,
    /// 1 if growth of the edge count causes that rescale, and -1 if shrinkage does.
    pub direction: f64,
    /// The fraction by which the edge count must change until then.
    pub distance: f64,
}

/// The `units_per_seed` of all epochs through `last_epoch`, in a job that starts from a snapshot.
/// The rule cannot derive it, because it depends on the epochs that the snapshot has replaced.
#[derive(Clone, Copy, Debug)]
pub struct ResumedUnits {
    /// The first epoch whose ranks may affect an exact result. It precedes `last_epoch` only if its
    /// summary is pruned.
    pub first_exact_epoch: Epoch,
    /// The epoch after which the rule applies again.
    pub last_epoch: Epoch,
    /// The value in the stored summary of `last_epoch`.
    pub units_per_seed: u64,
}

impl ResumedUnits {
    /// Panics unless the `units_per_seed` of `epoch` implies the same value for the epoch before. By
    /// induction from `last_epoch`, that makes the value exact from `first_exact_epoch` on.
    fn assert_no_rescale(self, epoch: Epoch, previous_totals: GraphTotals, totals: GraphTotals) {
        assert!(
            epoch <= self.first_exact_epoch
                || !may_rescale(previous_totals, totals, self.units_per_seed),
            "units_per_seed may have changed in epoch {epoch} of the job's window, and the summaries \
             before epoch {} are pruned; pin rank.units_per_seed, or prune or deploy once the window \
             has passed epoch {epoch}",
            self.last_epoch
        );
    }
}

/// Returns whether an epoch with `totals`, and with `units` unless it has no seeds, can follow one
/// with `previous_totals` whose seeds have another value.
fn may_rescale(previous_totals: GraphTotals, totals: GraphTotals, units: u64) -> bool {
    // The band of the rule holds at most two powers of two.
    let min_units = select_units(0, previous_totals, None);
    previous_totals.seed_count > 0
        && [min_units, 2 * min_units].into_iter().any(|previous| {
            previous != units
                && select_units(previous, previous_totals, None) == previous
                && select_units(previous, totals, None) == select_units(0, totals, Some(units))
        })
}

/// Returns the plan for each epoch that has `totals` or `activity`. A pinned value and `resumed_units`
/// override the rule.
pub(super) fn build(
    totals: &Stream<GraphTotals>,
    activity: &Stream<SeedActivity>,
    settings: RankSettings,
    resumed_units: Option<ResumedUnits>,
) -> Stream<RankPlan> {
    // A smaller graph, of up to a million edges by default, is recomputed quickly enough.
    let min_prepared_edge_count = totals.scope().part_bytes() as u64 / 2;
    let mut builder = totals.scope().new_operator("rank.epoch_totals");
    let (totals, activity) = (builder.new_input(totals), builder.new_input(activity));
    let (output, epochs) = builder.new_output();
    builder.build(move |context: &mut Context| {
        let (totals, activity) = (totals.take(context).pop(), activity.take(context).pop());
        if totals.is_some() || activity.is_some() {
            output.send((context.epoch(), totals, activity.unwrap_or_default()));
        }
    });
    scan(
        &epochs,
        "rank.units",
        move |(planner, last_totals): &mut (Planner, GraphTotals), (epoch, totals, activity)| {
            let totals = totals.unwrap_or(*last_totals);
            let previous_totals = std::mem::replace(last_totals, totals);
            let resumed_units = resumed_units.filter(|resumed| epoch <= resumed.last_epoch);
            if let Some(resumed) = resumed_units.filter(|_| settings.units_per_seed.is_none()) {
                resumed.assert_no_rescale(epoch, previous_totals, totals);
            }
            let pinned_units = (settings.units_per_seed.filter(|_| activity.is_unlimited))
                .or(settings.limit_pinned_units(totals.seed_count))
                .or(resumed_units.map(|resumed| resumed.units_per_seed));
            let units = select_units(planner.live_units(), totals, pinned_units);
            let is_prepared = pinned_units.is_none() && totals.edge_count > min_prepared_edge_count;
            let next_units = is_prepared.then(|| list_next_units(units, totals));
            let mut plan = planner.plan_epoch(
                settings,
                epoch,
                totals.edge_count,
                units,
                &next_units.unwrap_or_default(),
            );
            planner.prepare_seeds(settings, epoch, &activity, &mut plan);
            plan
        },
    )
}

pub(super) fn select_units(
    previous_units: u64,
    totals: GraphTotals,
    pinned_units: Option<u64>,
) -> u64 {
    let GraphTotals {
        edge_count,
        seed_count,
    } = totals;
    let min_total = 4 * edge_count.max(MIN_EDGE_COUNT);
    if seed_count == 0 {
        0
    } else if let Some(units) = pinned_units {
        units
    } else if (min_total..4 * min_total).contains(&previous_units.saturating_mul(seed_count)) {
        previous_units
    } else {
        min_total.div_ceil(seed_count).next_power_of_two()
    }
}

/// Returns the values that [`select_units`] may select after `units`, as `totals` change gradually.
pub(super) fn list_next_units(units: u64, totals: GraphTotals) -> Vec<NextUnits> {
    if totals.seed_count == 0 {
        return Vec::new();
    }
    let edge_count = totals.edge_count.max(MIN_EDGE_COUNT);
    let units_per_edge = units as f64 * totals.seed_count as f64 / edge_count as f64;
    let (growth, shrinkage) = (units_per_edge / 4.0 - 1.0, 1.0 - units_per_edge / 16.0);
    // A rescale to a quarter ends at the other threshold, so that any growth then doubles the units.
    [
        (2 * units, 1.0, growth),
        (units / 4, -1.0, shrinkage),
        (units / 2, -1.0, shrinkage),
    ]
    .into_iter()
    .filter(|&(units, ..)| units > 0)
    .map(|(units, direction, distance)| NextUnits {
        units,
        direction,
        distance,
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rescale_is_detected_from_the_later_units() {
        let edge_counts = [5, 3 << 19, 1 << 21, 5 << 20, 1 << 30];
        let all_totals = itertools::iproduct!(edge_counts, [0, 1, 2, 3, 4, 9, 1 << 25]);
        let all_totals = all_totals.map(|(edge_count, seed_count)| GraphTotals {
            edge_count,
            seed_count,
        });
        let all_totals = Vec::from_iter(all_totals);
        for (&first, &second, &third) in itertools::iproduct!(&all_totals, &all_totals, &all_totals)
        {
            let previous_units = select_units(select_units(0, first, None), second, None);
            let units = select_units(previous_units, third, None);
            assert!(!may_rescale(second, second, previous_units));
            if ![0, units].contains(&previous_units) {
                assert!(may_rescale(second, third, units), "{second:?} to {third:?}");
            }
        }
    }

    #[test]
    fn units_change_only_outside_the_band() {
        let select = |previous_units, edge_count, seed_count| {
            select_units(
                previous_units,
                GraphTotals {
                    edge_count,
                    seed_count,
                },
                None,
            )
        };
        assert_eq!(select(0, 5, 1), 1 << 22);
        assert_eq!(select(1 << 22, 5, 3), 1 << 22);
        assert_eq!(select(1 << 22, 5, 4), 1 << 20);
        assert_eq!(select(1 << 22, 1 << 20, 1), 1 << 22);
        assert_eq!(select(1 << 22, (1 << 20) + 1, 1), 1 << 23);
        assert_eq!(select(1 << 22, 5, 0), 0);
        assert_eq!(select(0, 2_000_000_000, 100), 1 << 27);
    }
}
