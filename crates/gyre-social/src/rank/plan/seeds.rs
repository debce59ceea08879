//! The preparation of a change of the seeds, in a shadow that starts as a copy of the live masses.

use gyre_dataflow::Epoch;
use gyre_model::RankSettings;
use serde::{Deserialize, Serialize};

use super::{MassSet, Planner, RankPlan, Slot, locate_cursor};
use crate::rank::seed_activity::SeedActivity;
use crate::rank::seed_hint::SeedChange;

/// A preparation is discarded this many epochs after its last hint.
pub(in crate::rank) const SEED_EXPIRY_EPOCH_COUNT: u64 = 32;

/// This fraction of the steps allocates the shadow's memory, and the rest move the mass.
const ALLOCATION_FRACTION: f64 = 0.35;

/// The initial masses of the announced accounts in the shadows of one epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::rank) struct SeedRamp {
    pub changes: Vec<SeedChange>,
    /// The fraction of `units_per_seed` that an added seed has gained, and a removed one has lost.
    /// It is 0 in the epoch that ends the preparation, which makes all sets exact again.
    pub progress: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SeedPreparation {
    changes: Vec<SeedChange>,
    /// The fraction of the steps that are done.
    progress: f64,
    /// Present once the shadow exists.
    pub slot: Option<Slot>,
    expiry_epoch: Epoch,
}

impl Planner {
    /// Starts, advances or ends a preparation in the `plan` that [`Self::plan_epoch`] has returned.
    ///
    /// There is one at a time, and it needs the same `units_per_seed` and other seeds throughout.
    pub fn prepare_seeds(
        &mut self,
        settings: RankSettings,
        epoch: Epoch,
        activity: &SeedActivity,
        plan: &mut RankPlan,
    ) {
        let start_preparation = || {
            activity.hints.first().map(|hint| SeedPreparation {
                changes: hint.changes.clone(),
                progress: 0.0,
                slot: None,
                expiry_epoch: epoch,
            })
        };
        let Some(mut preparation) = self.seed_preparation.take().or_else(start_preparation) else {
            return;
        };
        let changes = preparation.changes.clone();
        if let Some(hint) = activity.hints.iter().find(|it| it.changes == changes) {
            preparation.progress +=
                (1.0 - preparation.progress) / f64::from(hint.step_count.max(1));
            preparation.expiry_epoch = epoch + SEED_EXPIRY_EPOCH_COUNT;
        }
        let units = plan.live.units;
        let is_rescale = units.previous != units.current || plan.live.cursor.is_some();
        let is_continued = !is_rescale
            && units.current > 0
            && activity.changes.is_empty()
            && epoch < preparation.expiry_epoch;
        if is_continued && preparation.slot.is_none() {
            plan.spare_fraction = Some((preparation.progress / ALLOCATION_FRACTION).min(1.0));
            if preparation.progress >= ALLOCATION_FRACTION {
                preparation.slot = (0..).find(|&slot| {
                    slot != self.live_slot && self.shadows.iter().all(|it| it.slot != slot)
                });
                plan.copy_slot = preparation.slot;
            }
        }
        if let Some(slot) = preparation.slot {
            let end = locate_cursor(settings, 1.0);
            let shadow = MassSet {
                slot,
                units,
                cursor: Some(end..end),
            };
            let mut progress = 0.0;
            if is_continued {
                progress =
                    (preparation.progress - ALLOCATION_FRACTION) / (1.0 - ALLOCATION_FRACTION);
                plan.shadows.push(shadow);
            } else if !is_rescale && activity.changes.iter().any(|it| changes.contains(it)) {
                (self.live_slot, plan.live) = (slot, shadow);
            }
            plan.seed_ramp = Some(SeedRamp { changes, progress });
        }
        self.seed_preparation = is_continued.then_some(preparation);
    }
}
