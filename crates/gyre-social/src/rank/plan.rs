//! The sets of masses that an epoch maintains: the live one, and shadows for a rescale or a seed.
//!
//! A shadow *admits* its masses in a fixed order, by iteration and then by slice of the accounts. Only
//! an admitted mass has a share and counts in a rank. See `journal/background-rescale.md`.

mod seeds;

use std::ops::Range;

use gyre_dataflow::Epoch;
use gyre_model::RankSettings;
use serde::{Deserialize, Serialize};

use self::seeds::SeedPreparation;
pub(super) use self::seeds::{SEED_EXPIRY_EPOCH_COUNT, SeedRamp};
use super::trend::EdgeTrend;
use super::units::{NextUnits, Units};

/// The number of slices in one iteration.
pub(super) const SLICE_COUNT: u32 = 512;

/// The slices take turns at runs of this many rank indexes, because low indexes have high degrees.
const RUN_LENGTH: u32 = 16;

/// A shadow starts when its rescale is forecast within this many epochs, and within [`START_DISTANCE`].
/// One group at a time does all admissions. A quarter of this time saturated it on one-core machines.
const START_EPOCH_COUNT: u64 = 16_000;

/// A shadow starts only below this [`NextUnits::distance`].
const START_DISTANCE: f64 = 1.0 / 8.0;

/// A shadow is discarded beyond this [`NextUnits::distance`].
const DISCARD_DISTANCE: f64 = 2.0 * START_DISTANCE;

/// A shadow expires [`EXPIRY_EPOCH_COUNT`] epochs after its rescale was last forecast within this many.
const RENEWAL_EPOCH_COUNT: u64 = 2 * START_EPOCH_COUNT;

/// The delay also keeps the second shadow of a shrinking graph just after the rescale.
const EXPIRY_EPOCH_COUNT: u64 = 512;

/// A shadow is complete when this fraction of the distance at its start remains.
const COMPLETION_FRACTION: f64 = 1.0 / 32.0;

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
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RankPlan {
    /// The set that defines the epoch's ranks. If it is a shadow, the epoch promotes it.
    pub live: MassSet,
    pub shadows: Vec<MassSet>,
    /// The fraction of the memory of a coming copy that the rank workers must have allocated.
    pub spare_fraction: Option<f64>,
    /// The shadow that starts as a copy of the previous epoch's live set.
    pub copy_slot: Option<Slot>,
    pub seed_ramp: Option<SeedRamp>,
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
    /// The admitted fraction of the estimated work. While it is 0, no plan has the shadow.
    progress: f64,
    /// The edge count at the start or at the last admission.
    edge_count: u64,
    /// The [`NextUnits::distance`] at which `progress` reaches 1.
    completion_distance: f64,
    expiry_epoch: Epoch,
}

impl Shadow {
    /// Spreads the remaining work evenly over the remaining distance. An epoch's work thus follows its
    /// own changes, and does not depend on the accuracy of the forecast.
    fn advance_progress(&mut self, next: &NextUnits, edge_count: u64) {
        let change = edge_count as f64 - self.edge_count as f64;
        let covered_distance = next.direction * change / edge_count as f64;
        if covered_distance > 0.0 {
            let remaining_distance = (next.distance - self.completion_distance).max(0.0);
            let remaining_fraction = remaining_distance / (remaining_distance + covered_distance);
            self.progress = (1.0 - (1.0 - self.progress) * remaining_fraction).max(self.progress);
            self.edge_count = edge_count;
        }
    }
}

/// The state from which each base worker derives the same plans. Its floating-point operations are
/// those that IEEE 754 rounds exactly, so they give the same results on every machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Planner {
    live_slot: Slot,
    live_units: u64,
    trend: EdgeTrend,
    shadows: Vec<Shadow>,
    seed_preparation: Option<SeedPreparation>,
}

impl Planner {
    /// Returns the `units_per_seed` of the last planned epoch.
    pub fn live_units(&self) -> u64 {
        self.live_units
    }

    /// Plans `epoch`, which ends with `edge_count` edges and `units` per seed. An epoch that neither
    /// changes the graph nor has a seed hint has no plan.
    pub fn plan_epoch(
        &mut self,
        settings: RankSettings,
        epoch: Epoch,
        edge_count: u64,
        units: u64,
        next_units: &[NextUnits],
    ) -> RankPlan {
        let previous = std::mem::take(self);
        let find_shadow = |units| previous.shadows.iter().find(|it| it.units == units);
        let find_admitted_shadow = |units| find_shadow(units).filter(|it| it.progress > 0.0);
        let advance_shadow = |shadow: &Shadow, progress| MassSet {
            slot: shadow.slot,
            units: Units {
                previous: find_admitted_shadow(shadow.units).map_or(0, |it| it.units),
                current: shadow.units,
            },
            cursor: Some(
                locate_cursor(settings, shadow.progress)..locate_cursor(settings, progress),
            ),
        };
        let live = match find_admitted_shadow(units) {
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
        (self.live_slot, self.live_units, self.trend) = (live.slot, units, previous.trend);
        self.trend.record_epoch(epoch, edge_count);

        let seed_slot = previous.seed_preparation.as_ref().and_then(|it| it.slot);
        let mut free_slots = (0..).filter(|&slot| {
            slot != previous.live_slot
                && Some(slot) != seed_slot
                && previous.shadows.iter().all(|it| it.slot != slot)
        });
        let mut shadows = Vec::new();
        for next in (next_units.iter()).filter(|next| next.distance < DISCARD_DISTANCE) {
            let is_imminent = next.distance < START_DISTANCE
                && self.trend.is_forecast_within(next, START_EPOCH_COUNT);
            let mut shadow = match find_shadow(next.units) {
                Some(&shadow) => shadow,
                None if is_imminent => Shadow {
                    slot: free_slots.next().expect("a plan has few sets"),
                    units: next.units,
                    progress: 0.0,
                    edge_count,
                    completion_distance: COMPLETION_FRACTION * next.distance,
                    expiry_epoch: epoch,
                },
                None => continue,
            };
            if self.trend.is_forecast_within(next, RENEWAL_EPOCH_COUNT) {
                shadow.expiry_epoch = epoch + EXPIRY_EPOCH_COUNT;
            } else if epoch >= shadow.expiry_epoch {
                continue;
            }
            let previous_shadow = shadow;
            shadow.advance_progress(next, edge_count);
            if shadow.progress > 0.0 {
                shadows.push(advance_shadow(&previous_shadow, shadow.progress));
            }
            self.shadows.push(shadow);
        }
        self.seed_preparation = previous.seed_preparation;
        RankPlan {
            live,
            shadows,
            spare_fraction: None,
            copy_slot: None,
            seed_ramp: None,
        }
    }
}

/// Returns the number of slices that hold the fraction `progress` of the estimated work, rounded up.
///
/// An iteration reports and checkpoints nearly all of its masses, and sends a message along every edge
/// until the damped mass falls below one unit per edge. A growing graph's shadow starts with eight.
fn locate_cursor(settings: RankSettings, progress: f64) -> u32 {
    if progress >= 1.0 {
        return (settings.iterations + 1) * SLICE_COUNT;
    }
    let damping = f64::from(settings.damping_percent) / 100.0;
    let costs = std::iter::successors(Some(8.0_f64), |shares| Some(shares * damping))
        .map(|shares| 0.5 + shares.min(1.0))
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
mod tests;
