//! The preparation of a change of the seeds, in a shadow that starts as a copy of the live masses.

use gyre_dataflow::Epoch;
use gyre_model::RankSettings;
use serde::{Deserialize, Serialize};

use super::{MassSet, Planner, RankPlan, Slot, locate_cursor};
use crate::rank::seed_activity::SeedActivity;
use crate::rank::seed_hint::SeedChange;

/// A preparation is discarded this many epochs after its last hint.
const EXPIRY_EPOCH_COUNT: u64 = 32;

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
    pub slot: Slot,
    ramp: SeedRamp,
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
        let units = plan.live.units;
        let is_rescale = units.previous != units.current || plan.live.cursor.is_some();
        let is_valid = !is_rescale && units.current > 0 && activity.changes.is_empty();
        let mut preparation = match (self.seed_preparation.take(), activity.hints.first()) {
            (Some(preparation), _) => preparation,
            (None, Some(hint)) if is_valid => {
                let is_free = |&slot: &Slot| {
                    slot != self.live_slot && self.shadows.iter().all(|it| it.slot != slot)
                };
                SeedPreparation {
                    slot: *(plan.copy_slot).insert((0..).find(is_free).expect("sets are few")),
                    ramp: SeedRamp {
                        changes: hint.changes.clone(),
                        progress: 0.0,
                    },
                    expiry_epoch: epoch,
                }
            }
            (None, _) => return,
        };
        let (ramp, end) = (&mut preparation.ramp, locate_cursor(settings, 1.0));
        let shadow = MassSet {
            slot: preparation.slot,
            units,
            cursor: Some(end..end),
        };
        if let Some(hint) = activity.hints.iter().find(|it| it.changes == ramp.changes) {
            ramp.progress += (1.0 - ramp.progress) / f64::from(hint.step_count.max(1));
            preparation.expiry_epoch = epoch + EXPIRY_EPOCH_COUNT;
        }
        if is_valid && epoch < preparation.expiry_epoch {
            plan.shadows.push(shadow);
            plan.seed_ramp = Some(ramp.clone());
            self.seed_preparation = Some(preparation);
            return;
        }
        if !is_rescale && activity.changes.iter().any(|it| ramp.changes.contains(it)) {
            (self.live_slot, plan.live) = (shadow.slot, shadow);
        }
        ramp.progress = 0.0;
        plan.seed_ramp = Some(preparation.ramp);
    }
}
