use gyre_model::mix;

use super::*;
use crate::graph::GraphTotals;
use crate::rank::units::{list_next_units, select_units};

/// The edge count above which 100 seeds need more than 2^26 units.
const THRESHOLD: u64 = 100 << 24;
const END: u32 = 31 * SLICE_COUNT;

struct Simulation {
    planner: Planner,
    epoch: Epoch,
    totals: GraphTotals,
}

/// The epochs up to a rescale.
struct Preparation {
    /// The live set of the epoch that rescales.
    live: MassSet,
    /// The most slices that a set admitted in one epoch.
    max_slice_count: u32,
    shadow_epoch_count: u64,
    complete_epoch_count: u64,
}

impl Simulation {
    /// Loads `edge_count` edges and 100 seeds in epoch 0, which must have no shadow.
    fn load_graph(edge_count: u64) -> Self {
        let mut simulation = Self {
            planner: Planner::default(),
            epoch: 0,
            totals: GraphTotals {
                edge_count,
                seed_count: 100,
            },
        };
        assert_eq!(simulation.plan_epoch(0, 0).shadows, []);
        simulation
    }

    /// Plans the epoch `epoch_count` after the last planned one, which adds `change` edges.
    fn plan_epoch(&mut self, epoch_count: u64, change: i64) -> RankPlan {
        let Self {
            planner,
            epoch,
            totals,
        } = self;
        *epoch += epoch_count;
        totals.edge_count = totals.edge_count.strict_add_signed(change);
        let units = select_units(planner.live_units(), *totals, None);
        let next_units = list_next_units(units, *totals);
        planner.plan_epoch(
            RankSettings::default(),
            *epoch,
            totals.edge_count,
            units,
            &next_units,
        )
    }

    /// Plans one epoch for each of `changes`, and returns how many of them have a shadow.
    fn count_shadow_epochs(&mut self, changes: impl Iterator<Item = i64>) -> usize {
        changes
            .filter(|&change| !self.plan_epoch(1, change).shadows.is_empty())
            .count()
    }

    /// Adds `get_change(epoch)` edges in every `interval`th epoch until a rescale.
    fn run_until_rescale(
        &mut self,
        interval: u64,
        get_change: impl Fn(Epoch) -> i64,
    ) -> Preparation {
        let (mut max_slice_count, mut shadow_epoch_count, mut complete_epoch_count) = (0, 0, 0);
        loop {
            let plan = self.plan_epoch(interval, get_change(self.epoch));
            for cursor in plan.iterate_sets().flat_map(|set| &set.cursor) {
                max_slice_count = max_slice_count.max(cursor.end - cursor.start);
            }
            let RankPlan { live, shadows, .. } = plan;
            if live.cursor.is_some() || live.units.previous != live.units.current {
                return Preparation {
                    live,
                    max_slice_count,
                    shadow_epoch_count,
                    complete_epoch_count,
                };
            }
            if let Some(shadow) = shadows.first() {
                shadow_epoch_count += interval;
                complete_epoch_count += interval * u64::from(shadow.cursor == Some(END..END));
            }
        }
    }
}

/// Returns a pseudorandom number in `-amplitude..=amplitude`.
fn generate_noise(epoch: Epoch, amplitude: u64) -> i64 {
    (mix(epoch) % (2 * amplitude + 1)) as i64 - amplitude as i64
}

/// Returns a graph that has a partial shadow, and 2,000 epochs of 1,000 edges left until the threshold.
fn start_preparation() -> Simulation {
    let mut simulation = Simulation::load_graph(THRESHOLD - 42_000_000);
    let epoch_count = simulation.count_shadow_epochs(std::iter::repeat_n(1_000, 40_000));
    assert!(
        (13_900..=14_000).contains(&epoch_count),
        "epoch_count {epoch_count}"
    );
    simulation
}

#[test]
fn rescales_are_prepared_in_small_steps_in_both_directions() {
    let mut simulation = Simulation::load_graph(THRESHOLD * 7 / 10);
    // The last rescale follows the second at once, because that ends at the upper threshold.
    for (change, expected_units) in [(15_000, 1 << 27), (-7_500, 1 << 25), (7_500, 1 << 26)] {
        let Preparation {
            live,
            max_slice_count,
            ..
        } = simulation.run_until_rescale(1, |_| change);
        assert_eq!(live.units.current, expected_units);
        assert_eq!(live.cursor, Some(END..END), "change {change}");
        assert!(
            max_slice_count < END / 2_000,
            "change {change} admits {max_slice_count} slices"
        );
    }
    assert_eq!(simulation.plan_epoch(1, 50_000).shadows, []);
}

#[test]
fn steady_growth_is_prepared_within_the_last_16000_epochs_at_any_rate() {
    for (interval, change) in [(1, 1), (1, 100), (1, 15_000), (1, 500_000), (50, 100_000)] {
        let distance = (40_000 / interval * change).min(THRESHOLD / 3);
        let mut simulation = Simulation::load_graph(THRESHOLD - distance);
        let preparation = simulation.run_until_rescale(interval, |_| change as i64);
        assert_eq!(preparation.live.cursor, Some(END..END), "change {change}");
        let max_epoch_count = (THRESHOLD / 9 / change * interval).min(16_000);
        let epoch_count = preparation.shadow_epoch_count;
        assert!(
            (max_epoch_count * 9 / 10..=max_epoch_count + interval).contains(&epoch_count),
            "change {change} has a shadow for {epoch_count} epochs"
        );
        assert!(
            preparation.complete_epoch_count <= epoch_count / 25,
            "change {change}"
        );
        // A slice of the last iteration has half of the average cost.
        let max_slice_count = (5 * u64::from(END) * interval).div_ceil(2 * epoch_count);
        assert!(
            u64::from(preparation.max_slice_count) <= max_slice_count,
            "change {change}"
        );
    }
}

