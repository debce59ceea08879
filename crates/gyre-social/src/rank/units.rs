//! The rule that keeps the precision of rank proportional to the size of the graph.

use gyre_dataflow::{Context, Epoch, Stream};
use gyre_model::RankSettings;

use crate::graph::GraphTotals;
use crate::state::scan;

/// Graphs with fewer edges get the precision of this many.
const MIN_EDGE_COUNT: u64 = 1 << 20;

/// The mass of each seed in an epoch, and in the epoch before.
#[derive(Clone, Copy, Debug)]
pub(super) struct Units {
    pub previous: u64,
    pub current: u64,
}

/// The `units_per_seed` of all epochs through `last_epoch`, in a job that starts from a snapshot.
/// The rule cannot derive it, because it depends on the epochs that the snapshot has replaced.
#[derive(Clone, Copy, Debug)]
pub struct ResumedUnits {
    /// The epoch after which the rule applies again.
    pub last_epoch: Epoch,
    /// The value in the stored summary of `last_epoch`.
    pub units_per_seed: u64,
}

/// Returns the units for each record of `totals`. A pinned value and `resumed_units` override the rule.
pub(super) fn build(
    totals: &Stream<GraphTotals>,
    settings: RankSettings,
    resumed_units: Option<ResumedUnits>,
) -> Stream<Units> {
    let mut builder = totals.scope().new_operator("rank.epoch_totals");
    let input = builder.new_input(totals);
    let (output, totals) = builder.new_output();
    builder.build_stateless(move |context: &mut Context| {
        for totals in input.take(context) {
            output.send((context.epoch(), totals));
        }
    });
    scan(
        &totals,
        "rank.units",
        move |units: &mut u64, (epoch, totals): (Epoch, GraphTotals)| {
            let resumed_units = resumed_units.filter(|resumed| epoch <= resumed.last_epoch);
            let pinned_units = settings
                .limit_pinned_units(totals.seed_count)
                .or(resumed_units.map(|resumed| resumed.units_per_seed));
            let current = select_units(*units, totals, pinned_units);
            Units {
                previous: std::mem::replace(units, current),
                current,
            }
        },
    )
}

fn select_units(previous_units: u64, totals: GraphTotals, pinned_units: Option<u64>) -> u64 {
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

#[cfg(test)]
mod tests {
    use super::*;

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
