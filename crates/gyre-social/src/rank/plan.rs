//! The sets of masses that an epoch maintains: the live one, and shadows for the next rescale.
//!
//! A shadow *admits* its masses in a fixed order, by iteration and then by slice of the accounts. Only
//! an admitted mass has a share and counts in a rank. See `journal/background-rescale.md`.

use std::ops::Range;

use gyre_model::RankSettings;
use serde::{Deserialize, Serialize};

use super::units::{NextUnits, Units};

/// The number of slices in one iteration.
pub(super) const SLICE_COUNT: u32 = 512;

/// The slices take turns at runs of this many rank indexes, because low indexes have high degrees.
const RUN_LENGTH: u32 = 16;

/// A shadow is admitted while the edge count changes by this fraction of itself.
const ADMISSION_DISTANCE: f64 = 1.0 / 32.0;

/// A shadow is discarded beyond this [`NextUnits::distance`].
const DISCARD_DISTANCE: f64 = 2.0 * ADMISSION_DISTANCE;

/// The fraction of the work by which a shadow that is behind schedule catches up in one epoch.
const CATCH_UP_PROGRESS: f64 = 1.0 / 4096.0;

/// Names the arrays and the checkpoint table of a [`MassSet`].
pub(super) type Slot = u8;

/// Returns the slice of the account at the rank index `index`.
#[inline]
pub(super) fn get_slice(index: u32) -> u32 {
    index / RUN_LENGTH % SLICE_COUNT
}

/// Iterates over the rank indexes below `index_count` that are in `slices`, in ascending order.
pub(super) fn iterate_indexes(
    slices: Range<u32>,
    index_count: usize,
) -> impl Iterator<Item = u32> + Clone {
    let [start, end] = [slices.start, slices.end].map(|slice| (slice * RUN_LENGTH) as usize);
    (0..index_count)
        .step_by((SLICE_COUNT * RUN_LENGTH) as usize)
        .flat_map(move |offset| offset + start..index_count.min(offset + end))
        .map(|index| index as u32)
}

/// The masses of all iterations for one value of `units_per_seed`, in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MassSet {
    pub slot: Slot,
    pub units: Units,
    /// Present for a shadow: the numbers of admitted slices before and after the epoch, counted over
    /// all iterations.
    pub cursor: Option<Range<u32>>,
}

impl MassSet {
    /// Returns the slot if the set is a shadow, whose ranks are summed apart from the results.
    pub fn get_shadow_slot(&self) -> Option<Slot> {
        self.cursor.as_ref().map(|_| self.slot)
    }

    /// Returns the slices of `iteration` that the epoch admits, unless the iteration is an ordinary
    /// one. The slices below them were admitted earlier.
    pub fn get_admitted_slices(&self, iteration: u32) -> Option<Range<u32>> {
        let Range { start, end } = self.cursor.clone()?;
        let offset = iteration * SLICE_COUNT;
        let slices = [start, end].map(|it| it.saturating_sub(offset).min(SLICE_COUNT));
        // If all masses are still 0, admitting all of them first changes nothing.
        let is_empty = start <= offset.saturating_sub(SLICE_COUNT);
        let is_ordinary = slices[usize::from(is_empty)] == SLICE_COUNT;
        (!is_ordinary).then_some(slices[0]..slices[1])
    }
}

/// The sets that one epoch maintains. Every other slot is cleared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RankPlan {
    /// The set that defines the epoch's ranks. If it is a shadow, the epoch promotes it.
    pub live: MassSet,
    pub shadows: Vec<MassSet>,
}

impl RankPlan {
    pub fn iterate_sets(&self) -> impl Iterator<Item = &MassSet> + Clone {
        std::iter::once(&self.live).chain(&self.shadows)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Shadow {
    slot: Slot,
    units: u64,
    /// The admitted fraction of the estimated work.
    progress: f64,
}

/// The state from which each base worker derives the same plans. Its floating-point operations are
/// those that IEEE 754 rounds exactly, so they give the same results on every machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Planner {
    live_slot: Slot,
    live_units: u64,
    edge_count: u64,
    shadows: Vec<Shadow>,
}

impl Planner {
    /// Returns the `units_per_seed` of the last planned epoch.
    pub fn live_units(&self) -> u64 {
        self.live_units
    }

