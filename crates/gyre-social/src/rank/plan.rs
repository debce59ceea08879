//! The sets of masses that an epoch maintains: the live one, and a *shadow* while it prepares a change
//! of the seeds.
//!
//! The shadow starts as a copy of the live masses, and receives the announced seeds' mass in steps. The
//! epoch with the change promotes it. See `journal/background-rescale.md`.

use gyre_dataflow::Epoch;
use serde::{Deserialize, Serialize};

use super::seed_activity::SeedActivity;
use super::seed_hint::SeedChange;
use super::units::Units;

/// A preparation is discarded this many epochs after its last hint.
pub(super) const SEED_EXPIRY_EPOCH_COUNT: u64 = 32;

/// This fraction of the steps allocates the shadow's memory, and the rest move the mass.
const ALLOCATION_FRACTION: f64 = 0.35;

/// Names the arrays and the checkpoint table of a [`MassSet`]. It is 0 or 1.
pub(super) type Slot = u8;

/// The masses of all iterations, in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MassSet {
    pub slot: Slot,
    pub is_shadow: bool,
}

impl MassSet {
    /// Returns the slot if the set is a shadow, whose ranks are summed apart from the results.
    pub fn get_shadow_slot(&self) -> Option<Slot> {
        self.is_shadow.then_some(self.slot)
    }
}

/// The initial masses of the announced accounts in the shadow of one epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SeedRamp {
    pub changes: Vec<SeedChange>,
    /// The fraction of `units_per_seed` that an added seed has gained, and a removed one has lost.
    /// It is 0 in the epoch that ends the preparation, which makes the shadow exact again.
    pub progress: f64,
}

/// The sets that one epoch maintains. Every other slot is cleared.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RankPlan {
    pub units: Units,
    /// The set that defines the epoch's ranks. If it is a shadow, the epoch promotes it.
    pub live: MassSet,
    pub shadow: Option<MassSet>,
    /// The fraction of the memory of a coming copy that the rank workers must have allocated.
    pub spare_fraction: Option<f64>,
    /// The slot of `shadow`, if that starts as a copy of the previous epoch's live set.
    pub copy_slot: Option<Slot>,
    pub seed_ramp: Option<SeedRamp>,
}

impl RankPlan {
    pub fn has_shadow(&self) -> bool {
        self.iterate_sets().any(|set| set.is_shadow)
    }

    pub fn iterate_sets(&self) -> impl Iterator<Item = &MassSet> + Clone {
        std::iter::once(&self.live).chain(&self.shadow)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SeedPreparation {
    changes: Vec<SeedChange>,
    /// The fraction of the steps that are done.
    progress: f64,
    has_shadow: bool,
    expiry_epoch: Epoch,
}

/// The state from which each base worker derives the same plans. Its floating-point operations are
/// those that IEEE 754 rounds exactly, so they give the same results on every machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Planner {
    live_slot: Slot,
    preparation: Option<SeedPreparation>,
}

impl Planner {
    /// Plans `epoch`. An epoch that neither changes the graph nor has a seed hint has no plan.
    ///
    /// There is one preparation at a time. A rescale or any change of the seeds ends it.
    pub fn plan_epoch(&mut self, epoch: Epoch, units: Units, activity: &SeedActivity) -> RankPlan {
        let mut plan = RankPlan {
            units,
            live: MassSet {
                slot: self.live_slot,
                is_shadow: false,
            },
            shadow: None,
            spare_fraction: None,
            copy_slot: None,
            seed_ramp: None,
        };
        let start_preparation = || {
            activity.hints.first().map(|hint| SeedPreparation {
                changes: hint.changes.clone(),
                progress: 0.0,
                has_shadow: false,
                expiry_epoch: epoch,
            })
        };
        let Some(mut preparation) = self.preparation.take().or_else(start_preparation) else {
            return plan;
        };
        let changes = preparation.changes.clone();
        if let Some(hint) = activity.hints.iter().find(|hint| hint.changes == changes) {
            preparation.progress +=
                (1.0 - preparation.progress) / f64::from(hint.step_count.max(1));
            preparation.expiry_epoch = epoch + SEED_EXPIRY_EPOCH_COUNT;
        }
        let is_continued = !units.is_rescale
            && units.current > 0
            && activity.changes.is_empty()
            && epoch < preparation.expiry_epoch;
        let shadow = MassSet {
            slot: 1 - self.live_slot,
            is_shadow: true,
        };
        if is_continued && !preparation.has_shadow {
            plan.spare_fraction = Some((preparation.progress / ALLOCATION_FRACTION).min(1.0));
            preparation.has_shadow = preparation.progress >= ALLOCATION_FRACTION;
            plan.copy_slot = preparation.has_shadow.then_some(shadow.slot);
        }
        if preparation.has_shadow {
            let is_announced = |change| changes.contains(change);
            let mut progress = 0.0;
            if is_continued {
                progress =
                    (preparation.progress - ALLOCATION_FRACTION) / (1.0 - ALLOCATION_FRACTION);
                plan.shadow = Some(shadow);
            } else if !units.is_rescale && activity.changes.iter().any(is_announced) {
                (self.live_slot, plan.live) = (shadow.slot, shadow);
            }
            plan.seed_ramp = Some(SeedRamp { changes, progress });
        }
        self.preparation = is_continued.then_some(preparation);
        plan
    }
}
