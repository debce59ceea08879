//! The times that select no epoch, because the cluster's clocks have gone back past them.
//!
//! `sealed_at` never decreases, so it stays at its last value until the clocks reach that again. Whether
//! they were ahead before or are behind now is unknown, and the two give different epochs for the times between.

use serde::{Deserialize, Serialize};

use super::{ClusterView, ControlError};

/// The milliseconds by which the cluster's time may precede the latest `sealed_at` without a record.
pub const CLOCK_REGRESSION_TOLERANCE_MILLIS: u64 = 10_000;

/// Beyond this, the oldest ranges are merged.
const MAX_RANGE_COUNT: usize = 8;

/// A range of milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AmbiguousTimes {
    /// The millisecond after the last `sealed_at` that precedes the time to which the clocks have gone back.
    pub start: u64,
    /// The exclusive end, which is the frozen `sealed_at` until the clocks reach it.
    pub end: u64,
    /// Whether they have yet to reach it.
    pub is_open: bool,
}

impl ClusterView {
    /// Fails if `time` cannot select an epoch.
    pub fn check_search_time(&self, time: u64) -> Result<(), ControlError> {
        match (self.ambiguous_times.iter()).any(|range| (range.start..range.end).contains(&time)) {
            false => Ok(()),
            true => Err(ControlError::Invalid(
                "the cluster's clocks have gone back past this time, so sealed_at does not show which \
                 epoch was current; select the epoch by its number, or as latest"
                    .to_owned(),
            )),
        }
    }

    /// Adds `range`, which ends no earlier than the others.
    pub fn add_ambiguous_times(&mut self, range: AmbiguousTimes) {
        let ranges = &mut self.ambiguous_times;
        ranges.push(range);
        if ranges.len() > MAX_RANGE_COUNT {
            let oldest = ranges.remove(0);
            ranges[0].start = ranges[0].start.min(oldest.start);
            ranges[0].end = ranges[0].end.max(oldest.end);
            ranges[0].is_open = false;
        }
    }
}

impl AmbiguousTimes {
    /// Returns the final range if the clocks, which show `time`, have just reached its end. Without a step
    /// they would show `expected_time`, if that is known.
    ///
    /// It omits the part that they have skipped, which shows that they were behind, and that the former
    /// times were right.
    pub fn close_range(self, time: u64, expected_time: Option<u64>) -> Option<Self> {
        let reached_time = expected_time.unwrap_or(time);
        (self.is_open && time >= self.end).then_some(Self {
            end: (reached_time + CLOCK_REGRESSION_TOLERANCE_MILLIS).min(self.end),
            is_open: false,
            ..self
        })
    }

    /// Returns the times that the clocks have skipped after the end, if they now show `time`. Epochs with the
    /// frozen `sealed_at` may have been sealed at any of them.
    pub fn find_skipped_times(self, time: u64) -> Option<Self> {
        (time > self.end + CLOCK_REGRESSION_TOLERANCE_MILLIS).then_some(Self {
            start: self.end,
            end: time,
            is_open: false,
        })
    }
}
