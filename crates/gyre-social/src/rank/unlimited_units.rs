//! Reproduces the epochs of release 0.1.0, which applied a pinned `units_per_seed` without
//! [a limit](RankSettings::limit_pinned_units).

use gyre_dataflow::{Context, Dataflow, Input, OperatorBuilder, StoredOutputs, Stream};
use gyre_model::{RankSettings, SummaryContent};
use serde::{Deserialize, Serialize};

use crate::graph::GraphTotals;

/// More seeds than a cluster can hold.
const MAX_SEED_COUNT: u64 = u32::MAX as u64;

/// The checkpointed state of a [`UnlimitedUnitsDetector`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct DetectorState {
    seed_count: u64,
    /// Whether the stored summary of the last epoch exceeds the limit.
    pub is_unlimited: bool,
}

/// The part of an operator that finds the stored summaries whose `units_per_seed` exceeds the limit.
pub(super) struct UnlimitedUnitsDetector {
    settings: RankSettings,
    totals: Input<GraphTotals>,
    /// Present on worker 0.
    stored_outputs: Option<StoredOutputs>,
    pub state: DetectorState,
}

impl UnlimitedUnitsDetector {
    /// Adds the detector to the operator of `builder`, if `settings` pin a value that can reach the
    /// limit. The operator then runs in every epoch, and after the exchange of `totals`.
    pub fn new(
        dataflow: &Dataflow,
        builder: &mut OperatorBuilder,
        totals: &Stream<GraphTotals>,
        settings: RankSettings,
    ) -> Option<Self> {
        (settings.limit_pinned_units(MAX_SEED_COUNT) != settings.units_per_seed).then(|| {
            builder.run_every_epoch();
            Self {
                settings,
                totals: builder.new_input(totals),
                stored_outputs: (dataflow.worker_index() == 0)
                    .then(|| dataflow.get_stored_outputs()),
                state: DetectorState::default(),
            }
        })
    }

    /// Updates the state for the epoch of `context`, and returns whether the planner must be told:
    /// if `is_unlimited` has changed, or is set in an epoch that changes the graph.
    pub fn update_state(&mut self, context: &mut Context) -> bool {
        let totals = self.totals.take(context).pop();
        if let Some(totals) = totals {
            self.state.seed_count = totals.seed_count;
        }
        let pinned_units = self.settings.units_per_seed;
        let get_stored_units = || {
            let output = self.stored_outputs.as_ref()?.get_output(context.epoch())?;
            Some(SummaryContent::decode(&output).ok()?.units_per_seed)
        };
        let is_unlimited = self.settings.limit_pinned_units(self.state.seed_count) != pinned_units
            && get_stored_units() == pinned_units;
        std::mem::replace(&mut self.state.is_unlimited, is_unlimited) != is_unlimited
            || is_unlimited && totals.is_some()
    }
}