    /// Plans an epoch that ends with `edge_count` edges and `units` per seed.
    ///
    /// Each edge that the graph gains or loses pays for a fixed amount of admission. The work of an
    /// epoch thus stays proportional to its changes, and a shadow is ready at any rate of growth.
    pub fn plan_epoch(
        &mut self,
        settings: RankSettings,
        edge_count: u64,
        units: u64,
        next_units: &[NextUnits],
    ) -> RankPlan {
        let previous = std::mem::take(self);
        let find_shadow = |units| previous.shadows.iter().find(|it| it.units == units);
        let advance_shadow = |shadow: &Shadow, progress| MassSet {
            slot: shadow.slot,
            units: Units {
                previous: find_shadow(shadow.units).map_or(0, |it| it.units),
                current: shadow.units,
            },
            cursor: Some(
                locate_cursor(settings, shadow.progress)..locate_cursor(settings, progress),
            ),
        };
        let live = match find_shadow(units) {
            Some(shadow) => advance_shadow(shadow, 1.0),
            None => MassSet {
                slot: previous.live_slot,
                units: Units {
                    previous: previous.live_units,
                    current: units,
                },
                cursor: None,
            },
        };
        (self.live_slot, self.live_units, self.edge_count) = (live.slot, units, edge_count);

        let relative_change = edge_count.abs_diff(previous.edge_count) as f64
            / edge_count.min(previous.edge_count).max(1) as f64;
        let max_step = relative_change / ADMISSION_DISTANCE + CATCH_UP_PROGRESS;
        let mut free_slots = (0..).filter(|&slot| {
            slot != previous.live_slot && previous.shadows.iter().all(|it| it.slot != slot)
        });
        let mut shadows = Vec::new();
        for next in (next_units.iter()).filter(|next| next.distance < DISCARD_DISTANCE) {
            let shadow = find_shadow(next.units).copied().unwrap_or_else(|| Shadow {
                slot: free_slots.next().expect("a plan has few sets"),
                units: next.units,
                progress: 0.0,
            });
            let scheduled_progress = (1.0 - next.distance / ADMISSION_DISTANCE).min(1.0);
            let progress = scheduled_progress.clamp(shadow.progress, shadow.progress + max_step);
            if progress > 0.0 {
                shadows.push(advance_shadow(&shadow, progress));
                self.shadows.push(Shadow { progress, ..shadow });
            }
        }
        RankPlan { live, shadows }
    }
}

/// Returns the number of slices that hold the fraction `progress` of the estimated work, rounded up.
///
/// An iteration scans its accounts, and sends a message along every edge until the damped mass falls
/// below a few units per edge.
fn locate_cursor(settings: RankSettings, progress: f64) -> u32 {
    if progress >= 1.0 {
        return (settings.iterations + 1) * SLICE_COUNT;
    }
    let damping = f64::from(settings.damping_percent) / 100.0;
    let costs = std::iter::successors(Some(4.0_f64), |shares| Some(shares * damping))
        .map(|shares| 0.1 + shares.min(1.0))
        .take(settings.iterations as usize + 1);
    let mut remaining_cost = progress * costs.clone().sum::<f64>();
    let count_slices = |cost: f64| {
        let fraction = (remaining_cost / cost).clamp(0.0, 1.0);
        remaining_cost -= cost;
        (fraction * f64::from(SLICE_COUNT)).ceil() as u32
    };
    costs.map(count_slices).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::GraphTotals;
    use crate::rank::units::{list_next_units, select_units};

    /// The edge count above which 100 seeds need more than 2^26 units.
    const THRESHOLD: u64 = 100 << 24;
    const END: u32 = 31 * SLICE_COUNT;

    fn plan_epoch(planner: &mut Planner, edge_count: u64, seed_count: u64) -> RankPlan {
        let totals = GraphTotals {
            edge_count,
            seed_count,
        };
        let units = select_units(planner.live_units(), totals, None);
        let next_units = list_next_units(units, totals);
        planner.plan_epoch(RankSettings::default(), edge_count, units, &next_units)
    }

    /// Changes the edge count by `step` per epoch until a rescale, and returns its plan
    /// and the most slices that a set admitted in one epoch.
    fn run_until_rescale(planner: &mut Planner, step: i64) -> (RankPlan, u32) {
        let mut max_slice_count = 0;
        loop {
            let plan = plan_epoch(planner, planner.edge_count.strict_add_signed(step), 100);
            for cursor in plan.iterate_sets().flat_map(|set| &set.cursor) {
                max_slice_count = max_slice_count.max(cursor.end - cursor.start);
            }
            if plan.live.cursor.is_some() || plan.live.units.previous != plan.live.units.current {
                return (plan, max_slice_count);
            }
        }
    }

    #[test]
    fn rescales_are_prepared_in_small_steps_in_both_directions() {
        let mut planner = Planner::default();
        assert_eq!(
            plan_epoch(&mut planner, THRESHOLD * 9 / 10, 100).shadows,
            []
        );
        // The last rescale follows the second at once, because that ends at the upper threshold.
        for (step, expected_units) in [(15_000, 1 << 27), (-7_500, 1 << 25), (7_500, 1 << 26)] {
            let (plan, max_slice_count) = run_until_rescale(&mut planner, step);
            assert_eq!(plan.live.units.current, expected_units);
            assert_eq!(plan.live.cursor, Some(END..END), "step {step}");
            assert!(
                max_slice_count < END / 500,
                "step {step} admits {max_slice_count} slices"
            );
        }
        assert_eq!(
            plan_epoch(&mut planner, THRESHOLD / 2 + 50_000, 100).shadows,
            []
        );
    }

    #[test]
    fn load_near_a_threshold_prepares_the_rescale_that_one_seed_causes() {
        let mut planner = Planner::default();
        let plan = plan_epoch(&mut planner, THRESHOLD * 995 / 1000, 100);
        assert_eq!(plan.shadows[0].cursor, Some(0..END));
        let plan = plan_epoch(&mut planner, THRESHOLD * 995 / 1000, 99);
        assert_eq!(plan.live.cursor, Some(END..END));
    }

    #[test]
    fn seed_change_that_advances_the_schedule_admits_few_slices() {
        let mut planner = Planner::default();
        plan_epoch(&mut planner, THRESHOLD * 95 / 100, 100);
        let plan = plan_epoch(&mut planner, THRESHOLD * 95 / 100, 97);
        assert_eq!(plan.shadows[0].cursor, Some(0..3));
    }

    #[test]
    fn shadow_outlives_a_small_retreat_and_not_a_large_one() {
        let mut planner = Planner::default();
        let mut count_shadows = |percent| {
            plan_epoch(&mut planner, THRESHOLD * percent / 100, 100)
                .shadows
                .len()
        };
        assert_eq!(
            [95, 97, 95, 92, 95].map(&mut count_shadows),
            [0, 1, 1, 0, 0]
        );
    }
}