#[test]
fn noisy_growth_and_growth_after_a_load_are_prepared() {
    for (distance, amplitude) in [(20_000_000, 5_000), (2_000_000, 0)] {
        let preparation = Simulation::load_graph(THRESHOLD - distance)
            .run_until_rescale(1, |epoch| 1_000 + generate_noise(epoch, amplitude));
        assert_eq!(
            preparation.live.cursor,
            Some(END..END),
            "amplitude {amplitude}"
        );
        assert!(
            preparation.max_slice_count < END / 100,
            "amplitude {amplitude}"
        );
        assert!(
            preparation.shadow_epoch_count < 20_000,
            "amplitude {amplitude}"
        );
    }
}

#[test]
fn growth_that_outpaces_the_forecast_is_prepared() {
    let preparation = start_preparation().run_until_rescale(1, |_| 10_000);
    assert_eq!(preparation.live.cursor, Some(END..END));
    assert!(preparation.max_slice_count < END / 50);
}

#[test]
fn hovering_or_slowly_growing_graph_has_no_shadow() {
    let change_functions: [fn(Epoch) -> i64; 4] = [
        |_| 50,
        |epoch| generate_noise(epoch, 5_000),
        |epoch| [500_000, -500_000][epoch as usize % 2],
        |epoch| [5_000, -5_000][epoch as usize / 200 % 2],
    ];
    for (index, get_change) in change_functions.into_iter().enumerate() {
        let mut simulation = Simulation::load_graph(THRESHOLD * 995 / 1000);
        let epoch_count = simulation.count_shadow_epochs((0..100_000).map(get_change));
        assert_eq!(epoch_count, 0, "index {index}");
    }
}

#[test]
fn epochs_without_a_plan_count_in_the_forecast() {
    for interval in [100, 5_000] {
        let mut simulation = Simulation::load_graph(THRESHOLD * 99 / 100);
        for _ in 0..900 {
            assert_eq!(simulation.plan_epoch(interval, 15_000).shadows, []);
        }
    }
    assert_eq!(start_preparation().plan_epoch(20_000, 1_000).shadows, []);
}

#[test]
fn load_in_a_later_epoch_starts_no_shadow() {
    let mut simulation = Simulation::load_graph(THRESHOLD * 9 / 10);
    let changes = std::iter::once(THRESHOLD as i64 * 9 / 100).chain([1_000; 1_000]);
    assert_eq!(simulation.count_shadow_epochs(changes), 0);
}

#[test]
fn rescale_that_a_seed_causes_finishes_the_shadow_or_recomputes() {
    let mut simulation = start_preparation();
    simulation.totals.seed_count = 99;
    let cursor = simulation.plan_epoch(1, 0).live.cursor.unwrap();
    assert!(
        0 < cursor.start && cursor.start < END && cursor.end == END,
        "cursor {cursor:?}"
    );

    let mut simulation = Simulation::load_graph(THRESHOLD * 995 / 1000);
    simulation.totals.seed_count = 99;
    let MassSet { units, cursor, .. } = simulation.plan_epoch(1, 0).live;
    assert_eq!(
        (units.previous, units.current, cursor),
        (1 << 26, 1 << 27, None)
    );
}

#[test]
fn seed_change_that_advances_the_threshold_admits_no_slices() {
    let mut simulation = Simulation::load_graph(THRESHOLD * 9 / 10);
    assert!(simulation.count_shadow_epochs(std::iter::repeat_n(15_000, 8_500)) > 0);
    simulation.totals.seed_count = 99;
    let plan = simulation.plan_epoch(1, 0);
    assert_eq!(plan.shadows[0].cursor.as_ref().map(Range::len), Some(0));
    let preparation = simulation.run_until_rescale(1, |_| 15_000);
    assert_eq!(preparation.live.cursor, Some(END..END));
    assert!(preparation.max_slice_count < END / 250);
}

#[test]
fn shadow_outlives_a_short_pause_or_retreat_and_not_a_long_one() {
    // A pause expires the shadow after 4,096 * ln(32,000 / 2,000) + 512 epochs. A retreat does so 512
    // epochs after the `t` with 32,000 * (2 * exp(-t / 4,096) - 1) = 2,000 + t.
    for (change, expected_range) in [(0, 11_800..11_900), (-1_000, 2_800..2_900)] {
        let mut simulation = start_preparation();
        let epoch_count = simulation.count_shadow_epochs(std::iter::repeat_n(change, 20_000));
        assert!(
            expected_range.contains(&epoch_count),
            "change {change}, epoch_count {epoch_count}"
        );

        let mut simulation = start_preparation();
        let changes = [change; 500].into_iter().chain([1_000; 1_900]);
        assert_eq!(
            simulation.count_shadow_epochs(changes),
            2_400,
            "change {change}"
        );
    }
    assert_eq!(
        start_preparation()
            .plan_epoch(1, -(THRESHOLD as i64) * 22 / 100)
            .shadows,
        []
    );
}
