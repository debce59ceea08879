//! The moving average of the edge count's net change, which forecasts the next rescale.

use gyre_dataflow::Epoch;
use serde::{Deserialize, Serialize};

use super::units::NextUnits;

/// The time constant of the average. An oscillation of the edge count with amplitude `a` and a shorter
/// period looks like at most `a` per this many epochs.
const AVERAGE_EPOCH_COUNT: u64 = 4096;

/// An epoch that changes the edge count by more than this fraction is a load, and resets the average.
const MAX_RELATIVE_CHANGE: f64 = 1.0 / 32.0;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct EdgeTrend {
    /// The last epoch that changed the graph.
    epoch: Epoch,
    edge_count: u64,
    change_per_epoch: f64,
}

impl EdgeTrend {
    /// Records that `epoch` ends with `edge_count` edges. The epochs since the last call changed none.
    pub fn record_epoch(&mut self, epoch: Epoch, edge_count: u64) {
        let change = edge_count as f64 - self.edge_count as f64;
        let epoch_count = epoch - self.epoch;
        let change_per_epoch = if change.abs() > MAX_RELATIVE_CHANGE * self.edge_count as f64 {
            0.0
        } else {
            let weight = AVERAGE_EPOCH_COUNT.saturating_sub(epoch_count) as f64;
            (self.change_per_epoch * weight + change) / AVERAGE_EPOCH_COUNT.max(epoch_count) as f64
        };
        *self = Self {
            epoch,
            edge_count,
            change_per_epoch,
        };
    }

    /// Returns whether the average reaches the threshold of `next` in fewer than `epoch_count` epochs.
    pub fn is_forecast_within(&self, next: &NextUnits, epoch_count: u64) -> bool {
        next.direction * self.change_per_epoch * epoch_count as f64
            > next.distance * self.edge_count as f64
    }
}
